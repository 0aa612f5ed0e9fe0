package dashboard_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestAnAdminMovesAndErasesPrunedRunsBeforeDeletingTheirCollection(t *testing.T) {
	cluster, b := open(t)
	token := cluster.Tenant(t, "library")
	library := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: token}))
	for _, name := range []string{"news", "renamed"} {
		must(library.CreateCollection(t.Context(), api.CollectionRequest{Name: name}))
	}
	request := api.ScheduleRequest{Cron: "@yearly", Crawl: localtest.Hasty(localtest.Seed("a.test", 3)), KeepDays: new(0.00001)}
	request.Crawl.Collection = "news"
	schedule := must(library.CreateSchedule(t.Context(), request))
	awaitPruned := func(collection string, want int) {
		t.Helper()
		localtest.Eventually(t, fmt.Sprint(collection, " has ", want, " pruned runs"), func() bool {
			return len(must(library.ListCrawls(t.Context(), api.CrawlQuery{Collection: collection, Pruned: true, Limit: 10})).Crawls) == want
		})
	}
	var runs []string
	for n := 1; n <= 3; n++ {
		runs = append(runs, must(library.RunSchedule(t.Context(), schedule.ID)).ID)
		awaitPruned("news", n)
	}

	b.signIn(token)
	b.js(`location.hash = "/schedules/%s"`, schedule.ID)
	b.sees("Turn dedup on")
	b.press("Delete")
	b.press("Delete schedule")
	b.sees("No schedules yet")
	b.js(`location.hash = "/collections/news"`)
	b.sees("Pruned runs")
	b.look("pruned-runs")
	b.press("Move…") // of the newest
	b.fill("To the collection", "renamed")
	b.press("Move run")
	awaitPruned("renamed", 1)
	localtest.Eventually(t, "the run has left the page", func() bool { return !strings.Contains(b.js(`document.body.innerText`), runs[2]) })
	b.press("Erase…")
	b.press("Erase run")
	awaitPruned("news", 1)
	b.awaitNoDialog()

	b.press("Delete")
	b.press("Delete collection")
	b.sees("of which it has 1")
	b.look("pruned-refusal")
	b.focus("Erase its pruned runs")
	b.do(chromedp.KeyEvent(" "))
	b.press("Delete collection")
	b.sees("New collection")
	if left := must(library.ListCollections(t.Context())); len(left) != 1 {
		t.Errorf("%d collections are left", len(left))
	}
	awaitPruned("renamed", 1)
}
