package upkeep

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	retireInterval = 2 * time.Second
	retireBatch    = 1024
	// deletionLife is how long the ledger remembers a deletion. The crawl's objects
	// are removed at once, and again at the end, for uploads that were on their way.
	deletionLife = time.Hour

	// strayPatience is how long after a crawl's retirement its files are looked at again,
	// if an upload that nobody waits for may have been on its way.
	strayPatience = 30 * time.Second

	// maxRequests cuts Policy.KeepKeys short, as the ledger is held in memory.
	maxRequests    = 500_000
	expireInterval = time.Minute
)

// A retirer keeps the ledger from growing with the cluster's age.
type retirer struct {
	cfg     Config
	catalog Catalog
	purged  map[string]bool // deleted crawls whose objects this term has removed

	began   time.Time
	doubted func(crawl string) bool // whether a job of this term ended without success
	strays  map[string]stray
}

// A stray is a retired crawl whose folder may yet gain a file that is no part of it.
type stray struct {
	manifest archive.Manifest
	due      time.Time
}

func newRetirer(cfg Config, doubted func(crawl string) bool) *retirer {
	return &retirer{
		cfg: cfg, catalog: Catalog{Ledger: cfg.Ledger, Store: cfg.Store},
		began: time.Now(), doubted: doubted, strays: map[string]stray{},
	}
}

// retire moves the records of ended crawls to the store. A record is stored before
// the ledger forgets it, so whoever looks in the ledger first never misses one.
func (r *retirer) retire(ctx context.Context) error {
	due, err := r.cfg.Ledger.Retirable(ctx, time.Now().Add(-r.cfg.KeepEnded), r.cfg.MaxEnded, retireBatch)
	if err != nil {
		return err
	}
	stored, err := forEach(ctx, r.cfg, due, func(ctx context.Context, id string, c *wire.RetiredCrawl) error {
		if err := r.catalog.put(ctx, id, c); err != nil {
			return err
		}
		return r.deleteFiles(ctx, id, archive.Manifest{Crawl: id, Files: c.Files}.Orphaned)
	})
	for _, id := range stored {
		// Listing is the store's dearest call, so most crawls are spared a second one.
		// What became of the jobs of earlier terms is not known.
		if c := due[id]; r.doubted(id) || c.Record.Created <= r.began.UnixNano() {
			r.strays[id] = stray{archive.Manifest{Crawl: id, Files: c.Files}, time.Now().Add(strayPatience)}
		}
	}
	return errors.Join(err, r.cfg.Term.Retire(ctx, stored), r.cfg.Term.DropFiles(ctx), r.removeStrays(ctx))
}

// removeStrays deletes the files that landed after their crawl was retired.
func (r *retirer) removeStrays(ctx context.Context) error {
	due := maps.Clone(r.strays)
	maps.DeleteFunc(due, func(_ string, s stray) bool { return time.Now().Before(s.due) })
	done, err := forEach(ctx, r.cfg, due, func(ctx context.Context, id string, s stray) error {
		return r.deleteFiles(ctx, id, s.manifest.Orphaned)
	})
	for _, id := range done {
		delete(r.strays, id)
	}
	return err
}

// purge removes the objects of deleted crawls, apart from packs, which are collected.
func (r *retirer) purge(ctx context.Context) error {
	now, deletions := time.Now(), r.cfg.Ledger.Deletions()
	over := func(d *wire.Deletion) bool { return now.Sub(time.Unix(0, d.At)) > deletionLife }
	due, purged := map[string]*wire.Deletion{}, map[string]bool{}
	for id, d := range deletions {
		if r.purged[id] && !over(d) {
			purged[id] = true
		} else {
			due[id] = d
		}
	}
	done, err := forEach(ctx, r.cfg, due, func(ctx context.Context, id string, d *wire.Deletion) error {
		return errors.Join(r.deleteFiles(ctx, id, func(string) bool { return true }), r.catalog.remove(ctx, id, d.Tenant))
	})
	var forget []string
	for _, id := range done {
		if purged[id] = true; over(due[id]) {
			forget = append(forget, id)
		}
	}
	r.purged = purged
	return errors.Join(err, r.cfg.Term.ForgetDeletions(ctx, forget))
}

func (r *retirer) deleteFiles(ctx context.Context, id string, doomed func(name string) bool) error {
	for object, err := range r.cfg.Store.List(ctx, archive.Folder(id), "") {
		if err == nil && doomed(object.Name) {
			err = r.cfg.Store.Delete(ctx, object.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *retirer) expireRequests(ctx context.Context) error {
	return r.cfg.Term.ExpireRequests(ctx, time.Now().Add(-r.cfg.KeepKeys), maxRequests)
}

// forEach works on crawls in the store, and returns those for which that succeeded.
func forEach[T any](ctx context.Context, cfg Config, crawls map[string]T, work func(context.Context, string, T) error) (done []string, err error) {
	if len(crawls) == 0 {
		return nil, nil
	}
	if err := cfg.CheckStore(ctx); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	group := newStoreGroup(ctx)
	for id, value := range crawls {
		group.do(func(ctx context.Context) error {
			if err := work(ctx, id, value); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			done = append(done, id)
			return nil
		})
	}
	err = group.wait()
	return done, err
}
