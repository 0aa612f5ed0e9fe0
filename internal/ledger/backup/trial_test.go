package backup_test

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestATrialRestoreOnACopyOfTheStoreLeavesTheLiveLedgerStoreAlone(t *testing.T) {
	simulate(t, func(live *set) {
		apart := storetest.New()
		live.wrap = func(view store.Store) store.Store { return store.Apart(view, apart) }
		live.restart(live.kv.Disk())
		live.awaitService()
		renew := func() { must(0, store.LedgerBaton(live.bucket, live.wrap(live.bucket)).Renew(live.ctx)) } // as its leader does
		renew()
		trial := live.another()
		trial.kv.Bootstrap(live.kv.Disk())
		trial.bucket, trial.wrap = storetest.New(), live.wrap
		for _, o := range live.bucket.Objects() {
			if data, err := store.Read(live.ctx, live.bucket, o.Name); err == nil { // Garbage may just have gone.
				_ = store.Write(live.ctx, trial.bucket, o.Name, data) // It has no faults.
			}
		}
		h := live.submit()
		trial.startAll() // It has the baton, until the next renewal.
		time.Sleep(store.BatonInterval)
		renew()
		time.Sleep(10 * time.Minute)
		live.saveMany(h, 3)
		live.wantShown(h, crawl.Running, 3)
		if trial.serves() || !trial.logged.has("--take-over") {
			t.Fatal("coordinators on an old copy of the store have taken the ledger over, or do not say how to")
		}
		must(0, store.TakeOver(live.ctx, trial.bucket, store.AsLedgerStore))
		trial.awaitService()
		trial.wantShown(h, crawl.Running, 3)
	})
}
