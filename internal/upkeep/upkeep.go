// Package upkeep is the leader's work that lets a cluster run for years: it has
// output sealed, collects garbage, and moves ended crawls out of the ledger.
//
// A crawl's output goes from shared packs into WARC files of its own (jobs.go).
// Once it has ended and is sealed it drops its log, and later its record moves
// to the store too (retire.go, catalog.go). Packs that no head needs any more are
// deleted (collect.go).
//
// Everything here is soft state. An object is deleted only because of a fact
// that, once true in the ledger, stays true:
//
//   - a pack lies below the floor, and no head needs it;
//   - another file has taken a sealed file's place in its archive;
//   - a user has deleted the crawl.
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

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wait"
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

	// An ended crawl's record leaves the ledger at either of these.
	KeepEnded time.Duration
	MaxEnded  int
	// Each coordinator then recalls it, until newer ones take this much memory.
	RecallBytes int64
	// An idempotency key lasts this long from its first use, and while its crawl is in the ledger.
	KeepKeys time.Duration
}

// DefaultPolicy reclaims a pack within three minutes of its last use.
func DefaultPolicy() Policy {
	return Policy{
		SealBytes: 1_000_000_000, SealAge: 30 * time.Minute,
		CollectEvery: 15 * time.Second, Grace: 90 * time.Second,
		KeepEnded: time.Hour, MaxEnded: 2000, RecallBytes: 64 << 20, KeepKeys: 24 * time.Hour,
	}
}

// WithDefaults returns the default policy in place of the zero one. In any other,
// it replaces only those zeros that make no sense.
func (p Policy) WithDefaults() Policy {
	defaults := DefaultPolicy()
	p = cmp.Or(p, defaults)
	p.SealBytes, p.SealAge = cmp.Or(p.SealBytes, defaults.SealBytes), cmp.Or(p.SealAge, defaults.SealAge)
	p.CollectEvery, p.KeepKeys = cmp.Or(p.CollectEvery, defaults.CollectEvery), cmp.Or(p.KeepKeys, defaults.KeepKeys)
	p.RecallBytes = cmp.Or(p.RecallBytes, defaults.RecallBytes)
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
	Log        *slog.Logger
}

const (
	// storeCalls is how many calls to the store one duty has open.
	storeCalls = 64
	// storeTimeout bounds one of them.
	storeTimeout = time.Minute
)

// A Keeper does the upkeep of one term.
type Keeper struct {
	cfg  Config
	jobs *jobs
}

// New returns a Keeper that is yet to Run.
func New(cfg Config) *Keeper { return &Keeper{cfg: cfg, jobs: newJobs(cfg)} }

// Work returns a job for a worker's runner, or nil if none turns up in a few seconds.
func (k *Keeper) Work(ctx context.Context, request *wire.WorkRequest) *wire.Job {
	return k.jobs.take(ctx, request)
}

// Run works until ctx ends, or until it fails with ledger.ErrDeposed.
func (k *Keeper) Run(ctx context.Context) error {
	duties, ctx := errgroup.WithContext(ctx)
	duties.Go(func() error { return k.repeat(ctx, "plan sealing", planInterval, k.jobs.plan) })
	collector := newCollector(k.cfg)
	duties.Go(func() error { return k.repeat(ctx, "begin a generation", k.cfg.CollectEvery, collector.advance) })
	duties.Go(func() error { return k.whenever(ctx, "collect garbage", collector.awaitPass, collector.pass) })
	retirer := newRetirer(k.cfg, k.jobs.failedLately)
	duties.Go(func() error { return k.repeat(ctx, "retire ended crawls", retireInterval, retirer.retire) })
	duties.Go(func() error { return k.repeat(ctx, "remove deleted crawls", retireInterval, retirer.purge) })
	duties.Go(func() error { return k.repeat(ctx, "expire idempotency keys", expireInterval, retirer.expireRequests) })
	return duties.Wait()
}

// repeat rests before each turn of a duty, and for no less than the last turn
// took: however much there is to do, the leader has time for its other work.
func (k *Keeper) repeat(ctx context.Context, name string, rest time.Duration, duty func(context.Context) error) error {
	var took time.Duration
	rested := func(ctx context.Context) bool { return wait.Sleep(ctx, max(rest, min(took, time.Minute))) }
	return k.whenever(ctx, name, rested, func(ctx context.Context) error {
		defer func(start time.Time) { took = time.Since(start) }(time.Now())
		return duty(ctx)
	})
}

// whenever does a duty each time that due returns, until that says that ctx has ended.
func (k *Keeper) whenever(ctx context.Context, name string, due func(context.Context) bool, duty func(context.Context) error) error {
	var warned time.Time
	for due(ctx) {
		err := duty(ctx)
		if errors.Is(err, ledger.ErrDeposed) {
			return err
		}
		if err != nil && ctx.Err() == nil && time.Since(warned) > time.Minute {
			warned = time.Now()
			k.cfg.Log.Warn("cannot "+name+" for now", "error", err)
		}
	}
	return ctx.Err()
}

// storeGroup runs calls to the store side by side. One that fails stops no other.
type storeGroup struct {
	ctx   context.Context
	calls errgroup.Group
}

func newStoreGroup(ctx context.Context) *storeGroup {
	g := &storeGroup{ctx: ctx}
	g.calls.SetLimit(storeCalls)
	return g
}

func (g *storeGroup) do(call func(context.Context) error) {
	g.calls.Go(func() error {
		ctx, cancel := context.WithTimeout(g.ctx, storeTimeout)
		defer cancel()
		return call(ctx)
	})
}

// wait returns the first error.
func (g *storeGroup) wait() error { return g.calls.Wait() }
