package leader

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	// So many crawls make a burst of requests when they resume together.
	manyOrphans = 50
	// yieldTime covers the rest of their holders' leases, and then their recovery.
	yieldTime = 6 * time.Second
	// However busy the store is, upkeep may have a call open for so many workers. Each
	// costs it a delete and a read of a log a second, and a call to a busy Ceph takes over 100 ms.
	workersPerCall = 4
	// A coordinator that has not collected garbage within so many generations is relieved by the next.
	generationsPerPass = 8
)

// delegateCollecting asks the other coordinators in turn for a pass of the garbage collector, which reads
// and deletes about two objects a second for each worker. The leader makes the pass only if none of them can.
func (s *Service) delegateCollecting(ctx context.Context) error {
	leases, _ := ledger.View2(s.cfg.Ledger, (*rules.Workers).Leases)
	s.background.Reserve(len(leases) / workersPerCall)
	for _, address := range s.cfg.Others {
		bounded, cancel := context.WithTimeout(ctx, generationsPerPass*s.cfg.Upkeep.CollectEvery)
		_, err := rpc.NewLedgerClient(s.cfg.Network.Conn(address)).Collect(bounded, &rpc.CollectRequest{})
		cancel()
		if err == nil {
			return nil
		}
	}
	return s.collector.Collect(ctx)
}

// Collect makes a pass for the leader.
func (s *Service) Collect(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.yieldToRecovery(ctx) // it ends with ctx
	leases, _ := ledger.View2(s.cfg.Ledger, (*rules.Workers).Leases)
	s.background.Reserve(len(leases) / workersPerCall)
	return s.collector.Collect(ctx)
}

// yieldToRecovery stops sealing and collecting when many crawls are about to lose their
// holders. It acts on silence, before any lease expires, so that the store's queues are
// empty by then. A false alarm only delays that work, and never for more than half the time.
func (s *Service) yieldToRecovery(ctx context.Context) error {
	var last time.Time
	return wait.Every(ctx, planInterval/5, func() error {
		if time.Since(last) < 2*yieldTime {
			return nil
		}
		if n := ledger.Ask(s.cfg.Ledger, (*rules.Workers).HeldBySilent, time.Now()); n >= manyOrphans {
			s.cfg.Log.Warn("holding upkeep back, as many crawls may have to resume", "crawls", n, "for", yieldTime)
			last = time.Now()
			s.background.Yield(yieldTime)
			s.checked.Yield(yieldTime)
		}
		return nil
	})
}
