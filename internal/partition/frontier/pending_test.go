package frontier

import (
	"fmt"
	"maps"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestReadPendingReturnsEveryURLThatIsNotDone(t *testing.T) {
	for _, pages := range []int{300, 40_000} {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t, t.TempDir(), 1<<20)
			defer pool.Close()
			h := newHolder(t, pool, storetest.New())
			defer h.Close()
			want := map[string]bool{}
			add := func(first, last int) {
				var urls []string
				for page := first; page < last; page++ {
					urls = append(urls, pageURL(page%7, page))
					want[urls[len(urls)-1]] = true
				}
				h.Add(crawl.Entry{URL: "https://home.example/"}, linksOf(urls...))
			}
			for first := 0; first < pages; first += 50 {
				for add(first, first+50); h.Stats().Throttled != ""; rest() {
					h.commit()
				}
				if first%(pages/6) != 0 {
					continue
				}
				rest()
				for _, host := range h.hosts() {
					for i, item := range h.take(host, 6) {
						if i%3 == 0 {
							h.Stop(item)
						} else if i%3 == 1 {
							h.Done(item)
							delete(want, item.URL)
						}
					}
				}
			}
			add(pages, pages+50) // A large frontier has not sieved these.
			h.commit()

			pending, err := ReadPending(t.Context(), h.cfg.Store, h.log[0], h.log[1:], 2*pages, 1<<30)
			entries, unread := pending.URLs, pending.Unread
			got := map[string]bool{}
			for _, e := range entries {
				if got[e.URL] = true; e.Via != "https://home.example/" || e.Depth != 1 {
					t.Fatalf("an entry has lost its way: %+v", e)
				}
			}
			if err != nil || unread != 0 || !maps.Equal(got, want) || len(want) == pages+50 || h.spilled != (pages > 300) {
				t.Fatalf("it has read %d of %d URLs, and says that %d are unread: %v", len(got), len(want), unread, err)
			}
			pending, err = ReadPending(t.Context(), h.cfg.Store, h.log[0], h.log[1:], 100, 1<<30)
			entries, unread = pending.URLs, pending.Unread
			if summary := fmt.Sprint(len(entries), " read, ", unread, " unread"); err != nil || len(entries) != 100 || unread < int64(len(want)-100) || unread > int64(len(want)) {
				t.Errorf("with room for 100 of %d URLs: %s, %v", len(want), summary, err)
			}
		})
	}
}
