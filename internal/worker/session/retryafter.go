package session

// A Retry-After reaches the crawl's holder with the end of its visit, and the gate from
// there. That way breaks with the loan, the holder or the lease. So the worker that saw
// it also tells the gate itself, through any coordinator, until the ledger has it.

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	// A call is made when there is news, but no more often than minForwardGap. After
	// forwardRetry without an answer, the next coordinator is tried as well.
	minForwardGap = 50 * time.Millisecond
	forwardRetry  = 5 * minForwardGap
	// maxRetryAfters bounds the hosts that are waiting to be forwarded. Further ones go only by way of the holder.
	maxRetryAfters = 4096
)

// retryAfters are the Retry-Afters that the ledger is not known to have.
type retryAfters struct {
	news wait.Signal

	mu    sync.Mutex
	until map[string]time.Time // by host
}

// RetryAfter notes that a host has asked to be left alone until some time. It does not block.
func (c *Client) RetryAfter(host string, until time.Time) {
	r := &c.retryAfters
	r.mu.Lock()
	defer r.mu.Unlock()
	old, known := r.until[host]
	if until.After(old) && (known || len(r.until) < maxRetryAfters && !failpoint.On("unsent-retry-after")) {
		r.until[host] = until
		r.news.Raise()
	}
}

// pending returns those that are still in force.
func (r *retryAfters) pending() map[string]time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(r.until, func(_ string, until time.Time) bool { return !until.After(now) })
	return maps.Clone(r.until)
}

func (r *retryAfters) forget(recorded map[string]time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.until, func(host string, until time.Time) bool { return !until.After(recorded[host]) })
}

// ForwardRetryAfters passes on what RetryAfter is told, until ctx ends. It needs no lease.
func (c *Client) ForwardRetryAfters(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	r := &c.retryAfters
	for r.news.Await(ctx, time.Time{}) {
		for ch := c.chosen(); ; ch++ {
			pending, sent, to := r.pending(), time.Now(), c.ledger(ch)
			if len(pending) == 0 {
				break
			}
			calls.Go(func() { r.forward(ctx, to, pending) })
			if !wait.Sleep(ctx, minForwardGap) || !r.news.Await(ctx, sent.Add(forwardRetry)) {
				return
			}
		}
	}
}

func (r *retryAfters) forward(ctx context.Context, to rpc.LedgerClient, pending map[string]time.Time) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &wire.HoldRequest{Holds: make(map[string]int64, len(pending))}
	for host, until := range pending {
		request.Holds[host] = int64(time.Until(until))
	}
	if _, err := to.Hold(ctx, request); err == nil || failpoint.On("unrepeated-retry-after") {
		r.forget(pending)
	}
}
