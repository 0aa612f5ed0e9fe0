package upkeep_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAFileThatLandsLongAfterItsCrawlWasDeletedIsDeleted(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, CollectEvery: time.Hour}, func(w *world) {
		h := w.finish("library", "")
		time.Sleep(time.Minute)
		check(w.catalog.Delete(w.ctx, ledger.OwnWork, must(w.catalog.Crawl(w.ctx, h.id))))
		time.Sleep(2 * time.Hour)
		if left, _ := w.objects(archive.Prefix); len(left) > 0 {
			w.Fatalf("the deletion has left %v", left)
		}
		check(store.Write(w.ctx, w.store, archive.Folder(h.id)+h.id+"-000000000000000-late.warc.gz", nil))
		time.Sleep(7 * time.Hour)
		if left, _ := w.objects(archive.Prefix); len(left) > 0 {
			w.Errorf("the store has %v", left)
		}
	})
}

func TestAFileThatLandsJustAfterItsCrawlWasDeletedGoesWithinAMinute(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, CollectEvery: time.Hour}, func(w *world) {
		awaitFiles := func(some bool) {
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Second) {
				if left, _ := w.objects(archive.Prefix); len(left) > 0 == some {
					return
				} else if time.Now().After(deadline) {
					w.Fatalf("the store has %v", left)
				}
			}
		}
		h := w.finish("library", "")
		awaitFiles(true)
		check(w.catalog.Delete(w.ctx, ledger.OwnWork, must(w.catalog.Crawl(w.ctx, h.id))))
		awaitFiles(false)
		check(store.Write(w.ctx, w.store, archive.Folder(h.id)+h.id+"-000000000000000-late.warc.gz", nil))
		awaitFiles(false)
	})
}

func TestOldTombstonesGoAndNoneCostsACrawlThatExistsItsFiles(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, CollectEvery: time.Hour}, func(w *world) {
		restored, lost := w.finish("library", ""), w.finish("library", "")
		time.Sleep(time.Minute)
		records, _ := w.objects("ended/")
		for _, name := range records {
			check(w.store.Delete(w.ctx, name))
		}
		check(store.Write(w.ctx, w.store, catalog.Tombstone{ID: lost.id, At: time.Now()}.Name(), nil))
		recent := catalog.Tombstone{ID: restored.id, At: time.Now()}.Name()
		check(store.Write(w.ctx, w.store, recent, nil))
		check(store.Write(w.ctx, w.store, catalog.Tombstone{ID: strings.Repeat("z", 21), At: time.Now().AddDate(0, 0, -31)}.Name(), nil))
		before, _ := w.objects(archive.Prefix)
		time.Sleep(time.Hour)
		after, _ := w.objects(archive.Prefix)
		if left, _ := w.objects("ended/deleted/"); len(before) < 2 || !slices.Equal(before, after) || len(left) != 2 || !slices.Contains(left, recent) {
			w.Errorf("of %v the store has %v, and the tombstones %v", before, after, left)
		}
	})
}

func TestAnUnreadableLogKeepsNoPackOfAnotherCrawl(t *testing.T) {
	simulate(t, 1, upkeep.Policy{}, func(w *world) {
		time.Sleep(time.Minute)
		h := w.submit("library", "")
		for range 3 {
			h.commit(0, wire.Ending_KEEP)
		}
		piece := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head.Position.Log[0]
		w.store.Corrupt(piece.Object, piece.Offset)
		own, _ := w.objects(pack.Prefix)
		for _, event := range []func(){func() { w.finish("neighbour", "") }, func() { must(w.ledger.Cancel(w.ctx, ledger.OwnWork, h.id)) }, w.elect} {
			event()
			check(store.Write(w.ctx, w.store, pack.Name(pack.Generation(piece.Object), "garbage"), nil))
			time.Sleep(10 * time.Minute)
			left, _ := w.objects(pack.Prefix)
			if left = slices.DeleteFunc(left, func(name string) bool { return strings.Contains(name, "-needs-") }); !slices.Equal(left, own) {
				w.Fatalf("the store has %v, of which it needs %v", left, own)
			}
		}
		w.store.Corrupt(piece.Object, piece.Offset) // It is restored.
		time.Sleep(10 * time.Minute)
		if left, _ := w.objects(pack.Prefix); h.audit(0) != nil || len(left) > 0 {
			w.Errorf("once it is restored, the audit says %v, and the store has %v", h.audit(0), left)
		}
	})
}

// The first page must have the count of all.
func TestListingAllFilesDoesNotReadEveryOldCrawl(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second}, func(w *world) {
		const crawls = 30
		for range crawls {
			w.finish("library", "")
		}
		time.Sleep(time.Minute)
		var reads atomic.Int64
		w.catalog.Store = w.store.View(func(call storetest.Call) storetest.Fault {
			if call.Op == storetest.Get {
				reads.Add(1)
			}
			return storetest.Fault{}
		})
		if files := w.filesSince("library", time.Time{}); len(files) != crawls {
			w.Fatalf("%d files", len(files))
		}
		if reads.Load() > 10 {
			w.Errorf("%d reads for %d crawls", reads.Load(), crawls)
		}
	})
}
