package session

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A Permit is the right to have requests open until some time. A lease gives one, and so
// does a loan from another worker. Unlike a context, it can be renewed after it has run out.
type Permit struct {
	parent context.Context

	mu     sync.Mutex
	until  time.Time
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

// Set moves the permit's end, either way. It reports whether the permit had run out.
func (p *Permit) Set(until time.Time) (lapsed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lapsed = p.timer == nil || !p.timer.Stop() || !time.Now().Before(p.until)
	if lapsed {
		p.cancel()
		p.ctx, p.cancel = context.WithCancel(p.parent)
	}
	p.until = until
	p.timer = time.AfterFunc(time.Until(until), p.cancel)
	return lapsed
}

// Revoke makes the permit run out now.
func (p *Permit) Revoke() { p.Set(time.Time{}) }

// Left returns how long the permit still lasts. It reads the clock rather than trusting
// the timer, which may not have fired yet if the process was frozen.
func (p *Permit) Left() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(0, time.Until(p.until))
}

// Valid reports whether a request may be open now.
func (p *Permit) Valid() bool { return p.Left() > 0 }

// MayBegin reports whether a request may begin now.
func (p *Permit) MayBegin() bool { return p.Left() > timing.StaleFor }

// Context returns a context that ends when the permit next runs out.
func (p *Permit) Context() context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ctx
}
