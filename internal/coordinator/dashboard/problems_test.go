package dashboard_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// bareSites answers for any host with a site of three pages. Its style sheet and its logo are missing until it is mended.
type bareSites struct{ mended atomic.Bool }

func startBareSites(t *testing.T) (*bareSites, *localtest.Cluster) {
	needChromium(t)
	sites := &bareSites{}
	server := httptest.NewServer(sites)
	t.Cleanup(server.Close)
	return sites, localtest.StartWith(t, "*="+server.Listener.Addr().String())
}

func (s *bareSites) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch kind := path.Ext(r.URL.Path); {
	case r.URL.Path == "/":
		fmt.Fprintf(w, `<!doctype html><title>%s</title><link rel=stylesheet href=/site.css><h1>Welcome to %[1]s</h1><img src=/logo.svg><a href=/a>A</a> <a href=/b>B</a>`, r.Host)
	case r.URL.Path == "/a", r.URL.Path == "/b":
		fmt.Fprintf(w, `<!doctype html><link rel=stylesheet href=/site.css><h1>Page %s</h1>`, r.URL.Path)
	case kind == ".css" && s.mended.Load():
		w.Header().Set("Content-Type", "text/css")
		fmt.Fprint(w, "h1 { color: rgb(0, 128, 0) }")
	case kind == ".svg" && s.mended.Load():
		w.Header().Set("Content-Type", "image/svg+xml")
		fmt.Fprint(w, `<svg xmlns="http://www.w3.org/2000/svg" width="40" height="40"><circle cx="20" cy="20" r="20"/></svg>`)
	default:
		http.NotFound(w, r)
	}
}

func TestCuratorRetriesMissingFilesOneByOne(t *testing.T) {
	sites, cluster := startBareSites(t)
	first := cluster.Finished(t, localtest.Hasty("http://manual.test/"))
	b := browse(t, cluster.URL+"/#/crawls/"+first.ID)
	b.signIn(cluster.Token)
	b.sees("Style sheet of 3 pages\nhttp://manual.test/site.css\nThe site answered 404")
	b.sees("Picture of 1 page")
	b.focus("Retry these 2")
	b.look("missing-files")

	sites.mended.Store(true)
	b.press("Retry")
	b.sees("This crawl fetches what")
	b.sees("Picture of 1 page")
	if strings.Contains(b.js(`document.body.innerText`), "Style sheet of") {
		t.Error("the retry still lacks the style sheet")
	}
	b.press("Retry")
	b.sees("No file that was asked for is missing")

	b.js(`location.hash = "/crawls/%s"`, first.ID)
	b.sees("lists those that are still missing")
	b.offersNo("Retry", "Retry these 2")
}
