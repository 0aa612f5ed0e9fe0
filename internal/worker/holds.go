package worker

// A Retry-After reaches the crawl's holder in the end of its visit, and the gate from
// there. That way breaks with the loan, the holder or the lease. So the worker that saw
// it also tells the gate itself, through any coordinator, until the ledger has it.

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A call is made when there is news, but no more often than minHoldGap. After
	// holdRetry without an answer the next coordinator is tried as well.
	minHoldGap  = 50 * time.Millisecond
	holdRetry   = 250 * time.Millisecond
	holdTimeout = 2 * time.Second
	// maxHolds bounds the hosts that wait to be told of. Further ones go only the holder's way.
	maxHolds = 4096
)

// holds are the Retry-Afters that the ledger is not known to have. They outlast a lease.
type holds struct {
	news signal

	mu    sync.Mutex
	until map[string]time.Time // by host
}

func newHolds() *holds { return &holds{news: newSignal(), until: map[string]time.Time{}} }

func (h *holds) add(host string, until time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if old, known := h.until[host]; until.After(old) && (known || len(h.until) < maxHolds) {
		h.until[host] = until
		h.news.raise()
	}
}

// untold returns those that are still in force.
func (h *holds) untold() map[string]time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(h.until, func(_ string, until time.Time) bool { return !until.After(now) })
	return maps.Clone(h.until)
}

func (h *holds) forget(told map[string]time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.until, func(host string, until time.Time) bool { return !until.After(told[host]) })
}

// tellHolds passes the holds on until ctx ends.
func (w *Worker) tellHolds(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for w.holds.news.await(ctx, time.Time{}) {
		ch := w.coordinators.choice()
		for untold := w.holds.untold(); len(untold) > 0; untold = w.holds.untold() {
			to, sent := ch, time.Now()
			calls.Go(func() { w.tellHoldsAt(ctx, to, untold) })
			if !wait.Sleep(ctx, minHoldGap) || !w.holds.news.await(ctx, sent.Add(holdRetry)) {
				return
			}
			ch = w.coordinators.after(ch)
		}
	}
}

func (w *Worker) tellHoldsAt(ctx context.Context, ch *choice, untold map[string]time.Time) {
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	request := &wire.HoldRequest{Holds: make(map[string]int64, len(untold))}
	for host, until := range untold {
		request.Holds[host] = int64(time.Until(until))
	}
	if _, err := w.coordinators.client(ch).Hold(ctx, request); err == nil {
		w.holds.forget(untold)
	}
}
