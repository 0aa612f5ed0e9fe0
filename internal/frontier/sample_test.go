package frontier

import (
	"fmt"
	"math"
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
			trapped := func(urls []string) (n float64) {
				for _, url := range urls {
					if done[url] {
						t.Fatalf("%s is done", url)
					} else if strings.Contains(url, "calendar") {
						n++
					}
				}
				return n
			}
			estimate, tolerance := trapped(s.Young), 0.0
			if spilled := pages > 300; spilled {
				estimate += trapped(s.Flushed) / float64(len(s.Flushed)) * float64(int(s.Pending)-len(s.Young))
				tolerance = 0.05 * float64(s.Pending)
			}
			t.Logf("%d young and %d flushed of %d pending; %.0f trapped of %d", len(s.Young), len(s.Flushed), s.Pending, estimate, pages/2)
			if !(math.Abs(estimate-float64(pages/2)) <= tolerance) || len(s.Flushed) > pages/4 {
				t.Error("the sample is too far off, or too large")
			}
		})
	}
}
