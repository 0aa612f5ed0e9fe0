package fixity

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// These stand for the catalog's segments among the crawls with which the replica is behind: those of this term's changes, and all.
const newRecords, allRecords = "new records", "all records"

func (r *replicator) catalogVersion() int64 {
	return ledger.View(r.Ledger, (*rules.Catalog).Root).GetVersion()
}

// copyNewRecords follows each change of the catalog. Its work does not grow with the catalog, so it need not rest.
func (r *replicator) copyNewRecords(ctx context.Context) error {
	if copied, version := r.copiedVersion.Load(), r.catalogVersion(); version > copied {
		if err := r.mirror().CopyNew(ctx, copied, version); err != nil {
			wait.Sleep(ctx, failureRest)
			return err
		}
		r.copiedVersion.Store(version)
	}
	r.arrived(newRecords)
	return nil
}

// compareRecords compares the names of all segments on both sides.
func (r *replicator) compareRecords(ctx context.Context) error {
	return r.mirror().Update(ctx, false)
}

// comparing makes a step of a pass over some things, which leaves the replica with all of them.
// Until a term's first pass has ended, nobody knows what the replica lacks, so it counts as behind.
func (r *replicator) comparing(things string, pass func(context.Context) error) func(context.Context) error {
	r.await(things)
	rests := &rests{least: probeInterval, times: 20}
	return func(ctx context.Context) error {
		began := time.Now()
		if err := pass(ctx); err != nil {
			r.await(things)
			wait.Sleep(ctx, failureRest)
			return err
		}
		r.arrived(things)
		rests.take(ctx, time.Since(began))
		return nil
	}
}

// rests are those of a pass whose work grows with the archive.
type rests struct {
	least, times time.Duration
	last         time.Duration // what the pass before has taken
}

// take goes by the shorter of two passes, since one may have waited for the baton, or for a store that has stalled.
func (r *rests) take(ctx context.Context, took time.Duration) {
	wait.Sleep(ctx, max(r.least, r.times*min(took, r.last)))
	r.last = took
}

// checkRecords reads them all, far more seldom.
func (r *replicator) checkRecords(ctx context.Context) error {
	began := time.Now()
	err := r.mirror().Update(ctx, true)
	wait.Sleep(ctx, max(time.Minute, min(1000*time.Since(began), r.roundTime())))
	return err
}

func (k *keeper) mirror() catalog.Mirror {
	return catalog.Mirror{Catalog: k.catalog, Replica: k.replica, AwaitBackup: k.Term.AwaitBackup, Restored: func(ctx context.Context, segment string) error {
		k.Log.Warn("an object was damaged or missing, and has been restored", "object", segment)
		return k.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.CountRepairs(t, &wire.Findings{Restored: 1}) })
	}}
}
