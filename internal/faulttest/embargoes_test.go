package faulttest

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// A mishap strikes a worker just as it is given a Retry-After.
type mishap struct {
	cut  func(r *run, informed string) condition // lasts for cutTime
	mute bool                                    // meanwhile it can tell nobody at all
	then func(r *run, d *dice, informed string)  // may be nil
}

// cutTime outlasts a loan and a lease.
const cutTime = 5 * second

func mishaps() map[string]mishap {
	fromHolderAndLeader := func(r *run, informed string) condition {
		leader := r.leading()[0]
		return dropCalls(func(from, to, _ string) bool { return from == informed && (isWorker(to) || to == leader) }, true)
	}
	fromHolderAndGate := func(_ *run, informed string) condition {
		return dropCalls(func(from, to, method string) bool {
			return from == informed && (isWorker(to) || strings.HasPrefix(method, "/"+rpc.Leader_ServiceDesc.ServiceName))
		}, true)
	}
	return map[string]mishap{
		"workers are cut off from each other": {cut: func(*run, string) condition {
			return dropCalls(func(from, to, _ string) bool { return isWorker(from) && isWorker(to) }, true)
		}},
		"it reaches only followers": {cut: fromHolderAndLeader},
		"it is cut off until its lease has ended": {mute: true, cut: func(_ *run, informed string) condition {
			return dropCalls(func(from, to, _ string) bool { return from == informed || to == informed }, true)
		}},
		"it dies, and so does the leader": {cut: fromHolderAndGate, then: func(r *run, d *dice, informed string) {
			r.sleep(10 * ms) // the time of one message
			r.process(informed).kill()
			r.sleep(200 * ms)
			r.crash(d, informed, r.leading()[0])
		}},
	}
}

// The judge excuses a Retry-After that is near a fault. Here one is judged in the midst of it.
func TestRetryAfterHoldsWhateverBefallsTheWorkerThatSawIt(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	for name, m := range mishaps() {
		t.Run(name, func(t *testing.T) {
			m.play(t, seeds(t)/4, name)
		})
	}
}

func (m mishap) play(t *testing.T, seeds int, name string) {
	forSeeds(t, seeds, func(r *run) {
		r.users = r.users[:1]
		u := r.users[0]
		u.plan, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = nil, nil, nil
		u.site.pages, u.site.hosts, u.site.latency, u.site.retryAfter = 800, 6, 500*ms, 20*second
		m.lieInWait(r, name)
	}, func(r *run, _ *dice) { r.awaitCrawls() })
}

// lieInWait strikes at the first Retry-After once the crawl has spread.
func (m mishap) lieInWait(r *run, name string) {
	var struck atomic.Bool
	r.web.refusing = func(to *process, refusal *request) {
		if r.now() < 8*second || struck.Swap(true) {
			return
		}
		seen, lift := r.now(), r.impose(m.cut(r, to.node))
		r.tasks.Go(func() {
			r.during(name, func() {
				var cut sync.WaitGroup
				defer cut.Wait()
				cut.Go(func() { r.sleep(cutTime); lift() })
				if m.then != nil {
					m.then(r, r.dice.split(), to.node)
				}
			})
			r.sleep(refusal.site.retryAfter)
			m.judge(r, refusal, seen)
		})
	}
}

func (m mishap) judge(r *run, refusal *request, seen time.Duration) {
	log, from := r.web.requests(), seen+stopWithin
	if m.mute {
		from += cutTime
	}
	for _, q := range log {
		if log[refusal.serial].answered && q.host == refusal.host && from < q.start && q.start < seen+q.site.retryAfter {
			r.breach("%s was asked for %v after its host's Retry-After", q.url, q.start-seen)
		}
	}
}
