package upkeep_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

const segments = "ended/segments/"

func (v *vault) inReplica(prefix string) (names []string) {
	for _, o := range v.replica.Objects() {
		if strings.HasPrefix(o.Name, prefix) {
			names = append(names, o.Name)
		}
	}
	return names
}

func (v *vault) lacksSegment() bool {
	ours, _ := v.objects(segments)
	theirs := v.inReplica(segments)
	return slices.ContainsFunc(ours, func(name string) bool { return !slices.Contains(theirs, strings.TrimSuffix(name, ".twin")) })
}

func TestARecordReachesTheReplicaWithinSecondsHoweverSlowlyThatLists(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.replica.SetHook(func(c storetest.Call) (f storetest.Fault) {
			if c.Op == storetest.List && c.Name == segments {
				f.Delay = 30 * time.Second
			}
			return f
		})
		for range 3 {
			v.lead()
			v.awaitNoLag()
			v.ofEveryKind("library")
			if time.Sleep(20 * time.Second); v.lacksSegment() {
				t.Fatal("the replica still lacks a record")
			}
		}
	})
}

func TestAReplicaThatLacksARecordShowsALagAndIsNotCalledSound(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		var refuses atomic.Bool
		v.replica.SetHook(func(c storetest.Call) (f storetest.Fault) {
			if c.Op == storetest.Put && strings.HasPrefix(c.Name, segments) && refuses.Load() {
				f = storetest.Fault{Delay: 40 * time.Second, Err: storetest.ErrInjected}
			}
			return f
		})
		v.lead()
		v.awaitNoLag()
		refuses.Store(true)
		h := v.ofEveryKind("library")
		time.Sleep(5 * time.Second)
		for second := range 200 {
			if v.ledger.Stats().Fixity.Lag == 0 {
				t.Fatalf("there is no lag after %d s", second)
			} else if time.Sleep(time.Second); second == 100 {
				v.lead()
			}
		}
		if found := v.verify(h.id, "library"); found.Replicated > 0 {
			t.Errorf("the check found %v", found)
		}
		refuses.Store(false)
		if v.awaitNoLag(); v.lacksSegment() {
			t.Error("the replica lacks a record, and has no lag")
		}
	})
}

func TestUnknownCrawlsStayInTheReplicaUntilTheirTenantIsDeleted(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		must(v.ledger.CreateTenant(v.ctx, "library", &wire.TenantLimits{}))
		v.lead()
		v.ofEveryKind("library")
		v.awaitNoLag()
		restore := v.backUp()
		noted, earlier, others := v.ofEveryKind("library"), v.ofEveryKind("library"), v.ofEveryKind("museum")
		v.awaitReplica()
		v.stop()
		check(v.replica.Delete(v.ctx, "copied/"+earlier.id+"/owned-by-library")) // as format 14 has left it
		restore(func(heir *vault) {
			r, revision := ledger.View2(heir.ledger, (*rules.Checks).Replica)
			check(heir.term.Load().Update(heir.ctx, func(s *rules.State, tx *rules.Tx) { // A restore begins an epoch.
				s.Checks.SetReplica(tx, &wire.Replica{Store: r.Store, Claimed: true, Epoch: r.Epoch - 1}, revision)
			}))
			check(store.TakeOver(heir.ctx, heir.store, store.AsReplica))
			heir.awaitNoLag()
			has := func(h *holder) bool { return len(heir.inReplica(archive.Folder(h.id))) > 0 }
			if time.Sleep(time.Hour); !has(noted) || !has(earlier) || !has(others) {
				t.Fatal("the only copy of a crawl has been deleted")
			}
			check(heir.ledger.Update(heir.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error { return s.Accounts.DeleteTenant(tx, "library") }))
			heir.until("the tenant's files have gone", func() bool { return !has(noted) && !has(earlier) })
			heir.awaitNoLag()
			if left, _ := heir.objects("unknown/"); !has(others) || len(left) != 1 || len(heir.inReplica("copied/"+noted.id)) > 0 {
				t.Errorf("the store has %v, and the replica %v", left, heir.inReplica(""))
			}
		})
	})
}
