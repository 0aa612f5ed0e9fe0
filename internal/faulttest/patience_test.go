package faulttest

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func TestNoPageIsLostToAnOutageOfOursThatOutlastsEveryPatience(t *testing.T) {
	t.Parallel()
	long.Only(t)
	troubles := append(outages(), trouble{"no worker reaches the web", func(_ *cluster, d *dice) condition { return cutWeb(d, everyone) }})
	forSeeds(t, len(troubles), impatient, func(r *run, d *dice) {
		for len(r.web.requests()) < 60 && r.sleep(100*ms) {
		}
		tr := troubles[r.seed%len(troubles)]
		r.during(tr.name, func() { r.endure(7*time.Minute, tr.draw(r.cluster, d)) })
		r.awaitCrawls()
	})
}

// impatient gives the first crawl patiences that are far shorter than an outage, and wants all of its pages.
func impatient(r *run) {
	// A cluster that has reached only one domain cannot tell that from the web, so others have answered too.
	r.users = r.users[:3]
	for i, other := range r.users[1:] {
		other.site, other.arrival, other.plan = r.web.sites[i+1], 0, nil
		other.spec.Seeds, other.spec.Scope.MaxDepth, other.spec.Limits.MaxPages = []string{other.site.url(0)}, nil, nil
	}
	u := r.users[0]
	u.site.embeds, u.plan = true, nil
	u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 400
	u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = nil, nil
	u.spec.Limits.HostPatienceS, u.spec.Limits.EmbedWaitS, u.spec.Limits.MaxSeconds = 60, new(int64(60)), new(int64(400))
	u.judgeMore = func(final api.Crawl, saved, failed map[string]bool) {
		for n := range u.site.pages {
			mayFail := u.site.kind(n) == forbidden || u.site.kind(n) == unreachable
			if url := u.site.url(n); !saved[url] && !(mayFail && failed[url]) {
				u.c.breach("%s lacks %s: %+v", u.id, url, final.Progress)
			}
		}
	}
}

func TestNoPageIsLostWhileNoWorkerHasADiskForLongerThanEveryPatience(t *testing.T) {
	t.Parallel()
	long.Only(t)
	withLargePage := func(r *run) {
		impatient(r)
		s := r.users[0].site
		for s.large = s.pages - 1; s.kind(s.large) != ordinary; { // a leaf, since it has no links
			s.large--
		}
	}
	forSeeds(t, 2, withLargePage, func(r *run, _ *dice) {
		r.sleep(second)
		r.during("no disk takes anything", func() {
			for _, node := range r.workers {
				dir := filepath.Join(r.dir, r.process(node).id)
				if os.Rename(dir, dir+".away") != nil || os.WriteFile(dir, nil, 0o600) != nil {
					r.breach("cannot put a file in the place of %s", dir)
				}
				defer os.Remove(dir)
			}
			r.sleep(12 * time.Minute)
			r.wantWaiting(r.users[0])
		})
		r.awaitCrawls()
	})
}

func TestNoPageIsLostWhileNoWorkerHasMemoryForLongerThanEveryPatience(t *testing.T) {
	t.Parallel()
	long.Only(t)
	forSeeds(t, 2, impatient, func(r *run, _ *dice) {
		r.sleep(r.users[0].arrival + 10*second)
		r.during("no worker has memory", func() {
			// A crawl is owed a part of it whatever others hold, so only a crowd of its own tenant leaves it less than a page.
			for _, node := range r.workers {
				tree := r.process(node).worker.Load().Memory()
				for range 500 {
					account := tree.Open("", func() {}) // These users have no tenants in the ledger.
					account.Charge(memory.Records, tree.Ceiling())
					defer account.Close()
				}
			}
			r.sleep(7 * time.Minute)
			r.wantWaiting(r.users[0])
		})
		r.awaitCrawls()
	})
}

// wantWaiting is the premise that the crawl has needed what was taken away.
func (r *run) wantWaiting(u *user) {
	got, err := insist(u.c, func(ctx context.Context, s *server.Server) (api.Crawl, error) {
		return s.Crawls.Crawl(ctx, u.caller(), u.id)
	})
	if err != nil || got.State != crawl.Running {
		r.breach("the crawl has not waited, but is %s since %v, with %+v: %v", got.State, got.FinishedAt, got.Progress, err)
	}
}
