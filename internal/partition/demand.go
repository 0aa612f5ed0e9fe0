package partition

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// Demand describes the crawl to the leader. It is nil once the partition is closed.
// If the partition is busy, as it is while it takes in a million links, Demand returns its
// previous answer. Waiting would hold up the worker's one report for all its crawls.
func (p *Partition) Demand(now time.Time) *wire.Demand {
	if p.mu.TryLock() {
		defer p.mu.Unlock()
		p.commitLog.demand.Store(p.commitLog.measureDemand(now))
	}
	return proto.CloneOf(p.commitLog.demand.Load())
}

// IsSlow reports whether the crawl's requests can outlast a short lease, as of its last demand. It waits for no lock.
func (p *Partition) IsSlow() bool {
	return p.commitLog.demand.Load().GetLatencyS() > timing.SlowRequest.Seconds()
}

// BackgroundTime is how long the frontier has computed by itself. It waits for no lock.
func (p *Partition) BackgroundTime() time.Duration { return p.frontier.BackgroundTime() }

func (p *commitLog) measureDemand(now time.Time) *wire.Demand {
	if *p.closed {
		return nil
	}
	p.budget.discountOutages(now) // A crawl that may not fetch can go without a Tick for long.
	p.chargeState()
	p.frontier.Review()
	p.robots.Trim()
	slots, latency := p.table.Demand(now)
	d := &wire.Demand{
		Crawl: p.crawl, Token: p.token, Owner: p.owner, Weight: int32(p.spec.Weight), Slots: slots, LatencyS: latency.Seconds(),
		RestS: p.spec.Politeness.Delay().Seconds(), Pending: p.frontier.Stats().Pending,
		Divisible: p.isDivisible(), Discovered: p.post.Seen(),
	}
	why := crawl.ByPoliteness
	if allowed := float64(max(p.allowance.slots, 1)); p.allowance.MaxSlots != nil && slots >= allowed {
		d.Slots, why = allowed, crawl.ByMaxSlots
	}
	if left, limited := p.allowance.pagesLeft(p.counts.Saved); limited && d.Slots > float64(left) {
		d.Slots, why = float64(max(0, left)), crawl.ByMaxPages
	}
	if p.budget.frontierRoom() == 0 {
		why = crawl.ByMaxFrontier
	}
	if p.hosts.waitsForHosts(now) {
		why = crawl.ByHost
	}
	if p.renders.Len() > 0 && d.Pending == 0 {
		why = crawl.ByRenderer
	}
	if now.Before(*p.unrecorded) {
		why = crawl.ByDiskFull
	}
	d.Limit = string(cmp.Or(p.throttled(), why))
	if d.Limit == string(crawl.ByHost) {
		d.WaitingFor = p.hosts.awaitedURL()
	}
	return d
}
