package upkeep_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestALeaderThatThawsHoursLaterBringsNoDeletedCrawlBack(t *testing.T) {
	simulate(t, 1, upkeep.Policy{CollectEvery: time.Hour}, func(w *world) {
		var frozen atomic.Bool
		w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put && strings.HasPrefix(call.Name, "ended/") && !frozen.Swap(true) {
				fault.Delay = 24 * time.Hour // It gets no further, and the test makes its uploads for it.
			}
			return fault
		})
		h := w.finish("library", "")
		for !frozen.Load() {
			time.Sleep(time.Second)
		}
		w.elect()
		time.Sleep(10 * time.Second)
		late := map[string][]byte{}
		names, _ := w.objects("ended/")
		for _, name := range names {
			late[name] = must(store.Read(w.ctx, w.store, name))
		}
		check(w.catalog.Delete(w.ctx, must(w.catalog.Crawl(w.ctx, h.id))))
		time.Sleep(70 * time.Minute)
		for name, data := range late {
			check(store.Write(w.ctx, w.store, name, data))
		}
		page, _, _ := w.catalog.Crawls(w.ctx, ledger.Query{Limit: 10})
		if _, err := w.catalog.Crawl(w.ctx, h.id); len(late) == 0 || len(page) > 0 || !errors.Is(err, ledger.ErrNoCrawl) {
			w.Errorf("after %d late uploads, %d crawls are listed, and reading it gives the error %v", len(late), len(page), err)
		}
	})
}
