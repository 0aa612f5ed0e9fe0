package witness_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestACrawlThatWasAcceptedWhileTheStoreWasAwayOutlastsAllDisks(t *testing.T) {
	simulate(t, func(s *set) {
		s.submit()
		s.cutStore()
		h := s.submit()
		s.restart(ledgertest.Disk{})
		s.awaitService()
		_, err := s.members[0].Crawl(s.ctx, h.id)
		knownbug.Shows(t, "L1 (the store away, and then all disks lost)", err)
	})
}

func breachIf(broken bool, how string) error {
	if broken {
		return errors.New(how)
	}
	return nil
}

func TestARestoreNoticesThatBothCopiesOfTheLastObjectAreGone(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 20)
		last := slices.Max(s.objects(".changes"))
		must(0, errors.Join(s.bucket.Delete(s.ctx, last), s.bucket.Delete(s.ctx, last+".twin")))
		s.restart(ledgertest.Disk{})
		time.Sleep(time.Minute)
		c, err := s.members[0].Crawl(s.ctx, h.id)
		knownbug.Shows(t, "L4 (both copies of the last object lost, and all disks)", breachIf(err == nil && c.Head.Position.Saved < h.saved, "a count has fallen"))
	})
}

func TestCoordinatorsThatRestartWhileTheStoreIsAwayServe(t *testing.T) {
	simulate(t, func(s *set) {
		s.submit()
		s.restart(s.kv.Disk())
		s.cutStore()
		time.Sleep(time.Minute)
		knownbug.Shows(t, "H11 (a restart of all while the store is away)", s.members[0].Sync(s.ctx))
	})
}

// A POST is answered, and a run is shown for good, only once the store has its crawl.
func TestNoCrawlStartsThatTheLossOfAllDisksCouldMakeAgain(t *testing.T) {
	for name, create := range map[string]func(*set, crawl.Spec){
		"a POST": func(s *set, spec crawl.Spec) { must(s.members[0].Submit(s.ctx, "tenant", spec, "key")) },
		"a run": func(s *set, spec crawl.Spec) {
			must(s.members[0].CreateSchedule(s.ctx, "tenant", spec, "", "", &wire.ScheduleRecord{Cron: "* * * * *", Timezone: "UTC"}, time.Now()))
			term := must(s.members[0].Lead(s.ctx, "a"))
			s.tasks.Go(func() { _ = term.Run(s.ctx) })
			time.Sleep(2 * time.Second)
		},
	} {
		simulate(t, func(s *set) {
			first, spec := s.submit(), crawl.DefaultSpec()
			spec.Seeds = []string{"http://news.test/"}
			s.setStoreFault(storetest.Fault{Delay: 5 * time.Second}, s.members[:]...)
			create(s, spec)
			news := must(s.members[0].Watch(s.ctx, &wire.WatchRequest{Lease: "w"}))
			s.restart(ledgertest.Disk{})
			s.awaitService()
			lost := slices.ContainsFunc(news.Changed, func(a *wire.Assignment) bool {
				_, err := s.members[0].Crawl(s.ctx, a.Head.Partition)
				return errors.Is(err, ledger.ErrNoCrawl) && a.Head.Partition != first.id
			})
			knownbug.Shows(t, "L1 (a crawl starts before the store has it)", breachIf(lost, name+" gave a worker a crawl that is gone"))
		})
	}
}

// replace starts a second set on empty disks, and returns what the first still shows of a crawl that the second has cancelled.
func (s *set) replace(id string) (breach error) {
	next := &set{T: s.T, ctx: s.ctx, tasks: s.tasks, bucket: s.bucket, kv: ledgertest.NewCluster()}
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
			next := &set{T: t, ctx: old.ctx, tasks: old.tasks, bucket: old.bucket, kv: ledgertest.NewCluster()}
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
	simulate(t, func(old *set) {
		h := old.submit()
		time.Sleep(200 * time.Millisecond)
		next := &set{T: t, ctx: old.ctx, tasks: old.tasks, bucket: old.bucket, kv: ledgertest.NewCluster()}
		next.kv.Convene(old.kv.Disk())
		next.startAll()
		next.awaitService()
		must(next.members[0].Cancel(old.ctx, h.id))
		c, err := old.members[0].Crawl(old.ctx, h.id)
		knownbug.Shows(t, "L1 (two sets of coordinators, on copies of the same disks)", breachIf(err == nil, fmt.Sprint("the old set shows the crawl as ", c.Record.GetState())))
	})
}

func TestASetThatWasReplacedWhileItWasCutFromTheStoreShowsNothingStale(t *testing.T) {
	simulate(t, func(old *set) {
		h := old.submit()
		old.cutStore()
		knownbug.Shows(t, "L1 (two sets of coordinators, of which the first is cut from the store)", old.replace(h.id))
	})
}

func TestTheStoresCopyHasNoPasswordOfATenant(t *testing.T) {
	simulate(t, func(s *set) {
		must(s.members[0].CreateWebhook(s.ctx, "tenant", &wire.Webhook{Url: "http://me:hunter2@hooks.test/"}, ""))
		s.members[0].Confirm(s.ctx)
		readable := slices.ContainsFunc(s.objects(""), func(name string) bool {
			data, _ := store.Read(s.ctx, s.bucket, name)
			return bytes.Contains(data, []byte("hunter2"))
		})
		knownbug.Shows(t, "S7 (passwords in the ledger's copy)", breachIf(readable, "whoever reads the store has the password"))
	})
}
