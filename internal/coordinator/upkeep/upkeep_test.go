package upkeep_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

func noGrace() upkeep.Policy {
	return upkeep.Policy{SealBytes: 2000, SealAge: 8 * time.Second, CollectEvery: time.Second, KeepEnded: 5 * time.Second, MaxEnded: 100}
}

// storm runs crawls while leaders change, freeze and lose their calls, and returns
// the first loss that a download or an audit meets.
func (w *world) storm(tamper func(*wire.Commit)) (holders []*holder, loss error) {
	w.terse, w.shared = []int{0, 1, 10}[w.intN(3)], w.intN(3) > 0
	w.client.SetFaults(ledgertest.Faults{Delay: 20 * time.Millisecond, WatchDelay: 200 * time.Millisecond, FailRate: 0.02, LostRate: 0.05, LateRate: 0.05, LateBy: 3 * time.Second})
	var unreadable sync.Map // until when, by name: some failures outlast the collector's further tries
	w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
		if until, ok := unreadable.Load(call.Name); ok && call.Op == storetest.Get && time.Now().Before(until.(time.Time)) {
			fault.Err = storetest.ErrInjected
		}
		switch w.intN(40) {
		case 0:
			time.Sleep(w.upTo(10 * time.Second)) // frozen, with the call as good as sent
			fault.Lands = true
		case 1:
			fault.Err, fault.Lands = storetest.ErrInjected, w.intN(2) == 0
			if fault.Lands { // the other half fail only once
				unreadable.Store(call.Name, time.Now().Add(2*time.Second))
			}
		}
		return fault
	})
	var actors sync.WaitGroup
	var lost atomic.Pointer[error]
	end := time.Now().Add(time.Minute)
	repeat := func(step func()) {
		actors.Go(func() {
			for time.Now().Before(end) && lost.Load() == nil {
				step()
			}
		})
	}
	repeat(func() { time.Sleep(w.upTo(20 * time.Second)); w.elect() })
	for range 4 {
		h := w.submit("library", "")
		h.tamper, holders = tamper, append(holders, h)
		repeat(h.act)
		for _, pause := range []time.Duration{100 * time.Millisecond, 3 * time.Second} {
			repeat(func() {
				if err := h.audit(pause); err != nil {
					lost.Store(&err)
				}
			})
		}
	}
	actors.Wait()
	w.client.SetFaults(ledgertest.Faults{})
	w.shaky.SetHook(nil)
	w.elect()
	if err := lost.Load(); err != nil {
		return holders, *err
	}
	return holders, nil
}

func (h *holder) act() {
	switch h.intN(30) {
	case 0:
		must(h.ledger.Suspend(h.ctx, ledger.OwnWork, h.id, ""))
		h.commit(0, wire.Ending_RELEASE)
		time.Sleep(h.upTo(8 * time.Second))
		must(h.ledger.Resume(h.ctx, ledger.OwnWork, h.id, ""))
	case 1, 2:
		h.commit(h.upTo(6*time.Second), wire.Ending_KEEP)
	default:
		h.commit(h.upTo(600*time.Millisecond), wire.Ending_KEEP)
	}
}

func TestFileThatLandsAfterItsCrawlWasRetiredIsRemoved(t *testing.T) {
	for _, cause := range []string{"its job failed", "the leader changed"} {
		simulate(t, 1, noGrace(), func(w *world) {
			time.Sleep(time.Second)
			h := w.submit("library", "")
			for must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head.Position.GetArchiveBytes() == 0 {
				h.commit(0, wire.Ending_KEEP) // without grace, a rising floor may turn one down
			}
			var failed atomic.Bool
			if cause == "the leader changed" {
				w.elect()
			} else {
				w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
					if strings.HasSuffix(call.Name, ".warc.gz") && failed.CompareAndSwap(false, true) {
						fault.Err = storetest.ErrInjected
					}
					return fault
				})
			}
			must(w.ledger.Cancel(w.ctx, ledger.OwnWork, h.id))
			time.Sleep(25 * time.Second)
			if _, err := w.ledger.Crawl(w.ctx, ledger.Latest, h.id); err == nil {
				w.Fatal("the crawl has not been retired")
			}
			want, _ := w.objects("warc/")
			check(w.store.Put(w.ctx, archive.Folder(h.id)+h.id+"-000000000000000-late.warc.gz", strings.NewReader("?"), 1))
			time.Sleep(time.Minute)
			if files, _ := w.objects("warc/"); len(want) != 1 || !slices.Equal(files, want) {
				w.Errorf("%s: the store has %v, want %v", cause, files, want)
			}
		})
	}
}

func TestCollectionWithoutGraceRemovesNothingNeededAndAllTheRest(t *testing.T) {
	long.AndWithRace(t)
	seeds, err := strconv.ParseUint(os.Getenv("FAIRSHARE_SEEDS"), 10, 64)
	if err != nil {
		seeds = 20
	}
	for seed := range seeds {
		simulate(t, seed, noGrace(), func(w *world) {
			w.indexed = seed%4 > 0
			holders, loss := w.storm(func(*wire.Commit) {})
			if loss != nil {
				w.Fatalf("seed %d: %v", seed, loss)
			}
			for _, h := range holders {
				must(w.ledger.Cancel(w.ctx, ledger.OwnWork, h.id))
			}
			time.Sleep(time.Minute)
			var want []string
			for _, h := range holders {
				if err := h.audit(0); err != nil {
					w.Fatalf("seed %d: %v", seed, err)
				}
				must(archive.Files(w.ctx, w.store, must(w.catalog.Crawl(w.ctx, h.id)).Files, func(file *wire.SealedFile) bool {
					want = append(want, cmp.Or(file.Parts.GetObject(), file.Object), cmp.Or(file.Index.GetObject(), file.Parts.GetObject(), file.Object))
					if file.Parts != nil {
						want = append(want, file.Object+".parts")
					}
					return true
				}))
			}
			want = slices.Compact(slices.Sorted(slices.Values(want)))
			files, _ := w.objects("warc/")
			if packs, _ := w.objects(pack.Prefix); len(packs) > 0 || len(want) < 8 || !slices.Equal(files, want) {
				w.Errorf("seed %d: %d packs are left, and %d files for the archives' %d", seed, len(packs), len(files), len(want))
			}
		})
	}
}

func TestTheStormFindsPlantedBugs(t *testing.T) {
	for bug, tamper := range map[string]func(*wire.Commit){
		"no check of the floor": func(c *wire.Commit) { c.Generation = math.MaxInt64 },
		"old logs are not read": func(c *wire.Commit) { c.Position.OldestGeneration = c.Generation },
	} {
		found := false
		for seed := uint64(0); seed < 20 && !found; seed++ {
			simulate(t, seed, noGrace(), func(w *world) {
				_, loss := w.storm(tamper)
				found = loss != nil
			})
		}
		if !found {
			t.Errorf("%s, and nothing was lost", bug)
		}
	}
}

func (w *world) finish(tenant, key string) *holder {
	h := w.submit(tenant, key)
	h.commit(0, wire.Ending_FINISH)
	return h
}

func TestUnreadableLogKeepsItsGenerationsAndNoOthers(t *testing.T) {
	simulate(t, 1, upkeep.Policy{}, func(w *world) {
		h := w.submit("library", "")
		h.commit(0, wire.Ending_KEEP)
		piece := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head.Position.Log[0]
		w.store.Corrupt(piece.Object, piece.Offset)
		want, _ := w.objects(pack.Prefix)
		time.Sleep(time.Minute)
		w.finish("library", "")
		time.Sleep(5 * time.Minute)
		if got, _ := w.objects(pack.Prefix); !slices.Equal(got, want) {
			w.Errorf("the store has %v, want %v", got, want)
		}
		// After a failure the leader would have each of the other coordinators make the same pass.
		cfg := upkeep.Config{Ledger: w.ledger, Store: w.store, CheckStore: func(context.Context) error { return nil }, Log: slog.New(slog.DiscardHandler)}
		if err := upkeep.NewCollector(cfg).Collect(w.ctx); err != nil {
			w.Errorf("the pass counts as failed: %v", err)
		}
	})
}

func TestSuspendedCrawlKeepsOnlyObjectsOfItsOwn(t *testing.T) {
	simulate(t, 1, upkeep.Policy{}, func(w *world) {
		h := w.submit("library", "")
		h.commit(0, wire.Ending_KEEP)
		must(w.ledger.Suspend(w.ctx, ledger.OwnWork, h.id, ""))
		h.commit(0, wire.Ending_RELEASE)
		packs := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head.Position.Log
		time.Sleep(3 * time.Minute)
		left, _ := w.objects(pack.Prefix)
		if len(left) != 3 || slices.ContainsFunc(packs, func(r *wire.Ref) bool { return slices.Contains(left, r.Object) }) {
			w.Errorf("want two tables and a new log, got %v", left)
		}
		before := w.store.Stats()
		time.Sleep(5 * time.Minute)
		if after := w.store.Stats(); after.Gets != before.Gets || after.Puts != before.Puts {
			w.Errorf("at rest it costs requests: %+v, then %+v", before, after)
		}
		must(w.ledger.Resume(w.ctx, ledger.OwnWork, h.id, ""))
		h.commit(0, wire.Ending_KEEP)
		if err := h.audit(0); err != nil || must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head.Position.Sequence != 3 {
			w.Errorf("it did not resume: %v", err)
		}
	})
}

// A backup that asks for the files sealed since its last visit would otherwise
// never get one that was being uploaded during that visit.
func TestFileIsDatedWhenItJoinsTheArchiveHoweverLongItsUploadTook(t *testing.T) {
	simulate(t, 1, upkeep.Policy{}, func(w *world) {
		h := w.submit("library", "")
		h.commit(0, wire.Ending_KEEP)
		sealer := archive.Sealer{Store: w.store, Compute: func(work func()) { work() }}
		request := must(sealer.Seal(w.ctx, &wire.Job{Crawl: h.id, Head: must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head, FileBytes: 1}))
		time.Sleep(10 * time.Minute)
		visit := time.Now()
		if files := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Files; len(files) != 0 {
			w.Fatalf("the visit should find nothing yet, and finds %v", files)
		}
		must(w.ledger.Seal(w.ctx, request))
		if sealed := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Files[0].SealedUnix; sealed < visit.Unix() {
			w.Errorf("the file is dated %d s before a visit that did not find it", visit.Unix()-sealed)
		}
	})
}

func TestOnlyTheFirstOfTwoSealsCountsHoweverOftenItIsSent(t *testing.T) {
	simulate(t, 1, upkeep.Policy{}, func(w *world) {
		h := w.submit("library", "")
		h.commit(0, wire.Ending_KEEP)
		job := &wire.Job{Crawl: h.id, Head: must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head, FileBytes: 1}
		sealer := archive.Sealer{Store: w.store, Compute: func(work func()) { work() }}
		first, second := must(sealer.Seal(w.ctx, job)), must(sealer.Seal(w.ctx, job))
		for range 2 {
			if must(w.ledger.Seal(w.ctx, first)).Useless || !must(w.ledger.Seal(w.ctx, second)).Useless {
				w.Fatal("the wrong file was turned down")
			}
		}
		must(w.ledger.Cancel(w.ctx, ledger.OwnWork, h.id))
		time.Sleep(time.Hour + time.Minute)
		if must(w.ledger.Seal(w.ctx, first)).Useless {
			w.Error("a late repeat was told to delete the file of a retired crawl")
		}
		if files, _ := w.objects("warc/"); !slices.Equal(files, []string{first.File.Object}) {
			w.Errorf("the store has %v", files)
		}
	})
}

func (w *world) listAll(query ledger.Query) (ids []string) {
	for {
		page, next, err := pageOf(w.ctx, w.catalog, query)
		check(err)
		for _, c := range page {
			ids = append(ids, c.ID)
		}
		if query.Before = next; next == "" {
			return ids
		}
	}
}

func TestRetiredCrawlsLeaveTheLedgerAndCanStillBeListedReadAndDeleted(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Hour, MaxEnded: 5, Grace: time.Minute}, func(w *world) {
		var all []*holder
		for i := range 60 {
			time.Sleep(w.upTo(time.Second) + time.Millisecond)
			h := w.submit([]string{"library", "museum"}[w.intN(2)], fmt.Sprint(i))
			h.commit(0, []wire.Ending{wire.Ending_KEEP, wire.Ending_FINISH, wire.Ending_FINISH}[i%3])
			if i%6 == 0 {
				must(w.ledger.Cancel(w.ctx, ledger.OwnWork, h.id))
			}
			all = slices.Insert(all, 0, h)
		}
		time.Sleep(time.Minute)
		if n := w.ledger.Stats().Crawls; n[crawl.Finished]+n[crawl.Cancelled] != 5 || n[crawl.Running] != 10 {
			w.Fatalf("the ledger has %v", n)
		}
		doomed := all[len(all)-2]
		check(w.catalog.Delete(w.ctx, ledger.OwnWork, must(w.catalog.Crawl(w.ctx, doomed.id))))
		all = slices.DeleteFunc(all, func(h *holder) bool { return h == doomed })

		for _, wait := range []time.Duration{0, 2 * time.Hour} {
			time.Sleep(wait)
			if _, err := w.catalog.Crawl(w.ctx, doomed.id); !errors.Is(err, ledger.ErrNotFound) {
				w.Errorf("the deleted crawl: %v", err)
			}
			for _, query := range []ledger.Query{{Limit: 7}, {Limit: 1, Tenant: "museum"}, {Limit: 3, State: crawl.Cancelled}, {Limit: 100, Tenant: "library", State: crawl.Finished}} {
				var want []string
				for _, h := range all {
					check(h.audit(0))
					if r := must(w.catalog.Crawl(w.ctx, h.id)).Record; strings.HasPrefix(r.Tenant, query.Tenant) && strings.HasPrefix(r.State, string(query.State)) {
						want = append(want, h.id)
					}
				}
				if got := w.listAll(query); !slices.Equal(got, want) {
					w.Errorf("%+v lists %d crawls, want %d", query, len(got), len(want))
				}
			}
		}
		tombstones := must(catalog.Tombstones(w.ctx, w.store, "", ""))
		if len(tombstones) != 1 || tombstones[0].ID != doomed.id {
			w.Errorf("the tombstones are %v, want one for %s", tombstones, doomed.id)
		}
		if records, _ := w.objects("ended/"); len(records) > 49 {
			w.Errorf("%d objects for 49 retired crawls and a deleted one", len(records))
		}
	})
}

func TestLedgerForgetsAllOfACrawlOnceItsKeyHasExpired(t *testing.T) {
	simulate(t, 1, upkeep.Policy{CollectEvery: time.Hour}, func(w *world) {
		h := w.finish("library", "key")
		time.Sleep(23 * time.Hour)
		c := must(w.catalog.Crawl(w.ctx, h.id))
		if again, err := w.ledger.Submit(w.ctx, "library", c.Spec, "key"); again.ID != h.id || !errors.Is(err, ledger.ErrRetired) {
			w.Errorf("the same key made crawl %s, %v", again.ID, err)
		}
		time.Sleep(time.Hour + 2*time.Minute)
		entries, _, err := w.client.Snapshot(w.ctx)
		check(err)
		for _, e := range entries {
			if strings.Contains(e.Key+string(e.Value), h.id) && e.Key != "retired/" && e.Key != "catalog/" {
				w.Errorf("%s is left", e.Key)
			}
		}
	})
}

func TestDeletingACrawlMakesRoomInAFullStore(t *testing.T) {
	simulate(t, 1, upkeep.Policy{}, func(w *world) {
		old := w.finish("library", "")
		time.Sleep(5 * time.Minute)
		w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if files, _ := w.objects(archive.Folder(old.id)); call.Op == storetest.Put && len(files) > 0 {
				fault.Err = store.ErrFull
			}
			return fault
		})
		h := w.finish("library", "")
		time.Sleep(10 * time.Minute)
		check(h.audit(0))
		check(w.catalog.Delete(w.ctx, ledger.OwnWork, must(w.catalog.Crawl(w.ctx, old.id))))
		time.Sleep(3 * time.Minute)
		check(h.audit(0))
		if left := w.objectsBesideTheCatalog(); len(left) != 1 || !strings.HasPrefix(left[0], archive.Folder(h.id)) {
			w.Errorf("the store has %v", left)
		}
	})
}

func (w *world) objectsBesideTheCatalog() []string {
	names, _ := w.objects("")
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "catalog/") })
}

func TestNothingIsDeletedFromAnotherClustersStore(t *testing.T) {
	simulate(t, 1, noGrace(), func(w *world) {
		for _, name := range []string{store.OwnerPrefix + "other", pack.Name(1, "theirs")} {
			check(w.store.Put(w.ctx, name, strings.NewReader(""), 0))
		}
		time.Sleep(time.Minute)
		if left, _ := w.objects(""); len(left) != 2 {
			w.Errorf("the store has %v", left)
		}
	})
}

func TestUploadThatLandsAfterItsGenerationWasSweptIsCollected(t *testing.T) {
	simulate(t, 1, upkeep.Policy{}, func(w *world) {
		name := w.newName()
		time.Sleep(5 * time.Minute)
		check(w.store.Put(w.ctx, name, strings.NewReader("late"), 4))
		time.Sleep(time.Minute)
		if left, _ := w.objects(""); len(left) > 0 {
			w.Errorf("the store has %v", left)
		}
	})
}

func TestALargeStoreOfStraysIsEmptiedInAFewPasses(t *testing.T) {
	simulate(t, 1, upkeep.Policy{CollectEvery: time.Minute}, func(w *world) {
		for i := range 100_000 {
			check(w.store.Put(w.ctx, pack.Name(1, fmt.Sprint("junk", i)), strings.NewReader(""), 0))
		}
		h := w.submit("library", "")
		h.commit(0, wire.Ending_KEEP)
		time.Sleep(90 * time.Second)
		check(h.audit(0))
		h.commit(0, wire.Ending_FINISH)
		time.Sleep(2 * time.Minute)
		if left, _ := w.objects(pack.Prefix); len(left) > 0 {
			w.Errorf("%d objects are left", len(left))
		}
	})
}

func TestSlowDeletesDoNotLengthenTheGrace(t *testing.T) {
	simulate(t, 1, upkeep.Policy{}, func(w *world) {
		w.shaky.SetHook(func(call storetest.Call) storetest.Fault {
			if call.Op == storetest.Delete {
				time.Sleep(10 * time.Second)
			}
			return storetest.Fault{}
		})
		for i := range 1000 {
			check(w.store.Put(w.ctx, pack.Name(1, fmt.Sprint("junk", i)), strings.NewReader(""), 0))
		}
		time.Sleep(20*w.policy.CollectEvery + time.Second)
		if generation := w.generation(); generation < 20 {
			w.Errorf("after 20 periods it is generation %d", generation)
		}
	})
}

func TestFastCrawlIsSealedLongBeforeASlowOne(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealBytes: 30_000, Grace: time.Minute}, func(w *world) {
		fast, slow := w.submit("library", ""), w.submit("library", "")
		slow.commit(0, wire.Ending_KEEP)
		for must(w.ledger.Crawl(w.ctx, ledger.Latest, fast.id)).Head.Position.GetArchiveBytes() < 3000 {
			fast.commit(0, wire.Ending_KEEP)
		}
		for want, after := range []time.Duration{55 * time.Second, 130 * time.Second} {
			time.Sleep(after)
			if files, _ := w.objects("warc/"); len(files) != want || want > 0 && !strings.HasPrefix(files[0], archive.Folder(fast.id)) {
				w.Errorf("want %d files of %s, got %v", want, fast.id, files)
			}
		}
	})
}
