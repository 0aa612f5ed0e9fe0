package kv

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// pollInterval is the least time between barriers for which only polls wait. A round of
	// raft costs all members together about as much CPU as a page, however few reads it serves.
	pollInterval = 20 * time.Millisecond
	// quorumPatience is how long readers wait for a quorum, which is enough for an election.
	// After that they fail at once, until the quorum is back.
	quorumPatience = 1500 * time.Millisecond
)

var errNoQuorum = fmt.Errorf("%w: no quorum", ErrUnavailable)

// A barrier is one linearizable read, shared by all who asked before it began.
type barrier struct {
	done chan struct{}
	err  error
}

// barriers runs one barrier at a time, and knows from them whether there is a quorum.
type barriers struct {
	urgent wait.Signal // someone waits for the next barrier
	polled wait.Signal // someone waits for it who is in no hurry

	mu      sync.Mutex
	next    *barrier
	passed  time.Time // when the last one that passed began
	failing time.Time // since when none has passed; zero if the last one did
}

func newBarriers() *barriers {
	return &barriers{
		urgent: wait.NewSignal(), polled: wait.NewSignal(),
		next: &barrier{done: make(chan struct{})}, failing: time.Now(),
	}
}

// A Poll is one request that changes nothing. Its barriers may wait a little longer, so that more requests share each one.
type Poll struct {
	// Hurried is for a request that others of its client wait for, one after another. It does not wait longer.
	Hurried bool
	synced  atomic.Bool
}

// SkipNextSync spares a poll that has just passed a barrier its next one. The answer is
// still linearizable, because that barrier began after the request did.
func (p *Poll) SkipNextSync() { p.synced.Store(true) }

// CheckQuorum fails if barriers have been failing for a while.
func (b *barriers) CheckQuorum() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.failing.IsZero() && time.Since(b.failing) >= quorumPatience {
		return errNoQuorum
	}
	return nil
}

// SyncedSince reports whether the mirror is known to include every write that was acknowledged before t.
func (b *barriers) SyncedSince(t time.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.passed.After(t)
}

// Sync waits until the mirror includes every write that was acknowledged before the call.
func (b *barriers) Sync(ctx context.Context) error { return b.await(ctx, b.urgent) }

// SyncFor waits until the mirror includes every write that was acknowledged before a poll began. Without a poll it is Sync.
func (b *barriers) SyncFor(ctx context.Context, p *Poll) error {
	switch {
	case p != nil && p.synced.Swap(false):
		return nil
	case p == nil || p.Hurried:
		return b.Sync(ctx)
	}
	return b.await(ctx, b.polled)
}

func (b *barriers) await(ctx context.Context, ask wait.Signal) error {
	timeout := time.NewTimer(quorumPatience)
	defer timeout.Stop()
	for {
		if err := b.CheckQuorum(); err != nil {
			return err
		}
		b.mu.Lock()
		next := b.next
		b.mu.Unlock()
		ask.Raise()
		select {
		case <-next.done:
			if next.err == nil {
				return nil
			}
		case <-timeout.C:
			return errNoQuorum
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// run passes a barrier whenever someone asks. After a failure it tries again
// unasked, so that it notices when the quorum is back.
func (b *barriers) run(ctx context.Context, catchUp func(context.Context) error) {
	for ctx.Err() == nil {
		due := time.Now().Add(pollInterval)
		for !b.pass(ctx, catchUp) && wait.Sleep(ctx, RetryPause) {
		}
		select {
		case <-b.urgent:
		case <-b.polled:
			b.urgent.Await(ctx, due)
		case <-ctx.Done():
		}
	}
}

func (b *barriers) pass(ctx context.Context, catchUp func(context.Context) error) bool {
	b.mu.Lock()
	current := b.next
	b.next = &barrier{done: make(chan struct{})}
	// Whoever has asked so far waits for the current barrier, or for one that has passed.
	b.urgent.Lower()
	b.polled.Lower()
	b.mu.Unlock()
	defer close(current.done)

	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	current.err = catchUp(ctx)

	b.mu.Lock()
	defer b.mu.Unlock()
	if current.err == nil {
		b.passed, b.failing = began, time.Time{}
	} else if b.failing.IsZero() {
		b.failing = began
	}
	return current.err == nil
}
