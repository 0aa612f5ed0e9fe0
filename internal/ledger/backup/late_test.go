package backup_test

// An upload may land long after its sender has given up, and a proxy may repeat one that has been answered.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/backup"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// keep returns a function that stores some objects again, as late uploads would.
func (s *set) keep(suffix string) (land func()) {
	objects := map[string][]byte{}
	for _, name := range s.objects(suffix) {
		objects[name] = must(store.Read(s.ctx, s.bucket, name))
	}
	return func() {
		for name, data := range objects {
			must(0, store.Write(s.ctx, s.bucket, name, data))
		}
	}
}

// saveIntoALateObject saves three pages, and a fourth whose object is on its way when the store goes away.
func (s *set) saveIntoALateObject(h *holding) (land func()) {
	s.saveMany(h, 3)
	time.Sleep(2 * time.Second)
	s.setStoreFault(storetest.Fault{Err: storetest.ErrInjected, Lands: true}, s.members[:]...)
	s.saveMany(h, 1)
	s.cutStore()
	time.Sleep(time.Second)
	last, land := slices.Max(s.objects(".changes")), s.keep(".changes")
	must(0, errors.Join(s.bucket.Delete(s.ctx, last), s.bucket.Delete(s.ctx, last+".twin")))
	return land
}

func TestChangesOutlastALateObjectAndBootstrapsThatStoreNoSnapshot(t *testing.T) {
	for _, restored := range []bool{false, true} {
		simulate(t, func(s *set) {
			land := s.saveIntoALateObject(s.submit())
			disk := s.kv.Disk()
			if restored {
				disk = ledgertest.Disk{}
			}
			s.bootstrapWith(disk, storeRefuses(".snapshot"))
			s.awaitService()
			accepted := s.submit()
			s.bootstrapWith(s.kv.Disk(), storeIsFull)
			time.Sleep(time.Second)
			land()
			s.restartAllWith(storeRefuses(".snapshot"))
			s.restartAllWith(nil)
			s.wantShown(accepted, crawl.Running, 0)
		})
	}
}

func TestALateObjectThatOtherDisksHaveShownOutlastsTheReturnOfARestoredLedger(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		land := s.saveIntoALateObject(h)
		s.bootstrapWith(ledgertest.Disk{}, storeRefuses(".snapshot"))
		s.awaitService()
		restored := s.kv.Disk()
		land()
		for _, disk := range []ledgertest.Disk{{}, restored} {
			s.restart(disk)
			s.awaitService()
			s.wantShown(h, crawl.Running, 4)
		}
	})
}

func TestAClaimThatLandsLateDoesNotReopenAReplacedSet(t *testing.T) {
	simulate(t, func(old *set) {
		h, land := old.submit(), old.keep("claim")
		old.cutStore()
		old.network.cut.Store(true)
		next := old.another()
		next.startAll()
		time.Sleep(backup.Lease + time.Minute)
		land()
		old.save(h, wire.Ending_KEEP)
		old.mendStore()
		time.Sleep(5 * time.Second)
		if shown, _ := old.members[0].CachedCrawl(h.id); shown.Head.GetPosition().GetSaved() > 0 || !old.hasStopped() {
			t.Errorf("the first set goes on, and has shown %v", shown.Head)
		}
		next.wantShown(h, crawl.Running, 0)
	})
}

func (s *set) hasStopped() bool {
	return slices.ContainsFunc(s.members[:], func(m *member) bool { return len(m.ended) > 0 })
}

// An echo remembers every upload that was sent, whatever became of it.
type echo struct {
	store.Store
	sent *sync.Map // contents by name
}

func (e echo) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	e.sent.Store(name, must(io.ReadAll(io.NewSectionReader(data, 0, size))))
	return e.Store.Put(ctx, name, data, size)
}

// forSeeds runs a few seeds, or a thousand among the long tests.
func forSeeds(t *testing.T, test func(*set, *rand.Rand)) {
	seeds := uint64(3)
	if long.Wanted() {
		seeds = 1000
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, func(s *set) { test(s, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func storeTakes(delay time.Duration) storetest.Hook {
	return func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: delay} }
}

// The coordinators bootstrap again and again, often cut short, while any upload that was ever sent may land.
func TestNoBootstrapLosesWhatWasShownOrIssuesATokenTwice(t *testing.T) {
	faults := []storetest.Hook{nil, nil, storeIsFull, storeIsAway, storeRefuses(".snapshot"), storeRefuses(".snapshot"),
		storeRefuses(".changes"), storeRefuses("claim"), storeRefuses("closed"), storeTakes(300 * time.Millisecond)}
	forSeeds(t, func(s *set, random *rand.Rand) {
		h, sent := s.submit(), new(sync.Map)
		s.wrap = func(view store.Store) store.Store { return echo{view, sent} }
		disks, swaps := []ledgertest.Disk{{}}, random.IntN(2) == 0
		var accepted []*holding
		var shown int64
		for round := range 20 {
			for name, content := range sent.Range {
				if random.IntN(4) == 0 {
					must(0, store.Write(s.ctx, s.bucket, name.(string), content.([]byte)))
				}
			}
			disk := s.kv.Disk()
			if disks = append(disks, disk); swaps && random.IntN(2) == 0 {
				disk, accepted = disks[random.IntN(len(disks))], nil
			}
			if round%5 == 4 {
				s.restart(disk)
				s.awaitService()
			} else {
				s.bootstrapWith(disk, faults[random.IntN(len(faults))])
				time.Sleep(time.Millisecond << random.IntN(14))
			}
			probe, cancel := context.WithTimeout(s.ctx, 10*time.Millisecond)
			err := s.members[0].Sync(probe, ledger.Latest)
			if cancel(); err != nil {
				continue
			}
			last := h.token
			if s.follow(h).Inherited {
				release := &wire.Commit{Crawl: h.id, Token: h.token, Ending: wire.Ending_RELEASE}
				must(s.members[0].Commit(s.ctx, &wire.CommitRequest{Lease: "w", Commits: []*wire.Commit{release}}))
			}
			own := s.follow(h).Head
			if own.Token <= last || own.Position.GetSaved() < shown || s.hasStopped() {
				s.Fatalf("round %d: %v follows token %d and %d pages; stopped: %v", round, own, last, shown, s.hasStopped())
			}
			for _, earlier := range accepted {
				must(s.members[0].Crawl(s.ctx, ledger.Latest, earlier.id))
			}
			h.saved = own.Position.GetSaved()
			s.saveMany(h, 2)
			accepted = append(accepted, s.submitAt(s.members[0]))
			if c, err := s.members[0].Crawl(s.ctx, ledger.Latest, h.id); err == nil {
				if c.Head.Position.GetSaved() < shown {
					s.Fatalf("round %d: %v is shown after %d pages", round, c.Head, shown)
				}
				shown = c.Head.Position.GetSaved()
			}
		}
		if shown == 0 {
			s.Error("no page was ever shown")
		}
	})
}
