package worker

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/fetch"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/robots"
	"github.com/harborlight/fairshare/internal/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// crowdedPatience is how long a visit waits for a slot while others of its crawl
// wait too. After that its host may do better on another worker.
const crowdedPatience = 500 * time.Millisecond

// A visit makes the requests of one turn at a host, one after the other.
type visit struct {
	flow  *flow
	lent  *wire.Visit
	terms *partition.Terms

	ctx      context.Context
	abort    context.CancelFunc // also cuts the open request short
	recalled chan struct{}

	claim   *claim
	end     wire.VisitEnd
	lastEnd time.Time
	busy    time.Duration
}

// recall is called under the flow's lock.
func (v *visit) recall() {
	if !isClosed(v.recalled) {
		close(v.recalled)
	}
}

func (v *visit) run() {
	f := v.flow
	defer f.finishWork()
	defer contain(f.source.crashed)
	defer v.finish()
	for i, task := range v.lent.Tasks {
		if i > 0 && !v.prepare(task) || !v.awaitSlot() || !v.try(task) {
			return
		}
	}
}

func (v *visit) finish() {
	v.abort()
	v.flow.forget(v)
	v.flow.tenure.slots.release(v.claim)
	v.end.Visit = v.lent.Id
	if requests := int64(v.end.Tried); requests > 0 {
		v.end.LatencyNs = int64(v.busy) / requests
	}
	if !v.lastEnd.IsZero() {
		v.end.QuietNs = int64(time.Since(v.lastEnd))
	}
	v.flow.source.endVisit(&v.end)
}

// prepare rests, waits for memory, and asks for the slot of the next request.
func (v *visit) prepare(task *wire.Task) bool {
	f, slots := v.flow, v.flow.tenure.slots
	if v.lent.DelayNs > 0 || !f.mayFetch() {
		slots.release(v.claim)
		v.claim = nil
		if !v.wait(nil, time.Until(v.lastEnd.Add(time.Duration(v.lent.DelayNs)))) {
			return false
		}
		for !f.mayFetch() {
			// Room that came just before we asked to be told must not be missed.
			if room := f.awaitRoom(); !f.mayFetch() && (!v.wait(room, crowdedPatience) || !isClosed(room)) {
				return false
			}
		}
	}
	v.claim = slots.swap(v.claim, v, task)
	return true
}

// wait returns when event is closed or after d. It reports false if the visit must stop.
func (v *visit) wait(event <-chan struct{}, d time.Duration) bool {
	if d > 0 && !isClosed(event) {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-event:
		case <-timer.C:
		case <-v.recalled:
		case <-v.ctx.Done():
		}
	}
	return v.ctx.Err() == nil && !isClosed(v.recalled) && v.flow.permit.left() > 0 && v.flow.source.informed()
}

func (v *visit) awaitSlot() bool {
	f := v.flow
	for waited := crowdedPatience; v.wait(v.claim.granted, crowdedPatience); waited += crowdedPatience {
		if isClosed(v.claim.granted) {
			return true
		}
		if f.waiting.Load() > f.reserve()+1 || f.patience > 0 && waited >= f.patience {
			break
		}
	}
	return false
}

// try makes one request, and reports whether the visit may go on.
func (v *visit) try(task *wire.Task) bool {
	f, limits := v.flow, v.terms.Spec.Limits
	plot := f.tenure.disk.Plot(f.crawl)
	request := fetch.Request{
		URL: task.Url, UserAgent: f.userAgent, Referer: task.Via,
		Timeout: limits.FetchTimeout(), MaxBodyBytes: limits.MaxBodyBytes, Disk: plot,
	}
	if task.Robots {
		request.MaxBodyBytes = robots.MaxBytes // the crawl's own limit must not cut rules off
	}
	f.takeover.fetching()
	start := time.Now()
	x, err := f.tenure.fetcher.Do(v.ctx, request)
	v.lastEnd = time.Now()
	if err != nil {
		plot.Release()
	}
	if err != nil && v.ctx.Err() != nil {
		v.end.Aborted = true // our own doing, so it is not a try
		return false
	}
	v.end.Tried++
	v.busy += v.lastEnd.Sub(start)
	if err != nil {
		f.report(failure(task, err))
		return true
	}
	if !deservesRetry(x) {
		f.capture(task, x, v.terms, plot)
		return true
	}
	if v.end.RetryAfterNs = int64(x.RetryAfter()); v.end.RetryAfterNs > 0 {
		f.tenure.embargoes.add(weburl.Host(task.Url), v.lastEnd.Add(time.Duration(v.end.RetryAfterNs)))
	}
	if task.LastTry {
		f.capture(task, x, v.terms, plot)
	} else {
		f.report(&wire.Result{Task: task.Id, Outcome: wire.Outcome_RETRY})
		x.Close()
		plot.Release()
	}
	return v.end.RetryAfterNs == 0
}

// deservesRetry tells a site's passing trouble from its answer. A body that one
// of the crawl's own limits cut short would only be cut short again.
func deservesRetry(x *fetch.Exchange) bool {
	switch x.Status {
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return x.Truncated == fetch.TruncatedDisconnect
}

func failure(task *wire.Task, err error) *wire.Result {
	result := &wire.Result{Task: task.Id, Outcome: wire.Outcome_RETRY, Error: describe(err)}
	switch {
	case errors.Is(err, fetch.ErrRefused):
		result.Outcome = wire.Outcome_REFUSED
	case fetch.OutOfSockets(err):
		result.Outcome = wire.Outcome_UNSENT
	case errors.Is(err, fetch.ErrSpool):
		result.Outcome = wire.Outcome_UNRECORDED
	}
	return result
}

// describe makes an error, which may quote a hostile site, fit for a message.
func describe(err error) string {
	text, _, _ := strings.Cut(err.Error(), "\n")
	return strings.ToValidUTF8(text[:min(len(text), 300)], "?")
}

// contain stops a panic at the crawl whose work caused it. It must be deferred.
func contain(report func(error)) {
	if cause := recover(); cause != nil {
		report(panicError(cause))
	}
}

func panicError(cause any) error { return fmt.Errorf("panic: %v\n%s", cause, debug.Stack()) }
