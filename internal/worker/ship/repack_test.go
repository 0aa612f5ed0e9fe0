package ship

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A committer commits a section each second, and notes what is moved.
type committer struct {
	size, entries int
	end           int64
	sealed        int64
	moved         []*wire.Span
}

func (c *committer) Move(spans []*wire.Span) { c.moved = append(c.moved, spans...) }

// commitAMinute ends with a repack, and returns the size of its pack.
func commitAMinute(r *Repacker, began time.Time, upload error, crawls ...*committer) int64 {
	for second := range 60 {
		for _, c := range crawls {
			records := []pack.Run{{Records: bytes.Repeat([]byte{byte(second)}, c.size), Entries: make([]byte, c.entries)}}
			span := &wire.Span{Start: c.end, Ref: pack.NewWriter("shared").Section(records[0].Records)}
			c.end += span.Ref.Length
			r.Keep(began.Add(time.Duration(second)*time.Second), c, partition.Section{Span: span, Records: records}, c.sealed)
		}
	}
	w := pack.NewWriter("repacked")
	_ = r.repack(began.Add(time.Minute), w, func() error { return upload })
	return w.Size()
}

func TestOnlySlowCrawlsAreRepackedAndEachLiesInOnePiece(t *testing.T) {
	slow, slower, fast := &committer{size: 30_000, entries: 100}, &committer{size: 100, sealed: 1000}, &committer{size: 100_000}
	commitAMinute(NewRepacker(1<<30), time.Now(), nil, slow, slower, fast)
	if len(slow.moved) != 60 || len(slower.moved) != 50 || len(fast.moved) != 0 {
		t.Fatalf("moved %d, %d and %d spans", len(slow.moved), len(slower.moved), len(fast.moved))
	}
	for _, span := range slow.moved {
		if span.Ref.Offset-slow.moved[0].Ref.Offset != span.Start {
			t.Fatalf("%v does not follow its neighbour", span)
		}
	}
	if joined := pack.Join(slow.moved); len(joined) != 1 || joined[0].Entries.GetLength() != 6000 || !pack.Adjoin(joined[0].Ref, pack.Entries(joined[0])) {
		t.Errorf("the records and their entries take more than one read: %v", joined)
	}
}

func TestRepackerKeepsToItsMemoryAndMovesNothingThatWasNotStored(t *testing.T) {
	r, c, now := NewRepacker(100_000), &committer{size: 10_000}, time.Now()
	if size := commitAMinute(r, now, errors.New("no room"), c); size != 100_000 || len(c.moved) > 0 {
		t.Fatalf("a failed upload of %d bytes moved %d spans", size, len(c.moved))
	}
	commitAMinute(r, now.Add(time.Minute), nil, c)
	if len(c.moved) != 10 || r.bytes != 0 {
		t.Errorf("then %d were moved, and %d bytes stay counted", len(c.moved), r.bytes)
	}
}
