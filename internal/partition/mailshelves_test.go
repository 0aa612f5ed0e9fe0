package partition

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// The root confirms nothing. Each commit has a batch, small or large, and two in three are checkpoints.
func TestMailIsStoredAboutOnceHoweverManyCheckpointsComeBeforeItIsConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 0))
		d := newAlbum(t, random, 2, func(*crawl.Limits) {})
		b := d.parts[0]
		stored := func() (bytes int64) {
			for _, object := range d.store.Objects() {
				bytes += object.Size
			}
			return bytes
		}
		var sent int64
		for n := range 100 {
			data := make([]byte, []int{200, 100_000}[random.IntN(2)])
			b.p.division.news = append(b.p.division.news, &wire.Parcel{Bucket: wire.AllBuckets - 1, Data: data})
			if b.p.commitLog.changes.results++; n%3 > 0 {
				b.p.commitLog.log.checkpointed = b.now.Add(-2 * maxAge)
			}
			b.commit()
			if sent += int64(len(data)); n%10 == 9 {
				wantMailToOutlast(t, b)
			}
		}
		if got := stored(); got < sent || got > sent*3/2 {
			t.Errorf("%d bytes of mail have taken %d of the store", sent, got)
		}

		b.p.Answered(b.now, &wire.PartAnswer{ConfirmedBatch: b.head.Position.Sequence})
		b.p.commitLog.changes.results++
		b.p.commitLog.log.checkpointed = b.now.Add(-2 * maxAge)
		b.commit()
		if wantMailToOutlast(t, b); len(b.p.division.mailbox.shelves) > 0 {
			t.Error("the log keeps mail that is confirmed")
		}
	})
}

// wantMailToOutlast gives a part a new holder, which must find the same mail, in objects that the collector would keep.
func wantMailToOutlast(t *testing.T, b *partBench) {
	t.Helper()
	before := b.p.division.mailbox.batches
	b.takeOver()
	after := b.p.division.mailbox
	if !slices.EqualFunc(before, after.batches, func(a, b *wire.Batch) bool { return proto.Equal(a, b) }) {
		t.Fatalf("of %d batches, a new holder has %d, or others", len(before), len(after.batches))
	}
	log, err := pack.ReadLog(t.Context(), b.store, b.head.Position)
	if err != nil {
		t.Fatal(err)
	}
	for _, shelf := range after.shelves {
		if !slices.Contains(log.Objects(b.head), shelf.Ref.Object) {
			t.Fatal("the collector would delete", shelf)
		}
	}
}
