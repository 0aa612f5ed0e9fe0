package faulttest

import (
	"testing"
	"time"
)

func loseLeader(r *run) {
	r.lead()
	r.endure(700*ms, cutLedger(everyone))
	r.lead("c1")
}

// The holder's last write may land after the election, and then counts as a sign of life.
func TestACrawlSavesAgainWithinFiveSecondsOfLosingItsHolderWithTheLeader(t *testing.T) {
	t.Parallel()
	loseHolder(t, 5*second, loseLeader)
}

func TestACrawlSavesAgainWithinThreeSecondsOfLosingItsHolderJustBeforeTheLeader(t *testing.T) {
	t.Parallel()
	loseHolder(t, 3*second, func(r *run) { r.sleep(20 * ms); loseLeader(r) })
}

func TestACrawlSavesAgainWithinThreeSecondsOfLosingItsHolder(t *testing.T) {
	t.Parallel()
	loseHolder(t, 3*second, func(*run) {})
}

// loseHolder kills the holder of a steady crawl, and times the first rise of its count after that.
func loseHolder(t *testing.T, within time.Duration, meanwhile func(*run)) {
	oneSteadyCrawl := func(r *run) {
		r.users = r.users[:1]
		u := r.users[0]
		u.site, u.plan, u.arrival = r.web.sites[0], nil, 0
		u.site.pages, u.site.hosts, u.site.latency, u.site.crawlDelay, u.site.retryAfter, u.site.large = 40, 1, 200*ms, 0, 0, -1
		u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages = []string{u.site.url(0)}, new(u.site.pages), nil
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 500
	}
	forSeeds(t, seeds(t)/2, oneSteadyCrawl, func(r *run, d *dice) {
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
			r.sleep(lostAt + within/3 - r.now()) // for a commit that was on its way; the lease lasts longer
			for before := saved(); saved() == before && r.now() <= lostAt+time.Minute; {
				r.sleep(50 * ms)
			}
			if took := r.now() - lostAt; took > within {
				r.breach("the crawl saved again after %v", took)
			}
			r.start(lost)
		})
		r.awaitCrawls()
	})
}
