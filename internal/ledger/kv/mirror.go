package kv

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// CallTimeout ends one call to the KV. A write that was sent to a raft leader
	// that has just died is never answered.
	CallTimeout = time.Second
	// RetryPause keeps calls that fail at once from spinning.
	RetryPause = 20 * time.Millisecond
)

// State is the KV's content in a form that is quick to read. Each method does the costly
// decoding, and returns the step that changes the State, which runs under the Mirror's lock.
type State interface {
	// PrepareLoad takes all entries at one revision.
	PrepareLoad(entries []Entry, revision int64) (load func(now time.Time), err error)
	// PrepareChange takes the changes of some whole revisions.
	PrepareChange(entries []Entry) (change func(now time.Time), err error)
}

// A Mirror keeps a State in step with a KV. It owns the State, and lends it out under its lock.
type Mirror[S State] struct {
	log *slog.Logger
	kv  KV
	*barriers

	mu       sync.RWMutex
	state    S
	revision int64
	attached bool // false until a load, and whenever the state may be of an earlier raft group
	advanced wait.Broadcast
}

// NewMirror returns a Mirror that is unavailable until it is Run.
func NewMirror[S State](state S, log *slog.Logger) *Mirror[S] {
	return &Mirror[S]{log: log, barriers: newBarriers(), state: state}
}

// Run follows kv, and carries the lanes' writes to it, until ctx ends. It fails only with
// ErrSuperseded, or on a value that cannot be decoded: going on without it would give wrong answers.
func (m *Mirror[S]) Run(ctx context.Context, kv KV, lanes ...*Lane) error {
	m.kv = kv
	ctx, stop := context.WithCancelCause(ctx)
	var loops sync.WaitGroup
	defer loops.Wait()
	defer stop(nil)
	loops.Go(func() { m.barriers.run(ctx, m.catchUp) })
	for _, lane := range lanes {
		loops.Go(func() { lane.run(ctx, m.apply) })
	}
	reported := false // a member may wait for hours, and says why itself
	for ctx.Err() == nil {
		loaded, err := m.follow(ctx, stop)
		if errors.Is(err, ErrSuperseded) {
			return err
		}
		if wait.Sleep(ctx, 5*RetryPause) && (loaded || !reported) {
			reported = true
			m.log.Warn("reloading the ledger", "error", err)
		}
	}
	return context.Cause(ctx)
}

// follow loads the state and applies changes to it until the watch ends. It passes errors of decoding to fail.
func (m *Mirror[S]) follow(ctx context.Context, fail func(error)) (loaded bool, err error) {
	if _, err := m.kv.Attach(ctx); err != nil {
		return false, err
	}
	entries, revision, err := m.kv.Snapshot(ctx)
	if err != nil {
		return false, err
	}
	load, err := m.state.PrepareLoad(entries, revision)
	if err != nil {
		fail(err)
		return false, err
	}
	m.advance(load, revision)
	defer m.detach()
	return true, m.kv.Watch(ctx, revision, func(entries []Entry) {
		change, err := m.state.PrepareChange(entries)
		if err != nil {
			fail(err)
		}
		if ctx.Err() == nil {
			m.advance(change, entries[len(entries)-1].Revision)
		}
	})
}

func (m *Mirror[S]) advance(step func(time.Time), revision int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	step(time.Now())
	m.revision, m.attached = revision, true
	m.advanced.Fire()
}

// detach holds back reads and writes until the next load. The revisions of a ledger
// on old disks may be below the mirror's, and would otherwise count as reached.
func (m *Mirror[S]) detach() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.attached = false
}

// IsAttached reports whether the state is of the raft group that is at work, as far as this coordinator knows.
func (m *Mirror[S]) IsAttached() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.attached
}

// View lends read the state as it is here, which may be behind the KV's. Call Sync first if that matters.
func (m *Mirror[S]) View(read func(S)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	defer contain.Never()
	read(m.state)
}

// Exclusive is View for a caller that changes something in the state which is no part of the KV.
func (m *Mirror[S]) Exclusive(change func(S)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer contain.Never()
	change(m.state)
}

// Await waits until the mirror is attached and its state passes a test.
func (m *Mirror[S]) Await(ctx context.Context, test func(S) bool) error {
	for {
		var passed bool
		var advanced <-chan struct{}
		m.View(func(state S) { passed, advanced = m.attached && test(state), m.advanced.Next() })
		if passed {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		}
	}
}

func (m *Mirror[S]) reach(ctx context.Context, revision int64) error {
	return m.Await(ctx, func(S) bool { return m.revision >= revision })
}

// catchUp returns once the mirror includes every write that was acknowledged before the call.
func (m *Mirror[S]) catchUp(ctx context.Context) error {
	revision, err := m.kv.Revision(ctx)
	if err != nil {
		return err
	}
	return m.reach(ctx, revision)
}

// apply returns once the mirror includes the state in which the batch was judged.
func (m *Mirror[S]) apply(ctx context.Context, batch []Txn) ([]bool, error) {
	held, revision, err := m.kv.Apply(ctx, batch)
	if err != nil {
		return nil, err
	}
	return held, m.reach(ctx, revision)
}

// Update calls decide on the state, and has the KV check the transaction's conditions and make
// its writes. If the conditions no longer hold, it decides again. A transaction that writes nothing
// is checked too, and so is one that comes with an error, which drops its writes. So no answer
// rests on a stale mirror. Afterwards the mirror includes the writes.
//
// A try whose outcome is unknown is followed by another, so decide must cope with finding its own work done.
// It is told how many of its tries have met a conflict.
func (m *Mirror[S]) Update(ctx context.Context, lane *Lane, decide func(state S, conflicts int) (Txn, error)) error {
	if err := m.CheckQuorum(); err != nil {
		return err
	}
	for conflicts := 0; ; {
		var txn Txn
		var attached bool
		var verdict error
		m.View(func(state S) {
			attached = m.attached
			if attached {
				txn, verdict = decide(state, conflicts)
			}
		})
		if !attached {
			if err := m.await(ctx, m.urgent); err != nil {
				return err
			}
			continue
		}
		if verdict != nil {
			txn.Then = nil
		}
		if len(txn.If)+len(txn.Then) == 0 {
			return verdict
		}
		if bytes := txn.Bytes(); bytes > MaxTxnBytes {
			return fmt.Errorf("%w: it has %d bytes", ErrTooLarge, bytes)
		}
		held, err := lane.propose(ctx, txn)
		if held {
			return verdict
		}
		if err == nil {
			conflicts++
		} else if !wait.Sleep(ctx, RetryPause) || m.Sync(ctx) != nil {
			return err
		} else if errors.Is(err, context.DeadlineExceeded) {
			lane.allowLonger()
		}
	}
}
