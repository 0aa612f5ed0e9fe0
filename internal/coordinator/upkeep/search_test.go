package upkeep_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestTheReadsOfASearchForAPartOfAFilesNameDoNotGrowWithTheCrawls(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, MaxEnded: 100, Grace: time.Second, Shape: tiny()}, func(w *world) {
		readsAfter := func(moreCrawls int) int64 {
			for range moreCrawls {
				w.finish("library", "")
			}
			time.Sleep(10 * time.Minute)
			var reads atomic.Int64
			r := w.startReader(0)
			r.view.SetHook(func(storetest.Call) storetest.Fault { reads.Add(1); return storetest.Fault{} })
			if page := must(r.Files(w.ctx, catalog.FileQuery{Pattern: "no-such-part", Limit: 10})); page.Count > 0 {
				w.Fatalf("it finds %d files", page.Count)
			}
			return reads.Load()
		}
		few, many := readsAfter(20), readsAfter(140)
		var breach error
		if many > 2*few {
			breach = fmt.Errorf("it reads the store %d times with 20 crawls, and %d times with 160", few, many)
		}
		knownbug.Shows(w, "173", breach)
	})
}
