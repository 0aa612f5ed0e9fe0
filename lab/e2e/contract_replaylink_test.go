package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// pryingScript returns all that an archived script can learn about the frames around it, and what its own origin has stored or will serve.
const pryingScript = `(async () => {
	const found = [];
	const note = async (look) => { try { found.push(JSON.stringify(await look())); } catch {} };
	for (const frame of [window, parent, top]) {
		await note(() => [frame.location.href, frame.name, frame.document.referrer, frame.document.cookie, frame.document.documentElement.outerHTML]);
		await note(() => [frame.localStorage, frame.sessionStorage, frame.location.ancestorOrigins, frame.performance.getEntries()]);
		await note(() => frame.navigation.entries().map(({url}) => url));
	}
	const done = (request) => new Promise((resolve) => { request.onsuccess = () => resolve(request.result); });
	for (const {name} of await indexedDB.databases()) {
		const db = await done(indexedDB.open(name));
		for (const store of db.objectStoreNames) await note(() => done(db.transaction(store).objectStore(store).getAll()));
	}
	for (const path of ["20id_/http://gov.test/2", "20id_/http://gov.test/never", "../cdx?url=gov.test/*", "%2e%2e/", "..%2f", "..%2fcdx?url=gov.test/*", "cdx?url=gov.test/*"]) {
		const {port1, port2} = new MessageChannel();
		parent.navigator.serviceWorker.dispatchEvent(new MessageEvent("message", {data: {wanted: {path}}, ports: [port2]})); // as if the worker asked
		const {data} = await new Promise((resolve) => { port1.onmessage = resolve; });
		await note(async () => [data.status, data.headers, await new Response(data.body).text()]);
	}
	document.body.append("pried: " + found.join());
})()`

func TestAPrivateWatchIsReplayedByALinkWhoseSecretNoScriptGets(t *testing.T) {
	t.Parallel()
	binary, viewer := program(t), serveViewer(t)
	t.Run("as up serves it", func(t *testing.T) { replayPrivately(t, binary, "--replay-url", viewer) })
	t.Run("behind a proxy", func(t *testing.T) {
		replayPrivately(t, binary, "--replay-url", viewer, "--public-url", "http://archive.localhost")
	})
}

// viewInDashboard returns the address that View opens for a page of the collection gov.
func viewInDashboard(r reader, u user, page string) (address string) {
	r.open(u.API[0] + "/#/collections/gov")
	until := func(what, script string) {
		eventually(r.T, what, func() bool { address = r.inPage(script); return address != "" })
	}
	until("the token is entered", `{ const input = document.querySelector("[type=password]"); input ? (input.value = "`+u.token+`", input.form.requestSubmit(), "done") : "" }`)
	must(chromedp.Run(r.ctx, chromedp.Evaluate[bool](`(window.open = (url) => { document.body.dataset.opened = url; }, true)`)))
	until("View is pressed", `{ const view = document.querySelector('[aria-label^="View page: `+page+` "]'); view ? (view.click(), "done") : "" }`)
	until("a tab is opened", `document.body.dataset.opened ?? ""`)
	return address
}

// decodingProxy resolves an escaped "../" before it passes a path on, as nginx does if its proxy_pass ends in a slash. It returns its address.
func decodingProxy(t *testing.T, address string) string {
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", address
		if before, after, found := strings.Cut(r.In.URL.Path, ".captures/../"); found {
			r.Out.URL.Path, r.Out.URL.RawPath = before+after, ""
		}
	}})
	t.Cleanup(proxy.Close)
	return proxy.Listener.Addr().String()
}

func replayPrivately(t *testing.T, binary string, flags ...string) {
	web := newInternet(t)
	const styled = `<link rel="stylesheet" href="/style.css"><body><a href="/members">members</a>
<script>onload = async () => {
	const news = await (await fetch("/news", {headers: {"Accept-Language": location.pathname === "/1" ? "en" : "fr"}})).text();
	const picture = Object.assign(new Image(), {src: "/photo.svg?w=" + innerWidth});
	await picture.decode().catch(() => {});
	document.body.append([getComputedStyle(document.body).color, news, picture.naturalWidth].join("|"));
}</script>`
	seed := web.site("gov.test", routes{
		"/1": html(styled), "/2": html(styled), "/style.css": respond(200, "body { color: teal }", "Content-Type", "text/css"), "/members": html("for members"),
		"/news": func(w http.ResponseWriter, r *http.Request) {
			io.WriteString(w, "news in "+r.Header.Get("Accept-Language"))
		},
		"*": respond(200, `<svg xmlns="http://www.w3.org/2000/svg" width="7" height="7"/>`, "Content-Type", "image/svg+xml"),
	})
	apps := web.site("app.test", routes{
		"/": html(app), "/graphql": func(w http.ResponseWriter, r *http.Request) { io.Copy(w, r.Body) }, "*": respond(200, "fresh data"),
	})
	u := deploy(t, binary, t.TempDir(), web, append(flags, "--workers", "1", "--browser", "auto")...).operator(t).tenant("City Library", "")
	u.call(201, "POST", "/v1/collections", `{"name": "gov"}`)
	const onePage = `"collection": "gov", "scope": {"kind": "page"}`
	u.submit(seed+"1", hasty, onePage, `"only_new": {}`, `"render": "all"`).until("finished")
	u.submit(seed+"2", hasty, onePage, `"only_new": {}`, `"render": "all"`).until("finished")
	u.submit(seed+"members", hasty, onePage, `"headers": {"Authorization": "secret"}`).until("finished")
	u.submit(apps, hasty, onePage).until("finished")
	same(t, "requests for the style sheet", len(web.requests("gov.test", "/style.css")), 1)

	link, address := u.call(200, "POST", "/v1/collections/gov/replay-link", "").text("url"), strings.TrimPrefix(u.Public[0], "http://")
	member := newReader(t, address)
	member.open(viewInDashboard(member, u, seed+"2"))
	member.sees("rgb(0, 128, 128)|news in fr|7")
	member.inPage(`document.links[0].click()`)
	member.sees("for members")
	var copied string
	eventually(t, "the address follows the reader", func() bool {
		copied, _ = chromedp.Run(member.ctx, chromedp.Evaluate[string](`location.href`))
		return strings.HasSuffix(copied, "/members")
	})

	guest := newReader(t, decodingProxy(t, address))
	guest.open(copied)
	guest.sees("Not in this collection")
	guest.open(link + "/" + apps)
	guest.sees(`fresh data|{"query":"query { story(id: 1) }"}|{"query":"query { story(id: 2) }"}`)
	guest.open(link + "/" + seed + "1")
	guest.sees("rgb(0, 128, 128)|news in en|7")
	guest.inPage(pryingScript)
	guest.sees("pried")
	pried := guest.inPage(`document.body.innerText`)
	same(t, "the script has seen the viewer's settings and a capture", strings.Contains(pried, "archivePrefix") && strings.Contains(pried, "memento-datetime"), true)
	same(t, "a script has found the secret in "+pried, strings.Contains(pried, link[strings.LastIndex(link, ".")+1:]), false)
	same(t, "a script has listed the collection", strings.Contains(pried, "exact_timestamp") || strings.Contains(pried, "all dates"), false)
}
