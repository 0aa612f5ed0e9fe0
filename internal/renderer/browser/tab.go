package browser

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/chromedp/cdproto"
	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/fetch"
	"github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/cdproto/target"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	maxScreens = 50
	maxEvents  = 10_000 // requests and dialogs
	maxEnded   = 1000   // frames of earlier renders that are remembered

	stepTime = 500 * time.Millisecond // on the page's clock
	maxSteps = 10                     // for one screen

	poll = 5 * time.Millisecond // between looks at the browser
)

//go:embed page.js
var pageScript string

// A tab is one render. After the first failure, which is the cause of ctx, its steps do nothing.
type tab struct {
	*Browser
	ctx      context.Context
	stop     context.CancelCauseFunc
	page     Page
	requests *requests

	context cdp.BrowserContextID
	session target.SessionID
	frame   cdp.FrameID
	askers  map[cdp.FrameID]bool // the frames and workers that have made requests

	began   time.Time
	given   time.Duration // to the page's clock
	expired chan struct{} // The page has used what it was given.

	cpuBefore time.Duration
	cpu       atomic.Int64 // used since
	spare     func() bool  // keeps the jail from being killed when ctx ends

	events, heard atomic.Int64 // The second counts the bytes of all events, which their tasks may keep.

	mu     sync.Mutex
	closed bool
	tasks  sync.WaitGroup
}

func newTab(ctx context.Context, b *Browser, p Page, archive Archive) *tab {
	t := &tab{Browser: b, page: p, askers: map[cdp.FrameID]bool{}, began: time.Now(), expired: make(chan struct{}, 1)}
	t.ctx, t.stop = context.WithCancelCause(ctx)
	t.requests = newRequests(p, archive, t.stop)
	t.cpuBefore, _ = b.jail.usage()
	t.spare = context.AfterFunc(t.ctx, b.jail.kill)
	t.tasks.Go(t.watch)
	return t
}

// do runs a command, and fails the render if that fails.
func do[P, R any](t *tab, session target.SessionID, command cdp.Command[P, R], params P) (result R) {
	if err := t.tools.call(t.ctx, session, command.Method, params, &result); err != nil {
		t.fail(err.Error())
	}
	return result
}

func (t *tab) fail(why string) { t.stop(fmt.Errorf("%w: %s", ErrPage, why)) }

// watch ends a render that goes beyond its bounds.
func (t *tab) watch() {
	const tick = 10 * poll
	// Ticks are counted, so that time in which the whole machine stood still is not held against the page.
	for spent := time.Duration(0); wait.Sleep(t.ctx, tick); {
		if t.requests.reading.Load() == 0 {
			spent += tick
		}
		switch cpu, memory := t.measure(); {
		case cpu > t.config.CPU:
			t.fail(fmt.Sprintf("it used more than %v of CPU", t.config.CPU))
		case memory > t.config.MemoryBytes:
			t.fail(fmt.Sprintf("it used more than %d MiB of memory", t.config.MemoryBytes>>20))
		case spent > t.config.Time:
			t.fail(fmt.Sprintf("it took more than %v", t.config.Time))
		}
	}
}

func (t *tab) measure() (cpu time.Duration, memoryBytes int64) {
	cpu, memoryBytes = t.jail.usage()
	cpu = max(cpu-t.cpuBefore, time.Duration(t.cpu.Load())) // A jail that has died shows nothing.
	t.cpu.Store(int64(cpu))
	return cpu, memoryBytes
}

// intercept has the browser ask us for whatever any page, frame or worker requests, until the render ends.
func (t *tab) intercept() { do(t, "", fetch.Enable, fetch.EnableParams{}) }

// open makes a blank tab, in a browser context that shares no cookies, storage, cache or process with any other.
func (t *tab) open() {
	t.context = do(t, "", target.CreateBrowserContext, target.CreateBrowserContextParams{}).BrowserContextID
	do(t, "", browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "deny", BrowserContextID: t.context})
	id := do(t, "", target.CreateTarget, target.CreateTargetParams{URL: "about:blank", BrowserContextID: t.context}).TargetID
	t.frame, t.session = cdp.FrameID(id), do(t, "", target.AttachToTarget, target.AttachToTargetParams{TargetID: id, Flatten: new(true)}).SessionID
	t.tools.listen(t.onEvent)
}

// close ends the render, and returns why it failed. If it did, the jail is dead or dying.
func (t *tab) close() error {
	do(t, "", target.DisposeBrowserContext, target.DisposeBrowserContextParams{BrowserContextID: t.context})
	// Requests of the page may still be on their way. They belong to this interception, so the next render hears none of them.
	do(t, "", fetch.Disable, cdp.Empty{})
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.measure()
	var err error
	if !t.spare() {
		err = context.Cause(t.ctx)
	}
	t.stop(nil)
	t.tasks.Wait()
	t.tools.listen(nil)
	t.askers[t.frame] = true
	delete(t.askers, "")
	t.ended = slices.AppendSeq(t.ended[max(0, len(t.ended)-maxEnded):], maps.Keys(t.askers))
	return err
}

var failedSocket = regexp.MustCompile(`^WebSocket connection to '([^']*)'`)

func (t *tab) onEvent(event *cdproto.Message) {
	if t.heard.Add(int64(len(event.Params))) > maxHeardBytes {
		t.fail(fmt.Sprintf("its requests and messages had more than %d MiB", maxHeardBytes>>20))
		return
	}
	switch string(event.Method) {
	case fetch.RequestPaused.Method:
		var request request
		if json.Unmarshal(event.Params, &request) == nil && !slices.Contains(t.ended, request.FrameID) {
			t.askers[request.FrameID] = true
			// Requests are counted in their order, so that each round cuts off the same ones.
			t.react(t.requests.admit(t.ctx, request, request.FrameID == t.frame, t.tools))
		}
	case page.JavascriptDialogOpening.Method:
		t.react(func() {
			t.tools.call(t.ctx, t.session, page.HandleJavaScriptDialog.Method, page.HandleJavaScriptDialogParams{Accept: true}, nil)
		})
	case log.EntryAdded.Method: // WebSockets are not intercepted. They fail, which Chromium logs.
		var logged struct{ Entry struct{ Text string } }
		json.Unmarshal(event.Params, &logged)
		if match := failedSocket.FindStringSubmatch(logged.Entry.Text); match != nil {
			t.requests.cannotCapture("WebSocket", match[1])
		}
	case emulation.VirtualTimeBudgetExpired.Method:
		select {
		case t.expired <- struct{}{}:
		default:
		}
	case "Inspector.targetCrashed":
		if event.SessionID == t.session {
			t.fail("it crashed")
		}
	}
}

// react runs a task that an event calls for.
func (t *tab) react(task func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.events.Add(1) > maxEvents {
		t.fail(fmt.Sprintf("it made more than %d requests or dialogs", maxEvents))
	} else if !t.closed {
		t.tasks.Go(task)
	}
}

// load runs the page, and scrolls it.
func (t *tab) load() {
	second := t.page.Captured.Unix()
	do(t, t.session, page.Enable, page.EnableParams{})
	do(t, t.session, log.Enable, cdp.Empty{})
	do(t, t.session, emulation.SetUserAgentOverride, emulation.SetUserAgentOverrideParams{UserAgent: t.page.UserAgent})
	do(t, t.session, emulation.SetDeviceMetricsOverride, emulation.SetDeviceMetricsOverrideParams{Width: 1280, Height: 800, DeviceScaleFactor: 1})
	do(t, t.session, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: fmt.Sprintf("(%s)(%d)", pageScript, second)})
	do(t, t.session, emulation.SetVirtualTimePolicy, emulation.SetVirtualTimePolicyParams{Policy: "pause", InitialVirtualTime: cdp.TimeSinceEpoch(second)})
	if do(t, t.session, page.Navigate, page.NavigateParams{URL: t.page.URL}).ErrorText != "" {
		return
	}
	t.advance(stepTime)
	t.await(t.idle)
	t.run(stepTime, 2*stepTime, 8*stepTime)
	screens := 0
	for moved := true; screens < maxScreens && t.mayGoOn(); screens++ {
		if t.evaluate("__fairshare.scroll()", &moved); !moved {
			break
		}
		t.run(stepTime)
	}
	if screens > 0 {
		t.run(4 * stepTime)
	}
}

// mayGoOn is false early enough that a page which is merely heavy still gives up its links.
func (t *tab) mayGoOn() bool {
	return t.ctx.Err() == nil && time.Duration(t.cpu.Load()) < t.config.CPU/2
}

// run advances the page's clock by each of the steps, and by a few more while the page asks for new URLs.
// Frames, workers and storage keep to real time, so they get their turn between steps.
func (t *tab) run(steps ...time.Duration) {
	for i := 0; i < len(steps) && t.mayGoOn(); i++ {
		asked := t.requests.distinct()
		t.draw()
		t.await(t.idle)
		t.advance(steps[i])
		t.await(t.idle)
		if t.requests.distinct() > asked && len(steps) < maxSteps {
			steps = append(steps, stepTime)
		}
	}
}

// advance runs the page's clock. It skips to the next timer whenever the page has nothing to do, and stands still during requests.
func (t *tab) advance(budget time.Duration) {
	t.given += budget
	params := emulation.SetVirtualTimePolicyParams{Policy: "pauseIfNetworkFetchesPending", Budget: new(float64(budget.Milliseconds())), MaxVirtualTimeTaskStarvationCount: 100}
	do(t, t.session, emulation.SetVirtualTimePolicy, params)
	for stalled := 0; ; {
		select {
		case <-t.ctx.Done():
			return
		case <-t.expired:
			return
		case <-time.After(4 * poll):
		}
		// A request whose answer the page never reads would stop the clock for good.
		if stalled++; !t.idle() {
			stalled = 0
		} else if stalled == 2 && t.pauseWithBudgetLeft() {
			params.Policy, params.Budget = "advance", nil
			do(t, t.session, emulation.SetVirtualTimePolicy, params)
		}
	}
}

// pauseWithBudgetLeft reports whether the page's clock may be ordered on. After its budget has run out, nothing would
// stop it again. It is paused first, so that the budget cannot run out between our look and that order.
func (t *tab) pauseWithBudgetLeft() bool {
	do(t, t.session, emulation.SetVirtualTimePolicy, emulation.SetVirtualTimePolicyParams{Policy: "pause"})
	t.await(t.idle) // Word that it has run out may still be on its way.
	return len(t.expired) == 0
}

// draw waits for the page to be drawn, which is when lazy content learns that it is in view.
func (t *tab) draw() {
	t.evaluate("__fairshare.draw()", nil)
	t.await(func() bool {
		drawn := true
		if t.evaluate("__fairshare.drawn()", &drawn); !drawn {
			// Frames keep to real time, and there are none while the page's clock is behind that.
			if time.Since(t.began) > t.given {
				t.advance(stepTime)
			}
		}
		return drawn
	})
}

// idle reports whether nothing is on its way, however busy the machine is. It looks twice, since
// work passes between threads meanwhile, and then makes sure that no request lay in the pipe.
func (t *tab) idle() bool {
	events := t.events.Load()
	if t.requests.open.Load() > 0 || t.jail.busy() || t.jail.busy() {
		return false
	}
	do(t, "", browser.GetVersion, cdp.Empty{})
	return t.events.Load() == events
}

// await waits for something that a page may also keep from ever happening. It gives up once that has cost a tenth of the page's CPU or time.
func (t *tab) await(done func() bool) {
	cpu := t.cpu.Load()
	for spent := time.Duration(0); !done() && wait.Sleep(t.ctx, poll); {
		if t.requests.reading.Load() == 0 {
			spent += poll
		}
		if spent > t.config.Time/10 || time.Duration(t.cpu.Load()-cpu) > t.config.CPU/10 {
			return
		}
	}
}

// evaluate leaves value as it is if the script throws.
func (t *tab) evaluate(script string, value any) {
	reply := do(t, t.session, runtime.Evaluate, runtime.EvaluateParams{Expression: script, ReturnByValue: new(true)})
	if reply.Result != nil && reply.ExceptionDetails == nil {
		json.Unmarshal(reply.Result.Value, &value)
	}
}

// harvest finds the links of the page as it now is.
func (t *tab) harvest() {
	var documents [maxVariants]document // The page can forge the answer, so its length must not decide what we allocate.
	t.evaluate("__fairshare.documents()", &documents)
	var selectors string
	t.evaluate("__fairshare.sought()", &selectors)
	t.requests.search(documents[:], selectors)
}
