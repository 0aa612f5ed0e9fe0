// Package coordinator is the node that users and workers talk to. It wires the
// ledger to the public API (backend.go) and to the workers' calls (services.go).
//
// The coordinator whose etcd member leads is also the cluster's leader, and then
// hosts the planner and the gate. Those keep only soft state, which the next
// leader relearns from the workers. No call of the API needs the leader: every
// coordinator keeps a copy of its standings, and does without when there is none.
//
// Run makes a process of it, with sockets and etcd. New assembles one from parts,
// so that tests can run whole clusters on a simulated clock.
package coordinator

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/upkeep"
)

const (
	standingsInterval = time.Second
	// standingsLife is how long standings are believed without a leader.
	standingsLife = 5 * time.Second
)

// Parts are what a Coordinator is made of, apart from what Run is given.
type Parts struct {
	Address    string            // where other nodes reach the services of Register
	Names      map[string]string // of the coordinators, by their Address
	Store      store.Store
	Network    rpc.Network
	MaxRunning int   // zero: derived from the live slots
	WarmRate   int64 // zero: DefaultWarmRate
	Upkeep     upkeep.Policy
	// Identity returns the identity that the cluster's store bears, or nothing while
	// that is unknown. If it is nil, any store is taken for the cluster's.
	Identity func() string
	Log      *slog.Logger
}

// Coordinator answers that it is unavailable unless Run is running.
type Coordinator struct {
	parts     Parts
	ledger    *ledger.Ledger
	observer  *observer
	leader    atomic.Pointer[leader] // nil unless it leads
	standings atomic.Pointer[rpc.StandingsReply]
}

// New returns a Coordinator that is yet to Run.
func New(parts Parts) *Coordinator {
	parts.Upkeep = parts.Upkeep.WithDefaults()
	l := ledger.New(ledger.Config{MaxRunning: parts.MaxRunning, RecallBytes: parts.Upkeep.RecallBytes, Log: parts.Log})
	return &Coordinator{parts: parts, ledger: l, observer: newObserver(l)}
}

// Register serves the calls of other nodes.
func (c *Coordinator) Register(server grpc.ServiceRegistrar) {
	rpc.RegisterLedgerServer(server, ledgerService{c})
	rpc.RegisterLeaderServer(server, leaderService{c})
}

// Run works on kv, and leads whenever isLeader says so, until ctx ends or the
// ledger proves unreadable. It may be called once.
func (c *Coordinator) Run(ctx context.Context, kv ledger.KV, isLeader func() bool) error {
	loops, ctx := errgroup.WithContext(ctx)
	loops.Go(func() error { return c.ledger.Run(ctx, kv) })
	loops.Go(func() error { return c.campaign(ctx, isLeader) })
	loops.Go(func() error { return c.followStandings(ctx) })
	return loops.Wait()
}

func (c *Coordinator) identity() (string, error) {
	if c.parts.Identity == nil {
		return "", nil
	}
	if cluster := c.parts.Identity(); cluster != "" {
		return cluster, nil
	}
	return "", ledger.ErrUnavailable
}

// checkStore returns nil if the store answers, and is this cluster's.
func (c *Coordinator) checkStore(ctx context.Context) error {
	cluster, err := c.identity()
	if err != nil {
		return err
	}
	return store.CheckOwner(ctx, c.parts.Store, cluster)
}

func (c *Coordinator) followStandings(ctx context.Context) error {
	var fetched time.Time
	return every(ctx, standingsInterval, func() error {
		standings, err := c.fetchStandings(ctx)
		if err == nil {
			fetched = time.Now()
		}
		if err == nil || time.Since(fetched) > standingsLife {
			c.standings.Store(standings)
			c.ledger.SetLoads(standings.GetLoads())
		}
		c.observer.observe(time.Now(), c.standings.Load())
		return nil
	})
}

func (c *Coordinator) fetchStandings(ctx context.Context) (*rpc.StandingsReply, error) {
	if l := c.leader.Load(); l != nil {
		return l.shares.standings(), nil
	}
	address, _ := c.ledger.Leader()
	if address == "" || address == c.parts.Address {
		return nil, errNotLeader
	}
	ctx, cancel := context.WithTimeout(ctx, standingsInterval)
	defer cancel()
	return rpc.NewLeaderClient(c.parts.Network.Conn(address)).Standings(ctx, &rpc.StandingsRequest{})
}

// every calls step at an interval, until it fails or ctx ends.
func every(ctx context.Context, interval time.Duration, step func() error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if err := step(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
