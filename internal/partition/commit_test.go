package partition

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// generationsNeeded checks the head's bounds against its log, and returns the true oldest.
func (b *bench) generationsNeeded() (oldest int64) {
	position := b.head.Position
	log, err := pack.ReadLog(b.t.Context(), b.store, position)
	if err != nil {
		b.t.Fatal(err)
	}
	oldest = position.GetNewestGeneration()
	for _, name := range log.Objects(b.head) {
		generation := pack.Generation(name)
		if oldest = min(oldest, generation); generation < position.OldestGeneration || generation > position.NewestGeneration {
			b.t.Fatalf("%s lies outside %v", name, position)
		}
	}
	return oldest
}

func TestHeadBoundsItsGenerationsAndAnIdleCrawlLetsOldOnesGo(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	b.site = tree(1000, 1)
	for i := range 200 {
		b.advance(time.Second)
		b.visit()
		if b.commit(); i%50 == 49 {
			b.head.SealedBytes = b.head.Position.ArchiveBytes
		}
		b.generationsNeeded()
	}
	last := b.head.Position.NewestGeneration
	b.advance(maxAge + time.Second)
	if b.commit(); b.generationsNeeded() <= last {
		t.Errorf("after a long rest it still needs generation %d", b.generationsNeeded())
	}
}

func TestCrawlThatWaitsForSealingLearnsOfItWithNothingToCommit(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	for i := range maxUnsealedSpans + 1 {
		b.p.commitLog.changes.spans = append(b.p.commitLog.changes.spans, &wire.Span{Ref: &wire.Ref{Object: pack.Name(1, fmt.Sprint(i)), Length: 1}})
	}
	if b.commit(); b.p.Demand(b.now).Limit != "sealing" {
		t.Fatalf("it is limited by %s", b.p.Demand(b.now).Limit)
	}
	b.head.SealedBytes = b.head.Position.ArchiveBytes
	if b.commit(); b.p.Demand(b.now).Limit == "sealing" {
		t.Error("it still waits")
	}
}

func TestACrawlGoesOnWithAnyNumberOfDamagedSpans(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	const rounds, spans = 3, maxUnsealedSpans + 1
	for range rounds {
		b.commitSpans(spans)
		b.head.SealedBytes, b.head.Gaps = b.head.Position.ArchiveBytes, []*wire.Gap{{Length: b.head.Position.ArchiveBytes}}
		if b.commit(); b.p.Demand(b.now).Limit == "sealing" {
			t.Fatalf("it waits for %d damaged spans to be sealed", b.head.Position.Spans)
		}
		if b.commit(); b.p.commitLog.log.spans.count >= shelfSpans || b.head.Position.Log[0].Length > 10<<10 {
			t.Fatalf("it keeps %d spans in memory, and its checkpoint has %d bytes", b.p.commitLog.log.spans.count, b.head.Position.Log[0].Length)
		}
		b.takeOver()
	}
	log, err := pack.ReadLog(t.Context(), b.store, b.head.Position)
	if err != nil {
		t.Fatal(err)
	}
	if found, err := log.Between(t.Context(), b.store, b.head, 0, b.head.SealedBytes); len(found) != rounds*spans {
		t.Errorf("%d spans can be found: %v", len(found), err)
	}
	b.head.Gaps = nil
	if b.commitSpans(1); len(b.p.commitLog.log.shelves) > 0 {
		t.Error("it keeps the shelves of a gap that has been sealed")
	}
}

func TestSpansOfAGapOutlastCheckpointsAndTakeoversUntilItIsSealed(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.Robots = crawl.RobotsIgnore })
	b.site = tree(1000, 1)
	crawlOn := func() {
		for range 3 {
			b.advance(maxAge + time.Second) // so that each commit is a checkpoint
			b.visit()
			b.commit()
		}
	}
	crawlOn()
	log, err := pack.ReadLog(t.Context(), b.store, b.head.Position)
	if err != nil {
		t.Fatal(err)
	}
	b.head.SealedBytes, b.head.Gaps = b.head.Position.ArchiveBytes, []*wire.Gap{{Length: log.Unsealed(nil)[0].Ref.Length}}
	for range 2 {
		crawlOn()
		if pages := b.archived(); pages["http://h0.test/0"] != 1 || pages["http://h0.test/1"] != 0 {
			t.Errorf("want the first page in the log, and not the second: %v", pages)
		}
		b.takeOver()
	}
	b.head.Gaps = nil
	if crawlOn(); b.archived()["http://h0.test/0"] != 0 {
		t.Error("the log keeps a gap that has been sealed")
	}
}

func TestMovedSpansLetTheirPacksGoThroughCheckpointsAndTakeovers(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	b.site = tree(1000, 1)
	spans := func() []*wire.Span {
		log, err := pack.ReadLog(t.Context(), b.store, b.head.Position)
		if err != nil {
			t.Fatal(err)
		}
		return log.Unsealed(nil)
	}
	homes := map[int64]string{} // of the moved spans, by their starts
	for i := range 200 {
		b.advance(time.Second)
		if i%10 < 9 {
			b.visit()
		} else { // with nothing else to commit, and named ahead
			w := pack.NewWriter(pack.Name(b.names.Load()+50, "copies"))
			for _, span := range spans()[len(homes):] {
				data, err := pack.Read(t.Context(), b.store, span.Ref)
				if err != nil {
					t.Fatal(err)
				}
				ref := w.Section(data)
				homes[span.Start] = ref.Object
				b.p.Move([]*wire.Span{{Start: span.Start, Ref: ref}, {Start: span.Start, Ref: w.Section(bytes.ToUpper(data))}})
			}
			if err := w.Upload(t.Context(), b.store); err != nil {
				t.Fatal(err)
			}
		}
		if b.commit(); i%70 == 69 {
			b.takeOver()
		}
		b.generationsNeeded()
		for _, span := range spans() {
			if home, moved := homes[span.Start]; moved && span.Ref.Object != home {
				t.Fatalf("after %d commits %v is not in %s", i+1, span, home)
			}
		}
	}
	if saved := len(b.archived()); len(homes) < 100 || int64(saved) != b.head.Position.Saved {
		t.Errorf("%d spans were moved, and %d of %d pages are there", len(homes), saved, b.head.Position.Saved)
	}
}

func TestCommitAnswersForTheAgeOfACopy(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	b.names.Store(10)
	b.p.Move([]*wire.Span{{Ref: &wire.Ref{Object: pack.Name(3, "copies"), Length: 1}}})
	pending := b.p.BeginCommit(b.now)
	if err := pending.Prepare(t.Context()); err != nil {
		t.Fatal(err)
	}
	if commit := pending.Write(pack.NewWriter(b.newName())); commit.Generation != 3 {
		t.Errorf("the floor would be compared with generation %d", commit.Generation)
	}
}
