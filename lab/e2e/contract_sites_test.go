package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestContractOfOrdinarySites(t *testing.T) {
	t.Parallel()
	d := deploy(t, program(t), t.TempDir(), newInternet(t), "--workers", "2")
	together(t, d.operator, map[string]func(user){
		"a check of cookies": checkOfCookies, "a link's cookie": linksCookie, "Accept": acceptHeader,
		"a seed that has moved": movedSeed, "ignoring nofollow": ignoringNofollow, "a live stream": liveStream,
	})
}

func checkOfCookies(u user) {
	const host = "journal.test"
	seed := u.web.site(host, routes{
		"/": linksTo(numbered("/%d", 5)),
		"/check": func(w http.ResponseWriter, r *http.Request) {
			respond(302, "", "Location", r.Referer(), "Set-Cookie", "seen=1")(w, r)
		},
		"*": func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Cookie") == "" {
				http.Redirect(w, r, "/check", http.StatusFound)
			}
		},
		"/robots.txt": respond(404, ""),
	})
	j := u.submit(seed, hasty)
	for url, page := range j.finishes(host, "/ "+numbered("/%d", 5), 0) {
		same(u.T, url+" is a redirect", strings.HasPrefix(page.block, "HTTP/1.1 302"), false)
	}
	j.get("").has(u.T, "warnings", "[]", "skips.cookie_check", 1)
}

func linksCookie(u user) {
	const host = "languages.test"
	seed := u.web.site(host, routes{
		"/":      linksTo("/welsh"),
		"/welsh": respond(200, `<a href=/page></a>`, "Content-Type", "text/html", "Set-Cookie", "lang=cy"),
		"/page":  func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.Header.Get("Cookie")) },
	})
	for setting, welsh := range map[string]bool{`"name": "default"`: false, `"cookies": "all"`: true} {
		pages := u.submit(seed, hasty, setting).finishes(host, "/ /welsh /page", 0)
		same(u.T, "in Welsh with "+setting, strings.Contains(pages[seed+"page"].block, "lang=cy"), welsh)
	}
}

func acceptHeader(u user) {
	const host = "negotiation.test"
	seed := u.web.site(host, routes{
		"/": html(`<a href=/record></a><img src=/picture>`),
		"*": func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, "["+r.Header.Get("Accept")+"]") },
	})
	pages := u.submit(seed, hasty).finishes(host, "/ /record /picture", 0)
	for path, want := range map[string]string{"record": "[text/html,", "picture": "[*/*]"} {
		same(u.T, path+" accepts "+want, strings.Contains(pages[seed+path].block, want), true)
	}
}

func movedSeed(u user) {
	const host = "former.test"
	home := u.web.site("present.test", routes{"/": linksTo("/a")})
	seed := u.web.site(host, routes{
		"/refresh": html(`<meta http-equiv=refresh content="0; url=` + home + `">`),
		"/frame":   html(`<frameset rows="100%,*"><frame src="` + home + `"></frameset>`),
		"/notice":  linksTo(home),
	})
	for _, path := range []string{"refresh", "frame"} {
		u.submit(seed+path, hasty).finishes(host, "/"+path+" "+home+" "+home+"a", 0)
	}
	j := u.submit(seed+"notice", hasty)
	j.finishes(host, "/notice", 0)
	j.get("").has(u.T, "warnings.0.code", "seed_leads_nowhere")
}

func ignoringNofollow(u user) {
	const host = "reports.test"
	seed := u.web.site(host, routes{
		"/robots.txt": respond(200, "User-agent: *\nDisallow: /no"),
		"/":           html(`<meta name=robots content=nofollow><a href=/a></a><a href=/no></a>`),
	})
	u.submit(seed, `"politeness": {"delay_ms": 0, "nofollow": "ignore"}`).finishes(host, "/ /a", 1)
}

// The camera sends as fast as it can, so its sample ends at a size.
func liveStream(u user) {
	const host = "camera.test"
	seed := u.web.site(host, routes{
		"/": html(`<img src=/live><a href=/a></a>`),
		"/live": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "multipart/x-mixed-replace; boundary=a")
			for err := error(nil); err == nil; {
				_, err = w.Write(make([]byte, 1<<20))
			}
		},
	})
	j := u.submit(seed, hasty)
	sample := j.finishes(host, "/ /live /a", 0)[seed+"live"].header
	same(u.T, "its marks", sample.Get("WARC-Truncated")+" "+sample.Get("Fairshare-Live"), "length true")
	j.get("").has(u.T, "warnings.0.code", "live_stream")
}
