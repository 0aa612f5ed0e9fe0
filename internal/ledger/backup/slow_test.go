package backup_test

// A coordinator that bootstraps later than the rest of its set may meet a second set in the store.

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// The slow coordinator does not know that its set has opened an epoch, and must not claim one above the second set's.
func TestASlowCoordinatorOfAReplacedSetDoesNotStopTheSecondSet(t *testing.T) {
	simulate(t, func(old *set) {
		h := old.submit()
		old.saveMany(h, 3)
		for _, m := range old.members {
			m.kill()
		}
		old.kv.Bootstrap(old.kv.Disk())
		held, release := context.WithCancel(old.ctx)
		defer release()
		old.startWith(2, func(storetest.Call) storetest.Fault {
			<-held.Done()
			return storetest.Fault{}
		})
		time.Sleep(100 * time.Millisecond)
		old.start(0)
		old.start(1)
		time.Sleep(2 * time.Second)
		old.setStoreFault(storetest.Fault{Err: storetest.ErrInjected}, old.members[:2]...) // so they keep their quorum for now
		next := old.another()
		next.kv.Bootstrap(old.kv.Disk())
		next.startAll()
		next.awaitService()
		hasEnded := func(m *member) bool { return len(m.ended) > 0 }
		if slices.ContainsFunc(old.members[:], hasEnded) {
			t.Fatal("the first set has already noticed, and may have no quorum")
		}
		release()
		time.Sleep(time.Second)
		old.mendStore()
		time.Sleep(10 * time.Second)
		both := slices.ContainsFunc(old.members[:], hasEnded) && slices.ContainsFunc(next.members[:], hasEnded)
		next.restart(next.kv.Disk())
		next.awaitService()
		next.wantShown(h, crawl.Running, 3)
		if both {
			t.Error("both sets take themselves for replaced")
		}
	})
}

// Two coordinators have claimed an epoch, and wait for leases before they open it. The third finds that a second set has closed it.
func TestASlowCoordinatorLeavesOneSetRunningIfItsOwnIsStillRestoring(t *testing.T) {
	for _, disks := range []string{"old", "empty"} {
		simulate(t, func(first *set) {
			h, old := first.submit(), first.kv.Disk()
			first.saveMany(h, 3)
			for _, m := range first.members {
				m.kill()
			}
			second := first.another()
			second.kv.Bootstrap(first.kv.Disk())
			if disks == "empty" {
				old = ledgertest.Disk{}
			}
			first.kv.Bootstrap(old)
			first.start(0)
			first.start(1)
			time.Sleep(time.Second)
			second.startAll()
			second.awaitService()
			time.Sleep(time.Second)
			first.start(2)
			time.Sleep(20 * time.Second)
			running := slices.DeleteFunc([]*set{first, second}, func(s *set) bool {
				return slices.ContainsFunc(s.members[:], func(m *member) bool { return len(m.ended) > 0 })
			})
			if len(running) != 1 {
				t.Fatalf("on %s disks, %d sets go on", disks, len(running))
			}
			running[0].wantShown(h, crawl.Running, 3)
		})
	}
}

func TestOfTwoSetsThatBootstrapTogetherOneGoesOn(t *testing.T) {
	forSeeds(t, func(first *set, random *rand.Rand) {
		h, old := first.submit(), first.kv.Disk()
		first.saveMany(h, 3)
		for _, m := range first.members {
			m.kill()
		}
		sets, disks := []*set{first, first.another()}, []ledgertest.Disk{{}, old, first.kv.Disk()}
		for _, s := range sets {
			s.kv.Bootstrap(disks[random.IntN(len(disks))])
		}
		apart := time.Millisecond << random.IntN(10)
		for _, i := range random.Perm(6) {
			sets[i/3].startWith(i%3, storeTakes(time.Duration(random.IntN(300))*time.Millisecond))
			time.Sleep(time.Duration(random.Int64N(int64(apart))))
		}
		time.Sleep(time.Minute)
		running := slices.DeleteFunc(sets, (*set).hasStopped)
		if len(running) != 1 {
			first.Fatalf("%d sets go on", len(running))
		}
		running[0].wantShown(h, crawl.Running, 3)
	})
}
