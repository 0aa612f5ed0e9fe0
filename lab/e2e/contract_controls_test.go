package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

func TestContractOfBadPages(t *testing.T) {
	t.Parallel()
	d := deploy(t, program(t), t.TempDir(), newInternet(t), "--workers", "2")
	together(t, d.operator, map[string]func(user){
		"the last page": badLastPage, "behind a cache": badPageBehindACache, "a length that is always wrong": wrongLengths, "408 and 403": passingStatuses,
	})
}

func badLastPage(u user) {
	const host = "lastpage.test"
	j := u.submit(u.web.site(host, routes{"/": linksTo("/bad"), "/bad": respond(500, "")}), hasty)
	j.finishes(host, "/ /bad", 0)
	j.warns(map[string]string{"url_failed": "1 http://lastpage.test/bad"})
	same(u.T, "GETs of the good page and of the bad one", []int{len(u.web.requests(host, "/")), len(u.web.requests(host, "/bad"))}, []int{1, 3})
}

func badPageBehindACache(u user) {
	const host = "cached.test"
	var mended atomic.Bool
	j := u.submit(u.web.site(host, routes{
		"/":     inTurn(linksTo("/down"), respond(200, "", "Content-Type", "text/html", "Age", "5")),
		"/down": until(&mended, respond(500, ""), html("well")),
	}), hasty)
	eventually(u.T, "it has had more than three tries", func() bool { return len(u.web.requests(host, "/down")) > 3 })
	eventually(u.T, "it names the URL", func() bool {
		r := j.get("")
		return r.text("standing.waiting_for") == "http://cached.test/down" && strings.HasSuffix(r.text("limited_by"), "http://cached.test/down")
	})
	mended.Store(true)
	j.finishes(host, "/ /down", 0)
	j.warns(map[string]string{})
}

// until answers with before while the flag is not set.
func until(flag *atomic.Bool, before, after http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if flag.Load() {
			after(w, r)
		} else {
			before(w, r)
		}
	}
}

func wrongLengths(u user) {
	const host = "lengths.test"
	short := func(body string) http.HandlerFunc {
		return raw(fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n%s", len(body)+3, body))
	}
	j := u.submit(u.web.site(host, routes{"/": short(`<a href="/1">one</a>`), "/1": short("<p>The end.")}), hasty)
	j.finishes(host, "/ /1", 0)
	j.warns(map[string]string{"truncated": "2 http://lengths.test/"})
}

func passingStatuses(u user) {
	const host = "passing.test"
	var mended atomic.Bool
	j := u.submit(u.web.site(host, routes{
		"/": linksTo("/403 /408"), "/403": until(&mended, respond(403, ""), html("open")), "/408": until(&mended, respond(408, ""), html("quick")),
	}), hasty)
	j.finishes(host, "/ /403 /408", 0)
	j.warns(map[string]string{"url_blocked": "1 http://passing.test/403", "url_failed": "1 http://passing.test/408"})
	mended.Store(true)
	retry := j
	retry.id = ask(j.API[0], j.token, "POST", "/v1/crawls/"+j.id+"/retry", "").text("id")
	retry.finishes(host, "/403 /408", 0)
	retry.warns(map[string]string{})
}
