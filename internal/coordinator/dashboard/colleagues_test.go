package dashboard_test

// Forms that edit, while colleagues and the operator change things too.

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func (b *tab) pressEach(labels ...string) {
	b.t.Helper()
	for _, label := range labels {
		b.press(label)
	}
}

func TestASeedThatIsAddedToALongScheduleJoinsTheOthers(t *testing.T) {
	for count, label := range map[int]string{1200: "Seeds", 50_001: "Seeds to add"} {
		t.Run(label, func(t *testing.T) {
			cluster, b := open(t)
			var text strings.Builder
			for i := range count {
				fmt.Fprintf(&text, "a.test/%d,x\t\n", i)
			}
			list := must(cluster.Operator.CreateSeedList(t.Context(), []byte(text.String())))
			s := must(cluster.Operator.CreateSchedule(t.Context(), api.ScheduleRequest{Cron: "@quarterly", Paused: true, Crawl: api.CrawlRequest{Name: new("Gazette"), SeedList: list.ID}}))
			b.signIn(cluster.Token)
			b.pressEach("Schedules", "Gazette", "Change", "Seeds and settings")
			b.focus(label)
			b.js(`void (document.activeElement.value += "\nhttp://b.test/")`)
			b.look(fmt.Sprint("schedule-seeds-", count))
			b.save()
			if s = must(cluster.Operator.Schedule(t.Context(), s.ID)); s.SeedCount != count+1 {
				t.Fatalf("it has %d seeds", s.SeedCount)
			}
			if seeds := must(cluster.Operator.ScheduleSeeds(t.Context(), s.ID)).Seeds; !slices.Equal(seeds, append(strings.Fields(text.String()), "http://b.test/")) {
				t.Errorf("its seeds end in %q", seeds[count-1:])
			}
		})
	}
}

func TestChangingTheDelayKeepsAColleaguesRest(t *testing.T) {
	cluster, b := open(t)
	request := api.CrawlRequest{Name: new("Gazette"), Seeds: []string{localtest.Seed("a.test", 100_000)}}
	c := must(cluster.Operator.CreateCrawl(t.Context(), request))
	s := must(cluster.Operator.CreateSchedule(t.Context(), api.ScheduleRequest{Cron: "@weekly", Paused: true, Crawl: request}))
	theirs := api.PolitenessRequest{EmbedDelayMS: new(int64(700))}
	b.signIn(cluster.Token)
	b.pressEach("Gazette", "Change settings")
	b.fill("Seconds between pages", "2")
	must(cluster.Operator.UpdateCrawl(t.Context(), c.ID, api.CrawlPatch{Politeness: theirs}))
	b.save()
	if p := must(cluster.Operator.Crawl(t.Context(), c.ID)).Politeness; p.DelayMS != 2000 || *p.EmbedDelayMS != 700 {
		t.Errorf("the crawl has a delay of %d ms, and rests of %d", p.DelayMS, *p.EmbedDelayMS)
	}

	b.pressEach("Schedules", "Gazette", "Change", "Seeds and settings")
	b.fill("Seconds between pages", "2")
	must(cluster.Operator.UpdateSchedule(t.Context(), s.ID, api.SchedulePatch{Cron: new("0 5 * * SUN"), Crawl: &api.CrawlChange{CrawlRequest: api.CrawlRequest{Politeness: theirs}}}))
	b.save()
	if s = must(cluster.Operator.Schedule(t.Context(), s.ID)); s.Crawl.Politeness.DelayMS != 2000 || *s.Crawl.Politeness.EmbedDelayMS != 700 {
		t.Errorf("the schedule has a delay of %d ms, and rests of %d", s.Crawl.Politeness.DelayMS, *s.Crawl.Politeness.EmbedDelayMS)
	}
	b.sees("Every Sunday at 05:00")
	b.press("Change")
	b.choose("When", "Every Friday")
	must(cluster.Operator.UpdateSchedule(t.Context(), s.ID, api.SchedulePatch{Cron: new("0 6 * * SUN")}))
	b.press("Save")
	b.sees("has changed its times")
}

func TestAScheduleCanBeChangedAfterItsTenantsLimitsAreLowered(t *testing.T) {
	cluster, b := open(t)
	token := cluster.Tenant(t, "library")
	admin := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: token}))
	curator := must(admin.CreateToken(t.Context(), api.TokenRequest{Name: "Ada", Role: "curator"})).Token
	s := must(admin.CreateSchedule(t.Context(), api.ScheduleRequest{Cron: "0 3 * * MON", Paused: true, KeepDays: new(30.0), Crawl: api.CrawlRequest{
		Name: new("Gazette"), Seeds: []string{"http://a.test/"}, Politeness: api.PolitenessRequest{DelayMS: new(int64(100)), Connections: new(8), Robots: new("ignore")},
	}}))
	must(cluster.Operator.UpdateTenant(t.Context(), "library", api.TenantPatch{
		MinDelayMS: api.Nullable[int64]{Sent: true, Value: new(int64(3000))}, MaxConnections: api.Nullable[int]{Sent: true, Value: new(2)}, MayIgnoreRobots: new(false),
	}))
	b.signIn(curator)
	b.pressEach("Schedules", "Gazette", "Change")
	b.choose("When", "Every Friday")
	b.look("schedule-curator")
	b.save()
	b.sees("Every Friday")
	for _, fact := range []string{"Seconds between pages\n3", "Connections to each host\n2", "robots.txt\nObey it"} {
		b.sees(fact)
	}
	b.look("schedule-lowered")

	b.press("Sign out")
	b.signIn(token)
	b.pressEach("Change", "Seeds and settings")
	b.fill("Seeds", "http://b.test/")
	b.fill("Connections to each host", "4")
	b.press("Save")
	b.sees("the tenant is allowed at most 2")
	b.fill("Connections to each host", "2")
	b.save()
	if s = must(admin.Schedule(t.Context(), s.ID)); s.Crawl.Seeds[0] != "http://b.test/" {
		t.Errorf("it crawls %s", s.Crawl.Seeds)
	}
}

func TestTheReportShowsSeedsWithoutASchemeAsTheirSiteAnswered(t *testing.T) {
	needChromium(t)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Host == "moved.test" && r.URL.Path == "/":
			http.Redirect(w, r, "http://www.moved.test/", http.StatusMovedPermanently)
		case r.URL.Path == "/gone":
			http.NotFound(w, r)
		default:
			fmt.Fprint(w, r.Host, r.URL)
		}
	}))
	defer site.Close()
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	id := cluster.Finished(t, localtest.Hasty("town.test/a", "town.test/b", "town.test/gone", "moved.test")).ID
	b := browse(t, cluster.URL)
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s/report"`, id)
	b.sees("Failed\n0")
	b.look("report-bare")
	rows := b.js(`[...document.querySelector("table").tBodies[0].rows].map((row) => row.innerText.replace(/\s+/g, " ").replace(/ \d+ B$/, "")).sort().join("\n")`)
	if want := strings.ReplaceAll(`http://moved.test/ BY redirects to http://www.moved.test/ 301 2 0 0
http://town.test/a BY 200 1 0 0
http://town.test/b BY 200 1 0 0
http://town.test/gone BY 404 1 1 0`, "BY", "by http, since https got no answer"); rows != want {
		t.Errorf("the seeds' rows are\n%s", rows)
	}
	if text := b.js(`document.querySelector("main").innerText`); strings.Contains(text, "https://") {
		t.Errorf("the report speaks of https:\n%s", text)
	}
}

func TestSeedsThatReadBothWaysAskForTheirFormat(t *testing.T) {
	cluster, b := open(t)
	b.signIn(cluster.Token)
	b.press("New crawl")
	b.upload("Or a file of them", "http://a.test/news,weekly\nhttp://a.test/sport,daily\n")
	b.press("Start crawl")
	b.sees("may part columns here")
	b.look("seed-format")
	b.choose("Format", "A table")
	b.sees("passed over the other columns: column 2")
	b.press("Start crawl")
	b.sees("2 seeds\nhttp://a.test/news\nhttp://a.test/sport")
}

func TestTheFormNamesASessionsSecretsAndThePageShowsTheRestAndTheLinksLeftOut(t *testing.T) {
	needChromium(t)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		fmt.Fprint(w, `<a href="http://files.test/minutes.pdf">Minutes</a> <a href="ftp://old.test/a.zip">Old</a>`)
	}))
	defer site.Close()
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	b := browse(t, cluster.URL)
	b.signIn(cluster.Token)
	b.pressEach("New crawl", "Scope and politeness", "Scripts and signing in")
	b.fill("Seeds", "http://town.test/")
	b.focus("Fetch linked documents, pictures, sounds and films from any host")
	b.js(`document.activeElement.click()`)
	b.fill("Hide these of its values from pages", "theme")
	b.fill("These of its values are no secrets", "workspace")
	b.press("Start crawl")
	b.sees("Give the file too, since")
	b.upload("Session file", `{"cookies": [{"name": "theme", "value": "dark", "domain": "town.test", "path": "/"},
		{"name": "workspace", "value": "8f14e45fceea167a5a36dedd4bea2543", "domain": "town.test", "path": "/"}]}`)
	b.press("Start crawl")
	b.sees("Values of the session that pages’ scripts can read\nworkspace\n")
	b.sees("Linked files outside the scope: 1")
	b.press("By host")
	b.sees("files.test: Files out of scope")
	b.sees("old.test: Links by ftp")
	b.look("left-out")
}
