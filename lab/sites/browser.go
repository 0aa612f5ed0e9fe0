package sites

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/chromedp/chromedp"
)

// Chromium returns the path of the lighter of Debian's two browsers, or "" if there is neither.
func Chromium() string {
	shell, _ := exec.LookPath("chromium-headless-shell")
	full, _ := exec.LookPath("chromium")
	return cmp.Or(shell, full)
}

// A Reading gives, for the URL of each page, the URLs that were served to show it.
type Reading map[string][]string

// URLs returns those of all pages, each once.
func (r Reading) URLs() (all []string) {
	for _, urls := range r {
		all = append(all, urls...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Read visits each of a site's pages as a new reader would, in real time.
// The requests are noted by the server, so that those of workers and prefetches count too.
func (w *Web) Read(ctx context.Context, site Site) (Reading, error) {
	log := &requestLog{handler: w}
	server := httptest.NewServer(log)
	defer server.Close()
	browser, stop, err := startBrowser(ctx, server.Listener.Addr().String())
	if err != nil {
		return nil, err
	}
	defer stop()
	reading := Reading{}
	for _, page := range site.Pages {
		err := visit(browser, page, time.Minute, chromedp.Evaluate[chromedp.Void](scrollToTheEnd, chromedp.EvalAwaitPromise), chromedp.Func(log.awaitQuiet))
		if err != nil {
			return nil, fmt.Errorf("the live %s: %w", page.URL, err)
		}
		reading[page.URL] = log.take()
	}
	return reading, nil
}

// Each screen is drawn, and the page gets time to be idle, which is when many prefetch.
const scrollToTheEnd = `(async () => {
	for (let top = -1; scrollY > top; scrollBy({top: innerHeight, behavior: "instant"})) {
		top = scrollY;
		for (const wait of [requestAnimationFrame, requestAnimationFrame, requestIdleCallback]) await new Promise(done => wait(done));
	}
})()`

// startBrowser starts a Chromium that reaches nothing but a proxy. It runs only our own pages, so it needs no sandbox.
func startBrowser(ctx context.Context, proxy string) (browser context.Context, stop func(), err error) {
	ctx, stopProcess := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(Chromium()), chromedp.NoSandbox, chromedp.DisableGPU,
		chromedp.ProxyServer(proxy), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	browser, _ = chromedp.NewContext(ctx)
	if err := chromedp.Do(browser); err != nil {
		stopProcess()
		return nil, nil, err
	}
	return browser, stopProcess, nil
}

// visit opens a page with an empty cache, waits for its text, and then takes the further steps.
func visit(browser context.Context, page Page, patience time.Duration, then ...chromedp.Action[chromedp.Void]) error {
	tab, closeTab := chromedp.NewContext(browser, chromedp.WithNewBrowserContext())
	defer closeTab()
	tab, cancel := context.WithTimeout(tab, patience)
	defer cancel()
	if err := chromedp.Do(tab, chromedp.EmulateViewport(1366, 768), chromedp.Navigate(page.URL)); err != nil {
		return err
	}
	shows := chromedp.Evaluate[bool](fmt.Sprintf("document.body.innerText.includes(%q)", page.Text))
	for shown := false; !shown; time.Sleep(50 * time.Millisecond) {
		if shown, _ = chromedp.Run(tab, shows); !shown && tab.Err() != nil {
			return errors.New("it does not show " + page.Text)
		}
	}
	return chromedp.Do(tab, then...)
}

// A requestLog notes the GET requests that its handler answers without an error.
type requestLog struct {
	handler http.Handler
	mu      sync.Mutex
	served  []string
	open    int
	last    time.Time // when a request last ended
}

func (l *requestLog) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	l.mu.Lock()
	l.open++
	l.mu.Unlock()
	answer := httptest.NewRecorder()
	l.handler.ServeHTTP(answer, r)
	maps.Copy(out.Header(), answer.Header())
	out.WriteHeader(answer.Code)
	answer.Body.WriteTo(out)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.open, l.last = l.open-1, time.Now()
	if r.Method == http.MethodGet && answer.Code < http.StatusBadRequest {
		l.served = append(l.served, r.RequestURI)
	}
}

func (l *requestLog) take() (served []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	served, l.served = l.served, nil
	return served
}

func (l *requestLog) awaitQuiet(ctx context.Context, _ *chromedp.Target) error {
	const quiet = 300 * time.Millisecond
	for busy := true; busy && ctx.Err() == nil; {
		time.Sleep(quiet)
		l.mu.Lock()
		busy = l.open > 0 || time.Since(l.last) < quiet
		l.mu.Unlock()
	}
	return ctx.Err()
}
