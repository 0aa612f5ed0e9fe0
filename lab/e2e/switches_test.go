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

func TestNoComparisonUsesUpADownloadsTicket(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	want := map[string]string{
		"/get?ticket=1&lang=cy": "A file in cy", "/get?downloadToken=2&lang=cy": "A file in cy",
		"/own?token=3&lang=cy": "A file in cy", "/help?ticket=4&lang=cy": "A page in cy", "/about": "A page in en",
	}
	var mu sync.Mutex
	language, isUsed, seedsID := map[string]string{}, map[string]bool{}, ""
	serve := func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		id, query := cmp.Or(r.Header.Get("Cookie"), fmt.Sprint("sid=f00d4711", len(language))), r.URL.Query()
		language[id], seedsID = cmp.Or(query.Get("lang"), language[id], "en"), cmp.Or(seedsID, id)
		w.Header().Set("Set-Cookie", id)
		w.Header().Set("Content-Type", "text/html")
		switch ticket := query.Get("ticket") + query.Get("downloadToken"); {
		case r.URL.Path == "/":
			for link := range want {
				fmt.Fprintf(w, "<a href=%q></a>", link)
			}
		case r.URL.Path == "/get" && !isUsed[ticket], r.URL.Path == "/own" && id == seedsID:
			isUsed[ticket] = true
			w.Header().Set("Content-Type", "application/zip")
			fmt.Fprint(w, "A file in ", language[id])
		case r.URL.Path == "/get", r.URL.Path == "/own":
			fmt.Fprint(w, "Expired")
		default:
			fmt.Fprint(w, "A page in ", language[id])
		}
	}
	seed, all := s.web.site("a.test", routes{"/robots.txt": respond(404, ""), "/": serve, "*": serve}), "/"
	for link := range want {
		all += " " + link
	}
	pages := s.up("--workers", "1").submit(seed, hasty).finishes("a.test", all, 0)
	for link, text := range want {
		if got := pages["http://a.test"+link].block; !strings.HasSuffix(got, text) {
			t.Errorf("%s is saved as %q", link, got)
		}
	}
}
