package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// timidCrawl leaves one user, who wants one page, and rests for so long.
func timidCrawl(arrival, delay time.Duration) func(*run) {
	return func(r *run) {
		r.users = r.users[:1]
		u := r.users[0]
		u.plan, u.arrival, u.site.pages, u.site.hosts, u.site.latency = nil, arrival, 1, 1, 20*ms
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS, u.spec.Limits.MaxPages = 1, delay.Milliseconds(), nil
	}
}

// The old disks are as new as the store, so they pass for good ones. But they lack the lease of every worker.
func TestARestHoldsWhenOldDisksLackTheLeaseThatMadeIt(t *testing.T) {
	const delay = 30 * second
	forSeeds(t, 2, timidCrawl(10*second, delay), func(r *run, d *dice) {
		r.during("the workers and then the coordinators restart while the store is away", func() {
			for _, node := range r.workers {
				r.process(node).kill()
			}
			r.sleep(20 * second) // The crawl is accepted, and has no holder.
			disk := r.kv.Disk()
			defer r.impose(failWitness())()
			for _, node := range r.workers {
				r.start(node)
			}
			r.sleep(5 * second)
			lift := r.impose(cutLedger(everyone))
			for _, node := range r.nodes() {
				r.process(node).kill()
			}
			r.sleep(timing.LeaseTTL)
			r.kv.Convene(disk)
			lift()
			for _, node := range r.nodes() {
				r.start(node)
			}
			r.awaitCrawls()
		})
		log := r.web.requests()
		for i := 1; i < len(log); i++ {
			if rest := log[i].start - log[i-1].end; rest < delay {
				r.breach("the site had a rest of %v", rest)
			}
		}
	})
}

func TestTimidCrawlsStartInTimeBesideWorkersThatJoinedWhileTheStoreIsAway(t *testing.T) {
	const arrival = 30 * second
	forSeeds(t, 4, timidCrawl(arrival, 5*second), func(r *run, d *dice) {
		r.sleep(5 * second)
		r.during("all workers but one restart while the store witnesses nothing", func() {
			defer r.impose(failWitness())()
			r.crash(d, slices.Clone(r.workers[1:])...)
			r.sleep(arrival + 5*second - r.now())
		})
		r.awaitCrawls()
		r.judgeStarts(2 * second)
	})
}

// The gate that hears of the change is not the one that heard of the delay, or it hears from another holder.
func TestIgnoringRobotsLiftsACrawlDelayThroughFaults(t *testing.T) {
	t.Parallel()
	const delay = time.Minute
	fivePages := func(r *run) {
		timidCrawl(0, 0)(r)
		r.users[0].site.pages, r.users[0].site.crawlDelay = 5, delay
	}
	for name, strike := range map[string]func(r *run, d *dice, ignore func()){
		"after the leader has changed": func(r *run, _ *dice, ignore func()) {
			r.lead("c1")
			r.sleep(5 * second)
			ignore()
		},
		"while the leader changes": func(r *run, _ *dice, ignore func()) {
			defer r.impose(dropCalls(func(_, _, method string) bool { return method == rpc.Leader_Gate_FullMethodName }, true))()
			ignore()
			r.lead("c1")
			r.sleep(second)
		},
		"after the holder has crashed": func(r *run, d *dice, ignore func()) {
			r.crash(d, r.holderOf(r.users[0]))
			r.sleep(5 * second)
			ignore()
		},
	} {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, 2, fivePages, func(r *run, d *dice) {
				u := r.users[0]
				r.sleep(10 * second)
				r.during(name, func() {
					strike(r, d, func() { u.patch(func(s *crawl.Spec) { s.Politeness.Robots = crawl.RobotsIgnore }) })
				})
				r.awaitCrawls()
				if log := r.web.requests(); log[len(log)-1].start > delay {
					r.breach("the last page was asked for at %v", log[len(log)-1].start)
				}
				u.site.crawlDelay = 0 // for the judge, which takes every crawl to obey
			})
		})
	}
}
