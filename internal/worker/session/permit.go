package session

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// Leeway is how long requests may go on: until when one may begin, and until when it may be open.
type Leeway struct{ Begin, Open time.Time }

// lastBeginning leaves out the requests that would be cut at once.
func (l Leeway) lastBeginning() time.Time {
	return wait.Earliest(l.Begin, l.Open.Add(-timing.ClockMargin))
}

// MayBegin reports whether a request may begin now.
func (l Leeway) MayBegin() bool { return time.Now().Before(l.lastBeginning()) }

// Left returns for how much longer a request may be open.
func (l Leeway) Left() time.Duration { return max(0, time.Until(l.Open)) }

// A Permit is the right to make requests for some time. A lease gives one, and so
// does a loan from another worker. Unlike a context, it can be renewed after it has run out.
type Permit struct {
	parent context.Context

	mu     sync.Mutex
	leeway Leeway
	ctx    context.Context
	cancel context.CancelFunc
	timer  *time.Timer
}

// NewPermit returns a permit that has run out. Its contexts end with parent, too.
func NewPermit(parent context.Context) *Permit {
	p := &Permit{parent: parent}
	p.ctx, p.cancel = context.WithCancel(parent)
	p.cancel()
	return p
}

// Set moves the permit's ends, either way. It reports whether the permit had run out.
func (p *Permit) Set(l Leeway) (lapsed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.setLocked(l, !p.holdLocked())
}

// renew is Set, but never shortens the permit. It also reports whether requests had ceased to begin.
func (p *Permit) renew(l Leeway) (lapsed, stopped bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stopped = !p.leeway.MayBegin()
	if l.Open.Before(p.leeway.Open) {
		l.Open = p.leeway.Open
	}
	return p.setLocked(l, !p.holdLocked()), stopped
}

// prolong moves those of the permit's ends that have not passed, and never shortens it. It reports whether requests may begin again by that.
func (p *Permit) prolong(l Leeway) (resumed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.holdLocked() {
		p.cancel()
		return false
	}
	if l.Begin.Before(p.leeway.Begin) || !time.Now().Before(p.leeway.Begin) {
		l.Begin = p.leeway.Begin
	}
	if l.Open.Before(p.leeway.Open) {
		l.Open = p.leeway.Open
	}
	stopped := !p.leeway.MayBegin()
	p.setLocked(l, false)
	return stopped && p.leeway.MayBegin()
}

// holdLocked stops the timer, and reports whether that was in time. It reads the clock
// too, since the timer may not have fired yet if the process was frozen.
func (p *Permit) holdLocked() bool {
	return p.timer != nil && p.timer.Stop() && p.leeway.Left() > 0
}

func (p *Permit) setLocked(l Leeway, lapsed bool) bool {
	if lapsed {
		p.cancel()
		p.ctx, p.cancel = context.WithCancel(p.parent)
	}
	p.leeway = l
	p.timer = time.AfterFunc(l.Left(), p.cancel)
	return lapsed
}

// Revoke makes the permit run out now.
func (p *Permit) Revoke() { p.Set(Leeway{}) }

// Leeway returns the permit's ends.
func (p *Permit) Leeway() Leeway {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.leeway
}

// Valid reports whether a request may be open now.
func (p *Permit) Valid() bool { return p.Leeway().Left() > 0 }

// MayBegin reports whether a request may begin now.
func (p *Permit) MayBegin() bool { return p.Leeway().MayBegin() }

// Context returns a context that ends when the permit next runs out.
func (p *Permit) Context() context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ctx
}
