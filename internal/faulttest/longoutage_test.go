package faulttest

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger/backup"
)

// A set that has been replaced meanwhile looks just the same to its workers.
func TestWorkersStandStillAndKeepTheirLeasesOnceNoCoordinatorHasReachedTheStoreForTwoMinutes(t *testing.T) {
	t.Parallel()
	slowCrawl := func(r *run) {
		r.users = r.users[:1]
		u, s := r.users[0], r.web.sites[0]
		u.site, u.plan, u.arrival = s, nil, 0
		s.pages, s.hosts, s.latency, s.crawlDelay, s.retryAfter, s.large = 100, 1, 200*ms, 0, 0, -1
		u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages = []string{s.url(0)}, new(s.pages), nil
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 2000
	}
	forWholeSeeds(t, 2, slowCrawl, func(r *run, _ *dice) {
		r.sleep(20 * second)
		lapse := r.now() + backup.Lease
		r.during("the coordinators lose the store for three minutes", func() {
			r.endure(180*second, failStore(func(node string) bool { return slices.Contains(r.coordinators, node) }))
		})
		back := r.now()
		r.awaitCrawls()
		begunIn := func(i interval) bool {
			return slices.ContainsFunc(r.web.requests(), func(q request) bool { return i.from < q.start && q.start < i.to })
		}
		if !begunIn(interval{lapse - 20*second, lapse}) || !begunIn(interval{back, back + 10*second}) {
			r.breach("the crawl stood still too soon, or for too long")
		}
		if begunIn(interval{lapse + 3*second, back}) {
			r.breach("the crawl fetched when successors could have been at work")
		}
		r.history.mu.Lock()
		defer r.history.mu.Unlock()
		if len(r.history.expired) > 0 {
			r.breach("healthy workers lost their leases: %v", r.history.expired)
		}
	})
}
