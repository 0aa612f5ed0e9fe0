package browser

// Most of a render's CPU would go into a new process, and into compiling the site's scripts once more. So a
// crawl's next page gets the window of its last, with nothing left in it but those scripts. No other crawl's does.

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/storage"
	"github.com/chromedp/cdproto/target"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const width, height = crawl.WindowWidth, crawl.WindowHeight

// headStart is how far a window's clock runs before its first page. Chromium draws no frame while that clock is behind real time,
// so without it a page that has waited for its crawl would have to catch up, and its timers would fire.
// The clock begins that long before the capture, since Intl, Temporal and web workers read the date from it.
const headStart = 24 * time.Hour

// A window has a browser context, which shares no cookies, storage, cache or process with any other.
type window struct {
	crawl, site string
	context     cdp.BrowserContextID
	session     target.SessionID
	frame       cdp.FrameID

	began   time.Time     // zero until it has had a page
	given   time.Duration // to its clock
	framing atomic.Bool   // It has yet to finish a frame.

	script page.ScriptIdentifier // that runs before the present page's own
}

// open gives the render a blank window.
func (t *tab) open() {
	site := weburl.Origin(t.page.URL) // Another would get a new process, whose clock has no head start.
	if warm := t.warm; warm != nil {
		if t.warm, t.window = nil, warm; warm.crawl == t.page.Crawl && warm.site == site || warm.began.IsZero() {
			t.crawl, t.site = t.page.Crawl, site
			t.tools.listen(t.onEvent)
			return
		}
		t.dispose()
	}
	t.window = &window{crawl: t.page.Crawl, site: site}
	t.context = do(t, "", target.CreateBrowserContext, target.CreateBrowserContextParams{}).BrowserContextID
	do(t, "", browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "deny", BrowserContextID: t.context})
	blank := target.CreateTargetParams{URL: "about:blank", BrowserContextID: t.context, EnableBeginFrameControl: new(true)}
	id := do(t, "", target.CreateTarget, blank).TargetID
	t.frame, t.session = cdp.FrameID(id), do(t, "", target.AttachToTarget, target.AttachToTargetParams{TargetID: id, Flatten: new(true)}).SessionID
	t.tools.listen(t.onEvent)
}

// prepare makes a blank window ready for the page.
func (t *tab) prepare() {
	second := t.page.Captured.Unix()
	if !t.began.IsZero() && strings.Contains(t.page.URL, "#") { // or the last page might only be scrolled
		do(t, t.session, page.Navigate, page.NavigateParams{URL: "about:blank", TransitionType: "link"})
		t.advance(time.Millisecond)
	}
	if t.began.IsZero() {
		t.began = time.Now()
		do(t, t.session, page.Enable, page.EnableParams{})
		do(t, t.session, log.Enable, cdp.Empty{})
		do(t, t.session, emulation.SetDeviceMetricsOverride, emulation.SetDeviceMetricsOverrideParams{Width: width, Height: height, DeviceScaleFactor: 1})
		do(t, t.session, emulation.SetHardwareConcurrencyOverride, emulation.SetHardwareConcurrencyOverrideParams{HardwareConcurrency: 4})
		do(t, t.session, emulation.SetVirtualTimePolicy, emulation.SetVirtualTimePolicyParams{Policy: "pause", InitialVirtualTime: cdp.TimeSinceEpoch(t.page.Captured.Add(-headStart).Unix())})
		t.advance(headStart)
		t.given = 0
	} else if behind := time.Since(t.began) - t.given; behind > 0 { // See draw.
		t.advance(behind.Truncate(time.Second) + time.Second)
	}
	do(t, t.session, emulation.SetUserAgentOverride, emulation.SetUserAgentOverrideParams{UserAgent: t.page.UserAgent})
	additions := listsScript + "," + scrollScript + ","
	if t.page.isClicked() {
		additions += controlsScript + "," + formsScript + ","
	}
	if t.page.isClicked() || t.page.Posts != "" || t.page.Receipts {
		additions += decoyScript + "," + tripwireScript
	}
	source := forgetLastPage + t.page.sessionScript() + fmt.Sprintf("{ const { %s } = window; (%s)(%d, %s) }", builtIns, pageScript, second, additions)
	t.script = do(t, t.session, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: source}).Identifier
}

// builtIns keep their meaning in our scripts, although a page may have its own Map, URL or stop.
const builtIns = `Boolean, CSS, Element, Event, HTMLAnchorElement, HTMLElement, Map, MouseEvent, Number, Object, PointerEvent, Promise, Proxy, Reflect,
	Math, MutationObserver, Set, String, URL, WeakMap, WeakSet, getComputedStyle, performance, removeEventListener, stop`

// forgetLastPage clears what belongs to a window, and not to its context.
const forgetLastPage = `try { if (window === top && navigation.activation?.navigationType !== "reload") name = "", sessionStorage.clear() } catch {};`

// noteDocument remembers an origin that may store something.
func (t *tab) noteDocument(q request) {
	if url, err := weburl.Normalize(q.Request.URL); q.ResourceType == "Document" && err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.origins == nil {
			t.origins = map[string]bool{}
		}
		t.origins[weburl.Origin(url)] = true
	}
}

// clear ends the page, and reports whether nothing of it is left.
func (t *tab) clear() bool {
	do(t, t.session, page.RemoveScriptToEvaluateOnNewDocument, page.RemoveScriptToEvaluateOnNewDocumentParams{Identifier: t.script})
	t.leaving.Store(true)
	defer t.leaving.Store(false)
	ended := false
	t.evaluate("__fairshare.end()", &ended)
	t.advance(time.Millisecond)
	ended = t.await(t.idle) && ended
	t.mu.Lock()
	origins := slices.Collect(maps.Keys(t.origins))
	t.mu.Unlock()
	for _, origin := range origins {
		do(t, t.session, storage.ClearDataForOrigin, storage.ClearDataForOriginParams{Origin: origin, StorageTypes: "local_storage,indexeddb,cache_storage,service_workers,file_systems"})
	}
	do(t, "", storage.ClearCookies, storage.ClearCookiesParams{BrowserContextID: t.context})
	return ended && !slices.ContainsFunc(do(t, "", target.GetTargets, target.GetTargetsParams{}).TargetInfos, func(other *target.Info) bool {
		return other.BrowserContextID == t.context && strings.Contains(other.Type, "worker") // Some workers outlive their page.
	})
}

// putAway keeps the window for the crawl's next page, if that is safe. One that was only a trial is kept for any.
func (t *tab) putAway() {
	if t.requests.archive == nil || t.crawl != "" && !t.framing.Load() && !t.hasUsed(0.5) && t.clear() {
		t.warm = t.window
	} else {
		t.dispose()
	}
}

func (t *tab) dispose() {
	do(t, "", target.DisposeBrowserContext, target.DisposeBrowserContextParams{BrowserContextID: t.context})
}
