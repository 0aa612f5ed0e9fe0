package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/wire"
)

// triage deals with requests that failed: it retries the URL, rests or tests the host, or gives the host up.
// A probe is a request that asks whether a host in trouble is back. The history is what outlives a change of holder.
// Invariant: no host is given up without proof that the holder reaches the web.
type triage struct {
	triageNeeds

	history    *history
	unrecorded time.Time // until when it counts as waiting for a worker that has room for a response
}

// triageNeeds is all that triage may use of the rest of the partition.
type triageNeeds struct {
	*common
	backlog    *watchBacklog    // owned by carryover
	changes    *changes         // owned by commitLog
	exclusions *exclusions      // owned by permits
	lastID     *int64           // owned by lender
	queue      *queue           // owned by hosts
	resumed    *bool            // owned by results
	robots     *robotstxt.Cache // owned by permits
	stopBy     *time.Time       // owned by departure

	budget interface {
		webDown() bool
	}
	carryover interface {
		leaveBacklog(host string, leaves func(origin string) bool)
	}
	hosts interface {
		hostChanged(now time.Time, h *host)
		takeFromFrontier(now time.Time, h *host, n int)
		tryByHTTP(t *task, f *wire.Failure)
	}
	lender interface {
		newVisit(now time.Time, l *loan, turn *gate.Turn, h *host) (*visit, *wire.Visit)
		takeBack(l *loan, id int64) *task
	}
	permits interface {
		cancelLookups(now time.Time, h *host)
		endLookup(t *task) *host
		excludedAtOnce(url string) (excluded, known bool)
		lookupFailed(now time.Time, t *task, f *wire.Failure, inOutage bool)
		obeyDelay(now time.Time, h *host, e *robotstxt.Entry)
		obeysRobots() bool
		robotsBind(page crawl.Entry) bool
	}
	tally interface {
		fail(now time.Time, t *task, why crawl.Skip, detail string)
	}
}
