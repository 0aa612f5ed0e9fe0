package frontier

import (
	"flag"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

var listSeeds = flag.Int64("list.seeds", 1_000_000, "for BenchmarkReadList")

var listParts = flag.Int("list.parts", 0, "for BenchmarkReadList: read it as one of so many parts")

// BenchmarkReadList admits a list with one host for each seed, in a worker's usual memory.
func BenchmarkReadList(b *testing.B) {
	objects, pool := storetest.New(), newPool(b, b.TempDir(), 128<<20)
	defer pool.Close()
	text, lines := io.Pipe()
	go func() {
		for n := range *listSeeds {
			fmt.Fprintf(lines, "https://www.site-%d.example/\n", n)
		}
		lines.Close()
	}()
	if _, err := seedlist.Write(b.Context(), objects, "list", text, time.Minute, nil); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		h := newHolder(b, pool, objects)
		h.cfg.Scope, _ = crawl.NewScope(crawl.DefaultSpec().Scope, nil)
		h.cfg.Lists = []*wire.SeedListRef{{Id: "list", Seeds: *listSeeds}}
		if *listParts > 0 {
			h.cfg.Part = &Part{End: wire.AllBuckets / *listParts}
		}
		h.reopen()
		for h.Seed(nil); h.Stats().Unread; h.commit() {
			time.Sleep(time.Second)
		}
		b.ReportMetric(float64(h.BackgroundTime().Microseconds())/float64(*listSeeds), "µs/seed")
		h.Close()
	}
}
