package upkeep_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// The crawl is kept for its retry when the reading begins, and has been erased when its record arrives.
func TestADeletedCrawlIsNotShownByAReadThatItsErasureOvertakes(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: time.Hour}, func(w *world) {
		id := w.finish("library", "").id
		retry := w.finishRetry(id)
		time.Sleep(time.Minute)
		check(w.delete(w.catalog, id))
		slow := func() catalog.Catalog {
			return catalog.Catalog{Ledger: w.ledger, Cache: catalog.Unheard(), Store: w.store.View(func(call storetest.Call) (fault storetest.Fault) {
				if strings.HasPrefix(call.Name, "ended/segments/") {
					fault.Delay = time.Minute
				}
				return fault
			})}
		}
		w.tasks.Go(func() {
			time.Sleep(time.Second)
			check(w.delete(w.catalog, retry))
		})
		read := make(chan error)
		go func() {
			_, err := slow().Crawl(w.ctx, id)
			read <- err
		}()
		page, _, err := pageOf(w.ctx, slow(), ledger.Query{Limit: 10})
		if <-read == nil || err != nil || slices.ContainsFunc(page, func(c ledger.Crawl) bool { return c.ID == id }) {
			t.Errorf("it is found, or among the %d that are listed (%v)", len(page), err)
		}
		if !ledger.Ask(w.ledger, (*rules.Catalog).IsDeleted, id) {
			t.Error("it was not erased meanwhile")
		}
	})
}
