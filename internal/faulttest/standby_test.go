package faulttest

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// oneLargeCrawl makes about seven requests a second for over three minutes.
func oneLargeCrawl(r *run) {
	r.users = r.users[:1]
	u := r.users[0]
	u.site, u.plan, u.arrival = r.web.sites[0], nil, 0
	u.site.pages, u.site.hosts, u.site.latency, u.site.crawlDelay, u.site.retryAfter, u.site.large = 1500, 8, 400*ms, 0, 0, -1
	u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = []string{u.site.url(0)}, new(u.site.pages), nil, new(3)
	u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 0
}

// restartWorkers gives them other memory, and four slots each.
func (r *run) restartWorkers(memoryBytes int64) {
	r.during("the workers restart", func() {
		r.slots, r.memoryBytes = 4, memoryBytes
		for _, node := range r.workers {
			r.process(node).kill()
			r.start(node)
		}
	})
}

// awaitSpill returns when the crawl has begun to fetch URLs that lay in the store.
func (r *run) awaitSpill(u *user) {
	r.restartWorkers(3 << 20)
	r.sleep(80 * second)
	r.heads.mu.Lock()
	defer r.heads.mu.Unlock()
	if head := r.heads.latest[u.crawlID()]; head.GetPosition().GetFrontierBytes() == 0 || head.Standby == "" {
		r.breach("the crawl has not spilled, or has no standby: %v", head)
	}
}

// standstill is the longest time, from then until now, in which the first crawl had no request open.
func (r *run) standstill(from time.Duration) (longest time.Duration) {
	for _, q := range append(r.web.requests(), request{site: r.users[0].site, start: r.now()}) {
		if q.site == r.users[0].site {
			longest, from = max(longest, q.start-from), max(from, q.end)
		}
	}
	return longest
}

func (r *run) judgeStandstill(from, most time.Duration) {
	longest := r.standstill(from)
	if r.t.Logf("the crawl stood still for %v", longest); longest > most {
		r.breach("the crawl stood still for %v", longest)
	}
}

func storeOutage(d *dice) condition {
	slow := condition{store: func(_ string, _ storetest.Op, f *storetest.Fault) { f.Delay = 4 * second }}
	return pick(d, stallStore(everyone), failStore(everyone), slow)
}

func TestACrawlThatRestsGetsAStandby(t *testing.T) {
	t.Parallel()
	resting := func(r *run) {
		oneLargeCrawl(r)
		u := r.users[0]
		u.site.pages, u.site.hosts, u.spec.Politeness.DelayMS = 3, 1, 30_000
	}
	forWholeSeeds(t, seeds(t)/4, resting, func(r *run, _ *dice) {
		r.sleep(25 * second)
		r.heads.mu.Lock()
		if head := r.heads.latest[r.users[0].crawlID()]; head.GetStandby() == "" {
			r.breach("the crawl has no standby: %v", head)
		}
		r.heads.mu.Unlock()
		r.awaitCrawls()
	})
}

func TestACrawlFetchesOnThoughItLosesTwoHoldersWhileTheStoreIsAway(t *testing.T) {
	t.Parallel()
	forWholeSeeds(t, seeds(t)/4, oneLargeCrawl, func(r *run, d *dice) {
		r.awaitSpill(r.users[0])
		r.during("the store is away, and holders are lost", func() {
			defer r.impose(storeOutage(d))()
			from := r.now()
			for range 2 {
				r.sleep(d.between(0, 2*second))
				lost := r.holderOf(r.users[0])
				r.process(lost).kill()
				defer r.start(lost)
				r.sleep(8 * second)
			}
			r.judgeStandstill(from, timing.LeaseTTL+2*second)
		})
		r.awaitCrawls()
	})
}

func TestACrawlFetchesOnThoughItsHolderAndStandbyLoseTheirLeasesWhileTheStoreIsAway(t *testing.T) {
	t.Parallel()
	forWholeSeeds(t, seeds(t)/4, oneLargeCrawl, func(r *run, d *dice) {
		r.awaitSpill(r.users[0])
		r.during("the store is away, and both are cut from the coordinators", func() {
			defer r.impose(storeOutage(d))()
			r.sleep(second)
			r.heads.mu.Lock()
			both := r.heads.latest[r.users[0].crawlID()].Copies
			r.heads.mu.Unlock()
			from := r.now()
			r.endure(12*second, dropCalls(func(from, to, _ string) bool { return slices.Contains(both, from+nodePort) && !isWorker(to) }, true))
			r.judgeStandstill(from, timing.LeaseTTL+2*second)
		})
		r.awaitCrawls()
	})
}

// Its max_slots keep it from ever making up for that.
func TestACrawlFetchesOnThoughItsHolderAndStandbyDieWhileTheStoreIsAway(t *testing.T) {
	t.Parallel()
	long.Only(t)
	forWholeSeeds(t, 1, oneLargeCrawl, func(r *run, _ *dice) {
		r.awaitSpill(r.users[0])
		r.during("the store is away, and both die", func() {
			defer r.impose(failStore(everyone))()
			r.heads.mu.Lock()
			both := r.heads.latest[r.users[0].crawlID()].Copies
			r.heads.mu.Unlock()
			for _, address := range both {
				r.process(nodeOf(address)).kill()
				defer r.start(nodeOf(address))
			}
			from := r.now()
			r.sleep(12 * second)
			var breach error
			if still := r.standstill(from); still > timing.LeaseTTL+2*second {
				breach = fmt.Errorf("the crawl stood still for %v", still)
			}
			knownbug.Shows(t, "713", breach)
		})
		r.awaitCrawls()
	})
}

func TestAStandbyGivesACrawlUpIfItIsCutFromTheStoreButNotForOneLongUpload(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forWholeSeeds(t, 2, oneLargeCrawl, func(r *run, _ *dice) {
		u, cut := r.users[0], r.seed%2 == 0
		r.awaitSpill(u)
		r.during("the holder is lost, and the next one's upload hangs", func() {
			r.heads.mu.Lock()
			standby := nodeOf(r.heads.latest[u.crawlID()].Copies[1])
			r.heads.mu.Unlock()
			var struck atomic.Bool
			defer r.impose(condition{store: func(node string, op storetest.Op, f *storetest.Fault) {
				if node == standby && op == storetest.Put && r.holderOf(u) == node && (cut || !struck.Swap(true)) {
					f.Delay = 20 * second
				}
			}})()
			lost := r.holderOf(u)
			r.process(lost).kill()
			r.sleep(timing.LeaseTTL + 5*second)
			if stays := r.holderOf(u) == standby; stays == cut {
				r.breach("the crawl is on %s, and its standby was %s", r.holderOf(u), standby)
			}
			r.start(lost)
		})
		r.awaitCrawls()
	})
}

func TestACrawlLeavesAHolderThatReachesNoSiteWhileTheStoreIsAway(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	twoCrawls := func(r *run) {
		other := r.users[1]
		oneLargeCrawl(r)
		other.site, other.plan, other.arrival = r.web.sites[1], nil, 75*second // Such small workers have no room to copy two long logs.
		other.site.pages, other.site.hosts, other.site.latency, other.site.crawlDelay, other.site.retryAfter, other.site.large = 500, 1, 500*ms, 0, 0, -1
		other.spec, other.site.neverBusy = r.users[0].spec, true
		other.spec.Seeds = []string{other.site.url(0)}
		r.users = append(r.users, other)
	}
	forWholeSeeds(t, seeds(t)/4, twoCrawls, func(r *run, d *dice) {
		r.awaitSpill(r.users[0])
		// Only an answer to another worker shows that the fault is the holder's.
		for r.holderOf(r.users[0]) == r.holderOf(r.users[1]) {
			r.users[1].suspend(second)
			r.sleep(2 * second)
		}
		r.during("the store is away, and the holder reaches no site", func() {
			defer r.impose(storeOutage(d))()
			r.sleep(d.between(0, 2*second))
			from := r.now()
			r.endure(15*second, refuseSites(r.holderOf(r.users[0])))
			r.judgeStandstill(from, timing.BarAfter-2*second)
		})
		r.awaitCrawls()
	})
}

// A worker sends a slow store a pack only every few seconds, and a crawl that has wound down must not wait for that.
func TestAHandOverWaitsOnlyForItsOwnUploadsToASlowStore(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	const upload = second
	forWholeSeeds(t, 1, oneLargeCrawl, func(r *run, d *dice) {
		r.upkeep.Grace = time.Minute // Otherwise the collector overtakes a pack that is held back.
		r.during("the coordinators restart with that policy", func() { r.crash(d, r.coordinators...) })
		r.awaitSpill(r.users[0])
		r.during("uploads are slow, and one holder after another drains", func() {
			defer r.impose(condition{store: func(node string, op storetest.Op, f *storetest.Fault) {
				if op == storetest.Put && isWorker(node) {
					f.Delay = upload
				}
			}})()
			from := r.now()
			for range 4 {
				r.sleep(d.between(15*second, 20*second))
				p := r.process(r.holderOf(r.users[0]))
				p.drain()
				<-p.done
				r.start(p.node)
			}
			r.sleep(2 * second)
			r.judgeStandstill(from, 3*upload+500*ms)
		})
		r.awaitCrawls()
	})
}

func TestACrawlFetchesOnWhileItsHolderDrainsAndUploadsHang(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forWholeSeeds(t, max(2, seeds(t)/4), oneLargeCrawl, func(r *run, d *dice) {
		r.upkeep.Grace = time.Minute // Otherwise the collector overtakes a commit that hangs.
		r.during("the coordinators restart with that policy", func() { r.crash(d, r.coordinators...) })
		r.awaitSpill(r.users[0])
		outlastsDrain, from := r.seed%2 == 0, r.now()
		r.during("uploads hang or fail, and the holder drains", func() {
			until, fails := from+map[bool]time.Duration{true: 25 * second, false: 7 * second}[outlastsDrain], d.chance(0.5)
			defer r.impose(condition{store: func(_ string, op storetest.Op, f *storetest.Fault) {
				if left := until - r.now(); op == storetest.Put && left > 0 && fails {
					f.Err = storetest.ErrInjected
				} else if op == storetest.Put && left > 0 {
					f.Delay = left
				}
			}})()
			r.sleep(d.between(0, second))
			p := r.process(r.holderOf(r.users[0]))
			p.drain()
			<-p.done
			r.start(p.node)
			r.sleep(until + 5*second - r.now())
			r.judgeStandstill(from, 2*second)
		})
		answered := map[string]bool{}
		for _, q := range r.web.requests() {
			if q.start > from-10*second && q.page >= 0 && q.answered && !q.refused && !q.head {
				if answered[q.url] && !outlastsDrain {
					r.breach("%s was fetched again", q.url)
				}
				answered[q.url] = true
			}
		}
		r.awaitCrawls()
	})
}

func TestAGiantKeepsItsBorrowersThroughALongOutageOfTheStore(t *testing.T) {
	t.Parallel()
	giant := func(r *run) {
		oneLargeCrawl(r)
		u := r.users[0]
		u.site.latency, u.spec.Limits.MaxSlots, u.spec.Politeness.Connections = second, nil, 4
	}
	forSeeds(t, 1, giant, func(r *run, d *dice) {
		r.restartWorkers(64 << 20)
		r.sleep(30 * second)
		from := r.now()
		r.during("the store is away", func() { r.endure(30*second, pick(d, stallStore(everyone), failStore(everyone))) })
		var open time.Duration
		for _, q := range r.web.requests() {
			open += max(0, min(q.end, from+28*second)-max(q.start, from+18*second))
		}
		if slots, all := open.Seconds()/10, r.slots*len(r.workers); slots < 0.7*float64(all) {
			r.breach("late in the outage it had %.1f slots of %d", slots, all)
		}
		r.awaitCrawls()
	})
}

// The other storms' crawls are mostly too short for a standby, or their workers too small.
func TestPromisesHoldWhenStandbysTakeOver(t *testing.T) {
	t.Parallel()
	lengthen := func(r *run) {
		for _, s := range r.web.sites {
			s.pages, s.hosts, s.latency = 200, 5, 500*ms
			if s.large >= 0 {
				s.large = s.pages - 1
			}
		}
		for _, u := range r.users {
			u.spec.Seeds, u.spec.Scope.MaxDepth, u.arrival = []string{u.site.url(0)}, new(u.site.pages), u.arrival/8
		}
	}
	inOutage := func(strike func(*cluster, *dice)) func(*cluster, *dice) {
		return func(c *cluster, d *dice) {
			defer c.impose(storeOutage(d))()
			c.sleep(d.between(0, 2*second))
			strike(c, d)
			c.sleep(d.between(0, 8*second))
		}
	}
	ownFaults := []fault{
		{"a worker crashes while the store is away", inOutage(crashWorker)},
		{"a worker drains while the store is away", inOutage(drainWorker)},
		{"copies are lost, or land late", func(c *cluster, d *dice) {
			c.endure(d.between(0, 20*second), condition{call: func(_, _, method string, f *rpctest.Fault) {
				if method == rpc.Lender_Copy_FullMethodName && d.chance(0.4) {
					f.Late, f.Delay, f.DropRequest = true, d.between(0, 8*second), d.chance(0.3)
				}
			}})
		}},
	}
	forSeeds(t, seeds(t)/4, lengthen, func(r *run, d *dice) {
		r.restartWorkers(pick[int64](d, 400<<10, 64<<20))
		r.sleep(20 * second)
		menu := slices.Clone(ownFaults)
		for range pick(d, 1, 3, 8) {
			menu = append(menu, pick(d, stormFaults()...))
		}
		r.storm(d, menu)
		r.t.Logf("%d takeovers made no read", strings.Count(r.trace.String(), " reads=0 "))
	})
}
