package faulttest

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func TestNoPageIsLostToAnOutageOfOursThatOutlastsEveryPatience(t *testing.T) {
	long.Only(t)
	troubles := append(outages(), trouble{"no worker reaches the web", func(_ *cluster, d *dice) condition { return cutWeb(d, everyone) }})
	impatient := func(r *run) {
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
	forSeeds(t, len(troubles), impatient, func(r *run, d *dice) {
		for len(r.web.requests()) < 60 && r.sleep(100*ms) {
		}
		tr := troubles[r.seed%len(troubles)]
		r.during(tr.name, func() { r.endure(7*time.Minute, tr.draw(r.cluster, d)) })
		r.awaitCrawls()
	})
}
