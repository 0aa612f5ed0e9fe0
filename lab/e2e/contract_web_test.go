package e2e

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// TestContractOfSecondRequests runs behind a proxy, which joins every tunnel to its address and turns any end into an ordinary close.
func TestContractOfSecondRequests(t *testing.T) {
	t.Parallel()
	binary, web := program(t), newInternet(t)
	secure := httptest.NewUnstartedServer(web)
	secure.EnableHTTP2, secure.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	secure.StartTLS()
	t.Cleanup(secure.Close)
	proxy := httptest.NewServer(http.HandlerFunc(tunnel))
	t.Cleanup(proxy.Close)
	d := deploy(t, binary, t.TempDir(), web, "--workers", "2", "--proxy", proxy.URL, "--connect-to", "*.example="+secure.Listener.Addr().String())
	together(t, d.operator, map[string]func(user){
		"HTTP/2": onlyHTTP2, "either protocol": eitherProtocol, "broken HTTP/2": brokenHTTP2,
		"a hidden cut": hiddenCut, "an inner page's cookie": innerCookie, "films": wholeFilms,
	})
}

func tunnel(w http.ResponseWriter, r *http.Request) {
	far, err := net.Dial("tcp", r.Host)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	defer far.Close()
	near, _, _ := http.NewResponseController(w).Hijack()
	defer near.Close()
	io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		io.Copy(far, near)
		far.Close()
	}()
	io.Copy(near, far)
}

func onlyHTTP2(u user) {
	for host, refuse := range map[string]http.HandlerFunc{"forbids.example": respond(403, ""), "misdirects.example": redirect("/old")} {
		guarded := func(page http.HandlerFunc) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				map[int]http.HandlerFunc{1: refuse, 2: page}[r.ProtoMajor](w, r)
			}
		}
		u.web.site(host, routes{"/robots.txt": guarded(respond(200, "User-agent: *\nDisallow: /no\n")), "*": guarded(linksTo("/a /no"))})
		seed := "https://" + host + "/"
		for url, page := range u.submit(seed, hasty).finishes("", seed+" "+seed+"a", 1) {
			same(u.T, url, page.header.Get("WARC-Protocol")+" "+page.block[:12], "h2 HTTP/1.1 200")
		}
	}
}

func eitherProtocol(u user) {
	for host, c := range map[string]struct{ keepAlive, protocol string }{"kept.example": {"true", "h2"}, "alone.example": {"false", "http/1.1"}} {
		u.web.site(host, routes{"/robots.txt": respond(404, ""), "*": linksTo("/a")})
		seed := "https://" + host + "/"
		for url, page := range u.submit(seed, hasty, `"keep_alive": `+c.keepAlive).finishes("", seed+" "+seed+"a", 0) {
			same(u.T, url, page.header.Get("WARC-Protocol"), c.protocol)
		}
	}
}

// Some files fail by HTTP/2 alone, among pages that always fail.
func brokenHTTP2(u user) {
	for host, fail := range map[string]http.HandlerFunc{
		"errs.example": respond(500, ""),
		"cuts.example": func(w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, "whole? ")
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		},
	} {
		const paths = "/bad1 /1 /bad2 /2 /bad3 /3"
		bad := respond(500, "")
		u.web.site(host, routes{"/robots.txt": respond(404, ""), "/": linksTo(paths), "/bad1": bad, "/bad2": bad, "/bad3": bad, "*": func(w http.ResponseWriter, r *http.Request) {
			map[int]http.HandlerFunc{1: respond(200, "whole"), 2: fail}[r.ProtoMajor](w, r)
		}})
		origin := "https://" + host
		pages := u.submit(origin+"/", hasty).finishes("", strings.ReplaceAll("/ "+paths, "/", origin+"/"), 0)
		for _, path := range []string{"/1", "/2", "/3"} {
			same(u.T, origin+path+" is whole", strings.HasSuffix(pages[origin+path].block, "whole"), true)
			same(u.T, "its requests are at most two", len(u.web.requests(host, path)) <= 2, true)
		}
	}
}

func hiddenCut(u user) {
	const host, head = "cut.test", "HTTP/1.1 200 OK\r\n\r\n"
	seed := u.web.site(host, routes{
		"/": linksTo("/page /text"), "/page": inTurn(raw(head+"<html>ha"), raw(head+"<html>half and half</html>")), "/text": raw(head + "who knows"),
	})
	j := u.submit(seed, hasty)
	same(u.T, "the page is whole", strings.Contains(j.finishes(host, "/ /page /text", 0)[seed+"page"].block, "</html>"), true)
	j.get("").has(u.T, "warnings.#", 1, "warnings.0.code", "end_unknown", "warnings.0.count", 1, "warnings.0.example", seed+"text")
}

func innerCookie(u user) {
	const host = "reading-room.test"
	guarded := func(refuse http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			map[bool]http.HandlerFunc{true: refuse, false: html("admitted")}[r.Header.Get("Cookie") == ""](w, r)
		}
	}
	seed := u.web.site(host, routes{
		"/": linksTo("/hall"), "/hall": respond(200, "<a href=1></a><a href=2></a><a href=3></a><a href=4></a>", "Content-Type", "text/html", "Set-Cookie", "ticket=81f2"),
		"/1": guarded(respond(403, "")), "/2": guarded(redirect("/hall")), "/3": guarded(html("Bitte aktivieren Sie Cookies.")), "/4": guarded(html("for everybody")),
	})
	pages := u.submit(seed, hasty).finishes(host, "/ /hall /1 /2 /3 /4", 0)
	for name, want := range map[string]bool{"1": true, "2": true, "3": true, "4": false} {
		same(u.T, "the cookie for "+name, strings.Contains(pages[seed+name].block, "admitted"), want)
	}
}

func wholeFilms(u user) {
	const host = "films.test"
	seed := u.web.site(host, routes{
		"/": html(`<video><source src=manifest></video><div data-film="list.m3u8?v=1">a film</div>`), "/robots.txt": respond(404, ""), "*": respond(200, "piece"),
		"/list.m3u8?v=1": respond(200, "#EXTM3U\n#EXT-X-KEY:URI=\"key\"\n#EXTINF:2,\na.ts\n#EXT-X-ENDLIST"),
		"/manifest": respond(200, `<MPD mediaPresentationDuration="PT99S"><Period><AdaptationSet><SegmentTemplate duration="2" initialization="init" media="$Number$.m4s"/>
			<Representation/></AdaptationSet></Period></MPD>`, "Content-Type", "text/xml"),
	})
	u.submit(seed, hasty).finishes(host, "/ /manifest /init /list.m3u8?v=1 /key /a.ts "+numbered("/%d.m4s", 50), 0)
}
