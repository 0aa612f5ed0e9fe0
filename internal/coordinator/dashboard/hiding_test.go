package dashboard_test

// What a form says that it keeps from the public is kept from it.

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func publicNews() api.CollectionRequest {
	return api.CollectionRequest{Name: "news", CollectionPatch: api.CollectionPatch{Access: new(api.AccessPublic)}}
}

func TestAScheduleLeavesItsPublicCollection(t *testing.T) {
	cluster, b := open(t)
	must(cluster.Operator.CreateCollection(t.Context(), publicNews()))
	s := must(cluster.Operator.CreateSchedule(t.Context(), api.ScheduleRequest{
		Cron: "@weekly", Paused: true, Crawl: api.CrawlRequest{Name: new("Gazette"), Seeds: []string{"a.test"}, Collection: "news", DedupAgainst: "collection"},
	}))
	b.signIn(cluster.Token)
	for _, label := range []string{"Schedules", "Gazette", "Change", "Seeds and settings"} {
		b.press(label)
	}
	b.choose("Collection", "None")
	b.save()
	if s = must(cluster.Operator.Schedule(t.Context(), s.ID)); s.Crawl.Collection != "" || !s.Dedup {
		t.Errorf("its runs go to %q, with dedup %v", s.Crawl.Collection, s.Dedup)
	}
}

func TestTheOperatorsBlockTakesATenantsPageDownOrIsRefused(t *testing.T) {
	cluster, b := open(t)
	library := *cluster
	library.Operator = must(client.New(client.Config{URLs: []string{cluster.URL}, Token: cluster.Tenant(t, "library")}))
	must(library.Operator.CreateCollection(t.Context(), publicNews()))
	request := localtest.Hasty(localtest.Seed("a.test", 1))
	request.Collection = "news"
	library.Finished(t, request)
	var pages api.PageList
	localtest.Eventually(t, "the page is listed", func() bool {
		pages = must(library.Operator.Pages(t.Context(), "news", api.PageQuery{Limit: 1}))
		return len(pages.Pages) > 0
	})
	link := *must(library.Operator.Collection(t.Context(), "news")).PublicURL + "/" + pages.Pages[0].Timestamp + "/" + request.Seeds[0]
	answers := func(status int) {
		localtest.Eventually(t, "its link answers "+http.StatusText(status), func() bool {
			response := must(http.Get(link))
			defer response.Body.Close()
			return response.StatusCode == status
		})
	}
	answers(http.StatusOK)
	b.signIn(cluster.Token)
	b.press("Blocks")
	b.press("Add block")
	b.fill("URL", request.Seeds[0]+kb.Enter)
	b.sees("has no collection that this could cover")
	b.fill("URL", link+kb.Enter)
	answers(http.StatusUnavailableForLegalReasons)
}
