package faulttest

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/rpc"
)

func TestCancelHoldsAlthoughNoWorkerHearsOfIt(t *testing.T) {
	orderUnheard(t, (*user).cancel)
}

func TestPatchHoldsAlthoughNoWorkerHearsOfIt(t *testing.T) {
	orderUnheard(t, func(u *user) {
		u.patch(func(s *crawl.Spec) { s.Scope.Exclude = []string{"."} })
		u.locked(func() { u.quiet = append(u.quiet, interval{u.c.now(), never}) })
		u.c.sleep(4 * second)
		u.cancel()
	})
}

// The cuts are not declared as faults, so the judge excuses no request for them.
func orderUnheard(t *testing.T, order func(*user)) {
	giantAlone := func(r *run) {
		r.users = r.users[:1]
		r.users[0].plan, r.users[0].spec.Limits.MaxPages = nil, nil
		r.web.sites[0].latency = 1100 * ms
	}
	forSeeds(t, seeds(t)/4, giantAlone, func(r *run, d *dice) {
		r.sleep(d.between(15*second, 20*second))
		mendWatches := r.impose(dropCalls(func(_, _, method string) bool { return method == rpc.Ledger_Watch_FullMethodName }, true))
		r.sleep(second) // until those that were open have been answered
		mendAll := r.impose(dropCalls(func(from, to, _ string) bool { return isWorker(from) != isWorker(to) }, true))
		order(r.users[0])
		r.sleep(5 * second)
		mendWatches()
		mendAll()
		r.awaitCrawls()
	})
}
