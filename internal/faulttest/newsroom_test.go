package faulttest

// A newsroom is a cluster that watches outlets. It keeps no trace and no history, so that it can run for days.
// Its tests use only the HTTP API and the public links, and judge by what the outlets have served.

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/coordinator/fixity"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/renderer"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/worker"
)

// An outlet's front page and feed list its latest articles. Each has images of its own, and all share some files. A style sheet
// among those names a font, and both change with each edition. If the outlet is scripted, only a browser finds its articles and their data.
type outlet struct {
	host                   string
	listed, images, shared int
	scripted               bool
	latency                time.Duration // if it is not the usual

	articles, edition int
	broken            map[string]int       // statuses, by path
	special           map[string][2]string // types and bodies, by path
	leadsTo           map[string]string    // the targets of redirects, by path
	movedTo           string               // the origin to which every page redirects
	closed            bool                 // every page is a notice of maintenance
	wholeErrors       bool                 // its errors have the bodies of its pages
	asked             map[string]int       // by path
	askers            map[string]bool      // the workers
	began             []time.Time          // its requests

	raw func(*http.Request) string // if it returns something, that is sent in place of the answer, and the connection is closed
}

func (o *outlet) url(path string) string { return "http://" + o.host + path }

func (o *outlet) page(path string) (contentType, body string) {
	var text strings.Builder
	each := func(first, last int, format string) {
		for n := max(first, 1); n <= last; n++ {
			fmt.Fprintf(&text, format, n)
		}
	}
	switch {
	case o.closed:
		return "text/html", "We are back soon."
	case o.special[path][0] != "":
		return o.special[path][0], o.special[path][1]
	case path == "/robots.txt":
		return "text/plain", "Sitemap: " + o.url("/latest")
	case path == "/latest":
		return "text/xml", "<sitemapindex><sitemap><loc>" + o.url("/feed") + "</loc></sitemap></sitemapindex>"
	case path == "/feed/" && !o.scripted: // It has one more than the front page.
		each(o.articles-o.listed, o.articles, "<item><link>"+o.url("/story/%d")+"</link></item>")
		fallthrough
	case path == "/feed/":
		return "application/rss+xml", `<rss version="2.0"><channel>` + text.String() + "</channel></rss>"
	case path == "/site.css":
		return "text/css", fmt.Sprintf(`@font-face{src:url("/font-%d.woff")}`, o.edition)
	case path == "/app.js":
		return "text/javascript", "start()"
	case path == "/data/":
		each(o.articles-o.listed+1, o.articles, "/story/%d ")
		return "application/json", text.String()
	case path == "/" && !o.scripted:
		each(o.articles-o.listed+1, o.articles, `<a href='/story/%[1]d'><img src="/img/%[1]d-1.jpg"></a>`)
	case strings.HasPrefix(path, "/story/"):
		each(1, o.images, `<img src="/img/`+path[len("/story/"):]+`-%d.jpg">`)
		fmt.Fprintf(&text, "<p>%s", strings.Map(func(r rune) rune { return rune("abcdefghiklmnoprstu    "[r%23]) }, fmt.Sprintf("%q", noise(o.host+path))))
	case path != "/":
		return "image/jpeg", noise(o.host + path)
	}
	if each(1, o.shared, `<img src="/shared-%d.jpg">`); o.scripted {
		text.WriteString(`<script src="/app.js"></script>`)
	}
	return "text/html", `<html><link rel=stylesheet href="/site.css">` + text.String()
}

func noise(name string) string {
	data := make([]byte, 600)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(data) // it never fails
	return string(data)
}

// outletBrowser runs /app.js, which fetches the page's data, shows the links in that, and only then fetches more.
type outletBrowser struct{}

func (outletBrowser) Close() {}

func (outletBrowser) Render(ctx context.Context, page browser.Page, saved browser.Archive) (result browser.Result, _ error) {
	origin, path, _ := strings.Cut(page.URL, ".news.test")
	if origin += ".news.test"; path == "" { // It is the empty page of a control.
		return result, nil
	}
	if home := origin + "/en"; path == "/forwarding" {
		return browser.Result{Forward: home, Links: []browser.Link{{URL: home, Hop: crawl.HopLink}}}, nil
	}
	if query := (browser.Miss{URL: origin + "/query", Used: true, Details: crawl.Details("").With(crawl.Method, http.MethodPost).With(crawl.Body, "article=7")}); path == "/posting" {
		if _, err := saved.Open(ctx, query.Name()); errors.Is(err, browser.ErrMissing) {
			return browser.Result{Missed: []browser.Miss{query}}, nil
		}
	}
	for _, url := range []string{origin + "/app.js", origin + "/data" + path, origin + "/more" + path} {
		response, err := saved.Open(ctx, url)
		if result.Needed = append(result.Needed, url); errors.Is(err, browser.ErrMissing) {
			return browser.Result{Missed: []browser.Miss{{URL: url, Used: true, Again: true}}}, nil
		} else if err != nil {
			return result, err
		}
		text, err := io.ReadAll(response)
		if !strings.HasPrefix(string(text), "HTTP/1.1 200") {
			return result, err
		}
		if _, body, _ := strings.Cut(string(text), "\r\n\r\n"); strings.HasSuffix(url, "/data"+path) {
			result.Text = built.Text{Title: "Built", Lines: strings.ToValidUTF8(strings.Join(strings.Fields("shown "+body), " "), "")}
			if strings.HasSuffix(body, "no alert") {
				result.Text, result.HasText = built.Text{}, true
			} else if strings.HasSuffix(body, "too slow") {
				result.Text, result.HasText, result.Cut = built.Text{}, true, "it ran out of time"
			}
		}
		for _, story := range regexp.MustCompile(`/story/\d+`).FindAllString(string(text), -1) {
			result.Links = append(result.Links, browser.Link{URL: origin + story, Hop: crawl.HopLink})
		}
		if _, picture, has := strings.Cut(string(text), "\r\n\r\nonly the picture "); has {
			if strings.HasPrefix(picture, "/") {
				picture = origin + picture
			}
			result.Text, result.Links = built.Text{}, append(result.Links, browser.Link{URL: picture, Hop: crawl.HopEmbed})
		}
	}
	return result, nil
}

type newsroom struct {
	*testing.T
	ctx         context.Context
	tasks       sync.WaitGroup
	log         *slog.Logger
	net         *rpctest.Net
	kv          *ledgertest.Cluster
	link        *ledgertest.Client // the coordinator's, to kv
	store       *storetest.Store
	policy      upkeep.Policy
	fixity      fixity.Options
	started     int
	capacity    int64         // of the store, for the coordinators that start from now on
	slots       int           // of the workers that start from now on, if not the usual
	dialer      *fetch.Dialer // to webhooks, likewise of coordinators
	kills       map[string]func()
	dead        sync.Map               // processes
	offline     sync.Map               // workers that reach no site
	full        atomic.Bool            // the store has room only for the ledger
	refused     atomic.Pointer[string] // the store takes no object with this prefix
	noSnapshots atomic.Bool            // the store takes none of the ledger
	slowNotes   atomic.Bool            // each read of a note of erased crawls takes two minutes
	slowTables  atomic.Bool            // each read of a collection's tables takes five seconds
	slow        atomic.Bool            // each read of an archive takes a second

	slowPacks   atomic.Bool // each read of a pack takes a minute
	slowSeeds   atomic.Bool // each read of a seed list takes two
	slowCatalog atomic.Bool // so does each read of the catalog
	farSearch   atomic.Bool // each read of a search index takes 20 ms

	api, public http.Handler
	token       string
	shown       string // the collection in which captures are looked up

	mu      sync.Mutex // guards the outlets
	outlets map[string]*outlet
}

func inNewsroom(t *testing.T, policy upkeep.Policy, test func(*newsroom)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		n := &newsroom{
			T: t, ctx: ctx, log: slog.New(slog.DiscardHandler), net: rpctest.New(), kv: ledgertest.NewCluster(), store: storetest.New(),
			policy: policy, kills: map[string]func(){}, token: "operator", shown: "news", outlets: map[string]*outlet{},
		}
		if os.Getenv("FAIRSHARE_TEST_LOG") != "" {
			n.log = slog.New(slog.NewTextHandler(os.Stderr, nil))
		}
		defer time.Sleep(2 * time.Minute) // for timers that were set in the last moment
		defer n.tasks.Wait()
		defer n.net.Close()
		defer stop()
		n.net.SetHook(func(call rpctest.Call) (fault rpctest.Fault) {
			_, fault.Refuse = n.dead.Load(call.From)
			return fault
		})
		n.restart("c0")
		n.restart("w0")
		var tenant api.Credentials
		n.call("POST /v1/tenants", `{"name": "library"}`, &tenant)
		n.token = tenant.Token
		n.call("POST /v1/collections", `{"name": "news", "access": "public"}`, nil)
		test(n)
	})
}

// restart kills a node if it runs, and starts it with an empty disk.
func (n *newsroom) restart(node string) {
	if kill := n.kills[node]; kill != nil {
		kill()
	}
	n.started++
	ctx, cancel := context.WithCancel(n.ctx)
	id, address, join := fmt.Sprint(node, "#", n.started), node+nodePort, []string{"c0" + apiPort}
	server, network, log := n.net.Listen(address), n.net.From(id), n.log.With("node", id)
	objects := n.store.View(func(call storetest.Call) storetest.Fault {
		if n.full.Load() && call.Op == storetest.Put && !strings.HasPrefix(call.Name, "ledger/") {
			return storetest.Fault{Err: store.ErrFull}
		} else if prefix := n.refused.Load(); prefix != nil && call.Op == storetest.Put && strings.HasPrefix(call.Name, *prefix) {
			return storetest.Fault{Err: io.ErrUnexpectedEOF}
		} else if n.slowTables.Load() && call.Op == storetest.Get && strings.HasPrefix(call.Name, "collections/") {
			return storetest.Fault{Delay: 5 * second, Err: ctx.Err()}
		} else if n.slowNotes.Load() && call.Op == storetest.Get && strings.HasPrefix(call.Name, "erasing/") {
			return storetest.Fault{Delay: 2 * time.Minute, Err: ctx.Err()}
		} else if n.noSnapshots.Load() && call.Op == storetest.Put && strings.Contains(call.Name, "snapshot") {
			return storetest.Fault{Err: io.ErrUnexpectedEOF}
		} else if n.slow.Load() && call.Op == storetest.Get && strings.HasPrefix(call.Name, "warc/") {
			return storetest.Fault{Delay: second, Err: ctx.Err()}
		} else if n.slowCatalog.Load() && call.Op == storetest.Get && strings.HasPrefix(call.Name, "catalog/") {
			return storetest.Fault{Delay: 2 * second, Err: ctx.Err()}
		} else if n.farSearch.Load() && call.Op == storetest.Get && strings.HasPrefix(call.Name, "search/") {
			return storetest.Fault{Delay: 20 * ms, Err: ctx.Err()}
		} else if n.slowPacks.Load() && call.Op == storetest.Get && strings.HasPrefix(call.Name, store.SweptPrefix) {
			return storetest.Fault{Delay: time.Minute, Err: ctx.Err()}
		} else if n.slowSeeds.Load() && call.Op == storetest.Get && strings.HasPrefix(call.Name, "seeds/") {
			return storetest.Fault{Delay: 2 * second, Err: ctx.Err()}
		}
		return storetest.Fault{Err: ctx.Err()}
	})
	n.kills[node] = func() { n.dead.Store(id, true); cancel(); server.Stop() }
	switch node[0] {
	case 'c':
		c := coordinator.New(coordinator.Parts{Address: address, Store: objects, Network: network, Dialer: n.dialer, StoreCapacity: n.capacity, DivideInto: wantedDivision().parts, Upkeep: n.policy, Fixity: n.fixity, OperatorToken: "operator", Log: log})
		c.Register(server)
		n.api, n.public = c.Server().Handler(prometheus.NewRegistry()), c.NewPublic()
		kv := n.kv.Client(uint64(n.started))
		n.link = kv
		n.tasks.Go(func() { _ = c.Run(ctx, kv, func() bool { return true }) })
	case 'w':
		cfg := worker.Config{Name: node, Dir: n.TempDir(), Advertise: address, Join: join, Slots: cmp.Or(n.slots, 64), MemoryBytes: 512 << 20, Log: log}
		fetcher, err := fetch.NewClient(fetch.Config{SpoolDir: cfg.Dir, Dial: func(context.Context, string, string) (net.Conn, error) {
			if _, is := n.offline.Load(node); is {
				return nil, io.ErrClosedPipe
			}
			client, site := net.Pipe()
			go n.serve(node, site)
			return client, nil
		}})
		check(err)
		w, err := worker.New(cfg, worker.Parts{Store: objects, Network: network, Server: server, Fetcher: fetcher})
		check(err)
		n.tasks.Go(func() {
			defer fetcher.Close()
			w.Serve(ctx, nil)
		})
	case 'r':
		r, err := renderer.New(ctx, renderer.Config{Name: node, Advertise: address, Join: join, Browsers: 2, Log: log}, renderer.Parts{
			Store: objects, Network: network, Server: server, StartBrowser: func(context.Context) (renderer.Browser, error) { return outletBrowser{}, nil },
		})
		check(err)
		n.tasks.Go(func() { _ = r.Announce(ctx) })
	}
}

func (n *newsroom) serve(node string, conn net.Conn) {
	defer conn.Close()
	for in := bufio.NewReader(conn); ; {
		asked, err := http.ReadRequest(in)
		if err != nil {
			return
		}
		n.mu.Lock()
		o, path := n.outlets[asked.Host], asked.URL.Path
		if o.raw != nil {
			if answer := o.raw(asked); answer != "" {
				n.mu.Unlock()
				sendRaw(conn, answer)
				return
			}
		}
		if o.special[asked.RequestURI][0] != "" {
			path = asked.RequestURI
		}
		contentType, body := o.page(path)
		status := cmp.Or(o.broken[path], map[string]int{"/feed": http.StatusMovedPermanently}[path], http.StatusOK)
		location := cmp.Or(o.leadsTo[path], path+"/")
		if o.movedTo != "" {
			status, location = http.StatusMovedPermanently, o.movedTo+path
		}
		if status != http.StatusOK && !o.wholeErrors {
			body = ""
		}
		head := fmt.Sprintf("HTTP/1.1 %d X\r\nContent-Type: %s\r\nLocation: %s\r\nContent-Length: %d\r\n\r\n", status, contentType, location, len(body))
		if asked.Method == http.MethodHead {
			body = ""
		} else {
			o.asked[path]++
		}
		o.askers[node], o.began = true, append(o.began, time.Now())
		latency := cmp.Or(o.latency, 10*ms)
		n.mu.Unlock()
		time.Sleep(latency)
		fmt.Fprint(conn, head+body)
	}
}

func (n *newsroom) open(o outlet) *outlet {
	n.edit(func() {
		o.host, o.broken, o.asked = fmt.Sprintf("o%d.news.test", len(n.outlets)), map[string]int{}, map[string]int{}
		o.askers, n.outlets[o.host] = map[string]bool{}, &o
	})
	return &o
}

func (n *newsroom) edit(outlets func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	outlets()
}

// ask repeats a request for as long as it is told to.
func (n *newsroom) ask(of *http.Handler, line, body string) (answer *httptest.ResponseRecorder) {
	n.Helper()
	method, target, _ := strings.Cut(line, " ")
	n.await(line+" is answered", func() bool {
		request := httptest.NewRequest(method, target, strings.NewReader(body))
		request.Header = http.Header{"Authorization": {"Bearer " + n.token}, "Content-Type": {"application/json"}}
		answer = httptest.NewRecorder()
		(*of).ServeHTTP(answer, request)
		return answer.Code != http.StatusServiceUnavailable && answer.Code != http.StatusTooManyRequests
	})
	return answer
}

func (n *newsroom) call(line, body string, into any) {
	n.Helper()
	if answer := n.ask(&n.api, line, body); answer.Code/100 != 2 {
		n.Fatalf("%s: %d %s", line, answer.Code, answer.Body)
	} else if into != nil {
		check(json.Unmarshal(answer.Body.Bytes(), into))
	}
}

func (n *newsroom) await(what string, holds func() bool) {
	n.Helper()
	for began := time.Now(); !holds(); time.Sleep(second) {
		if time.Since(began) > 30*time.Minute {
			n.Fatal("it never came true that " + what)
		}
	}
}

func (n *newsroom) submit(o *outlet, settings string) (c api.Crawl) {
	n.Helper()
	n.edit(func() { clear(o.asked) })
	n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "collection": "news", %s}`, o.url("/"), settings), &c)
	return c
}

func (n *newsroom) crawl(o *outlet, settings string) api.Crawl {
	n.Helper()
	c := n.submit(o, settings)
	n.await("the crawl ends", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.State.Ended() })
	return c
}

// wantAsked checks what an outlet has been asked for since its last crawl began, beside what every run fetches.
func (n *newsroom) wantAsked(o *outlet, paths string) {
	n.Helper()
	want := strings.Fields("/ /robots.txt /latest /feed /feed/ " + paths)
	n.mu.Lock()
	defer n.mu.Unlock()
	if got := slices.Sorted(maps.Keys(o.asked)); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		n.Errorf("the outlet was asked for %v, want %v", got, want)
	}
}

// captures returns the timestamps of a URL's good captures, oldest first.
func (n *newsroom) captures(url string) []string {
	n.Helper()
	answer := n.ask(&n.api, "GET /v1/collections/"+n.shown+"/cdx?fl=timestamp&filter==status:200&url="+url, "")
	if answer.Code != http.StatusOK {
		n.Fatalf("the captures of %s: %d %s", url, answer.Code, answer.Body)
	}
	return regexp.MustCompile(`\d{14}`).FindAllString(answer.Body.String(), -1)
}

// replay opens a page by its public link, with all that it embeds, and checks that against the outlet.
func (n *newsroom) replay(o *outlet, timestamp, path string) {
	n.Helper()
	answer := n.ask(&n.public, "GET /library/"+n.shown+"/"+timestamp+"id_/"+o.url(path), "")
	if answer.Code == http.StatusFound {
		answer = n.followRedirect(answer)
	}
	var contentType, want string
	n.edit(func() { contentType, want = o.page(path) })
	got := answer.Body.String()
	if changes := path == "/" || path == "/site.css"; answer.Code != http.StatusOK || got != want && !changes {
		n.Fatalf("%s at %s replays as %d %.200q", o.url(path), timestamp, answer.Code, got)
	}
	for i, quoted := range strings.Split(got, `"`) {
		if i%2 == 1 && strings.HasPrefix(contentType, "text/") {
			n.replay(o, timestamp, quoted)
		}
	}
}

// wantWhole checks that each of some articles is saved once, and replays.
func (n *newsroom) wantWhole(o *outlet, first, last int) {
	n.Helper()
	for article := first; article <= last; article++ {
		path := fmt.Sprint("/story/", article)
		captures := n.captures(o.url(path))
		if len(captures) != 1 {
			n.Fatalf("%s has the captures %v", o.url(path), captures)
		}
		if n.replay(o, captures[0], path); o.scripted {
			n.replay(o, captures[0], "/data"+path)
			n.replay(o, captures[0], "/more"+path)
		}
	}
}

func (n *newsroom) storedBytes(prefix string) (bytes int64) {
	for _, object := range n.store.Objects() {
		if strings.HasPrefix(object.Name, prefix) {
			bytes += object.Size
		}
	}
	return bytes
}

// followRedirect asks for the target of a public redirect. This cluster has no public URL, so the target's scheme and host are empty.
func (n *newsroom) followRedirect(redirect *httptest.ResponseRecorder) *httptest.ResponseRecorder {
	return n.ask(&n.public, "GET "+strings.TrimPrefix(redirect.Header().Get("Location"), "://"), "")
}
