package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestContractOfFetching(t *testing.T) {
	t.Parallel()
	d := deploy(t, program(t), t.TempDir(), newInternet(t), "--workers", "2")
	together(t, d.operator, map[string]func(user){
		"scope kinds": scopeKinds, "include and exclude": includeAndExclude, "depth": depth,
		"links and embeds": linksAndEmbeds, "normalisation": normalisation, "redirects": redirects, "traps": traps,
		"modern embeds": modernEmbeds, "inherited encodings": inheritedEncodings, "sitemaps": sitemaps, "nofollow and known traps": nofollowAndKnownTraps,
		"a growing trap": growingTrap, "needs a browser": needsBrowser, "cookies": cookiesAreKept, "own headers": ownHeaders,
		"outages": outages, "patience": patience, "the wait for embeds": embedWait, "a closed connection": closedConnection,
		"retries": retries, "retries across holders": retriesAcrossHolders, "Retry-After": retryAfter, "truncation": truncation, "bytes as they came": wireBytes,
		"links in 16 MiB": linksInLargeBodies, "private addresses": privateAddresses,
		"robots rules": robotsRules, "robots statuses": robotsStatuses, "Crawl-delay": crawlDelay,
		"politeness": politeness, "politeness of all together": sharedPoliteness,
	})
}

func scopeKinds(u user) {
	for kind, want := range map[string]string{
		"page":   "",
		"prefix": "/dir/b /dir/sub/c",
		"host":   "/dir/b /dir/sub/c /dirt /up",
		"domain": "/dir/b /dir/sub/c /dirt /up http://a.b.domain.test/",
		"any":    "/dir/b /dir/sub/c /dirt /up http://a.b.any.test/ http://notany.test/ http://any.test.other.test/",
	} {
		host := kind + ".test"
		u.web.site(host, routes{"/dir/a": linksTo("b sub/c /dirt ../up http://a.b." + host + " http://not" + host + " http://" + host + ".other.test")})
		defer u.submit("http://"+host+"/dir/a", hasty, `"scope": {"kind": "`+kind+`"}`).finishes(host, "/dir/a "+want, 0)
	}
	u.submit("http://twice.test/ http://TWICE.test:80/#x http://again.test", hasty).finishes("twice.test", "/ http://again.test/", 0)
}

func includeAndExclude(u user) {
	seed := u.web.site("patterns.test", routes{
		"/":   linksTo("/in /no /q?drop=1 /to http://wide.test/yes http://wide.test/yes/no http://wide.test/other"),
		"/in": html(`<img src="http://cdn.patterns.test/no"><img src="http://cdn.patterns.test/ok">`),
		"/to": redirect("/to/no"),
	})
	u.submit(seed, hasty, `"scope": {"include": ["^http://wide\\.test/yes"], "exclude": ["/no$", "drop=\\d"]}`).
		finishes("patterns.test", "/ /in /to http://wide.test/yes http://cdn.patterns.test/ok", 0)
}

func depth(u user) {
	chain := routes{"*": func(w http.ResponseWriter, r *http.Request) {
		var n int
		fmt.Sscanf(r.URL.Path, "/%d", &n)
		linksTo(fmt.Sprint("/", n+1))(w, r)
	}}
	defer u.submit(u.web.site("chain.test", chain), hasty, `"scope": {"max_depth": 20}`).finishes("chain.test", "/ "+numbered("/%d", 20), 0)
	seed := u.web.site("depth.test", routes{
		"/":      html(`<a href="/1"></a><img src="/0.png">`),
		"/1":     redirect("/moved"),
		"/moved": html(`<a href="/2"></a><iframe src="/frame"></iframe>`),
		"/frame": html(`<a href="/2b"></a><img src="/1.png">`),
	})
	defer u.submit(seed, hasty, `"scope": {"max_depth": 0}`).finishes("depth.test", "/ /0.png", 0)
	u.submit(seed, hasty, `"scope": {"max_depth": 1}`).finishes("depth.test", "/ /0.png /1 /moved /frame /1.png", 0)
}

func linksAndEmbeds(u user) {
	seed := u.web.site("tags.test", routes{
		"/": html(`<!doctype html><base href="/b/"><META HTTP-EQUIV="Refresh" content="5; URL='refresh'">
			<link rel="stylesheet" href="s.css"><link rel="shortcut icon" href="icon"><script src="script"></script>
			<style>@import "imported"; p { background: url( 'styled' ) } /* url(comment) */</style>
			<A HREF=a>a</A><map><area href="area"></map><img src="img" srcset="x1 1x, x,2 2x"><iframe src="iframe"></iframe>
			<picture><source srcset="sourceset"></picture><video src="video"><source src="source"></video><audio src="audio"></audio>
			<object data="object"></object><p style="background: url(inline)"><img src="//cdn.tags.test/far">
			<!-- <a href="comment"> --><script>'<a href="quoted">'</script><textarea><a href="text"></textarea>
			<a href="mailto:a@tags.test"></a><a href="javascript:go()"></a><img src="data:,x"><a href="ftp://tags.test/"></a>
			<form action="form"></form><a href="/plain"></a>`),
		"/b/s.css": respond(200, `@import url("../deep"); a { background: URL(font) }`, "Content-Type", "text/css"),
		"/plain":   respond(200, `<a href="/unread">`, "Content-Type", "text/plain"),
	})
	const links = "/ /b/refresh /b/a /b/area /plain "
	defer u.submit(seed, hasty, `"scope": {"embeds": false}`).finishes("tags.test", links, 0)
	u.submit(seed, hasty).finishes("tags.test", links+`/b/s.css /b/icon /b/script /b/imported /b/styled /b/img /b/x1 /b/x,2 /b/iframe
		/b/sourceset /b/video /b/source /b/audio /b/object /b/inline http://cdn.tags.test/far /deep /b/font`, 0)
}

func normalisation(u user) {
	seed := u.web.site("urls.test", routes{"/": respond(200, `<a href="/a#one"></a><a href="HTTP://URLS.test:80/x/../a"></a><a href=" /%2e/a
		"></a><a href="\a"></a><a href="/A"></a><a href="/a?"></a><a href="/q?b=2&amp;a=1"></a><a href="/q?a=1&b=2"></a>
		<a href="/é f?é f"></a><a href="/%7e"></a><a href="/~"></a><a href="/a//b"></a><a href="/100%"></a><a href=""></a>`,
		"Content-Type", "text/html; charset=utf-8")})
	u.submit(seed, hasty).finishes("urls.test", "/ /a /A /a? /q?b=2&a=1 /q?a=1&b=2 /%C3%A9%20f?%C3%A9%20f /%7e /~ /a//b /100%", 0)
	for _, path := range []string{"/a", "/a?", "/q?b=2&a=1", "/%7e", "/a//b"} {
		same(u.T, "requests for "+path, len(u.web.requests("urls.test", path)), 1)
	}
}

func redirects(u user) {
	u.web.site("out.test", routes{"/": linksTo("/beyond")})
	u.web.site("new.test", routes{"/home": linksTo("/out /loop /nowhere"), "/out": redirect("http://out.test/"),
		"/loop": respond(308, "", "Location", "loop2#x"), "/loop2": redirect("/loop"), "/nowhere": respond(301, "")})
	seed := u.web.site("old.test", routes{"/": redirect("http://between.test/")})
	u.web.site("between.test", routes{"/": redirect("http://new.test/home")})
	defer u.submit(seed, hasty, `"scope": {"kind": "page"}`).finishes("new.test", seed+" http://between.test/ /home", 0)
	defer u.submit(seed, hasty, `"scope": {"embeds": false}`).finishes("new.test", seed+" http://between.test/ /home /out /loop /loop2 /nowhere", 0)
	pages := u.submit(seed, hasty).finishes("new.test", seed+" http://between.test/ /home /out http://out.test/ /loop /loop2 /nowhere", 0)
	same(u.T, "a redirect's record", strings.HasPrefix(pages[seed].block, "HTTP/1.1 302 "), true)
}

func traps(u user) {
	const host = "traps.test"
	long := "/" + strings.Repeat("x", 2048-len("http://"+host+"/"))
	deep := strings.ReplaceAll(numbered("/s%d", 20), " ", "")
	allowed := strings.Join([]string{long, deep, "/a/b/a/c/a"}, " ")
	site := routes{"/": linksTo(allowed + " " + long + "x " + deep + "/s21 /a/b/a/c/a/d/a /hop0")}
	for i := range 30 {
		if site[fmt.Sprint("/hop", i)] = redirect(fmt.Sprint("/hop", i+1)); i%2 == 1 {
			site[fmt.Sprint("/hop", i)] = html(fmt.Sprintf(`<iframe src="/hop%d"></iframe>`, i+1))
		}
	}
	j := u.submit(u.web.site(host, site), hasty)
	j.finishes(host, "/ /hop0 "+numbered("/hop%d", 20)+allowed, 0)
	j.get("/report").has(u.T, "skips", "map[trap_path_segments:1 trap_redirects_and_embeds:1 trap_repeated_segment:1 trap_url_length:1]")
}

func retriesAcrossHolders(u user) {
	const host = "retried.test"
	busy := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }
	j := u.submit(u.web.site(host, routes{"/": linksTo("/busy /well"), "/busy": busy, "/well": respond(200, "")}), hasty)
	for try := 1; try <= 2; try++ {
		eventually(u.T, "it is tried", func() bool { return len(u.web.requests(host, "/busy")) >= try })
		j.do("suspend")
		j.awaitRelease()
		j.do("resume")
	}
	j.finishes(host, "/ /busy /well", 0)
	same(u.T, "tries", len(u.web.requests(host, "/busy")), 3)
}

// retries has two hosts, since one on which more than five pages fail in a row is not well, and gives its URLs more tries.
// Each has good pages too, which show that it is well.
func retries(u user) {
	const host, other = "retries.test", "statuses.test"
	well := numbered("/well%d", 6)
	statuses := routes{"/": linksTo("/502 /503 /504 /500 /501 " + well), "*": respond(200, "")}
	for _, status := range []int{502, 503, 504, 500, 501} {
		statuses[fmt.Sprint("/", status)] = respond(status, "")
	}
	j := u.submit(u.web.site(other, statuses), hasty)
	refused := u.submit(u.web.site("refusing.test", routes{"/": linksTo("/429 /well"), "/429": respond(429, ""), "/well": respond(200, "")}), hasty, `"limits": {"host_patience_s": 5}`)
	defer refused.finishes("refusing.test", "/ /well", 1)
	seed := u.web.site(host, routes{
		"/": linksTo("/404 /third /dead /mixed /fading " + well), "*": respond(200, ""), "/404": respond(404, ""),
		"/third": inTurn(respond(503, ""), raw(""), respond(200, "at last", "Connection", "close")),
		"/dead":  raw(""), "/mixed": inTurn(raw(""), raw(""), respond(502, "", "Connection", "close")),
		"/fading": inTurn(respond(503, "", "Connection", "close"), raw("")),
	})
	pages := u.submit(seed, hasty).finishes(host, "/ /404 /third /mixed "+well, 2)
	j.finishes(other, "/ /502 /503 /504 /500 /501 "+well, 0)
	for path, tries := range map[string]int{"/502": 3, "/503": 3, "/504": 3, "/500": 3, "/501": 1, "/404": 1, "/third": 3, "/dead": 3, "/mixed": 3, "/fading": 3} {
		same(u.T, "tries of "+path, len(u.web.requests(host, path))+len(u.web.requests(other, path)), tries)
	}
	same(u.T, "tries without a backoff", mostAtOnce(u.web.requests(other, "/503"), 100*time.Millisecond), 1)
	same(u.T, "the last try is saved", strings.HasSuffix(pages["http://"+host+"/third"].block, "at last"), true)
}

// closedConnection looks to the crawl like a site that closes an idle connection just as a request arrives.
func closedConnection(u user) {
	const host = "closing.test"
	closes := respond(404, "", "Connection", "close") // So the seed is its connection's first request, and that is kept for the next visit.
	u.submit(u.web.site(host, routes{"/robots.txt": closes, "/": linksTo("/bad /well"), "/bad": inTurn(raw(""), respond(503, "")), "/well": respond(200, "")}), hasty).finishes(host, "/ /bad /well", 0)
	same(u.T, "answers", len(u.web.requests(host, "/bad"))-1, 3)
}

// outages last longer than a page's three tries.
func outages(u user) {
	for host, trouble := range map[string]http.HandlerFunc{"outage500.test": respond(500, ""), "outage503.test": respond(503, ""), "resets.test": raw("")} {
		until := sync.OnceValue(func() time.Time { return time.Now().Add(10 * time.Second) })
		var began atomic.Bool
		serve := func(w http.ResponseWriter, r *http.Request) {
			if began.CompareAndSwap(false, r.URL.Path == "/1"); began.Load() && time.Now().Before(until()) {
				trouble(w, r)
			} else {
				respond(200, "well")(w, r)
			}
		}
		j := u.submit(u.web.site(host, routes{"/": linksTo("/1 /2"), "/robots.txt": serve, "*": serve}), hasty)
		defer func() {
			for url, page := range j.finishes(host, "/ /1 /2", 0) {
				same(u.T, url+" is archived as the site serves it", strings.HasPrefix(page.block, "HTTP/1.1 200 "), true)
			}
		}()
	}
}

func patience(u user) {
	const host = "patience.test"
	j := u.submit(u.web.site(host, routes{"/robots.txt": respond(500, "")}), hasty)
	eventually(u.T, "it has probed the host", func() bool { return len(u.web.requests(host, "/robots.txt")) > 3 })
	j.get("").has(u.T, "state", "running", "standing.limit", "host", "limits.host_patience_s", 3600, "progress.failed", 0)
	j.patch(`{"limits": {"host_patience_s": 1}}`).has(u.T, "limits.host_patience_s", 1)
	j.finishes(host, "", 1)
	j.get("").has(u.T, "skips", "map[host_given_up:1]", "warnings.0.code", "host_given_up")
}

func embedWait(u user) {
	u.web.site("slow-cdn.test", routes{"/robots.txt": respond(200, "User-agent: *\nCrawl-delay: 60")})
	seed := u.web.site("embedding.test", routes{"/": html(`<img src="http://slow-cdn.test/1.png">`)})
	j := u.submit(seed, hasty, `"limits": {"embed_wait_s": null}`)
	j.get("").has(u.T, "limits.embed_wait_s", nil)
	j.patch(`{"limits": {"embed_wait_s": 2}}`)
	j.finishes("embedding.test", "/", 1)
	j.get("").has(u.T, "warnings.0.code", "embeds_given_up", "warnings.0.example", "http://slow-cdn.test/1.png")
}

func retryAfter(u user) {
	inSeconds := respond(429, "", "Retry-After", "3")
	asDate := func(w http.ResponseWriter, r *http.Request) {
		respond(503, "", "Retry-After", time.Now().Add(4*time.Second).UTC().Format(http.TimeFormat))(w, r)
	}
	for host, refusal := range map[string]http.HandlerFunc{"seconds.test": inSeconds, "date.test": asDate} {
		j := u.submit(u.web.site(host, routes{"/": linksTo("/1 /2 /3"), "*": inTurn(refusal, html(""))}), hasty)
		defer func() {
			j.finishes(host, "/ /1 /2 /3", 0)
			same(u.T, host+" was left alone", mostAtOnce(u.web.requests(host, "")[2:4], 3*time.Second), 1)
		}()
	}
}

func truncation(u user) {
	const host = "cut.test"
	seed := u.web.site(host, routes{
		"/":      linksTo("/exact /over /slow /silent"),
		"/exact": respond(200, strings.Repeat("#", 1000)), "/over": html(`<a href="/found"></a>` + strings.Repeat("#", 1000)),
		"/silent": func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"/slow": func(w http.ResponseWriter, r *http.Request) {
			for r.Context().Err() == nil {
				io.WriteString(w, "#")
				http.NewResponseController(w).Flush()
				time.Sleep(100 * time.Millisecond)
			}
		},
	})
	pages := u.submit(seed, hasty, `"limits": {"max_body_bytes": 1000, "fetch_timeout_ms": 1500}`).finishes(host, "/ /exact /over /slow /found", 1)
	for path, why := range map[string]string{"exact": "", "over": "length", "slow": "time"} {
		same(u.T, "WARC-Truncated of "+path, pages[seed+path].header.Get("WARC-Truncated"), why)
	}
	_, body, _ := strings.Cut(pages[seed+"over"].block, "\r\n\r\n")
	same(u.T, "bytes kept", len(body), 1000)
	same(u.T, "what had arrived is kept", strings.Contains(pages[seed+"slow"].block, "#"), true)
	same(u.T, "tries of a silent page", len(u.web.requests(host, "/silent")), 3)
}

func gzipped(text string) string {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	io.WriteString(w, text)
	w.Close()
	return packed.String()
}

func wireBytes(u user) {
	body := gzipped(`<a href="/old"></a>`)
	sent := fmt.Sprintf("HTTP/1.1 200 Fine\r\ncontent-TYPE:  text/html\r\nX-B: 1\r\nX-A: 2\r\nX-B: 3\r\nConnection: close\r\nContent-Encoding: gzip\r\n"+
		"Transfer-Encoding: chunked\r\n\r\n5\r\n%s\r\n%X\r\n%s\r\n0\r\n\r\n", body[:5], len(body)-5, body[5:])
	const old = "HTTP/1.0 200 OK\r\n\r\nuntil the connection closes"
	seed := u.web.site("wire.test", routes{"/": raw(sent), "/old": raw(old)})
	j := u.submit(seed, hasty)
	pages := j.finishes("wire.test", "/ /old", 0)
	same(u.T, "the record", pages[seed].block, sent)
	same(u.T, "the record", pages[seed+"old"].block+pages[seed+"old"].header.Get("WARC-Truncated"), old)
	same(u.T, "robots.txt is archived", strings.HasPrefix(pages[seed+"robots.txt"].block, "HTTP/1.1 404"), true)
	for _, h := range u.web.requests("wire.test", "") {
		same(u.T, h.agent+" names the crawl", strings.HasSuffix(h.agent, " crawl/"+j.id) && strings.HasPrefix(h.agent, "fairshare"), true)
	}
}

func linksInLargeBodies(u user) {
	body := strings.Repeat(" ", 16<<20-100) + `<a href="/within"></a>` + strings.Repeat(" ", 100) + `<a href="/beyond"></a>`
	seed := u.web.site("large.test", routes{"/": respond(200, gzipped(body), "Content-Type", "text/html", "Content-Encoding", "gzip")})
	u.submit(seed, hasty).finishes("large.test", "/ /within", 0)
}

// privateAddresses names this machine alone, lest a failure send requests anywhere else.
func privateAddresses(u user) {
	var reached atomic.Int64
	private := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Add(1) }))
	defer private.Close()
	port := private.URL[strings.LastIndex(private.URL, ":"):]
	seed := u.web.site("lure.test", routes{"/": html(`<a href="/r"></a><img src="http://localhost` + port + `/a"><img src="http://0x7f.1` + port +
		`/b"><img src="http://[::ffff:127.0.0.1]` + port + `/c"><img src="http://[::1]` + port + `/d">`), "/r": redirect(private.URL + "/e")})
	for _, robots := range []string{"obey", "ignore"} {
		u.submit(seed+" "+private.URL, `"politeness": {"delay_ms": 0, "robots": "`+robots+`"}`).finishes("lure.test", "/ /r", 6)
	}
	same(u.T, "requests to a private address", reached.Load(), 0)
}

func robotsRules(u user) {
	for i, c := range []struct{ file, allowed, forbidden string }{
		{"User-agent: *\nDisallow: /\n\nUser-agent: FairShare\nDisallow: /a", "/b /A", "/a /ab"},
		{"User-agent: fairshare\nDisallow: /a\nUser-agent: other\nDisallow: /b\nUser-agent: x\nUser-agent: fairshare\nDisallow: /c", "/b", "/a /c"},
		{"User-agent: fair\nUser-agent: fairshare-news\nDisallow: /a\nUser-agent: *\nDisallow: /b", "/a", "/b"},
		{"User-agent: *\nDisallow: /a\nAllow: /a/b\nDisallow: /a/b/c\nDisallow: /tie\nAllow: /tie", "/a/b /tie", "/a/x /a/b/c"},
		{"User-agent: *\nDisallow: /*.gif$\nDisallow: /x*y*z\nDisallow: /*?s=", "/a.gif?v /xzy /q?t=", "/d/a.gif /x1y2z3 /q?s=1"},
		{"User-agent: *\nDisallow: /%62%61z\nDisallow: /ツ\nDisallow: /a%2fb\nDisallow: /star%2A", "/a/b /stars", "/baz /%E3%83%84 /a%2Fb /star*"},
		{"\uFEFFuser-AGENT :\t* # all\rSitemap: http://x.test/s\r\nnonsense\n\nDISALLOW:/a#b\nDisallow:", "/b", "/a"},
		{"Disallow: /a\nUser-agent: *\nDisallow: /b\nUser-agent: fairshare", "/a /b", ""},
		{"User-agent: *\nDisallow: /\nAllow: /$", "", "/a /?q"},
		{strings.Repeat("# padding\n", 49<<10) + "User-agent: *\nDisallow: /a\n", "/b", "/a"},
	} {
		host := fmt.Sprintf("rules%d.test", i)
		j := u.submit(u.web.site(host, routes{"/robots.txt": respond(200, c.file), "/": linksTo(c.allowed + " " + c.forbidden)}), hasty)
		defer func() {
			j.finishes(host, "/ "+c.allowed, len(strings.Fields(c.forbidden)))
			hits := u.web.requests(host, "")
			same(u.T, host+": requests", len(hits), 2+len(strings.Fields(c.allowed)))
			same(u.T, host+": the first", hits[0].path, "/robots.txt")
		}()
	}
}

func robotsStatuses(u user) {
	forbid := respond(200, "User-agent: *\nDisallow: /a")
	u.web.site("elsewhere.test", routes{"/4/robots.txt": redirect("/5/robots.txt"), "/5/robots.txt": forbid})
	for host, c := range map[string]struct {
		robots http.HandlerFunc
		saved  string
		failed int
	}{
		"r403.test": {respond(403, "User-agent: *\nDisallow: /"), "/ /a", 0}, "r500.test": {respond(500, ""), "", 1},
		"r503.test": {respond(503, ""), "", 1}, "rdead.test": {raw(""), "", 1},
		"rflaky.test": {inTurn(respond(503, ""), forbid), "/", 1}, "rmoved.test": {redirect("/1/robots.txt"), "/", 1},
		"rgzip.test": {respond(200, gzipped("User-agent: *\nDisallow: /a"), "Content-Encoding", "gzip"), "/", 1},
		"rloop.test": {redirect("/robots.txt"), "/ /a", 0},
	} {
		seed := u.web.site(host, routes{"/robots.txt": c.robots, "/": linksTo("/a"), "/1/robots.txt": redirect("/2/robots.txt"),
			"/2/robots.txt": redirect("/3/robots.txt"), "/3/robots.txt": redirect("http://elsewhere.test/4/robots.txt")})
		defer u.submit(seed, hasty, `"limits": {"host_patience_s": 5}`).finishes(host, c.saved, c.failed)
	}
	seed := u.web.site("ignored.test", routes{"/robots.txt": forbid, "/": linksTo("/a")})
	u.submit(seed, `"politeness": {"delay_ms": 0, "robots": "ignore"}`).finishes("ignored.test", "/ /a", 0)
}

func crawlDelay(u user) {
	for host, c := range map[string]struct{ asked, own string }{"slower.test": {"1", "0"}, "fraction.test": {"1.0", "0"}, "faster.test": {"0", "1000"}} {
		seed := u.web.site(host, routes{"/robots.txt": respond(200, "User-agent: *\nCrawl-delay: "+c.asked), "/": linksTo("/1 /2")})
		j := u.submit(seed, `"politeness": {"delay_ms": `+c.own+`}`)
		defer func() {
			j.finishes(host, "/ /1 /2", 0)
			same(u.T, host+": requests in a second", mostAtOnce(u.web.requests(host, ""), time.Second), 1)
		}()
	}
}

func politeness(u user) {
	byDefault := u.submit(u.web.site("default.test", routes{"/": linksTo("/1 http://default.test:81/")}))
	inFull := u.submit(u.web.site("full.test", routes{"/": linksTo("/1 http://full.test:81/")}), fullRests)
	u.submit(u.web.site("four.test", broad(40, 200*time.Millisecond)), `"politeness": {"delay_ms": 100, "connections": 4}`).until("finished")
	same(u.T, "connections", mostAtOnce(u.web.requests("four.test", ""), 100*time.Millisecond), 4)
	byDefault.until("finished")
	same(u.T, "pages in a second, to any port", mostAtOnce(withoutRobots(u.web.requests("default.test", "")), time.Second), 1)
	same(u.T, "requests in 30 ms", mostAtOnce(u.web.requests("default.test", ""), 30*time.Millisecond), 1)
	inFull.until("finished")
	same(u.T, "requests in a second, to any port", mostAtOnce(u.web.requests("full.test", ""), time.Second), 1)
}

const fullRests = `"politeness": {"delay_ms": 1000}`

func withoutRobots(hits []hit) []hit {
	return slices.DeleteFunc(hits, func(h hit) bool { return h.path == "/robots.txt" })
}

func sharedPoliteness(u user) {
	seed := u.web.site("popular.test", broad(12, 30*time.Millisecond))
	var jobs []job
	for i := range 6 {
		jobs = append(jobs, u.submit(seed, fmt.Sprintf(`"politeness": {"delay_ms": %d, "connections": %d}`, 50+10*i, 1+i%2)))
	}
	for _, j := range jobs {
		j.finishes("popular.test", "/ "+numbered("/%d", 12), 0)
	}
	if most := mostAtOnce(u.web.requests("popular.test", ""), 50*time.Millisecond); most > 2 {
		u.Errorf("%d connections, where the boldest crawl has 2", most)
	}
}
