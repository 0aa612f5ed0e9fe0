package upkeep_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// finishRevisit makes a crawl whose only record names an original.
func (w *world) finishRevisit(base string, original index.Place) *holder {
	spec := crawl.DefaultSpec()
	spec.Seeds, spec.DedupAgainst = []string{"http://news.test/"}, base
	h := &holder{world: w, id: must(w.ledger.Submit(w.ctx, "library", spec, "")).ID, tamper: func(*wire.Commit) {}}
	h.revisit = func() index.Place { return original }
	h.commit(0, wire.Ending_FINISH)
	return h
}

// The catalog cannot be changed then, and the later crawls are too small to make room for that.
func TestDeletingAChainOldestFirstMakesRoomInAFullStore(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second}, func(w *world) {
		w.indexed = true
		ids := []string{w.finish("library", "").id}
		original := w.recordsOf(ids[0])[0]
		for range 2 {
			ids = append(ids, w.finishRevisit(ids[len(ids)-1], original).id)
		}
		time.Sleep(5 * time.Minute)
		w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put {
				fault.Err = store.ErrFull
			}
			return fault
		})
		for _, id := range ids {
			w.read(original)
			check(w.delete(w.catalog, id))
			time.Sleep(2 * time.Minute)
		}
		if left, _ := w.objects(archive.Prefix); len(left) > 0 {
			w.Errorf("the store still has %v", left)
		}
	})
}

// A revisit in place of a page whose original is lost would lose that page again.
func TestNoNewRevisitNamesADamagedOriginalOnceItsCrawlIsThinned(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealBytes: 1, KeepEnded: time.Second, Grace: 10 * time.Second}, func(w *world) {
		w.indexed = true
		first := w.submit("library", "")
		for _, ending := range []wire.Ending{wire.Ending_KEEP, wire.Ending_KEEP, wire.Ending_FINISH} {
			first.commit(0, ending)
			time.Sleep(time.Minute)
		}
		second := w.finishRevisit(first.id, w.recordsOf(first.id)[0])
		time.Sleep(time.Minute)
		isOffered := func() bool {
			_, found, err := archive.NewIndex(w.store, 1<<20).Earlier("library", w.manifests(second.id)).FindSound(w.ctx, second.id, "http://news.test/0", false)
			check(err)
			return found
		}
		if !isOffered() {
			w.Fatal("a sound original is not offered")
		}

		files := must(archive.Files(w.ctx, w.store, must(w.catalog.Crawl(w.ctx, first.id)).Files, func(*wire.SealedFile) bool { return true }))
		w.store.Corrupt(files[0].Object, files[0].HeaderBytes)
		if first.audit(0) == nil || isOffered() {
			w.Fatal("the damage has not been noticed")
		}
		check(w.delete(w.catalog, first.id))
		time.Sleep(time.Minute)
		if left := must(w.catalog.Needed(w.ctx, "", first.id)).Files; len(files) != 3 || len(left) != 1 {
			w.Fatalf("%d of %d files are left", len(left), len(files))
		}
		if isOffered() {
			w.Error("the damaged original is offered again")
		}
	})
}

// awaitCopies returns the bytes of a thinned crawl's copies. If those are more than it has, it waits for a round of the search for strays.
func (w *world) awaitCopies(id string, size int64) int64 {
	for deadline := time.Now().Add(7 * time.Hour); ; time.Sleep(time.Minute) {
		if _, stored := w.objects(archive.Folder(id) + "kept-"); stored <= size || time.Now().After(deadline) {
			return stored
		}
	}
}

func TestADeposedLeaderLeavesNoCopyOfAThinnedCrawl(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: 10 * time.Second}, func(w *world) {
		w.indexed = true
		first := w.submit("library", "")
		for range 12 {
			first.commit(0, wire.Ending_KEEP)
		}
		first.commit(0, wire.Ending_FINISH)
		records := w.recordsOf(first.id)
		w.finishRevisit(first.id, records[0])
		time.Sleep(time.Minute)

		// One had found the same records needed, and an earlier one more. Their uploads are still on their way.
		uploads, needed := []map[string][]byte{{}, {}}, new(archive.Runs)
		for i, upload := range uploads {
			needed.Add(records[i])
			files, _, err := archive.Thin(w.ctx, w.store, must(w.manifests(first.id)(w.ctx)), needed)
			for _, file := range must(files, err) {
				upload[file.Object] = must(store.Read(w.ctx, w.store, file.Object))
				check(w.store.Delete(w.ctx, file.Object))
			}
		}
		land := func(upload map[string][]byte) (copies []string) {
			for name, data := range upload {
				check(store.Write(w.ctx, w.store, name, data))
			}
			copies, _ = w.objects(archive.Folder(first.id) + "kept-")
			return copies
		}
		check(w.delete(w.catalog, first.id))
		time.Sleep(time.Minute)

		if copies := land(uploads[0]); len(copies) != 1 {
			w.Errorf("the same records are in %v", copies)
		}
		if copies := land(uploads[1]); len(copies) != 2 {
			w.Fatalf("other records are in %v", copies)
		}
		if stored := w.awaitCopies(first.id, records[0].Length); stored != records[0].Length {
			w.Errorf("%d bytes stay for a record of %d", stored, records[0].Length)
		}
		w.read(records[0])
	})
}

// A collection's run is thinned once whether or not any of its files is worth it.
func TestAThinningThatChangesNoFileDoomsNoCopyThatTheNextOneUses(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: 90 * time.Second}, func(w *world) {
		w.indexed = true
		first := w.submit("library", "")
		first.commit(0, wire.Ending_KEEP)
		first.commit(0, wire.Ending_KEEP)
		first.commit(0, wire.Ending_FINISH)
		records := w.recordsOf(first.id)
		slices.SortFunc(records, func(a, b index.Place) int { return cmp.Compare(a.Length, b.Length) })
		var users []string
		for _, record := range records {
			users = append(users, w.finishRevisit(first.id, record).id)
		}
		time.Sleep(time.Minute)
		check(w.delete(w.catalog, first.id))
		time.Sleep(time.Minute)

		kept, needed := must(w.catalog.Needed(w.ctx, "", first.id)), new(archive.Runs)
		needed.Add(records[0])
		_, _, err := archive.Thin(w.ctx, w.store, catalog.Manifest(kept), needed) // by a deposed leader
		editor := catalog.Editor{
			Catalog: w.catalog, Term: must(w.ledger.Lead(w.ctx, "leader")), Shape: catalog.DefaultShape(), CheckStore: func(context.Context) error { return nil },
		}
		check(errors.Join(err, editor.Thin(w.ctx, []catalog.Thinning{{Crawl: kept, Files: kept.Files, Remains: new(catalog.Remains)}})))
		w.elect()
		for _, id := range users[1:] {
			check(w.delete(w.catalog, id))
		}
		time.Sleep(5 * time.Minute)
		if _, stored := w.objects(archive.Folder(first.id)); stored != records[0].Length {
			w.Fatalf("%d bytes stay for a record of %d", stored, records[0].Length)
		}
		w.read(records[0])
	})
}
