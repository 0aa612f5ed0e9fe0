package faulttest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
)

// The leader's own reads are quick, so each worker that gets the crawl seems to be cut from the store.
func TestAnOrphanSavesAgainAlthoughEveryWorkersReadsAreSlow(t *testing.T) {
	t.Parallel()
	oneSteadyCrawl := func(r *run) {
		r.users = r.users[:1]
		u, s := r.users[0], r.web.sites[0]
		u.site, u.plan, u.arrival = s, nil, 0
		s.pages, s.hosts, s.latency, s.crawlDelay, s.retryAfter, s.large = 60, 1, 200*ms, 0, 0, -1
		u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages = []string{s.url(0)}, new(s.pages), nil
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 1000
	}
	forWholeSeeds(t, 3, oneSteadyCrawl, func(r *run, _ *dice) {
		u, slow := r.users[0], []time.Duration{2200 * ms, 3 * second, 5 * second}[r.seed%3]
		saved := func() int64 {
			got, _ := try(r.cluster, u.status)
			return got.Progress.Saved
		}
		for saved() == 0 {
			r.sleep(20 * ms)
		}
		r.during("its holder is lost, and reads are slow", func() {
			defer r.impose(condition{store: func(node string, op storetest.Op, f *storetest.Fault) {
				if op == storetest.Get && slices.Contains(r.workers, node) {
					f.Delay = slow
				}
			}})()
			lost := r.holderOf(u)
			r.process(lost).kill()
			r.sleep(second)
			before := saved()
			if r.sleep(30 * second); saved() <= before {
				r.breach("with reads of %v, the crawl has saved nothing", slow)
			}
			if n := strings.Count(r.trace.String(), "giving up the partition"); n > 3 { // In a large cluster that would never end.
				r.breach("%d holders have given the crawl up", n)
			}
			r.start(lost)
		})
		r.awaitCrawls()
	})
}
