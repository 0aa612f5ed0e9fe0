package backup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func spoilers() map[string]func(s *set, name string) {
	return map[string]func(s *set, name string){
		"damaged": func(s *set, name string) { s.bucket.Corrupt(name, 70) },
		"missing": func(s *set, name string) { _ = s.bucket.Delete(s.ctx, name) },
	}
}

func (s *set) wantRestored(h *holding) {
	s.Helper()
	s.restart(ledgertest.Disk{})
	s.awaitService()
	s.wantShown(h, crawl.Running, h.saved)
}

func TestNoSingleObjectIsNeededForARestore(t *testing.T) {
	for how, spoil := range spoilers() {
		for _, suffix := range []string{".changes", ".snapshot"} {
			t.Run(how+suffix, func(t *testing.T) {
				simulate(t, func(s *set) {
					h := s.submit()
					s.saveMany(h, 20)
					spoil(s, slices.Max(s.objects(suffix)))
					s.wantRestored(h)
				})
			})
		}
	}
}

func TestARunningLedgerMendsItsCopy(t *testing.T) {
	for how, spoil := range spoilers() {
		t.Run(how, func(t *testing.T) {
			simulate(t, func(s *set) {
				h := s.submit()
				for range 60 { // so that the snapshot is not soon replaced anyway
					must(s.members[0].CreateTenant(s.ctx, fmt.Sprint(time.Now(), strings.Repeat("x", 20_000)), nil))
				}
				s.restart(s.kv.Disk())
				s.awaitService()
				s.follow(h)
				s.saveMany(h, 1)
				time.Sleep(time.Minute)
				for _, name := range slices.Concat(s.objects(".snapshot"), s.objects(".snapshot.twin")) {
					spoil(s, name)
				}
				for range 12 {
					s.saveMany(h, 1)
					time.Sleep(30 * time.Second)
				}
				s.wantRestored(h)
			})
		})
	}
}

func TestNothingIsDeletedForASnapshotThatCannotBeRead(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 20)
		sound := s.objects(".snapshot")
		for _, m := range s.members {
			m.store.SetHook(func(call storetest.Call) storetest.Fault {
				if call.Op == storetest.Get && strings.Contains(call.Name, ".snapshot") {
					return storetest.Fault{Err: store.ErrNotFound}
				}
				return storetest.Fault{}
			})
		}
		s.saveMany(h, 200)
		if now := s.objects(".snapshot"); !slices.Contains(now, slices.Max(sound)) {
			t.Errorf("the snapshots were %v, and are %v", sound, now)
		}
	})
}

func TestObjectsOfAnOlderEpochThatComeBackAreIgnored(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 20)
		disk, old := s.kv.Disk(), map[string][]byte{}
		for _, name := range s.objects("") {
			old[name] = must(store.Read(s.ctx, s.bucket, name))
		}
		s.restart(disk)
		s.awaitService()
		s.follow(h)
		s.saveMany(h, 100)
		for _, disk := range []ledgertest.Disk{disk, {}} {
			for name, data := range old {
				must(0, store.Write(s.ctx, s.bucket, name, data))
			}
			s.restart(disk)
			s.awaitService()
			s.wantShown(h, crawl.Running, h.saved)
		}
	})
}

// deposedDisk returns a disk that ends in many writes which nobody else has accepted.
func (s *set) deposedDisk() ledgertest.Disk {
	time.Sleep(time.Second / 2)
	deposed := ledgertest.NewCluster()
	deposed.Bootstrap(s.kv.Disk())
	for range 100 {
		_, _, _ = deposed.Client(0).Apply(s.ctx, []kv.Txn{{Then: []kv.Write{{Key: "pulse/"}}}})
	}
	return deposed.Disk()
}

// The deposed leader's disk has seen all but the store's last object, and has more revisions than that.
func TestALongerHistoryDoesNotWinOverASingleLaterObject(t *testing.T) {
	for _, change := range []string{"a commit", "a new crawl", "a cancel"} {
		t.Run(change, func(t *testing.T) {
			simulate(t, func(s *set) {
				h, state := s.submit(), crawl.Running
				deposed := s.deposedDisk()
				switch change {
				case "a commit":
					s.saveMany(h, 1)
				case "a new crawl":
					h = s.submit()
				default:
					must(s.members[0].Cancel(s.ctx, ledger.OwnWork, h.id))
					s.members[0].Confirm(s.ctx, ledger.OwnWork)
					state = crawl.Cancelled
				}
				s.wantShown(h, state, h.saved)
				s.restart(deposed)
				s.awaitService()
				s.wantShown(h, state, h.saved)
			})
		})
	}
}

func TestALongerHistoryDoesNotWinWhileTheOnlySoundCopyCannotBeRead(t *testing.T) {
	for how, spoil := range spoilers() {
		for spoiled, sound := range map[string]string{".changes": ".twin", ".twin": ".changes"} {
			t.Run(how+spoiled, func(t *testing.T) {
				simulate(t, func(s *set) {
					h := s.submit()
					deposed := s.deposedDisk()
					s.saveMany(h, 1)
					s.wantShown(h, crawl.Running, 1)
					spoil(s, slices.Max(s.objects(spoiled)))
					for _, m := range s.members {
						m.kill()
					}
					s.kv.Bootstrap(deposed)
					until := time.Now().Add(3 * time.Second)
					for i := range s.members {
						s.startWith(i, func(call storetest.Call) (fault storetest.Fault) {
							if call.Op == storetest.Get && strings.HasSuffix(call.Name, sound) && time.Now().Before(until) {
								fault.Err = storetest.ErrInjected
							}
							return fault
						})
					}
					s.awaitService()
					s.wantShown(h, crawl.Running, 1)
				})
			})
		}
	}
}

func TestGoodDisksWinOverAnObjectThatWasStoredAndNeverAnnounced(t *testing.T) {
	simulate(t, func(s *set) {
		h, gone := s.submit(), s.submit()
		for _, m := range s.members {
			m.store.SetHook(func(call storetest.Call) (fault storetest.Fault) {
				if call.Op == storetest.Get && strings.HasSuffix(call.Name, "/claim") {
					fault.Err = storetest.ErrInjected // The recorder stores objects, and cannot tell whether they count.
				}
				return fault
			})
		}
		s.saveMany(h, 3)
		cancelled := must(s.members[0].Cancel(s.ctx, ledger.OwnWork, gone.id))
		time.Sleep(2 * time.Second)
		s.cutStore()
		must(0, s.members[0].Delete(s.ctx, ledger.OwnWork, cancelled, nil))
		s.saveMany(h, 3)
		s.restart(s.kv.Disk())
		s.awaitService()
		s.wantShown(h, crawl.Running, 6)
	})
}
