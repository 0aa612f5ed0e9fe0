package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/pack"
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
		b.p.changes.spans = append(b.p.changes.spans, &wire.Span{Ref: &wire.Ref{Object: pack.Name(1, fmt.Sprint(i)), Length: 1}})
	}
	if b.commit(); b.p.Demand(b.now).Limit != "sealing" {
		t.Fatalf("it is limited by %s", b.p.Demand(b.now).Limit)
	}
	b.head.SealedBytes = b.head.Position.ArchiveBytes
	if b.commit(); b.p.Demand(b.now).Limit == "sealing" {
		t.Error("it still waits")
	}
}
