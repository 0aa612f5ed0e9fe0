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
	forSeeds(t, seeds(t)/4, oneBusyCrawl(1200, 300*ms), func(r *run, d *dice) {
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
	forSeeds(t, 2, oneBusyCrawl(600, 300*ms), func(r *run, d *dice) {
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
	forSeeds(t, seeds(t)/2, oneBusyCrawl(500, 500*ms), func(r *run, d *dice) {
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

func TestNoStopIsConfirmedWhileItsHolderRides(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/2, oneBusyCrawl(900, 300*ms), func(r *run, d *dice) {
		u := r.users[0]
		r.sleep(d.between(5*second, 6*second))
		r.during("the workers are turned away", func() {
			defer r.impose(turnAway())()
			defer r.impose(dropCalls(func(_, _, method string) bool { return method == rpc.Lender_AwaitOrders_FullMethodName }, true))()
			r.sleep(d.between(2*second, 4*second))
			asked := r.now()
			if d.chance(0.5) {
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
		})
		u.cancel()
		r.awaitCrawls()
	})
}
