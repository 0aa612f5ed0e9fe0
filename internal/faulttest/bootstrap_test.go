package faulttest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// restartCoordinators kills them all, and after a time starts them on the disks that it is then given.
func (c *cluster) restartCoordinators(down time.Duration, disk func() ledgertest.Disk) {
	lift := c.impose(cutLedger(everyone))
	for _, node := range c.coordinators {
		c.process(node).kill()
	}
	c.sleep(down)
	c.kv.Bootstrap(disk())
	lift()
	for _, node := range c.coordinators {
		c.start(node)
	}
}

func emptyDisk() ledgertest.Disk { return ledgertest.Disk{} }

func (r *run) headOf(u *user) *wire.Head {
	r.heads.mu.Lock()
	defer r.heads.mu.Unlock()
	return r.heads.latest[u.crawlID()]
}

// steadyCrawl leaves one user, whose crawl saves a page twice a second for a minute.
func steadyCrawl(r *run) {
	timidCrawl(0, 400*ms)(r)
	u := r.users[0]
	u.site.pages, u.site.large = 150, -1
	u.site.crawlDelay, u.site.retryAfter = 0, 0
	u.spec.Scope.MaxDepth = nil
}

func TestAHolderGoesOnThroughRestartsAndRestores(t *testing.T) {
	t.Parallel()
	forWholeSeeds(t, seeds(t)/2, steadyCrawl, func(r *run, d *dice) {
		u := r.users[0]
		r.during("the coordinators restart, and are restored", func() {
			r.upkeep.SealBytes, r.upkeep.SealAge = 1<<30, time.Hour // A holder is loaded again if a seal is lost.
			r.upkeep.Grace = time.Minute
			r.restartCoordinators(0, r.kv.Disk)
			r.sleep(10 * second)
			token := r.headOf(u).Token
			for _, disk := range []func() ledgertest.Disk{r.kv.Disk, emptyDisk, r.kv.Disk, emptyDisk} {
				lift := r.impose(failBackup())
				r.sleep(d.between(3*second, 4*second))
				before := r.headOf(u).Position.Saved
				r.restartCoordinators(pick(d, 0, second, 5*second), disk)
				r.sleep(8 * second)
				lift()
				if head := r.headOf(u); head.Token != token || head.Position.Saved <= before {
					r.breach("the head had token %d and %d pages, and now has %d and %d", token, before, head.Token, head.Position.Saved)
				}
			}
		})
		r.awaitCrawls()
		if n := strings.Count(r.trace.String(), "brought the restored ledger up to date"); n != 2 {
			r.breach("two restores lacked commits, and the holder caught up %d times", n)
		}
		answered := map[string]bool{}
		for _, q := range r.web.requests() {
			if answered[q.url] && q.page >= 0 && u.site.kind(q.page) != busy {
				r.breach("%s was fetched again", q.url)
			}
			answered[q.url] = answered[q.url] || q.answered
		}
	})
}

// A restore brings back leases that had expired, and holders that had been replaced, although they never heard of that.
func TestPromisesHoldWhenRestoresUndoHandOvers(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	onlyWatch := func(r *run) {
		for _, u := range r.users {
			u.arrival, u.plan = 0, nil
			u.site.latency, u.spec.Limits.MaxSlots = max(u.site.latency, 500*ms), nil
		}
	}
	forSeeds(t, seeds(t)/2, onlyWatch, func(r *run, d *dice) {
		r.sleep(5 * second)
		for range 5 {
			r.during("a worker is replaced, and a restore undoes that", func() {
				defer r.impose(failBackup())()
				r.sleep(d.between(0, 2*second))
				victim := r.holderOf(pick(d, r.users...))
				if d.chance(0.3) {
					r.process(victim).drain()
					r.sleep(d.between(0, 2*second))
				}
				heal := r.impose(dropCalls(func(from, to, _ string) bool { return from == victim || to == victim }, true))
				r.sleep(d.between(0, 8*second))
				r.restartCoordinators(pick(d, 0, 0, second, 4*second), pick(d, emptyDisk, emptyDisk, r.kv.Disk))
				heal()
				r.sleep(d.between(0, 8*second))
				r.start(victim)
			})
		}
		r.sleep(time.Minute) // A worker that drains has left by then.
		for _, node := range r.workers {
			r.start(node)
		}
		r.awaitCrawls()
	})
}

func TestACrawlDelayRunsOutBetweenRestarts(t *testing.T) {
	t.Parallel()
	const delay = 20 * second
	slowSite := func(r *run) {
		steadyCrawl(r)
		r.users[0].site.pages, r.users[0].site.crawlDelay = 7, delay
	}
	forSeeds(t, seeds(t)/4, slowSite, func(r *run, d *dice) {
		r.during("the coordinators keep restarting", func() {
			for r.now() < 3*delay {
				r.sleep(d.between(5*second, 8*second))
				r.restartCoordinators(pick(d, 0, 4*second), r.kv.Disk)
			}
		})
		r.awaitCrawls()
		log := r.web.requests()
		for i := 1; i < len(log); i++ {
			if rest := log[i].start - log[i-1].end; rest > delay+7*second { // Its turn may come while they are down.
				r.breach("the site had a rest of %v", rest)
			}
		}
	})
}

// The coordinators are down for longer than a lease lasts, so the holder that lives must ask for its host again.
func TestAWorkerThatIsLostInARestartHoldsUpOnlyItsOwnCrawlAndThatBriefly(t *testing.T) {
	t.Parallel()
	const lostAt, down = 10 * second, 4 * second
	forWholeSeeds(t, 2, steadyCrawl, func(r *run, _ *dice) {
		r.sleep(lostAt)
		lost, within := r.holderOf(r.users[0]), timing.LeaseTTL+second
		if r.seed%2 == 0 {
			lost, within = r.workers[(slices.Index(r.workers, lost)+1)%len(r.workers)], second
		}
		r.during("the coordinators restart, and a worker is lost", func() {
			r.process(lost).kill()
			r.restartCoordinators(down, r.kv.Disk)
			for before := len(r.web.requests()); len(r.web.requests()) == before && r.now() < time.Minute; {
				r.sleep(10 * ms)
			}
			took := r.now() - lostAt - down
			if r.t.Logf("the next request came after %v", took); took > within {
				r.breach("the crawl made its next request %v after the restart", took)
			}
			r.start(lost)
		})
		r.awaitCrawls()
	})
}
