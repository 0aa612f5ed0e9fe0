package pipeline

// A connection that has been used up, or that a page may not use, is replaced shortly before the host's next request (fetch.Redial). Within a visit
// the pipeline knows when that is. Between visits the crawl's table tells it.

import (
	"runtime/pprof"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/worker/crash"
)

// maxRedials bounds the hosts for which a crawl remembers one. A crawl that rests at more is seldom held back by its rests.
const maxRedials = 256

// redials are those that the latest visits have left, by host.
type redials struct {
	mu     sync.Mutex
	byHost lru.Map[string, *plannedRedial]
}

type plannedRedial struct {
	*fetch.Redial
	timer *time.Timer // nil until it has a time
}

func (r *plannedRedial) callOff() {
	if r != nil && r.timer != nil {
		r.timer.Stop()
	}
}

// leaveRedial must be called before the visit's end is reported.
func (p *Pipeline) leaveRedial(v *visit) {
	r := v.series.Redial()
	if r == nil || v.end.Failure != nil || p.opts.Borrowed { // A borrower is not told of further turns.
		return
	}
	if r.IsKept() && !v.pagesComeFirst() {
		return
	}
	host := weburl.Host(v.lent.Tasks[0].Url)
	p.redials.mu.Lock()
	defer p.redials.mu.Unlock()
	all := &p.redials.byHost
	all.Delete(host).callOff()
	if all.Put(strings.Clone(host), &plannedRedial{Redial: r}); all.Len() > maxRedials {
		oldest, _ := all.Oldest()
		all.Delete(oldest).callOff()
	}
}

// ExpectTurn is for gate.Table.Announce.
func (p *Pipeline) ExpectTurn(host string, turn gate.Announcement) {
	p.redials.mu.Lock()
	defer p.redials.mu.Unlock()
	r := p.redials.byHost.Get(host)
	if r.callOff(); r == nil || turn.At.IsZero() {
		return
	}
	if !r.IsKept() || turn.BeginsWithPage {
		r.timer = p.redialFor(r.Redial, turn.At)
	}
}

// forgetRedial is for a host whose next visit has begun, and so has a connection of its own.
func (p *Pipeline) forgetRedial(v *visit) {
	p.redials.mu.Lock()
	defer p.redials.mu.Unlock()
	p.redials.byHost.Delete(weburl.Host(v.lent.Tasks[0].Url)).callOff()
}

// redialFor has a connection ready for a request that is due then.
func (p *Pipeline) redialFor(r *fetch.Redial, due time.Time) *time.Timer {
	return time.AfterFunc(max(time.Until(due)-r.Lead(), time.Nanosecond), func() { // For the nanosecond, see newSlots.
		pprof.SetGoroutineLabels(p.ctx)
		defer crash.Recover(p.opts.Sink.Crashed)
		if p.ctx.Err() == nil && p.opts.MayRequest() {
			r.Dial(p.ctx, due)
		}
	})
}
