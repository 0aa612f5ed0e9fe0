package faulttest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// A route is what becomes of a worker's connections to sites, old and new.
type route int

const (
	open route = iota
	refusing
	dropping
)

func (c *cluster) routeFrom(node string) (worst route) {
	for _, cond := range c.weather.current() {
		if cond.route != nil {
			worst = max(worst, cond.route(node))
		}
	}
	return worst
}

func cutWeb(d *dice, strikes func(node string) bool) condition {
	cut := pick(d, refusing, dropping)
	return condition{route: func(node string) route {
		if strikes(node) {
			return cut
		}
		return open
	}}
}

// bars returns how often a worker has lost its partitions.
func (r *run) bars() int { return strings.Count(r.trace.String(), "taking the partitions") }

// awaitReadmission allows for a cluster that is idle, where a worker probes once a minute.
func (r *run) awaitReadmission() {
	r.sleep(70 * second)
	cluster, _ := insist(r.cluster, func(ctx context.Context, b *server.Server) (api.Cluster, error) {
		return b.Admin.Cluster(ctx, ledger.Latest)
	})
	if slices.ContainsFunc(cluster.Workers, func(w api.Worker) bool { return w.WebFailing || w.StoreFailing }) {
		r.breach("a worker is still out of work, although its route is back: %+v", cluster.Workers)
	}
}

// The victim holds some crawls and borrows from the giant.
func TestCrawlsLoseNothingToAWorkerThatReachesNoSite(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, seeds(t)/2, nil, func(r *run, d *dice) {
		r.sleep(pick(d, 0, d.between(0, 30*second)))
		r.during("a worker reaches no site", func() {
			defer r.impose(cutWeb(d, only(pick(d, r.workers...))))()
			r.sleep(d.between(0, 40*second))
			pick(d, crashWorker, changeLeader, drainWorker)(r.cluster, d)
			r.awaitCrawls()
		})
		r.awaitReadmission()
	})
}

// No other worker has made a request, so nothing shows at first that the site is well.
func TestOnlyCrawlLeavesAHolderThatReachesNoSite(t *testing.T) {
	t.Parallel()
	oneSmallCrawl := func(r *run) {
		u := r.users[1]
		u.site.hosts, u.arrival, u.plan = 1, 3*second, nil
		u.spec.Seeds, u.spec.Politeness.Connections = []string{u.site.url(0)}, 1
		r.users = []*user{u}
	}
	forSeeds(t, seeds(t)/4, oneSmallCrawl, func(r *run, d *dice) {
		r.sleep(pick(d, 0, 5*second))
		var victim atomic.Value // whoever next goes to the site
		r.during("the holder reaches no site", func() {
			defer r.impose(cutWeb(d, func(node string) bool { return victim.CompareAndSwap(nil, node) || victim.Load() == node }))()
			r.awaitCrawls()
		})
		r.awaitReadmission()
	})
}

// The borrowers' answers show that the host is well, so the holder's failures look like the pages' own.
func TestBorrowersDoNotMakeACutOffHolderBlameThePages(t *testing.T) {
	t.Parallel()
	oneWideHost := func(r *run) {
		u := r.users[0]
		u.site.hosts, u.site.pages, u.plan = 1, 400, nil
		u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots, u.spec.Politeness.Connections = nil, nil, 16
		r.users = r.users[:1]
	}
	forSeeds(t, seeds(t)/4, oneWideHost, func(r *run, d *dice) {
		r.sleep(d.between(4*second, 8*second))
		partitions, _ := insist(r.cluster, func(ctx context.Context, b *server.Server) ([]api.Partition, error) {
			return b.Crawls.Partitions(ctx, r.users[0].caller(), r.users[0].id)
		})
		r.during("the holder reaches no site", func() {
			defer r.impose(cutWeb(d, only(*partitions[0].Worker)))()
			r.awaitCrawls()
		})
	})
}

// Some crawls arrive during the outage, and their seeds have never answered. The outage waits until
// a site has answered, since before that it is the same as dead seeds.
func TestNothingFailsWhileNoWorkerReachesAnySite(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, seeds(t)/4, nil, func(r *run, d *dice) {
		r.sleep(d.between(5*second, 30*second))
		for !slices.ContainsFunc(r.web.requests(), func(asked request) bool { return asked.answered }) {
			r.sleep(second)
		}
		r.during("no worker reaches any site", func() {
			defer r.impose(cutWeb(d, everyone))()
			r.sleep(2 * time.Minute)
			early := r.bars()
			r.sleep(8 * time.Minute)
			if all := r.bars(); all > early {
				r.breach("workers lost their partitions %d times after the outage's first two minutes", all-early)
			}
		})
		r.awaitCrawls()
	})
}

// The workers that were once answered are gone, and with them what they knew.
func TestNothingFailsIfWorkersRestartWhileNoSiteIsReached(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	lastingGiant := func(r *run) {
		u := r.users[0]
		u.plan, u.site.latency, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = nil, second, nil, nil
	}
	forSeeds(t, seeds(t)/4, lastingGiant, func(r *run, d *dice) {
		r.sleep(d.between(8*second, 15*second))
		r.during("no worker reaches any site", func() {
			defer r.impose(cutWeb(d, everyone))()
			if r.seed%2 == 0 {
				r.crash(d, r.nodes()...)
			}
			for range 20 {
				r.sleep(d.between(0, 20*second))
				crashWorker(r.cluster, d)
			}
			r.sleep(3 * time.Minute)
		})
		r.awaitCrawls()
	})
}

// submitDead starts a crawl of hosts that refuse connections, which the users' judge knows nothing of.
func (r *run) submitDead(d *dice, index, hosts int) *user {
	u := newUser(r.cluster, d, 100+index)
	u.spec = crawl.DefaultSpec()
	u.plan = nil
	for i := range hosts {
		u.spec.Seeds = append(u.spec.Seeds, fmt.Sprintf("http://dead.%d-%d.test/", index, i))
	}
	r.tasks.Go(u.run)
	return u
}

func TestCrawlOfADeadSeedEndsOnAnIdleCluster(t *testing.T) {
	t.Parallel()
	// The cluster is new, or has had one crawl.
	atMostOneCrawl := func(r *run) { r.users = r.users[1 : 1+r.seed%2] }
	forSeeds(t, seeds(t)/4, atMostOneCrawl, func(r *run, d *dice) {
		r.awaitCrawls()
		r.sleep(3 * second)
		u := r.submitDead(d, 0, pick(d, 1, 3))
		if r.sleep(135 * second); !u.hasEnded() {
			r.breach("the crawl of a dead seed is still running")
		}
	})
}

func TestDeadHostsMakeNoWorkerLookCutOff(t *testing.T) {
	t.Parallel()
	oneSlowNeighbour := func(r *run) {
		u := r.users[1]
		u.site.hosts, u.arrival, u.plan = 1, 0, nil
		u.spec.Seeds, u.spec.Limits.MaxPages = []string{u.site.url(0)}, new(int64(10))
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 30_000
		r.users = []*user{u}
	}
	forSeeds(t, seeds(t)/4, oneSlowNeighbour, func(r *run, d *dice) {
		r.sleep(5 * second)
		for i := range 8 {
			r.submitDead(d, i, pick(d, 1, 20))
		}
		r.awaitCrawls()
		if barred := r.bars(); barred > 0 {
			r.breach("healthy workers lost their partitions %d times", barred)
		}
	})
}

func TestPromisesHoldWhenRoutesFailInAStorm(t *testing.T) {
	t.Parallel()
	cut := func(name string, victims func(*cluster, *dice) func(string) bool) fault {
		return fault{name, func(c *cluster, d *dice) {
			c.endure(pick(d, second, 5*second, 15*second, 40*second), cutWeb(d, victims(c, d)))
		}}
	}
	one := cut("a worker reaches no site", func(c *cluster, d *dice) func(string) bool { return only(pick(d, c.workers...)) })
	all := cut("no worker reaches any site", func(*cluster, *dice) func(string) bool { return everyone })
	forSeeds(t, seeds(t)/4, nil, func(r *run, d *dice) {
		faults := stormFaults()
		r.storm(d, []fault{one, one, all, pick(d, faults...), pick(d, faults...), faults[0]})
	})
}
