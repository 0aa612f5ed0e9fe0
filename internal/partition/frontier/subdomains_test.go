package frontier

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// One host in ten is a domain of its own, and the others are subdomains of one blog host. A stretch of blogs counts if another domain
// has waited for it. The one domain in a thousand that shares their bucket lies somewhere among them, as all did without buckets.
func TestADomainWithManySubdomainsLeavesRoomForOtherDomains(t *testing.T) {
	const hosts = 20_000
	longestStretch := func(bucketed bool) (longest int) {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t, t.TempDir(), 4<<20)
			defer pool.Close()
			h := newHolder(t, pool, storetest.New())
			defer func() { h.Close() }()
			keys := newKeying()
			keys.secret, keys.bucketed = secret{1}, bucketed
			h.Close()
			h.Frontier = newFrontier(h.cfg, keys)
			h.delta.needCheckpoint = true
			for first := 0; first < hosts; first += 100 {
				var urls []string
				for n := first; n < first+100; n += 10 {
					urls = append(urls, fmt.Sprintf("http://site%d.example/", n))
					for blog := n + 1; blog < n+10; blog++ {
						urls = append(urls, fmt.Sprintf("http://b%d.blogs.example/", blog))
					}
				}
				for h.Add(crawl.Entry{URL: urls[0]}, linksOf(urls...)); h.Stats().Throttled != ""; rest() {
					h.commit()
				}
			}
			rest()
			h.commit()
			h.reopen()
			given, stretch := 0, 0
			h.drain(func(item Item) {
				if given++; strings.Contains(item.URL, ".blogs.") {
					stretch++
				} else if !bucketed || h.hasher.bucketOf([]byte(item.URL)) != h.hasher.bucketOf([]byte("http://blogs.example/")) {
					longest, stretch = max(longest, stretch), 0
				}
			})
			if given != hosts {
				t.Errorf("it has given %d of %d URLs", given, hosts)
			}
		})
		return longest
	}
	if n := longestStretch(false); n > hosts/20 {
		t.Errorf("without buckets, it gives %d blogs in a row", n)
	}
	if n := longestStretch(true); n > hosts/20 {
		t.Errorf("it gives %d blogs in a row", n)
	}
}
