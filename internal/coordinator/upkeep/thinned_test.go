package upkeep_test

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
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
			_, found, err := archive.NewIndex(w.store, 1<<20).Earlier("library", w.manifests(second.id)).FindSound(w.ctx, second.id, "http://news.test/0")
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
