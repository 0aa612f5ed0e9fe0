package witness_test

// An epoch that is opened on a full store can record only deletions, and uploads that land late must not mislead it.

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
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

// startWhile starts all three, with a store that is full for as long as full is true.
func (s *set) startWhile(full *atomic.Bool) {
	for i := range s.members {
		s.startWith(i, func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put && full.Load() {
				fault.Err = store.ErrFull
			}
			return fault
		})
	}
}

func (s *set) restartWhile(disk ledgertest.Disk, full *atomic.Bool) {
	for _, m := range s.members {
		m.kill()
	}
	s.kv.Convene(disk)
	s.startWhile(full)
	s.awaitService()
}

func TestAClaimThatLandsLateDoesNotReopenAReplacedSet(t *testing.T) {
	simulate(t, func(old *set) {
		h, land := old.submit(), old.keep("claim")
		next := &set{T: t, ctx: old.ctx, tasks: old.tasks, bucket: old.bucket, kv: ledgertest.NewCluster()}
		var full atomic.Bool
		full.Store(true)
		next.startWhile(&full)
		time.Sleep(200 * time.Millisecond)
		full.Store(false)
		land()
		old.save(h, wire.Ending_KEEP)
		time.Sleep(time.Second)
		before, _ := old.members[0].CachedCrawl(h.id)
		time.Sleep(10 * time.Second)
		after, err := next.members[0].Crawl(old.ctx, h.id)
		fell := err == nil && after.Head.Position.GetSaved() < before.Head.GetPosition().GetSaved()
		if fell || err != nil {
			t.Errorf("the first set has shown %v, and the second shows %v, %v", before.Head, after.Head, err)
		}
	})
}

// A laggard leaves the first upload of each spare on its way. If it hedges, it sends a second, as the S3 client does.
type laggard struct {
	store.Store
	hedges bool
	seen   *sync.Map
	late   chan func()
}

func (l laggard) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if strings.HasSuffix(name, "spare") {
		store.NoteUpload(ctx)
		if _, seen := l.seen.LoadOrStore(path.Dir(name), true); !seen {
			content := must(io.ReadAll(io.NewSectionReader(data, 0, size)))
			l.late <- func() { must(0, store.Write(context.Background(), l.Store, name, content)) }
			if !l.hedges {
				return storetest.ErrInjected
			}
			store.NoteUpload(ctx)
		}
	}
	return l.Store.Put(ctx, name, data, size)
}

func TestASpareThatLandsLateIssuesNoTokenTwice(t *testing.T) {
	for _, hedges := range []bool{false, true} {
		simulate(t, func(s *set) {
			h, late := s.submit(), make(chan func(), 100)
			s.wrap = func(view store.Store) store.Store { return laggard{view, hedges, new(sync.Map), late} }
			s.restart(s.kv.Disk())
			s.awaitService()
			time.Sleep(time.Second)
			s.wrap = nil
			old := s.kv.Disk()
			var full atomic.Bool
			full.Store(true)
			nextToken := func() int64 {
				s.restartWhile(old, &full)
				time.Sleep(time.Second)
				return must(s.members[0].Crawl(s.ctx, h.id)).Head.Token
			}
			first := nextToken()
			if len(late) == 0 {
				t.Fatal("no spare is on its way")
			}
			for len(late) > 0 {
				(<-late)()
			}
			if second := nextToken(); second <= first {
				t.Errorf("with hedging %v, token %d followed %d", hedges, second, first)
			}
		})
	}
}

func TestAnEpochsFirstSnapshotThatLandsLateStopsNoCoordinator(t *testing.T) {
	simulate(t, func(s *set) {
		s.submit()
		time.Sleep(2 * time.Second)
		var full atomic.Bool
		full.Store(true)
		s.restartWhile(s.kv.Disk(), &full)
		disk, earlier := s.kv.Disk(), s.objects("")
		for _, m := range s.members { // There is room, but the snapshot is never witnessed.
			m.store.SetHook(func(call storetest.Call) (fault storetest.Fault) {
				if call.Op == storetest.Get {
					fault.Err = storetest.ErrInjected
				}
				return fault
			})
		}
		time.Sleep(2 * time.Second)
		s.cutStore()
		land := s.keep(".snapshot")
		for _, name := range s.objects("") {
			if strings.Contains(name, ".snapshot") && !slices.Contains(earlier, name) {
				must(0, s.bucket.Delete(s.ctx, name))
			}
		}
		s.restartWhile(disk, &full)
		land()
		full.Store(false)
		time.Sleep(5 * time.Second)
		if slices.ContainsFunc(s.members[:], func(m *member) bool { return len(m.ended) > 0 }) {
			t.Error("the only set takes itself for replaced")
		}
	})
}

// The second set waits for leases between its comparison with the store and the use of its spare.
func TestASecondSetTakesOverWhatTheFirstShowedUnderALateClaim(t *testing.T) {
	simulate(t, func(old *set) {
		h, land := old.submit(), old.keep("claim")
		next := &set{T: t, ctx: old.ctx, tasks: old.tasks, bucket: old.bucket, kv: ledgertest.NewCluster()}
		var full atomic.Bool
		full.Store(true)
		next.startWhile(&full)
		time.Sleep(200 * time.Millisecond)
		for _, m := range old.members { // Their claim lands again whenever they look for it.
			m.store.SetHook(func(call storetest.Call) storetest.Fault {
				if call.Op == storetest.Get && strings.HasSuffix(call.Name, "claim") {
					land()
				}
				return storetest.Fault{}
			})
		}
		old.saveMany(h, 3)
		old.wantShown(h, crawl.Running, 3)
		next.awaitService()
		old.save(h, wire.Ending_KEEP)
		time.Sleep(time.Second)
		for _, m := range old.members {
			if c, _ := m.CachedCrawl(h.id); c.Head.GetPosition().GetSaved() > 3 {
				t.Errorf("the first set shows %v", c.Head)
			}
		}
		next.wantShown(h, crawl.Running, 3)
		full.Store(false)
		time.Sleep(2 * time.Second)
		next.wantShown(h, crawl.Running, 3)
	})
}

func TestGoodDisksKeepTheirChangesIfAnObjectLandsWhileTheyConvene(t *testing.T) {
	for _, refused := range []string{"", "claim"} { // all uploads, or only the last, so that they take a spare of their own
		simulate(t, func(s *set) {
			h := s.submit()
			s.saveMany(h, 3)
			s.setStoreFault(storetest.Fault{Err: storetest.ErrInjected, Lands: true}, s.members[:]...)
			s.saveMany(h, 1)
			s.fillStore()
			last, land := slices.Max(s.objects(".changes")), s.keep(".changes")
			must(0, errors.Join(s.bucket.Delete(s.ctx, last), s.bucket.Delete(s.ctx, last+".twin")))
			s.saveMany(h, 2)
			for _, m := range s.members {
				m.kill()
			}
			s.kv.Convene(s.kv.Disk())
			var landed atomic.Bool
			secondTry := time.Now().Add(1200 * time.Millisecond)
			for i := range s.members {
				s.startWith(i, func(call storetest.Call) (fault storetest.Fault) {
					if call.Op == storetest.Delete && strings.HasSuffix(call.Name, "spare") && !landed.Swap(true) {
						land()
					}
					if call.Op == storetest.Put && strings.HasSuffix(call.Name, refused) && (refused == "" || !landed.Load()) {
						fault.Err = store.ErrFull
						if time.Now().Before(secondTry) {
							fault.Err = storetest.ErrInjected
						}
					}
					return fault
				})
			}
			s.awaitService()
			s.mendStore()
			time.Sleep(2 * time.Second)
			s.wantShown(h, crawl.Running, 6)
		})
	}
}

func TestOfTwoSetsThatConvenedOnAFullStoreTheLaterGoesOn(t *testing.T) {
	simulate(t, func(old *set) {
		h := old.submit()
		old.saveMany(h, 3)
		var oldFull, nextFull atomic.Bool
		oldFull.Store(true)
		nextFull.Store(true)
		old.restartWhile(old.kv.Disk(), &oldFull)
		next := &set{T: t, ctx: old.ctx, tasks: old.tasks, bucket: old.bucket, kv: ledgertest.NewCluster()}
		next.startWhile(&nextFull)
		next.awaitService()
		before := old.objects("")
		oldFull.Store(false)
		time.Sleep(3 * time.Second)
		if after := old.objects(""); !slices.Equal(before, after) {
			t.Errorf("the old set has changed %v to %v", before, after)
		}
		nextFull.Store(false)
		time.Sleep(3 * time.Second)
		for i, m := range old.members {
			if len(m.ended) == 0 || len(next.members[i].ended) > 0 {
				t.Fatalf("the old coordinator %d carries on, or the new one does not", i)
			}
		}
		next.wantShown(h, crawl.Running, 3)
	})
}
