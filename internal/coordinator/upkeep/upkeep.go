// Package upkeep is the leader's work that lets a cluster run for years: it has
// output sealed, collects garbage, and moves ended crawls out of the ledger.
//
// A crawl's output goes from shared packs into WARC files of its own (jobs.go).
// Once it has ended and is sealed it drops its log, and later its record moves
// to the store too (retire.go). Packs that no head needs any more are
// deleted (collect.go).
//
// Everything here is soft state. An object is deleted only because of a fact
// that stays true once the backup has it, even if the ledger is restored:
//
//   - a pack lies below the floor, and no crawl holds it;
//   - an extent lies below the floor, or its crawl has ended, and the archive does not have it;
//   - another file has taken a sealed file's place in its archive;
//   - a user has deleted the crawl, and no other needs its pages (kept.go);
//   - a change of the catalog, or of a collection's index (tables.go), has replaced it;
//   - a seed list has no record any more (seedlists.go).
//
// What the cluster itself has replaced also waits for a snapshot of the ledger (ledger.Probation).
//
// So deleting needs no fence. A leader that was deposed or frozen, and carries
// on hours later, deletes only what is garbage still.
package upkeep

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/coordinator/indexing"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// Policy says when upkeep is due. No value of it can lose anything.
type Policy struct {
	// A running crawl's records are sealed at either of these.
	SealBytes int64
	SealAge   time.Duration

	CollectEvery time.Duration
	// Grace is how long after an object was named a commit may still name it.
	Grace time.Duration

	// An ended crawl's record leaves the ledger at either of these, and so does the mark of a pruned run. A row of the audit trail leaves at the first.
	KeepEnded time.Duration
	MaxEnded  int
	// Each coordinator then caches it, until newer ones take this much memory.
	CacheBytes int64
	// An idempotency key lasts this long from its first use, and while its crawl is in the ledger.
	KeepKeys time.Duration

	Shape *tree.Shape // of the catalog; nil: the default
}

// DefaultPolicy reclaims a pack within three minutes of its last use, or eight if the ledger is large.
func DefaultPolicy() Policy {
	return Policy{
		SealBytes: 1_000_000_000, SealAge: 30 * time.Minute,
		CollectEvery: 15 * time.Second, Grace: 90 * time.Second,
		KeepEnded: time.Hour, MaxEnded: 2000, CacheBytes: 64 << 20, KeepKeys: 24 * time.Hour,
	}
}

// WithDefaults returns the default policy in place of the zero one. In any other,
// it replaces only those zeros that make no sense.
func (p Policy) WithDefaults() Policy {
	defaults := DefaultPolicy()
	p = cmp.Or(p, defaults)
	p.SealBytes, p.SealAge = cmp.Or(p.SealBytes, defaults.SealBytes), cmp.Or(p.SealAge, defaults.SealAge)
	p.CollectEvery, p.KeepKeys = cmp.Or(p.CollectEvery, defaults.CollectEvery), cmp.Or(p.KeepKeys, defaults.KeepKeys)
	p.CacheBytes = cmp.Or(p.CacheBytes, defaults.CacheBytes)
	return p
}

// Config is what a Keeper needs.
type Config struct {
	Policy
	Ledger *ledger.Ledger
	Term   *ledger.Term
	Store  store.Store
	// CheckStore comes before anything is deleted or moved. It returns nil if the
	// store answers and is this cluster's.
	CheckStore func(context.Context) error
	// Replica is as in catalog.Editor.
	Replica func(context.Context) (store.Store, error)
	// Collect has some coordinator's Collector make a pass.
	Collect func(context.Context) error
	// StoreIsFull, unless it is nil, reports whether workers find no room for their uploads.
	StoreIsFull func() bool
	Log         *slog.Logger
}

const (
	retireInterval = 2 * time.Second
	expireInterval = time.Minute
)

// A Keeper does the upkeep of one term.
type Keeper struct {
	Search *indexing.Dispatcher

	cfg      Config
	jobs     *jobs
	advanced wait.Signal      // a generation has begun
	batches  ledger.Probation // belongs to sweepBacklogs
}

// New returns a Keeper that is yet to Run.
func New(cfg Config) *Keeper {
	search := indexing.New(indexing.Config{Ledger: cfg.Ledger, Term: cfg.Term, Store: cfg.Store, CheckStore: cfg.CheckStore, StoreIsFull: cfg.StoreIsFull, Grace: cfg.Grace, Log: cfg.Log})
	return &Keeper{Search: search, cfg: cfg, jobs: newJobs(cfg), advanced: wait.NewSignal()}
}

// Work returns a job for a worker's runner, or nil if none turns up in a few seconds.
func (k *Keeper) Work(ctx context.Context, request *wire.WorkRequest) *wire.Job {
	return k.jobs.take(ctx, request)
}

// Run works until ctx ends, or until it fails with ledger.ErrDeposed.
func (k *Keeper) Run(ctx context.Context) error {
	loops, ctx := errgroup.WithContext(ctx)
	loops.Go(func() error { return k.repeat(ctx, "plan sealing", planInterval, k.jobs.plan) })
	loops.Go(func() error { return k.repeat(ctx, "begin a generation", k.cfg.CollectEvery, k.advance) })
	advanced := func(ctx context.Context) bool { return k.advanced.Await(ctx, time.Time{}) }
	loops.Go(func() error { return k.whenever(ctx, "collect garbage", advanced, k.cfg.Collect) })
	retirer := newRetirer(k.cfg, k.jobs)
	loops.Go(func() error {
		return k.repeat(ctx, "encrypt the ledger's secrets", retireInterval, retirer.encryptLedger)
	})
	loops.Go(func() error { return k.repeat(ctx, "keep the catalog", retireInterval, retirer.keepCatalog) })
	// A replica's calls may never return, and the next term must not wait for that. The other loops notice a deposition too.
	go func() { _ = k.repeat(ctx, "restore lost records", retireInterval, retirer.fallBack) }()
	loops.Go(func() error { return k.repeat(ctx, "remove deleted crawls", retireInterval, retirer.purge) })
	loops.Go(func() error { return k.repeat(ctx, "expire idempotency keys", expireInterval, retirer.expireKeys) })
	loops.Go(func() error {
		return k.repeat(ctx, "check the crawls that a restore has brought back", returnInterval, retirer.returns.step)
	})
	marks := &markReturner{catalog: retirer.editor.Catalog}
	loops.Go(func() error {
		return k.repeat(ctx, "find the pruned runs of deleted collections", retireInterval, marks.step)
	})
	examiner := newExaminer(k.cfg, retirer)
	defer examiner.running.Wait()
	loops.Go(func() error { return k.repeat(ctx, "examine deleted crawls", examineInterval, examiner.start) })
	loops.Go(func() error {
		return k.repeat(ctx, "free the deleted crawls that running ones hold", retireInterval, examiner.unblock)
	})
	loops.Go(func() error { return k.repeat(ctx, "look at damaged objects again", healInterval, k.forgetHealed) })
	indexer := newIndexer(k.cfg, retirer.editor.Catalog)
	defer indexer.running.Wait()
	loops.Go(func() error { return k.repeat(ctx, "merge the indexes of collections", indexInterval, indexer.start) })
	loops.Go(func() error { return k.repeat(ctx, "delete merged tables", retireInterval, indexer.tables.collect) })
	defer k.Search.Wait()
	loops.Go(func() error { return k.repeat(ctx, "plan the search indexes", indexInterval, k.Search.Plan) })
	loops.Go(func() error { return k.repeat(ctx, "delete parts of search indexes", retireInterval, k.Search.Collect) })
	watches := newBacklogKeeper(k.cfg, indexer)
	defer watches.running.Wait()
	loops.Go(func() error { return k.repeat(ctx, "keep the backlogs of collections", backlogInterval, watches.start) })
	externals := &externalKeeper{k.cfg, retirer.editor.Catalog, map[string]time.Time{}}
	loops.Go(func() error {
		return k.repeat(ctx, "list the embeds of moved crawls", externalInterval, externals.settle)
	})
	matcher := newMatcher(k.cfg, retirer.editor.Catalog)
	defer matcher.running.Wait()
	loops.Go(func() error {
		return k.repeat(ctx, "find the references of moved crawls", externalInterval, matcher.start)
	})
	loops.Go(func() error { return k.repeat(ctx, "note the time", pruneInterval, k.cfg.Term.NoteTime) })
	pruner := &pruner{catalog: retirer.editor.Catalog}
	loops.Go(func() error { return k.repeat(ctx, "delete old runs", pruneInterval, pruner.prune) })
	clearer := &tenantClearer{retirer.editor.Catalog, map[string]*clearing{}}
	loops.Go(func() error { return k.repeat(ctx, "delete what deleted tenants have", retireInterval, clearer.step) })
	strays := newStraySweeper(k.cfg, retirer.editor.Catalog)
	loops.Go(func() error { return k.repeat(ctx, "delete stray files", strayInterval, strays.sweep) })
	loops.Go(func() error { return k.repeat(ctx, "check the catalog", checkInterval, strays.checkCatalog) })
	loops.Go(func() error { return k.repeat(ctx, "move webhooks' backlogs", retireInterval, k.moveBacklogs) })
	loops.Go(func() error { return k.repeat(ctx, "delete delivered events", strayListsEvery, k.sweepBacklogs) })
	loops.Go(func() error {
		return k.repeat(ctx, "delete abandoned uploads", abandonedEvery, func(ctx context.Context) error { return k.deleteAbandonedUploads(ctx, pruner.catalog) })
	})
	loops.Go(func() error { return k.repeat(ctx, "book the tenants' usage", bookInterval, k.bookUsage) })
	loops.Go(func() error {
		return k.whenever(ctx, "book the usage of earlier formats", k.hasEarlierUsage, func(ctx context.Context) error { return k.bookEarlier(ctx, pruner.catalog) })
	})
	loops.Go(func() error { return k.repeat(ctx, "move the audit trail", bookInterval, k.moveAudit) })
	lists := &listSweeper{cfg: k.cfg}
	loops.Go(func() error { return k.repeat(ctx, "delete seed lists", retireInterval, lists.sweep) })
	return loops.Wait()
}

// advance begins a generation. It waits for no pass of the collector, or a slow one
// would lengthen the grace, and so add to the garbage that made it slow.
func (k *Keeper) advance(ctx context.Context) error {
	// While the store is away the floor stays, and spares the uploads that wait for it.
	if err := k.cfg.CheckStore(ctx); err != nil {
		return err
	}
	lag := (k.cfg.Grace + k.cfg.CollectEvery - 1) / k.cfg.CollectEvery
	if err := k.cfg.Term.NextGeneration(ctx, int64(lag)); err != nil {
		return err
	}
	k.advanced.Raise()
	return nil
}

// repeat runs step again and again. It pauses before each run, and for no less than the
// last run took, so that the leader has time for its other work however much there is to do.
func (k *Keeper) repeat(ctx context.Context, name string, pause time.Duration, step func(context.Context) error) error {
	var took time.Duration
	paused := func(ctx context.Context) bool { return wait.Sleep(ctx, max(pause, min(took, time.Minute))) }
	return k.whenever(ctx, name, paused, func(ctx context.Context) error {
		defer func(start time.Time) { took = time.Since(start) }(time.Now())
		return step(ctx)
	})
}

// whenever runs step each time that due returns true. Errors are logged, at most once a minute.
func (k *Keeper) whenever(ctx context.Context, name string, due func(context.Context) bool, step func(context.Context) error) error {
	var warned time.Time
	for due(ctx) {
		err := contain.Do(func() error { return step(ctx) })
		if errors.Is(err, ledger.ErrDeposed) {
			return err
		}
		if err != nil && ctx.Err() == nil && time.Since(warned) > time.Minute {
			warned = time.Now()
			k.cfg.Log.Warn("cannot "+name+" for now", "error", err)
		}
		if errors.Is(err, contain.ErrPanic) {
			wait.Sleep(ctx, contain.Rest(err, 0))
		}
	}
	return ctx.Err()
}
