package browser

// This file lets a page run. Its clock is virtual, and its frames are drawn when we say so.

import (
	"errors"
	"fmt"
	"time"

	"github.com/chromedp/cdproto"
	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/emulation"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

// run advances the page's clock by each of the steps, and by a few more while the page asks for new URLs or computes.
// Frames, workers and storage keep to real time, so they get their turn between steps.
func (t *tab) run(steps ...time.Duration) {
	for i := 0; i < len(steps) && t.mayGoOn(); i++ {
		asked := t.requests.distinct()
		t.draw()
		t.advance(steps[i])
		if rests := t.await(t.idle); !rests && i == len(steps)-1 || t.requests.distinct() > asked && len(steps) < maxSteps {
			steps = append(steps, stepTime)
		}
	}
}

// advance runs the page's clock. It skips to the next timer whenever the page has nothing to do, and stands still during requests.
func (t *tab) advance(budget time.Duration) {
	t.given += budget
	defer t.requests.locked(func() { t.requests.ran += budget })
	params := emulation.SetVirtualTimePolicyParams{Policy: "pauseIfNetworkFetchesPending", Budget: new(float64(budget.Milliseconds())), MaxVirtualTimeTaskStarvationCount: 100}
	if t.requests.holdsAny() {
		params.Policy = "advance"
	}
	do(t, t.session, emulation.SetVirtualTimePolicy, params)
	for stalled := 0; ; {
		select {
		case <-t.ctx.Done():
			return
		case <-t.expired:
			return
		case <-time.After(5 * poll):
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

// draw lays the page out, which is when lazy content learns that it is in view.
func (t *tab) draw() {
	needed := true // The page cannot tell whether one of its frames has changed.
	if t.evaluate(fmt.Sprintf("__fairshare.draw(%t)", t.navigations.Load() > 0), &needed); !needed {
		return
	}
	t.await(func() bool {
		drawn := true
		t.beginFrame()
		if t.evaluate("__fairshare.drawn()", &drawn); !drawn && time.Since(t.began) > t.given {
			t.advance(stepTime) // There are no frames while the page's clock is behind real time.
		}
		return drawn
	})
}

// beginFrame has the headless shell run a frame at once, without painting it. The full Chromium
// cannot, and paints sixty a second.
func (t *tab) beginFrame() {
	if t.paints.Load() || !t.framing.CompareAndSwap(false, true) {
		return
	}
	w, ended := t.window, make(chan struct{})
	t.tasks.Go(func() {
		defer close(ended)
		err := t.tools.call(t.ctx, w.session, "HeadlessExperimental.beginFrame", map[string]bool{"noDisplayUpdates": true}, nil)
		if refusal, ok := errors.AsType[*cdproto.Error](err); ok && refusal.Code == unknownMethod {
			t.paints.Store(true)
		}
		w.framing.Store(t.ctx.Err() != nil)
	})
	select {
	case <-ended:
	case <-time.After(50 * poll): // A frame may wait for the page's clock.
	}
}

const unknownMethod = -32601 // in JSON-RPC

// idle reports whether nothing is on its way, however busy the machine is. It looks twice, since
// work passes between threads meanwhile, and then makes sure that no request lay in the pipe.
func (t *tab) idle() bool {
	t.requests.unlessStill(func() {})
	t.countBatches() // A page may go from batch to batch, and never be idle.
	return t.requests.open.Load() == 0 && t.rests() && t.requests.open.Load() == 0
}

// rests is idle, but for the requests that we have yet to answer.
func (t *tab) rests() bool {
	events := t.events.Load()
	for range 2 {
		if t.jail.busy() {
			return false
		}
	}
	do(t, "", browser.GetVersion, cdp.Empty{})
	return t.events.Load() == events
}

// await waits for something that a page may also keep from ever happening. It gives up once that has cost a tenth of the page's CPU or time.
func (t *tab) await(done func() bool) (happened bool) {
	cpu := t.cpu.Load()
	for spent, pause := time.Duration(0), poll; !done() && wait.Sleep(t.ctx, pause); pause = min(2*pause, 4*poll) {
		if t.requests.reading.Load() == 0 {
			spent += pause
		}
		if spent > t.config.Time/10 || time.Duration(t.cpu.Load()-cpu) > t.config.CPU/10 {
			return false
		}
	}
	return true
}
