package faulttest

// These tests are of what a crawl that ends early says that it has discovered.

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

// namedBy counts the seed, and the pages to which some saved ones lead.
func (s *site) namedBy(saved map[string]bool) int64 {
	named := map[int]bool{0: true}
	for n := range s.pages {
		if !saved[s.url(n)] || s.kind(n) == missing {
			continue
		}
		for _, child := range s.children(n) {
			named[child] = true
		}
		for _, above := range []int{n / 2, n / fanOut} {
			if s.kind(n) != moved && len(s.children(above)) > 0 {
				named[above] = true
			}
		}
	}
	return int64(len(named))
}

func TestACrawlThatIsCancelledWhileNoWorkerLivesHasItsLinksCountedLater(t *testing.T) {
	t.Parallel()
	countsLate := func(r *run) {
		r.users = r.users[:1]
		u := r.users[0]
		u.plan, u.spec.Limits.MaxPages, u.site.large, u.site.latency = nil, nil, -1, 500*ms
		u.spec.Limits.MaxSlots = new(3)
		for range crawl.MaxInlineSeeds { // A crawl with a list counts late.
			u.spec.Seeds = append(u.spec.Seeds, u.site.url(0))
		}
		u.judgeMore = func(final api.Crawl, saved, _ map[string]bool) {
			named := u.site.namedBy(saved)
			if final.State != crawl.Cancelled || final.Progress.Discovered != named {
				r.breach("it is %s, and has discovered %d of %d URLs", final.State, final.Progress.Discovered, named)
			}
		}
	}
	forWholeSeeds(t, seeds(t)/2, countsLate, func(r *run, d *dice) {
		u := r.users[0]
		r.sleep(d.between(10*second, 12*second))
		r.during("all workers are lost", func() {
			for _, lost := range r.workers {
				r.process(lost).kill()
			}
			u.cancel()
			for _, lost := range r.workers {
				r.start(lost)
			}
			r.sleep(time.Minute)
		})
		r.awaitCrawls()
	})
}

const distinctSeeds = 3000

// submitSlowList starts a crawl whose list has each seed twice, and takes a minute to read.
func (n *newsroom) submitSlowList(limits string) (c api.Crawl) {
	n.slowSeeds.Store(true)
	o := n.open(smallOutlet())
	var text []byte
	for i := range 2 * distinctSeeds {
		text = fmt.Appendf(text, "%s%0600d\n", o.url("/"), i/2)
	}
	var list api.SeedList
	n.call("POST /v1/seed-lists", string(text), &list)
	n.call("POST /v1/crawls", fmt.Sprintf(`{"seed_list": %q, "limits": {%s}}`, list.ID, limits), &c)
	return c
}

func wantSeedsCounted(t *testing.T, c api.Crawl) {
	t.Helper()
	if n := c.Progress.Discovered; n != distinctSeeds && n != distinctSeeds+1 { // Its robots.txt names one more URL.
		t.Errorf("it has discovered %d of %d seeds", n, distinctSeeds)
	}
}

func TestACrawlThatReachesALimitHasCountedAllItsSeeds(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{"max_pages", "max_bytes", "max_seconds"} {
		t.Run(limit, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				c := n.ended(n.submitSlowList(fmt.Sprintf("%q: 3", limit)))
				if c.Reason == nil || *c.Reason != limit {
					t.Errorf("it is %s, with %+v", c.State, c.Progress)
				}
				wantSeedsCounted(t, c)
			})
		})
	}
}

func TestACrawlThatIsCancelledEarlyHasCountedAllItsSeeds(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		c := n.submitSlowList("")
		n.await("it has begun", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Progress.Discovered > 0 })
		n.call("POST /v1/crawls/"+c.ID+"/cancel", "", nil)
		time.Sleep(3 * time.Minute)
		wantSeedsCounted(t, n.ended(c))
	})
}
