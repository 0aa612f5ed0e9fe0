package server_test

import (
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

// A sessionSite gives each newcomer an id. Its front page links to twelve articles and to /search, which links to /result.
type sessionSite struct {
	// change takes a page's proper text, and the paths that its visitor has asked for before.
	change func(path, text string, seen []string) string

	mu          sync.Mutex
	seen        map[string][]string
	gets, heads int
	asked       []time.Time // for pages
	wrong       int         // GETs that have lacked their proper text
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
	s.seen[id], s.asked = append(s.seen[id], path), append(s.asked, time.Now())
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
	request.Politeness.Connections = new(1) // so that chance falls alike in every run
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
			if s, warnings := crawlSessionSite(t, change, request); s.wrong == 0 || len(warnings) != 1 || string(warnings[0].Code) != string(crawl.WarnCookiesForgotten) {
				t.Errorf("%d pages are wrong, and the crawl warns %+v", s.wrong, warnings)
			}
			request.Cookies = new(crawl.CookiesAll)
			if s, warnings := crawlSessionSite(t, change, request); s.wrong+s.heads+len(warnings) > 0 {
				t.Errorf("with all cookies %d pages are wrong after %d HEADs, and the crawl warns %+v", s.wrong, s.heads, warnings)
			}
		})
	}
}

func TestWhatOrdinarySitesAddForKnownVisitorsIsNoTeaser(t *testing.T) {
	t.Parallel()
	chance, served, clock := rand.New(rand.NewPCG(1, 2)), 0, 0
	for name, extra := range map[string]func(seen []string) string{
		"nothing":                   func([]string) string { return "" },
		"a greeting":                func(seen []string) string { return strings.Repeat("Welcome back!", min(len(seen), 1)) },
		"a banner for newcomers":    func(seen []string) string { return strings.Repeat("New here?", 1-min(len(seen), 1)) },
		"pages lately seen":         func(seen []string) string { return strings.Join(seen, ", ") },
		"an offer by chance":        func([]string) string { return strings.Repeat("Buy now!", chance.IntN(2)) },
		"two servers in turn":       func([]string) string { served++; return strings.Repeat("backup", served%2) },
		"comments that keep coming": func([]string) string { clock++; return strings.Repeat("!", clock) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			change := func(_, text string, seen []string) string { return text + "<p>" + extra(seen) }
			if _, warnings := crawlSessionSite(t, change, localtest.Hasty("http://a.test/")); len(warnings) > 0 {
				t.Errorf("the crawl warns %+v", warnings)
			}
		})
	}
}

func TestTheRequestsThatMeasureAPageKeepTheDelay(t *testing.T) {
	t.Parallel()
	const delay = 50 * time.Millisecond
	request := localtest.Hasty("http://a.test/")
	request.Politeness.DelayMS = new(delay.Milliseconds())
	s, _ := crawlSessionSite(t, func(_, text string, _ []string) string { return text }, request)
	for i := 1; i < len(s.asked); i++ {
		if gap := s.asked[i].Sub(s.asked[i-1]); gap < delay {
			t.Errorf("request %d came after %v", i, gap)
		}
	}
	if s.heads == 0 {
		t.Error("no page was measured")
	}
}
