package faulttest

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/server/crawls"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

func TestCancelHoldsAlthoughWorkersDoNotHearOfIt(t *testing.T) {
	t.Parallel()
	orderUnheard(t, (*user).cancel)
}

func TestRepeatedCancelHoldsAlthoughWorkersDoNotHearOfIt(t *testing.T) {
	t.Parallel()
	orderUnheard(t, func(u *user) {
		u.locked(func() { u.cancelled = true })
		_, _ = try(u.c, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
			ctx, hangUp := context.WithTimeout(ctx, 50*ms) // so the first answer is lost
			defer hangUp()
			return b.Crawls.CancelCrawl(ctx, u.caller(), u.id)
		})
		u.cancel()
	})
}

func TestSuspendHoldsAlthoughWorkersDoNotHearOfIt(t *testing.T) {
	t.Parallel()
	orderUnheard(t, func(u *user) {
		u.change("suspend", (*crawls.Service).SuspendCrawl)
		u.locked(func() { u.quiet = append(u.quiet, interval{u.c.now(), never}) })
		u.c.sleep(4 * second)
		u.cancel()
	})
}

func TestPatchHoldsAlthoughWorkersDoNotHearOfIt(t *testing.T) {
	t.Parallel()
	orderUnheard(t, func(u *user) {
		u.locked(func() { u.emptied = true })
		u.patch(func(s *crawl.Spec) { s.Scope.Exclude = []string{"."} })
		u.locked(func() { u.quiet = append(u.quiet, interval{u.c.now(), never}) })
		u.c.sleep(4 * second)
		u.cancel()
	})
}

// deafnesses are the ways in which an order can fail to reach those who fetch. Each
// is imposed while give runs.
func deafnesses() map[string]func(r *run, give func()) {
	watches := dropCalls(func(_, _, method string) bool { return method == rpc.Ledger_Watch_FullMethodName }, true)
	return map[string]func(*run, func()){
		"workers are cut off": func(r *run, give func()) {
			defer r.impose(watches)()
			r.sleep(second) // until those that were open have been answered
			defer r.impose(dropCalls(func(from, to, _ string) bool { return isWorker(from) != isWorker(to) }, true))()
			give()
			r.sleep(5 * second)
		},
		"borrowers are cut off": func(r *run, give func()) {
			defer r.impose(dropCalls(func(from, to, _ string) bool { return isWorker(from) && isWorker(to) }, true))()
			give()
			r.sleep(5 * second)
		},
		"workers can neither watch nor be called": func(r *run, give func()) {
			defer r.impose(watches)()
			defer r.impose(dropCalls(func(from, to, _ string) bool { return !isWorker(from) && isWorker(to) }, true))()
			r.sleep(second)
			give()
			r.sleep(time.Minute)
		},
		"only watches fail": func(r *run, give func()) {
			defer r.impose(watches)()
			r.sleep(second)
			give()
			r.sleep(time.Minute)
		},
	}
}

// The cuts are not declared as faults, so the judge excuses no request for them.
func orderUnheard(t *testing.T, order func(*user)) {
	giantAlone := func(r *run) {
		r.users = r.users[:1]
		r.users[0].plan, r.users[0].spec.Limits.MaxPages = nil, nil
		r.web.sites[0].latency = 1100 * ms
	}
	for name, deafen := range deafnesses() {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, seeds(t)/4, giantAlone, func(r *run, d *dice) {
				r.sleep(d.between(15*second, 20*second))
				deafen(r, func() { order(r.users[0]) })
				r.awaitCrawls()
			})
		})
	}
}

// The other tests count from the answer, which is held back for a holder that is cut off. This counts from the call.
func TestRequestsStopWithinTwoSecondsOfTheCallToCancel(t *testing.T) {
	t.Parallel()
	orderUnheard(t, func(u *user) {
		u.locked(func() { u.quiet = append(u.quiet, interval{u.c.now(), never}) })
		u.cancel()
	})
}

// A crawl with a seed list counts its links late, but its holder could not commit them.
// Only the answer waits for the store, and then says that the cancel is not yet safe.
func TestCancellingALargeCrawlDoesNotWaitForAStoreThatIsAway(t *testing.T) {
	t.Parallel()
	largeAlone := func(r *run) {
		r.users = r.users[:1]
		r.users[0].plan, r.users[0].spec.Limits.MaxPages = nil, nil
		r.users[0].useList(r.dice)
		r.web.sites[0].latency = 1100 * ms
	}
	forSeeds(t, seeds(t)/4, largeAlone, func(r *run, d *dice) {
		r.sleep(d.between(5*second, 10*second))
		r.during("the store is away", func() {
			defer r.impose(pick(d, stallStore, failStore)(everyone))()
			r.sleep(20 * second)
			u, began := r.users[0], r.now()
			u.locked(func() { u.cancelled = true })
			var asked *server.Server
			got, err := insist(u.c, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
				asked = b
				return b.Crawls.CancelCrawl(ctx, u.caller(), u.id)
			})
			inForce := r.now()
			u.locked(func() { u.quiet = append(u.quiet, interval{inForce, never}) })
			if err != nil || got.State != crawl.Cancelled || inForce-began > 2*second {
				r.breach("the cancel took %v, and left the crawl %s: %v", inForce-began, got.State, err)
			}
			ctx, hangUp := context.WithTimeout(context.Background(), 45*second)
			defer hangUp()
			if err := asked.Confirm(ctx); !errors.Is(err, ledger.ErrUnconfirmed) || r.now()-began > 2*second {
				r.breach("the answer came %v after the call, and must say that it is unconfirmed: %v", r.now()-began, err)
			}
		})
		r.awaitCrawls()
	})
}
