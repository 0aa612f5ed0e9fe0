package witness_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestATrialRestoreOnACopyOfTheStoreLeavesTheLiveLedgerStoreAlone(t *testing.T) {
	simulate(t, func(live *set) {
		apart := storetest.New()
		live.wrap = func(view store.Store) store.Store { return store.Apart(view, apart) }
		live.restart(live.kv.Disk())
		live.awaitService()
		trial := live.another()
		trial.bucket, trial.wrap = storetest.New(), live.wrap
		for _, o := range live.bucket.Objects() {
			if data, err := store.Read(live.ctx, live.bucket, o.Name); err == nil { // Garbage may just have gone.
				_ = store.Write(live.ctx, trial.bucket, o.Name, data) // It has no faults.
			}
		}
		live.saveMany(live.submit(), 3)
		trial.startAll()
		time.Sleep(time.Minute)
		var breach error
		if trial.members[0].Sync(trial.ctx) == nil {
			breach = errors.New("coordinators on an old copy of the store have taken the ledger over")
		}
		knownbug.Shows(t, "178", breach)
	})
}
