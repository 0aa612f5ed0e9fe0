package backup_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/backup"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// replace starts a second set on empty disks, and returns what the first still shows of a crawl that the second has cancelled.
func (s *set) replace(id string) (breach error) {
	next := s.another()
	next.startAll()
	next.awaitService()
	must(next.members[0].Cancel(s.ctx, ledger.OwnWork, id))
	for i, m := range s.members {
		if c, err := m.Crawl(s.ctx, ledger.Latest, id); err == nil {
			breach = errors.Join(breach, fmt.Errorf("the old coordinator %d shows the crawl as %s", i, c.Record.GetState()))
		}
	}
	return breach
}

func TestASetThatHasBeenReplacedShowsNothingStale(t *testing.T) {
	for idle := time.Duration(0); idle < 3*time.Second; idle += 270 * time.Millisecond {
		for _, delay := range []time.Duration{0, 100 * time.Millisecond} {
			simulate(t, func(old *set) {
				h := old.submit()
				old.setStoreFault(storetest.Fault{Delay: delay}, old.members[:]...)
				time.Sleep(idle)
				if err := old.replace(h.id); err != nil {
					t.Errorf("idle for %v, with a store that takes %v: %v", idle, delay, err)
				}
			})
		}
	}
}

// By the time that the second set reaches the store, it has no leases left to wait for.
func TestASetThatReachesTheStoreLateStillWaitsForTheOneThatItReplaces(t *testing.T) {
	for idle := time.Duration(0); idle < 2*time.Second; idle += 270 * time.Millisecond {
		simulate(t, func(old *set) {
			h := old.submit()
			next := old.another()
			next.startAll()
			next.cutStore()
			time.Sleep(5 * time.Second)
			old.saveMany(h, 1)
			old.setStoreFault(storetest.Fault{Delay: 200 * time.Millisecond}, old.members[:]...)
			time.Sleep(idle)
			next.mendStore()
			next.awaitService()
			for i, m := range old.members {
				if _, err := m.Crawl(old.ctx, ledger.Latest, h.id); err == nil {
					t.Errorf("idle for %v: the old coordinator %d still answers", idle, i)
				}
			}
		})
	}
}

func TestASetThatWasReplacedFromCopiesOfItsDisksShowsNothingStale(t *testing.T) {
	for _, cut := range []bool{false, true} {
		simulate(t, func(old *set) {
			old.network.cut.Store(cut)
			h := old.submit()
			time.Sleep(200 * time.Millisecond)
			next := old.another()
			next.kv.Bootstrap(old.kv.Disk())
			next.startAll()
			next.awaitService()
			must(next.members[0].Cancel(old.ctx, ledger.OwnWork, h.id))
			c, err := old.members[0].Crawl(old.ctx, ledger.Latest, h.id)
			if err == nil {
				t.Errorf("the sets are cut from each other: %v; the old one shows the crawl as %s", cut, c.Record.GetState())
			}
		})
	}
}

func TestASetThatWasReplacedWhileItWasCutFromTheStoreShowsNothingStale(t *testing.T) {
	simulate(t, func(old *set) {
		h := old.submit()
		old.cutStore()
		if err := old.replace(h.id); err != nil {
			t.Error(err)
		}
	})
}

// The two that were given up had only been cut off. They are a majority, and so can bootstrap by themselves.
func TestAnOverriddenCoordinatorThatIsCutFromTheStoreStopsWhenTheOthersBootstrap(t *testing.T) {
	simulate(t, func(old *set) {
		old.bootstrapping.Overridden = true
		old.restart(old.kv.Disk())
		old.awaitService()
		h := old.submit()
		for _, address := range old.addresses[1:] {
			old.network.backupes.Store(address, backup.New(backup.Config{}))
		}
		old.cutStore()
		old.network.slow.Store(old.addresses[0], 100*time.Millisecond) // Their word comes first, and must not end the notice.
		next := old.another()
		next.startAll()
		next.awaitService()
		must(next.members[0].Cancel(old.ctx, ledger.OwnWork, h.id))
		if _, err := old.members[0].Renew(old.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 8}}); err == nil {
			t.Error("it still renews leases")
		}
		if c, err := old.members[0].Crawl(old.ctx, ledger.Latest, h.id); err == nil {
			t.Errorf("it shows a cancelled crawl as %s", c.Record.State)
		}
	})
}

func TestAReplacedSetAcknowledgesNoChange(t *testing.T) {
	simulate(t, func(old *set) {
		h := old.submit()
		old.network.cut.Store(true)
		old.setStoreFault(storetest.Fault{Delay: 200 * time.Millisecond}, old.members[:]...)
		time.Sleep(5250 * time.Millisecond) // It has stored everything, and has just had an answer.
		old.another().startAll()
		time.Sleep(100 * time.Millisecond) // The epoch is closed, and the old set has yet to ask.
		must(old.members[0].Cancel(old.ctx, ledger.OwnWork, h.id))
		if old.members[0].Confirm(old.ctx, ledger.OwnWork) == nil {
			t.Error("a cancel that the new set lacks would be answered")
		}
	})
}

// As when a backup is tried out beside the cluster that it was taken from.
func TestARestoreOfACopyOfTheStoreStopsNoCoordinator(t *testing.T) {
	simulate(t, func(s *set) {
		h, trial := s.submit(), s.another()
		trial.bucket = storetest.New()
		for _, name := range s.objects("") {
			must(0, store.Write(s.ctx, trial.bucket, name, must(store.Read(s.ctx, s.bucket, name))))
		}
		trial.startAll()
		s.saveMany(h, 40)
		s.wantShown(h, crawl.Running, 40)
		trial.wantShown(h, crawl.Running, 0)
	})
}

func TestASetThatIsCutFromTheStoreStopsOnceItsSuccessorsCanReachIt(t *testing.T) {
	simulate(t, func(old *set) {
		h := old.submit()
		old.cutStore()
		old.network.cut.Store(true)
		next := old.another()
		next.bootstrapping.FormerStopped = true // The operator is wrong, and nothing can tell the old set yet.
		next.startAll()
		next.awaitService()
		must(next.members[0].Cancel(old.ctx, ledger.OwnWork, h.id))
		time.Sleep(time.Minute)
		old.network.cut.Store(false)
		time.Sleep(time.Minute)
		if c, err := old.members[0].Crawl(old.ctx, ledger.Latest, h.id); err == nil {
			t.Errorf("it shows a cancelled crawl as %s", c.Record.State)
		}
		if _, err := old.members[0].Suspend(old.ctx, ledger.OwnWork, h.id, ""); err == nil && old.members[0].Confirm(old.ctx, ledger.OwnWork) == nil {
			t.Error("it confirms a change that its successors will never have")
		}
	})
}

func TestASetAnswersUsersForTwoMinutesWithoutTheStore(t *testing.T) {
	simulate(t, func(s *set) {
		s.members[0].AllowBackup(s.ctx) // The epoch has its first snapshot before the outage.
		s.cutStore()
		cut := time.Now()
		time.Sleep(time.Minute)
		s.members[1].kill() // A restart neither ends the lease nor renews it.
		s.startWith(1, func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
		s.awaitService()
		for ; time.Since(cut) < 3*time.Minute; time.Sleep(time.Second) {
			must(s.members[0].Renew(s.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 8}, First: true}))
			for i, m := range s.members {
				if away, answers := time.Since(cut), m.CheckContact() == nil; answers && away > backup.Lease || !answers && away < backup.Lease-time.Second {
					t.Fatalf("after %v, coordinator %d answers users: %v", away, i, answers)
				} else if err := m.CheckHealth(s.ctx, ledger.Latest); err != nil {
					t.Fatalf("after %v, coordinator %d is unhealthy: %v", away, i, err)
				}
			}
		}
		s.members[2].kill()
		s.startWith(2, func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
		if s.awaitService(); s.members[2].CheckContact() == nil {
			t.Error("a restart has begun a new lease")
		}
		s.mendStore()
		time.Sleep(2 * time.Second)
		for i, m := range s.members {
			if m.CheckContact() != nil {
				t.Errorf("coordinator %d does not answer, although the store is back", i)
			}
		}
	})
}

func TestASetThatWasReplacedWhileItKeptAWorkerShowsNothingStale(t *testing.T) {
	simulate(t, func(old *set) {
		old.submit()
		old.cutStore()
		old.network.cut.Store(true)
		next := old.another()
		next.startAll()
		for began := time.Now(); !next.serves(); time.Sleep(100 * time.Millisecond) {
			must(old.members[0].Renew(old.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 8}, First: true}))
			if time.Since(began) > backup.Lease+20*time.Second {
				t.Fatal("the restore does not end")
			}
		}
		for i, m := range old.members {
			if m.CheckContact() == nil {
				t.Errorf("the old coordinator %d still answers users", i)
			}
		}
		if !next.logged.has("--old-stopped") {
			t.Error("the log does not say how to end the wait")
		}
	})
}

func (s *set) stopsWorkersAt(m *member) bool {
	return must(m.Renew(s.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 8}, First: true})).StandStill
}

func TestAReplacedSetStopsItsWorkersBeforeItsSuccessorsServe(t *testing.T) {
	simulate(t, func(old *set) {
		old.submit()
		old.cutStore()
		old.network.cut.Store(true)
		next := old.another()
		next.startAll()
		time.Sleep(backup.Lease + time.Second)
		for i, m := range old.members {
			if !old.stopsWorkersAt(m) || next.serves() {
				t.Errorf("the old coordinator %d keeps its workers fetching for too long", i)
			}
		}
	})
}

func TestWorkersFetchOnWhileAnyCoordinatorReachesTheStore(t *testing.T) {
	simulate(t, func(s *set) {
		s.submit()
		s.setStoreFault(storetest.Fault{Err: storetest.ErrInjected}, s.members[1:]...)
		for range 600 {
			if time.Sleep(time.Second); slices.ContainsFunc(s.members[:], s.stopsWorkersAt) {
				t.Fatal("a coordinator stops its workers")
			}
		}
	})
}

func TestARestoreDoesNotWaitForCoordinatorsThatAreKnownToHaveStopped(t *testing.T) {
	for _, known := range []string{"from the operator", "once they answer"} {
		simulate(t, func(old *set) {
			old.submit()
			old.cutStore()
			old.network.cut.Store(true)
			next := old.another()
			next.bootstrapping.FormerStopped = known == "from the operator"
			next.startAll()
			if time.Sleep(10 * time.Second); known == "once they answer" {
				old.network.cut.Store(false)
				time.Sleep(10 * time.Second)
			}
			if !next.serves() {
				t.Errorf("%s: the restore still waits", known)
			}
		})
	}
}
