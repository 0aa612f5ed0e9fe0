package backup_test

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/backup"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestCoordinatorsThatBootstrapOnAFullOrWrongStoreWaitAndSaySo(t *testing.T) {
	isWrong := func(storetest.Call) storetest.Fault { return storetest.Fault{Err: store.ErrForeign} }
	for words, faults := range map[string]storetest.Hook{"waiting for room": storeIsFull, "check --store": isWrong} {
		simulate(t, func(s *set) {
			h := s.submit()
			s.saveMany(h, 3)
			s.fillStore()
			s.saveMany(h, 2)
			for range 10 {
				s.bootstrapWith(s.kv.Disk(), faults)
				time.Sleep(5 * time.Second)
			}
			if s.members[0].Sync(s.ctx, ledger.Latest) == nil || s.hasStopped() || !s.logged.has(words) {
				t.Errorf("they serve, have stopped, or have not said %q", words)
			}
			s.mendStore()
			s.awaitService()
			s.wantShown(h, crawl.Running, 5)
		})
	}
}

func TestALedgerStoreLeadsOutOfAFullStoreAndCannotBeForgotten(t *testing.T) {
	for _, disks := range []string{"own", "old", "empty"} {
		simulate(t, func(s *set) {
			h, old := s.submit(), s.kv.Disk()
			s.saveMany(h, 3)
			apart := storetest.New()
			withLedgerStore := func(view store.Store) store.Store { return store.Apart(view, apart) }
			s.wrap = withLedgerStore
			s.bootstrapWith(map[string]ledgertest.Disk{"own": s.kv.Disk(), "old": old}[disks], storeIsFull)
			s.awaitService()
			s.follow(h)
			s.saveMany(h, 2)
			s.wantShown(h, crawl.Running, 5)
			s.mendStore()
			s.saveMany(h, 100)
			if left := s.objects(""); !slices.Equal(left, []string{store.ApartMarker}) {
				t.Errorf("on %s disks, the main store is left with %v", disks, left)
			}

			s.wrap = nil
			s.restart(old)
			time.Sleep(time.Minute)
			if s.members[0].Sync(s.ctx, ledger.Latest) == nil || !s.logged.has("needs --ledger-store") {
				t.Fatalf("on %s disks, coordinators without the ledger's store serve, or do not say why not", disks)
			}
			s.wrap = withLedgerStore
			s.restartAllWith(nil)
			s.wantShown(h, crawl.Running, 105)
		})
	}
}

func TestALostClaimStopsNoCoordinator(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		must(0, s.bucket.Delete(s.ctx, s.objects("claim")[0]))
		s.restartOneWith(nil)
		time.Sleep(5 * time.Second)
		s.saveMany(h, 10)
		s.wantShown(h, crawl.Running, 13)
		if s.hasStopped() || len(s.objects("claim")) != 1 {
			t.Errorf("a coordinator has stopped, or the claims are %v", s.objects("claim"))
		}
	})
}

func TestASetThatSleptUntilItsEpochWasForgottenStaysReplaced(t *testing.T) {
	simulate(t, func(old *set) {
		h, folder := old.submit(), path.Dir(old.objects("claim")[0])
		old.setStoreFault(storetest.Fault{Delay: time.Hour}, old.members[:]...)
		old.network.cut.Store(true)
		next := old.another()
		next.startAll()
		time.Sleep(backup.Lease + time.Minute)
		for strings.HasPrefix(old.objects("")[0], folder) {
			next.restartAllWith(nil)
			time.Sleep(2 * time.Second)
		}
		old.mendStore()
		old.save(h, wire.Ending_KEEP)
		time.Sleep(time.Minute)
		if shown, _ := old.members[0].CachedCrawl(h.id); shown.Head.GetPosition().GetSaved() > 0 || !old.hasStopped() {
			t.Errorf("the first set goes on, and has shown %v", shown.Head)
		}
	})
}

func TestRestartsPileUpNoSnapshotsInAStoreThatIsTooFullToCompact(t *testing.T) {
	onlyFirstSnapshotsFit := func(call storetest.Call) storetest.Fault {
		if strings.Contains(call.Name, ".snapshot") && !strings.Contains(call.Name, "-0000000000000.") {
			return storeIsFull(call)
		}
		return storetest.Fault{}
	}
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		for range 4 {
			s.bootstrapWith(s.kv.Disk(), onlyFirstSnapshotsFit)
			s.awaitService()
		}
		s.bootstrapWith(s.kv.Disk(), func(call storetest.Call) storetest.Fault {
			if strings.Contains(call.Name, ".snapshot") {
				return storeIsFull(call)
			}
			return storetest.Fault{}
		})
		time.Sleep(10 * time.Second)
		if left := s.objects("snapshot"); len(left) != 2 {
			t.Errorf("the snapshots are %v, want the last and a spare", left)
		}
		var empty ledgertest.Disk
		s.bootstrapWith(empty, nil)
		s.awaitService()
		s.wantShown(h, crawl.Running, 3)
	})
}
