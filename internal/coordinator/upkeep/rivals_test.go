package upkeep_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/wait"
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
		ledger.Bootstrap(disk)
		inhabit(v.T, 2, v.policy, ledger, copied, func(w *world) {
			trial := &vault{world: w, replica: v.replica, checked: w.store.View(nil), stop: func() {}}
			trial.lead()
			use(trial)
		})
	}
}

// tryOut runs a second cluster that deletes a crawl and makes one, and fails if that changes the replica.
func (v *vault) tryOut(restore func(use func(*vault)), id string) {
	shared := v.replica
	v.replica = shared.View(func(call storetest.Call) (none storetest.Fault) {
		if call.Op == storetest.Put || call.Op == storetest.Delete {
			v.Errorf("the trial has made the call %v", call)
		}
		return none
	})
	defer func() { v.replica = shared }()
	restore(func(trial *vault) {
		check(trial.delete(trial.catalog, id))
		time.Sleep(20 * time.Minute)
		if record, _ := ledger.View2(trial.ledger, (*rules.Checks).Replica); record.GetBehindSince() == 0 {
			v.Error("the trial does not show that it has no replica")
		}
	})
}

func TestATrialRestoreLeavesTheReplicaOfALiveClusterAlone(t *testing.T) {
	for _, age := range []time.Duration{0, 3 * time.Second, 10 * time.Minute} {
		simulateVault(t, func(v *vault) {
			v.replica = storetest.New()
			v.lead()
			old := v.ofEveryKind("library")
			time.Sleep(10*time.Minute + age)
			restore := v.backUp()
			time.Sleep(age)
			v.tryOut(restore, old.id)
			check(v.delete(v.catalog, old.id))
			v.until("its own deletions reach the replica", func() bool { return v.bothHave(nil) })
		})
	}
}

func TestATrialRestoreLeavesTheReplicaOfAStoppedClusterAlone(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		old := v.ofEveryKind("library")
		v.awaitReplica()
		restore := v.backUp()
		time.Sleep(time.Minute)
		v.stop()
		time.Sleep(time.Hour)
		v.tryOut(restore, old.id)
	})
}

func TestATrialUpgradeLeavesTheReplicaOfAnEarlierReleaseAlone(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		old := v.ofEveryKind("library")
		v.awaitReplica()
		v.stop()
		for _, o := range v.replica.Objects() {
			if strings.HasPrefix(o.Name, "serves/") {
				check(v.replica.Delete(v.ctx, o.Name))
			}
		}
		restore, replica := v.backUp(), v.replica
		leaveMark := func() {
			mark := store.FirstMark(time.Now()) + "A"
			check(errors.Join(store.Write(v.ctx, v.store, mark, nil), store.Write(v.ctx, replica, "serves/"+mark, nil)))
		}
		leaveMark()
		running, stop := context.WithCancel(v.ctx)
		v.tasks.Go(func() {
			for wait.Sleep(running, 30*time.Second) {
				leaveMark()
			}
		})
		v.tryOut(restore, old.id)
		stop()
		v.lead() // The cluster itself is upgraded, and needs no order.
		check(v.delete(v.catalog, old.id))
		v.until("its own deletions reach the replica", func() bool { return v.bothHave(nil) })
	})
}

func TestACopyThatTakesTheReplicaOverShutsTheFirstClusterOut(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		old := v.ofEveryKind("library")
		files, restore := v.awaitReplica(), v.backUp()
		time.Sleep(time.Minute)
		restore(func(heir *vault) {
			check(store.TakeOver(v.ctx, heir.store, store.AsReplica))
			time.Sleep(time.Minute)
			check(v.delete(v.catalog, old.id))
			if time.Sleep(20 * time.Minute); !heir.bothHave(files) {
				v.Error("the first cluster has deleted from a replica that it has lost")
			}
			check(heir.delete(heir.catalog, old.id))
			heir.until("its deletions reach the replica", func() bool { return heir.bothHave(nil) })
		})
	})
}
