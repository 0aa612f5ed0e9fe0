package upkeep

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	examineInterval = time.Second
	// examinedAtOnce is how many tenants' crawls are examined side by side. One may have an index that takes hours to read.
	examinedAtOnce = 16
	// A crawl that could not be examined stays, and is tried again after twice as long each time.
	firstExamRest, longestExamRest = 5 * time.Second, time.Hour
	// While the catalog is this far behind a tenant's deletions, its needed crawls are examined again, and no more often.
	catalogPatience    = 30 * time.Second
	thinnedAtOnce      = 128
	examinedIndexBytes = 8 << 20
)

// An examiner finds out what others still need of the crawls that have been deleted, and lets go of the rest.
type examiner struct {
	cfg     Config
	catalog catalog.Catalog
	retirer *retirer
	index   *archive.Index
	running contain.Tasks

	mu      sync.Mutex
	busy    map[string]bool // by tenant
	failed  map[string]failedExam
	resting map[string]time.Time // until when, by crawl: those that were examined again only because the catalog is behind
}

type failedExam struct {
	times int
	again time.Time
}

func newExaminer(cfg Config, r *retirer) *examiner {
	return &examiner{
		cfg: cfg, catalog: r.editor.Catalog, retirer: r, index: archive.NewIndex(cfg.Store, examinedIndexBytes),
		busy: map[string]bool{}, failed: map[string]failedExam{}, resting: map[string]time.Time{},
	}
}

// start begins with the tenants that have crawls in doubt.
func (e *examiner) start(ctx context.Context) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(e.resting, func(_ string, until time.Time) bool { return now.After(until) })
	kept := ledger.View(e.cfg.Ledger, func(s *rules.State) ledger.Kept {
		return s.Catalog.Kept(time.Now(), catalogPatience, func(id, tenant string) bool {
			return e.busy[tenant] || now.Before(e.failed[id].again) || now.Before(e.resting[id])
		})
	})
	byTenant := map[string][]string{}
	for _, id := range slices.Sorted(maps.Keys(kept.Doubted)) {
		byTenant[kept.Doubted[id].Tenant] = append(byTenant[kept.Doubted[id].Tenant], id)
	}
	for tenant, ids := range byTenant {
		if len(e.busy) < examinedAtOnce {
			e.busy[tenant] = true
			e.running.Go(func() { e.examineAll(ctx, kept, tenant, ids) })
		}
	}
	return nil
}

// unblock keeps running crawls from holding on to the deleted ones for as long as they run.
func (e *examiner) unblock(ctx context.Context) error {
	if e.cfg.StoreIsFull == nil || !e.cfg.StoreIsFull() {
		return e.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Catalog.AskReadersToYield(t) })
	}
	return e.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Catalog.RestartReaders(t) })
}

// examineAll ends before the catalog that it was given can have been deleted, unless one crawl takes that long.
func (e *examiner) examineAll(ctx context.Context, kept ledger.Kept, tenant string, ids []string) {
	decided, began := map[string]bool{}, time.Now()
	for _, id := range ids {
		if decided[id] || time.Since(began) > examineInterval {
			continue
		}
		needs, err := contain.Value(func() (map[string]*catalog.Remains, error) { return e.examine(ctx, kept, id) })
		for id := range needs {
			decided[id] = true
		}
		if isDamage(err) {
			err = errors.Join(err, e.cfg.Ledger.Update(ctx, ledger.OwnWork, func(s *rules.State, t *rules.Tx) error { s.Catalog.SetUnreadable(t, id, true); return nil }))
		}
		e.note(ctx, id, err)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.busy, tenant)
	for id := range decided {
		if kept.Doubted[id].GetNeeded() {
			e.resting[id] = time.Now().Add(catalogPatience)
		}
	}
}

func (e *examiner) note(ctx context.Context, id string, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	times := e.failed[id].times
	if delete(e.failed, id); err == nil || ctx.Err() != nil || errors.Is(err, ledger.ErrDeposed) {
		return
	}
	longest := time.Minute
	if isDamage(err) {
		longest = longestExamRest
	}
	e.failed[id] = failedExam{times + 1, time.Now().Add(contain.Rest(err, wait.Backoff(times, firstExamRest, longest)))}
	e.cfg.Log.Info("a deleted crawl's files stay, since it is not known yet whether others need them", "crawl", id, "error", err)
}

func (e *examiner) examine(ctx context.Context, kept ledger.Kept, id string) (needs map[string]*catalog.Remains, err error) {
	if err = e.cfg.CheckStore(ctx); err == nil {
		needs, err = e.catalog.Examine(ctx, kept, id, e.index)
	}
	if err != nil {
		return needs, err
	}
	var unneeded, needed, thick []string
	for id, left := range needs {
		switch {
		case left == nil:
			unneeded = append(unneeded, id)
		case left.Whole:
			needed = append(needed, id)
		case left.Changed || archive.IsWorthThinning(left.Records.Bytes(), kept.Idle[id].Bytes):
			thick = append(thick, id)
		default:
			needed = append(needed, id)
		}
	}
	// Erasing needs no room in the store, and thinning does. A crawl that has been thinned stays in doubt, and is found thin the next time.
	if err := e.cfg.Term.Examined(ctx, kept, unneeded, nil); err != nil {
		return needs, err
	}
	for some := range slices.Chunk(thick, thinnedAtOnce) {
		same, failure := e.thin(ctx, some, needs)
		needed, err = append(needed, same...), errors.Join(err, failure)
	}
	if err != nil {
		return needs, err
	}
	return needs, e.cfg.Term.Examined(ctx, kept, nil, needed)
}

// thin lets no crawl that fails hold up another. It returns those that are best left as they are.
func (e *examiner) thin(ctx context.Context, ids []string, needs map[string]*catalog.Remains) (same []string, failure error) {
	var all []catalog.Thinning
	for _, id := range ids {
		c, err := e.catalog.Needed(ctx, "", id)
		t, changed := catalog.Thinning{Crawl: c, Remains: needs[id]}, false
		if err == nil {
			m := catalog.Manifest(c)
			m.Damaged = e.catalog.DamageReporter(id, e.cfg.Log)
			t.Files, changed, err = archive.Thin(ctx, e.cfg.Store, m, &t.Records)
		}
		if err == nil && !changed && !t.Changed {
			same = append(same, id)
			continue
		} else if err == nil && t.Listed != nil {
			err = e.index.List(ctx, catalog.Manifest(c), t.Files, t.Listed)
		}
		if failure = cmp.Or(failure, err); err == nil {
			all = append(all, t)
		}
	}
	if len(all) == 0 {
		return same, failure
	}
	return same, errors.Join(failure, e.retirer.thin(ctx, all))
}
