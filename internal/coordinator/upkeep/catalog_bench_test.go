package upkeep_test

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// BenchmarkEndedCrawls lists a page of 50,000 ended crawls, and reports what else it costs
// one coordinator to have them in the ledger, or to recall them. etcd's part is not counted.
func BenchmarkEndedCrawls(b *testing.B) {
	const crawls = 50_000
	for name, keep := range map[string]int{"ledger": crawls, "recalled": 0} {
		b.Run(name, func(b *testing.B) {
			kv := ledgertest.NewCluster()
			start := func(cache *catalog.Cache) (*ledger.Ledger, func()) {
				ctx, cancel := context.WithCancel(b.Context())
				l := ledger.New(ledger.Config{MaxRunning: crawls, Retirements: cache, Log: slog.New(slog.DiscardHandler)})
				done := make(chan error)
				go func() { done <- l.Run(ctx, kv.Client(0)) }()
				check(l.Sync(ctx, ledger.Latest))
				return l, func() { cancel(); <-done }
			}
			cache := catalog.NewCache(1 << 30)
			l, stop := start(cache)
			term := must(l.Lead(b.Context(), "leader"))
			must(l.Renew(b.Context(), &wire.RenewRequest{Lease: &wire.Lease{Id: lease, Name: lease, Slots: 64}, First: true}))
			for batch := range crawls / 500 {
				ids := makeEnded(b.Context(), l, batch*500, 500)
				if check(term.DropLogs(b.Context(), ids)); keep == 0 {
					check(term.Retire(b.Context(), ids))
					check(term.DropFiles(b.Context()))
				}
			}
			kv.Compact()
			for b.Loop() {
				if page, _, err := pageOf(b.Context(), catalog.Catalog{Ledger: l, Cache: cache}, ledger.Query{Limit: 100}); len(page) != 100 {
					b.Fatal(len(page), err)
				}
			}
			b.ReportMetric(milliseconds(func() {
				must(ledger.Read(b.Context(), l, ledger.Latest, func(s *rules.State) ([]*wire.RetiredCrawl, error) {
					return s.Catalog.Retirable(time.Now(), rules.Retention{Age: time.Hour, Crawls: keep}, 1024), nil
				}))
			}), "scan-ms")
			b.ReportMetric(milliseconds(func() { _, stop := start(catalog.NewCache(0)); stop() }), "load-ms")
			with, collection := heap()
			stop()
			without, baseline := heap()
			b.ReportMetric((with-without)/crawls, "heap-B/crawl")
			b.ReportMetric(collection-baseline, "gc-ms")
			runtime.KeepAlive(kv)
		})
	}
}

func makeEnded(ctx context.Context, l *ledger.Ledger, first, n int) (ids []string) {
	position := &wire.Position{Sequence: 1, Saved: 30, ArchiveBytes: 300_000, Spans: 1, Log: []*wire.Ref{{Object: pack.Name(1, "pack"), Length: 1}}}
	request := &wire.CommitRequest{Lease: lease}
	for i := first; i < first+n; i++ {
		spec := crawl.DefaultSpec()
		spec.Name, spec.Seeds = fmt.Sprint("small-", i), []string{fmt.Sprintf("http://news%d.test/", i)}
		c := must(l.Submit(ctx, fmt.Sprint("tenant", i%200), spec, ""))
		ids = append(ids, c.ID)
		request.Commits = append(request.Commits,
			&wire.Commit{Crawl: c.ID, Token: c.Head.Token, Version: c.Record.Version, Position: position, Generation: 1, Ending: wire.Ending_FINISH})
	}
	must(l.Commit(ctx, request))
	for _, id := range ids {
		file := &wire.SealedFile{Object: "warc/" + id + "/0000000000000000000-0123456789abcdef.warc.gz", Length: position.ArchiveBytes, Crcs: []uint32{1}}
		must(l.Seal(ctx, &wire.SealRequest{Crawl: id, File: file, Spans: 1}))
	}
	return ids
}

func milliseconds(work func()) float64 {
	began := time.Now()
	work()
	return time.Since(began).Seconds() * 1000
}

// heap returns the live bytes, and the milliseconds that a collection takes.
func heap() (bytes, collection float64) {
	runtime.GC()
	collection = milliseconds(runtime.GC)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc), collection
}
