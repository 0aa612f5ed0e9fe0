package ledger

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/wait"
)

// pollPace is the least time between barriers for which only polls wait. A round
// of raft costs all members together about as much CPU as a page, however few it serves.
const pollPace = 20 * time.Millisecond

// A barrier is one linearizable read, shared by all who asked before it began.
type barrier struct {
	done chan struct{}
	err  error
}

type pollKey struct{}

// A poll is one request that only looks.
type poll struct{ covered atomic.Bool }

// Polling marks the context of one request that only looks. Its reads may wait a
// little, to share a barrier with more others. The first after Authenticate needs
// none: that one's began after the request did, so the answer is still linearizable.
func Polling(ctx context.Context) context.Context {
	return context.WithValue(ctx, pollKey{}, new(poll))
}

// coverNextRead is for a caller that has just passed a barrier.
func coverNextRead(ctx context.Context) {
	if p, polling := ctx.Value(pollKey{}).(*poll); polling {
		p.covered.Store(true)
	}
}

// checkQuorum fails if barriers have been failing for a while.
func (m *mirror) checkQuorum() error {
	m.barrierMu.Lock()
	defer m.barrierMu.Unlock()
	if !m.failing.IsZero() && time.Since(m.failing) >= patience {
		return errNoQuorum
	}
	return nil
}

// confirmedSince reports whether the mirror is known to include every write
// that was acknowledged before t.
func (m *mirror) confirmedSince(t time.Time) bool {
	m.barrierMu.Lock()
	defer m.barrierMu.Unlock()
	return m.passed.After(t)
}

// sync waits until the mirror includes every write acknowledged before the call,
// or before the poll that it is part of.
func (m *mirror) sync(ctx context.Context) error {
	switch p, polling := ctx.Value(pollKey{}).(*poll); {
	case !polling:
		return m.awaitBarrier(ctx, m.wanted)
	case p.covered.Swap(false):
		return nil
	}
	return m.awaitBarrier(ctx, m.polled)
}

func (m *mirror) awaitBarrier(ctx context.Context, ask chan<- struct{}) error {
	timeout := time.NewTimer(patience)
	defer timeout.Stop()
	for {
		if err := m.checkQuorum(); err != nil {
			return err
		}
		m.barrierMu.Lock()
		b := m.next
		m.barrierMu.Unlock()
		select {
		case ask <- struct{}{}:
		default:
		}
		select {
		case <-b.done:
			if b.err == nil {
				return nil
			}
		case <-timeout.C:
			return errNoQuorum
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

// runBarriers runs one barrier at a time: on demand, and unasked after a failure,
// to notice when the quorum is back.
func (m *mirror) runBarriers(ctx context.Context) {
	for ctx.Err() == nil {
		due := time.Now().Add(pollPace)
		for !m.passBarrier(ctx) && wait.Sleep(ctx, retryPause) {
		}
		select {
		case <-m.wanted:
		case <-m.polled:
			select {
			case <-m.wanted:
			case <-time.After(time.Until(due)):
			case <-ctx.Done():
			}
		case <-ctx.Done():
		}
	}
}

func (m *mirror) passBarrier(ctx context.Context) bool {
	m.barrierMu.Lock()
	b := m.next
	m.next = &barrier{done: make(chan struct{})}
	// Whoever has asked so far waits for b, or for one that has passed.
	forget(m.wanted)
	forget(m.polled)
	m.barrierMu.Unlock()
	defer close(b.done)

	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, tryTimeout)
	defer cancel()
	var revision int64
	if revision, b.err = m.kv.Revision(ctx); b.err == nil {
		b.err = m.reach(ctx, revision)
	}

	m.barrierMu.Lock()
	defer m.barrierMu.Unlock()
	if b.err == nil {
		m.passed, m.failing = began, time.Time{}
	} else if m.failing.IsZero() {
		m.failing = began
	}
	return b.err == nil
}

func forget(asked <-chan struct{}) {
	select {
	case <-asked:
	default:
	}
}
