package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"

	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/chromedp"
)

// TestContractOfPublicLinks follows docs/publishing.md, with three coordinators.
func TestContractOfPublicLinks(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) *installation { return plan(t, binary) }, map[string]func(*installation){
		"blocks outlast faults": blocksOutlastFaults, "slow readers": slowReaders, "damage is reported": publicDamageIsReported,
	})
}

func (in *installation) publicAddress(name string) string {
	return strings.Replace(in.address[name], ":7740", ":7780", 1)
}

func (in *installation) startPublishing(names string) {
	for name := range strings.FieldsSeq(names) {
		in.start(name, "--public-listen", in.publicAddress(name), "--public-url", "https://archive.test")
	}
}

// publish returns the path of the link to cite.
func (in *installation) publish(url string) string {
	in.startPublishing(coordinators)
	in.start(workers)
	in.awaitService()
	in.call(201, "POST", "/v1/collections", `{"name": "news", "access": "public"}`)
	link, err := in.command("save", url, "--collection", "news").Output()
	noError(in.T, err)
	path, ok := strings.CutPrefix(strings.TrimSpace(string(link)), "https://archive.test")
	same(in.T, "the link "+path+" begins with --public-url", ok, true)
	return path
}

// firstAnswers requires the first status other than 503 at each coordinator.
func (in *installation) firstAnswers(when, path string, want int) {
	in.Helper()
	for name := range strings.FieldsSeq(coordinators) {
		var status int
		eventually(in.T, name+" answers "+when, func() bool {
			status = ask("http://"+in.publicAddress(name), "", "GET", path, "").status
			return status != 0 && status != 503
		})
		same(in.T, name+" "+when, status, want)
	}
}

func publicDamageIsReported(in *installation) {
	in.repeats, in.coordinatorFlags = true, strings.Fields("--keep-ended 1s")
	path := in.publish(in.web.site("rotten.test", routes{"/": html("the article")}))
	eventually(in.T, "the crawl has retired", func() bool { return len(objects(in.dir, "store/ended")) > 0 })
	files, _ := filepath.Glob(in.path("store/warc/*/*.warc.gz"))
	for _, file := range files {
		noError(in.T, os.Remove(file))
	}
	eventually(in.T, "a stranger's request has given the crawl its warning", func() bool {
		ask("http://"+in.publicAddress("c1"), "", "GET", path, "")
		return in.poll("/v1/crawls?warning=damaged").number("crawls.#") == 1
	})
}

func blocksOutlastFaults(in *installation) {
	path := in.publish(in.web.site("court.test", routes{"/": html("the verdict")}))
	in.firstAnswers("before the block", path, 200)

	// c1 never hears of the block, and wakes up alone.
	noError(in.T, in.running["c1"].Process.Signal(syscall.SIGSTOP))
	eventually(in.T, "the block is made", func() bool {
		return ask(in.API[1], in.token, "POST", "/v1/blocks", `{"url": "court.test", "match": "host"}`, "Idempotency-Key", "once").status == 201
	})
	in.signal("c2 c3", syscall.SIGKILL)
	noError(in.T, in.running["c1"].Process.Signal(syscall.SIGCONT))
	same(in.T, "a coordinator that is cut off", ask("http://"+in.publicAddress("c1"), "", "GET", path, "").status, 503)
	in.startPublishing("c2 c3")
	in.firstAnswers("once the others are back", path, 451)

	in.signal(everything, syscall.SIGKILL)
	in.wipe(everything)
	in.startPublishing(coordinators)
	eventually(in.T, "the restore succeeds", func() bool { _, code := in.cli("ledger", "restore", in.address["c1"]); return code == 0 })
	in.firstAnswers("after a restore", path, 451)

	blocks := in.poll("/v1/blocks")
	blocks.has(in.T, "blocks.#", 1)
	output, code := in.cli("block", "delete", blocks.text("blocks.0.id"))
	same(in.T, output, code, 0)
	in.firstAnswers("after it is lifted", path, 200)
}

// slowReaders begin a film that no socket's buffers can hold, and stop reading.
func slowReaders(in *installation) {
	const size = 32 << 20
	path := in.publish(in.web.site("films.test", routes{"/": func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(size))
		io.CopyN(w, rand.NewChaCha8([32]byte{}), size)
	}}))
	origin := "http://" + in.publicAddress("c1")
	begin := func() (film *http.Response) {
		eventually(in.T, "a film begins", func() bool { film = must(http.Get(origin + path)); return film.StatusCode == 200 })
		in.Cleanup(func() { film.Body.Close() })
		return film
	}
	var films []*http.Response
	for range 64 + 1 { // An address has 64 places, so the last begins only if another is cut.
		films = append(films, begin())
	}
	for _, film := range films {
		film.Body.Close()
	}

	film := begin()
	output, code := in.cli("block", "create", "http://films.test/")
	same(in.T, output, code, 0)
	time.Sleep(2 * time.Second) // as long as the manual allows
	// The rest is read at a pace, so that a coordinator on a busy machine has time to run.
	for read := 0; ; read += 64 << 10 {
		if _, err := io.CopyN(io.Discard, film.Body, 64<<10); err != nil {
			same(in.T, "a download that was under way is cut", read < size/2, true)
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestALinkOutlastsARunOfUpAndItsTenantsToken(t *testing.T) {
	t.Parallel()
	binary, dir, web := program(t), t.TempDir(), newInternet(t)
	operator := deploy(t, binary, dir, web, "--workers", "1").operator(t)
	u := operator.tenant("library", "")
	p := u.call(201, "POST", "/v1/collections", `{"name": "news", "access": "unlisted"}`).text("public_url")
	u.submit(web.site("news.test", routes{"/": html("the news")}), `"collection": "news"`).until("finished")
	operator.call(204, "DELETE", "/v1/tenants/library/token", "")
	u.stop(syscall.SIGKILL) // Its nodes keep the port from other tests until the next run has reserved it.
	noError(t, os.Remove(filepath.Join(dir, "cluster.json")))
	deploy(t, binary, dir, web, "--workers", "1")
	eventually(t, "the link works", func() bool { return string(ask(p, "", "GET", "/http://news.test/", "").body) == "the news" })
}

// app works only if its style, picture, script, data, redirect and POST are all replayed.
const app = `<title>App</title><link rel="stylesheet" href="/style.css"><img src="http://pictures.test/moved"><a href="/next">next</a>
<script>onload = async () => {
	const text = async (url, options) => (await fetch(url, options)).text();
	const query = (id) => text("/graphql", {method: "POST", headers: {"Content-Type": "application/json"}, body: JSON.stringify({query: "query { story(id: " + id + ") }"})});
	const parts = await Promise.all([text("/data?_=" + Date.now()), query(1), query(2)]);
	document.body.append([getComputedStyle(document.body).color, document.images[0].naturalWidth, ...parts].join("|"));
}</script>`

// serveViewer returns the address of a copy of ReplayWeb.page.
func serveViewer(t *testing.T) string {
	if os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" {
		t.Skip("needs FAIRSHARE_REQUIRE_TOOLS=1, with Chromium, and npm to fetch ReplayWeb.page")
	}
	unpack := exec.Command("sh", "-ec", "npm pack --prefer-offline --silent replaywebpage@2.5.3; tar -xzf *.tgz")
	unpack.Dir = t.TempDir()
	noError(t, unpack.Run())
	viewer := httptest.NewServer(http.FileServer(http.Dir(filepath.Join(unpack.Dir, "package"))))
	t.Cleanup(viewer.Close)
	return viewer.URL
}

func TestALinkToCiteIsReplayedInABrowserAtAnOriginOfItsOwn(t *testing.T) {
	t.Parallel()
	binary, viewer := program(t), serveViewer(t)
	t.Run("as up serves it", func(t *testing.T) { replayInABrowser(t, binary, "localhost", "--replay-url", viewer) })
	t.Run("behind a proxy", func(t *testing.T) {
		replayInABrowser(t, binary, "archive.localhost", "--replay-url", viewer, "--public-url", "http://archive.localhost")
	})
}

// quirks works only if a response's own fields, a stray percent sign, a written time and jQuery's callback are all replayed.
const quirks = `<title>Quirks</title><body>
<script>onload = async () => {
	const {headers} = await fetch("/posts");
	const stray = (await fetch("/50%-off")).headers.has("Memento-Datetime");
	const events = await (await fetch("/events?from=" + new Date(Math.floor(Date.now() / 2) * 2 + 1).toISOString())).text();
	document.body.append([headers.get("X-Pages"), headers.get("Link")?.includes("next"), stray, events].join("|"));
	const name = "jQuery360" + String(Math.random()).replace(/\D/g, "") + "_" + Date.now();
	window[name] = () => document.body.prepend("got a text|");
	await new Promise((done) => document.body.append(Object.assign(document.createElement("script"), {src: "/text?callback=" + name, onload: done, onerror: done})));
	window[name] = ([data]) => document.body.append("|" + data);
	document.body.append(Object.assign(document.createElement("script"), {src: "/padded?callback=" + name + "&_=" + Date.now()}));
}</script>`

func replayInABrowser(t *testing.T, binary, domain string, flags ...string) {
	web := newInternet(t)
	web.site("pictures.test", routes{"/moved": redirect("/a.svg"), "/a.svg": respond(200, `<svg xmlns="http://www.w3.org/2000/svg" width="7" height="7"/>`, "Content-Type", "image/svg+xml")})
	seed := web.site("app.test", routes{
		"/": html(app), "/style.css": respond(200, "body { color: teal }", "Content-Type", "text/css"), "/next": html("<title>Next</title>the next page"),
		"/graphql": func(w http.ResponseWriter, r *http.Request) { io.Copy(w, r.Body) }, "*": respond(200, "fresh data"),
	})
	odd := web.site("quirks.test", routes{
		"/": respond(200, "wait", "Content-Type", "text/html", "Refresh", "0; url=http://quirks.test/page"), "/page": html(quirks),
		"/posts": respond(200, "[]", "X-Pages", "3", "Link", `</posts?page=2>; rel="next"`),
		"*": func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "text/javascript")
			if r.URL.Path == "/text" {
				io.WriteString(w, r.FormValue("callback")+`("data")`)
				return
			}
			if name := r.FormValue("callback"); name != "" { // as Express writes it
				io.WriteString(w, "/**/ typeof "+name+" === 'function' && ")
			}
			io.WriteString(w, r.FormValue("callback")+`(["`+r.URL.Path+`"])`)
		},
	})
	u := deploy(t, binary, t.TempDir(), web, append(flags, "--workers", "1", "--browser", "auto")...).operator(t).tenant("City Library", "")
	p := u.call(201, "POST", "/v1/collections", `{"name": "apps", "access": "public"}`).text("public_url")
	other := u.call(201, "POST", "/v1/collections", `{"name": "other", "access": "public"}`).text("public_url")
	u.submit(seed, hasty, `"collection": "apps"`).until("finished")
	u.submit(seed+"next", hasty, `"collection": "other"`).until("finished")
	u.submit(odd, hasty, `"collection": "apps"`).until("finished")
	asked := len(web.requests("app.test", "")) + len(web.requests("pictures.test", ""))

	reader := newReader(t, strings.TrimPrefix(u.Public[0], "http://"))
	reader.open(p + "/" + odd)
	reader.sees(`3|true|true|(["/events"])|/padded`)
	reader.sees("got a text")
	reader.open(p + "/" + seed)
	reader.sees(`rgb(0, 128, 128)|7|fresh data|{"query":"query { story(id: 1) }"}|{"query":"query { story(id: 2) }"}`)
	own := reader.inPage(`origin`)
	same(t, "the page runs at the origin that all collections share", strings.HasPrefix(p, own), false)
	reader.inPage(`document.cookie = "planted=1; path=/"; document.cookie = "planted=2; path=/; domain=` + domain + `"; localStorage.planted = 1; document.links[0].click()`)
	reader.sees("the next page")
	eventually(t, "the address follows the reader", func() bool {
		address, _ := chromedp.Run(reader.ctx, chromedp.Evaluate[string](`location.pathname + document.title`))
		return strings.HasPrefix(address, "/City%20Library/apps/2") && strings.HasSuffix(address, "/http://app.test/nextNext")
	})

	reader.open(other + "/" + seed + "next")
	reader.sees("the next page")
	same(t, "what another collection shares", reader.inPage(`[origin === "`+own+`", document.cookie, localStorage.length].join()`), "false,,0")
	if domain != "localhost" {
		older := newReader(t, strings.TrimPrefix(u.Public[0], "http://"))
		asOlder := page.AddScriptToEvaluateOnNewDocumentParams{Source: "delete HTMLIFrameElement.prototype.credentialless"}
		must(chromedp.Call(older.ctx, page.AddScriptToEvaluateOnNewDocument, asOlder))
		older.open(p + "/" + seed + "next")
		older.sees("the next page")
		same(t, "a cookie for the whole domain", older.inPage(`document.cookie = "planted=3; path=/.w/; domain=`+domain+`"; document.cookie`), "planted=3")
		older.open(other + "/" + seed + "next")
		older.sees("the next page")
		same(t, "what another collection shares without credentialless frames", older.inPage(`[origin === "`+own+`", document.cookie].join()`), "false,")
	}
	request := must(http.NewRequest("GET", u.Public[0]+"/City%20Library/other/", nil))
	request.Host = strings.TrimPrefix(own, "http://")
	same(t, "another collection at this one's origin", must(http.DefaultClient.Do(request)).StatusCode, 404)
	same(t, "requests to the live sites", len(web.requests("app.test", ""))+len(web.requests("pictures.test", "")), asked)

	replayALaterCaptureOfOneSecond(u, reader, other)

	u.call(201, "POST", "/v1/blocks", `{"url": "http://app.test/graphql"}`)
	reader.open(p + "/" + seed)
	reader.sees("fresh data|")
	same(t, "a blocked POST is shown", strings.Contains(reader.inPage(`document.body.innerText`), "story(id"), false)
}

func replayALaterCaptureOfOneSecond(u user, reader reader, home string) {
	var file string
	for _, text := range []string{"the earlier", "the later"} {
		block := "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<title>Twins</title>" + text
		file += fmt.Sprintf("WARC/1.1\r\nWARC-Type: response\r\nWARC-Target-URI: http://old.test/\r\nWARC-Date: 1999-01-01T00:00:00Z\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", len(block), block)
	}
	u.call(201, "POST", "/v1/imports?collection=other&name=twins.warc", file, "Content-Type", "application/octet-stream")
	var stamp string
	eventually(u.T, "the later one is listed", func() bool {
		if stamps := regexp.MustCompile(`\d{23}`).FindAllString(string(ask(u.Public[0], "", "GET", "/City%20Library/other/timemap/link/http://old.test/", "").body), -1); len(stamps) == 2 {
			stamp = stamps[1]
		}
		return stamp != ""
	})
	reader.open(home + "/" + stamp + "/http://old.test/")
	reader.sees("the later")
	eventually(u.T, "the viewer shows it, under the same address", func() bool {
		address, _ := chromedp.Run(reader.ctx, chromedp.Evaluate[string](`location.pathname + document.title`))
		return strings.HasSuffix(address, stamp+"/http://old.test/Twins")
	})
}

// A reader is a browser, in which all frames of a page lie in one process, so that it can look into them.
type reader struct {
	*testing.T
	ctx context.Context
}

// newReader stands in for a proxy at archive.localhost, which leads to an address.
func newReader(t *testing.T, address string) reader {
	ctx, stop := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox,
		chromedp.Flag("disable-site-isolation-trials", true), chromedp.Flag("host-resolver-rules", "MAP *.localhost "+address+", MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); stop() })
	return reader{t, ctx}
}

func (r reader) open(url string) { noError(r.T, chromedp.Do(r.ctx, chromedp.Navigate(url))) }

// inPage runs a script in the innermost frame, out of the viewer's reach. It returns the error's text while that is loading.
func (r reader) inPage(script string) string {
	tree, err := chromedp.Call(r.ctx, page.GetFrameTree, cdp.Empty{})
	if err != nil {
		return err.Error()
	}
	frame := tree.FrameTree
	for len(frame.ChildFrames) > 0 {
		frame = frame.ChildFrames[0]
	}
	world, err := chromedp.Call(r.ctx, page.CreateIsolatedWorld, page.CreateIsolatedWorldParams{FrameID: frame.Frame.ID})
	if err != nil {
		return err.Error()
	}
	value, err := chromedp.Call(r.ctx, runtime.Evaluate, runtime.EvaluateParams{Expression: script, ContextID: world.ExecutionContextID})
	if err != nil {
		return err.Error()
	}
	var text string
	json.Unmarshal(value.Result.Value, &text) // Other values are not needed.
	return text
}

func (r reader) sees(text string) {
	r.Helper()
	var shown string
	defer func() {
		if !strings.Contains(shown, text) {
			r.Logf("%s shows: %s", r.inPage(`location.href`), shown)
		}
	}()
	eventually(r.T, "the page shows "+text, func() bool { shown = r.inPage(`document.body.innerText`); return strings.Contains(shown, text) })
}
