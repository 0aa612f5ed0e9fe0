package upkeep_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

func (w *world) submitRetry(of ledger.Crawl) (*holder, error) {
	spec := of.Spec
	spec.Retry = of.Spec.NextRetry(of.ID)
	made, err := w.ledger.Submit(w.ctx, of.Record.Tenant, spec, "")
	return &holder{world: w, id: made.ID, tamper: func(*wire.Commit) {}}, err
}

// finishRetry returns the id of a retry that has saved something.
func (w *world) finishRetry(of string) string {
	time.Sleep(time.Millisecond) // so that its id is the larger
	h := must(w.submitRetry(must(w.catalog.Crawl(w.ctx, of))))
	h.commit(0, wire.Ending_FINISH)
	return h.id
}

func (w *world) hasFiles(id string) bool {
	names, _ := w.objects(archive.Folder(id))
	return len(names) > 0
}

// A family is crawls and their retries, as their user knows them.
type family struct {
	retried map[string]string // by each crawl that there has been
	visible []string
}

func (f *family) check(w *world) {
	needed := map[string]bool{}
	for _, id := range f.visible {
		for ; id != ""; id = f.retried[id] {
			needed[id] = true
		}
	}
	for id := range f.retried {
		if _, err := w.catalog.Needed(w.ctx, "", id); (err == nil) != needed[id] || w.hasFiles(id) != needed[id] {
			w.Errorf("crawl %s is needed: %t; it has files: %t; its record: %v", id, needed[id], w.hasFiles(id), err)
		}
	}
	for _, id := range f.visible {
		if of := f.retried[id]; of != "" && !slices.Contains(ledger.Ask(w.ledger, (*rules.Catalog).Retries, of), id) {
			w.Errorf("crawl %s does not name its retry", of)
		}
	}
	if listed := w.listAll(ledger.Query{Limit: 5}); !slices.Equal(slices.Sorted(slices.Values(listed)), f.visible) {
		w.Errorf("the list has %v, want %v", listed, f.visible)
	}
}

func (f *family) deleteOne(w *world) {
	i := w.intN(len(f.visible))
	check(w.delete(w.catalog, f.visible[i]))
	f.visible = slices.Delete(f.visible, i, i+1)
}

func TestADeletedCrawlsPagesLastExactlyAsLongAsItsRetries(t *testing.T) {
	seeds := uint64(2)
	if long.Wanted() {
		seeds = 40
	}
	for seed := range seeds {
		simulate(t, seed, upkeep.Policy{KeepEnded: 5 * time.Second, MaxEnded: 100, Grace: time.Minute}, func(w *world) {
			must(w.ledger.CreateTenant(w.ctx, "library", &wire.TenantLimits{}))
			w.client.SetFaults(ledgertest.Faults{Delay: 50 * time.Millisecond})
			first := w.finish("library", "").id
			f := &family{map[string]string{first: ""}, []string{first}}
			for step := 0; len(f.visible) > 0; step++ {
				time.Sleep(w.upTo(5 * time.Second))
				if step < 30 && (len(f.visible) == 1 || w.intN(3) > 0) {
					of := f.visible[len(f.visible)-1-w.intN(min(len(f.visible), 2))] // Chains grow beyond the crawls that a retry names.
					id := w.finishRetry(of)
					f.retried[id], f.visible = of, append(f.visible, id)
				} else {
					f.deleteOne(w)
				}
				if step%10 == 9 || len(f.visible) == 0 {
					w.elect()
					time.Sleep(2 * time.Minute)
					f.check(w)
				}
			}
			if left := must(ledger.Read(w.ctx, w.ledger, ledger.Latest, func(s *rules.State) (ledger.Tenant, error) { return s.Accounts.Tenant("library") })).Bytes; left != 0 {
				w.Errorf("seed %d: the tenant is still charged %d bytes", seed, left)
			}
		})
	}
}

func TestARetryThatRacesWithADeletionHasItsPagesOrIsRefused(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second}, func(w *world) {
		other, client := catalog.Catalog{Cache: catalog.NewCache(0), Store: w.store}, w.kv.Client(2)
		client.SetFaults(ledgertest.Faults{Delay: 20 * time.Millisecond})
		other.Ledger = w.startLedger(w.ctx, client, other.Cache)
		for round := range 60 {
			id := must(w.restOn(w.catalog, "library", ""))
			time.Sleep(time.Duration(round%2) * 10 * time.Second) // until it has retired
			doomed := must(w.catalog.Crawl(w.ctx, id))
			var refusal error
			var both sync.WaitGroup
			both.Go(func() { time.Sleep(w.upTo(50 * time.Millisecond)); check(other.Delete(w.ctx, ledger.OwnWork, doomed)) })
			both.Go(func() { time.Sleep(w.upTo(100 * time.Millisecond)); _, refusal = w.submitRetry(doomed) })
			both.Wait()
			time.Sleep(3 * time.Second) // If crawls have retired meanwhile, it is kept until the leader has examined it.
			if _, err := w.catalog.Needed(w.ctx, "", id); (err == nil) != (refusal == nil) {
				w.Fatalf("round %d: the retry gets %v, and the crawl is found with %v", round, refusal, err)
			}
		}
	})
}
