package export

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestAURLIsFoundAmongAnyNumberThatDifferOnlyInTheirSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const urls = 2500
		url := func(i int) string { return fmt.Sprintf("http://h.test/?sid=%032d", i) }
		s := storetest.New()
		f := newFixture(s, "c")
		var times []time.Time
		for i := range urls {
			if i == urls/2 { // so that there are too many both in a table and unsealed
				f.respond("http://h.test/other", "", htmlHead, nil)
				f.seal(1<<30, false)
			}
			f.respond(url(i), "", htmlHead, nil)
			times = append(times, f.now)
		}
		for _, stage := range []string{"half sealed", "sealed"} {
			c, x, e := f.crawl(), archive.NewIndex(s, 16<<20), f.roomy()
			for _, i := range []int{0, 999, 1000, urls/2 - 1, urls / 2, urls - 1, urls} {
				if entry, found, err := x.Find(t.Context(), c.Source, url(i)); err != nil || found != (i < urls) || found && entry.URL != url(i) {
					t.Errorf("%s: URL %d: found is %t, as %q: %v", stage, i, found, entry.URL, err)
				}
			}
			for _, q := range []struct{ closest, limit, lines, first, last int }{
				{-1, 10_000, urls, 0, urls - 1}, {-1, 1100, 1100, 0, 1099}, {1200, 3, 3, 1200, 1201}, {urls - 1, 100, 100, urls - 1, urls - 100},
			} {
				query := cdx.Params{URL: url(0), Match: "exact", Limit: q.limit}
				if q.closest >= 0 {
					query.Closest = strings.Replace(times[q.closest].Format(index.TimeLayout+".000"), ".", "", 1)
				}
				lines := strings.Split(strings.TrimSpace(string(must(e.Lookup(t.Context(), c, must(query.Query()), WARCName)))), "\n")
				if first, last := lines[0], lines[len(lines)-1]; len(lines) != q.lines || !strings.Contains(first, url(q.first)) || !strings.Contains(last, url(q.last)) {
					t.Errorf("%s: %+v: %d lines, from %s to %s", stage, q, len(lines), first, last)
				}
			}
			f.seal(1<<30, true)
		}

		// Only the first lookup reads all the rows.
		var reads atomic.Int64
		s.SetHook(func(storetest.Call) (_ storetest.Fault) { reads.Add(1); return })
		c, x := f.crawl(), archive.NewIndex(s, 16<<20)
		cost := func() int64 {
			_, _, err := x.Find(t.Context(), c.Source, url(urls))
			check(err)
			return reads.Swap(0)
		}
		cost()
		later := cost()
		_, _ = must(x.Latest(t.Context(), c.Source)).Lookup(t.Context(), url(urls))
		if bounded := reads.Load(); later != bounded {
			t.Errorf("a later lookup makes %d reads, and one that stops at its bound %d", later, bounded)
		}
	})
}
