package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
)

func TestALanguagesLinkGetsWhatAnInnerPagePutInTheSessionAndChangesNoPlainPage(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	var mu sync.Mutex
	language, hasSearched := map[string]string{}, map[string]bool{}
	links := map[string]string{"/": "/?lang=cy /search", "/search": "/list", "/list": "/doc?lang=cy /about", "/about": "/staff"}
	serve := func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		id := cmp.Or(r.Header.Get("Cookie"), fmt.Sprint("sid=f00d4711", len(language)))
		language[id] = cmp.Or(r.URL.Query().Get("lang"), language[id], "en")
		hasSearched[id] = hasSearched[id] || r.URL.Path == "/search"
		w.Header().Set("Set-Cookie", id)
		w.Header().Set("Content-Type", "text/html")
		if r.URL.Path == "/doc" && !hasSearched[id] {
			fmt.Fprint(w, "Please begin a search")
			return
		}
		for _, link := range strings.Fields(links[r.URL.Path]) {
			fmt.Fprintf(w, "<a href=%q></a>", link)
		}
		fmt.Fprint(w, "This is in ", language[id])
	}
	seed := s.web.site("a.test", routes{"/robots.txt": respond(404, ""), "/": serve, "*": serve})
	const all = "/ /?lang=cy /search /list /doc?lang=cy /about /staff"
	pages := s.up("--workers", "1").submit(seed, hasty).finishes("a.test", all, 0)
	for _, path := range strings.Fields(all) {
		_, want, _ := strings.Cut(path, "=")
		if got := pages["http://a.test"+path].block; !strings.HasSuffix(got, "This is in "+cmp.Or(want, "en")) {
			t.Errorf("%s is saved as %q", path, got)
		}
	}
}
