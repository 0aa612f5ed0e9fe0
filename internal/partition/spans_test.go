package partition

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestASpanListGivesBackEveryFieldOfItsSpans(t *testing.T) {
	fields := func(m proto.Message) int { return m.ProtoReflect().Descriptor().Fields().Len() }
	if fields(&wire.Span{}) != 5 || fields(&wire.Ref{}) != 4 { // No committed span has loose entries.
		t.Fatal("spanList must keep the new field, or checkpoints would lose it")
	}
	random := rand.New(rand.NewPCG(1, 2))
	number := func() int64 { return int64(random.Uint64()) >> random.IntN(64) }
	ref := func() *wire.Ref {
		name := oneOf(random, "", "d", pack.Name(7, "a-1"), pack.Name(7, "a-10"), pack.Name(number(), fmt.Sprint(number())))
		return &wire.Ref{Object: name, Offset: number(), Length: number(), Crc: random.Uint32()}
	}
	var list spanList
	var want []*wire.Span
	for range 200 {
		var added []*wire.Span
		for range random.IntN(4) {
			added = append(added, &wire.Span{Start: number(), Ref: ref(), Continued: random.IntN(2) == 0, Entries: oneOf(random, nil, &wire.Ref{}, ref())})
		}
		longer, equal := list.with(added), func(a, b *wire.Span) bool { return proto.Equal(a, b) }
		if !slices.EqualFunc(list.all(), want, equal) || !slices.EqualFunc(longer.all(), slices.Concat(want, added), equal) {
			t.Fatalf("it differs after %d spans and %v", len(want), added)
		}
		list, want = longer, append(want, added...)
	}
}

// commitSpans commits so many spans, like those of a crawl that saves a page into each of its worker's packs.
func (b *bench) commitSpans(n int) {
	for i := range int64(n) {
		name := pack.Name(100+i/15, "abcdefghijkl-"+strconv.FormatInt(50_000+4*i, 36))
		b.p.commitLog.changes.spans = append(b.p.commitLog.changes.spans, &wire.Span{
			Ref:     &wire.Ref{Object: name, Offset: 1 << 20, Length: 7000, Crc: 1 << 31},
			Entries: &wire.Ref{Offset: 1<<20 + 7000, Length: 200, Crc: 1 << 31},
		})
	}
	b.p.commitLog.changes.results++
	b.commit()
}

func liveHeapBytes() int64 {
	runtime.GC()
	runtime.GC() // Pooled buffers outlast one collection.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A worker has 512 KiB for each crawl, and a polite crawl has 1,800 spans when it is sealed.
func TestUnsealedSpansTakeLittleMemoryAndCountInThePool(t *testing.T) {
	const spans, most = 40_000, 40
	b := newBench(t, func(*crawl.Spec) {})
	b.commit()
	idle := b.memory.Used()
	wantCharged := func(when string) {
		if charged := b.memory.Used() - idle; charged < spans*most/2 || charged > spans*most {
			t.Errorf("%s, the pool counts %d bytes for %d spans", when, charged, spans)
		}
	}
	b.p.commitLog.log.checkpointed = b.now.Add(-2 * maxAge) // so that no piece of the log holds them
	b.commitSpans(spans)
	wantCharged("after a commit")
	b.takeOver()
	wantCharged("under a new holder")

	held := liveHeapBytes()
	b.head.SealedBytes = b.head.Position.ArchiveBytes
	if b.commitSpans(0); b.memory.Used() > idle+1<<10 {
		t.Errorf("once they are sealed the pool's load is %v, and it was %v", b.memory.Used(), idle)
	}
	if each := (held - liveHeapBytes()) / spans; each > 2*most {
		t.Errorf("each span took %d bytes", each)
	}
}

func TestCrawlsWaitForSealingOnceAllTheirSpansTakeTooMuchMemory(t *testing.T) {
	worker := newBench(t, func(*crawl.Spec) {})
	worker.setMemory(3 << 19)
	crawlWith := func(spans int) *bench {
		b := newBench(t, func(*crawl.Spec) {})
		b.memory = worker.memory
		b.takeOver()
		b.commitSpans(spans)
		return b
	}
	waits := func(b *bench) bool { return b.p.Demand(b.now).Limit == string(crawl.BySealing) }
	first, second, ordinary := crawlWith(12_000), crawlWith(12_000), crawlWith(2000)
	if waits(first) || !waits(second) || waits(ordinary) {
		t.Fatalf("only the crawl that filled the memory should wait: %v, %v, %v", waits(first), waits(second), waits(ordinary))
	}
	first.p.Free(first.now)
	if second.commit(); waits(second) {
		t.Error("it still waits, although another crawl has made room")
	}
}

func TestACommitThatIsAnsweredLateLeavesNoChargeForSpans(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	b.commitSpans(100)
	b.p.commitLog.changes.results++
	pending := b.p.BeginCommit(b.now)
	if err := pending.Prepare(t.Context()); err != nil {
		t.Fatal(err)
	}
	pending.Write(pack.NewWriter(b.newName()))
	b.p.Free(b.now)
	if b.p.Committed(b.now, pending, &wire.CommitResult{}); b.memory.Used() != 0 {
		t.Errorf("the pool's load is %v", b.memory.Used())
	}
}

// Sealing cannot take damaged spans away, so a crawl that waited for it would wait as long as its neighbours run.
func TestDamagedSpansDoNotMakeACrawlWaitBecauseOfOthersSpans(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	b.hoard("")
	wantWait := func(want bool, when string) {
		if b.commitSpans(0); (b.p.Demand(b.now).Limit == string(crawl.BySealing)) != want {
			t.Errorf("%s, its limit is %q", when, b.p.Demand(b.now).Limit)
		}
	}
	b.commitSpans(unsealedSpansOverBudget + 1)
	wantWait(true, "before sealing has tried its spans")
	b.head.SealedBytes = b.head.Position.ArchiveBytes
	b.head.Gaps = []*wire.Gap{{Length: b.head.SealedBytes}}
	wantWait(false, "once they lie in a gap")
	b.takeOver()
	b.commitSpans(unsealedSpansOverBudget)
	wantWait(false, "under a new holder")
	b.commitSpans(1)
	wantWait(true, "with too many beyond the gap")
}
