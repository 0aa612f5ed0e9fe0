package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// oneBusyCrawl leaves one user, whose crawl always has requests of that length open at a few hosts.
func oneBusyCrawl(pages int, latency time.Duration) func(*run) {
	return func(r *run) {
		r.users = r.users[:1]
		u := r.users[0]
		u.site, u.plan, u.arrival = r.web.sites[0], nil, 0
		u.site.pages, u.site.hosts, u.site.latency, u.site.crawlDelay, u.site.retryAfter, u.site.large = pages, 5, latency, 0, 0, -1
		u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = []string{u.site.url(0)}, new(pages), nil, nil
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 2, 0
	}
}

func TestAnElectionCutsNoRequestOfAHolderOrABorrower(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/2, oneBusyCrawl(60, 4*second), func(r *run, d *dice) {
		r.sleep(d.between(24*second, 25*second))
		began := r.now()
		r.during("an election outlasts the short lease", func() {
			r.lead()
			r.endure(timing.ShortTTL, cutLedger(everyone))
			r.lead("c1")
		})
		r.awaitCrawls()
		// A permit that runs out cuts all that a worker has open. The slicer takes back a slot now and then, but not all.
		log := r.web.requests()
		for _, cut := range log {
			open := slices.DeleteFunc(slices.Clone(log), func(q request) bool { return q.from != cut.from || q.start > cut.end || q.end < cut.end })
			all := len(open) > 1 && !slices.ContainsFunc(open, func(q request) bool { return q.answered || q.end > cut.end })
			if all && cut.end > began+timing.RenewEvery && cut.end < began+timing.LeaseTTL {
				r.breach("the election began at %v, and %s cut its requests at %v", began, cut.from, cut.end)
			}
		}
	})
}

func TestAWorkerThatIsAnsweredSlowlyKeepsItsLeaseThroughALongerSilence(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, 3, oneBusyCrawl(300, 400*ms), func(r *run, _ *dice) {
		r.sleep(5 * second)
		holder := r.holderOf(r.users[0])
		r.during("the holder is slow, and then silent", func() {
			r.endure(3*second, condition{call: func(from, _, _ string, f *rpctest.Fault) {
				if from == holder {
					f.ReplyDelay = 300 * ms
				}
			}})
			r.endure(timing.ShortTTL+300*ms, dropCalls(func(from, _, _ string) bool { return from == holder }, true))
		})
		r.awaitCrawls()
		r.history.mu.Lock()
		defer r.history.mu.Unlock()
		if len(r.history.expired) > 0 {
			r.breach("it lost its lease: %v", r.history.expired)
		}
	})
}

// The holder can renew nothing. Its beats and the leader's questions reach some coordinators, in a pattern that keeps changing.
func TestNoRequestOutlastsALeaseThatLivesOnBeats(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forWholeSeeds(t, seeds(t), oneBusyCrawl(150, 500*ms), func(r *run, d *dice) {
		r.sleep(d.between(5*second, 6*second))
		holder, ended := r.holderOf(r.users[0]), time.Duration(0)
		lease := r.process(holder).lease.Load().(string)
		r.during("the holder only beats", func() {
			began, period := r.now(), pick(d, 700*ms, time.Minute, time.Minute)
			deaf := make([][]string, 30)
			for i := range deaf {
				deaf[i] = []string{pick(d, r.coordinators...), pick(d, r.coordinators...)}
			}
			unasked := pick(d, "", "", "", "c1", "c2")
			defer r.impose(dropCalls(func(from, to, method string) bool {
				if method == rpc.Ledger_Beat_FullMethodName {
					return from == holder && slices.Contains(deaf[int((r.now()-began)/period)%len(deaf)], to)
				}
				return from == holder && !isWorker(to) || method == rpc.Ledger_Quiet_FullMethodName && to == unasked
			}, true))()
			for r.hasLease(lease) && r.now() < began+time.Minute && r.sleep(10*ms) {
			}
			ended = r.now()
			r.sleep(3 * second)
		})
		r.awaitCrawls()
		for _, q := range r.web.requests() {
			if nodeOf(q.from) == holder && q.end > ended && q.start < ended+3*second {
				r.breach("its lease had ended at %v, but it had a request open from %v to %v", ended, q.start, q.end)
			}
		}
	})
}

func (r *run) hasLease(id string) bool { return r.kv.Disk().Has("lease/" + id) }
