package partition

import (
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A crawl whose commits do not get through stops at these bounds.
	maxUncommittedBytes   = 32 << 20
	maxUncommittedResults = 500_000
	maxUnsealedSpans      = 50_000
	// While the spans of all a worker's crawls take too much memory, each stops at twice the number at which sealing is due.
	// Those in gaps do not count, since no sealing would end that wait.
	unsealedSpansOverBudget = 4000

	// Failures need no request, so a want of memory must stop the whole crawl, borrowers and all. A few do not.
	freeFailureBytes = 16 << 10
)

// load is what the crawl takes of its worker, and may have to wait for.
type load struct {
	state         *memory.Charge              // see chargeState
	logBytes      int64                       // the memory that the log took at the last commit
	failureBytes  int64                       // of the records of failures that are not committed yet
	awaitsSealing bool                        // too many spans are not yet in sealed files
	unrecorded    time.Time                   // until when it counts as waiting for a worker that has room for a response
	demand        atomic.Pointer[wire.Demand] // the latest that Demand measured
}

// throttledUntil is when to ask again, or zero. Nothing wakes a crawl when other frontiers have made room.
func (p *Partition) throttledUntil(now time.Time) time.Time {
	if !p.closed && p.throttled() == crawl.ByMemory {
		return now.Add(reviewEvery / 2)
	}
	return time.Time{}
}

// throttled names the budget that the crawl has used up, if any.
func (p *Partition) throttled() crawl.Bottleneck {
	switch {
	case p.changes.bytes > maxUncommittedBytes, p.changes.results > maxUncommittedResults:
		return crawl.ByStore
	case p.failureBytes > freeFailureBytes && p.cfg.HasMemory != nil && !p.cfg.HasMemory():
		return crawl.ByMemory
	case p.awaitsSealing:
		return crawl.BySealing
	case p.exclusions.rulesBytes > maxWaitingRulesBytes:
		return crawl.ByCPU
	default:
		return p.frontier.Stats().Throttled
	}
}
