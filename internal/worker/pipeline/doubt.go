package pipeline

// A response that may be another request's (fetch.Doubt) is processed like any other, but its page waits here for the verdict.

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
)

// deliveryWait is how long a visit waits at its end for the deliveries that the next one needs.
// It outlasts the wait for a site that is slow to hang up.
const deliveryWait = 15 * time.Second

// deliverIfItStands does not wait. The caller says whether it has heard the verdict already.
func (p *Pipeline) deliverIfItStands(r *response, page Page, judged bool) {
	if r.Doubt == nil || judged {
		defer r.noteProcessed()
		p.deliver(page)
		return
	}
	page = p.charged(page)
	p.work.Add(1)
	r.Doubt.Then(func(stands bool) {
		defer p.finishWork()
		p.submitInOrder(func() {
			defer r.noteProcessed()
			if !stands {
				page.RecordsCharge.Release()
				page.LinksCharge.Release()
				page = p.charged(Page{Result: r.askedAgain()})
			}
			if p.ctx.Err() == nil {
				p.opts.Sink.Deliver(page)
			}
		})
	})
}

// verdicts are the deliveries that are due. They keep their order, or an older cookie could replace a newer one.
type verdicts struct {
	turn sync.Mutex // held during one
	mu   sync.Mutex
	due  []func()
}

func (v *verdicts) add(deliver func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.due = append(v.due, deliver)
}

func (v *verdicts) runOldest() {
	v.turn.Lock()
	defer v.turn.Unlock()
	v.mu.Lock()
	deliver := v.due[0]
	v.due[0], v.due = nil, v.due[1:]
	v.mu.Unlock()
	deliver()
}

func (p *Pipeline) submitInOrder(deliver func()) {
	p.verdicts.add(deliver)
	p.submit(0, p.verdicts.runOldest)
}

func (r *response) awaitVerdict() (stands bool) {
	if r.Doubt == nil {
		return true
	}
	verdict := make(chan bool, 1)
	r.Doubt.Then(func(stands bool) { verdict <- stands })
	return <-verdict
}

func (r *response) askedAgain() *wire.Result {
	return &wire.Result{Task: r.task.Id, Outcome: wire.Outcome_ASK_AGAIN, Details: r.task.Details}
}

func (r *response) noteProcessed() {
	if r.processed != nil {
		close(r.processed)
	}
}

// noteHeld has the visit's end wait for a response in doubt if the next visit depends on it: its cookies
// may replace those that other URLs are sent with, or it takes much of what max_bytes has left.
func (v *visit) noteHeld(r *response) {
	v.fetchedBytes += r.Size() + recordBytes
	if r.Doubt != nil {
		v.doubted = append(v.doubted, doubtedTask{r.task, r.Doubt})
	}
	setsCookies := len(r.cookies) > 0 && (v.terms.Spec.SharesCookies() || len(v.renewed) > 0)
	if r.Doubt != nil && (setsCookies || v.lent.ByteRoom > 0 && v.fetchedBytes >= v.lent.ByteRoom/16) {
		r.processed = make(chan struct{})
		v.awaited = append(v.awaited, r.processed)
	}
}

// recordBytes is about what a response's records add to it.
const recordBytes = 1 << 10

// hasFilledRoom reports whether the pages that are held may have reached max_bytes, which the holder cannot know yet.
func (v *visit) hasFilledRoom() bool {
	return len(v.awaited) > 0 && v.lent.ByteRoom > 0 && v.fetchedBytes >= v.lent.ByteRoom
}

// endsDoubtEarly is true while the crawl's memory is short, since pages in doubt cannot be stored. Responses that
// wait for the CPU count too: without them a busy worker's connections get longer, and a site's fault swaps more answers (journal 310).
func (p *Pipeline) endsDoubtEarly() bool {
	return p.ShouldFlush() || p.memory.NearLimit(0) || !p.HasMemory()
}

func (p *Pipeline) endSeries(v *visit) {
	if v.series.IsOpen() || len(v.doubted) > 0 {
		p.swapSlot(v, nil)
	}
	v.series.Settle()
	deadline := time.Now().Add(deliveryWait)
	for _, processed := range v.awaited {
		select { // A recall does not end this wait, as it ends no open request.
		case <-processed:
		case <-time.After(time.Until(deadline)):
		case <-v.ctx.Done():
		}
	}
	for _, d := range v.doubted {
		if d.isOverturned(v.ctx, deadline) {
			v.end.InDoubt = append(v.end.InDoubt, d.task)
		}
	}
}

type doubtedTask struct {
	task  *wire.Task
	doubt *fetch.Doubt
}

// isOverturned reports whether the task's page has stood behind a slow request, and a surplus answer has come since.
func (d doubtedTask) isOverturned(ctx context.Context, deadline time.Time) bool {
	late := d.doubt.LateVerdict()
	if late == nil {
		return false
	}
	verdict := make(chan bool, 1)
	late.Then(func(stands bool) { verdict <- stands })
	select {
	case stands := <-verdict:
		return !stands
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return false
}
