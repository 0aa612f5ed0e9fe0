package coordinator

import (
	"context"
	"time"
)

const (
	// So many crawls make a burst of requests when they resume together.
	manyOrphans = 50
	// rightOfWay covers the rest of their holders' leases, and then their recovery.
	rightOfWay = 6 * time.Second
	// However busy the store is, upkeep may have a call open for so many workers. Each
	// costs it a delete and a read of a log a second, and a call to a busy Ceph takes over 100 ms.
	workersPerCall = 4
)

// clearTheWay stops sealing and collecting when many crawls are about to lose their
// holders. It acts on silence, before any lease expires, so that the store's queues are
// empty by then. A false alarm only delays that work, and never for more than half the time.
func (l *leader) clearTheWay(ctx context.Context) error {
	var last time.Time
	return every(ctx, planInterval/5, func() error {
		if time.Since(last) < 2*rightOfWay {
			return nil
		}
		if n := l.ledger.HeldBySilent(); n >= manyOrphans {
			l.log.Warn("holding upkeep back, as many crawls may have to resume", "crawls", n, "for", rightOfWay)
			last = time.Now()
			l.background.Yield(rightOfWay)
		}
		return nil
	})
}
