package faulttest

import (
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// Each crawl's depth is raised step by step, and then lifted, unless it has finished by then.
func TestCrawlsWhoseDepthIsLiftedAreCompleteAmidAStormOfFaults(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	var broughtBack atomic.Int64
	t.Cleanup(func() {
		if broughtBack.Load() == 0 {
			t.Error("no crawl had left a link out when its depth was lifted")
		}
	})
	forSeeds(t, seeds(t), func(r *run) {
		for _, u := range r.users {
			u.spec.Scope.MaxDepth, u.spec.Limits.MaxPages = new(2), nil
			u.spec.Politeness.DelayMS, u.spec.Politeness.Connections = 400, 1 // so that it is still running
			u.emptied, u.plan = true, nil                                     // judgeMore says what may be missing
			for _, depth := range []*int{new(3), nil} {
				u.plan = append(u.plan, wish{r.dice.between(second, 3*second), func() {
					u.patch(func(s *crawl.Spec) { s.Scope.MaxDepth = depth })
				}})
			}
			u.judgeMore = func(final api.Crawl, saved, failed map[string]bool) {
				if final.Scope.MaxDepth != nil {
					return
				}
				broughtBack.Add(final.Skips[crawl.SkipDepth])
				for n := range u.site.pages {
					if url := u.site.url(n); !saved[url] && !failed[url] {
						u.c.breach("%s lacks %s", u.id, url)
					}
				}
			}
		}
	}, anyStorm)
}
