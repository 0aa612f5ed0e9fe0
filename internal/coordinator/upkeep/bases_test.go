package upkeep_test

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
)

// restOn makes a crawl that is deduplicated against base, as the server does, and ends it.
func (w *world) restOn(c catalog.Catalog, tenant, base string) (string, error) {
	spec := crawl.DefaultSpec()
	spec.Seeds, spec.DedupAgainst = []string{"http://news.test/"}, base
	if err := c.CheckBase(w.ctx, tenant, base); err != nil {
		return "", err
	}
	made, err := c.Ledger.Submit(w.ctx, tenant, spec, "")
	if err == nil {
		_, err = c.Ledger.Cancel(w.ctx, made.ID)
	}
	return made.ID, err
}

func (w *world) delete(c catalog.Catalog, id string) error {
	return c.Delete(w.ctx, must(w.catalog.Crawl(w.ctx, id)))
}

func TestAChainOfCrawlsLeavesTheLedgerAndIsDeletedOnlyNewestFirst(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Minute}, func(w *world) {
		chain := []string{w.finish("library", "").id}
		for range 10 {
			time.Sleep(w.upTo(time.Minute) + time.Millisecond)
			chain = append(chain, must(w.restOn(w.catalog, "library", chain[len(chain)-1])))
			if _, err := w.restOn(w.catalog, "museum", chain[w.intN(len(chain))]); err == nil {
				w.Error("a crawl rests on another tenant's")
			}
			if err := w.delete(w.catalog, chain[w.intN(len(chain)-1)]); !errors.Is(err, ledger.ErrConflict) {
				w.Errorf("deleting a base: %v", err)
			}
		}
		time.Sleep(10 * time.Minute)
		entries, _, err := w.client.Snapshot(w.ctx)
		check(err)
		for _, e := range entries {
			if strings.Contains(e.Key+string(e.Value), chain[1]) {
				w.Errorf("%s is left", e.Key)
			}
		}
		for _, id := range slices.Backward(chain) {
			check(w.delete(w.catalog, id))
		}
		if _, err := w.restOn(w.catalog, "library", chain[0]); err == nil {
			w.Error("a crawl rests on one that is deleted")
		}
		time.Sleep(time.Minute)
		if left, _ := w.objects("ended/"); len(left) > 0 {
			w.Errorf("the store has %v", left)
		}
	})
}

// lateLists answers late, with what it had when it was asked.
type lateLists struct {
	store.Store
	delay time.Duration
}

func (s lateLists) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		s.Store.List(ctx, prefix, after)(yield)
		time.Sleep(s.delay)
	}
}

// The dependent may be submitted, end and retire, all while the deletion waits for the store.
func TestOfADeletionAndANewDependentExactlyOneWins(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second}, func(w *world) {
		other := catalog.Catalog{Cache: catalog.NewCache(0)}
		client := w.kv.Client(2)
		client.SetFaults(ledgertest.Faults{Delay: 20 * time.Millisecond})
		other.Ledger = w.startLedger(w.ctx, client, other.Cache)
		for round := range 200 {
			base := must(w.restOn(w.catalog, "library", ""))
			time.Sleep(time.Duration(round%2) * 10 * time.Second) // until it has retired
			delay := time.Duration(round%4/2) * 10 * time.Second
			other.Store = lateLists{w.store, delay}
			deleter, submitter := other, w.catalog
			if w.intN(3) == 0 {
				deleter, submitter = submitter, deleter
			}
			var deleted, rested error
			var both sync.WaitGroup
			doomed := must(w.catalog.Crawl(w.ctx, base))
			both.Go(func() { time.Sleep(w.upTo(50 * time.Millisecond)); deleted = deleter.Delete(w.ctx, doomed) })
			both.Go(func() { time.Sleep(w.upTo(100 * time.Millisecond)); _, rested = w.restOn(submitter, "library", base) })
			if both.Wait(); (deleted == nil) == (rested == nil) {
				w.Fatalf("round %d: deleting says %v, and submitting %v", round, deleted, rested)
			}
		}
	})
}
