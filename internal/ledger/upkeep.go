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
	return term.ledger.AwaitBackup(ctx, term.Epoch)
}

// AwaitBackup does the same in any coordinator, for all that was read since Leader returned the epoch.
func (l *Ledger) AwaitBackup(ctx context.Context, epoch int64) error {
	change, _ := view2(l, func(s *rules.State) (rules.Mark, time.Time) { return s.Backup.LastChange() })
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

// Roots returns every crawl that keeps packs alive.
func (l *Ledger) Roots(ctx context.Context) ([]Root, error) {
	return read(ctx, l, func(s *rules.State) ([]Root, error) { return s.Storage.Roots(), nil })
}

// TakeTrail is rules.State.TakeTrail.
func (l *Ledger) TakeTrail(ctx context.Context, reader any) (trail rules.Trail, _ error) {
	if err := l.Sync(ctx); err != nil {
		return trail, err
	}
	l.mirror.Exclusive(func(s *rules.State) { trail = s.Storage.TakeTrail(reader) })
	return trail, nil
}

// NextGeneration begins a generation, and raises the floor to lag behind it.
func (term *Term) NextGeneration(ctx context.Context, lag int64) error {
	next := view(term.ledger, func(s *rules.State) int64 { return s.Storage.Generation() }) + 1 // once, so that a repeated try skips no generation
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Storage.BeginGeneration(t, next, lag) })
}

// DropLogs lets go of the logs and frontiers of those crawls that have ended and are wholly sealed.
func (term *Term) DropLogs(ctx context.Context, ids []string) error {
	return updateEach(ctx, term, ids, rules.HeadsPerTxn, func(s *rules.State, t *rules.Tx, id string) { s.Storage.DropLog(t, id) })
}

// Retirable returns the crawls whose records are due to move to the store: see rules.State.Retirable.
func (l *Ledger) Retirable(ctx context.Context, r rules.Retention, limit int) ([]*wire.RetiredCrawl, error) {
	return read(ctx, l, func(s *rules.State) ([]*wire.RetiredCrawl, error) {
		return s.Catalog.Retirable(time.Now(), r, limit), nil
	})
}

// Retire forgets crawls that Retirable returned, once the catalog has their records.
func (term *Term) Retire(ctx context.Context, ids []string) error {
	return updateEach(ctx, term, slices.Collect(slices.Chunk(ids, rules.HeadsPerTxn)), 1, func(s *rules.State, t *rules.Tx, some []string) { s.Catalog.Retire(t, some, ids...) })
}

// HasRetired reports whether any crawl has.
func (l *Ledger) HasRetired() bool {
	return view(l, func(s *rules.State) bool { return s.Catalog.HasRetired() })
}

// HasCrawl reports whether a crawl is in the ledger.
func (l *Ledger) HasCrawl(id string) bool {
	return view(l, func(s *rules.State) bool { return s.Crawls.Has(id) })
}

// Catalog returns where the retired crawls are. It is nil until its first change.
func (l *Ledger) Catalog() *wire.Catalog {
	return view(l, func(s *rules.State) *wire.Catalog { return s.Catalog.Root() })
}

// UnappliedDeletions returns the catalog, and the deleted crawls that it may still list.
func (l *Ledger) UnappliedDeletions() (*wire.Catalog, []string) {
	return view2(l, func(s *rules.State) (*wire.Catalog, []string) { return s.Catalog.UnappliedDeletions() })
}

// ChangeCatalog makes the next version of the catalog count.
func (term *Term) ChangeCatalog(ctx context.Context, next *wire.Catalog, applied rules.Applied) error {
	var changed bool
	err := term.update(ctx, func(s *rules.State, t *rules.Tx) { changed = s.Catalog.Change(t, next, applied) })
	if err == nil && !changed {
		return errors.New("an earlier change of the catalog has landed late")
	}
	return err
}

// DropFiles deletes the keys of files whose crawls have left the ledger.
func (term *Term) DropFiles(ctx context.Context) error {
	return updateEach(ctx, term, view(term.ledger, func(s *rules.State) []rules.Leftover { return s.Storage.LeftoverFiles() }), rules.KeysPerTxn, func(s *rules.State, t *rules.Tx, l rules.Leftover) { t.Drop(l) })
}

// ExpireRequests forgets the idempotency keys that were first used before a time, unless their crawls are in the ledger.
func (term *Term) ExpireRequests(ctx context.Context, before time.Time) error {
	if term.ledger.doubtsClock() {
		return nil
	}
	before = term.ledger.Ago(time.Since(before))
	keys := view(term.ledger, func(s *rules.State) []rules.Leftover { return s.Requests.Leftovers(before) })
	return updateEach(ctx, term, keys, rules.KeysPerTxn, func(s *rules.State, t *rules.Tx, l rules.Leftover) { t.Drop(l) })
}

// Deletions returns, by crawl, the deletions that have not been forgotten.
func (l *Ledger) Deletions() map[string]*wire.Deletion {
	return view(l, func(s *rules.State) map[string]*wire.Deletion { return s.Catalog.Deletions() })
}

// ForgetDeletions is for crawls of which the store holds nothing any more.
func (term *Term) ForgetDeletions(ctx context.Context, ids []string) error {
	return updateEach(ctx, term, slices.Collect(slices.Chunk(ids, rules.HeadsPerTxn)), 1, func(s *rules.State, t *rules.Tx, ids []string) { s.Catalog.ForgetDeletions(t, ids) })
}

// BeginRecount is rules.State.BeginRecount.
func (l *Ledger) BeginRecount() *rules.Recount {
	return view(l, func(s *rules.State) *rules.Recount { return s.Storage.BeginRecount() })
}

// EndRecount is rules.Tx.EndRecount.
func (term *Term) EndRecount(ctx context.Context, r *rules.Recount, sums map[string]int64) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Storage.EndRecount(t, r, sums) })
}
