package faulttest

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/long"
)

// The crawl has no delay of its own, so it goes on although the backup has no living worker's lease.
func TestACrawlDelayIsNoReasonToWaitForTheStore(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	const delay = 5 * second
	manyPages := func(r *run) {
		timidCrawl(0, 0)(r)
		r.users[0].site.pages, r.users[0].site.crawlDelay = 30, delay
	}
	forSeeds(t, 2, manyPages, func(r *run, d *dice) {
		r.sleep(12 * second)
		r.during("the workers restart while the store backs up nothing", func() {
			defer r.impose(failBackup())()
			r.crash(d, r.workers...)
			r.sleep(20 * second)
			before := len(r.web.requests())
			if r.sleep(time.Minute); len(r.web.requests()) == before {
				r.breach("the site had no request in a minute")
			}
		})
		r.awaitCrawls()
	})
}
