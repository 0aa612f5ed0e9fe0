package faulttest

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/store/storetest"
)

// Had the coordinators lost their disks at that moment, a site would have been asked by a crawl that nobody knows.
func TestNoSiteHearsOfACrawlBeforeTheStoreHas(t *testing.T) {
	t.Parallel()
	forSeeds(t, 3, arriveAt(2, 11*second, 12*second), func(r *run, _ *dice) {
		r.sleep(10 * second)
		r.during("the store is a little slow", func() {
			defer r.impose(condition{store: func(_ string, _ storetest.Op, f *storetest.Fault) { f.Delay = 60 * ms }})()
			asked := func(q request) bool { return q.site == r.users[1].site }
			for !slices.ContainsFunc(r.web.requests(), asked) && r.now() < 20*second && r.sleep(5*ms) {
			}
			r.heads.mu.Lock()
			defer r.heads.mu.Unlock()
			if len(r.heads.submitted) > 0 {
				r.breach("a crawl made a request before the store had it")
			}
		})
		r.awaitCrawls()
		r.judgeStarts(2 * second)
	})
}
