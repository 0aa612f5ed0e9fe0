package server_test

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestAFrameIsAPageIfItsSiteIsInASeedList(t *testing.T) {
	t.Parallel()
	site := &mendingSite{pages: map[string]string{"museum.test/": "<p>Welcome", "short.test/1": "http://museum.test/harbour", "short.test/2": "http://ads.test/moved"}}
	for _, frame := range []string{"museum.test/regatta", "ads.test/banner", "short.test/1", "short.test/2"} {
		site.pages["town.test/"] += "<iframe src=//" + frame + "></iframe>"
	}
	want := map[string]bool{"museum.test/regatta": true, "museum.test/harbour": true, "ads.test/banner": false, "ads.test/moved": false}
	for url := range want {
		site.pages[url] = "<title>A frame</title><p>Its text"
	}
	server := httptest.NewServer(site)
	defer server.Close()
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	list, err := cluster.Operator.CreateSeedList(t.Context(), []byte("http://town.test/\nhttp://museum.test/\n"))
	if err != nil {
		t.Fatal(err)
	}
	request := localtest.Hasty()
	request.SeedList = list.ID
	c := cluster.Finished(t, request)
	var text strings.Builder
	if _, err := cluster.Operator.Download(t.Context(), client.Download{Crawl: c.ID, Format: "text", To: &text}); err != nil {
		t.Fatal(err)
	}
	asked := site.endRound()
	for url, isPage := range want {
		if !slices.Contains(asked, url) || strings.Contains(text.String(), url) != isPage {
			t.Errorf("%s: the crawl asked for %v, and its text is %s", url, asked, &text)
		}
	}
	if len(c.Warnings) > 0 {
		t.Errorf("it warns of %v", c.Warnings)
	}
}
