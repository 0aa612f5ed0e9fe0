package witness_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/ledger/witness"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// A set is three coordinators' ledgers over one raft group, on a simulated clock.
type set struct {
	*testing.T
	ctx     context.Context
	tasks   *sync.WaitGroup
	bucket  *storetest.Store
	kv      *ledgertest.Cluster
	members [3]*member
	wrap    func(store.Store) store.Store // for the members that start next; may be nil
}

type member struct {
	*ledger.Ledger
	client *ledgertest.Client
	store  *storetest.Store
	kill   func()
	ended  chan error
}

func simulate(t *testing.T, test func(*set)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := &set{T: t, ctx: ctx, tasks: new(sync.WaitGroup), bucket: storetest.New(), kv: ledgertest.NewCluster()}
		defer s.tasks.Wait()
		defer cancel()
		s.startAll()
		s.awaitService()
		test(s)
	})
}

func (s *set) start(i int) { s.startWith(i, nil) }

func (s *set) startWith(i int, faults storetest.Hook) {
	ctx, kill := context.WithCancel(s.ctx)
	log := slog.New(slog.DiscardHandler)
	m := &member{
		Ledger: ledger.New(ledger.Config{MaxRunning: 1 << 20, Log: log}),
		client: s.kv.Client(rand.Uint64()), store: s.bucket.View(faults), kill: kill, ended: make(chan error, 1),
	}
	m.client.SetFaults(ledgertest.Faults{Delay: 2 * time.Millisecond})
	s.members[i] = m
	var view store.Store = m.store
	if s.wrap != nil {
		view = s.wrap(view)
	}
	s.tasks.Go(func() {
		defer m.client.Settle()
		m.ended <- m.Run(ctx, witness.New(witness.Config{KV: m.client, Store: view, Log: log, CheckStore: func(context.Context) error { return nil }}))
	})
}

func (s *set) startAll() {
	for i := range s.members {
		s.start(i)
	}
}

// restart kills all three, and starts them again on a disk.
func (s *set) restart(disk ledgertest.Disk) {
	for _, m := range s.members {
		m.kill()
	}
	s.kv.Convene(disk)
	s.startAll()
}

func (s *set) awaitService() {
	s.Helper()
	deadline := time.Now().Add(time.Minute)
	for _, m := range s.members {
		for ; m.Sync(s.ctx) != nil; time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				s.Fatal("the ledger does not serve")
			}
		}
	}
}

func (s *set) setStoreFault(fault storetest.Fault, members ...*member) {
	for _, m := range members {
		m.store.SetHook(func(storetest.Call) storetest.Fault { return fault })
	}
}

func (s *set) cutStore() {
	s.setStoreFault(storetest.Fault{Err: storetest.ErrInjected}, s.members[:]...)
}

func (s *set) mendStore() { s.setStoreFault(storetest.Fault{}, s.members[:]...) }

func (s *set) objects(suffix string) (names []string) {
	for _, o := range s.bucket.Objects() {
		if strings.HasSuffix(o.Name, suffix) {
			names = append(names, o.Name)
		}
	}
	return names
}

// A holding is a crawl as its worker knows it.
type holding struct {
	id           string
	token, saved int64
}

func (s *set) submit() *holding {
	l, spec := s.members[0], crawl.DefaultSpec()
	spec.Seeds = []string{"http://news.test/"}
	must(l.Renew(s.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 8}, First: true}))
	c := must(l.Submit(s.ctx, "tenant", spec, ""))
	l.Confirm(s.ctx)
	return &holding{id: c.ID, token: c.Head.Token}
}

// save commits one more page, and reports whether that was accepted.
func (s *set) save(h *holding, ending wire.Ending) bool {
	n := h.saved + 1
	reply, err := s.members[0].Commit(s.ctx, &wire.CommitRequest{Lease: "w", Commits: []*wire.Commit{{
		Crawl: h.id, Token: h.token, Version: 1, Generation: 1, Ending: ending,
		Position: &wire.Position{Sequence: n, Saved: n, Discovered: n, ArchiveBytes: n},
	}}})
	if err != nil || reply.Results[0].Rejected {
		return false
	}
	h.saved = n
	return true
}

func (s *set) saveMany(h *holding, pages int) {
	for range pages {
		if !s.save(h, wire.Ending_KEEP) {
			s.Fatalf("page %d was not accepted", h.saved+1)
		}
		time.Sleep(150 * time.Millisecond)
	}
}

func (s *set) wantShown(h *holding, state crawl.State, saved int64) {
	s.Helper()
	for i, m := range s.members {
		c, err := m.Crawl(s.ctx, h.id)
		if err != nil || c.Head.Position.Saved != saved || c.Record.State != string(state) {
			s.Fatalf("coordinator %d shows %v, %v, %v; want %s with %d pages", i, c.Record, c.Head, err, state, saved)
		}
		for _, listed := range []crawl.State{crawl.Running, crawl.Paused, crawl.Finished} {
			page, _, err := m.Crawls(s.ctx, ledger.Query{State: listed, Limit: 10})
			if err != nil || slices.ContainsFunc(page, func(c ledger.Crawl) bool { return c.ID == h.id }) != (listed == state) {
				s.Fatalf("coordinator %d lists as %s: %v, %v", i, listed, page, err)
			}
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOldAndEmptyDisksCatchUpAndFenceTheHolder(t *testing.T) {
	for _, disks := range []string{"old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			simulate(t, func(s *set) {
				h, gone := s.submit(), s.submit()
				s.saveMany(h, 3)
				old := s.kv.Disk()
				s.saveMany(h, 200)
				cancelled := must(s.members[0].Cancel(s.ctx, gone.id))
				if err := s.members[0].Delete(s.ctx, cancelled, func() error { return nil }); err != nil {
					t.Fatal(err)
				}
				s.members[0].Confirm(s.ctx)
				if disks == "empty" {
					old = ledgertest.Disk{}
				}
				s.restart(old)
				s.awaitService()
				s.wantShown(h, crawl.Running, 203)
				if _, err := s.members[1].Crawl(s.ctx, gone.id); !errors.Is(err, ledger.ErrNoCrawl) {
					t.Errorf("a deleted crawl has come back: %v", err)
				}
				if s.save(h, wire.Ending_KEEP) {
					t.Error("a token from before the restore was accepted")
				}
			})
		})
	}
}

func TestOnlyARestoreCountsAsTheLossOfALease(t *testing.T) {
	for _, restored := range []bool{false, true} {
		simulate(t, func(s *set) {
			s.saveMany(s.submit(), 3)
			time.Sleep(time.Second)
			disk, restarted := s.kv.Disk(), time.Now()
			if restored {
				disk = ledgertest.Disk{}
			}
			s.restart(disk)
			s.awaitService()
			if l := s.members[0]; l.LastLeave().Before(restarted) == restored || l.Reloaded().Before(restarted) {
				t.Errorf("restored: %v. It restarted at %v; the last lease ended at %v, and it reloaded at %v", restored, restarted, l.LastLeave(), l.Reloaded())
			}
		})
	}
}

func TestALedgerFromBeforeTheWitnessBeginsToBeWitnessed(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		for _, m := range s.members {
			m.kill()
		}
		_, _, _ = s.kv.Client(0).Apply(s.ctx, []kv.Txn{{Then: []kv.Write{{Key: rules.WitnessKey, Delete: true}}}})
		s.bucket = storetest.New()
		for _, disk := range []ledgertest.Disk{s.kv.Disk(), {}} {
			s.restart(disk)
			s.awaitService()
			s.wantShown(h, crawl.Running, 3)
		}
	})
}

func TestWhileTheStoreIsAwayTheLastWitnessedProgressIsShown(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		s.cutStore()
		s.saveMany(h, 100) // more heads than a crawl keeps
		s.save(h, wire.Ending_FINISH)
		began := time.Now()
		s.wantShown(h, crawl.Running, 3)
		s.wantShown(s.submit(), crawl.Running, 0)
		if waited := time.Since(began); waited > time.Second/2 {
			t.Errorf("answers waited %v for a store that is known to be away", waited)
		}

		// One that never saw the witnessed head says so, and does not guess.
		s.members[2].kill()
		s.start(2)
		s.cutStore()
		s.awaitService()
		if c, err := s.members[2].Crawl(s.ctx, h.id); !errors.Is(err, ledger.ErrUnavailable) {
			t.Errorf("a restarted coordinator shows %v, %v", c.Head, err)
		}
		s.mendStore()
		time.Sleep(2 * time.Second)
		s.wantShown(h, crawl.Finished, 104)
	})
}

func TestAPauseIsShownOnlyWithTheCommitThatCausedIt(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.cutStore()
		s.save(h, wire.Ending_PAUSE)
		s.wantShown(h, crawl.Running, 0)
		s.mendStore()
		time.Sleep(2 * time.Second)
		s.wantShown(h, crawl.Paused, 1)
		s.cutStore()
		must(s.members[0].Edit(s.ctx, h.id, "", func(*crawl.Spec) error { return nil }))
		s.wantShown(h, crawl.Paused, 1)

		// A pause without a commit has nothing to wait for.
		idle := s.submit()
		pause := &wire.Commit{Crawl: idle.id, Token: idle.token, Version: 1, Ending: wire.Ending_PAUSE}
		must(s.members[0].Commit(s.ctx, &wire.CommitRequest{Lease: "w", Commits: []*wire.Commit{pause}}))
		s.wantShown(idle, crawl.Paused, 0)
	})
}

func (s *set) fillStore() {
	for _, m := range s.members {
		m.store.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put {
				fault.Err = store.ErrFull
			}
			return fault
		})
	}
}

// restartFull restarts all three while the store is full.
func (s *set) restartFull(disk ledgertest.Disk) {
	s.restart(disk)
	s.fillStore()
	s.awaitService()
}

func TestCoordinatorsThatRestartOnAFullStoreShowWhatItHas(t *testing.T) {
	for _, diskIsOld := range []bool{false, true} {
		simulate(t, func(s *set) {
			running, finished, disk, saved := s.submit(), s.submit(), s.kv.Disk(), int64(5)
			s.saveMany(running, 5)
			s.save(finished, wire.Ending_FINISH)
			time.Sleep(time.Second)
			s.fillStore()
			s.saveMany(running, 2)
			if !diskIsOld {
				disk, saved = s.kv.Disk(), 7
			}
			for range 2 {
				s.restartFull(disk)
				s.wantShown(running, crawl.Running, 5)
				s.wantShown(finished, crawl.Finished, 1)
				disk = s.kv.Disk()
			}
			s.mendStore()
			time.Sleep(2 * time.Second)
			s.wantShown(running, crawl.Running, saved)
			s.restart(ledgertest.Disk{})
			s.awaitService()
			s.wantShown(running, crawl.Running, saved)
		})
	}
}

func TestAnEpochThatCouldNotBeClaimedYieldsToOneThatWas(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		time.Sleep(time.Second)
		good := s.kv.Disk()
		s.restartFull(good)
		s.restartFull(s.kv.Disk()) // It has now been compared twice with the same objects.
		unclaimed := s.kv.Disk()
		s.restart(good)
		s.awaitService()
		h.token = must(s.members[0].Crawl(s.ctx, h.id)).Head.Token
		s.saveMany(h, 4)
		time.Sleep(time.Second)
		s.restart(unclaimed)
		s.awaitService()
		s.wantShown(h, crawl.Running, 7)
	})
}

func TestAnUnclaimedEpochDoesNotCloseALaterOne(t *testing.T) {
	simulate(t, func(old *set) {
		h := old.submit()
		old.saveMany(h, 3)
		time.Sleep(time.Second)
		old.restartFull(old.kv.Disk())
		later := &set{T: t, ctx: old.ctx, tasks: old.tasks, bucket: old.bucket, kv: ledgertest.NewCluster()}
		later.startAll()
		for _, m := range later.members {
			m.store.SetHook(func(call storetest.Call) (fault storetest.Fault) {
				if call.Op == storetest.Put && strings.HasSuffix(call.Name, "snapshot") {
					fault.Delay = time.Second
				}
				return fault
			})
		}
		later.awaitService()
		old.mendStore()
		time.Sleep(3 * time.Second)
		if len(old.members[0].ended)+len(old.members[1].ended)+len(old.members[2].ended) == 0 {
			t.Error("the old set carries on, although a restore would prefer the later one's snapshot")
		}
		later.wantShown(h, crawl.Running, 3)
	})
}

func TestASecondSetOnAFullStoreFencesTheFirst(t *testing.T) {
	for _, disks := range []string{"copied", "empty"} {
		t.Run(disks, func(t *testing.T) {
			simulate(t, func(old *set) {
				h := old.submit()
				old.saveMany(h, 3)
				old.fillStore()
				next := &set{T: t, ctx: old.ctx, tasks: old.tasks, bucket: old.bucket, kv: ledgertest.NewCluster()}
				if disks == "copied" {
					next.kv.Convene(old.kv.Disk())
				}
				next.startAll()
				next.fillStore()
				next.awaitService()

				old.mendStore() // The old set is the first to find room.
				old.save(h, wire.Ending_KEEP)
				time.Sleep(3 * time.Second)
				for _, m := range old.members {
					if c, _ := m.CachedCrawl(h.id); c.Head.Position.Saved != 3 {
						t.Errorf("the old set shows %d pages, which the new one lacks", c.Head.Position.Saved)
					}
				}
				next.mendStore()
				h.token, h.saved = must(next.members[0].Crawl(old.ctx, h.id)).Head.Token, 3
				next.saveMany(h, 10)
				next.wantShown(h, crawl.Running, 13)
			})
		})
	}
}

func TestAFullStoreAllowsFiveRestartsOfCoordinatorsThatStartApart(t *testing.T) {
	simulate(t, func(s *set) {
		h, old := s.submit(), s.kv.Disk()
		s.saveMany(h, 3)
		for range 5 {
			for _, m := range s.members {
				m.kill()
			}
			s.kv.Convene(old)
			for i := range s.members {
				s.start(i)
				s.fillStore()
				time.Sleep(100 * time.Millisecond)
			}
			s.awaitService()
			s.wantShown(h, crawl.Running, 3)
			token := must(s.members[0].Crawl(s.ctx, h.id)).Head.Token
			if token <= h.token {
				t.Errorf("token %d followed %d", token, h.token)
			}
			h.token = token
		}
	})
}

func TestTriesThatFailDoNotUseUpTheSpareEpochs(t *testing.T) {
	simulate(t, func(s *set) {
		h, old := s.submit(), s.kv.Disk()
		s.saveMany(h, 3)
		time.Sleep(time.Second)
		s.restart(old)
		readsFailUntil := time.Now().Add(3 * time.Second)
		for _, m := range s.members {
			m.store.SetHook(func(call storetest.Call) (fault storetest.Fault) {
				switch {
				case call.Op == storetest.Put:
					fault.Err = store.ErrFull
				case call.Op == storetest.Get && time.Now().Before(readsFailUntil):
					fault.Err = storetest.ErrInjected
				}
				return fault
			})
		}
		s.awaitService()
		s.wantShown(h, crawl.Running, 3)
	})
}

func TestSpareEpochsAreSmallEnoughToStayDeleted(t *testing.T) {
	simulate(t, func(s *set) {
		s.submit()
		spares := s.objects("spare")
		if len(spares) == 0 {
			t.Fatal("there are no spares")
		}
		for _, name := range spares {
			if size := len(must(io.ReadAll(must(s.bucket.Get(s.ctx, name, 0, -1))))); size > store.MarkerBytes {
				t.Errorf("%s has %d bytes", name, size)
			}
		}
	})
}

func TestNoTokenIsIssuedTwiceWhileTheStoreIsFull(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		time.Sleep(time.Second)
		old := s.kv.Disk()
		for _, restart := range []func(ledgertest.Disk){s.restartFull, s.restartFull, s.restart} {
			restart(old)
			s.awaitService()
			token := must(s.members[0].Crawl(s.ctx, h.id)).Head.Token
			if token <= h.token {
				t.Errorf("token %d followed %d", token, h.token)
			}
			h.token = token
		}
	})
}

func TestAChangeIsNotRefusedForAFinishThatIsNotShown(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.cutStore()
		s.save(h, wire.Ending_FINISH)
		if _, err := s.members[1].Cancel(s.ctx, h.id); !errors.Is(err, ledger.ErrUnavailable) {
			t.Errorf("a cancel of a crawl that is shown as running: %v", err)
		}
		s.mendStore()
		time.Sleep(2 * time.Second)
		if _, err := s.members[1].Cancel(s.ctx, h.id); !errors.Is(err, ledger.ErrConflict) {
			t.Errorf("a cancel of a crawl that is shown as finished: %v", err)
		}
	})
}

func TestGoodDisksKeepWhatTheStoreNeverSaw(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		// This object lands, but the ledger is never told.
		s.setStoreFault(storetest.Fault{Err: storetest.ErrInjected, Lands: true}, s.members[:]...)
		s.saveMany(h, 1)
		s.cutStore()
		late := s.submit()
		s.saveMany(h, 5)
		s.restart(s.kv.Disk())
		s.awaitService()
		s.wantShown(h, crawl.Running, 6)
		s.wantShown(late, crawl.Running, 0)
		if must(s.members[0].Renew(s.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 8}})).Expired {
			t.Error("the worker lost its lease")
		}
	})
}

// A deposed leader's disk may end in writes that nobody accepted, and so reach a higher revision than the store.
func TestALongerHistoryThatTheStoreNeverSawDoesNotWin(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		deposed := ledgertest.NewCluster()
		deposed.Convene(s.kv.Disk())
		for range 100 {
			_, _, _ = deposed.Client(0).Apply(s.ctx, []kv.Txn{{Then: []kv.Write{{Key: "pulse/"}}}})
		}
		s.saveMany(h, 3)
		s.restart(deposed.Disk())
		s.awaitService()
		s.wantShown(h, crawl.Running, 3)
	})
}

func TestJobsFromBeforeAConveningAreRefused(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		seal := func(term *ledger.Term) int64 {
			file := &wire.SealedFile{Object: "file", Length: 3, Crcs: []uint32{0}}
			if must(s.members[0].Seal(s.ctx, &wire.SealRequest{Crawl: h.id, File: file, Epoch: term.Epoch})).Useless {
				t.Error("the worker was told to delete a file that an earlier try may have added")
			}
			s.members[0].Confirm(s.ctx)
			return must(s.members[0].Crawl(s.ctx, h.id)).Head.SealedBytes
		}
		before := must(s.members[0].Lead(s.ctx, "a"))
		s.kv.Convene(ledgertest.Disk{}) // no process ends
		time.Sleep(time.Second)
		s.awaitService()
		after := must(s.members[0].Lead(s.ctx, "a"))
		if err := before.AwaitWitness(s.ctx); after.Epoch <= before.Epoch || !errors.Is(err, ledger.ErrDeposed) {
			t.Errorf("term %d follows %d, which may still delete: %v", after.Epoch, before.Epoch, err)
		}
		if stale, fresh := seal(before), seal(after); stale != 0 || fresh != 3 {
			t.Errorf("the old job sealed %d bytes, and the new one %d", stale, fresh)
		}
	})
}

func TestAnotherCoordinatorRecordsIfOneIsCutOffFromTheStore(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		for _, m := range s.members {
			s.setStoreFault(storetest.Fault{Delay: time.Hour}, s.members[:]...)
			s.setStoreFault(storetest.Fault{}, m)
			time.Sleep(20 * time.Second) // its own calls that hang have timed out
			s.saveMany(h, 10)
			s.wantShown(h, crawl.Running, h.saved)
			s.mendStore()
		}
	})
}

func TestAnOldSetThatIsStillAliveIsFenced(t *testing.T) {
	simulate(t, func(old *set) {
		h := old.submit()
		old.saveMany(h, 3)
		term := must(old.members[0].Lead(old.ctx, "a"))
		next := &set{T: t, ctx: old.ctx, tasks: old.tasks, bucket: old.bucket, kv: ledgertest.NewCluster()}
		next.startAll()
		next.awaitService()

		old.save(h, wire.Ending_FINISH)
		ctx, cancel := context.WithTimeout(old.ctx, time.Minute)
		defer cancel()
		if term.AwaitWitness(ctx) == nil {
			t.Error("the old set may still delete")
		}
		for _, m := range old.members {
			if err := <-m.ended; !errors.Is(err, kv.ErrSuperseded) {
				t.Errorf("an old coordinator ended with %v", err)
			}
		}
		next.wantShown(h, crawl.Running, 3)
	})
}

// A coordinator may still be opening the last group's epoch when the next group has opened its own.
func TestASlowCoordinatorDoesNotFenceItsOwnSuccessors(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.setStoreFault(storetest.Fault{Delay: 5 * time.Second}, s.members[:]...)
		s.kv.Convene(s.kv.Disk())
		time.Sleep(time.Second)
		s.kv.Convene(s.kv.Disk())
		s.members[0].kill()
		s.start(0)
		time.Sleep(time.Minute)
		s.mendStore()
		s.awaitService()
		h.token = must(s.members[0].Crawl(s.ctx, h.id)).Token
		s.saveMany(h, 10)
		s.wantShown(h, crawl.Running, 10)
	})
}

func TestADamagedOrMissingObjectStopsTheRestore(t *testing.T) {
	for name, spoil := range map[string]func(s *set, name string){
		"damaged": func(s *set, name string) { s.bucket.Corrupt(name, 70) },
		"missing": func(s *set, name string) { _ = s.bucket.Delete(s.ctx, name) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *set) {
				h := s.submit()
				s.saveMany(h, 20)
				changes := s.objects(".changes")
				last := changes[len(changes)-3:]
				spoil(s, last[0])
				spoil(s, last[0]+".twin")
				s.restart(ledgertest.Disk{})
				time.Sleep(time.Minute)
				if s.members[0].Sync(s.ctx) == nil {
					t.Fatal("the ledger serves")
				}
				for _, name := range last { // as the guide says
					_ = s.bucket.Delete(s.ctx, name)
					_ = s.bucket.Delete(s.ctx, name+".twin")
				}
				s.awaitService()
				s.wantShown(h, crawl.Running, 17)
			})
		})
	}
}

func TestTheStoresCopyIsBoundedAndReadsCostItNothing(t *testing.T) {
	simulate(t, func(s *set) {
		h, most := s.submit(), 0
		for range 150 {
			s.saveMany(h, 30)
			s.restart(s.kv.Disk())
			s.awaitService()
			h.token = must(s.members[0].Crawl(s.ctx, h.id)).Head.Token
			most = max(most, len(s.objects("")))
		}
		for range 100 {
			s.saveMany(h, 30)
			most = max(most, len(s.objects("")))
		}
		if most > 220 {
			t.Errorf("the store held %d objects", most)
		}
		time.Sleep(time.Minute)
		before := s.bucket.Stats().Puts
		for range 1000 {
			s.wantShown(h, crawl.Running, h.saved)
		}
		if puts := s.bucket.Stats().Puts - before; puts > 0 || len(s.objects(".snapshot")) != 1 {
			t.Errorf("reads caused %d uploads, and the store has the snapshots %v", puts, s.objects(".snapshot"))
		}
	})
}

func TestARestoreOfManyTransactionsSurvivesAnyInterruption(t *testing.T) {
	simulate(t, func(s *set) {
		var submitters sync.WaitGroup
		for range 1500 {
			submitters.Go(func() { s.submit() })
		}
		submitters.Wait()
		for survived := int64(1); survived <= 7; survived++ { // the writes of one restore
			var left atomic.Int64
			left.Store(survived)
			reached := make(chan struct{})
			s.restart(ledgertest.Disk{})
			s.kv.Observe(func(_ uint64, changes []kv.Entry) {
				if left.Add(-1) == 0 {
					close(reached)
				}
			})
			<-reached
			s.kv.Observe(nil)
			if survived%2 == 0 {
				s.restart(s.kv.Disk())
			} else { // the group lives on
				for i, m := range s.members {
					m.kill()
					s.start(i)
				}
			}
			s.awaitService()
			if crawls, _, err := s.members[1].Crawls(s.ctx, ledger.Query{Limit: 2000}); len(crawls) != 1500 {
				t.Fatalf("%d crawls after an interruption at write %d: %v", len(crawls), survived, err)
			}
			time.Sleep(time.Second)
		}
	})
}

// Each seed has commits and reads go on while store calls and transactions fail, land late or
// land unanswered, and the coordinators return on any disk that they have ever had.
func TestNoCountFallsUnderSeededFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, func(s *set) {
				random, h := rand.New(rand.NewPCG(seed, 0)), s.submit()
				disks, shown, tokens := []ledgertest.Disk{{}}, int64(0), int64(0)
				for range 400 {
					s.strike(random, &disks)
					s.save(h, wire.Ending_KEEP)
					time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
					c, err := s.members[random.IntN(3)].Crawl(s.ctx, h.id)
					if errors.Is(err, ledger.ErrUnavailable) {
						continue
					}
					if err != nil || c.Head.Position.Saved < shown || c.Head.Token < tokens {
						t.Fatalf("%v, %v after %d pages and token %d were shown", c.Head, err, shown, tokens)
					}
					shown, tokens = c.Head.Position.Saved, c.Head.Token
					if reply, err := s.members[0].Watch(s.ctx, &wire.WatchRequest{Lease: "w"}); err == nil {
						h.token, h.saved = reply.Changed[0].Head.Token, reply.Changed[0].Head.Position.Saved
					}
				}
				if shown < 50 {
					t.Errorf("only %d pages were ever shown", shown)
				}
			})
		})
	}
}

func (s *set) strike(random *rand.Rand, disks *[]ledgertest.Disk) {
	i := random.IntN(3)
	switch m := s.members[i]; random.IntN(60) {
	case 0, 1, 2:
		*disks = append(*disks, s.kv.Disk())
	case 3:
		s.restart((*disks)[random.IntN(len(*disks))])
	case 4:
		s.kv.Convene((*disks)[random.IntN(len(*disks))])
	case 5:
		m.kill()
		s.start(i)
	case 6:
		s.cutStore()
	case 7:
		s.setStoreFault(storetest.Fault{Delay: time.Duration(random.IntN(2000)) * time.Millisecond}, m)
	case 8:
		s.setStoreFault(storetest.Fault{Err: storetest.ErrInjected, Lands: true}, m)
	case 9:
		m.client.SetFaults(ledgertest.Faults{LostRate: 0.2, LateRate: 0.2, LateBy: 3 * time.Second, WatchDelay: 200 * time.Millisecond})
	case 10:
		s.kv.Compact()
	case 11, 12, 13, 14, 15:
		s.mendStore()
		m.client.SetFaults(ledgertest.Faults{})
	}
}

func TestAnOldSetStopsAlthoughItHasNothingToWrite(t *testing.T) {
	simulate(t, func(old *set) {
		old.submit()
		time.Sleep(time.Minute)
		next := &set{T: t, ctx: old.ctx, tasks: old.tasks, bucket: old.bucket, kv: ledgertest.NewCluster()}
		next.startAll()
		time.Sleep(6 * time.Second)
		for i, m := range old.members {
			if len(m.ended) == 0 || len(next.members[i].ended) > 0 {
				t.Errorf("the old coordinator %d carries on, or the new one does not", i)
			}
		}
	})
}
