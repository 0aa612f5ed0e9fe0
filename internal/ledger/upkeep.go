package ledger

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// This file has the calls by which the leader collects garbage and retires crawls.

// AwaitBackup returns once the backup has all that was read during this
// term. Nothing may be deleted from the store for a reason that is newer than that.
func (term *Term) AwaitBackup(ctx context.Context) error {
	return term.Ledger.AwaitBackup(ctx, term.Epoch)
}

// AwaitBackup does the same in any coordinator, for all that was read since Leader returned the epoch.
func (l *Ledger) AwaitBackup(ctx context.Context, epoch int64) error {
	change, _ := View2(l, (*rules.Backup).LastChange)
	deposed := false
	err := l.mirror.Await(ctx, func(s *rules.State) bool {
		deposed = s.Workers.BootstrappedSince(epoch)
		return deposed || s.Backup.HasMark(change) || failpoint.On("collect-before-backup")
	})
	if deposed {
		return ErrDeposed
	}
	return err
}

// TakeTrail is rules.Storage.TakeTrail.
func (l *Ledger) TakeTrail(ctx context.Context, reader any) (trail rules.Trail, _ error) {
	if err := l.Sync(ctx, Latest); err != nil {
		return trail, err
	}
	l.mirror.Exclusive(func(s *rules.State) { trail = s.Storage.TakeTrail(reader) })
	return trail, nil
}

// NextGeneration begins a generation, and raises the floor to lag behind it.
func (term *Term) NextGeneration(ctx context.Context, lag int64) error {
	next := View(term.Ledger, (*rules.Storage).Generation) + 1 // once, so that a repeated try skips no generation
	return term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Storage.BeginGeneration(t, next, lag) })
}

// DropLogs lets go of the logs and frontiers of those crawls that have ended and are wholly sealed.
func (term *Term) DropLogs(ctx context.Context, ids []string) error {
	return updateEach(ctx, term, ids, rules.HeadsPerTxn, func(s *rules.State, t *rules.Tx, id string) { s.Storage.DropLog(t, id) })
}

// Retire forgets crawls that Retirable returned, once the catalog has their records.
func (term *Term) Retire(ctx context.Context, ids []string) error {
	return updateEach(ctx, term, slices.Collect(slices.Chunk(ids, rules.HeadsPerTxn)), 1, func(s *rules.State, t *rules.Tx, some []string) { s.Catalog.Retire(t, some, ids...) })
}

// ChangeCatalog makes the next version of the catalog count.
func (term *Term) ChangeCatalog(ctx context.Context, next *wire.Catalog, applied rules.Applied) error {
	var changed bool
	err := term.Update(ctx, func(s *rules.State, t *rules.Tx) { changed = s.Catalog.Change(t, next, applied) })
	if err == nil && !changed {
		return errors.New("an earlier change of the catalog has landed late")
	}
	return err
}

// DropFiles deletes the keys of files whose crawls have left the ledger.
func (term *Term) DropFiles(ctx context.Context) error {
	return updateEach(ctx, term, View(term.Ledger, (*rules.Storage).LeftoverFiles), rules.KeysPerTxn, func(s *rules.State, t *rules.Tx, l rules.Leftover) { t.Drop(l) })
}

// ExpireRequests forgets the idempotency keys that were first used before a time, unless their crawls are in the ledger.
func (term *Term) ExpireRequests(ctx context.Context, before time.Time) error {
	if term.Ledger.clock.isInDoubt() {
		return nil
	}
	before = term.Ledger.Ago(time.Since(before))
	keys := Ask(term.Ledger, (*rules.Requests).Leftovers, before)
	return updateEach(ctx, term, keys, rules.KeysPerTxn, func(s *rules.State, t *rules.Tx, l rules.Leftover) { t.Drop(l) })
}

// ForgetDeletions is for crawls of which the store holds nothing any more.
func (term *Term) ForgetDeletions(ctx context.Context, ids []string) error {
	return updateEach(ctx, term, slices.Collect(slices.Chunk(ids, rules.HeadsPerTxn)), 1, func(s *rules.State, t *rules.Tx, ids []string) { s.Catalog.ForgetDeletions(t, ids) })
}
