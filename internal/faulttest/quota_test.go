package faulttest

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

// The bound is that of docs/limits.md.
func TestATenantPassesItsQuotaByThreeSecondsOfFetchingAtMost(t *testing.T) {
	passQuota(t, func(*run) {})
}

func TestAnOutageLetsNoTenantPassItsQuota(t *testing.T) {
	passQuota(t, func(r *run) {
		r.during("the store is away", func() { r.endure(40*second, failStore(func(string) bool { return true })) })
	})
}

// passQuota has a busy crawl pass its tenant's quota, with something else beginning at its start.
func passQuota(t *testing.T, meanwhile func(*run)) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, func(r *run) { r.users = nil }, func(r *run, d *dice) {
		r.restartWorkers(64 << 20)                  // A frontier in the store would count too.
		r.users = []*user{newUser(r.cluster, d, 0)} // One that polled would take the pause for a breach.
		oneBusyCrawl(300, 400*ms)(r)
		u, quota := r.users[0], int64(50_000+d.below(100_000))
		operator := ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		r.tasks.Go(func() { _ = operator.Run(r.ctx, r.kv.Client(0)) })
		check(operator.Sync(r.ctx, ledger.Latest))
		must(operator.CreateTenant(r.ctx, u.name, &wire.TenantLimits{MaxBytes: &quota}))
		u.id = must(insist(r.cluster, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
			return b.Crawls.CreateCrawl(ctx, u.caller(), u.spec, "key")
		})).ID
		meanwhile(r)
		r.sleep(60 * second)

		got := must(insist(r.cluster, u.status))
		defer u.poll()
		defer u.cancel()
		if got.State != crawl.Paused || got.Progress.Bytes < quota {
			r.breach("the crawl is %s with %+v", got.State, got.Progress)
			return
		}
		answered := slices.DeleteFunc(r.web.requests(), func(q request) bool { return !q.answered })
		passing := answered[int64(len(answered)-1)*quota/got.Progress.Bytes] // All pages are of about one size.
		if late := answered[len(answered)-1].start - passing.end; late > 3*second {
			r.breach("it began a request %v after it had fetched its quota", late)
		} else {
			r.t.Logf("its last request began %v after it had fetched its quota", late)
		}
	})
}
