package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestARetryAsksWithTheCookiesAndTheRefererOfTheOldCrawl(t *testing.T) {
	var mu sync.Mutex
	var asked []string
	well := false
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case r.URL.Path == "/robots.txt":
			http.NotFound(w, r)
		case r.URL.Path == "/":
			w.Header().Set("Set-Cookie", "edition=north")
			fmt.Fprint(w, `<!DOCTYPE html><a href="/story">story</a><img src="//cdn.test/photo.jpg">`)
		case !well:
			w.WriteHeader(http.StatusForbidden)
		default:
			asked = append(asked, fmt.Sprint(r.URL.Path, " ", r.Referer(), " ", r.Header.Get("Cookie")))
			fmt.Fprint(w, `<!DOCTYPE html><a href="/sequel">sequel</a>`)
		}
	}))
	t.Cleanup(server.Close)
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	id := cluster.Finished(t, localtest.Hasty("http://a.test/")).ID
	for _, recovers := range []bool{false, true} { // The second retries a retry.
		mu.Lock()
		well = recovers
		mu.Unlock()
		retry, err := cluster.Operator.RetryCrawl(t.Context(), id, api.CrawlPatch{})
		if err != nil {
			t.Fatal(err)
		}
		if shown := fmt.Sprintf("%+v", retry); strings.Contains(shown, "north") {
			t.Errorf("the API shows a cookie: %s", shown)
		}
		id = cluster.Await(t, retry.ID).ID
	}
	mu.Lock()
	defer mu.Unlock()
	for _, want := range []string{"/photo.jpg http://a.test/ ", "/story http://a.test/ edition=north", "/sequel http://a.test/story edition=north"} {
		if !slices.Contains(asked, want) {
			t.Errorf("%q is not among %q", want, asked)
		}
	}
}
