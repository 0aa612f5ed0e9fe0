package renderer_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/worker"
)

// A scriptedWeb is a cluster with a renderer, and sites that note each request as its method, URL and body.
type scriptedWeb struct {
	*localtest.Cluster
	mu       sync.Mutex
	requests []string
}

func newScriptedWeb(t *testing.T, answer http.HandlerFunc, changes ...func(*worker.Config)) *scriptedWeb {
	return newScriptedWebAt(t, "*.test", answer, changes...)
}

func samplingAtOnce(c *worker.Config) { c.SamplesAtOnce = true }

// newScriptedWebAt answers for the hosts that match a pattern of --connect-to.
func newScriptedWebAt(t *testing.T, hosts string, answer http.HandlerFunc, changes ...func(*worker.Config)) *scriptedWeb {
	long.AndWithRace(t)
	t.Parallel()
	web := new(scriptedWeb)
	sites := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		web.mu.Lock()
		web.requests = append(web.requests, strings.TrimSpace(fmt.Sprintf("%s %s%s %s", r.Method, r.Host, r.RequestURI, body)))
		web.mu.Unlock()
		answer(w, r)
	}))
	t.Cleanup(sites.Close)
	web.Cluster = localtest.StartRendering(t, hosts+"="+sites.Listener.Addr().String(), changes...)
	return web
}

// take returns the requests since the last call that begin so, sorted.
func (w *scriptedWeb) take(prefix string) (requests []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	requests, w.requests = slices.DeleteFunc(w.requests, func(line string) bool { return !strings.HasPrefix(line, prefix) }), nil
	slices.Sort(requests)
	return requests
}

func warns(c api.Crawl, code crawl.WarningCode) bool {
	return slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == code })
}

func TestOnlyACrawlThatMaySendsChangesAndOnlyToItsSeeds(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.Host + r.URL.Path {
		case "a.test/", "b.test/":
			fmt.Fprint(w, `<!DOCTYPE html><iframe src="http://ads.test/"></iframe>
				<script>for (const url of ["/search", "/old/search", "/vote", "//ads.test/vote"]) fetch(url, {method: "POST"}); fetch("/search", {method: "DELETE"})</script>`)
		case "a.test/moved":
			http.Redirect(w, r, "http://b.test/", http.StatusFound)
		case "a.test/old/search":
			http.Redirect(w, r, "/delete", http.StatusTemporaryRedirect)
		case "ads.test/":
			fmt.Fprint(w, `<script>fetch("//a.test/forged", {method: "POST", mode: "no-cors"})</script>`)
		}
	})
	reads := []string{"POST a.test/old/search", "POST a.test/search", "POST b.test/old/search", "POST b.test/search"}
	request := localtest.Hasty("http://a.test/", "http://a.test/moved")
	request.Render = new(crawl.RenderAll)
	for posts, want := range map[string][]string{"none": nil, "reads": reads, "all": append(reads, "POST a.test/delete", "POST a.test/vote")} {
		request.Posts = &posts
		done := web.Finished(t, request)
		if got := web.take("POST"); !slices.Equal(got, slices.Sorted(slices.Values(want))) || !warns(done, crawl.WarnNotCaptured) {
			t.Errorf("with posts %s it sent %q, and warned of %+v", posts, got, done.Warnings)
		}
	}
	library := must(client.New(client.Config{URLs: []string{web.URL}, Token: web.Tenant(t, "library")}))
	request.Posts = new(crawl.PostsAll)
	if _, err := library.CreateCrawl(t.Context(), request); err == nil || !strings.Contains(err.Error(), "may_send_changes") {
		t.Errorf("a new tenant got %v", err)
	}
	must(web.Operator.UpdateTenant(t.Context(), "library", api.TenantPatch{MaySendChanges: new(true)}))
	must(library.CreateCrawl(t.Context(), request))
}

func TestPagesOfAListAreSavedWholeThoughAScriptAsksFirst(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("X-Requested-With") != "":
			fmt.Fprint(w, `<li>A part`)
		case r.RequestURI == "/":
			fmt.Fprint(w, `<!DOCTYPE html><a href="/list?page=2">2</a><script>fetch("/list?page=3", {headers: {"X-Requested-With": "XMLHttpRequest"}})</script>`)
		case r.RequestURI == "/list?page=3":
			fmt.Fprint(w, `<!DOCTYPE html><img src="/whole.png">`)
		}
	})
	web.Finished(t, localtest.Hasty("http://a.test/"))
	if got := web.take("GET"); !slices.Contains(got, "GET a.test/whole.png") {
		t.Errorf("it fetched %q", got)
	}
}

func TestAPageIsSavedWholeThoughAScriptAsksForItBeforeAnyLink(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch forScript := r.Header.Get("X-Requested-With") != ""; {
		case r.RequestURI == "/":
			fmt.Fprint(w, `<!DOCTYPE html><script>for (u of ["/story", "/part"]) fetch(u, {headers: {"X-Requested-With": "XMLHttpRequest"}})</script>`)
		case r.RequestURI == "/story" && !forScript, r.RequestURI == "/part" && forScript:
			fmt.Fprintf(w, `<!DOCTYPE html><img src="%s.png">`, r.RequestURI)
		case r.RequestURI == "/part":
			w.WriteHeader(http.StatusBadRequest)
		}
	})
	web.Finished(t, localtest.Hasty("http://a.test/"))
	if got := web.take("GET"); !slices.Contains(got, "GET a.test/story.png") || !slices.Contains(got, "GET a.test/part.png") {
		t.Errorf("it fetched %q", got)
	}
}

func TestARetryHasAFailedPostMadeAgainByItsPage(t *testing.T) {
	var well atomic.Bool
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/":
			fmt.Fprint(w, `<!DOCTYPE html><a href="/story">story</a>`)
		case r.URL.Path == "/story":
			fmt.Fprint(w, `<script>for (const body of ["[1]", "[2]"]) fetch("/search", {method: "POST", body})</script>`)
		case r.URL.Path == "/search" && !well.Load():
			w.WriteHeader(http.StatusForbidden)
		}
	})
	first := web.Finished(t, localtest.Hasty("http://a.test/"))
	well.Store(true)
	web.take("")
	retry := web.Await(t, must(web.Operator.RetryCrawl(t.Context(), first.ID, api.CrawlPatch{})).ID)
	got := slices.DeleteFunc(web.take(""), func(line string) bool { return strings.HasSuffix(line, "robots.txt") })
	if !slices.Equal(got, []string{"GET a.test/story", "POST a.test/search [1]", "POST a.test/search [2]"}) || len(retry.Warnings) > 0 {
		t.Errorf("it sent %q, and warned of %+v", got, retry.Warnings)
	}
}

func TestASessionSignsInAndIsInNoFileAnswerOrOtherSitesRequest(t *testing.T) {
	var renewed, ended atomic.Bool
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		valid := map[bool]string{false: "sid=HIDDEN-first", true: "sid=HIDDEN-second"}[renewed.Load()]
		switch {
		case r.Host == "ads.test":
			if all := fmt.Sprint(r.URL, r.Header); strings.Contains(all, "HIDDEN") || strings.Contains(all, "NEDDIH") {
				t.Errorf("another site got %s", all)
			}
		case r.URL.Path == "/robots.txt", r.URL.Path == "/login":
		case r.URL.Path == "/":
			fmt.Fprint(w, `<!DOCTYPE html><a href="/logout">Leave</a> <img src="/logout"> <a href="/renew">More</a>`)
		case r.Header.Get("Cookie") != valid || ended.Load():
			fmt.Fprint(w, `<!DOCTYPE html>For subscribers. <a href="/login">Sign in</a>`)
		case r.URL.Path == "/logout":
			t.Error("it signed out")
		case r.URL.Path == "/renew":
			renewed.Store(true)
			w.Header().Set("Set-Cookie", "sid=HIDDEN-second; Domain=news.test; HttpOnly")
			fmt.Fprint(w, `<!DOCTYPE html><a href="/story">Story</a>`)
		case r.URL.Path == "/story":
			fmt.Fprint(w, `<script>const headers = {Authorization: "Bearer " + localStorage.token};
				fetch("//api.news.test/paid?" + localStorage.token, {headers}).then((r) => r.text()).then(fetch);
				fetch("//ads.test/?" + [...localStorage.token].reverse().join(""), {headers}); new Image().src = "/out?" + localStorage.token</script>`)
		case r.URL.Path == "/out":
			w.Header().Set("Location", "http://ads.test/?"+r.URL.RawQuery)
			w.WriteHeader(http.StatusFound)
		case r.Header.Get("Authorization") == "Bearer HIDDEN-token" && r.URL.RawQuery == "HIDDEN-token":
			fmt.Fprint(w, "/goal")
		}
	})
	request := localtest.Hasty("http://news.test/")
	request.Session = []byte(`{"cookies": [{"name": "sid", "value": "HIDDEN-first", "domain": ".news.test", "path": "/", "expires": -1, "httpOnly": true}],
		"origins": [{"origin": "http://news.test", "localStorage": [{"name": "token", "value": "HIDDEN-token"}]}]}`)
	done := web.Finished(t, request)
	got := web.take("GET")
	if !slices.Contains(got, "GET news.test/goal") || !strings.HasPrefix(got[0], "GET ads.test/?") || warns(done, crawl.WarnSessionEnded) || !done.Withheld {
		t.Errorf("it sent %q, and shows %+v", got, done)
	}
	var archive bytes.Buffer
	must(web.Operator.Download(t.Context(), client.Download{Crawl: done.ID, Format: "warc", To: &archive}))
	texts := map[string][]byte{"the archive": must(io.ReadAll(must(gzip.NewReader(&archive)))), "the answer": fmt.Append(nil, done, done.Session)}
	filepath.WalkDir(web.Dir, func(path string, _ fs.DirEntry, _ error) error {
		texts[path], _ = os.ReadFile(path) // It may be a folder, or gone.
		return nil
	})
	for name, text := range texts {
		if bytes.Contains(text, []byte("HIDDEN")) {
			t.Errorf("%s has a secret", name)
		}
	}
	ended.Store(true)
	if done := web.Finished(t, request); !warns(done, crawl.WarnSessionEnded) {
		t.Errorf("once the session had ended it warned of %+v", done.Warnings)
	}
}

func TestACrawlHasWhatAScriptAddsOrElseWarns(t *testing.T) {
	const add = `document.body.insertAdjacentHTML("beforeend", "<a href=/sto" + "ry>story</a>")`
	chain := func(n int) string {
		return fmt.Sprintf(`(async () => { for (let i = 0; i < %d; i++) await (await fetch("/part/" + i)).text(); %s })()`, n, add)
	}
	large := func(mib int) string {
		return fmt.Sprintf(`fetch("/lar" + "ge?%d").then(r => r.arrayBuffer()).then(() => %s)`, mib, add)
	}
	cases := []struct {
		script string
		status int
		whole  bool
	}{
		{add, http.StatusNotFound, true},
		{chain(40), http.StatusOK, true},
		{strings.Replace(chain(200), "/part/", "/part?", 1), http.StatusOK, false},
		{large(20), http.StatusOK, true},
		{large(40), http.StatusOK, false},
		{`add = () => ` + add + `; document.body.style.height = "99999px"; onscroll = () => scrollY > 90000 && add()`, http.StatusOK, false},
	}
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		var n int64
		if _, err := fmt.Sscanf(r.RequestURI, "/page/%d", &n); err == nil {
			w.WriteHeader(cases[n].status)
			fmt.Fprintf(w, `<!DOCTYPE html><body><div id=app></div><script>%s</script>`, cases[n].script)
		} else if _, err := fmt.Sscanf(r.RequestURI, "/large?%d", &n); err == nil {
			w.Header().Set("Content-Type", "model/gltf-binary")
			io.CopyN(w, rand.NewChaCha8([32]byte{}), n<<20)
		}
	})
	for i, c := range cases {
		request := localtest.Hasty(fmt.Sprint("http://a.test/page/", i))
		done := web.Finished(t, request)
		if got := web.take("GET"); slices.Contains(got, "GET a.test/story") != c.whole || warns(done, crawl.WarnRenderIncomplete) == c.whole {
			t.Errorf("for page %d it fetched %q, and warned of %+v", i, got, done.Warnings)
		}
	}
}

func TestAutoRendersThePagesWhoseDataTellsACommonScriptToLoadMore(t *testing.T) {
	const pages = 120
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		var n int
		if _, err := fmt.Sscanf(r.RequestURI, "/item/%d", &n); err == nil {
			fmt.Fprintf(w, `<!DOCTYPE html><p>%s<div id=box data-kind=%s></div><script>if (box.dataset.kind == "map") fetch("/da" + "ta" + location.pathname)</script>`,
				strings.Repeat("Some words. ", 100), map[bool]string{true: "map", false: "text"}[n%40 == 39])
		} else if r.RequestURI == "/" {
			for n := range pages {
				fmt.Fprintf(w, `<a href="/item/%d">item</a>`, n)
			}
		}
	})
	web.Finished(t, localtest.Hasty("http://a.test/"))
	if got := web.take("GET a.test/data/"); len(got) != pages/40 {
		t.Errorf("it fetched %q", got)
	}
}

func TestAURLThatAnswersScriptsAndVisitorsDifferentlyIsSavedForBoth(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch name := r.URL.Path[1:]; {
		case r.Header.Get("X-Requested-With") != "" || r.Header.Get("Accept") == "application/json":
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, `["%s"]`, name)
		case name == "":
			fmt.Fprint(w, `<!DOCTYPE html><body><a href="/linked">first</a><script>const json = {Accept: "application/json"}, ajax = {"X-Requested-With": "XMLHttpRequest"};
				for (const [name, headers] of [["", json], ["linked", json], ["later", json], ["unlinked", ajax]]) fetch("/" + name, {headers}).then(r => r.json())
					.then(([name]) => document.body.innerHTML += "<img src=/data-" + name + ".png><a href=/" + (name == "later" ? name : "") + ">more</a>")</script>`)
		case strings.Contains(name, "."):
			w.WriteHeader(http.StatusNotFound)
		default:
			fmt.Fprintf(w, `<!DOCTYPE html><img src="/page-%s.png">`, name)
		}
	})
	done := web.Finished(t, localtest.Hasty("http://a.test/"))
	got := web.take("GET")
	for _, name := range []string{"data-", "data-linked", "data-later", "data-unlinked", "page-linked", "page-later"} {
		if !slices.Contains(got, "GET a.test/"+name+".png") {
			t.Errorf("%s is not among %q", name, got)
		}
	}
	if len(done.Warnings) > 0 {
		t.Errorf("it warned of %+v", done.Warnings)
	}
}

func TestEachKindOfAScriptsRequestForOneURLGetsItsOwnAnswer(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/":
			fmt.Fprint(w, `<!DOCTYPE html><script>(async () => { for (const headers of [{"HX-Request": "true"}, {Accept: "application/json"}, {Accept: "text/csv"}])
				new Image().src = "/" + await (await fetch("/sh" + "elf", {headers})).text() + ".png" })()</script>`)
		case r.URL.Path != "/shelf":
		case r.Header.Get("Accept") == "application/json", r.Header.Get("Accept") == "text/csv":
			fmt.Fprint(w, r.Header.Get("Accept"))
		default:
			w.Header().Set("Content-Type", "text/html")
			fmt.Fprint(w, "fragment")
		}
	})
	web.Finished(t, localtest.Hasty("http://a.test/"))
	got := web.take("GET")
	for _, name := range []string{"fragment", "application/json", "text/csv"} {
		if !slices.Contains(got, "GET a.test/"+name+".png") {
			t.Errorf("%s is not among %q", name, got)
		}
	}
}

func TestWhatAScriptLoadsInPlaceOfAPictureThatTheSiteLacksIsSaved(t *testing.T) {
	scripts := []string{
		`Object.assign(new Image, {onerror: other, src: "/lar" + "ge/0"})`,
		`Object.assign(new Image, {onerror: other, src: "/lar" + "ge/1.jpg"})`,
		`Object.assign(new Image, {src: "/lar" + "ge/2.gif"}).addEventListener("error", other)`,
		`document.body.innerHTML = "<img onerror=other() src=/lar" + "ge/3.png>"`,
		`addEventListener("error", other, true); document.body.innerHTML = "<img src=/lar" + "ge/4.svg>"`,
		`Object.assign(new Image, {src: "/lar" + "ge/5.jpg"}).addEventListener("error", other)`,
		`document.addEventListener("error", other, {capture: 1}); document.body.innerHTML = "<img src=/lar" + "ge/6.webp>"`,
		`Object.assign(new Image, {src: "/lar" + "ge/7.avif"}).decode().catch(other)`,
		`document.body.innerHTML = top == self ? "<iframe src=?framed></iframe>" : "<img onerror=other() src=/lar" + "ge/8.png>"`,
		`document.body.innerHTML = "<button>Show more</button>"; document.body.firstChild.onclick = () => document.body.innerHTML = "<img onerror=other() src=/lar" + "ge/9.jpg>"`,
	}
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		var n int
		if _, err := fmt.Sscanf(r.RequestURI, "/page/%d", &n); err == nil {
			fmt.Fprintf(w, `<!DOCTYPE html><body><script>function other() { new Image().src = "/sm" + "all.png" }; %s</script>`, scripts[n])
		} else {
			http.NotFound(w, r)
		}
	})
	for i, script := range scripts {
		web.Finished(t, localtest.Hasty(fmt.Sprint("http://a.test/page/", i)))
		if got := web.take("GET"); !slices.Contains(got, "GET a.test/small.png") {
			t.Errorf("%s: it fetched %q", script, got)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
