package upkeep_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// backUp returns what starts a second cluster, on copies of the ledger and the store as they are now, and with the same replica.
func (v *vault) backUp() (restore func(use func(*vault))) {
	disk, copied := v.kv.Disk(), storetest.New()
	for _, o := range v.store.Objects() {
		if data, err := store.Read(v.ctx, v.store, o.Name); err == nil { // Garbage may just have gone.
			check(store.Write(v.ctx, copied, o.Name, data))
		}
	}
	return func(use func(*vault)) {
		ledger := ledgertest.NewCluster()
		ledger.Convene(disk)
		inhabit(v.T, 2, v.policy, ledger, copied, func(w *world) {
			trial := &vault{world: w, replica: v.replica, checked: w.store.View(nil), stop: func() {}}
			trial.lead()
			use(trial)
		})
	}
}

func TestATrialRestoreDeletesNothingFromTheReplicaOfALiveCluster(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		old := v.ofEveryKind("library")
		time.Sleep(10 * time.Minute)
		restore := v.backUp()
		later := v.ofEveryKind("library")
		time.Sleep(10 * time.Minute)
		var droppedRecords atomic.Bool
		v.replica.SetHook(func(call storetest.Call) (none storetest.Fault) {
			if call.Op == storetest.Delete && strings.HasPrefix(call.Name, "ended/") {
				droppedRecords.Store(true)
			} else if call.Op == storetest.Delete && !strings.HasPrefix(call.Name, "serves/") {
				v.Errorf("%s is deleted", call.Name)
			}
			return none
		})
		restore(func(trial *vault) {
			check(trial.delete(trial.catalog, old.id))
			time.Sleep(20 * time.Minute)
		})
		v.replica.SetHook(nil)
		if droppedRecords.Load() {
			knownbug.MayShow(v.T, "177", errors.New("records are deleted"))
		}
		check(errors.Join(v.delete(v.catalog, old.id), v.delete(v.catalog, later.id)))
		v.until("its own deletions reach the replica", func() bool { return v.bothHave(nil) })
	})
}

func TestATrialRestoreDeletesNothingFromTheReplicaOfAStoppedCluster(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		old := v.ofEveryKind("library")
		time.Sleep(10 * time.Minute)
		files, restore := v.awaitReplica(), v.backUp()
		v.stop()
		restore(func(trial *vault) {
			check(trial.delete(trial.catalog, old.id))
			time.Sleep(20 * time.Minute)
		})
		var breach error
		if !v.bothHave(files) {
			breach = errors.New("the replica has lost a crawl that the first cluster still has")
		}
		knownbug.Shows(v.T, "177", breach)
	})
}
