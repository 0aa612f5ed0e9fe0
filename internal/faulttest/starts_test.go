package faulttest

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// Some of the crawls are placed on the dead worker, and the new gate never hears from it.
func TestCrawlsStartInTimeWhenAWorkerIsLostWithTheLeader(t *testing.T) {
	t.Parallel()
	const lostAt, election, startWithin = 10 * second, 700 * ms, 2 * second
	arriveMeanwhile := func(r *run) {
		r.users = r.users[:4]
		for i, u := range r.users {
			u.site, u.plan, u.arrival = r.web.sites[i], nil, lostAt+r.dice.between(ms, second)
			u.site.pages, u.site.latency = min(u.site.pages, 20), 20*ms
			u.spec.Seeds = []string{u.site.url(0)}
		}
	}
	forSeeds(t, seeds(t)/4, arriveMeanwhile, func(r *run, d *dice) {
		r.sleep(lostAt)
		r.during("a worker is lost with the leader", func() {
			r.process(pick(d, r.workers...)).kill()
			r.lead()
			r.endure(election, cutLedger(everyone))
			r.lead("c1")
		})
		r.awaitCrawls()
		r.judgeStarts(startWithin)
	})
}

func TestCrawlsStartInTimeOnWorkersThatReachOnlyTheOtherCoordinators(t *testing.T) {
	t.Parallel()
	const cutAt, cutFor, startWithin = 10 * second, 8 * second, 2 * second
	arriveMeanwhile := func(r *run) {
		r.users = r.users[:4]
		for i, u := range r.users {
			u.site, u.plan, u.arrival = r.web.sites[i], nil, cutAt+r.dice.between(ms, 3*second)
			u.site.pages, u.site.latency = min(u.site.pages, 20), 20*ms
			u.spec.Seeds = []string{u.site.url(0)}
		}
	}
	forSeeds(t, seeds(t)/4, arriveMeanwhile, func(r *run, d *dice) {
		r.sleep(cutAt)
		r.during("no worker reaches the leader", func() {
			leader := r.leading()[0]
			r.endure(cutFor, dropCalls(func(from, to, _ string) bool { return isWorker(from) && to == leader }, d.chance(0.5)))
		})
		r.awaitCrawls()
		r.judgeStarts(startWithin)
	})
}

func (r *run) judgeStarts(startWithin time.Duration) {
	log := r.web.requests()
	for _, u := range r.users {
		if i := slices.IndexFunc(log, func(q request) bool { return q.site == u.site }); i < 0 {
			r.breach("%s's crawl made no request", u.name)
		} else if start := log[i].start - u.arrival; start > startWithin {
			r.breach("%s's crawl, submitted at %v, started after %v", u.name, u.arrival, start)
		}
	}
}

// arriveAt leaves n users with small sites of their own. The first comes at once, so that the cluster has seen a site answer.
func arriveAt(n int, from, to time.Duration) func(*run) {
	return func(r *run) {
		r.users = r.users[:n]
		for i, u := range r.users {
			u.site, u.plan, u.arrival = r.web.sites[i], nil, r.dice.between(from, to)*time.Duration(min(i, 1))
			u.site.pages, u.site.latency = min(u.site.pages, 3), 20*ms
			u.spec.Seeds = []string{u.site.url(0)}
		}
	}
}

// blindNextHolder cuts whichever worker next goes to a site off from the web, until the crawls have ended.
func (r *run) blindNextHolder(cut route) {
	var victim atomic.Value
	r.during("the holder reaches no site", func() {
		defer r.impose(condition{route: func(node string) route {
			if victim.CompareAndSwap(nil, node) || victim.Load() == node {
				return cut
			}
			return open
		}})()
		r.awaitCrawls()
	})
	r.awaitReadmission()
}

func TestCrawlsStartInTimeBesideAWorkerWhoseConnectionsAreRefused(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, arriveAt(2, 11*second, 12*second), func(r *run, _ *dice) {
		r.sleep(10 * second)
		r.blindNextHolder(refusing)
		r.judgeStarts(2 * second)
	})
}

// Its packets vanish, so nothing fails until a connection times out after 10 s.
func TestCrawlsStartInTimeBesideAWorkerThatReachesNoSite(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, arriveAt(2, 11*second, 12*second), func(r *run, _ *dice) {
		r.sleep(10 * second)
		r.blindNextHolder(dropping)
		r.judgeStarts(2 * second)
	})
}

func TestCrawlsStartInTimeWhileCoordinatorsBootstrapWithASlowStore(t *testing.T) {
	t.Parallel()
	bootstrapWithSlowStore(t, 500*ms, func(r *run) { r.judgeStarts(2 * second) })
}

func TestCrawlsStartInTimeWhileCoordinatorsBootstrapWithAVerySlowStore(t *testing.T) {
	t.Parallel()
	bootstrapWithSlowStore(t, 1500*ms, func(r *run) {
		var breach error
		log, u := r.web.requests(), r.users[1]
		if start := log[slices.IndexFunc(log, func(q request) bool { return q.site == u.site })].start - u.arrival; start > 2*second {
			breach = fmt.Errorf("a crawl started after %v", start)
		}
		knownbug.Shows(t, "713", breach)
	})
}

// bootstrapWithSlowStore has a crawl arrive as the coordinators restart. Opening an epoch takes several calls to the store, one after another.
func bootstrapWithSlowStore(t *testing.T, delay time.Duration, judge func(*run)) {
	forSeeds(t, 1, arriveAt(2, 10*second+ms, 10*second+100*ms), func(r *run, _ *dice) {
		r.sleep(10 * second)
		r.during("the coordinators restart while the store is slow", func() {
			defer r.impose(condition{store: func(_ string, _ storetest.Op, f *storetest.Fault) { f.Delay = delay }})()
			for _, node := range r.coordinators {
				r.process(node).kill()
			}
			r.kv.Bootstrap(r.kv.Disk())
			for _, node := range r.coordinators {
				r.start(node)
			}
			r.awaitCrawls()
		})
		judge(r)
	})
}

// Each call needs several requests, by which its gateway proves to be the cluster's, and so most tries fail.
func TestCrawlsStartInTimeWhileCoordinatorsBootstrapWithAStoreThatFailsAThirdOfRequests(t *testing.T) {
	t.Parallel()
	const restartAt = 60 * second
	fails := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Amz-Request-Id", "1")
		w.WriteHeader(http.StatusInternalServerError)
	})
	arrive := func(r *run) {
		arriveAt(1, 0, ms)(r)
		r.users[0].arrival = restartAt + ms
	}
	forSeeds(t, 1, arrive, func(r *run, d *dice) {
		r.useGateways(d, 2)
		r.sleep(restartAt - r.now())
		r.during("the coordinators restart while the store fails some of their requests", func() {
			defer r.impose(condition{impostor: func(node string, _ int) http.Handler {
				if !isWorker(node) && d.below(3) == 0 {
					return fails
				}
				return nil
			}})()
			for _, node := range r.coordinators {
				r.process(node).kill()
			}
			r.kv.Bootstrap(r.kv.Disk())
			for _, node := range r.coordinators {
				r.start(node)
			}
			r.sleep(14 * second)
		})
		r.awaitCrawls()
		r.judgeStarts(2 * second)
	})
}

func TestCrawlsStartInTimeWhenAWorkerIsLostWhileCoordinatorsRestart(t *testing.T) {
	t.Parallel()
	forSeeds(t, 1, arriveAt(2, 10*second+ms, 10*second+100*ms), func(r *run, _ *dice) {
		r.sleep(10 * second)
		r.during("the coordinators restart, and a worker is lost", func() {
			for _, node := range append(slices.Clone(r.coordinators), r.workers[0]) {
				r.process(node).kill()
			}
			r.kv.Bootstrap(r.kv.Disk())
			for _, node := range r.coordinators {
				r.start(node)
			}
			r.awaitCrawls()
			r.start(r.workers[0])
		})
		r.judgeStarts(2 * second)
	})
}

func TestAnOrphanResumesInTimeThoughItsNextHolderIsCutFromTheStore(t *testing.T) {
	t.Parallel()
	const lostAt, resumeWithin = 10 * second, timing.LeaseTTL + 5*second
	oneSteadyCrawl := func(r *run) {
		r.users = r.users[:1]
		u := r.users[0]
		u.site, u.plan, u.arrival = r.web.sites[0], nil, 0
		u.site.pages, u.site.hosts, u.site.latency, u.site.crawlDelay, u.site.retryAfter, u.site.large = 200, 1, 200*ms, 0, 0, -1
		u.spec.Seeds, u.spec.Limits.MaxPages = []string{u.site.url(0)}, nil
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 0
	}
	forSeeds(t, 1, oneSteadyCrawl, func(r *run, _ *dice) {
		r.sleep(lostAt)
		r.during("a holder is lost, and the next is cut from the store", func() {
			lost := r.holderOf(r.users[0])
			r.process(lost).kill()
			var victim atomic.Value
			defer r.impose(failStore(func(node string) bool {
				if node != lost && node == r.holderOf(r.users[0]) {
					victim.CompareAndSwap(nil, node)
				}
				return victim.Load() == node
			}))()
			r.awaitCrawls()
			r.start(lost)
		})
		log := r.web.requests()
		took := log[slices.IndexFunc(log, func(q request) bool { return q.start > lostAt+second })].start - lostAt
		if r.t.Logf("it resumed after %v", took); took > resumeWithin {
			r.breach("the crawl resumed after %v", took)
		}
	})
}
