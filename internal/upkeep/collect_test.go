package upkeep

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// BenchmarkMark is the design target at its worst: every one of 10,000 crawls is
// old, and halfway to being sealed. Ten share each of a million packs.
func BenchmarkMark(b *testing.B) {
	const crawls, spans = 10_000, 1000
	s := storetest.New()
	var roots []ledger.Root
	for worker := range crawls / 10 {
		entry := &wire.LogEntry{Sequence: 1}
		for i := range int64(spans) {
			ref := &wire.Ref{Object: pack.Name(1+i/15, fmt.Sprintf("%012d-%d", worker, i)), Length: 7000, Crc: 1}
			entry.Spans = append(entry.Spans, &wire.Span{Start: i * ref.Length, Ref: ref})
		}
		log, _ := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}})
		w := pack.NewWriter(pack.Name(spans/15+1, fmt.Sprint(worker)))
		position := &wire.Position{Sequence: 1, ArchiveBytes: spans * 7000, OldestGeneration: 1, Log: []*wire.Ref{w.Section(log)}}
		if err := w.Upload(b.Context(), s); err != nil {
			b.Fatal(err)
		}
		for range 10 {
			roots = append(roots, ledger.Root{Head: &wire.Head{Holder: "worker", Position: position}})
		}
	}
	c := newCollector(Config{Store: s})
	for b.Loop() {
		if _, err := c.mark(b.Context(), roots, spans/15); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(s.Stats().GetBytes)/1e6/float64(b.N), "MB-read/op")
}
