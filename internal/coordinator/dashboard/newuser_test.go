package dashboard_test

// These take the steps in which a new user's settings were changed, or the dashboard misled. Bugs 912 and 913 list the others.

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

// openTown shows a public crawl of a seed without a scheme, whose site has only http.
func openTown(t *testing.T) (*localtest.Cluster, *tab) {
	needChromium(t)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprintf(w, "<title>Welcome to %.4s</title>", r.Host) }))
	t.Cleanup(site.Close)
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	must(cluster.Operator.CreateCollection(t.Context(), publicNews()))
	request := localtest.Hasty("town.test")
	request.Collection = "news"
	id := cluster.Finished(t, request).ID
	b := browse(t, cluster.URL)
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s"`, id)
	return cluster, b
}

func TestASiteWithOnlyHTTPIsCrawledAgain(t *testing.T) {
	cluster, b := openTown(t)
	b.press("Crawl again…")
	b.press("Start crawl")
	var crawls []api.Crawl
	localtest.Eventually(t, "there is a second crawl", func() bool {
		crawls = must(cluster.Operator.ListCrawls(t.Context(), api.CrawlQuery{Limit: 10})).Crawls
		return len(crawls) == 2
	})
	if again := crawls[0]; strings.Contains(again.Seeds[0], "https") || !cluster.Await(t, again.ID).SeedSaved {
		t.Errorf("it asks for %q", again.Seeds)
	}
}

func TestASiteWithOnlyHTTPIsSharedThere(t *testing.T) {
	_, b := openTown(t)
	b.press("Share")
	if link := b.value("Link to cite"); !strings.HasSuffix(link, "/http://town.test/") {
		t.Errorf("its link is %s", link)
	}
}

func TestDeletingAPublicCrawlWarnsOfCitedLinks(t *testing.T) {
	_, b := openTown(t)
	b.press("Delete")
	b.sees("anyone has cited stop working")
}

func TestCitingABlockedCaptureAndLiftingOneOfTwoBlocksSaySo(t *testing.T) {
	cluster, b := openTown(t)
	for _, reason := range []string{"a complaint", "an order"} {
		must(cluster.Operator.CreateBlock(t.Context(), api.BlockRequest{URL: "http://town.test/", Reason: reason}))
	}
	b.js(`location.hash = "/collections/news"`)
	b.sees("Public address")
	b.press("Cite…")
	b.sees("This site has blocks")
	b.press("Done")
	b.press("Blocks")
	b.press("Lift")
	b.sees("These remain at that site")
}

func TestACollectionsPagesFollowItsCrawls(t *testing.T) {
	cluster, b := openTown(t)
	b.js(`location.hash = "/collections/news"`)
	b.sees("Public address")
	b.sees("Welcome to town")
	request := localtest.Hasty("http://city.test/")
	request.Collection = "news"
	cluster.Finished(t, request)
	b.sees("Welcome to city")
}

func TestThePublicFindsASiteUnderAnySpelling(t *testing.T) {
	cluster, _ := openTown(t)
	for _, spelling := range []string{"https://town.test/", "www.town.test"} {
		reader := browse(t, *must(cluster.Operator.Collection(t.Context(), "news")).PublicURL+"/?q="+spelling)
		reader.sees("Welcome to town")
	}
}

func TestACollectionKeepsAColleaguesDescription(t *testing.T) {
	cluster, b := open(t)
	must(cluster.Operator.CreateCollection(t.Context(), publicNews()))
	b.signIn(cluster.Token)
	b.js(`location.hash = "/collections/news"`)
	b.press("Change")
	b.fill("Rights", "Mine")
	must(cluster.Operator.UpdateCollection(t.Context(), "news", api.CollectionPatch{Metadata: crawl.Metadata{"description": "Theirs"}}))
	b.press("Save")
	b.sees("has changed its metadata")
}

func TestAWeeklyScheduleKeepsItsTimeOnAnotherDay(t *testing.T) {
	cluster, b := open(t)
	s := must(cluster.Operator.CreateSchedule(t.Context(), api.ScheduleRequest{Cron: "@weekly", Paused: true, Crawl: api.CrawlRequest{Name: new("Gazette"), Seeds: []string{"a.test"}}}))
	b.signIn(cluster.Token)
	for _, label := range []string{"Schedules", "Gazette", "Change"} {
		b.press(label)
	}
	b.choose("When", "Every Friday")
	b.save()
	if s = must(cluster.Operator.Schedule(t.Context(), s.ID)); s.Cron != "0 0 * * FRI" {
		t.Errorf("it runs at %s", s.Cron)
	}
}

func TestARetryShowsThePagesOfItsDeletedCrawl(t *testing.T) {
	cluster, b := open(t)
	must(cluster.Operator.CreateCollection(t.Context(), publicNews()))
	request := localtest.Hasty(localtest.Seed("a.test", 1))
	request.Collection, request.Limits.MaxBodyBytes = "news", new(int64(2000))
	first := cluster.Finished(t, request).ID
	retry := cluster.Await(t, must(cluster.Operator.RetryCrawl(t.Context(), first, api.CrawlPatch{Scope: api.ScopePatch{Exclude: []string{"."}}})).ID)
	if err := cluster.Operator.DeleteCrawl(t.Context(), first); err != nil || retry.Progress.Saved > 0 {
		t.Fatalf("the retry has saved %d pages: %v", retry.Progress.Saved, err)
	}
	b.signIn(cluster.Token)
	b.js(`location.hash = "/crawls/%s"`, retry.ID)
	b.focus("Share")
	b.press("Delete")
	b.sees("this is the only copy")
}

func TestANewCrawlHasTheRestThatItsFormShows(t *testing.T) {
	cluster, b := open(t)
	token := cluster.Tenant(t, "library")
	setLeast := func(ms int64) {
		must(cluster.Operator.UpdateTenant(t.Context(), "library", api.TenantPatch{MinDelayMS: api.Nullable[int64]{Sent: true, Value: &ms}}))
	}
	setLeast(3000)
	b.signIn(token)
	b.focus("New crawl")
	setLeast(0)
	b.press("New crawl")
	b.fill("Seeds", localtest.Seed("a.test", 1))
	shown := b.value("Seconds between pages")
	b.fill("Name", "Gazette"+kb.Enter)
	library := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: token}))
	localtest.Eventually(t, "a crawl has rests of "+shown+" s", func() bool {
		return slices.ContainsFunc(must(library.ListCrawls(t.Context(), api.CrawlQuery{Limit: 10})).Crawls, func(c api.Crawl) bool { return fmt.Sprint(c.Politeness.DelayMS) == shown+"000" })
	})
}
