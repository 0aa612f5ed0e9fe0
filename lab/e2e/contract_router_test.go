package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

// Each page of a Next.js site asks for its links' data under a hash of its own, and a crawl fetches that data once.
func TestANextSitesRouterWorksInReplayAlthoughItsDataWasFetchedOnce(t *testing.T) {
	t.Parallel()
	files := filepath.Join(os.Getenv("FAIRSHARE_SITES"), "hosts", "news.test")
	if _, err := os.Stat(files); err != nil {
		t.Skip("needs FAIRSHARE_SITES=$(scripts/sites.sh)")
	}
	binary, viewer, web := program(t), serveViewer(t), newInternet(t)
	var prefetches atomic.Int64
	seed := web.site("news.test", routes{"*": func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/7/index.txt" {
			prefetches.Add(1)
		}
		http.FileServer(http.Dir(files)).ServeHTTP(w, r)
	}})
	u := deploy(t, binary, t.TempDir(), web, "--replay-url", viewer, "--workers", "1", "--browser", "auto").operator(t).tenant("City Library", "")
	p := u.call(201, "POST", "/v1/collections", `{"name": "news", "access": "public"}`).text("public_url")
	u.submit(seed, hasty, `"collection": "news"`).until("finished")
	same(t, "the requests for one article's data", prefetches.Load(), 1)

	reader := newReader(t, strings.TrimPrefix(u.Public[0], "http://"))
	for _, start := range []string{"3", "5"} { // At most one of them has the crawl's hash.
		reader.open(p + "/" + seed + start + "/")
		reader.sees("A comment on walk " + start)
		reader.inPage(`document.documentElement.dataset.mark = "stayed"; document.querySelector("a[href$='/7/']").click()`)
		reader.sees("A comment on walk 7")
		same(t, "the router has shown the article without a new load", reader.inPage(`document.documentElement.dataset.mark`), "stayed")
	}
}
