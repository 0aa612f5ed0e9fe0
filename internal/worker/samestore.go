package worker

// This file keeps a worker from saving pages to a copy of the store, as after a move that has left it out.

import (
	"context"

	"github.com/harborlight/fairshare/internal/worker/session"
)

// watchStore ends a session if the coordinators have turned to another store since the last one. They restart for that, which ends every lease.
func (w *Worker) watchStore(s *session.Session) {
	_ = w.coordinators.AwaitMark(s.Context(), w.backgroundStore, func() { // it fails only if the session ends
		w.onCopy.Store(true)
		s.End()
	})
}

// awaitSameStore returns when the worker is no longer known to be on a copy, or is to stop.
func (w *Worker) awaitSameStore(ctx context.Context, drain <-chan struct{}) {
	if !w.onCopy.Swap(false) {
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
	_ = w.coordinators.AwaitMark(ctx, w.backgroundStore, func() {}) // it fails only if ctx ends
}
