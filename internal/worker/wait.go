package worker

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// A signal wakes one goroutine. Signals that pile up count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// await returns when s is raised or at a time, where zero means never. It
// reports false if ctx ends first.
func (s signal) await(ctx context.Context, until time.Time) bool {
	select {
	case <-s:
	case <-after(until):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// after delivers at a time, where zero means never.
func after(t time.Time) <-chan time.Time {
	if t.IsZero() {
		return nil
	}
	return time.After(time.Until(t))
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	return signal(nil).await(ctx, time.Now().Add(d))
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// earliest returns the sooner of two times, where zero means never.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// persist repeats attempt until it succeeds, its error is final, or ctx ends.
// The pauses grow and are scattered, so that an outage does not end in a storm.
func persist(ctx context.Context, final func(error) bool, attempt func() error) error {
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := attempt()
		if err == nil || final != nil && final(err) {
			return err
		}
		if !sleep(ctx, pause/2+rand.N(pause)) {
			return ctx.Err()
		}
	}
}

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
