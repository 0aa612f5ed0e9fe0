package upkeep

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// Indexes that have changed are looked at in each interval, and all of them after each pause.
	indexInterval, indexPause = 500 * time.Millisecond, 10 * time.Minute
	// A tenant has one turn at a time for the small work on all its collections, and beside that one large merge.
	indexTurn                 = time.Second
	indexTurns, largeMerges   = 16, 8
	membershipsAtOnce         = 256
	indexerBytes              = 16 << 20
	firstIndexRest, indexRest = time.Second, time.Hour
	// All merges together write so many blocks a second for each of the leader's cores, up to four. That takes about an eighth of each.
	blocksPerCore = 600
)

// An indexer merges the parts of collections' indexes, for one term. Lookups are right without it, and only get slower.
type indexer struct {
	cfg     Config
	catalog catalog.Catalog
	index   *archive.Index
	blocks  *rate.Limiter // which serves merges in turn
	tables  *tableKeeper
	running contain.Tasks

	mu           sync.Mutex
	seen         int64 // the revision up to which changes are in due
	reviewed     time.Time
	due          map[string]map[string]bool // by tenant: the ids of collections
	turns, large map[string]bool            // by tenant
	busy         map[string]bool            // the tables and crawls that work has in hand
	failed       map[string]failedExam      // by collection, or by crawl

	segmentsChecked sync.Map // the ids of collections: see checkEarlierSegments
}

func newIndexer(cfg Config, c catalog.Catalog) *indexer {
	perSecond := blocksPerCore * min(runtime.GOMAXPROCS(0), 4)
	return &indexer{
		cfg: cfg, catalog: c, index: archive.NewIndex(cfg.Store, indexerBytes), blocks: rate.NewLimiter(rate.Limit(perSecond), perSecond/20), tables: newTableKeeper(cfg),
		due: map[string]map[string]bool{}, turns: map[string]bool{}, large: map[string]bool{}, busy: map[string]bool{}, failed: map[string]failedExam{},
	}
}

// start gives turns to the tenants whose indexes have changed.
func (x *indexer) start(ctx context.Context) error {
	x.mu.Lock()
	defer x.mu.Unlock()
	if now := time.Now(); now.Sub(x.reviewed) > indexPause {
		x.seen, x.reviewed = 0, now
		maps.DeleteFunc(x.failed, func(_ string, f failedExam) bool { return now.Sub(f.again) > indexRest })
	}
	var changed []*wire.CollectionRecord
	changed, x.seen = ledger.Ask2(x.cfg.Ledger, (*rules.Collections).ChangedIndexes, x.seen)
	for _, c := range changed {
		x.addDueLocked(c.Tenant, c.Id)
	}
	for tenant, ids := range x.due { // in a new order each time
		if !x.turns[tenant] && len(x.turns) < indexTurns {
			x.turns[tenant] = true
			delete(x.due, tenant)
			x.running.Go(func() { x.takeTurn(ctx, tenant, slices.Collect(maps.Keys(ids))) })
		}
	}
	return nil
}

func (x *indexer) addDueLocked(tenant, id string) {
	if x.due[tenant] == nil {
		x.due[tenant] = map[string]bool{}
	}
	x.due[tenant][id] = true
}

func (x *indexer) locked(do func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	do()
}

// takeTurn goes round some collections for as long as they have work.
func (x *indexer) takeTurn(ctx context.Context, tenant string, ids []string) {
	var later []string
	for began := time.Now(); len(ids) > 0 && time.Since(began) < indexTurn && ctx.Err() == nil; ids = ids[1:] {
		if worked, waits := x.step(ctx, ids[0]); worked {
			ids = append(ids, ids[0])
		} else if waits {
			later = append(later, ids[0])
		}
	}
	x.locked(func() {
		delete(x.turns, tenant)
		for _, id := range append(later, ids...) {
			x.addDueLocked(tenant, id)
		}
	})
	if len(ids) > 0 && ctx.Err() == nil {
		_ = x.start(ctx) // It never fails.
	}
}

// step does a piece of each kind of work on a collection, so that none keeps another waiting.
func (x *indexer) step(ctx context.Context, id string) (worked, waits bool) {
	if x.locked(func() { waits = time.Now().Before(x.failed[id].again) }); waits {
		return false, true
	}
	for _, work := range []func(context.Context, rules.Index) (bool, error){x.dropOutdated, x.checkEarlierTable, x.checkEarlierSegments, x.mergeSome, x.strike, x.reenter, x.reread} {
		index, err := ledger.Ask2(x.cfg.Ledger, (*rules.Collections).Index, id)
		if err != nil {
			return false, false
		}
		did, err := contain.Value(func() (bool, error) { return work(ctx, index) })
		if (did || errors.Is(err, contain.ErrPanic)) && x.note(ctx, index.Collection, err) {
			return false, true
		}
		worked = worked || did
		waits = slices.ContainsFunc(slices.Collect(maps.Values(index.Memberships)), isUnread)
	}
	return worked, waits
}

// note has whatever is to blame for an error rest, or be made again. It reports whether there was one.
func (x *indexer) note(ctx context.Context, c *wire.CollectionRecord, err error) (failed bool) {
	blamed, longest := c.Id, time.Minute
	if crawl, ok := errors.AsType[*collection.UnreadCrawl](err); ok && isDamage(err) {
		blamed, longest = crawl.ID, indexRest
	} else if table, ok := errors.AsType[*collection.DamagedTable](err); ok && x.cfg.CheckStore(ctx) == nil {
		err = errors.Join(err, x.cfg.Ledger.Reindex(ctx, c, table.Name))
	}
	x.locked(func() {
		times := x.failed[blamed].times
		if delete(x.failed, blamed); err != nil && ctx.Err() == nil {
			x.failed[blamed] = failedExam{times + 1, time.Now().Add(contain.Rest(err, wait.Backoff(times, firstIndexRest, longest)))}
			x.cfg.Log.Info("cannot merge a collection's index for now", "tenant", c.Tenant, "collection", c.Name, "error", err)
		}
	})
	return err != nil
}

// holdLocked keeps other work from some tables and crawls, until release is called.
func (x *indexer) holdLocked(tables []*wire.CollectionTable, c *wire.CollectionRecord, crawls map[string]*wire.Membership) (release func()) {
	names := slices.Collect(maps.Keys(crawls))
	for _, table := range tables {
		names = append(names, table.Name)
	}
	for _, name := range names {
		x.busy[c.Id+name] = true
	}
	return func() {
		x.locked(func() {
			for _, name := range names {
				delete(x.busy, c.Id+name)
			}
		})
	}
}

// mergeSome makes one small merge, and sets a large one going if there is room.
func (x *indexer) mergeSome(ctx context.Context, index rules.Index) (bool, error) {
	var small func() error
	c, now := index.Collection, time.Now()
	x.locked(func() {
		passOver := func(name string) bool { return x.busy[c.Id+name] || now.Before(x.failed[name].again) }
		for _, m := range collection.Due(now, index.Tables, index.Memberships, passOver) {
			switch {
			case !m.IsLarge() && small == nil:
				small = x.mergeLocked(ctx, c, m)
			case !m.IsLarge():
			case x.large[c.Tenant] || len(x.large) == largeMerges:
				x.addDueLocked(c.Tenant, c.Id)
			default:
				merge := x.mergeLocked(ctx, c, m)
				x.large[c.Tenant] = true
				x.running.Go(func() {
					x.note(ctx, c, contain.Do(merge))
					x.locked(func() { delete(x.large, c.Tenant); x.addDueLocked(c.Tenant, c.Id) })
				})
			}
		}
	})
	if small == nil {
		return false, nil
	}
	return true, small()
}

// mergeLocked takes a merge's parts in hand, and returns the work.
func (x *indexer) mergeLocked(ctx context.Context, c *wire.CollectionRecord, m collection.Merge) func() error {
	release := x.holdLocked(m.Tables, c, m.Crawls)
	return func() error {
		defer release()
		name, done := x.tables.begin(c.Id)
		defer done()
		merging, merger, stop := x.merger(ctx)
		defer stop()
		table, err := merger.Merge(merging, name, m)
		if err != nil {
			return err
		}
		return x.change(ctx, rules.IndexChange{Collection: c, Before: m.Tables, After: []*wire.CollectionTable{table}, Merged: m.Crawls})
	}
}

// merger returns a context that ends once the work has written nothing for a long time.
func (x *indexer) merger(ctx context.Context) (_ context.Context, _ collection.Merger, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stalled := time.AfterFunc(catalogTimeout, cancel)
	return ctx, collection.Merger{
		Store: x.cfg.Store, Index: x.index,
		Archives: func(id string) archive.Source {
			return func(ctx context.Context) (archive.Manifest, error) {
				c, err := x.catalog.At(ledger.Latest.Synced()).Needed(ctx, "", id)
				return catalog.Manifest(c), err
			}
		},
		Compute: func(work func()) {
			_ = x.blocks.Wait(ctx) // If that has ended, so does the next call to the store.
			stalled.Reset(catalogTimeout)
			work()
		},
	}, func() { stalled.Stop(); cancel() }
}

// change goes on until it knows the outcome, since a table that may yet land must not be deleted.
func (x *indexer) change(ctx context.Context, c rules.IndexChange) error {
	isFinal := func(err error) bool { return !errors.Is(err, ledger.ErrUnavailable) }
	err := wait.Retry(ctx, isFinal, func() error {
		return x.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Collections.ChangeIndex(t, c) })
	})
	if err == nil {
		x.tables.suspect(slices.Concat(c.Before, c.After))
	}
	return cmp.Or(err, ctx.Err())
}

// strike takes some of the crawls that have left out of their tables. It waits for a large merge, whose work it would undo.
func (x *indexer) strike(ctx context.Context, index rules.Index) (bool, error) {
	c := rules.IndexChange{Collection: index.Collection, Struck: map[string]*wire.Membership{}}
	var release func()
	x.locked(func() {
		for id, m := range index.Memberships {
			if (m.Indexed != nil || m.Now == nil) && !x.busy[c.Collection.Id+id] && len(c.Struck) < membershipsAtOnce {
				c.Struck[id] = m
			}
		}
		if len(c.Struck) > 0 && !slices.ContainsFunc(index.Tables, func(t *wire.CollectionTable) bool { return x.busy[c.Collection.Id+t.Name] }) {
			release = x.holdLocked(index.Tables, c.Collection, c.Struck)
		}
	})
	if release == nil {
		return false, nil
	}
	defer release()
	striking, merger, stop := x.merger(ctx)
	defer stop()
	for _, table := range index.Tables {
		next, err := merger.Strike(striking, table, c.Struck)
		if err != nil {
			return true, err
		} else if next != table {
			c.Before = append(c.Before, table)
		}
		if next != table && next != nil {
			c.After = append(c.After, next)
		}
	}
	return true, x.change(ctx, c)
}

// dropOutdated has an index made again whose tables have their pages in an earlier order.
func (x *indexer) dropOutdated(ctx context.Context, index rules.Index) (bool, error) {
	for _, table := range index.Tables {
		if !table.ByTime {
			return true, x.cfg.Ledger.Reindex(ctx, index.Collection, table.Name)
		}
	}
	return false, nil
}

// reenter goes on with an index that is being made again, as fast as merging keeps up.
func (x *indexer) reenter(ctx context.Context, index rules.Index) (bool, error) {
	c := index.Collection
	if c.ReindexBelow == "" || len(index.Memberships) > 4*membershipsAtOnce {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	members, below, err := x.catalog.Members(ctx, c, c.ReindexBelow, membershipsAtOnce)
	if err != nil {
		return true, err
	}
	return true, x.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Collections.Reenter(t, c, members, below) })
}

func isUnread(m *wire.Membership) bool { return m.Now.GetUnread() }

// reread tries a crawl whose record was damaged when the index was made again.
func (x *indexer) reread(ctx context.Context, index rules.Index) (bool, error) {
	for id, m := range index.Memberships {
		var rests bool
		if x.locked(func() { rests = time.Now().Before(x.failed[id].again) }); rests || !isUnread(m) {
			continue
		}
		found, err := x.catalog.Needed(ctx, "", id)
		if err != nil {
			return true, &collection.UnreadCrawl{ID: id, Cause: err}
		}
		return true, x.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Collections.Reread(t, index.Collection, found) })
	}
	return false, nil
}
