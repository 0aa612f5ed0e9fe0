// Package leader is what one coordinator does for the whole cluster: it divides slots
// (shares.go) and hosts (gatekeeper.go), deals with workers that cannot work (health.go),
// and runs the ledger's term, the upkeep and the courier.
//
// The coordinator whose etcd member leads is the leader. All state here belongs to one
// term and is soft: the next leader learns it again from the ledger and the workers.
package leader

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/coordinator/courier"
	"github.com/harborlight/fairshare/internal/coordinator/fixity"
	"github.com/harborlight/fairshare/internal/coordinator/health"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// campaignInterval is how soon a coordinator notices that its member leads, or
// has ceased to.
const campaignInterval = 25 * time.Millisecond

// leader is the soft state of one term. The planner and the gate have a lock
// each, so that a long plan delays no crawl's first request.
type leader struct {
	ledger    *ledger.Ledger
	term      *ledger.Term
	log       *slog.Logger
	shares    *shares
	health    health.Board
	gate      *gatekeeper
	upkeep    *upkeep.Keeper
	standings atomic.Pointer[rpc.StandingsReply] // the latest, for the other coordinators

	renderers renderers

	updating sync.Mutex
	leases   atomic.Pointer[map[string]*wire.LeaseRecord] // as the planner and the gate know them
}

// Run serves a term whenever isLeader says that this coordinator's member leads, until ctx ends.
func (s *Service) Run(ctx context.Context, isLeader func() bool) error {
	return wait.Every(ctx, campaignInterval, func() error {
		if !isLeader() {
			return nil
		}
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.Go(func() error { return s.lead(ctx) })
		tasks.Go(func() error {
			return wait.Every(ctx, campaignInterval, func() error {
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

func (s *Service) lead(ctx context.Context) error {
	term, err := s.cfg.Ledger.Lead(ctx, s.cfg.Address)
	if err != nil {
		return err
	}
	log := s.cfg.Log.With("epoch", term.Epoch)
	tasks, ctx := errgroup.WithContext(ctx)
	leases, _ := ledger.View2(s.cfg.Ledger, (*rules.Workers).Leases)
	ownStore := &storeWatch{checkStore: s.cfg.CheckStore}
	shares := newShares(cmp.Or(s.cfg.WarmRate, DefaultWarmRate))
	l := &leader{
		ledger: s.cfg.Ledger, term: term, log: log,
		renderers: renderers{byName: map[string]renderer{}},
		shares:    shares, gate: newGatekeeper(s.cfg.Ledger, term, leases, s.cfg.MaxWidth, log),
		upkeep: upkeep.New(upkeep.Config{
			Policy: s.cfg.Upkeep, Ledger: s.cfg.Ledger, Term: term, Store: s.background, CheckStore: ownStore.check, Collect: s.delegateCollecting, Log: log,
			StoreIsFull: shares.storeIsFull,
			Replica: func(ctx context.Context) (store.Store, error) {
				return s.cfg.Fixity.ReplicaInUse(ctx, s.cfg.Ledger, s.checked)
			},
		}),
	}
	known := map[string]*wire.LeaseRecord{}
	l.leases.Store(&known)
	for _, lease := range leases {
		known[lease.Lease.Id] = lease
		l.shares.join(lease)
		l.health.Join(time.Now(), lease)
	}
	s.current.Store(l)
	defer s.current.Store(nil)
	log.Info("leading")
	defer log.Info("no longer leading")

	tasks.Go(func() error { return term.Run(ctx) })
	tasks.Go(func() error { return follow(ctx, l.updateLeases) })
	tasks.Go(func() error { return l.gate.run(ctx) })
	tasks.Go(func() error { return l.upkeep.Run(ctx) })
	tasks.Go(func() error {
		return fixity.Run(ctx, fixity.Config{Options: s.cfg.Fixity, Ledger: s.cfg.Ledger, Term: term, Store: s.checked, CheckStore: s.cfg.CheckStore, Log: log})
	})
	var relays []rpc.CourierClient
	for _, address := range s.cfg.Others {
		relays = append(relays, rpc.NewCourierClient(s.cfg.Network.Conn(address)))
	}
	tasks.Go(func() error { return courier.Run(ctx, term, s.cfg.Dialer, s.cfg.Ledger.Cipher(), relays...) })
	if s.cfg.CountChanges != nil {
		tasks.Go(func() error { return s.cfg.CountChanges(ctx, term) })
	}
	tasks.Go(func() error { return l.noteRenderers(ctx) })
	tasks.Go(func() error { return s.shunLostStore(ctx, ownStore) })
	tasks.Go(func() error { return s.yieldToRecovery(ctx) })
	tasks.Go(func() error { return wait.Every(ctx, planInterval, l.shares.plan) })
	tasks.Go(func() error { return wait.Every(ctx, planInterval, func() error { return l.judgeWorkers(ctx) }) })
	tasks.Go(func() error {
		return wait.Every(ctx, planInterval, func() error { return l.probeStore(ctx, s.cfg.Store) })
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
	l.updating.Lock()
	defer l.updating.Unlock()
	known := *l.leases.Load()
	records, changed := ledger.View2(l.ledger, (*rules.Workers).Leases)
	l.gate.updateNotBackedUp()
	leases := make(map[string]*wire.LeaseRecord, len(records))
	for _, record := range records {
		id := record.Lease.Id
		leases[id] = record
		if known[id] == nil {
			l.gate.join(id)
		}
		if known[id] != record {
			l.shares.join(record)
			l.health.Join(time.Now(), record)
		}
	}
	for id := range known {
		if leases[id] == nil {
			l.gate.leave(id)
			l.shares.leave(id)
			l.health.Leave(id)
		}
	}
	l.leases.Store(&leases)
	return changed
}

func (l *leader) knows(lease string) bool { return (*l.leases.Load())[lease] != nil }

// ensureJoined makes sure that a caller's lease has joined. A new worker's first call
// can arrive before the news of its lease.
func (l *leader) ensureJoined(ctx context.Context, lease string) error {
	if l.knows(lease) {
		return nil
	}
	if err := l.ledger.Sync(ctx, ledger.Latest); err != nil {
		return err
	}
	records, _ := ledger.View2(l.ledger, (*rules.Workers).Leases)
	if slices.ContainsFunc(records, func(r *wire.LeaseRecord) bool { return r.Lease.Id == lease }) { // A worker whose lease has ended keeps calling, which must cost the gate nothing.
		l.updateLeases()
	}
	if !l.knows(lease) {
		return fmt.Errorf("lease %s has ended", lease)
	}
	return nil
}
