package frontier

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestSampleHoldsOnlyPendingURLsInTheirProportions(t *testing.T) {
	for _, pages := range []int{300, 100_000} {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t, t.TempDir(), 4<<20)
			defer pool.Close()
			h := newHolder(t, pool, storetest.New())
			defer h.Close()
			h.grow(0, pages, 30)
			for first := 0; first < pages/2; first += 50 {
				var trap []string
				for day := first; day < first+50; day++ {
					trap = append(trap, fmt.Sprintf("https://trap.example/calendar?day=%d", day))
				}
				h.Add(crawl.Entry{URL: "https://trap.example/"}, linksOf(trap...))
				for h.Stats().Throttled != "" {
					h.commit()
					rest()
				}
			}
			rest()
			done := map[string]bool{}
			for range 5 {
				for _, host := range slices.DeleteFunc(h.hosts(), func(host string) bool { return host == "trap.example" }) {
					for _, item := range h.take(host, pages/300) {
						done[item.URL] = true
						h.Done(item)
					}
				}
				rest()
			}
			h.commit()

			s, err := TakeSample(t.Context(), h.cfg, h.log[0], h.log[1:])
			if err != nil || s.Pending != int64(pages+pages/2-len(done)) || len(done) == 0 {
				t.Fatalf("%d pending after %d were done: %v", s.Pending, len(done), err)
			}
			count := func(urls []string, word string) (n int) {
				for _, url := range urls {
					if strings.Contains(url, word) {
						n++
					}
				}
				return n
			}
			if slices.ContainsFunc(slices.Concat(s.Young, s.Flushed), func(url string) bool { return done[url] }) || len(s.Flushed) > pages/4 {
				t.Errorf("the sample of %d holds URLs that are done, or is too large", len(s.Flushed))
			}
			// Where hosts fall in the queue is left to chance, so a pattern for a few
			// small ones would rightly miss its bounds now and then.
			for word, want := range map[string]int64{"calendar": int64(pages / 2), "articles": int64(pages - len(done)), "nowhere": 0} {
				e := s.Estimate(count(s.Young, word), count(s.Flushed, word))
				t.Logf("%s: %+v for %d, from %d of %d", word, e, want, len(s.Young)+len(s.Flushed), s.Pending)
				if spilled := pages > 300; e.Least > want || e.Most < want || e.Most-e.Least > s.Pending/4 || !spilled && e.Least != e.Most {
					t.Error("the estimate is wrong, or too wide")
				}
			}
		})
	}
}
