package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// The site sends what it owes only once it has the next request, or the end of them, so that no pause shows the surplus.
func TestAfterASecondAnswerNoPageIsSavedWithAnothersContent(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	twice := func(w http.ResponseWriter, _ *http.Request) {
		conn, stream, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		send := func(body string) {
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		}
		send("<a href=/news>News</a>")
		var r *http.Request
		for owed := "Thank you."; ; owed = "This is " + r.URL.Path {
			r, err = http.ReadRequest(stream.Reader)
			if send(owed); err != nil {
				return
			}
		}
	}
	site := routes{"/robots.txt": respond(404, "", "Connection", "close"), "/": twice, "/news": respond(200, "This is /news")}
	pages := s.up("--workers", "1").submit(s.web.site("a.test", site), hasty).finishes("a.test", "/ /news", 0)
	if got := pages["http://a.test/news"].block; !strings.HasSuffix(got, "This is /news") {
		t.Errorf("it is saved as %q", got)
	}
}

// The site hangs up without the answer that it owes, so it sends the very bytes of a sound site.
func TestAPolitePageNeverGetsAnothersAnswer(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	const pages = "/ /news /letters /sport /weather"
	behind := func(w http.ResponseWriter, r *http.Request) {
		conn, stream, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		send := func(body string) {
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		}
		send("<a href=/news></a><a href=/letters></a><a href=/sport></a><a href=/weather></a>This is " + r.URL.Path)
		for owed := "Thank you."; ; owed = "This is " + r.URL.Path {
			if r, err = http.ReadRequest(stream.Reader); err != nil {
				return
			}
			send(owed)
		}
	}
	saved := s.up("--workers", "1").submit(s.web.site("a.test", routes{"/": behind, "*": behind})).finishes("a.test", pages, 0)
	for _, path := range strings.Fields(pages) {
		if got := saved["http://a.test"+path].block; !strings.HasSuffix(got, "This is "+path) {
			t.Errorf("%s is saved as %q", path, got)
		}
	}
}

// Three pages reach the limit, and a visit has 32.
func TestPagesThatAreHeldForTheirConnectionsEndCountAgainstMaxBytes(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	seed := s.web.site("a.test", routes{"/": linksTo(numbered("/%d", 100)), "/robots.txt": respond(404, ""), "*": noise(50 << 10)})
	j := s.up("--workers", "1").submit(seed, `"politeness": {"delay_ms": 50}`, `"limits": {"max_bytes": 150000}`)
	if saved := j.until("finished").number("progress.saved"); saved > 20 {
		t.Errorf("%d pages are saved", saved)
	}
}

func TestARenewedCookieReachesTheNextVisitAlthoughTheSiteIsSlowToHangUp(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	var renewed atomic.Bool
	serve := func(w http.ResponseWriter, r *http.Request) {
		conn, stream, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		for n := 0; err == nil; n++ {
			body, cookie := "", ""
			if r.URL.Path == "/" {
				body = numbered("<a href=/%d></a>", 40)
			} else if n > 0 && renewed.CompareAndSwap(false, true) {
				cookie = "Set-Cookie: id=new\r\n"
			} else if renewed.Load() && r.Header.Get("Cookie") != "id=new" {
				t.Errorf("%s lacks the cookie", r.URL.Path)
			}
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n%sContent-Length: %d\r\n\r\n%s", cookie, len(body), body)
			r, err = http.ReadRequest(stream.Reader)
		}
		time.AfterFunc(2*time.Second, func() { conn.Close() })
	}
	seed := s.web.site("a.test", routes{"/robots.txt": respond(404, "", "Connection", "close"), "/": serve, "*": serve})
	s.up("--workers", "1").submit(seed, hasty, `"cookies": "all"`).finishes("a.test", "/ "+numbered("/%d", 40), 0)
}

// crawlWithSurplusAnswer returns an ended crawl that has saved /news with another page's content.
// After its first page, each connection is one answer behind. The site holds back the answer to /slow until the crawl has saved the page before it.
func crawlWithSurplusAnswer(s shell, submit func(seed string) job) (j job, seed string) {
	t := s.T
	hasStood := make(chan struct{})
	behind := func(w http.ResponseWriter, r *http.Request) {
		conn, stream, err := http.NewResponseController(w).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		send := func(body string) {
			fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		}
		send("This is " + r.URL.Path)
		for owed := "Thank you."; !r.Close; owed = "This is " + r.URL.Path {
			if r, err = http.ReadRequest(stream.Reader); err == nil && r.URL.Path == "/slow" {
				<-hasStood
			}
			if send(owed); err != nil {
				return
			}
		}
	}
	closing := []string{"Connection", "close"}
	seed = s.web.site("a.test", routes{"/robots.txt": respond(404, "", closing...), "/": respond(200, "<a href=/first></a><a href=/news></a><a href=/slow></a>", closing...), "*": behind})
	j = submit(seed)
	eventually(t, "/news has stood", func() bool { return j.get("").number("progress.saved") >= 3 })
	close(hasStood)
	j.finishes("a.test", "/ /first /news /slow", 0)
	j.get("").has(t, "warnings.0.code", "surplus_answer", "warnings.0.count", 1, "keep_alive", true)
	return j, seed
}

func TestASurplusAnswerAfterAStallWarnsAndARetryGetsThePages(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	j, _ := crawlWithSurplusAnswer(s, func(seed string) job { return s.up("--workers", "1").submit(seed, hasty) })
	pages := j.retry(`{"keep_alive": false}`).finishes("a.test", "/news", 0)
	if got := pages["http://a.test/news"].block; !strings.HasSuffix(got, "This is /news") {
		t.Errorf("the retry has saved %q", got)
	}
}

func TestAWatchAsksAgainForAPageThatMayHaveAnothersContent(t *testing.T) {
	long(t)
	t.Parallel()
	const watch = `"collection": "news", "only_new": {}`
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u := s.up("--workers", "1")
	u.call(201, "POST", "/v1/collections", `{"name": "news"}`)
	_, seed := crawlWithSurplusAnswer(s, func(seed string) job { return u.submit(seed, hasty, watch) })
	pages := u.submit(seed, hasty, watch, `"keep_alive": false`).finishes("a.test", "/ /news", 0)
	if got := pages["http://a.test/news"].block; !strings.HasSuffix(got, "This is /news") {
		t.Errorf("the next run has saved %q", got)
	}
	u.submit(seed, hasty, watch).finishes("a.test", "/", 0)
}

func TestACaptureThatMayBeAnotherPagesDoesNotReplay(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u := s.up("--workers", "1")
	u.call(201, "POST", "/v1/collections", `{"name": "news", "access": "public"}`)
	j, _ := crawlWithSurplusAnswer(s, func(seed string) job { return u.submit(seed, hasty, `"collection": "news"`) })
	eventually(t, "the crawl's last page replays", func() bool { return u.cited("news", "/2999id_/http://a.test/slow").status == 200 })
	if news := u.cited("news", "/2999id_/http://a.test/news"); news.status != 404 {
		t.Errorf("/news replays with %d, as %q", news.status, news.body)
	}
	for path, isAll := range map[string]bool{"/cdx?url=a.test/news": false, "/cdx?url=a.test/&matchType=prefix": true, "/cdxj": true} {
		if lines := string(j.get(path).body); strings.Contains(lines, "/news") || strings.Contains(lines, "/slow") != isAll {
			t.Errorf("%s has %s", path, lines)
		}
	}
	j.retry(`{"keep_alive": false}`).finishes("a.test", "/news", 0)
	eventually(t, "the retry's page replays", func() bool { return string(u.cited("news", "/2999id_/http://a.test/news").body) == "This is /news" })
}
