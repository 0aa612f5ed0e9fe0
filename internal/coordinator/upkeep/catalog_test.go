package upkeep_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// A reader is another coordinator, with its own mirror and view of the store.
type reader struct {
	catalog.Catalog
	kv   *ledgertest.Client
	view *storetest.Store
	stop context.CancelFunc
}

func (w *world) startReader(cacheBytes int64) *reader {
	ctx, stop := context.WithCancel(w.ctx)
	r := &reader{kv: w.kv.Client(uint64(w.intN(1000))), view: w.store.View(nil), stop: stop}
	cache := catalog.NewCache(cacheBytes)
	r.Catalog = catalog.Catalog{Ledger: ledger.New(ledger.Config{Retirements: cache, Log: slog.New(slog.DiscardHandler)}), Cache: cache, Store: r.view}
	w.tasks.Go(func() { _ = r.Ledger.Run(ctx, r.kv) })
	check(r.Ledger.Sync(ctx, ledger.Latest))
	return r
}

func (r *reader) loseStore() {
	r.view.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
}

func (r *reader) list(ctx context.Context, query ledger.Query) ([]string, error) {
	return r.search(ctx, query, catalog.Filter{})
}

func (r *reader) search(ctx context.Context, query ledger.Query, filter catalog.Filter) (ids []string, _ error) {
	for {
		page, err := r.Search(ctx, query, filter)
		for _, c := range page.Crawls {
			ids = append(ids, c.ID)
		}
		if query.Before = page.Next; page.Next == "" {
			return ids, err
		}
	}
}

// tiny gives a few crawls a catalog of many nodes.
func tiny() *tree.Shape { return &tree.Shape{Node: 1200, Spill: 1500, Trees: []int64{2000, 6000}} }

func (w *world) submitNamed(tenant, name string) *holder {
	spec := crawl.DefaultSpec()
	spec.Seeds, spec.Name = []string{"http://news.test/"}, name
	return &holder{world: w, id: must(w.ledger.Submit(w.ctx, tenant, spec, "")).ID, tamper: func(*wire.Commit) {}}
}

// A model is the plain reference: every crawl ever made, newest first.
type model []*modelCrawl

type modelCrawl struct {
	*holder
	tenant, name string
	warned       bool
	state        crawl.State
	deleted      bool
}

func (m model) list(query ledger.Query, filter catalog.Filter) (ids []string) {
	for _, c := range m {
		matches := strings.Contains(strings.ToLower(c.name), filter.Name) && (filter.Warning == "" || c.warned)
		if !c.deleted && matches && (query.Tenant == "" || query.Tenant == c.tenant) && (query.State == "" || query.State == c.state) {
			ids = append(ids, c.id)
		}
	}
	return ids
}

// step starts, ends or deletes a crawl. Old ones end late, so retirement is not in the order of ids.
func (m *model) step(w *world) {
	if len(*m) == 0 || w.intN(3) == 0 {
		tenant := []string{"library", "museum", "museum"}[w.intN(3)]
		name := []string{"", "Daily news", "News"}[w.intN(3)]
		*m = slices.Insert(*m, 0, &modelCrawl{holder: w.submitNamed(tenant, name), tenant: tenant, name: name, state: crawl.Running})
		return
	}
	switch c := (*m)[w.intN(1+w.intN(len(*m)))]; {
	case c.state == crawl.Running && w.intN(3) == 0:
		must(w.ledger.Cancel(w.ctx, ledger.OwnWork, c.id))
		c.state = crawl.Cancelled
	case c.state == crawl.Running:
		if c.warned = w.intN(3) == 0; c.warned {
			c.tamper = func(c *wire.Commit) { c.Position.Warnings = []*wire.Warning{{Code: "url_failed"}} }
		}
		c.commit(0, wire.Ending_FINISH)
		c.state = crawl.Finished
	case !c.deleted && w.intN(3) == 0:
		check(w.catalog.Delete(w.ctx, ledger.OwnWork, must(w.catalog.Crawl(w.ctx, c.id))))
		c.deleted = true
	}
}

func (m model) check(w *world, r *reader) error {
	query := ledger.Query{
		Tenant: []string{"", "library", "museum", "nobody"}[w.intN(4)],
		State:  []crawl.State{"", "", crawl.Running, crawl.Finished, crawl.Cancelled}[w.intN(5)],
		Limit:  1 + w.intN(12),
	}
	filter := []catalog.Filter{{}, {}, {Name: "daily"}, {Warning: "url_failed"}, {Name: "news", Warning: catalog.AnyWarning}}[w.intN(5)]
	if got, err := r.search(w.ctx, query, filter); err != nil || !slices.Equal(got, m.list(query, filter)) {
		return fmt.Errorf("%+v, %+v lists %v, %v; want %v", query, filter, got, err, m.list(query, filter))
	}
	c := m[w.intN(len(m))]
	got, err := r.Crawl(w.ctx, c.id)
	if c.deleted && !errors.Is(err, ledger.ErrNotFound) || !c.deleted && got.Record.GetState() != string(c.state) {
		return fmt.Errorf("crawl %s is %q, %v; want %s, deleted: %t", c.id, got.Record.GetState(), err, c.state, c.deleted)
	}
	return nil
}

func TestEveryCoordinatorListsWhatAPlainModelDoesWhateverItRecalls(t *testing.T) {
	long.AndWithRace(t)
	sizes := []int64{0, 4 << 10, 20 << 10, 1 << 20}
	for seed := range uint64(6) {
		simulate(t, seed, upkeep.Policy{KeepEnded: 10 * time.Second, MaxEnded: 3, Grace: time.Minute, Shape: tiny()}, func(w *world) {
			var m model
			var readers []*reader
			for _, size := range sizes {
				readers = append(readers, w.startReader(size))
			}
			for step := range 300 {
				time.Sleep(time.Millisecond + w.upTo(time.Second))
				i, fault := w.intN(len(readers)), w.intN(60)
				switch fault {
				case 0:
					readers[i].stop()
					readers[i] = w.startReader(sizes[i])
				case 1:
					w.elect()
				case 2, 3: // it sees many revisions at once, or has to load the ledger again
					readers[i].kv.SetFaults(ledgertest.Faults{Cut: true})
					for range 10 {
						time.Sleep(time.Millisecond + w.upTo(time.Second))
						m.step(w)
					}
					if fault == 2 {
						w.kv.Compact()
					}
					readers[i].kv.SetFaults(ledgertest.Faults{})
					time.Sleep(2 * time.Second)
				}
				m.step(w)
				for i, r := range readers {
					r.kv.SetFaults(ledgertest.Faults{Delay: 20 * time.Millisecond, WatchDelay: 100 * time.Millisecond})
					if err := m.check(w, r); err != nil {
						w.Fatalf("seed %d, step %d, recalling %d bytes: %v", seed, step, sizes[i], err)
					}
				}
			}
		})
	}
}

func TestRecentCrawlsAreListedAndReadWhileTheStoreIsDown(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: time.Minute}, func(w *world) {
		r := w.startReader(10 << 10)
		r.loseStore()
		slow := w.submit("library", "")
		var museum []string
		for range 30 {
			time.Sleep(3 * time.Second)
			museum = slices.Insert(museum, 0, w.finish("museum", "").id)
		}
		time.Sleep(10 * time.Second)
		slow.commit(0, wire.Ending_FINISH)
		time.Sleep(time.Minute)
		if n := w.ledger.Stats().Crawls[crawl.Finished]; n > 0 {
			w.Fatalf("%d crawls are not retired", n)
		}

		if page, _, err := pageOf(w.ctx, r.Catalog, ledger.Query{Limit: 3}); err != nil || page[0].ID != museum[0] {
			w.Errorf("the first page: %v", err)
		}
		for tenant, want := range map[string][]string{"library": {slow.id}, "newcomer": nil} {
			if got, err := r.list(w.ctx, ledger.Query{Tenant: tenant, Limit: 100}); err != nil || !slices.Equal(got, want) {
				w.Errorf("the %s, of which nothing is forgotten, has %v, %v", tenant, got, err)
			}
		}
		stored := must(w.catalog.Crawl(w.ctx, slow.id))
		if got, err := r.Crawl(w.ctx, slow.id); err != nil || !reflect.DeepEqual(got.Spec, stored.Spec) ||
			!proto.Equal(&wire.RetiredCrawl{Record: got.Record, Head: got.Head, Files: got.Files},
				&wire.RetiredCrawl{Record: stored.Record, Head: stored.Head, Files: stored.Files}) {
			w.Errorf("the oldest crawl, which ended last, is %+v, %v; the store has %+v", got, err, stored)
		}
		if _, err := r.list(w.ctx, ledger.Query{Tenant: "museum", Limit: 100}); !errors.Is(err, storetest.ErrInjected) {
			w.Errorf("the museum's crawls do not all fit, so its list should fail with the store: %v", err)
		}
	})
}

func TestPageOfLargeRecordsEndsByItsBytes(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: time.Minute}, func(w *world) {
		forgetful, recalling := w.startReader(0), w.startReader(64<<20)
		spec := crawl.DefaultSpec()
		spec.Seeds = slices.Repeat([]string{"http://news.test/" + strings.Repeat("a", 2000)}, 500)
		var want []string
		for range 12 {
			time.Sleep(time.Second)
			id := must(w.ledger.Submit(w.ctx, "library", spec, "")).ID
			must(w.ledger.Cancel(w.ctx, ledger.OwnWork, id))
			time.Sleep(time.Second)
			want = slices.Insert(want, 0, w.finish("library", "").id, id)
		}
		time.Sleep(5 * time.Minute)
		for _, r := range []*reader{forgetful, recalling} {
			query := ledger.Query{Tenant: "library", Limit: 1000}
			if page, _, err := pageOf(w.ctx, r.Catalog, query); err != nil || len(page) > 12 {
				w.Errorf("a page has %d crawls, of which every other has a megabyte: %v", len(page), err)
			}
			if got, err := r.list(w.ctx, query); err != nil || !slices.Equal(got, want) {
				w.Errorf("the pages list %v, %v; want %v", got, err, want)
			}
		}
	})
}

func TestOneTenantsCrawlsPushNoOthersOutOfMemory(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: time.Minute}, func(w *world) {
		r := w.startReader(10 << 10)
		r.loseStore()
		first := w.finish("library", "").id
		for range 60 {
			time.Sleep(3 * time.Second)
			w.finish("museum", "")
		}
		time.Sleep(time.Minute)
		if got, err := r.list(w.ctx, ledger.Query{Tenant: "library", Limit: 100}); err != nil || !slices.Equal(got, []string{first}) {
			w.Errorf("without the store, the library has %v, %v", got, err)
		}
	})
}
