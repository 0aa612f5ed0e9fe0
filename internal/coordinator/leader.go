package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/upkeep"
	"github.com/harborlight/fairshare/internal/wire"
)

// campaignInterval is how soon a coordinator notices that its member leads, or
// has ceased to.
const campaignInterval = 25 * time.Millisecond

// leader is the soft state of one term. The planner and the gate have a lock
// each, so that a long plan delays no crawl's first request.
type leader struct {
	ledger *ledger.Ledger
	term   *ledger.Term
	log    *slog.Logger
	shares *shares
	gate   *gatekeeper
	upkeep *upkeep.Keeper
	// background is upkeep's store. Workers' sealing yields whenever it does.
	background *store.Yielding

	mu     sync.Mutex
	leases map[string]*wire.LeaseRecord // as the planner and the gate know them
}

// campaign serves a term whenever this coordinator's member leads.
func (c *Coordinator) campaign(ctx context.Context, isLeader func() bool) error {
	return every(ctx, campaignInterval, func() error {
		if !isLeader() {
			return nil
		}
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.Go(func() error { return c.lead(ctx) })
		tasks.Go(func() error {
			return every(ctx, campaignInterval, func() error {
				if !isLeader() {
					return ledger.ErrDeposed
				}
				return nil
			})
		})
		_ = tasks.Wait() // however the term ended, the member decides whether there is another
		return nil
	})
}

func (c *Coordinator) lead(ctx context.Context) error {
	term, err := c.ledger.Lead(ctx, c.parts.Address)
	if err != nil {
		return err
	}
	log := c.parts.Log.With("epoch", term.Epoch)
	tasks, ctx := errgroup.WithContext(ctx)
	leases, _ := c.ledger.Leases()
	background := &store.Yielding{Store: c.parts.Store}
	l := &leader{
		ledger: c.ledger, term: term, log: log, background: background, leases: map[string]*wire.LeaseRecord{},
		shares: newShares(cmp.Or(c.parts.WarmRate, DefaultWarmRate)), gate: newGatekeeper(c.ledger, term, leases),
		upkeep: upkeep.New(upkeep.Config{
			Policy: c.parts.Upkeep, Ledger: c.ledger, Term: term, Store: background, CheckStore: c.checkStore, Log: log,
		}),
	}
	for _, lease := range leases {
		l.leases[lease.Lease.Id] = lease
		l.shares.join(lease)
	}
	c.leader.Store(l)
	defer c.leader.Store(nil)
	log.Info("leading")
	defer log.Info("no longer leading")

	tasks.Go(func() error { return term.Run(ctx) })
	tasks.Go(func() error { return follow(ctx, l.updateLeases) })
	tasks.Go(func() error { return l.gate.run(ctx) })
	tasks.Go(func() error { return l.upkeep.Run(ctx) })
	tasks.Go(func() error { return l.clearTheWay(ctx) })
	tasks.Go(func() error { return every(ctx, planInterval, l.shares.plan) })
	tasks.Go(func() error { return every(ctx, planInterval, func() error { return l.judgeWorkers(ctx) }) })
	tasks.Go(func() error {
		return every(ctx, planInterval, func() error { return l.probeStore(ctx, c.parts.Store) })
	})
	return tasks.Wait()
}

// follow calls update now, and whenever the channel that it returned is closed.
func follow(ctx context.Context, update func() <-chan struct{}) error {
	for {
		select {
		case <-update():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// updateLeases tells the planner and the gate which leases have come and gone.
func (l *leader) updateLeases() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	records, changed := l.ledger.Leases()
	leases := make(map[string]*wire.LeaseRecord, len(records))
	for _, record := range records {
		id := record.Lease.Id
		leases[id] = record
		if l.leases[id] == nil {
			l.gate.join(id)
		}
		if l.leases[id] != record {
			l.shares.join(record)
		}
	}
	for id := range l.leases {
		if leases[id] == nil {
			l.gate.leave(id)
			l.shares.leave(id)
		}
	}
	l.leases = leases
	l.background.Reserve(len(leases) / workersPerCall)
	return changed
}

func (l *leader) knows(lease string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.leases[lease] != nil
}

// meet makes sure that a caller's lease has joined. A new worker's first call
// can arrive before the news of its lease.
func (l *leader) meet(ctx context.Context, lease string) error {
	if l.knows(lease) {
		return nil
	}
	if err := l.ledger.Sync(ctx); err != nil {
		return err
	}
	if l.updateLeases(); !l.knows(lease) {
		return fmt.Errorf("lease %s has ended", lease)
	}
	return nil
}
