package hold

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/share"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A visitLimit is how many visits one crawl may have: on all workers if it is held here, and here if it is borrowed.
type visitLimit struct{ atomic.Int32 }

func newVisitLimit() *visitLimit {
	l := new(visitLimit)
	l.Store(math.MaxInt32)
	return l
}

func (l *visitLimit) get() int { return int(l.Load()) }

// A Nap sleeps for d, or until ctx ends, and returns how long other processes then kept this one from a CPU.
type Nap func(ctx context.Context, d time.Duration) (late time.Duration)

// KeepBraking makes the crawls follow a share.Brake, until ctx ends.
func (c *Crawls) KeepBraking(ctx context.Context, nap Nap) {
	var brake share.Brake
	for ctx.Err() == nil {
		late := nap(ctx, timing.RenewEvery)
		limit := int32(brake.Read(late, c.mostVisits()))
		if c.cfg.limit.Swap(limit) < limit {
			c.Resume() // borrowers look again by themselves
		}
	}
}

func (c *Crawls) mostVisits() (most int) {
	for _, h := range c.allHolders() {
		most = max(most, int(h.visits.Load()))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, b := range c.borrowers {
		most = max(most, b.pipeline.Visits())
	}
	return most
}
