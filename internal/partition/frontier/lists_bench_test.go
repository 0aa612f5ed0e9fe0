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

// storeOfList returns one that has a list with one host for each seed.
func storeOfList(b *testing.B) *storetest.Store {
	objects := storetest.New()
	text, lines := io.Pipe()
	go func() {
		for n := range *listSeeds {
			fmt.Fprintf(lines, "https://www.site-%d-of-the-national-registry.example/\n", n)
		}
		lines.Close()
	}()
	if _, err := seedlist.Write(b.Context(), objects, "list", text, time.Minute, nil); err != nil {
		b.Fatal(err)
	}
	return objects
}

func readList(b *testing.B, pool *testPool, objects *storetest.Store) *holder {
	h := newHolder(b, pool, objects)
	rules := crawl.DefaultSpec().Scope
	rules.Kind = crawl.ScopeDomain
	h.cfg.Scope, _ = crawl.NewScope(rules, nil)
	h.cfg.Lists = []*wire.SeedListRef{{Id: "list", Seeds: *listSeeds}}
	if *listParts > 0 {
		h.cfg.Part = &Part{End: wire.AllBuckets / *listParts}
	}
	h.reopen()
	for h.Seed(nil); h.Stats().Unread; h.commit() {
		time.Sleep(time.Second)
	}
	return h
}

// BenchmarkReadList admits that list, in a worker's usual memory.
func BenchmarkReadList(b *testing.B) {
	objects, pool := storeOfList(b), newPool(b, b.TempDir(), 128<<20)
	defer pool.Close()
	for b.Loop() {
		h := readList(b, pool, objects)
		b.ReportMetric(float64(h.BackgroundTime().Microseconds())/float64(*listSeeds), "µs/seed")
		h.Close()
	}
}

// BenchmarkNarrow opens one half of a frontier that has a host for each of -list.seeds, from a store that takes 20 ms for each request.
func BenchmarkNarrow(b *testing.B) {
	objects, pool := storeOfList(b), newPool(b, b.TempDir(), 128<<20)
	defer pool.Close()
	h := readList(b, pool, objects)
	objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 20 * time.Millisecond} })
	h.cfg.Part = &Part{First: 512, End: 1024, Half: OtherHalf}
	for b.Loop() {
		h.reopen()
	}
	h.Close()
}
