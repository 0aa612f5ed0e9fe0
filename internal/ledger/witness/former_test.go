package witness_test

// An object may land after an epoch has been opened on a full store. The next convening must tell whether the ledger includes it.

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// saveIntoALateObject saves three pages, and a fourth whose object is on its way when the store fills up.
func (s *set) saveIntoALateObject(h *holding) (land func()) {
	s.saveMany(h, 3)
	time.Sleep(2 * time.Second)
	return s.saveLate(h)
}

func (s *set) saveLate(h *holding) (land func()) {
	return s.changeLate(func() { s.saveMany(h, 1) })
}

func (s *set) changeLate(change func()) (land func()) {
	s.setStoreFault(storetest.Fault{Err: storetest.ErrInjected, Lands: true}, s.members[:]...)
	change()
	s.fillStore()
	time.Sleep(time.Second)
	last, land := slices.Max(s.objects(".changes")), s.keep(".changes")
	must(0, errors.Join(s.bucket.Delete(s.ctx, last), s.bucket.Delete(s.ctx, last+".twin")))
	return land
}

func (s *set) conveneWith(disk ledgertest.Disk, faults storetest.Hook) {
	for _, m := range s.members {
		m.kill()
	}
	s.kv.Convene(disk)
	for i := range s.members {
		s.startWith(i, faults)
	}
}

func TestChangesOnAFullStoreOutlastALateObjectAndAnotherRestart(t *testing.T) {
	for _, restarts := range []int{1, 3} {
		for store, faults := range map[string]storetest.Hook{"is full": storeIsFull, "has room": nil} {
			simulate(t, func(s *set) {
				h := s.submit()
				land := s.saveIntoALateObject(h)
				for range restarts {
					s.restartAllWith(storeIsFull)
				}
				accepted := s.submit()
				land()
				s.restartAllWith(faults)
				if _, err := s.members[0].Crawl(s.ctx, accepted.id); err != nil {
					t.Errorf("after %d restarts, and one on a store that %s: %v", restarts, store, err)
				}
				s.wantShown(h, crawl.Running, 4)
			})
		}
	}
}

// beginToOpenOnAFullStore restarts all three, and holds them up once they have written the new epoch's record.
func (s *set) beginToOpenOnAFullStore() {
	var recorded atomic.Bool
	s.conveneWith(s.kv.Disk(), func(call storetest.Call) storetest.Fault {
		if call.Op == storetest.Delete && strings.HasSuffix(call.Name, "spare") {
			recorded.Store(true)
			return storeIsAway(call)
		}
		return storeIsFull(call)
	})
	for !recorded.Load() {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestChangesOutlastALateObjectAndAnOpeningThatIsCutShort(t *testing.T) {
	simulate(t, func(s *set) {
		land := s.saveIntoALateObject(s.submit())
		accepted := s.submit()
		s.beginToOpenOnAFullStore()
		land()
		s.restartAllWith(storeIsFull)
		if _, err := s.members[0].Crawl(s.ctx, accepted.id); err != nil {
			t.Error(err)
		}
	})
}

// On a full store a count is shown as the store has it, but never as a late object has it that the ledger lacks.
func TestALedgerThatLacksALateObjectShowsNoCountThatFalls(t *testing.T) {
	for _, disks := range []string{"empty", "old", "deposed"} {
		simulate(t, func(s *set) {
			h := s.submit()
			s.saveMany(h, 3)
			time.Sleep(2 * time.Second)
			disk := map[string]ledgertest.Disk{"old": s.kv.Disk(), "deposed": s.deposedDisk()}[disks]
			land := s.saveLate(h)
			s.conveneWith(disk, storeIsFull)
			s.awaitService()
			s.wantShown(h, crawl.Running, 3)
			land()
			s.restartAllWith(storeIsFull)
			s.wantShown(h, crawl.Running, 3)
			s.mendStore()
			time.Sleep(2 * time.Second)
			s.wantShown(h, crawl.Running, 3)
		})
	}
}

// The restored ledger has closed the late object's epoch, and so rightly goes on without it.
func TestAFullStoreShowsNoCountOfAnObjectThatARestoreCameTooSoonFor(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		land := s.saveIntoALateObject(h)
		s.conveneWith(ledgertest.Disk{}, storeRefuses(".snapshot"))
		s.awaitService()
		land()
		s.restartAllWith(storeIsFull)
		s.wantShown(h, crawl.Running, 3)
		s.mendStore()
		time.Sleep(2 * time.Second)
		s.wantShown(h, crawl.Running, 3)
	})
}

// The record before the full store's is a restored epoch's, which would ignore the object.
func TestALateObjectThatOtherDisksHaveShownOutlastsALedgerThatWasOpenedOnAFullStore(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		land := s.saveIntoALateObject(h)
		s.conveneWith(ledgertest.Disk{}, storeRefuses(".snapshot"))
		s.awaitService()
		s.restartAllWith(storeIsFull)
		restored := s.kv.Disk()
		land()
		s.conveneWith(ledgertest.Disk{}, storeIsFull)
		s.awaitService()
		s.wantShown(h, crawl.Running, 4)
		s.restart(restored)
		s.awaitService()
		s.wantShown(h, crawl.Running, 4)
	})
}

// The same holds if the opening on the full store was cut short.
func TestALateObjectThatOtherDisksHaveShownOutlastsALedgerWhoseOpeningWasCutShort(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		land := s.saveIntoALateObject(h)
		s.conveneWith(ledgertest.Disk{}, storeRefuses(".snapshot"))
		s.awaitService()
		s.beginToOpenOnAFullStore()
		restored := s.kv.Disk()
		land()
		s.conveneWith(ledgertest.Disk{}, storeIsFull)
		s.awaitService()
		s.wantShown(h, crawl.Running, 4)
		s.restart(restored)
		s.awaitService()
		s.wantShown(h, crawl.Running, 4)
	})
}

func TestChangesOnAFullStoreOutlastALateObjectFromBeforeAnEpochWithoutASnapshot(t *testing.T) {
	simulate(t, func(s *set) {
		land := s.saveIntoALateObject(s.submit())
		s.restartAllWith(storeRefuses(".snapshot"))
		s.restartAllWith(storeIsFull)
		accepted := s.submit()
		land()
		s.restartAllWith(storeIsFull)
		if _, err := s.members[0].Crawl(s.ctx, accepted.id); err != nil {
			t.Error(err)
		}
	})
}

func TestALateObjectThatOtherDisksHaveShownOutlastsTheReturnOfARestoredLedger(t *testing.T) {
	for _, disks := range []string{"empty", "old", "deposed"} {
		claims := storeRefuses(".snapshot")
		for i, convenings := range [][]storetest.Hook{{claims}, {claims, storeIsFull}, {claims, storeIsFull, claims}, {storeIsFull}, {storeIsFull, storeIsFull}, {storeIsFull, claims}} {
			simulate(t, func(s *set) {
				h := s.submit()
				s.saveMany(h, 3)
				time.Sleep(2 * time.Second)
				disk := map[string]ledgertest.Disk{"old": s.kv.Disk(), "deposed": s.deposedDisk()}[disks]
				land := s.saveLate(h)
				s.conveneWith(disk, convenings[0])
				s.awaitService()
				land()
				for _, faults := range convenings[1:] {
					s.restartAllWith(faults)
				}
				restored := s.kv.Disk()
				s.conveneWith(ledgertest.Disk{}, storeIsFull)
				s.awaitService()
				s.wantShown(h, crawl.Running, 4)
				s.restart(restored)
				s.awaitService()
				if saved := must(s.members[0].Crawl(s.ctx, h.id)).Head.Position.Saved; saved < 4 {
					t.Errorf("on %s disks, in case %d, a count has fallen to %d", disks, i, saved)
				}
			})
		}
	}
}

// It takes both a late object and other disks to cost a restored ledger its changes.
func TestARestoredLedgerKeepsItsChangesIfNoOtherDisksHaveShownMore(t *testing.T) {
	for _, lands := range []bool{false, true} {
		simulate(t, func(s *set) {
			land := s.saveIntoALateObject(s.submit())
			s.conveneWith(ledgertest.Disk{}, storeRefuses(".snapshot"))
			s.awaitService()
			accepted := s.submitAt(s.members[0])
			if lands {
				land()
			}
			for _, faults := range []storetest.Hook{storeIsFull, storeIsFull, storeRefuses(".snapshot"), storeIsFull} {
				s.restartAllWith(faults)
			}
			disk := s.kv.Disk()
			if !lands {
				s.conveneWith(ledgertest.Disk{}, storeIsFull)
				s.awaitService()
			}
			s.restart(disk)
			s.awaitService()
			if _, err := s.members[0].Crawl(s.ctx, accepted.id); err != nil {
				t.Errorf("an object has landed: %v; %v", lands, err)
			}
		})
	}
}

// The ledger never heard that the last object was stored, and has since forgotten a crawl of that object. It still includes it.
func TestACrawlThatIsForgottenOnAFullStoreLetsNoOtherCountFall(t *testing.T) {
	simulate(t, func(s *set) {
		h, gone := s.submit(), s.submit()
		s.saveMany(h, 3)
		time.Sleep(2 * time.Second)
		land := s.changeLate(func() {
			s.save(gone, wire.Ending_FINISH)
			s.saveMany(h, 1)
			time.Sleep(2 * time.Second)
		})
		land()
		s.restartAllWith(storeIsFull)
		s.wantShown(h, crawl.Running, 4)
		l := s.members[0]
		must(0, l.Delete(s.ctx, must(l.Crawl(s.ctx, gone.id)), nil))
		must(0, must(l.Lead(s.ctx, "a")).ForgetDeletions(s.ctx, []string{gone.id}))
		s.restartAllWith(storeIsFull)
		s.wantShown(h, crawl.Running, 4)
	})
}

func TestAFullStoreShowsTheCountsOfACrawlThatAnIgnoredObjectRemoves(t *testing.T) {
	for _, disks := range []string{"empty", "old", "deposed"} {
		simulate(t, func(s *set) {
			h, term := s.submit(), must(s.members[0].Lead(s.ctx, "a"))
			s.saveMany(h, 2)
			s.save(h, wire.Ending_FINISH)
			time.Sleep(2 * time.Second)
			disk := map[string]ledgertest.Disk{"old": s.kv.Disk(), "deposed": s.deposedDisk()}[disks]
			land := s.changeLate(func() {
				must(0, term.Retire(s.ctx, []string{h.id}))
				time.Sleep(150 * time.Millisecond)
			})
			s.conveneWith(disk, storeRefuses(".snapshot"))
			s.awaitService()
			land()
			for range 2 {
				s.restartAllWith(storeIsFull)
				if c, err := s.members[0].Crawl(s.ctx, h.id); c.Head.GetPosition().GetSaved() != 3 || c.Record.GetState() != string(crawl.Finished) {
					t.Errorf("on %s disks it is %s with %v, %v", disks, c.Record.GetState(), c.Head, err)
				}
			}
		})
	}
}

func TestChangesAfterARestoreOnAFullStoreOutlastALateObjectAndAnotherRestart(t *testing.T) {
	simulate(t, func(s *set) {
		land := s.saveIntoALateObject(s.submit())
		s.conveneWith(ledgertest.Disk{}, storeIsFull)
		s.awaitService()
		accepted := s.submit()
		land()
		s.restartAllWith(storeIsFull)
		if _, err := s.members[0].Crawl(s.ctx, accepted.id); err != nil {
			t.Error(err)
		}
	})
}

// conveneWithALateFirstSnapshot opens an epoch whose first snapshot is still on its way when the store goes away.
func (s *set) conveneWithALateFirstSnapshot(disk ledgertest.Disk) (land func()) {
	earlier := s.objects(".snapshot")
	s.conveneWith(disk, func(call storetest.Call) storetest.Fault {
		fault := storeRefuses(".snapshot")(call)
		fault.Lands = fault.Err != nil
		return fault
	})
	s.awaitService()
	time.Sleep(time.Second)
	s.cutStore()
	time.Sleep(time.Second)
	land = s.keep(".snapshot")
	for _, name := range s.objects(".snapshot") {
		if !slices.Contains(earlier, name) {
			must(0, errors.Join(s.bucket.Delete(s.ctx, name), s.bucket.Delete(s.ctx, name+".twin")))
		}
	}
	return land
}

// showALateObjectAndLandAFirstSnapshot leaves 4 pages shown on a full store, whose last object is a snapshot with 3.
func (s *set) showALateObjectAndLandAFirstSnapshot() *holding {
	h := s.submit()
	land := s.saveIntoALateObject(h)
	landSnapshot := s.conveneWithALateFirstSnapshot(ledgertest.Disk{})
	land()
	s.conveneWith(ledgertest.Disk{}, storeIsFull)
	s.awaitService()
	s.wantShown(h, crawl.Running, 4)
	landSnapshot()
	return h
}

func TestGoodDisksIgnoreAFirstSnapshotOfOthersThatLandsLate(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.showALateObjectAndLandAFirstSnapshot()
		s.restartAllWith(nil)
		s.wantShown(h, crawl.Running, 4)
	})
}

func TestGoodDisksOnAFullStoreShowNoCountOfAFirstSnapshotOfOthersThatLandsLate(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.showALateObjectAndLandAFirstSnapshot()
		for range 3 {
			s.restartAllWith(storeIsFull)
			s.wantShown(h, crawl.Running, 4)
		}
		s.mendStore()
		time.Sleep(5 * time.Second)
		s.wantShown(h, crawl.Running, 4)
	})
}

// The restored ledger saves a fourth page of its own. Only a snapshot that it has ignored, and that no restore would use, has as many.
func TestAFullStoreShowsNoCountOfAnIgnoredSnapshotThatALaterOneHides(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveIntoALateObject(h) // It never lands.
		landFour := s.conveneWithALateFirstSnapshot(s.kv.Disk())
		landThree := s.conveneWithALateFirstSnapshot(ledgertest.Disk{})
		landFour()
		s.restartAllWith(storeIsFull)
		s.wantShown(h, crawl.Running, 3)
		h.token, h.saved = must(s.members[0].Crawl(s.ctx, h.id)).Head.Token, 3
		s.saveMany(h, 1)
		landThree()
		s.restartAllWith(storeIsFull)
		s.wantShown(h, crawl.Running, 3)
		s.restart(ledgertest.Disk{})
		s.awaitService()
		s.wantShown(h, crawl.Running, 3) // A count of 4 would have fallen here.
	})
}

func TestDamageToWhatAFullStoreHasShownStopsNoConveningAfterALateFirstSnapshot(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.showALateObjectAndLandAFirstSnapshot()
		shown := slices.Max(s.objects(".changes"))
		s.bucket.Corrupt(shown, 70)
		s.bucket.Corrupt(shown+".twin", 70)
		s.restartAllWith(storeIsFull)
		s.mendStore()
		time.Sleep(5 * time.Second)
		s.wantShown(h, crawl.Running, 4)
	})
}

// No disks return here. A restore would prefer the snapshot, since its epoch is later than the object's.
func TestALateObjectThatAFullStoreHasShownOutlastsALateSnapshotThatLacksIt(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		landObject, earlier := s.saveIntoALateObject(h), s.objects(".snapshot")
		s.conveneWith(ledgertest.Disk{}, func(call storetest.Call) storetest.Fault {
			fault := storeRefuses(".snapshot")(call)
			fault.Lands = fault.Err != nil
			return fault
		})
		s.awaitService()
		time.Sleep(time.Second)
		s.cutStore()
		landSnapshot := s.keep(".snapshot")
		for _, name := range s.objects(".snapshot") {
			if !slices.Contains(earlier, name) {
				must(0, errors.Join(s.bucket.Delete(s.ctx, name), s.bucket.Delete(s.ctx, name+".twin")))
			}
		}
		landObject()
		s.conveneWith(ledgertest.Disk{}, storeIsFull)
		s.awaitService()
		s.wantShown(h, crawl.Running, 4)
		landSnapshot()
		s.restartAllWith(nil)
		s.wantShown(h, crawl.Running, 4)
	})
}

// returnAfterOthersHaveShown lets empty disks show 4 pages on a full store, and then brings the present disks back.
func (s *set) returnAfterOthersHaveShown(h *holding, land func()) (fell bool) {
	disk := s.kv.Disk()
	land()
	s.conveneWith(ledgertest.Disk{}, storeIsFull)
	s.awaitService()
	s.wantShown(h, crawl.Running, 4)
	s.restart(disk)
	s.awaitService()
	c, err := s.members[0].Crawl(s.ctx, h.id)
	return err != nil || c.Head.Position.Saved < 4
}

// The store has no object of the ledger when the second disks convene, so they have no record and restore nothing.
func TestALateObjectThatOtherDisksHaveShownOutlastsALedgerThatBeganEmpty(t *testing.T) {
	for store, faults := range map[string]storetest.Hook{"is full": storeIsFull, "takes no snapshot": storeRefuses(".snapshot")} {
		simulate(t, func(s *set) {
			h := s.submit()
			s.saveMany(h, 4)
			s.restartAllWith(nil)
			time.Sleep(5 * time.Second)
			s.cutStore()
			time.Sleep(time.Second)
			land := s.keep(".snapshot")
			for _, suffix := range []string{".snapshot", ".snapshot.twin", ".changes", ".changes.twin"} {
				for _, name := range s.objects(suffix) {
					must(0, s.bucket.Delete(s.ctx, name))
				}
			}
			s.conveneWith(ledgertest.Disk{}, faults)
			s.awaitService()
			if s.returnAfterOthersHaveShown(h, land) {
				t.Errorf("after a beginning on a store that %s, a count has fallen", store)
			}
		})
	}
}

// dropFormerRecord leaves the record as an older release would have written it.
func (s *set) dropFormerRecord() {
	client := s.members[0].client
	entries, _, err := client.Snapshot(s.ctx)
	must(0, err)
	var record wire.WitnessRecord
	must(0, proto.Unmarshal(entries[slices.IndexFunc(entries, func(e kv.Entry) bool { return e.Key == rules.WitnessKey })].Value, &record))
	record.Former, record.FormerRevision = nil, 0
	_, _, err = client.Apply(s.ctx, []kv.Txn{{Then: []kv.Write{{Key: rules.WitnessKey, Value: must(proto.Marshal(&record))}}}})
	must(0, err)
}

// fallsAfterARestoreByAnOlderRelease takes the former record out of a restored ledger's, before other disks show a late object.
func (s *set) fallsAfterARestoreByAnOlderRelease(faults storetest.Hook) bool {
	h := s.submit()
	land := s.saveIntoALateObject(h)
	s.conveneWith(ledgertest.Disk{}, faults)
	s.awaitService()
	s.dropFormerRecord()
	return s.returnAfterOthersHaveShown(h, land)
}

func TestALateObjectThatOtherDisksHaveShownOutlastsAnOlderReleasesRestoreOnAFullStore(t *testing.T) {
	simulate(t, func(s *set) {
		if s.fallsAfterARestoreByAnOlderRelease(storeIsFull) {
			t.Error("a count has fallen")
		}
	})
}

// The opening that is cut short finds the object in the store, so its record does not say that the ledger has ignored it.
func TestAnIgnoredObjectThatOtherDisksHaveShownOutlastsALaterOpeningThatWasCutShort(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		land := s.saveIntoALateObject(h)
		s.conveneWith(ledgertest.Disk{}, storeIsFull)
		s.awaitService()
		land()
		s.beginToOpenOnAFullStore()
		if s.returnAfterOthersHaveShown(h, func() {}) {
			t.Error("a count has fallen")
		}
	})
}
