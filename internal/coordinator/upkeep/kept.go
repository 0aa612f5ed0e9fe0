package upkeep

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	examineInterval = time.Second
	// examinedAtOnce is how many tenants' crawls are examined side by side. One may have an index that takes hours to read.
	examinedAtOnce = 16
	// A crawl that could not be examined stays, and is tried again after twice as long each time.
	firstExamRest, longestExamRest = 5 * time.Second, time.Hour
	examinedIndexBytes             = 8 << 20
)

// An examiner finds out which of the crawls that have been deleted are no longer needed by others.
type examiner struct {
	cfg     Config
	catalog catalog.Catalog
	index   *archive.Index
	running sync.WaitGroup

	mu     sync.Mutex
	busy   map[string]bool // by tenant
	failed map[string]failedExam
}

type failedExam struct {
	times int
	again time.Time
}

func newExaminer(cfg Config, c catalog.Catalog) *examiner {
	return &examiner{cfg: cfg, catalog: c, index: archive.NewIndex(cfg.Store, examinedIndexBytes), busy: map[string]bool{}, failed: map[string]failedExam{}}
}

// start begins with the tenants that have crawls in doubt.
func (e *examiner) start(ctx context.Context) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	kept := e.cfg.Ledger.Kept(func(id, tenant string) bool { return e.busy[tenant] || time.Now().Before(e.failed[id].again) })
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

// examineAll ends before the catalog that it was given can have been deleted, unless one crawl takes that long.
func (e *examiner) examineAll(ctx context.Context, kept ledger.Kept, tenant string, ids []string) {
	decided, began := map[string]bool{}, time.Now()
	for _, id := range ids {
		if decided[id] || time.Since(began) > examineInterval {
			continue
		}
		var unneeded, needed []string
		err := e.cfg.CheckStore(ctx)
		if err == nil {
			unneeded, needed, err = e.catalog.Examine(ctx, kept, id, e.originals)
		}
		if err == nil {
			err = e.cfg.Term.Examined(ctx, kept, unneeded, needed)
		}
		for _, id := range slices.Concat(unneeded, needed) {
			decided[id] = true
		}
		e.note(ctx, id, err)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.busy, tenant)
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
	e.failed[id] = failedExam{times + 1, time.Now().Add(wait.Backoff(times, firstExamRest, longest))}
	e.cfg.Log.Info("a deleted crawl's files stay, since it is not known yet whether others need them", "crawl", id, "error", err)
}

// originals is a catalog.Originals.
func (e *examiner) originals(ctx context.Context, id string, among map[string]bool) ([]string, error) {
	c, err := e.catalog.Needed(ctx, "", id)
	if err != nil {
		return nil, err
	}
	return e.index.Originals(ctx, archive.Manifest{Crawl: id, Created: time.Unix(0, c.Record.Created), Info: c.Record.Info, Head: c.Head, Files: c.Files}, among)
}
