package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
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
	t.Parallel()
	const delay = 30 * second
	forSeeds(t, 2, timidCrawl(10*second, delay), func(r *run, d *dice) {
		r.during("the workers and then the coordinators restart while the store is away", func() {
			for _, node := range r.workers {
				r.process(node).kill()
			}
			r.sleep(20 * second) // The crawl is accepted, and has no holder.
			disk := r.kv.Disk()
			defer r.impose(failBackup())()
			for _, node := range r.workers {
				r.start(node)
			}
			r.sleep(5 * second)
			lift := r.impose(cutLedger(everyone))
			for _, node := range r.nodes() {
				r.process(node).kill()
			}
			r.sleep(timing.LeaseTTL)
			r.kv.Bootstrap(disk)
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
	t.Parallel()
	const arrival = 30 * second
	forSeeds(t, 4, timidCrawl(arrival, 5*second), func(r *run, d *dice) {
		r.sleep(5 * second)
		r.during("all workers but one restart while the store backs up nothing", func() {
			defer r.impose(failBackup())()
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
	long.AndWithRace(t)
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

// newsSites gives the sites embeds and quick answers, and most crawls short rests.
func newsSites(r *run) {
	for _, s := range r.web.sites {
		s.embeds, s.pages, s.latency, s.large = true, max(s.pages/2, 120), pick(r.dice, 10*ms, 20*ms, 150*ms), -1
	}
	for _, u := range r.users {
		p := &u.spec.Politeness
		p.Connections, p.DelayMS, p.EmbedDelayMS = pick(r.dice, 1, 1, 2), pick[int64](r.dice, 400, 1000), new(pick[int64](r.dice, 30, 30, 30, 400))
		u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages = nil, nil
	}
}

func TestShortRestsHoldThroughAStormOfFaults(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, seeds(t)/2, newsSites, func(r *run, d *dice) {
		r.storm(d, stormFaults())
		short, last := 0, map[string]time.Duration{}
		for _, request := range r.web.requests() {
			if request.start < last[request.host]+100*ms {
				short++
			}
			last[request.host] = request.end
		}
		if short == 0 {
			r.breach("no rest was short")
		}
	})
}

// The gate keeps only a minute of it.
func TestALongDelayHoldsThroughCrashesAndSuspensions(t *testing.T) {
	t.Parallel()
	const delay = 3 * time.Minute
	for name, strike := range map[string]struct {
		do    func(r *run, d *dice)
		costs time.Duration // beyond the delay
	}{
		"its holder crashes, twice": {func(r *run, d *dice) {
			for range 2 {
				r.crash(d, r.holderOf(r.users[0]))
				r.sleep(70 * second)
			}
		}, 90 * second},
		"it is suspended for a while": {func(r *run, _ *dice) { r.users[0].suspend(10 * second) }, 5 * second},
		"it is suspended for longer":  {func(r *run, _ *dice) { r.users[0].suspend(delay - 60*second) }, 25 * second},
	} {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, 1, timidCrawl(0, delay), func(r *run, d *dice) {
				r.sleep(75 * second)
				r.during(name, func() { strike.do(r, d) })
				r.awaitCrawls()
				if log := r.web.requests(); len(log) != 2 || log[1].start < log[0].end+delay || log[1].start > log[0].end+delay+strike.costs {
					r.breach("%d requests, from %v to %v", len(log), log[0].end, log[len(log)-1].start)
				}
			})
		})
	}
}
