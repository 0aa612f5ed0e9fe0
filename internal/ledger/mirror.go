package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const (
	// tryTimeout ends one call to the KV. A proposal that was sent to a leader
	// that has just died is never answered.
	tryTimeout = time.Second
	// retryPause keeps calls that fail at once from spinning.
	retryPause = 20 * time.Millisecond
	// patience is how long readers wait for a quorum: enough for an election.
	// After that they fail at once, until the quorum is back.
	patience = 1500 * time.Millisecond
)

var errNoQuorum = fmt.Errorf("%w: no quorum", ErrUnavailable)

// mirror follows the KV, and holds its state in memory.
type mirror struct {
	kv  KV
	log *slog.Logger

	mu       sync.RWMutex
	state    *state
	advanced signal

	wanted    chan struct{} // someone waits for next
	barrierMu sync.Mutex
	next      *barrier
	failing   time.Time // since when no barrier has passed; zero if the last did
}

// A barrier is one linearizable read, shared by all who asked before it began.
type barrier struct {
	done chan struct{}
	err  error
}

func newMirror(log *slog.Logger) *mirror {
	return &mirror{
		log: log, state: newState(), advanced: newSignal(), failing: time.Now(),
		wanted: make(chan struct{}, 1), next: &barrier{done: make(chan struct{})},
	}
}

// view lends read the state as it is here, which may be behind the ledger's.
func (m *mirror) view(read func(*state)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	read(m.state)
}

// follow keeps the mirror current until ctx ends. It fails only on a value that
// cannot be decoded: carrying on without it would give wrong answers.
func (m *mirror) follow(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	reported := false // a member may wait for hours, and says why itself
	for ctx.Err() == nil {
		entries, revision, err := m.kv.Snapshot(ctx)
		if err == nil {
			reported = false
			if err := m.load(entries, revision); err != nil {
				return err
			}
			err = m.kv.Watch(ctx, revision, func(entries []Entry) {
				if ctx.Err() != nil {
					return
				}
				if err := m.advance(entries); err != nil {
					stop(err)
				}
			})
		}
		if sleep(ctx, 5*retryPause) && !reported {
			reported = true
			m.log.Warn("reloading the ledger", "error", err)
		}
	}
	return context.Cause(ctx)
}

func (m *mirror) load(entries []Entry, revision int64) error {
	changes, err := decode(entries)
	if err != nil {
		return err
	}
	fresh := newState()
	fresh.apply(time.Now(), changes)
	fresh.revision = revision

	m.mu.Lock()
	defer m.mu.Unlock()
	m.state.retire()
	m.state = fresh
	m.advanced.fire()
	return nil
}

func (m *mirror) advance(entries []Entry) error {
	changes, err := decode(entries)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.state.apply(time.Now(), changes)
	m.advanced.fire()
	return nil
}

// reach waits until the mirror includes a revision.
func (m *mirror) reach(ctx context.Context, revision int64) error {
	for {
		m.mu.RLock()
		reached, advanced := m.state.revision >= revision, m.advanced
		m.mu.RUnlock()
		if reached {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("%w: waiting for revision %d: %w", ErrUnavailable, revision, ctx.Err())
		}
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

// sync waits until the mirror includes every write acknowledged before the call.
func (m *mirror) sync(ctx context.Context) error {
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
		case m.wanted <- struct{}{}:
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
	for {
		for !m.passBarrier(ctx) && sleep(ctx, retryPause) {
		}
		select {
		case <-m.wanted:
		case <-ctx.Done():
			return
		}
	}
}

func (m *mirror) passBarrier(ctx context.Context) bool {
	m.barrierMu.Lock()
	b := m.next
	m.next = &barrier{done: make(chan struct{})}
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
		m.failing = time.Time{}
	} else if m.failing.IsZero() {
		m.failing = began
	}
	return b.err == nil
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
