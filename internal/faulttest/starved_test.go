package faulttest

import (
	"context"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// Putting copies of the disks back outlasts an ordinary lease, but not a starved worker's. The copies
// pass for good ones, and their inventory lacks the host that it is asking.
func TestOldDisksGiveAwayNoHostThatAStarvedWorkerIsAsking(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	const first, copied, stopped = 40 * second, 41 * second, 44 * second
	twoCrawlsOfOneHost := func(r *run) {
		r.users = r.users[:2]
		site := r.web.sites[0]
		site.pages, site.hosts, site.latency, site.crawlDelay, site.retryAfter, site.large = 2, 1, 9*second, 0, 0, -1
		for i, u := range r.users {
			u.site, u.plan, u.arrival = site, nil, []time.Duration{first, stopped + timing.LeaseTTL + 200*ms}[i]
			u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = []string{site.url(0)}, nil, nil, nil
			u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 0
		}
	}
	forSeeds(t, 3, twoCrawlsOfOneHost, func(r *run, _ *dice) {
		r.nap = func(_ context.Context, d time.Duration) (wait time.Duration) {
			if now := r.now(); now > 10*second && now < stopped {
				wait = 100 * ms
			}
			r.sleep(d + wait)
			return wait
		}
		for _, node := range r.workers {
			r.process(node).kill()
			r.start(node)
		}
		r.sleep(first - 100*ms - r.now())
		r.during("the coordinators return on old disks, while the store is away and a holder is cut off", func() {
			unblock := r.impose(dropCalls(func(_, _, method string) bool { return method == rpc.Leader_Gate_FullMethodName }, true))
			r.sleep(copied - r.now())
			disk := r.kv.Disk()
			mendStore := r.impose(failBackup())
			unblock()
			r.sleep(stopped - r.now())
			holder := r.holderOf(r.users[0])
			defer r.impose(dropCalls(func(from, to, _ string) bool { return from == holder || to == holder }, true))()
			lift := r.impose(cutLedger(everyone))
			for _, node := range r.coordinators {
				r.process(node).kill()
			}
			r.sleep(timing.LeaseTTL)
			r.kv.Bootstrap(disk)
			lift()
			mendStore()
			for _, node := range r.coordinators {
				r.start(node)
			}
			r.sleep(15 * second)
		})
		r.awaitCrawls()
		log := r.web.requests()
		for i := 1; i < len(log); i++ {
			if log[i].start < log[i-1].end {
				t.Errorf("%s began at %v, while %s had a request open until %v", log[i].from, log[i].start, log[i-1].from, log[i-1].end)
			}
		}
	})
}
