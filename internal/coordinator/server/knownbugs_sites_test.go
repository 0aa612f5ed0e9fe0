package server_test

import (
	"fmt"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func TestASinglePageThatWasNeverSavedHasNoGoodCrawl(t *testing.T) {
	t.Parallel()
	_, cluster := startPatchySite(t)
	ctx, operator := t.Context(), cluster.Operator
	if _, err := operator.CreateCollection(ctx, api.CollectionRequest{Name: "news"}); err != nil {
		t.Fatal(err)
	}
	table := "url,scope,every\nhttp://manual.test/gone,page," + leapDay + "\nhttp://manual.test/soft.png,page," + leapDay + "\n"
	if _, err := operator.ImportSites(ctx, "news", api.SiteImportQuery{Others: "keep"}, []byte(table)); err != nil {
		t.Fatal(err)
	}
	siteAt := func(path string) api.Site {
		page, err := operator.Sites(ctx, "news", api.SiteQuery{URL: "http://manual.test" + path, Limit: 1})
		if err != nil || len(page.Sites) != 1 {
			t.Fatalf("the sites at %s are %v: %v", path, page.Sites, err)
		}
		return page.Sites[0]
	}
	if _, err := operator.RunSchedule(ctx, *siteAt("/gone").Schedule); err != nil {
		t.Fatal(err)
	}
	localtest.Eventually(t, "the other page has a good crawl", func() bool { return siteAt("/soft.png").LastGoodAt != nil })
	var breach error
	if at := siteAt("/gone").LastGoodAt; at != nil {
		breach = fmt.Errorf("a page that has only answered 404 has the last_good_at %v", at)
	}
	knownbug.Shows(t, "3112", breach)
}

func TestARetryOfAScriptThatAnswered404SavesWhatItLoads(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	site := &patchySite{files: map[string]string{"/": `text/html <p>News</p><script src=/app.js></script>`}}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartRendering(t, "*="+server.Listener.Addr().String())
	first := cluster.Finished(t, localtest.Hasty("http://manual.test/"))
	site.mend("/app.js", `text/javascript fetch(["", "da" + "ta"].join("/"))`)
	retry, err := cluster.Operator.RetryCrawl(t.Context(), first.ID, api.CrawlPatch{}, "http://manual.test/app.js")
	if err != nil {
		t.Fatal(err)
	}
	cluster.Await(t, retry.ID)
	var breach error
	if asked := site.mend(); !slices.Contains(asked, "/app.js") {
		t.Fatalf("the retry asked for %q, and not for the script", asked)
	} else if !slices.Contains(asked, "/data") {
		breach = fmt.Errorf("the retry asked only for %q", asked)
	}
	knownbug.Shows(t, "3113", breach)
}
