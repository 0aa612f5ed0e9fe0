package browser

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/target"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/growth"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/web/links"
)

const home = "https://site.test/"

var captured = time.Unix(1_700_000_000, 0)

// start skips the test on a machine that has no browser, or cannot contain one.
func start(t testing.TB, config Config) *Browser {
	t.Helper()
	long.AndWithRace(t)
	var b *Browser
	var err error
	if config.Program == "" {
		config.Program, err = Find("")
	}
	if err == nil {
		b, err = Start(t.Context(), config)
	}
	if err != nil && os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(b.Close)
	return b
}

// A site is a live site and the archive of a crawl of it.
type site struct {
	live  map[string]string // responses by URL. Any other is "{}".
	whole bool              // The archive has whatever is asked for.

	politeness time.Duration // that each wait takes
	waits      int

	round int // Pages can read it, to differ as they might by a race.

	mu    sync.Mutex
	saved map[string]bool
}

func ok(kind, body string) string {
	return "HTTP/1.1 200 OK\r\nContent-Type: " + kind + "\r\n\r\n" + body
}

// scripted returns a site whose home page runs a script. Its function goal asks for an image.
func scripted(script string) *site {
	page := `<!DOCTYPE html><body><script>const round = ROUND, get = u => fetch(u).then(r => r.json()), goal = () => { new Image().src = '/goal' },
		add = html => document.body.insertAdjacentHTML('beforeend', html);` + script + `</script>`
	return &site{live: map[string]string{home: ok("text/html", page)}, saved: map[string]bool{home: true}}
}

func (s *site) Open(ctx context.Context, url string) (io.ReadCloser, error) {
	s.mu.Lock()
	saved := s.saved[url]
	s.mu.Unlock()
	if !saved && !s.whole {
		return nil, ErrMissing
	}
	s.save(url)
	if response, ok := s.live[url]; ok {
		return io.NopCloser(strings.NewReader(strings.Replace(response, "ROUND", fmt.Sprint(s.round), 1))), nil
	}
	return io.NopCloser(strings.NewReader(ok("application/json", "{}"))), nil
}

func (s *site) save(url string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saved[url] = true
}

const maxLoads = 12

func takesAll(string, crawl.Hop) bool { return true }

// wait is Page.Wait.
func (s *site) wait(w Wait) error {
	s.waits++
	for _, miss := range w.Missed {
		s.save(miss.Name())
	}
	time.Sleep(s.politeness)
	return nil
}

// crawl renders the home page as often as a crawl would, and returns the last result.
func (s *site) crawl(t testing.TB, b *Browser) (result Result, rounds int) {
	t.Helper()
	for again := true; again && rounds < maxLoads; rounds++ {
		var err error
		s.round++
		began := time.Now()
		if result, err = b.Render(t.Context(), Page{Crawl: "a", URL: home, Captured: captured, UserAgent: "tester", Earlier: result.Earlier, Wait: s.wait, Takes: takesAll}, s); err != nil {
			t.Fatal(err)
		}
		t.Logf("%v, %v of CPU: missed %.300s", time.Since(began), result.CPU, fmt.Sprint(result.Missed))
		again = slices.ContainsFunc(result.Missed, func(m Miss) bool { return m.Again })
		for _, miss := range result.Missed {
			s.save(miss.Name())
		}
	}
	return result, rounds
}

func TestARenderTellsWhatItsScriptsLookedFor(t *testing.T) {
	t.Parallel()
	result, _ := scripted(`document.querySelector('.a'), document.body.querySelectorAll('#b > .c'), document.getElementById('d'),
		document.getElementsByClassName('e'), document.body.classList.contains('f'), document.body.matches('.g'), document.body.closest('.h');
		document.body.getAttribute('data-i'), document.body.getAttribute('href'), document.body.setAttribute('data-j', 1), document.body.dataset.j;
		if (!/native code/.test(document.querySelectorAll)) document.querySelector('.noticed')`).crawl(t, start(t, Config{}))
	var want links.NameSet
	if want.Add([]byte("a b c d e f g h data-i data-j")); !bytes.Equal(result.Sought, want.Names) {
		t.Errorf("names %x, want %x", result.Sought, want.Names)
	}
}

func TestAwkwardPagesAreLoadedOnce(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	const lazy = `add('<p style="height:3000px"></p><p id=end>x'); new IntersectionObserver(e => e.at(-1).isIntersecting && then()).observe(end)`
	for _, c := range []struct {
		name, script string
		urls         int
	}{
		{"the time in a query", `get('/api?_=' + Date.now()).then(() => get('/next?_=' + +new Date)).then(goal)`, 2},
		{"the time in a path", `get('/api/' + Date.now().toString(36)).then(goal)`, 1},
		{"the page's age", `setTimeout(() => get('/api?t=' + performance.now()).then(goal), 70)`, 1},
		{"random numbers", `get('/api?' + [Math.random().toString(36), crypto.randomUUID(), crypto.getRandomValues(new Uint8Array(4))]).then(goal)`, 1},
		{"a time that differs in each round", `get('/a?_=' + (Date.now() + round)).then(() => get('/b/' + (Date.now() + round))).then(goal)`, 2},
		{"a fraction that differs in each round", `get('/api?' + (Math.random() / round)).then(goal)`, 1},
		{"a query that differs in each round", `get('/ad?' + round); get('/ad?x' + round); goal()`, 2},
		{"a query that depends on data", `get('/id').catch(() => 0).then(r => get('/api?' + !r).then(() => r && goal()))`, 2},
		{"long numbers that are names", `Promise.all([get('/api?id=1234567890123'), get('/api?id=1234567890124')]).then(goal)`, 2},
		{"a database", `indexedDB.open('a').onsuccess = goal`, 0},
		{"a transition", `add('<p id=p style="transition: opacity 4s" ontransitionend=goal()>x'); p.offsetTop; p.style.opacity = 0`, 0},
		{"a tween", `(function f(t) { t < 1000 ? requestAnimationFrame(f) : goal() })(0)`, 0},
		{"a pause in scrolling", `add('<p style="height:1000px">'); onscroll = () => setTimeout(goal, 1500)`, 0},
		{"a debounce", `const t = Date.now(); (function f() { Date.now() - t < 100 ? setTimeout(f, 100) : goal() })()`, 0},
		{"a late timer", `setTimeout(goal, 4500)`, 0},
		{"polling", `setInterval(() => get('/api?_=' + Date.now() + '&r=' + Math.random()).then(goal), 100)`, 1},
		{"retrying at once", `(function f() { get('/api').then(goal).finally(f) })()`, 1},
		{"an impatient page", `fetch('/api', {signal: AbortSignal.timeout(10)}).then(goal)`, 1},
		{"an answer that is never read", `fetch('/large').then(() => setTimeout(goal, 1000))`, 1},
		{"a gallery", `Promise.all([...Array(30).keys()].map(n => (new Image().src = '/img?n=' + n, get('/api?n=' + n)))).then(goal)`, 60},
		{"beacons", `navigator.sendBeacon('/b', 'x'); fetch('https://region1.google-analytics.com/g/collect?v=2'); add('<img src="/m/matomo.php?idsite=1">'); goal()`, 0},
		{"lazy content", `const then = () => get('/api?_=' + Date.now()).then(goal);` + lazy, 1},
		{"a pane that scrolls", `add('<div style="height:700px;overflow:auto" onscroll="this.scrollTop > 1000 && goal()"><p style="height:3000px"></div>')`, 0},
		{"an application that wants a network and a mouse", `navigator.onLine && matchMedia('(hover: hover)').matches && goal()`, 0},
		{"a dialog", `confirm('?') && goal()`, 0},
		{"a worker", `new Worker('/worker.js').onmessage = goal`, 2},
		{"a service worker", `navigator.serviceWorker.register('/sw.js').then(() => navigator.serviceWorker.ready).then(goal)`, 3},
		{"a frame of another site", `add('<iframe src="https://other.test/frame"></iframe>'); onmessage = goal`, 2},
		{"another site's API", `fetch('https://other.test/api', {headers: {'X-Key': 'k'}, credentials: 'include'}).then(goal)`, 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := scripted(c.script)
			s.live[home+"large"] = ok("text/plain", strings.Repeat("x", 4<<20))
			s.live[home+"worker.js"] = ok("text/javascript", `for (let i = 0; i < 1e8; i++); fetch('/api').then(() => postMessage(1))`)
			// One addAll would cancel /b once /a has failed, perhaps before Chromium has asked for it.
			s.live[home+"sw.js"] = ok("text/javascript", `oninstall = e => e.waitUntil(caches.open('c').then(c => ['/a', '/b'].map(u => c.addAll([u])))
				.then(all => Promise.allSettled(all).then(() => Promise.all(all))))`)
			s.live["https://other.test/frame"] = ok("text/html", `<script>setTimeout(() => fetch('/api?' + Math.random().toString(36)).then(() => parent.postMessage(1, '*')), 2000)</script>`)
			result, rounds := s.crawl(t, b)
			if !s.saved[home+"goal"] || rounds > 1 || len(s.saved) != c.urls+2 || result.Uncaptured != nil {
				t.Errorf("after %d rounds the archive has %v, and lacks %v; want the goal and %d others after one", rounds, s.saved, result.Uncaptured, c.urls)
			}
		})
	}
}

func TestEndlessListsEnd(t *testing.T) {
	t.Parallel()
	b := start(t, Config{CPU: time.Minute})
	s := scripted(`(function f(c) { get('/api?after=' + c).then(() => f(c + 1)) })(0)`)
	for c := range maxVariants - 1 {
		s.save(fmt.Sprint(home, "api?after=", c))
	}
	if got, rounds := s.crawl(t, b); rounds != 1 || !strings.HasSuffix(got.Cut, fmt.Sprint("GET ", home, "api?after=", maxVariants)) {
		t.Errorf("a cursor: %v after %d rounds", got, rounds)
	}

	s = scripted(`let n = 0; const more = () => get('/api?page=' + n++).then(() => add('<p style="height:1700px">')); more(); onscroll = more`)
	s.whole = true
	if got, _ := s.crawl(t, b); len(s.saved) > 2+maxVariants+maxScreens || len(s.saved) <= maxVariants || got.Cut == "" {
		t.Errorf("scrolling: %d URLs, and it says %q; want %d parts, and up to %d more that the archive has", len(s.saved), got.Cut, maxVariants, maxScreens)
	}
}

func TestChanceIsWhatPywbReplays(t *testing.T) {
	t.Parallel()
	s := scripted(`new Image().src = '/' + Math.random() + '/' + Date.now() + '/' + navigator.userAgent`)
	s.crawl(t, start(t, Config{}))
	if want := fmt.Sprint(home, float64((captured.Unix()*9301+49297)%233280)/233280, "/", captured.UnixMilli(), "/tester"); !s.saved[want] {
		t.Errorf("saved %v, want %s", s.saved, want)
	}
}

func TestResponsesAreServedAsTheyWereSaved(t *testing.T) {
	t.Parallel()
	var zipped, bomb bytes.Buffer
	for buffer, text := range map[*bytes.Buffer]string{&zipped: "reached.push('zipped')", &bomb: strings.Repeat(" ", maxBodyBytes+1)} {
		w := gzip.NewWriter(buffer)
		io.WriteString(w, text)
		w.Close()
	}
	s := scripted(`var reached = []</script><script src=/moved></script><script src=/sloppy></script><script src=/circle></script><script>
		Promise.all([fetch('/gone').then(r => r.status), fetch('/bomb').then(r => r.blob()).then(b => b.size), fetch('/junk').catch(() => 'failed')])
			.then(r => new Image().src = '/goal?' + [reached, r, document.cookie])`)
	s.whole = true
	for path, response := range map[string]string{
		"moved":  "HTTP/1.1 301 Moved\r\nLocation: /zipped\r\n\r\n",
		"circle": "HTTP/1.1 302 Found\r\nLocation: /circle\r\n\r\n",
		"zipped": fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", zipped.Len(), &zipped),
		"sloppy": "HTTP/1.0 200\nno field\nBad Name: x\nX: \x00\nX-Latin: \xe9\nSet-Cookie: a=b\nContent-Length: 99\n\nreached.push('sloppy')",
		"gone":   "HTTP/1.1 499 Odd\r\n\r\n",
		"bomb":   "HTTP/1.1 200 OK\r\nContent-Encoding: gzip\r\n\r\n" + bomb.String(),
		"junk":   "junk",
	} {
		s.live[home+path] = response
	}
	s.crawl(t, start(t, Config{}))
	if want := fmt.Sprintf("%sgoal?zipped,sloppy,499,%d,failed,a=b", home, maxBodyBytes); !s.saved[want] {
		t.Errorf("saved %v, want %s", s.saved, want)
	}
}

func TestTheResultDescribesTheFinalPage(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	s := scripted(`add('<a href=/made></a><a href="#/route"></a><a href="#anchor"></a><a href="/app#!x"></a><img src=/shown><div id=host></div>' +
			'<style>.unused { background: url(/icon) }</style><iframe id=inner></iframe>')
		inner.contentDocument.body.innerHTML = '<a href=/framed></a>'
		host.attachShadow({mode: 'open'}).innerHTML = '<a href=/shadow></a>'
		fetch('/graphql', {method: 'POST', body: '{}'}); new WebSocket('wss://site.test/socket')
		setTimeout(() => location = '/elsewhere', 1000)`)
	got, _ := s.crawl(t, b)
	slices.Sort(got.Uncaptured)
	want := Result{
		Missed:     []Miss{{URL: home + "shown", Used: true}},
		Links:      []Link{{home + "elsewhere", crawl.HopLink}},
		Routes:     []string{home + "#/route", home + "app#!x"},
		Uncaptured: []string{"POST " + home + "graphql", "WebSocket wss://site.test/socket"},
		Forward:    home + "elsewhere", Misled: true,
		HasText: true, KeptBytes: got.KeptBytes, Answered: 1, Framed: got.Framed,
		Sketch: got.Sketch,
		CPU:    max(got.CPU, 1),
	}
	if len(got.Sketch) == 0 {
		t.Error("the page has no sketch")
	}
	for _, path := range []string{"made", "", "app", "shadow", "framed"} {
		want.Links = append(want.Links, Link{home + path, crawl.HopLink})
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}

	s = scripted(`add('<meta name=robots content=nofollow><a href="/' + location.hash.slice(2) + '#/b"></a>')`)
	for obey, want := range map[bool][]string{false: {home + "a#/b"}, true: nil} {
		got, err := b.Render(t.Context(), Page{URL: home + "#/a", Captured: captured, ObeyNofollow: obey}, s)
		if err != nil || !slices.Equal(got.Routes, want) || len(got.Links) != len(want) {
			t.Errorf("obeying nofollow=%v: %v, %v", obey, got, err)
		}
	}
}

// archiveFunc answers for all but the home page.
type archiveFunc struct {
	*site
	others func() error
}

func (a archiveFunc) Open(ctx context.Context, url string) (io.ReadCloser, error) {
	if url == home {
		return a.site.Open(ctx, url)
	}
	return nil, a.others()
}

func TestTroubleOutsideThePageIsNotBlamedOnIt(t *testing.T) {
	t.Parallel()
	b, page, s := start(t, Config{}), Page{URL: home, Captured: captured}, scripted(`get('/api')`)
	if _, err := b.Render(t.Context(), page, archiveFunc{s, func() error { return io.ErrClosedPipe }}); !errors.Is(err, io.ErrClosedPipe) || errors.Is(err, ErrPage) {
		t.Errorf("with a broken archive: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := b.Render(ctx, page, archiveFunc{s, func() error { cancel(); return ErrMissing }}); err != context.Canceled {
		t.Errorf("cancelled: %v", err)
	}
	if got, err := b.Render(t.Context(), page, archiveFunc{s, func() error { return ErrRefused }}); err != nil || got.Missed != nil {
		t.Errorf("with a refused URL: %v, %v", got, err)
	}
	b.jail.kill()
	<-b.tools.lost.Done()
	if got, err := b.Render(t.Context(), page, s); err != nil || len(got.Missed) != 1 {
		t.Errorf("after the browser died while idle: %v, %v", got, err)
	}
}

func TestNothingIsCarriedToTheNextPage(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	const workers = `navigator.serviceWorker.register('/sw.js'); new SharedWorker('/sw.js');`
	for _, c := range []struct{ nextCrawl, script string }{{"a", ""}, {"a", workers}, {"b", ""}, {"b", workers}} {
		first := scripted(c.script + `document.cookie = 'a=b; max-age=1000000000'; localStorage.a = sessionStorage.a = name = 1; indexedDB.open('a'); caches.open('a')
			get('/api').then(goal); onpagehide = () => fetch('/leak', {keepalive: true})`)
		first.whole = true
		first.live[home+"api"] = "HTTP/1.1 200 OK\r\nCache-Control: max-age=1000000\r\n\r\n1"
		first.live[home+"sw.js"] = ok("text/javascript", `onfetch = e => e.respondWith(new Response('1')); setInterval(() => fetch('/leak?' + Math.random()), 5)`)
		if first.crawl(t, b); !first.saved[home+"goal"] || first.saved[home+"sw.js"] != (c.script != "") {
			t.Fatalf("%v: the first page asked for %v", c, first.saved)
		}
		second := scripted(`Promise.all([indexedDB.databases(), caches.keys(), navigator.serviceWorker.getRegistrations(), get('/api').catch(() => '')])
			.then(found => new Image().src = '/found' + [...found, document.cookie, localStorage.a, sessionStorage.a, name].join(''))`)
		got, err := b.Render(t.Context(), Page{Crawl: c.nextCrawl, URL: home, Captured: captured}, second)
		if want := []Miss{{URL: home + "api", Again: true, Used: true}, {URL: home + "found", Used: true}}; err != nil || !slices.Equal(got.Missed, want) {
			t.Errorf("%v: the second page missed %v, want %v: %v", c, got.Missed, want, err)
		}
	}
}

func TestAWindowStaysWarmForItsCrawlAlone(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	var last *window
	for i, crawl := range []string{"a", "a", "b", "a"} {
		s, when := scripted(`</script><script src=/app.js>`), captured.Add(-time.Duration(i)*time.Hour)
		s.live[home+"app.js"], s.saved[home+"app.js"] = ok("text/javascript", `new Image().src = '/`+crawl+`/' + +new Date`), true
		got, err := b.Render(t.Context(), Page{Crawl: crawl, URL: home, Captured: when}, s)
		if want := fmt.Sprint(home, crawl, "/", when.UnixMilli()); err != nil || len(got.Missed) != 1 || got.Missed[0].URL != want || !slices.Equal(got.Needed, []string{home + "app.js"}) {
			t.Errorf("page %d missed %v and needed %v, want %s and its script: %v", i, got.Missed, got.Needed, want, err)
		}
		if b.warm == nil || (b.warm == last) != (i == 1) {
			t.Errorf("page %d leaves the window %p, after %p", i, b.warm, last)
		}
		last = b.warm
	}
}

func TestAHostilePageIsStoppedAndTheNextRenders(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, script, want string
		config             Config
	}{
		{"a busy loop", `for (;;);`, "CPU", Config{CPU: 2 * time.Second}},
		{"busy workers", `for (let i = 0; i < 4; i++) new Worker(URL.createObjectURL(new Blob(['for(;;);']))); setTimeout(() => { for (;;); }, 6000)`, "CPU", Config{CPU: 2 * time.Second}},
		{"a growing heap", `const a = []; for (;;) a.push(new Array(1e6).fill(1.5))`, "memory", Config{MemoryBytes: 400 << 20}},
		{"growing buffers", `const a = []; for (;;) a.push(new Uint8Array(1 << 24).fill(1))`, "memory", Config{MemoryBytes: 400 << 20}},
		{"endless alerts", `for (;;) alert(1)`, "", Config{CPU: 2 * time.Second}},
		{"too many dialogs", `for (let i = 0; i <= 10000; i++) alert(1)`, "requests or dialogs", Config{CPU: 5 * time.Minute, Time: 10 * time.Minute}},
		{"endless requests", `for (let i = 0; ; i++) fetch('/' + i)`, "", Config{CPU: 2 * time.Second}},
		{"a script that waits for ever", `for (;;) { const x = new XMLHttpRequest; x.open('GET', '/', false); x.send() }`, "took", Config{Time: time.Second}},
		{"a huge DOM", `window.String.prototype.replace = () => 'x'.repeat(1 << 27)`, "", Config{}},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := start(t, Config{})
			usual := b.config
			b.config = Config{usual.Program, "", cmp.Or(c.config.CPU, usual.CPU), cmp.Or(c.config.Time, usual.Time), cmp.Or(c.config.MemoryBytes, usual.MemoryBytes), MaxBatches}
			got, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, scripted(c.script))
			t.Logf("after %v of CPU: %v", got.CPU, err)
			if !errors.Is(err, ErrPage) || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want a word about %q", err, c.want)
			}
			b.config = usual
			next := scripted(`goal()`)
			if next.crawl(t, b); !next.saved[home+"goal"] {
				t.Error("the next page did not run")
			}
		})
	}
}

// The jail's bounds do not cover our own process. This test is not parallel, since it counts all that is allocated.
func TestAHostilePageCostsOurOwnProcessLittle(t *testing.T) {
	b := start(t, Config{})
	forge := func(documents string) string {
		return `const f = Array.prototype.flatMap; Array.prototype.flatMap = function(g) { return /contentDocument/.test(g) ? ` + documents + ` : f.call(this, g) }`
	}
	for name, script := range map[string]string{
		"a million documents": forge(`Array(1.5e6).fill(0)`),
		"a long base":         forge(`[{url: location.href + 'x'.repeat(2000) + '/', html: '<a href=a>'.repeat(3e5)}]`),
		"long routes":         `let i = 0; setInterval(() => { if (i < 60) location = '/' + i++ + '#/' + 'x'.repeat(1.9e6) }, 1)`,
		"many header fields":  `for (let i = 0; i < 99; i++) fetch('/fields', {cache: 'no-store'})`,
	} {
		s := scripted(script)
		s.whole, s.live[home+"fields"] = true, "HTTP/1.1 200 OK\r\n"+strings.Repeat("a:b\r\n", 40_000)+"\r\n"
		allocated := growth.Meter()
		_, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, s)
		mib := allocated() >> 20
		if t.Logf("%s: %d MiB, %v", name, mib, err); mib > 300 {
			t.Errorf("%s made us allocate too much", name)
		}
	}
}

func TestAPageThatNeverRestsStillGivesItsLinks(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	for name, script := range map[string]string{
		"a spinner":    `add('<style>@keyframes r { to { rotate: 1turn } }</style><p style="animation: r 1s infinite; width: 50px">x')`,
		"an animation": `add('<canvas id=c></canvas>'); (function f(t) { c.getContext('2d').fillRect(t % 99, 0, 9, 9); requestAnimationFrame(f) })(0)`,
		"a fast timer": `setInterval(() => document.title = Date.now(), 0)`,
		"messages":     `onmessage = () => postMessage(1); postMessage(1)`,
		"reloading":    `onload = () => location.reload()`,
		"a socket":     `(function f() { new WebSocket('wss://site.test/').onclose = () => setTimeout(f, 50) })()`,
		"pop-ups":      `setInterval(() => open('/popup'), 100)`,
	} {
		t.Run(name, func(t *testing.T) {
			if got, _ := scripted(`add('<a href=/made></a>');`+script).crawl(t, b); !slices.Contains(got.Links, Link{home + "made", crawl.HopLink}) {
				t.Errorf("got %v", got)
			}
		})
	}
}

func TestFind(t *testing.T) {
	t.Setenv("PATH", "")
	t.Setenv("FAIRSHARE_BROWSER", "off")
	for setting, want := range map[string]error{"": ErrOff, "auto": ErrNotFound, "/no/such/browser": os.ErrNotExist, os.Args[0]: nil} {
		if _, err := Find(setting); !errors.Is(err, want) {
			t.Errorf("%q: %v, want %v", setting, err, want)
		}
	}
}

// Each of these workers is a thread, which gets as much of the machine as a worker's does. They stay idle, to spare other tests.
func TestAPageCannotRunManyThreads(t *testing.T) {
	page := scripted(`let left = 32; const code = URL.createObjectURL(new Blob(['postMessage(0)']));
		for (let i = left; i > 0; i--) new Worker(code).onmessage = () => { if (--left == 0) goal() };
		const wait = () => { if (left > 0) get('/wait').then(wait) }; wait()`)
	page.whole = true
	_, err := start(t, Config{}).Render(t.Context(), Page{URL: home, Captured: captured, UserAgent: "tester"}, page)
	if !errors.Is(err, ErrPage) || !strings.Contains(err.Error(), "threads") {
		t.Errorf("with 32 workers: %v", err)
	}
}

func TestALateRequestOfOnePageIsNotTheNextPagesMiss(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	request := func(frame cdp.FrameID, url string) {
		params := fmt.Sprintf(`{"requestId": "none", "frameId": %q, "resourceType": "Fetch", "request": {"method": "GET", "url": %q}}`, frame, url)
		b.tools.hear(&cdproto.Message{Method: "Fetch.requestPaused", Params: []byte(params)})
	}
	first := newTab(t.Context(), b, Page{URL: home}, scripted(""))
	first.open()
	request("inner", home+"early")
	if err := first.close(); err != nil {
		t.Fatal(err)
	}
	var once sync.Once
	got, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, archiveFunc{scripted(`get('/api')`), func() error {
		once.Do(func() { request(first.frame, home+"late"); request("inner", home+"later") })
		return ErrMissing
	}})
	if want := []Miss{{URL: home + "api", Again: true, Used: true}}; err != nil || !slices.Equal(got.Missed, want) {
		t.Errorf("the second page missed %v, want %v: %v", got.Missed, want, err)
	}
}

// The first page is spared when its render ends, so that the test decides how late its frame and its worker ask.
func TestALateFirstRequestOfAFrameOrWorkerIsNotTheNextPagesMiss(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	first := newTab(t.Context(), b, Page{}, scripted(""))
	first.intercept()
	first.open()
	run := func(script string) {
		var reply struct{ Result struct{ Value string } }
		params := map[string]any{"expression": script + `.then(() => 'done')`, "awaitPromise": true}
		if err := b.tools.call(t.Context(), first.session, "Runtime.evaluate", params, &reply); err != nil || reply.Result.Value != "done" {
			t.Errorf("%s: %v, %v", script, reply, err)
		}
	}
	run(`new Promise(onload => document.documentElement.append(Object.assign(document.createElement('iframe'), {srcdoc: 'x', onload})))`)
	run(`var frame = frames[0], code = 'onmessage = e => fetch(e.data).finally(() => postMessage(0)); postMessage(0)',
		worker = new frame.Worker(URL.createObjectURL(new Blob([code]))), answer = () => new Promise(r => worker.onmessage = r); answer()`)
	first.context = do(first, "", target.CreateBrowserContext, target.CreateBrowserContextParams{}).BrowserContextID
	if err := first.close(); err != nil {
		t.Fatal(err)
	}
	var asked atomic.Bool
	got, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, archiveFunc{scripted(`get('/api')`), func() error {
		if !asked.Swap(true) {
			run(`worker.postMessage('https://first.test/worker'); Promise.allSettled([answer(), frame.fetch('https://first.test/frame')])`)
		}
		return ErrMissing
	}})
	if want := []Miss{{URL: home + "api", Again: true, Used: true}}; err != nil || !slices.Equal(got.Missed, want) {
		t.Errorf("the second page missed %v, want %v: %v", got.Missed, want, err)
	}
}

func TestEachRouteIsLoadedAnewInAWarmWindow(t *testing.T) {
	t.Parallel()
	b := start(t, Config{})
	for _, route := range []string{"", "#/a", "#/b", "#/b", ""} {
		got, err := b.Render(t.Context(), Page{Crawl: "a", URL: home + route, Captured: captured}, scripted(`new Image().src = '/at' + location.hash.slice(1)`))
		if want := home + "at" + strings.TrimPrefix(route, "#"); err != nil || len(got.Missed) != 1 || got.Missed[0].URL != want {
			t.Errorf("missed %v, want %s: %v", got.Missed, want, err)
		}
	}
}
