package upkeep_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

// The model is each crawl's files, read by its id. The bounds lie on and beside the times at which they were sealed.
func TestEveryCoordinatorFindsTheFilesBetweenAnyTwoTimesWhateverItRecalls(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: 20 * time.Minute, CollectEvery: time.Minute}, func(w *world) {
		readers := []*reader{w.startReader(0), w.startReader(4 << 10), w.startReader(1 << 20)}
		var all, open []*holder
		for i := range 12 {
			h := w.submit([]string{"library", "museum"}[i%2], "")
			h.commit(0, wire.Ending_KEEP)
			all, open = append(all, h), append(open, h)
			time.Sleep([]time.Duration{time.Second, 5 * time.Minute, 35 * time.Minute}[i%3])
			if i%4 != 0 { // The others run for hours.
				h.commit(0, wire.Ending_FINISH)
				open = open[:len(open)-1]
			}
			if i == 9 {
				open[0].commit(0, wire.Ending_FINISH)
				must(w.ledger.Cancel(w.ctx, open[1].id))
			}
		}
		time.Sleep(time.Minute)
		readers = append(readers, w.startReader(1<<20))
		var crawls []ledger.Crawl
		times := []time.Time{{}, {}, {}, time.Unix(-1, 0), time.Unix(1, 0), time.Now().AddDate(1100, 0, 0), time.Now().AddDate(7999, 0, 0)}
		for _, h := range all {
			crawls = append(crawls, must(w.catalog.Crawl(w.ctx, h.id)))
		}
		for _, c := range crawls {
			for _, file := range c.Files {
				times = append(times, time.Unix(file.SealedUnix, 0), time.Unix(file.SealedUnix+1, 0))
			}
		}
		for range 300 {
			from, until, tenant := times[w.intN(len(times))], times[w.intN(len(times))], []string{"", "library", "museum"}[w.intN(3)]
			matches := func(c ledger.Crawl) bool {
				return slices.ContainsFunc(c.Files, func(file *wire.SealedFile) bool {
					return file.SealedUnix >= from.Unix() && (until.IsZero() || file.SealedUnix < until.Unix())
				})
			}
			var want []string
			for _, c := range crawls {
				if matches(c) && (tenant == "" || tenant == c.Record.Tenant) {
					want = append(want, c.ID)
				}
			}
			for i, r := range readers {
				var got []string
				check(r.SealedBetween(w.ctx, tenant, from, until, func(c ledger.Crawl) error {
					if matches(c) {
						got = append(got, c.ID)
					}
					return nil
				}))
				if slices.Sort(got); !slices.Equal(got, want) {
					w.Fatalf("from %v until %v, reader %d finds %v of tenant %q, want %v", from, until, i, got, tenant, want)
				}
			}
		}
	})
}
