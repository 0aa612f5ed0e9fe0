package witness

// While the store is away, a change is safe only once every coordinator has it. Most of them may convene
// without the others, and all but one of those may have lost their disks.

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// A position is a revision of one raft group's ledger.
type position struct {
	group    uint64
	revision int64
}

// Holds returns nil once this coordinator has a revision of a group's ledger.
func (w *Witness) Holds(ctx context.Context, group uint64, revision int64) error {
	for {
		if seen := w.seen.Load(); seen != nil && seen.group == group && seen.revision >= revision {
			return nil
		}
		if !wait.Sleep(ctx, repeatPause) {
			return ctx.Err()
		}
	}
}

// CheckEverywhere returns nil if every coordinator has a revision, and no others are known to have taken over.
func (w *Witness) CheckEverywhere(ctx context.Context, group uint64, revision int64) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, address := range w.cfg.Coordinators {
		if w.cfg.Ask != nil {
			calls.Go(func() error { return w.cfg.Ask(ctx, address, group, revision) })
		}
	}
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("%w: the store is away, and so is a coordinator: %w", kv.ErrUnavailable, err)
	}
	return w.CheckInCharge()
}
