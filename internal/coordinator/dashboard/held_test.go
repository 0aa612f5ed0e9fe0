package dashboard_test

import (
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestTheListSaysWhyADeletedCrawlStillTakesRoom(t *testing.T) {
	cluster, b := open(t)
	token := cluster.Tenant(t, "library")
	library := must(client.New(client.Config{URLs: []string{cluster.URL}, Token: token}))
	finish := func(request api.CrawlRequest) string {
		return cluster.Await(t, must(library.CreateCrawl(t.Context(), request)).ID).ID
	}
	request := localtest.Hasty(localtest.Seed("a.test", 3))
	base := finish(request)
	request.DedupAgainst = base
	later := finish(request)
	if err := library.DeleteCrawl(t.Context(), base); err != nil {
		t.Fatal(err)
	}
	b.signIn(token)
	b.sees("Deleted, but still stored: 1 crawl")
	b.sees("Later crawls need part of it")
	b.sees(base)
	b.offersNo("Discard")
	b.look("held")

	if err := library.DeleteCrawl(t.Context(), later); err != nil {
		t.Fatal(err)
	}
	localtest.Eventually(t, "nothing is held", func() bool { return !strings.Contains(b.js(`document.body.innerText`), "Deleted, but") })
}
