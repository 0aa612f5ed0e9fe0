package e2e

import (
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"testing"
)

// A change takes a page's URL and proper text, and the URLs that its visitor has asked for before. It returns what the site shows.
type change func(w http.ResponseWriter, url, text string, seen []string) string

func properText(url string) string {
	return "<p>About " + url + strings.Repeat(" and more of "+url, 14+int(url[len(url)-1])*7%13) + "</p>"
}

// givingIDs gives each newcomer an id, and each page a large menu. The front page links to the given pages and to /search, which links to /result.
func givingIDs(pages string, show change) routes {
	var mu sync.Mutex
	seen := map[string][]string{}
	serve := func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		id, url := r.Header.Get("Cookie"), r.RequestURI
		if id == "" {
			id = fmt.Sprint("visit=5e55107", len(seen))
			w.Header().Set("Set-Cookie", id+"; Path=/")
		}
		w.Header().Set("Content-Type", "text/html")
		w.Header().Set("Content-Encoding", "gzip")
		page := "<nav>" + strings.Repeat("Our many departments. ", 100) + "</nav>" + show(w, url, properText(url), seen[id])
		seen[id] = append(seen[id], url)
		for _, link := range strings.Fields(map[string]string{"/": pages + " /search", "/search": "/result"}[url]) {
			page += fmt.Sprintf("<a href=%q>on</a>", link)
		}
		packed := gzip.NewWriter(w)
		defer packed.Close()
		fmt.Fprint(packed, page)
	}
	return routes{"/": serve, "*": serve}
}

// lackingText crawls such a site, and returns the URLs that are saved without their proper text.
func lackingText(u user, seed, host, pages string, settings ...string) (j job, lacking []string) {
	all := "/ /search /result " + pages
	j = u.submit(seed, append(settings, `"politeness": {"delay_ms": 0, "connections": 1}`)...)
	saved := j.finishes(host, all, 0)
	for _, url := range strings.Fields(all) {
		head, body, _ := strings.Cut(saved["http://"+host+url].block, "\r\n\r\n")
		content := io.Reader(strings.NewReader(body))
		if strings.Contains(head, "chunked") {
			content = httputil.NewChunkedReader(content)
		}
		unpacked, err := gzip.NewReader(content)
		if err != nil {
			j.Fatal(url, err)
		}
		if page, _ := io.ReadAll(unpacked); !strings.Contains(string(page), properText(url)) {
			lacking = append(lacking, url)
		}
	}
	return j, lacking
}

func TestATeaserOrALoneNoticeWarnsAndTheAdviceGetsThePage(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u := s.up("--workers", "1")
	teasers := func(_ http.ResponseWriter, url, text string, seen []string) string {
		if strings.HasPrefix(url, "/p") && !slices.Contains(seen, "/") {
			return text[:40]
		}
		return text
	}
	notice := func(_ http.ResponseWriter, url, text string, seen []string) string {
		if url == "/result" && !slices.Contains(seen, "/search") {
			return "<p>Please begin a search."
		}
		return text
	}
	for host, c := range map[string]struct {
		pages, sample string
		show          change
	}{
		"folder.test": {"/about " + numbered("/p/%d", 12), "/p/1", teasers},
		"query.test":  {"/about " + numbered("/p.php?id=%d", 12), "/p.php?id=1", teasers},
		"flat.test":   {"/about /a /b /c " + numbered("/p%d", 12), "/p1", teasers},
		"notice.test": {numbered("/p/%d", 12), "/result", notice},
	} {
		seed := s.web.site(host, givingIDs(c.pages, c.show))
		j, lacking := lackingText(u, seed, host, c.pages)
		j.warns(map[string]string{"cookies_forgotten": "1 http://" + host + c.sample})
		same(t, host+" lacks", strings.Join(lacking, " "), map[string]string{"notice.test": c.sample}[host]) // A notice is no part of its page.
		before := len(s.web.requests(host, ""))
		j, lacking = lackingText(u, seed, host, c.pages, `"cookies": "all"`)
		same(t, host+" is asked with all cookies", len(s.web.requests(host, ""))-before, len(strings.Fields("/robots.txt / /search /result "+c.pages)))
		j.warns(nil)
		same(t, host+" lacks with all cookies", len(lacking), 0)
	}
}

func TestThePagesAfterATeaserAreWholeAndKeepTheirLanguage(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	const later = "/p/more"
	pages := "/p/1 /cymraeg " + numbered(later+"%d", 12)
	site := givingIDs(pages, func(_ http.ResponseWriter, url, text string, seen []string) string {
		switch {
		case !strings.HasPrefix(url, "/p"):
		case slices.Contains(seen, "/cymraeg"):
			return strings.Repeat("Testun Cymraeg. ", 50)
		case len(seen) == 0:
			return text[:40]
		}
		return text
	})
	_, lacking := lackingText(s.up("--workers", "1"), s.web.site("a.test", site), "a.test", pages)
	same(t, "pages without their text", strings.Join(lacking, " "), "")
}

func TestASoundSiteWithSessionsGetsFewSecondRequestsAndNoWarning(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u, pages := s.up("--workers", "1"), numbered("/p/%d", 12)
	spent := map[string]bool{}
	for host, show := range map[string]change{
		"box.test": func(_ http.ResponseWriter, _, text string, seen []string) string {
			return text + strings.Repeat("<div>Welcome back. You have lately seen the front page.</div><aside>"+properText("/lately")+"</aside>", len(seen))
		},
		"once.test": func(_ http.ResponseWriter, url, text string, _ []string) string {
			if spent[url] {
				return "<p>This link has expired."
			}
			spent[url] = true
			return text
		},
		"fails.test": func(w http.ResponseWriter, _, text string, seen []string) string {
			if len(seen) > 0 {
				w.WriteHeader(http.StatusInternalServerError)
				return strings.Repeat("A long trace. ", 200)
			}
			return text
		},
		"busy.test": func(w http.ResponseWriter, _, text string, seen []string) string {
			if len(seen) > 0 {
				w.WriteHeader(http.StatusTooManyRequests)
			}
			return text
		},
		"drops.test": func(_ http.ResponseWriter, _, text string, seen []string) string {
			if len(seen) > 0 {
				panic(http.ErrAbortHandler)
			}
			return text
		},
	} {
		j, lacking := lackingText(u, s.web.site(host, givingIDs(pages, show)), host, pages)
		j.warns(nil)
		hits := s.web.requests(host, "")
		const robotsAndPages, samples = 16, 3
		if len(lacking) > 0 || len(hits) > robotsAndPages+2*samples {
			t.Errorf("%s lacks %v after %d requests", host, lacking, len(hits))
		}
	}
}

func TestASuspensionBetweenASamplesTwoRequestsKeepsTheFirstAnswer(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	const ticket = "/ticket/a"
	site := givingIDs(ticket, func(_ http.ResponseWriter, url, text string, _ []string) string { return text })
	j := s.up("--workers", "1").submit(s.web.site("a.test", site), `"politeness": {"delay_ms": 5000, "robots": "ignore"}`)
	eventually(t, "the ticket has been served", func() bool {
		hits := s.web.requests("a.test", ticket)
		return len(hits) > 0 && !hits[0].end.IsZero()
	})
	j.do("suspend")
	eventually(t, "its holder lets go", func() bool { return j.get("/partitions").at("partitions.0.worker") == nil })
	if _, saved := j.archive(); saved["http://a.test"+ticket].block == "" {
		t.Errorf("it has thrown the answer away")
	}
}

func TestALongerNoticeForAKnownVisitorReplacesNoPage(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	pages := numbered("/p/%d", 12)
	seed := s.web.site("a.test", givingIDs(pages, func(_ http.ResponseWriter, _, text string, seen []string) string {
		if len(seen) > 0 {
			return strings.Repeat("You have read your free article. ", 100)
		}
		return text
	}))
	_, lacking := lackingText(s.up("--workers", "1"), seed, "a.test", pages)
	same(t, "pages without their text", strings.Join(lacking, " "), "")
}
