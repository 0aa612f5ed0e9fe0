package upkeep_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestGarbageIsCollectedAlthoughSomeReadsOfEachPassFail(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealAge: 24 * time.Hour, CollectEvery: 15 * time.Second, Grace: 15 * time.Second}, func(w *world) {
		for range 200 {
			w.submit("library", "").commit(0, wire.Ending_KEEP)
		}
		garbage := pack.Name(1, "garbage") // beside the logs
		check(store.Write(w.ctx, w.store, garbage, nil))
		var reads atomic.Int64
		w.shaky.SetHook(func(call storetest.Call) storetest.Fault {
			if call.Op == storetest.Get && reads.Add(1)%50 == 0 {
				return storetest.Fault{Err: storetest.ErrInjected}
			}
			return storetest.Fault{}
		})
		time.Sleep(3 * time.Minute)
		if left, _ := w.objects(garbage); slices.Contains(left, garbage) {
			w.Error("the garbage is still there")
		}
	})
}

func TestAFileThatLandsLongAfterItsCrawlHasRetiredIsDeleted(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, CollectEvery: time.Hour}, func(w *world) {
		h := w.finish("library", "")
		time.Sleep(time.Hour)
		want, _ := w.objects(archive.Prefix)
		check(store.Write(w.ctx, w.store, archive.Folder(h.id)+h.id+"-000000000000000-late.warc.gz", nil))
		time.Sleep(7 * time.Hour)
		if got, _ := w.objects(archive.Prefix); !slices.Equal(got, want) || h.audit(0) != nil {
			w.Errorf("the store has %v, want %v", got, want)
		}
	})
}
