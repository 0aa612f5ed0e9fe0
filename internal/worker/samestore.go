package worker

// This file keeps a worker from saving pages to a copy of the store, as after a move that has left it out.
//
// Coordinators turn to another store only by restarting, which begins an epoch of the ledger. So no upload
// succeeds, and no earlier one is committed, until the store has shown a mark of the epoch's coordinators.

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/worker/session"
)

// A provenStore is a store whose uploads wait for its proof. Fetching does not, so a start or an outage is no slower.
type provenStore struct {
	store.Store
	session  atomic.Pointer[session.Session] // the latest
	proving  chan struct{}                   // has room for whoever does
	epoch    atomic.Int64                    // for which it is proven
	uploaded atomic.Bool
	isCopy   atomic.Bool
}

func newProvenStore(s store.Store) *provenStore {
	return &provenStore{Store: s, proving: make(chan struct{}, 1)}
}

// Put uploads first, so that a store that fails says why.
func (p *provenStore) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if err := p.Store.Put(ctx, name, data, size); err != nil {
		return err
	}
	p.uploaded.Store(true)
	return p.beforeCommit(ctx, 0)
}

// beforeCommit returns once what has been uploaded is known to count in an epoch, and in the session's.
func (p *provenStore) beforeCommit(ctx context.Context, epoch int64) error {
	s := p.session.Load()
	if s == nil || !p.uploaded.Load() {
		return nil
	}
	return p.prove(ctx, s, max(epoch, s.Epoch()))
}

// prove ends the session if the store is a copy.
func (p *provenStore) prove(ctx context.Context, s *session.Session, epoch int64) error {
	if p.epoch.Load() >= epoch {
		return nil
	}
	select {
	case p.proving <- struct{}{}:
		defer func() { <-p.proving }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if p.epoch.Load() >= epoch {
		return nil
	}
	err := p.check(ctx, s)
	if err == nil {
		p.epoch.Store(epoch)
	}
	return err
}

func (p *provenStore) check(ctx context.Context, s *session.Session) error {
	err := s.CheckMark(ctx, p.Store)
	if errors.Is(err, store.ErrCopy) {
		p.epoch.Store(0)
		p.isCopy.Store(true)
		s.End()
	}
	return err
}

// watch looks at the store once for each lease, so that a worker on a copy leaves before it has wasted any fetch.
func (p *provenStore) watch(s *session.Session) {
	if epoch := s.Epoch(); p.check(s.Context(), s) == nil { // It fails only if the session ends.
		p.epoch.CompareAndSwap(0, epoch)
	}
}

// awaitSameStore returns when the worker is no longer known to be on a copy, or is to stop.
func (w *Worker) awaitSameStore(ctx context.Context, drain <-chan struct{}) {
	if w.proven == nil || !w.proven.isCopy.Swap(false) {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-drain:
			cancel()
		case <-ctx.Done():
		}
	}()
	_ = w.coordinators.AwaitMark(ctx, w.proven.Store) // it fails only if ctx ends
}
