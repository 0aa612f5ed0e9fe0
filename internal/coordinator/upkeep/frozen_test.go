package upkeep_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestALeaderThatThawsHoursLaterBringsNoDeletedCrawlBack(t *testing.T) {
	simulate(t, 1, upkeep.Policy{CollectEvery: time.Hour}, func(w *world) {
		var frozen, landed atomic.Int64
		var deposed atomic.Bool
		w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put && (strings.HasPrefix(call.Name, "ended/") || strings.HasPrefix(call.Name, "catalog/")) && !deposed.Load() {
				frozen.Add(1)
				time.Sleep(80 * time.Minute)
				landed.Add(1)
				fault.Lands = true
			}
			return fault
		})
		h, other := w.finish("library", ""), w.finish("library", "")
		for frozen.Load() == 0 {
			time.Sleep(time.Second)
		}
		deposed.Store(true)
		w.elect()
		time.Sleep(10 * time.Second)
		check(w.delete(w.catalog, h.id))
		time.Sleep(81 * time.Minute)
		page, _, _ := pageOf(w.ctx, w.catalog, ledger.Query{Limit: 10})
		if _, err := w.catalog.Crawl(w.ctx, h.id); landed.Load() == 0 || len(page) != 1 || !errors.Is(err, ledger.ErrNoCrawl) {
			w.Errorf("after %d late uploads, %d crawls are listed, and reading it gives the error %v", landed.Load(), len(page), err)
		}
		time.Sleep(30 * time.Minute)
		if check(other.audit(0)); w.storeHas(h.id) {
			w.Error("the late uploads are still in the store")
		}
	})
}
