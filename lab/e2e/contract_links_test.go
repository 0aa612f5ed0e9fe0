package e2e

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
)

func typed(contentType, body string) http.HandlerFunc {
	return respond(200, body, "Content-Type", contentType)
}

func modernEmbeds(u user) {
	seed := u.web.site("modern.test", routes{
		"/": respond(200, `<link rel=modulepreload href=/js/app><link rel=manifest href=/m/site.webmanifest><link rel=next href=/2>
			<link rel=alternate type=application/rss+xml href=/feed><meta property=og:image content=/og.png>
			<img data-src=/lazy.png><video src=/v/all.m3u8></video>`,
			"Content-Type", "text/html", "Link", "</font>; rel=preload; as=font", "Refresh", "9; url=/later"),
		"/js/app":             typed("text/javascript", `import "./dep"; fetch("/guess.json")`),
		"/js/dep":             typed("text/javascript", `export default () => import("./chunk")`),
		"/m/site.webmanifest": typed("application/octet-stream", `{"icons": [{"src": "icon"}]}`),
		"/feed":               typed("application/rss+xml", `<rss><link>http://modern.test/item</link><link>http://elsewhere.test/</link></rss>`),
		"/v/all.m3u8":         typed("application/x-mpegURL", "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nlow.m3u8\n"),
		"/v/low.m3u8":         typed("application/x-mpegURL", "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n1.ts\n"),
	})
	u.submit(seed, hasty).finishes("modern.test", `/ /js/app /js/dep /js/chunk /m/site.webmanifest /m/icon /2 /feed /item /og.png
		/lazy.png /v/all.m3u8 /v/low.m3u8 /v/1.ts /font /later`, 0)
}

func inheritedEncodings(u user) {
	seed := u.web.site("korean.test", routes{
		"/":      typed("text/html", `<meta charset=euc-kr><link rel=stylesheet href=/moved>`),
		"/moved": respond(302, "", "Location", "/a.css"),
		"/a.css": typed("text/css", `@import "/b.css";`),
		"/b.css": typed("text/css", "p{background:url(/\xbb\xe7\xc1\xf8)}"),
	})
	u.submit(seed, hasty).finishes("korean.test", "/ /moved /a.css /b.css /%EC%82%AC%EC%A7%84", 0)
}

func sitemaps(u user) {
	const host = "mapped.test"
	u.web.site("cdn.mapped.test", routes{"/robots.txt": respond(200, "Sitemap: http://mapped.test/cdn.xml")})
	seed := u.web.site(host, routes{
		"/robots.txt": respond(200, "Sitemap: http://mapped.test/index.xml\nSitemap: http://elsewhere.test/s.xml\nUser-agent: *\nDisallow: /private"),
		"/":           html(`<img src="//cdn.mapped.test/i">`),
		"/index.xml":  typed("text/xml", `<sitemapindex><sitemap><loc>http://mapped.test/1.xml.gz</loc></sitemap></sitemapindex>`),
		"/1.xml.gz": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/gzip")
			z := gzip.NewWriter(w)
			defer z.Close()
			io.WriteString(z, `<urlset><url><loc>http://mapped.test/orphan</loc></url><url><loc>http://mapped.test/private</loc></url></urlset>`)
		},
	})
	unnamed := u.web.site("unnamed.test", routes{
		"/robots.txt":  respond(200, "User-agent: *\nDisallow: /dir/private"),
		"/dir/":        html(`<img src="private.png"><a href="private.html"></a>`),
		"/sitemap.xml": typed("text/xml", `<urlset><url><loc>http://unnamed.test/dir/orphan</loc></url><url><loc>http://unnamed.test/outside</loc></url></urlset>`),
	})
	unnamed = strings.TrimSuffix(unnamed, "/") + "/dir/"
	defer u.submit(unnamed, hasty, `"scope": {"kind": "prefix", "try_sitemap": true}`).finishes("unnamed.test", "/dir/ /sitemap.xml /dir/orphan", 2)
	defer u.submit(unnamed, `"politeness": {"delay_ms": 0, "robots": "links"}`).finishes("unnamed.test", "/dir/ /dir/private.png", 1)
	const first = "/ http://cdn.mapped.test/i "
	defer u.submit(seed, hasty, `"scope": {"kind": "page"}`).finishes(host, first, 0)
	defer u.submit(seed, hasty, `"scope": {"max_depth": 0}`).finishes(host, first, 0)
	defer u.submit(seed, hasty, `"scope": {"exclude": ["gz$"]}`).finishes(host, first+"/index.xml", 0)
	defer u.submit(seed, hasty, `"scope": {"exclude": ["index"]}`).finishes(host, first, 0)
	u.submit(seed, hasty).finishes(host, first+"/index.xml /1.xml.gz /orphan", 1)
}

func nofollowAndKnownTraps(u user) {
	const host, traps = "wiki.test", "/w?title=A&action=history /post?replytocom=7"
	seed := u.web.site(host, routes{
		"/":       linksTo("/meta /header /w?action=history " + traps),
		"/meta":   html(`<a href=/a></a><img src=/i><meta name=robots content="noindex, nofollow">`),
		"/header": respond(200, `<a href=/b></a>`, "Content-Type", "text/html", "X-Robots-Tag", "nofollow"),
	})
	const always = "/ /meta /header /w?action=history /i "
	defer u.submit(seed, `"politeness": {"delay_ms": 0, "robots": "ignore"}`).finishes(host, always+"/a /b", 0)
	defer u.submit(seed, hasty, `"scope": {"skip_traps": false}`).finishes(host, always+traps, 0)
	j := u.submit(seed, hasty)
	j.finishes(host, always, 0)
	j.get("/report").has(u.T, "skips", "map[known_trap:2 nofollow:2]")
	j.get("").has(u.T, "warnings.0.code", "trap_suspected", "warnings.0.count", 2, "warnings.1.code", "nofollow", "warnings.1.count", 2)

	j = u.submit(seed+"meta", hasty)
	j.finishes(host, "/meta /i", 0)
	j.get("").has(u.T, "warnings.0.code", "seed_nofollow")
}

func needsBrowser(u user) {
	app := html(`<div id=app></div><script src=/app.js></script>`)
	seed := u.web.site("app.test", routes{"/": html(`<a href=/app></a><iframe src=/tracker></iframe>`), "/app": app, "/tracker": app})
	j := u.submit(seed, hasty)
	j.finishes("app.test", "/ /app /tracker /app.js", 0)
	j.get("").has(u.T, "warnings.0.code", "needs_browser", "warnings.0.count", 1, "warnings.0.example", seed+"app")
}

// A trap ends by itself, unless the crawl is told to follow it.
func growingTrap(u user) {
	const host = "filters.test"
	seed := u.web.site(host, routes{"/": linksTo("/shop?a=0&b=0"), "*": func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/shop" {
			linksTo(fmt.Sprintf("/shop?%[1]s1 /shop?%[1]s2", r.URL.RawQuery))(w, r)
		}
	}})
	j := u.submit(seed, hasty)
	j.until("finished").has(u.T, "warnings.0.code", "trap_suspected")
	if n := len(u.web.requests(host, "")); n > 300 {
		u.Errorf("it took %d requests", n)
	}
	u.submit(seed, hasty, `"scope": {"skip_traps": false}, "limits": {"max_pages": 400}`).until("finished").has(u.T, "progress.saved", 400)
}

// The cookies that open the site are set once, by a redirect, and must outlast the crawl's holder. One of them is in Latin-1.
func cookiesAreKept(u user) {
	const host, city = "cookies.test", "city=Z\xfcrich"
	guarded := func(name string, page, refusal http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if _, err := r.Cookie(name); err != nil || r.Host == host && !slices.Contains(strings.Split(r.Header.Get("Cookie"), "; "), city) {
				refusal(w, r)
			} else {
				page(w, r)
			}
		}
	}
	seed := u.web.site(host, routes{
		"/": func(w http.ResponseWriter, r *http.Request) {
			w.Header()["Set-Cookie"] = []string{"session=1", city}
			redirect("/home")(w, r)
		},
		"/home": guarded("session", linksTo("/test /loop "+numbered("/%d", 40)), respond(403, "")),
		"/test": guarded("test", html(`<img src="//other.test/i">`), respond(302, "", "Location", "/test", "Set-Cookie", "test=1")),
		"/loop": respond(302, "", "Location", "/loop", "Set-Cookie", "loop=1"),
		"*":     guarded("session", func(w http.ResponseWriter, r *http.Request) { html(`<a href="`+r.URL.Path+`"></a>`)(w, r) }, respond(403, "")),
	})
	u.web.site("other.test", routes{"/i": guarded("session", respond(403, ""), html(""))})
	j := u.submit(seed, `"politeness": {"delay_ms": 500}`)
	j.saves(2)
	j.do("suspend")
	eventually(u.T, "its holder lets go", func() bool { return j.get("/partitions").at("partitions.0.worker") == nil })
	j.patch(`{"politeness": {"delay_ms": 0, "connections": 16}}`) // After a 403 each rests a second.
	j.do("resume")
	j.finishes(host, "/ /home /test /loop http://other.test/i "+numbered("/%d", 40), 0)
	j.warns(map[string]string{"cookies_forgotten": "1 " + seed + "test"}) // That page alone is served without the session.

	other := u.submit(seed+"home", hasty)
	other.finishes(host, "/home", 0)
	other.get("").has(u.T, "warnings.0.code", "seed_blocked")
}

func ownHeaders(u user) {
	const secret = "opensesame"
	var mu sync.Mutex
	heard := map[string]string{}
	listen := func(page http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			heard[r.Host+r.RequestURI] = fmt.Sprint(r.Header["Authorization"], r.Header["Cookie"])
			page(w, r)
		}
	}
	seed := u.web.site("members.test", routes{
		"/":     listen(respond(200, `<a href=/a></a><img src=//cdn.members.test/>`, "Content-Type", "text/html", "Set-Cookie", "b=2")),
		"/a":    listen(html("")),
		"/away": redirect("http://thief.test/"),
	})
	u.web.site("cdn.members.test", routes{"/": listen(html(""))})
	u.web.site("thief.test", routes{"/": listen(html(""))})
	j := u.submit(seed+" "+seed+"away", hasty, `"user_agent": "Library/2"`, `"headers": {"Authorization": "`+secret+`", "cookie": "a=`+secret+`"}`)
	j.finishes("members.test", "/ /a /away http://cdn.members.test/ http://thief.test/", 0)
	mu.Lock()
	defer mu.Unlock()
	same(u.T, "what sites heard", heard, map[string]string{
		"members.test/": "[opensesame] [a=opensesame]", "members.test/a": "[opensesame] [a=opensesame; b=2]", "cdn.members.test/": "[] []", "thief.test/": "[] []",
	})
	same(u.T, "User-Agent", u.web.requests("thief.test", "/")[0].agent, "Library/2 crawl/"+j.id)
	j.get("").has(u.T, "headers.Authorization", "[redacted]")

	records, err := gzip.NewReader(bytes.NewReader(j.get("/warc").body))
	if err != nil {
		u.Fatal(err)
	}
	shown, _ := io.ReadAll(records)
	same(u.T, "the archive names the header", bytes.Contains(shown, []byte("\r\nAuthorization: [redacted]\r\n")), true)
	for _, path := range []string{"", "/log", "/report", "/cdxj", "/activity"} {
		shown = append(shown, j.get(path).body...)
	}
	shown = append(shown, u.call(200, "GET", "/v1/crawls?limit=1000", "").body...)
	for _, headers := range []string{`{"Host": "%s"}`, `{"A": "%s\r\nB: c"}`, `{"A: %s": ""}`, `{"A": ["%s"]}`} {
		shown = append(shown, u.call(422, "POST", "/v1/crawls", `{"seeds": ["`+seed+`"], "headers": `+fmt.Sprintf(headers, secret)+"}").body...)
	}
	same(u.T, "the secret is shown", bytes.Contains(shown, []byte(secret)), false)
	u.call(422, "POST", "/v1/crawls", `{"seeds": ["`+seed+`"], "user_agent": "a\r\nB: c"}`)
}
