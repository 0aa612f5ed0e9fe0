package witness_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/witness"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

// replace starts a second set on empty disks, and returns what the first still shows of a crawl that the second has cancelled.
func (s *set) replace(id string) (breach error) {
	next := s.another()
	next.startAll()
	next.awaitService()
	must(next.members[0].Cancel(s.ctx, id))
	for i, m := range s.members {
		if c, err := m.Crawl(s.ctx, id); err == nil {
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
				if _, err := m.Crawl(old.ctx, h.id); err == nil {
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
			next.kv.Convene(old.kv.Disk())
			next.startAll()
			next.awaitService()
			must(next.members[0].Cancel(old.ctx, h.id))
			c, err := old.members[0].Crawl(old.ctx, h.id)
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

// The two that were given up had only been cut off. They are a majority, and so can convene by themselves.
func TestAnOverriddenCoordinatorThatIsCutFromTheStoreStopsWhenTheOthersConvene(t *testing.T) {
	simulate(t, func(old *set) {
		old.convening.Overridden = true
		old.restart(old.kv.Disk())
		old.awaitService()
		h := old.submit()
		for _, address := range old.addresses[1:] {
			old.network.witnesses.Store(address, witness.New(witness.Config{}))
		}
		old.cutStore()
		old.network.slow.Store(old.addresses[0], 100*time.Millisecond) // Their word comes first, and must not end the notice.
		next := old.another()
		next.startAll()
		next.awaitService()
		must(next.members[0].Cancel(old.ctx, h.id))
		if _, err := old.members[0].Renew(old.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 8}}); err == nil {
			t.Error("it still renews leases")
		}
		if c, err := old.members[0].Crawl(old.ctx, h.id); err == nil {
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
		must(old.members[0].Cancel(old.ctx, h.id))
		if old.members[0].Confirm(old.ctx) == nil {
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
		_ = old.replace(h.id) // Nothing can tell the old set yet.
		time.Sleep(time.Minute)
		old.network.cut.Store(false)
		time.Sleep(time.Minute)
		if c, err := old.members[0].Crawl(old.ctx, h.id); err == nil {
			t.Errorf("it shows a cancelled crawl as %s", c.Record.State)
		}
		if _, err := old.members[0].Suspend(old.ctx, h.id, ""); err == nil && old.members[0].Confirm(old.ctx) == nil {
			t.Error("it confirms a change that its successors will never have")
		}
	})
}

func TestASetThatHasLostTheStoreAndAllWorkersAnswersNoUserUntilEitherIsBack(t *testing.T) {
	for _, back := range []string{"the store", "a worker"} {
		simulate(t, func(s *set) {
			l := s.members[1]
			renew := func() {
				must(l.Renew(s.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 8}, First: true}))
			}
			s.cutStore()
			for range 60 {
				if renew(); l.CheckContact() != nil {
					t.Fatal("an outage of the store alone has stopped it")
				}
				time.Sleep(time.Second)
			}
			if time.Sleep(20 * time.Second); l.CheckContact() == nil || l.CheckHealth(s.ctx) == nil {
				t.Error("it still answers")
			}
			if back == "the store" {
				s.mendStore()
			} else {
				renew()
			}
			if time.Sleep(2 * time.Second); l.CheckContact() != nil {
				t.Errorf("it does not answer, although %s is back", back)
			}
		})
	}
}

func TestASetThatWasReplacedWhileItKeptAWorkerShowsNothingStale(t *testing.T) {
	simulate(t, func(old *set) {
		h, l := old.submit(), old.members[0]
		old.cutStore()
		old.network.cut.Store(true)
		_ = old.replace(h.id)
		for range 60 {
			time.Sleep(time.Second)
			must(l.Renew(old.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 8}, First: true}))
		}
		var breach error
		if c, err := l.Crawl(old.ctx, h.id); err == nil && l.CheckContact() == nil {
			breach = fmt.Errorf("it shows a cancelled crawl as %s", c.Record.State)
		}
		knownbug.Shows(t, "111", breach)
	})
}
