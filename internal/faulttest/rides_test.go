package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/server/crawls"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// turnAway has the coordinators refuse all calls of workers, as a firewall might. Jurors then vouch although the ledger works.
func turnAway() condition {
	return condition{call: func(from, to, _ string, f *rpctest.Fault) {
		f.Refuse = f.Refuse || isWorker(from) && !isWorker(to)
	}}
}

// oneRoomyCrawl is oneBusyCrawl on workers that have the memory to go on for a while without commits.
func oneRoomyCrawl(pages int, latency time.Duration) func(*run) {
	return func(r *run) {
		oneBusyCrawl(pages, latency)(r)
		r.memoryBytes = 64 << 20
		for _, node := range r.workers {
			r.process(node).kill()
			r.start(node)
		}
	}
}

// longestPause returns the longest part of an interval in which no request began.
func (r *run) longestPause(from, to time.Duration) (longest time.Duration) {
	for _, q := range r.web.requests() {
		if from < q.start && q.start < to {
			longest, from = max(longest, q.start-from), q.start
		}
	}
	return max(longest, to-from)
}

func TestCrawlsGoOnWhileTheCoordinatorsRestart(t *testing.T) {
	t.Parallel()
	forWholeSeeds(t, seeds(t)/4, oneRoomyCrawl(1200, 300*ms), func(r *run, d *dice) {
		r.sleep(5 * second)
		old := r.kv.Disk()
		for _, disk := range []func() ledgertest.Disk{r.kv.Disk, emptyDisk, func() ledgertest.Disk { return old }} {
			r.sleep(d.between(4*second, 5*second))
			began := r.now()
			r.during("the coordinators restart", func() { r.restartCoordinators(d.between(2*second, 8*second), disk) })
			if pause := r.longestPause(began, r.now()); pause > second {
				r.breach("they were down from %v to %v, and the crawl paused for %v", began, r.now(), pause)
			}
		}
		r.awaitCrawls()
	})
}

func TestARideEndsIfTheCoordinatorsStayAway(t *testing.T) {
	t.Parallel()
	forSeeds(t, 2, oneRoomyCrawl(600, 300*ms), func(r *run, d *dice) {
		r.sleep(d.between(5*second, 6*second))
		began := r.now()
		r.during("the coordinators are down", func() { r.restartCoordinators(2*timing.RideFor, r.kv.Disk) })
		log := r.web.requests()
		last := slices.MaxFunc(log, func(a, b request) int { return int(a.end - b.end) }).end - began
		if last < timing.RideFor-2*second || last > timing.RideFor {
			r.breach("the last request ended %v after they went", last)
		}
		r.awaitCrawls()
	})
}

// Some jurors vouch while the ledger works, and the ledger can ask only some.
func TestNoRequestOutlastsALeaseThatLivesOnAJury(t *testing.T) {
	t.Parallel()
	forWholeSeeds(t, seeds(t)/2, oneRoomyCrawl(500, 500*ms), func(r *run, d *dice) {
		r.sleep(d.between(5*second, 6*second))
		holder, ended, began := r.holderOf(r.users[0]), time.Duration(0), r.now()
		lease := r.process(holder).lease.Load().(string)
		r.during("the workers are turned away", func() {
			defer r.impose(turnAway())()
			unasked, vouchesFor := pick(d, r.workers...), d.between(5*second, 15*second)
			defer r.impose(dropCalls(func(_, to, method string) bool {
				return method == rpc.Juror_Unvouched_FullMethodName && to == unasked ||
					method == rpc.Juror_Vouch_FullMethodName && to != unasked && r.now() > began+vouchesFor
			}, true))()
			for r.hasLease(lease) && r.now() < began+time.Minute && r.sleep(10*ms) {
			}
			ended = r.now()
			r.sleep(3 * second)
		})
		r.awaitCrawls()
		if pause := r.longestPause(began, began+5*second); pause > second || ended > began+timing.RideFor+second {
			r.breach("the crawl paused for %v, and its lease ended after %v", pause, ended-began)
		}
		for _, q := range r.web.requests() {
			if nodeOf(q.from) == holder && q.end > ended && q.start < ended+3*second {
				r.breach("its lease had ended at %v, but it had a request open from %v to %v", ended, q.start, q.end)
			}
		}
	})
}

// suspendOrCancel expects that a rider misses the order, and that the answer waits for that one.
func (r *run) suspendOrCancel(u *user, suspend bool) {
	asked := r.now()
	if suspend {
		u.change("suspend", (*crawls.Service).SuspendCrawl)
	} else {
		u.cancel()
	}
	confirmed := r.now()
	r.sleep(5 * second)
	log := r.web.requests()
	if last := log[len(log)-1].start; last < asked+timing.ObeyedWithin || last > confirmed {
		r.breach("the stop was asked for at %v and confirmed at %v, and the last request began at %v", asked, confirmed, last)
	}
}

func TestNoStopIsConfirmedWhileItsHolderRides(t *testing.T) {
	t.Parallel()
	forWholeSeeds(t, seeds(t)/2, oneRoomyCrawl(900, 300*ms), func(r *run, d *dice) {
		u := r.users[0]
		r.sleep(d.between(5*second, 6*second))
		r.during("the workers are turned away", func() {
			defer r.impose(turnAway())()
			defer r.impose(dropCalls(func(_, _, method string) bool { return method == rpc.Lender_AwaitOrders_FullMethodName }, true))()
			r.sleep(d.between(2*second, 4*second))
			r.suspendOrCancel(u, d.chance(0.5))
		})
		u.cancel()
		r.awaitCrawls()
	})
}

// A crawl without a commit leaves a silent worker that rides. Its new holder obeys at once.
func TestNoStopIsConfirmedWhileAFormerHolderRides(t *testing.T) {
	t.Parallel()
	arrivesLater := func(r *run) {
		oneRoomyCrawl(900, 300*ms)(r)
		r.users[0].arrival, r.users[0].spec.Limits.MaxSlots = 5*second, new(1) // Borrowers would follow the new holder.
	}
	forSeeds(t, seeds(t)/2, arrivesLater, func(r *run, _ *dice) {
		u := r.users[0]
		r.during("a holder is replaced unawares", func() {
			defer r.impose(dropCalls(func(_, _, method string) bool { return method == rpc.Ledger_Commit_FullMethodName }, true))()
			r.sleep(8 * second)
			former, token := r.holderOf(u), r.headOf(u).Token
			defer r.impose(dropCalls(func(from, _, method string) bool { return from == former && method == rpc.Ledger_Watch_FullMethodName }, true))()
			r.sleep(second) // until the one that was open has been answered
			defer r.impose(condition{call: func(from, to, method string, f *rpctest.Fault) {
				f.Refuse = f.Refuse || from == former && !isWorker(to) || method == rpc.Ledger_Beat_FullMethodName
				f.DropReply = f.DropReply || method == rpc.Ledger_Renew_FullMethodName || method == rpc.Leader_Report_FullMethodName // The plan stays.
			}})()
			for r.headOf(u).Token == token && r.sleep(10*ms) {
			}
			r.sleep(50 * ms)
			r.suspendOrCancel(u, true)
		})
		u.cancel()
		r.awaitCrawls()
	})
}

// The disks pass for good ones, but their inventory lacks the host.
func TestOldDisksGiveAwayNoHostThatARiderIsAsking(t *testing.T) {
	t.Parallel()
	const first, copied, stopped, down = 10 * second, 11 * second, 14 * second, 3 * second
	twoCrawlsOfOneHost := func(r *run) {
		r.users = r.users[:2]
		site := r.web.sites[0]
		site.pages, site.hosts, site.latency, site.crawlDelay, site.retryAfter, site.large = 2, 1, 9*second, 0, 0, -1
		for i, u := range r.users {
			u.site, u.plan, u.arrival = site, nil, []time.Duration{first, stopped + down + 100*ms}[i]
			u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = []string{site.url(0)}, nil, nil, nil
			u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 0
		}
	}
	forSeeds(t, 3, twoCrawlsOfOneHost, func(r *run, _ *dice) {
		r.sleep(first - 100*ms)
		r.during("the coordinators return on old disks, and cannot hear a rider", func() {
			unblock := r.impose(dropCalls(func(_, _, method string) bool { return method == rpc.Leader_Gate_FullMethodName }, true))
			r.sleep(copied - r.now())
			disk, mendStore := r.kv.Disk(), r.impose(failBackup())
			unblock()
			r.sleep(stopped - r.now())
			holder := r.holderOf(r.users[0])
			defer r.impose(condition{call: func(from, to, method string, f *rpctest.Fault) {
				f.Refuse = f.Refuse || from == holder && !isWorker(to) || method == rpc.Ledger_Beat_FullMethodName
				if method == rpc.Ledger_Renew_FullMethodName { // so that the others work, and yet go on vouching
					f.ReplyDelay = timing.LateAfter
				}
			}})()
			r.restartCoordinators(down, func() ledgertest.Disk { mendStore(); return disk })
			r.sleep(15 * second)
		})
		r.awaitCrawls() // The judge of politeness has the verdict.
	})
}

// The lost worker has not ridden, so it can have no host that the inventory lacks.
func TestAWorkerThatIsLostWithTheCoordinatorsHoldsUpNoNewCrawl(t *testing.T) {
	t.Parallel()
	const stopped, down = 10 * second, 4 * second
	secondCrawl := func(r *run) {
		first, late := r.users[0], r.users[1]
		oneRoomyCrawl(300, 300*ms)(r)
		r.users = []*user{first, late}
		late.site, late.plan, late.arrival = r.web.sites[1], nil, stopped+down+100*ms
		late.site.crawlDelay, late.site.retryAfter, late.site.latency = 0, 0, 20*ms
		late.spec.Seeds, late.spec.Politeness.DelayMS = []string{late.site.url(0)}, 0
	}
	forWholeSeeds(t, 4, secondCrawl, func(r *run, _ *dice) {
		r.sleep(stopped - r.now())
		lost := r.holderOf(r.users[0])
		lease := r.process(lost).lease.Load().(string)
		r.during("the coordinators restart, and a worker is lost with them", func() {
			defer r.impose(dropCalls(func(from, to, _ string) bool { return from == lost || to == lost }, true))()
			r.restartCoordinators(down, r.kv.Disk)
			for r.sleep(200 * ms); r.hasLease(lease) && r.sleep(10*ms); {
			}
			if !slices.ContainsFunc(r.web.requests(), func(q request) bool { return q.start > stopped+down && q.start < r.now()-100*ms }) {
				r.breach("no request began before the lost worker's lease ended, at %v", r.now())
			}
		})
		r.awaitCrawls()
	})
}
