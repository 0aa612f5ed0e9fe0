package faulttest

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// The bars are the aims of docs/results.md.

func TestACrawlSavesAgainWithinSevenSecondsOfLosingItsHolderWithTheLeader(t *testing.T) {
	changeLeader := func(r *run) {
		r.lead()
		r.endure(700*ms, cutLedger(everyone))
		r.lead("c1")
	}
	loseHolder(t, changeLeader, 7*second, func(r *run, breach error) { r.breach("%v", breach) })
}

// The lease alone takes up to 3 s, and the site's rest, its answer and the commit come after that.
func TestACrawlSavesAgainWithinThreeSecondsOfLosingItsHolder(t *testing.T) {
	var shown atomic.Pointer[error]
	t.Cleanup(func() { knownbug.MayShow(t, "P6", *cmp.Or(shown.Load(), new(error))) })
	loseHolder(t, func(*run) {}, 3*second, func(_ *run, breach error) { shown.Store(&breach) })
}

// loseHolder kills the holder of a steady crawl, and times the first rise of its count after that.
func loseHolder(t *testing.T, meanwhile func(*run), within time.Duration, late func(*run, error)) {
	oneSteadyCrawl := func(r *run) {
		r.users = r.users[:1]
		u := r.users[0]
		u.site, u.plan, u.arrival = r.web.sites[0], nil, 0
		u.site.pages, u.site.hosts, u.site.latency, u.site.crawlDelay, u.site.retryAfter, u.site.large = 40, 1, 200*ms, 0, 0, -1
		u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages = []string{u.site.url(0)}, new(u.site.pages), nil
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 500
	}
	forSeeds(t, 3, oneSteadyCrawl, func(r *run, d *dice) {
		u := r.users[0]
		saved := func() (n int64) {
			u.poll()
			u.locked(func() { n = u.seen.Saved })
			return n
		}
		r.sleep(d.between(10*second, 11*second))
		r.during("its holder is lost", func() {
			lost, lostAt := r.holderOf(u), r.now()
			r.process(lost).kill()
			meanwhile(r)
			r.sleep(lostAt + 2*second - r.now()) // for a commit that was on its way; the lease lasts longer
			for before := saved(); saved() == before && r.now() <= lostAt+time.Minute; {
				r.sleep(50 * ms)
			}
			if took := r.now() - lostAt; took > within {
				late(r, fmt.Errorf("the crawl saved again after %v", took))
			}
			r.start(lost)
		})
		r.awaitCrawls()
	})
}
