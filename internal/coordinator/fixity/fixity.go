// Package fixity is the leader's work that keeps sealed files whole for years. It checks them all in
// turn (patrol.go) and when a user asks (verify.go), keeps a copy of them in a replica (replica.go), and restores
// what it or a reader finds damaged. All of that is one operation on an object (check.go), which
// goes by the checksums that were made when the object was written, and so trusts neither copy.
//
// Nothing else waits for it. Like upkeep it needs no fence: it writes only bytes that have
// passed their checksums, and deletes only what a crawl has lost for good.
//
// Its tests are in package upkeep, which seals, thins and deletes the crawls.
package fixity

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// DefaultPeriod is the longest that a file goes unchecked.
	DefaultPeriod = 90 * 24 * time.Hour

	lookInterval = time.Second
	// After turnTime a task notes how far it has got, and lets others go first.
	turnTime = 10 * time.Second

	failureRest = 5 * time.Second
	// replicaPatience is how long users' checks wait for a replica that is away, or that a new leader has yet to reach.
	replicaPatience = 30 * time.Second

	indexCacheBytes = 8 << 20
)

// Config is what Run needs.
type Config struct {
	Options
	Ledger *ledger.Ledger
	Term   *ledger.Term
	Store  store.Store
	// CheckStore returns nil if the store answers and is this cluster's.
	CheckStore func(context.Context) error
	Log        *slog.Logger
}

// Options are the part of that which outlasts a term.
type Options struct {
	Period  time.Duration          // zero: DefaultPeriod
	Replica *Replica               // it may be nil
	Cluster func() (string, error) // returns the identity that the store bears
}

// A keeper does the work of one term.
type keeper struct {
	Config
	catalog       catalog.Catalog
	indexes       *archive.Index
	main, replica *side
	replicaIsUp   atomic.Bool
	verifying     *rate.Limiter
	running       contain.Tasks
	complaints    rate.Sometimes
}

// Run works until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	if cfg.Period == 0 {
		cfg.Period = DefaultPeriod
	}
	k := &keeper{
		Config: cfg, catalog: catalog.Catalog{Ledger: cfg.Ledger, Cache: catalog.Unheard(), Store: cfg.Store}, main: newSide(cfg.Store, cfg.CheckStore),
		indexes: archive.NewIndex(cfg.Store, indexCacheBytes), verifying: rate.NewLimiter(verifiedPerSecond, verifiedAtOnce), complaints: rate.Sometimes{Interval: time.Minute},
	}
	k.running.Go(func() { k.keepPatrolling(ctx) })
	verifiers := k.newCrew("verify a crawl")
	k.repeat(ctx, "verify crawls", k.preferablyWithReplica(func(ctx context.Context) { k.startVerifying(ctx, verifiers) }))
	k.repeat(ctx, "find the crawls that rely on a damaged one", (&spreader{k, map[string]spreading{}}).step)
	if cfg.Replica != nil {
		k.startReplicating(ctx)
	} else if r, revision := ledger.View2(k.Ledger, (*rules.Checks).Replica); r != nil {
		k.Log.Warn("this coordinator has no --replica, so the cluster's is no longer kept", "replica", r.Store)
		k.complain(ctx, "forget the replica", k.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.SetReplica(t, nil, revision) }))
	}
	<-ctx.Done()
	// A folder on a server that has gone can hang for ever, and the next term must not wait for that.
	ended := wait.NewSignal()
	contain.Go(func() { k.running.Wait(); ended.Raise() })
	ended.Await(context.WithoutCancel(ctx), time.Now().Add(100*time.Millisecond))
	return ctx.Err()
}

func (k *keeper) repeat(ctx context.Context, name string, step func(context.Context) error) {
	k.running.Go(func() {
		for wait.Sleep(ctx, lookInterval) {
			err := contain.Do(func() error { return step(ctx) })
			k.complain(ctx, name, err)
			wait.Sleep(ctx, contain.Rest(err, 0))
		}
	})
}

// preferablyWithReplica puts a step off for the first replicaPatience of each time without the replica.
func (k *keeper) preferablyWithReplica(step func(context.Context)) func(context.Context) error {
	seen := time.Now()
	return func(ctx context.Context) error {
		isUp := k.replicaIsUp.Load()
		if isUp {
			seen = time.Now()
		}
		if isUp || k.Replica == nil || time.Since(seen) > replicaPatience {
			step(ctx)
		}
		return nil
	}
}

func (k *keeper) complain(ctx context.Context, name string, err error) {
	if err != nil && ctx.Err() == nil {
		k.complaints.Do(func() { k.Log.Warn("cannot "+name+" for now", "error", err) })
	}
}
