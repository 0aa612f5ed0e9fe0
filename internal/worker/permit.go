package worker

import (
	"context"
	"sync"
	"time"
)

// A permit is the right to have requests open until some time. Leases and loans
// both give one. Unlike a context, it can be renewed after it has run out.
type permit struct {
	parent context.Context

	mu     sync.Mutex
	until  time.Time
	ctx    context.Context
	cancel context.CancelFunc
	timer  *time.Timer
}

func newPermit(parent context.Context) *permit {
	p := &permit{parent: parent}
	p.ctx, p.cancel = context.WithCancel(parent)
	p.cancel()
	return p
}

// set moves the permit's end, either way. It reports whether the permit had run out.
func (p *permit) set(until time.Time) (lapsed bool) {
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

// left reads the clock rather than trusting the timer, which after a freeze may
// not have fired yet.
func (p *permit) left() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(0, time.Until(p.until))
}

// context returns a context that ends when the permit next runs out.
func (p *permit) context() context.Context {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ctx
}
