package wait

import (
	"context"
	"sync"
	"time"
)

// A Signal wakes one goroutine. Signals that are raised before it looks count as one.
type Signal chan struct{}

// NewSignal returns a signal that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Lower forgets that s was raised.
func (s Signal) Lower() {
	select {
	case <-s:
	default:
	}
}

// Await returns when s is raised or the time has come. It reports whether ctx is still live.
func (s Signal) Await(ctx context.Context, until time.Time) bool {
	select {
	case <-s:
	case <-Until(until):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// A Broadcast wakes everyone who waits for something to change. The zero value is ready for concurrent use.
type Broadcast struct {
	mu   sync.Mutex
	next chan struct{} // nil while nobody waits
}

// Next returns a channel that the next Fire closes. Take it before looking at
// what may change, or under the lock that guards that, and no change is missed.
func (b *Broadcast) Next() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

// Fire never blocks.
func (b *Broadcast) Fire() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}

// Closed reports, without waiting, whether c has been closed.
func Closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
