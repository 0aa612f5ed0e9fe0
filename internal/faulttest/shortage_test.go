package faulttest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// starveWorkers restarts the workers on cores for which they have to wait, until some time.
func (r *run) starveWorkers(wait, until time.Duration) {
	r.nap = func(_ context.Context, d time.Duration) (late time.Duration) {
		if r.now() < until {
			late = wait
		}
		r.sleep(d + late)
		return late
	}
	for _, node := range r.workers {
		r.process(node).kill()
		r.start(node)
	}
}

func TestTheCrawlsOfAStarvedWorkerThatIsLostMoveWithinTheStatedLease(t *testing.T) {
	t.Parallel()
	long.Only(t)
	const lost, until = 20 * second, 35 * second
	oneLongCrawl := func(r *run) {
		arriveAt(1, 0, ms)(r)
		u := r.users[0]
		u.site.pages, u.site.hosts, u.site.latency, u.site.crawlDelay, u.site.retryAfter = 400, 1, 200*ms, 0, 0
		u.arrival, u.spec.Limits.MaxPages, u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 5*second, nil, 1, 0
	}
	forWholeSeeds(t, 1, oneLongCrawl, func(r *run, _ *dice) {
		r.during("the workers are starved, and the holder is lost", func() {
			r.starveWorkers(100*ms, until)
			r.sleep(lost - r.now())
			holder := r.holderOf(r.users[0])
			r.process(holder).kill()
			defer r.start(holder)
			r.sleep(until - r.now())
			var breach error
			if still := r.standstill(lost); still > timing.LeaseTTL+2*second {
				breach = fmt.Errorf("the crawl stood still for %v", still)
			}
			knownbug.Shows(t, "168", breach)
		})
		r.awaitCrawls()
	})
}

// Each call of a worker waits for its CPU several times. The crawl is admitted all the same, so it has no place in a queue to show.
func TestACrawlThatIsAdmittedStartsInTimeOnStarvedWorkers(t *testing.T) {
	t.Parallel()
	long.Only(t)
	const wait, arrival, until = 800 * ms, 20 * second, 40 * second
	forSeeds(t, 1, arriveAt(2, arrival, arrival+ms), func(r *run, _ *dice) {
		r.during("the workers are starved", func() {
			r.starveWorkers(wait, until)
			r.endure(until, condition{call: func(from, _, _ string, f *rpctest.Fault) {
				if isWorker(from) {
					f.Delay += 3 * wait
				}
			}})
		})
		r.awaitCrawls()
		var breach error
		log, u := r.web.requests(), r.users[1]
		if start := log[slices.IndexFunc(log, func(q request) bool { return q.site == u.site })].start - u.arrival; start > 2*second {
			breach = fmt.Errorf("it started after %v", start)
		}
		knownbug.Shows(t, "168", breach)
	})
}
