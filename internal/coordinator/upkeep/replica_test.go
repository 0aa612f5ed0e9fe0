package upkeep_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// awaitNoLag goes only by what the operator sees.
func (v *vault) awaitNoLag() {
	v.Helper()
	time.Sleep(10 * time.Second)
	v.until("the replica is said to have everything", func() bool {
		f := v.ledger.Stats().Fixity
		return f.Lag == 0 && !f.Filling
	})
}

func (v *vault) wholeFile(h *holder) *wire.SealedFile {
	return must(archive.FileAt(v.ctx, v.store, must(v.catalog.Needed(v.ctx, "", h.id)).Files, 2700))
}

func TestAReplicaWithoutLagHasEverythingWhicheverCallHasFailed(t *testing.T) {
	for nth, reached := 1, true; reached && !t.Failed(); nth++ {
		simulateVault(t, func(v *vault) {
			h := v.ofEveryKind("library")
			var mu sync.Mutex
			var calls int
			var failing storetest.Call
			var until time.Time
			hook := func(call storetest.Call) (fault storetest.Fault) {
				mu.Lock()
				defer mu.Unlock()
				if strings.Contains(call.Name, h.id) {
					if calls++; calls == nth {
						failing, until = call, time.Now().Add(20*time.Second)
					}
				}
				if call.Op == failing.Op && call.Name == failing.Name && time.Now().Before(until) {
					fault.Err = storetest.ErrInjected
				}
				return fault
			}
			v.replica, v.checked = storetest.New().View(hook), v.store.View(hook)
			v.lead()
			v.awaitNoLag()
			mu.Lock()
			reached, calls, until = calls >= nth, nth, time.Time{}
			mu.Unlock()
			sound := v.contents(v.store)
			for name := range sound {
				check(v.store.Delete(v.ctx, name))
			}
			if found := v.verify(h.id, "library"); !v.bothHave(sound) {
				v.Fatalf("after call %d had failed, a check found %v", nth, found)
			}
			check(h.audit(0))
		})
	}
}

func TestAnotherEpochFillsTheReplicaAgainAndBelievesNoEmptyReceipt(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		lost, sound := v.ofEveryKind("library"), v.ofEveryKind("library")
		all := v.awaitReplica()
		v.stop()
		time.Sleep(time.Second)
		for _, o := range v.replica.Objects() {
			if strings.Contains(o.Name, lost.id) || strings.Contains(o.Name, sound.id) {
				check(v.replica.Delete(v.ctx, o.Name))
			}
			if strings.HasPrefix(o.Name, "copied/") {
				check(store.Write(v.ctx, v.replica, o.Name, nil))
			}
		}
		owed := v.wholeFile(lost).Object
		check(v.store.Delete(v.ctx, owed))
		r, revision := ledger.View2(v.ledger, (*rules.Checks).Replica)
		check(v.term.Load().Update(v.ctx, func(s *rules.State, tx *rules.Tx) {
			s.Checks.SetReplica(tx, &wire.Replica{Store: r.Store, Claimed: true, Filled: true, Epoch: r.Epoch - 1}, revision)
		}))

		v.lead()
		v.until("all else is copied, and the lost file shows as lag", func() bool {
			f := v.ledger.Stats().Fixity
			return v.bothHave(v.contents(v.store)) && !f.Filling && f.Lag > time.Minute
		})
		v.lead()
		for range 10 {
			if time.Sleep(time.Second); v.ledger.Stats().Fixity.Lag < time.Minute {
				v.Fatal("a new leader has forgotten the lag")
			}
		}
		check(store.Write(v.ctx, v.store, owed, all[owed]))
		if v.awaitNoLag(); !v.bothHave(all) {
			v.Error("the file was not copied once it was back")
		}
	})
}

func TestARepairOfTheReplicaThatFailsStaysOwed(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		h := v.ofEveryKind("library")
		sound := v.awaitReplica()
		v.replica.Corrupt(v.wholeFile(h).Object, 100)
		v.replica.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put {
				fault.Err = store.ErrFull
			}
			return fault
		})
		if found := v.verify(h.id, "library"); found.Replicated >= found.Objects {
			v.Errorf("the check found %v", found)
		}
		v.until("the repair shows as lag", func() bool { return v.ledger.Stats().Fixity.Lag > 0 })
		v.replica.SetHook(nil)
		if v.awaitNoLag(); !v.bothHave(sound) {
			v.Error("the replica is still damaged")
		}
	})
}

func TestANewLeaderKeepsTheLagOfAReplicaThatIsStillAway(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		v.ofEveryKind("library")
		v.awaitReplica()
		v.replica.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
		v.ofEveryKind("library")
		v.until("the lag is long", func() bool { return v.ledger.Stats().Fixity.Lag > 10*time.Minute })
		v.lead()
		for range 300 {
			if time.Sleep(time.Second); v.ledger.Stats().Fixity.Lag < 10*time.Minute {
				v.Fatal("a new leader has forgotten the lag")
			}
		}
		v.replica.SetHook(nil)
		v.awaitNoLag()
	})
}

func TestTwoCopiesThatAreDamagedUnderOneChecksumAreCombined(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		h := v.ofEveryKind("library")
		sound := v.awaitReplica()
		for name := range sound {
			for i := int64(0); i < 20 && strings.Contains(name, "shared"); i++ {
				v.store.Corrupt(name, 100+2*i)
				v.replica.Corrupt(name, 400+3*i)
				v.store.Corrupt(name, 700+i)
			}
		}
		if found := v.verify(h.id, "library"); found.Restored != 1 || !v.bothHave(sound) {
			v.Errorf("the check found %v", found)
		}
	})
}

func TestTheReplicaRestoresRecordsAndKeepsNoneOfADeletedCrawl(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		h := v.ofEveryKind("library")
		copied := func() bool {
			return slices.ContainsFunc(v.replica.Objects(), func(o store.Object) bool { return strings.HasPrefix(o.Name, "ended/") })
		}
		v.until("the record is copied", copied)
		for _, lost := range []bool{false, true} {
			names, _ := v.objects("ended/segments/")
			for _, name := range names {
				if v.store.Corrupt(name, 0) && lost {
					check(v.store.Delete(v.ctx, name))
				}
			}
			v.forget()
			v.until("the record is back", func() bool { return len(v.unreadable("library")) == 0 })
		}
		check(v.delete(v.catalog, h.id))
		v.until("the record is gone", func() bool { return !copied() })
	})
}

func TestDamageShowsOnExactlyTheCrawlsThatRelyOnIt(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		simulateVault(t, func(v *vault) {
			v.lead()
			base := v.ofEveryKind("library")
			records := v.recordsOf(base.id)
			next, spared := v.retired(v.finishRevisit(base.id, records[3])), v.retired(v.finishRevisit(base.id, records[0]))
			last := v.retired(v.finishRevisit(next.id, records[3]))
			want := []string{last.id, next.id, base.id}
			if deleted {
				check(v.delete(v.catalog, base.id))
				want = want[:2]
				time.Sleep(10 * time.Minute)
			}
			listed := func() (ids []string) {
				for _, c := range must(v.catalog.Search(v.ctx, ledger.Query{Limit: 9}, catalog.Filter{Warning: crawl.WarnDamaged})).Crawls {
					ids = append(ids, c.ID)
				}
				return ids
			}
			name := v.wholeFile(base).Object
			sound := must(store.Read(v.ctx, v.store, name))
			check(v.store.Delete(v.ctx, name))
			if harmed, other := v.verify(next.id, "library"), v.verify(spared.id, "library"); harmed.Damaged != 1 || other.Damaged != 0 {
				v.Errorf("the checks found %v and %v", harmed, other)
			}
			v.until("all that rely on the file are listed", func() bool { return slices.Equal(listed(), want) })
			check(store.Write(v.ctx, v.store, name, sound))
			v.until("none is, once it is back", func() bool { return len(listed())+v.ledger.Stats().Fixity.Damaged == 0 })
		})
	}
}

func TestACrawlWhosePagesLieInAnotherFolderCannotBeRescuedFromItsOwn(t *testing.T) {
	simulateVault(t, func(v *vault) {
		base := v.ofEveryKind("library")
		next := v.retired(v.finishRevisit(base.id, v.recordsOf(base.id)[0]))
		check(v.catalog.CheckRescuable(v.ctx, base.id))
		if err := v.catalog.CheckRescuable(v.ctx, next.id); err == nil || !strings.Contains(err.Error(), archive.Folder(base.id)) {
			v.Errorf("got %v", err)
		}
	})
}

func TestARetryOfADeletedCrawlCannotBeRescuedFromItsOwnFolder(t *testing.T) {
	simulateVault(t, func(v *vault) {
		first := v.ofEveryKind("library")
		retry := v.retired(&holder{id: v.finishRetry(first.id)})
		check(v.delete(v.catalog, first.id))
		if err := v.catalog.CheckRescuable(v.ctx, retry.id); err == nil || !strings.Contains(err.Error(), archive.Folder(first.id)) {
			v.Errorf("got %v", err)
		}
	})
}

func TestAnIndexThatIsLostWithItsSegmentsIsMadeAgainFromTheReplica(t *testing.T) {
	for _, away := range []time.Duration{0, time.Hour} {
		simulateVault(t, func(v *vault) {
			v.replica = storetest.New()
			v.lead()
			h := v.ofEveryKind("library")
			time.Sleep(10 * time.Minute)
			for _, prefix := range []string{"ended/segments/", "catalog/"} {
				names, _ := v.objects(prefix)
				for _, name := range names {
					check(v.store.Delete(v.ctx, name))
				}
			}
			back := time.Now().Add(away)
			v.replica.SetHook(func(storetest.Call) (fault storetest.Fault) {
				if time.Now().Before(back) {
					fault.Err = storetest.ErrInjected
				}
				return fault
			})
			v.lead()
			v.until("the crawl is back", func() bool {
				v.forget()
				_, err := v.catalog.Crawl(v.ctx, h.id)
				return err == nil
			})
		})
	}
}

func TestACheckRestoresAllThatADownloadNeedsOfOtherCrawls(t *testing.T) {
	for _, isRetry := range []bool{false, true} {
		simulateVault(t, func(v *vault) {
			v.replica = storetest.New()
			v.lead()
			base := v.ofEveryKind("library")
			var next *holder
			if isRetry {
				next = v.retired(&holder{id: v.finishRetry(base.id)})
			} else {
				next = v.retired(v.finishRevisit(base.id, v.recordsOf(base.id)[3]))
			}
			sound, needed := v.awaitReplica(), v.wholeFile(base).Object
			for name := range sound {
				check(v.store.Delete(v.ctx, name))
			}
			v.checked.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 10 * time.Millisecond} })
			found, restored := v.verify(next.id, "library"), v.contents(v.store)
			if restored[needed] == nil || isRetry && len(restored) < len(sound) || found.Damaged > 0 {
				v.Errorf("retry: %t; the check found %v, and has restored %d of %d objects", isRetry, found, len(restored), len(sound))
			}
		})
	}
}

func TestAnObjectIsRestoredSoonAfterAFullStoreHasRoom(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		h := v.ofEveryKind("library")
		sound := v.awaitReplica()
		check(v.store.Delete(v.ctx, v.wholeFile(h).Object))
		v.checked.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put {
				fault.Err = store.ErrFull
			}
			return fault
		})
		v.verify(h.id, "library")
		time.Sleep(time.Minute)
		v.checked.SetHook(nil)
		if time.Sleep(time.Minute); !v.bothHave(sound) {
			v.Error("it is still missing")
		}
	})
}

// Calls to a folder on a server that has gone heed no context.
func TestAReplicaWhoseCallsNeverReturnHoldsUpNoCheckForLong(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		h := v.ofEveryKind("library")
		v.awaitReplica()
		back := time.Now().Add(10 * time.Minute)
		v.replica.SetHook(func(storetest.Call) (none storetest.Fault) { time.Sleep(time.Until(back)); return none })
		if found := v.verify(h.id, "library"); time.Until(back) < 8*time.Minute || found.Objects == 0 || found.Replicated+found.Damaged > 0 {
			v.Errorf("%v before the replica was back, a check found %v", time.Until(back), found)
		}
		v.ofEveryKind("library")
		time.Sleep(time.Until(back))
		v.awaitReplica()
		if found := v.verify(h.id, "library"); found.Replicated != found.Objects {
			v.Errorf("afterwards a check found %v", found)
		}
	})
}

func TestALostRecordCountsAsDamageUntilItIsRestoredOrDeleted(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.period = 10 * time.Minute
		h, deleted := v.ofEveryKind("library"), v.ofEveryKind("library")
		time.Sleep(time.Hour)
		names, _ := v.objects("ended/segments/")
		sound := map[string][]byte{}
		for _, name := range names {
			sound[name] = must(store.Read(v.ctx, v.store, name))
			check(v.store.Delete(v.ctx, name))
		}
		v.forget()
		v.lead()
		damaged := func(n int) func() bool { return func() bool { return v.ledger.Stats().Fixity.Damaged == n } }
		v.until("the patrol has counted both", damaged(2))
		time.Sleep(time.Minute)
		if page := must(v.catalog.Search(v.ctx, ledger.Query{Limit: 10}, catalog.Filter{Warning: crawl.WarnDamaged})); len(page.Crawls) != 2 {
			v.Errorf("the operator's list of damaged crawls has %d", len(page.Crawls))
		}
		check(v.catalog.DeleteDamaged(v.ctx, ledger.OwnWork, deleted.id, nil, false))
		v.until("the deleted one no longer counts", damaged(1))
		for name, data := range sound {
			check(store.Write(v.ctx, v.store, name, data))
		}
		v.until("the restored one no longer counts", damaged(0))
		must(v.catalog.Crawl(v.ctx, h.id))
	})
}
