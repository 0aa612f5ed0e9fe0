package backup_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestOldAndEmptyDisksCatchUpAndFenceTheHolder(t *testing.T) {
	for _, disks := range []string{"old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			simulate(t, func(s *set) {
				h, gone := s.submit(), s.submit()
				s.saveMany(h, 3)
				old := s.kv.Disk()
				s.saveMany(h, 200)
				cancelled := must(s.members[0].Cancel(s.ctx, ledger.OwnWork, gone.id))
				if err := s.members[0].Delete(s.ctx, ledger.OwnWork, cancelled, func() error { return nil }); err != nil {
					t.Fatal(err)
				}
				s.members[0].Confirm(s.ctx, ledger.OwnWork)
				if disks == "empty" {
					old = ledgertest.Disk{}
				}
				s.restart(old)
				s.awaitService()
				s.wantShown(h, crawl.Running, 203)
				if _, err := s.members[1].Crawl(s.ctx, ledger.Latest, gone.id); !errors.Is(err, ledger.ErrNoCrawl) {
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
			if l := s.members[0]; ledger.View(l.Ledger, (*rules.Workers).LastLeave).Before(restarted) == restored || ledger.View(l.Ledger, (*rules.Workers).Reloaded).Before(restarted) {
				t.Errorf("restored: %v. It restarted at %v; the last lease ended at %v, and it reloaded at %v", restored, restarted, ledger.View(l.Ledger, (*rules.Workers).LastLeave), ledger.View(l.Ledger, (*rules.Workers).Reloaded))
			}
		})
	}
}

func TestALedgerFromBeforeTheBackupBeginsToBeBackedUp(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		for _, m := range s.members {
			m.kill()
		}
		_, _, _ = s.kv.Client(0).Apply(s.ctx, []kv.Txn{{Then: []kv.Write{{Key: rules.BackupKey, Delete: true}}}})
		s.bucket = storetest.New()
		for _, disk := range []ledgertest.Disk{s.kv.Disk(), {}} {
			s.restart(disk)
			s.awaitService()
			s.wantShown(h, crawl.Running, 3)
		}
	})
}

func TestWhileTheStoreIsAwayTheLastBackedUpProgressIsShown(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		s.cutStore()
		s.saveMany(h, 100)
		s.save(h, wire.Ending_FINISH)
		began := time.Now()
		s.wantShown(h, crawl.Running, 3)
		s.wantShown(s.submit(), crawl.Running, 0)
		if waited := time.Since(began); waited > time.Second/2 {
			t.Errorf("answers waited %v for a store that is known to be away", waited)
		}

		// One that never saw the backed-up head says so, and does not guess.
		s.members[2].kill()
		s.start(2)
		s.cutStore()
		s.awaitService()
		if c, err := s.members[2].Crawl(s.ctx, ledger.Latest, h.id); !errors.Is(err, ledger.ErrUnavailable) {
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
		must(s.members[0].Edit(s.ctx, ledger.OwnWork, h.id, "", func(*crawl.Spec) error { return nil }))
		s.wantShown(h, crawl.Paused, 1)

		// A pause without a commit has nothing to wait for.
		idle := s.submit()
		pause := &wire.Commit{Crawl: idle.id, Token: idle.token, Epoch: idle.epoch, Version: idle.version, Ending: wire.Ending_PAUSE}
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
		deposed.Bootstrap(s.kv.Disk())
		for range 100 {
			_, _, _ = deposed.Client(0).Apply(s.ctx, []kv.Txn{{Then: []kv.Write{{Key: "pulse/"}}}})
		}
		s.saveMany(h, 3)
		s.restart(deposed.Disk())
		s.awaitService()
		s.wantShown(h, crawl.Running, 3)
	})
}

func TestJobsFromBeforeABootstrapAreRefused(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		seal := func(term *ledger.Term) int64 {
			file := &wire.SealedFile{Object: "file", Length: 3, Crcs: []uint32{0}}
			if must(s.members[0].Seal(s.ctx, &wire.SealRequest{Crawl: h.id, File: file, Epoch: term.Epoch})).Useless {
				t.Error("the worker was told to delete a file that an earlier try may have added")
			}
			s.members[0].Confirm(s.ctx, ledger.OwnWork)
			return must(s.members[0].Crawl(s.ctx, ledger.Latest, h.id)).Head.SealedBytes
		}
		before := must(s.members[0].Lead(s.ctx, "a"))
		s.kv.Bootstrap(ledgertest.Disk{}) // no process ends
		time.Sleep(time.Second)
		s.awaitService()
		after := must(s.members[0].Lead(s.ctx, "a"))
		if err := before.AwaitBackup(s.ctx); after.Epoch <= before.Epoch || !errors.Is(err, ledger.ErrDeposed) {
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
		next := old.another()
		next.startAll()
		next.awaitService()

		old.save(h, wire.Ending_FINISH)
		ctx, cancel := context.WithTimeout(old.ctx, time.Minute)
		defer cancel()
		if term.AwaitBackup(ctx) == nil {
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
		s.kv.Bootstrap(s.kv.Disk())
		time.Sleep(time.Second)
		s.kv.Bootstrap(s.kv.Disk())
		s.members[0].kill()
		s.start(0)
		time.Sleep(time.Minute)
		s.mendStore()
		s.awaitService()
		s.follow(h)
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
				if s.members[0].Sync(s.ctx, ledger.Latest) == nil {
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
			s.follow(h)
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
		if puts := s.bucket.Stats().Puts - before; puts > 0 || len(s.objects(".snapshot")) != 2 {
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
			if crawls, _, err := s.members[1].Crawls(s.ctx, ledger.Latest, ledger.Query{Limit: 2000}); len(crawls) != 1500 {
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
					c, err := s.members[random.IntN(3)].Crawl(s.ctx, ledger.Latest, h.id)
					if errors.Is(err, ledger.ErrUnavailable) {
						continue
					}
					if err != nil || c.Head.Position.Saved < shown || c.Head.Token < tokens {
						t.Fatalf("%v, %v after %d pages and token %d were shown", c.Head, err, shown, tokens)
					}
					shown, tokens = c.Head.Position.Saved, c.Head.Token
					if reply, err := s.members[0].Watch(s.ctx, &wire.WatchRequest{Lease: "w"}); err == nil {
						h.token, h.saved = reply.Changed[0].Head.Token, reply.Changed[0].Head.Position.Saved
						h.epoch = reply.Changed[0].Epoch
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
		s.kv.Bootstrap((*disks)[random.IntN(len(*disks))])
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
		next := old.another()
		next.startAll()
		time.Sleep(6 * time.Second)
		for i, m := range old.members {
			if len(m.ended) == 0 || len(next.members[i].ended) > 0 {
				t.Errorf("the old coordinator %d carries on, or the new one does not", i)
			}
		}
	})
}
