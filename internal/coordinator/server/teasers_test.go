package server_test

import (
	"compress/gzip"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// A sessionSite gives each newcomer an id. Its front page links to twelve articles and to /search, which links to /result.
type sessionSite struct {
	// change takes a page's proper text, and the paths that its visitor has asked for before.
	change func(path, text string, seen []string) string

	mu          sync.Mutex
	seen        map[string][]string
	gets, heads int
	wrong       int // GETs that have lacked their proper text
}

func (s *sessionSite) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	path, id := r.URL.Path, fmt.Sprint("5e55107", len(s.seen))
	if !slices.Contains([]string{"/", "/search", "/result"}, path) && !strings.HasPrefix(path, "/p/") {
		http.NotFound(w, r)
		return
	}
	if sent, err := r.Cookie("visit"); err == nil {
		id = sent.Value
	} else {
		http.SetCookie(w, &http.Cookie{Name: "visit", Value: id, Path: "/"})
	}
	text := "<p>About " + path + strings.Repeat(" and more of "+path, 10+int(path[len(path)-1])*7%13)
	page := s.change(path, text, s.seen[id])
	s.seen[id] = append(s.seen[id], path)
	if r.Method == http.MethodHead {
		s.heads++
	} else if s.gets++; !strings.Contains(page, text) {
		s.wrong++
	}
	switch path {
	case "/":
		for _, article := range "abcdefghijkl" {
			page += fmt.Sprintf("<a href=/p/%c>%[1]c</a>", article)
		}
		page += "<a href=/search>Search</a>"
	case "/search":
		page += "<a href=/result>Result</a>"
	}
	if w.Header().Set("Content-Type", "text/html"); r.Header.Get("Accept-Encoding") == "gzip" {
		w.Header().Set("Content-Encoding", "gzip")
		packed := gzip.NewWriter(w)
		defer packed.Close()
		fmt.Fprint(packed, page)
		return
	}
	w.Header().Set("Content-Length", fmt.Sprint(len(page)))
	fmt.Fprint(w, page)
}

func crawlSessionSite(t *testing.T, change func(path, text string, seen []string) string, request api.CrawlRequest) (*sessionSite, []api.Warning) {
	s := &sessionSite{change: change, seen: map[string][]string{}}
	site := httptest.NewServer(s)
	request.Politeness.Connections = new(1)
	done := localtest.StartWith(t, "*="+site.Listener.Addr().String()).Finished(t, request)
	site.Close()
	if t.Logf("%d GETs and %d HEADs", s.gets, s.heads); s.gets != 15 {
		t.Errorf("15 pages took %d GETs", s.gets)
	}
	return s, done.Warnings
}

func TestATeaserOrALoneNoticeWarnsAndTheAdviceGetsThePage(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(path, text string, seen []string) string{
		"teasers": func(path, text string, seen []string) string {
			if strings.HasPrefix(path, "/p/") && !slices.Contains(seen, "/") {
				return text[:40]
			}
			return text
		},
		"a lone notice": func(path, text string, seen []string) string {
			if path == "/result" && !slices.Contains(seen, "/search") {
				return "<p>Please begin a search."
			}
			return text
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			request := localtest.Hasty("http://a.test/")
			var breach error
			if s, warnings := crawlSessionSite(t, change, request); s.wrong > 0 && len(warnings) == 0 {
				breach = fmt.Errorf("%d pages are wrong, and the crawl does not warn", s.wrong)
			}
			knownbug.Shows(t, "2645", breach)
			request.Cookies = new(crawl.CookiesAll)
			if s, warnings := crawlSessionSite(t, change, request); s.wrong+s.heads+len(warnings) > 0 {
				t.Errorf("with all cookies %d pages are wrong after %d HEADs, and the crawl warns %+v", s.wrong, s.heads, warnings)
			}
		})
	}
}

func TestASoundSiteWithSessionsGetsNoHeadAndNoWarning(t *testing.T) {
	t.Parallel()
	withBox := func(path, text string, seen []string) string {
		if path == "/" || len(seen) == 0 {
			return text
		}
		return text + "<aside>Lately seen: " + seen[0] + "</aside>"
	}
	if s, warnings := crawlSessionSite(t, withBox, localtest.Hasty("http://a.test/")); s.heads+len(warnings) > 0 {
		t.Errorf("it got %d HEADs, and the crawl warns %+v", s.heads, warnings)
	}
}
