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
	// A call is made when there is news, but no more often than minEmbargoGap. After
	// embargoRetry without an answer the next coordinator is tried as well.
	minEmbargoGap  = 50 * time.Millisecond
	embargoRetry   = 250 * time.Millisecond
	embargoTimeout = 2 * time.Second
	// maxEmbargoes bounds the hosts that wait to be told of. Further ones go only the holder's way.
	maxEmbargoes = 4096
)

// embargoes are the Retry-Afters that the ledger is not known to have. They outlast a lease.
type embargoes struct {
	news signal

	mu    sync.Mutex
	until map[string]time.Time // by host
}

func newEmbargoes() *embargoes { return &embargoes{news: newSignal(), until: map[string]time.Time{}} }

func (e *embargoes) add(host string, until time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if old, known := e.until[host]; until.After(old) && (known || len(e.until) < maxEmbargoes) {
		e.until[host] = until
		e.news.raise()
	}
}

// untold returns those that are still in force.
func (e *embargoes) untold() map[string]time.Time {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(e.until, func(_ string, until time.Time) bool { return !until.After(now) })
	return maps.Clone(e.until)
}

func (e *embargoes) forget(told map[string]time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.until, func(host string, until time.Time) bool { return !until.After(told[host]) })
}

// tellEmbargoes passes the embargoes on until ctx ends.
func (w *Worker) tellEmbargoes(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for w.embargoes.news.await(ctx, time.Time{}) {
		ch := w.coordinators.choice()
		for untold := w.embargoes.untold(); len(untold) > 0; untold = w.embargoes.untold() {
			to, sent := ch, time.Now()
			calls.Go(func() { w.tellEmbargoesAt(ctx, to, untold) })
			if !wait.Sleep(ctx, minEmbargoGap) || !w.embargoes.news.await(ctx, sent.Add(embargoRetry)) {
				return
			}
			ch = w.coordinators.after(ch)
		}
	}
}

func (w *Worker) tellEmbargoesAt(ctx context.Context, ch *choice, untold map[string]time.Time) {
	ctx, cancel := context.WithTimeout(ctx, embargoTimeout)
	defer cancel()
	request := &wire.HoldRequest{Holds: make(map[string]int64, len(untold))}
	for host, until := range untold {
		request.Holds[host] = int64(time.Until(until))
	}
	if _, err := w.coordinators.client(ch).Hold(ctx, request); err == nil {
		w.embargoes.forget(untold)
	}
}
