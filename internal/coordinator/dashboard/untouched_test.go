package dashboard_test

// Forms change only what their user has changed, and send what they show.

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

// save submits a dialog, and waits until it has closed.
func (b *tab) save() {
	b.t.Helper()
	b.press("Save")
	localtest.Eventually(b.t, "the dialog has closed", func() bool { return b.js(`!document.querySelector("dialog")`) == "true" })
}

func TestAScheduleKeepsItsTimeItsBareSeedAndAColleaguesSeeds(t *testing.T) {
	cluster, b := open(t)
	s := must(cluster.Operator.CreateSchedule(t.Context(), api.ScheduleRequest{
		Cron: "30 14 * * 1", Paused: true, Crawl: api.CrawlRequest{Name: new("Gazette"), Seeds: []string{"town.test/"}},
	}))
	b.signIn(cluster.Token)
	b.press("Schedules")
	b.press("Gazette")
	b.press("Change")
	b.choose("When", "Every Friday")
	b.press("Seeds and settings")
	b.js(`document.querySelector("dialog [name=seeds]").value += "\nhttp://b.test/"`)
	b.save()
	if s = must(cluster.Operator.Schedule(t.Context(), s.ID)); s.Cron != "30 14 * * FRI" || !slices.Equal(s.Crawl.Seeds, []string{"town.test/", "http://b.test/"}) {
		t.Fatalf("it crawls %q at %s", s.Crawl.Seeds, s.Cron)
	}

	b.sees("Every Friday at 14:30")
	b.press("Change")
	b.press("Seeds and settings")
	b.fill("Seeds", "http://mine.test/")
	must(cluster.Operator.UpdateSchedule(t.Context(), s.ID, api.SchedulePatch{Crawl: &api.CrawlChange{CrawlRequest: api.CrawlRequest{Seeds: []string{"http://theirs.test/"}}}}))
	b.press("Save")
	b.sees("has changed its seeds")
}

func TestACrawlKeepsItsRestAndAColleaguesDescription(t *testing.T) {
	cluster, b := open(t)
	c := must(cluster.Operator.CreateCrawl(t.Context(), api.CrawlRequest{Name: new("Gazette"), Seeds: []string{localtest.Seed("a.test", 100_000)}}))
	b.signIn(cluster.Token)
	b.press("Gazette")
	b.press("Change settings")
	b.fill("Seconds between pages", "0.5")
	b.save()
	if p := must(cluster.Operator.Crawl(t.Context(), c.ID)).Politeness; p.DelayMS != 500 || *p.EmbedDelayMS != crawl.DefaultEmbedDelayMS {
		t.Errorf("it has a delay of %d ms, and rests of %d", p.DelayMS, *p.EmbedDelayMS)
	}

	b.press("Describe…")
	b.fill("Rights", "Mine")
	must(cluster.Operator.UpdateCrawl(t.Context(), c.ID, api.CrawlPatch{Metadata: crawl.Metadata{"description": "Theirs"}}))
	b.press("Save")
	b.sees("has changed its metadata")
}

func TestCrawlingAgainSendsTheRestsThatItShows(t *testing.T) {
	cluster, b := open(t)
	token := cluster.Tenant(t, "library")
	library := *cluster
	library.Operator = must(client.New(client.Config{URLs: []string{cluster.URL}, Token: token}))
	request := localtest.Hasty(localtest.Seed("a.test", 1))
	request.Name = new("Gazette")
	first := library.Finished(t, request)
	b.signIn(token)
	b.press("Gazette")
	must(cluster.Operator.UpdateTenant(t.Context(), "library", api.TenantPatch{MinDelayMS: api.Nullable[int64]{Sent: true, Value: new(int64(3000))}}))
	b.press("Crawl again…")
	b.press("Start crawl")
	localtest.Eventually(t, "a second crawl has rests of 3 s", func() bool {
		return slices.ContainsFunc(must(library.Operator.ListCrawls(t.Context(), api.CrawlQuery{Limit: 10})).Crawls, func(c api.Crawl) bool {
			return c.ID != first.ID && c.Politeness.DelayMS == 3000 && *c.Politeness.EmbedDelayMS == 3000
		})
	})
}
