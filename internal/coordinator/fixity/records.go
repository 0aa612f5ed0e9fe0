package fixity

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// theRecords stands for the catalog's segments among the crawls with which the replica is behind.
const theRecords = "records"

// mirrorRecords compares the names of the catalog's segments on both sides.
func (r *replicator) mirrorRecords(ctx context.Context) error {
	began := time.Now()
	if err := r.mirror().Update(ctx, false); err != nil {
		r.await(theRecords)
		wait.Sleep(ctx, failureRest)
		return err
	}
	r.arrived(theRecords)
	wait.Sleep(ctx, max(probeInterval, 20*time.Since(began)))
	return nil
}

// checkRecords reads them all, far more seldom.
func (r *replicator) checkRecords(ctx context.Context) error {
	began := time.Now()
	err := r.mirror().Update(ctx, true)
	wait.Sleep(ctx, max(time.Minute, min(1000*time.Since(began), r.roundTime())))
	return err
}

func (r *replicator) mirror() catalog.Mirror {
	return catalog.Mirror{Catalog: r.catalog, Replica: r.replica, AwaitBackup: r.Term.AwaitBackup, Restored: func(ctx context.Context, segment string) error {
		r.Log.Warn("an object was damaged or missing, and has been restored", "object", segment)
		return r.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.CountRepairs(t, &wire.Findings{Restored: 1}) })
	}}
}
