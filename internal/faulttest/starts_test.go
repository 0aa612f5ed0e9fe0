package faulttest

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// Some of the crawls are placed on the dead worker, and the new gate never hears from it.
func TestCrawlsStartInTimeWhenAWorkerIsLostWithTheLeader(t *testing.T) {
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

// It takes 2 s to doubt the way to the web, and 10 s before the leader takes the worker's crawls.
func TestCrawlsStartInTimeBesideAWorkerThatReachesNoSite(t *testing.T) {
	const cutAt, startWithin = 10 * second, 2 * second
	arriveMeanwhile := func(r *run) {
		r.users = r.users[:2]
		for i, u := range r.users {
			u.site, u.plan, u.arrival = r.web.sites[i], nil, time.Duration(i)*(cutAt+second)
			u.site.pages, u.site.latency = min(u.site.pages, 3), 20*ms
			u.spec.Seeds = []string{u.site.url(0)}
		}
	}
	var breach atomic.Pointer[error]
	t.Cleanup(func() { knownbug.MayShow(t, "P2", *cmp.Or(breach.Load(), new(error))) })
	forSeeds(t, 1, arriveMeanwhile, func(r *run, d *dice) {
		r.sleep(cutAt)
		var victim atomic.Value // whoever next goes to a site
		r.during("the holder reaches no site", func() {
			defer r.impose(cutWeb(d, func(node string) bool { return victim.CompareAndSwap(nil, node) || victim.Load() == node }))()
			r.awaitCrawls()
		})
		r.awaitReadmission()
		u, log := r.users[1], r.web.requests()
		if i := slices.IndexFunc(log, func(q request) bool { return q.site == u.site }); i >= 0 && log[i].start-u.arrival > startWithin {
			breach.Store(new(fmt.Errorf("the crawl started after %v", log[i].start-u.arrival)))
		}
	})
}
