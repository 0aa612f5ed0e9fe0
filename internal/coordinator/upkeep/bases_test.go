package upkeep_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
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
		_, err = c.Ledger.Cancel(w.ctx, ledger.OwnWork, made.ID)
	}
	return made.ID, err
}

func (w *world) delete(c catalog.Catalog, id string) error {
	return c.Delete(w.ctx, ledger.OwnWork, must(w.catalog.Crawl(w.ctx, id)))
}

// A chain is crawls of one site, as their user knows them.
type chain struct {
	*world
	visible, all []string
	running      []*holder
	names        map[string][]index.Place // by crawl: its originals
}

// add starts a crawl against one that may still be running.
func (c *chain) add() {
	spec := crawl.DefaultSpec()
	spec.Seeds, spec.Name, spec.Headers = []string{"http://news.test/"}, fmt.Sprint("run-", len(c.all), "-of-all"), crawl.Headers{"Cookie": "secret"}
	if n := len(c.visible); n > 0 {
		spec.DedupAgainst = c.visible[n-1-c.intN(1+c.intN(1+c.intN(n)))]
	}
	h := &holder{world: c.world, id: must(c.ledger.Submit(c.ctx, "library", spec, "")).ID, tamper: func(*wire.Commit) {}}
	if base := spec.DedupAgainst; base != "" {
		h.revisit = func() index.Place {
			choice := append(c.recordsOf(base), c.names[base]...)
			if len(choice) == 0 {
				return index.Place{Crawl: "none"}
			}
			named := choice[c.intN(len(choice))]
			c.names[h.id] = append(c.names[h.id], named)
			c.read(named)
			return named
		}
	}
	c.visible, c.all, c.running = append(c.visible, h.id), append(c.all, h.id), append(c.running, h)
}

// recordsOf returns the places of a crawl's own records, which is whole.
func (w *world) recordsOf(id string) (places []index.Place) {
	source, lookups := w.manifests(id), archive.NewIndex(w.store, 1<<20)
	for i := range must(source(w.ctx)).Head.Position.Spans {
		e, _, err := lookups.Find(w.ctx, source, fmt.Sprint("http://news.test/", i))
		check(err)
		places = append(places, index.Place{Crawl: id, Offset: e.Offset, Length: e.Length})
	}
	return places
}

func (w *world) manifests(id string) archive.Source {
	return func(ctx context.Context) (archive.Manifest, error) {
		c, err := w.catalog.Needed(ctx, "", id)
		return catalog.Manifest(c), err
	}
}

// read wants a record to have the bytes that were committed.
func (w *world) read(record index.Place) {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	got := make([]byte, record.Length)
	m, err := w.manifests(record.Crawl)(ctx)
	if err == nil {
		err = archive.NewRecords(ctx, w.store, w.manifests).Read(got, record, 0)
	}
	start := record.Offset - (m.Size() - m.Head.GetPosition().GetArchiveBytes())
	if err != nil || !bytes.Equal(got, (&holder{id: record.Crawl}).records(start, record.Length)) {
		w.Fatalf("the original %v cannot be read: %v", record, err)
	}
}

func (c *chain) hasPages(id string) bool {
	_, err := c.catalog.Needed(c.ctx, "library", id)
	return err == nil
}

func (c *chain) step(grow bool) {
	isRunning := func(id string) bool {
		return slices.ContainsFunc(c.running, func(h *holder) bool { return h.id == id })
	}
	switch n := c.intN(10); {
	case grow && (len(c.visible) == 0 || n < 3 && len(c.running) < 3):
		c.add()
	case len(c.running) > 0 && n < 8:
		i := c.intN(len(c.running))
		c.running[i].commit(0, wire.Ending_KEEP)
		if c.intN(2) == 0 {
			c.running[i].commit(0, wire.Ending_FINISH)
			c.running = slices.Delete(c.running, i, i+1)
		}
	default:
		if i := c.intN(len(c.visible)); !isRunning(c.visible[i]) && (!grow || c.intN(2) == 0) {
			check(c.delete(c.catalog, c.visible[i]))
			c.visible = slices.Delete(c.visible, i, i+1)
		}
	}
}

// check wants all that is needed to be there. Once nothing runs and the leader has had time, nothing else may be.
func (c *chain) check(settled bool) {
	needed, records := map[string]bool{}, map[index.Place]bool{}
	for _, id := range c.visible {
		needed[id] = true
		for _, original := range c.names[id] {
			needed[original.Crawl], records[original] = true, true
		}
	}
	neededBytes := map[string]int64{}
	for original := range records {
		if neededBytes[original.Crawl] += original.Length; settled || c.intN(10) == 0 {
			c.read(original)
		}
	}
	var bytes int64
	for i, id := range c.all {
		if has := c.hasPages(id); needed[id] && !has || settled && (has != needed[id] || c.hasFiles(id) != has) {
			c.Fatalf("%s is needed: %t; it has a record: %t; it has files: %t", id, needed[id], has, c.hasFiles(id))
		}
		if !settled {
			continue
		}
		visible := slices.Contains(c.visible, id)
		if found, err := c.catalog.Needed(c.ctx, "", id); err == nil {
			var size int64
			for _, file := range found.Files {
				size += file.Length
			}
			if bytes += size; visible {
				continue
			}
			if _, stored := c.objects(archive.Folder(id) + "kept-"); found.Spec.Encrypted != "" || archive.IsWorthThinning(neededBytes[id], size) || stored > size {
				c.Errorf("%s is deleted. It has %d bytes, %d in the store, for %d, and the secrets %q", id, size, stored, neededBytes[id], found.Spec.Encrypted)
			}
		}
		if !needed[id] && i%3 == 0 && c.storeHas(fmt.Sprint("run-", i, "-of-all")) {
			c.Errorf("%s is deleted, and the store still has its name", id)
		}
	}
	if listed := c.listAll(ledger.Query{Limit: 5}); !slices.Equal(slices.Sorted(slices.Values(listed)), c.visible) {
		c.Fatalf("the list has %v, want %v", listed, c.visible)
	}
	if charged := must(ledger.Read(c.ctx, c.ledger, ledger.Latest, func(s *rules.State) (ledger.Tenant, error) { return s.Accounts.Tenant("library") })).Bytes; settled && charged != bytes {
		c.Errorf("the tenant is charged %d bytes for %d", charged, bytes)
	}
}

func TestAnyCrawlOfAChainCanBeDeletedAndItsPagesLastExactlyAsLongAsTheyAreNeeded(t *testing.T) {
	seeds := uint64(4)
	if long.Wanted() {
		seeds = 24
	}
	for seed := range seeds {
		keep := []time.Duration{time.Second, 20 * time.Second, time.Hour}[seed%3]
		simulate(t, seed, upkeep.Policy{KeepEnded: keep, MaxEnded: 100, Grace: 30 * time.Second, Shape: tiny()}, func(w *world) {
			must(w.ledger.CreateTenant(w.ctx, "library", &wire.TenantLimits{}))
			w.client.SetFaults(ledgertest.Faults{Delay: 50 * time.Millisecond, LostRate: 0.02, LateRate: 0.02, LateBy: 3 * time.Second})
			w.shaky.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: w.upTo(20 * time.Millisecond)} })
			w.indexed = true
			c := &chain{world: w, names: map[string][]index.Place{}}
			for step := 1; step < 120 || len(c.visible) > 0; step++ {
				time.Sleep(time.Millisecond + w.upTo(2*time.Second))
				c.step(step < 120)
				if c.check(false); w.intN(30) == 0 {
					w.elect()
				}
				if step%40 > 0 && (step+1 < 120 || len(c.visible) > 0) { // The last step settles too.
					continue
				}
				for _, h := range c.running {
					h.commit(0, wire.Ending_FINISH)
				}
				c.running = nil
				time.Sleep(4 * time.Minute)
				c.check(true)
			}
			if left, _ := w.objects("ended/segments/"); len(left) > 0 {
				w.Errorf("seed %d: the store has %v", seed, left)
			}
		})
	}
}

func TestAnOlderReleasesChainKeepsWhatIsNeededWhetherOrNotItHasBeenMoved(t *testing.T) {
	for seed := range uint64(3) {
		simulate(t, seed, upkeep.Policy{KeepEnded: time.Second, Grace: 10 * time.Second}, func(w *world) {
			must(w.ledger.CreateTenant(w.ctx, "library", &wire.TenantLimits{}))
			w.indexed = true
			c := &chain{world: w, names: map[string][]index.Place{}}
			for range 10 {
				time.Sleep(time.Millisecond)
				c.add()
				c.running[0].commit(0, wire.Ending_FINISH)
				c.running = nil
			}
			time.Sleep(time.Minute)
			w.asOlderRelease(7, nil)
			for _, harm := range []error{store.ErrFull, nil} {
				w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
					if call.Op == storetest.Put {
						fault.Err = harm
					}
					return fault
				})
				for range 3 {
					c.step(false)
				}
				w.elect()
				time.Sleep(3 * time.Minute)
				c.check(harm == nil)
			}
		})
	}
}

func TestNoCrawlRestsOnAnotherTenantsOrOnOneThatIsDeleted(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Minute, MaxEnded: 10}, func(w *world) {
		base := w.finish("library", "").id
		later := must(w.restOn(w.catalog, "library", base))
		for range 2 {
			if _, err := w.restOn(w.catalog, "museum", later); err == nil {
				w.Error("a crawl rests on another tenant's")
			}
			time.Sleep(5 * time.Minute)
		}
		entries, _, err := w.client.Snapshot(w.ctx)
		check(err)
		for _, e := range entries {
			if e.Key != "retired/" && e.Key != "catalog/" && strings.Contains(e.Key+string(e.Value), base) {
				w.Errorf("%s is left", e.Key)
			}
		}
		check(w.delete(w.catalog, base))
		if _, err := w.restOn(w.catalog, "library", base); err == nil {
			w.Error("a crawl rests on one that is deleted")
		}
	})
}

// The dependent may be submitted, end and retire, all while the deletion waits for the store.
func TestADependentThatRacesWithADeletionHasItsOriginalOrIsRefused(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: time.Minute}, func(w *world) {
		other, client := catalog.Catalog{Cache: catalog.NewCache(0)}, w.kv.Client(2)
		client.SetFaults(ledgertest.Faults{Delay: 20 * time.Millisecond})
		other.Ledger, w.indexed = w.startLedger(w.ctx, client, other.Cache), true
		for round := range 100 {
			base := w.finish("library", "").id
			time.Sleep(time.Duration(round%2) * 10 * time.Second) // until it has retired
			delay := time.Duration(round%4/2) * 10 * time.Second
			other.Store = w.store.View(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: delay} })
			doomed, spec := must(w.catalog.Crawl(w.ctx, base)), crawl.DefaultSpec()
			spec.Seeds, spec.DedupAgainst = doomed.Spec.Seeds, base
			original := w.recordsOf(base)[0]
			var refusal error
			var both sync.WaitGroup
			both.Go(func() { time.Sleep(w.upTo(50 * time.Millisecond)); check(other.Delete(w.ctx, ledger.OwnWork, doomed)) })
			both.Go(func() {
				time.Sleep(w.upTo(100 * time.Millisecond))
				var made ledger.Crawl
				if made, refusal = w.ledger.Submit(w.ctx, "library", spec, ""); refusal == nil {
					(&holder{world: w, id: made.ID, tamper: func(*wire.Commit) {}, revisit: func() index.Place { return original }}).commit(0, wire.Ending_FINISH)
				}
			})
			both.Wait()
			time.Sleep(15 * time.Second)
			if _, err := w.catalog.Needed(w.ctx, "", base); (err == nil) != (refusal == nil) {
				w.Fatalf("round %d: the dependent gets %v, and the base is found with %v", round, refusal, err)
			}
		}
	})
}

func TestAnIndexThatHasLostAnyOfItsNodesIsMadeAgain(t *testing.T) {
	for seed := range uint64(6) {
		simulate(t, seed, upkeep.Policy{KeepEnded: time.Second, CollectEvery: time.Minute, Grace: time.Minute, Shape: tiny()}, func(w *world) {
			must(w.ledger.CreateTenant(w.ctx, "library", &wire.TenantLimits{}))
			w.indexed = true
			c := &chain{world: w, names: map[string][]index.Place{}}
			for step := range 30 {
				time.Sleep(time.Second)
				c.add()
				c.running[0].commit(0, wire.Ending_FINISH)
				if c.running = nil; step%3 == 2 {
					c.step(false)
				}
			}
			time.Sleep(time.Duration(1+seed%2*3) * time.Minute)
			nodes, _ := w.objects("catalog/")
			for _, name := range nodes {
				if !strings.HasSuffix(name, tree.Twin) && w.intN(1+int(seed)*3) == 0 {
					check(errors.Join(w.store.Delete(w.ctx, name), w.store.Delete(w.ctx, name+tree.Twin)))
				}
			}
			w.elect()
			time.Sleep(40 * time.Minute)
			w.forget()
			for len(c.visible) > 0 {
				var holders []*holder
				for _, id := range c.visible {
					holders = append(holders, &holder{id: id})
				}
				c.check(true)
				w.checkFiles(w.catalog, w.filesByID(holders))
				for range min(8, len(c.visible)) {
					c.step(false)
				}
				time.Sleep(3 * time.Minute)
			}
		})
	}
}
