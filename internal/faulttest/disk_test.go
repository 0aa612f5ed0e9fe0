package faulttest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The crawl's last page does not fit in memory, and is asked for long after its holder's disk has failed.
func TestCrawlsLeaveAWorkerWhoseDiskTakesNothing(t *testing.T) {
	t.Parallel()
	oneSlowCrawl := func(r *run) {
		r.users = r.users[:1]
		u, s := r.users[0], r.web.sites[0]
		u.site, u.plan, u.arrival = s, nil, 0
		s.pages, s.hosts, s.latency, s.crawlDelay, s.retryAfter, s.large = 40, 1, 200*ms, 0, 0, 39
		u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages = []string{s.url(0)}, new(s.pages), nil
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 500
	}
	forWholeSeeds(t, seeds(t)/4, oneSlowCrawl, func(r *run, _ *dice) {
		r.sleep(10 * second)
		dir := filepath.Join(r.dir, r.process(r.holderOf(r.users[0])).id)
		r.during("a worker's disk takes nothing", func() {
			if os.Rename(dir, dir+".away") != nil || os.WriteFile(dir, nil, 0o600) != nil {
				r.breach("cannot put a file in the place of %s", dir)
			}
			r.awaitCrawls()
		})
		if r.bars() == 0 {
			r.breach("the crawl has ended without leaving the worker")
		}
		os.Remove(dir)
		r.sleep(5 * second)
		if log := r.trace.String(); strings.Count(log, "taking the partitions") != strings.Count(log, "may hold partitions again") {
			r.breach("a worker is still barred, although its disk has room again")
		}
	})
}
