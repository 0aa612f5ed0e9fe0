package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/wait"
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
	kv          KV
	log         *slog.Logger
	recallBytes int64

	mu       sync.RWMutex
	state    *state
	advanced broadcast

	wanted    chan struct{} // someone waits for next
	polled    chan struct{} // someone does who is in no hurry
	barrierMu sync.Mutex
	next      *barrier
	passed    time.Time // when the last that passed began
	failing   time.Time // since when no barrier has passed; zero if the last did
}

func newMirror(config Config) *mirror {
	return &mirror{
		log: config.Log, recallBytes: config.RecallBytes, state: newState(config.RecallBytes), advanced: newBroadcast(), failing: time.Now(),
		wanted: make(chan struct{}, 1), polled: make(chan struct{}, 1), next: &barrier{done: make(chan struct{})},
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
		if wait.Sleep(ctx, 5*retryPause) && !reported {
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
	fresh := newState(m.recallBytes)
	fresh.apply(time.Now(), changes)
	fresh.revision, fresh.recall.unseen = revision, fresh.retired.GetNewest()
	fresh.loaded = revision

	m.mu.Lock()
	defer m.mu.Unlock()
	m.state.wakeAll()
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
