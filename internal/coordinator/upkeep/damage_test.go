package upkeep_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// damageNextSpan commits a span, and damages it once the log lies in other packs.
// It returns the span, and a function that restores it.
func (h *holder) damageNextSpan(harm func(*wire.Ref)) (span *wire.Span, restore func()) {
	h.commit(0, wire.Ending_KEEP)
	log := must(pack.ReadLog(h.ctx, h.store, must(h.ledger.Crawl(h.ctx, h.id)).Head.Position))
	span = log.Entries[len(log.Entries)-1].Spans[len(log.Entries[len(log.Entries)-1].Spans)-1]
	for range 4 { // by then there has been a checkpoint
		h.commit(0, wire.Ending_KEEP)
	}
	sound := must(io.ReadAll(must(h.store.Get(h.ctx, span.Ref.Object, 0, -1))))
	harm(span.Ref)
	return span, func() {
		check(h.store.Delete(h.ctx, span.Ref.Object))
		check(h.store.Put(h.ctx, span.Ref.Object, bytes.NewReader(sound), int64(len(sound))))
	}
}

func TestSealingPassesOverDamageAndReturnsToItOnceItIsRestored(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealBytes: 2000, SealAge: time.Minute, KeepEnded: time.Second}, func(w *world) {
		h := w.submit("library", "")
		h.commit(0, wire.Ending_KEEP)
		flipped, restoreFlipped := h.damageNextSpan(func(r *wire.Ref) { w.store.Corrupt(r.Object, r.Offset) })
		lost, restoreLost := h.damageNextSpan(func(r *wire.Ref) { check(w.store.Delete(w.ctx, r.Object)) })
		for range 600 {
			h.commit(time.Second, wire.Ending_KEEP)
		}
		if head := must(w.ledger.Crawl(w.ctx, h.id)).Head; head.Position.Spans-head.SealedSpans > 100 {
			w.Fatalf("sealing is stuck at span %d of %d", head.SealedSpans, head.Position.Spans)
		}

		h.commit(0, wire.Ending_FINISH)
		time.Sleep(time.Hour)
		c := must(w.ledger.Crawl(w.ctx, h.id)) // it must not have retired
		sealed := int64(0)
		for _, file := range c.Files {
			sealed += file.Length
		}
		if want := c.Head.Position.ArchiveBytes - flipped.Ref.Length - lost.Ref.Length; sealed != want {
			w.Errorf("%d bytes are sealed, want all but the damaged: %d", sealed, want)
		}
		if packs, _ := w.objects(pack.Prefix); !slices.Contains(packs, flipped.Ref.Object) || len(packs) > 10 {
			w.Errorf("want the damaged pack kept, and the sealed ones collected: %v", packs)
		}
		if h.audit(0) == nil {
			w.Error("a download passed over the damage")
		}

		restoreFlipped()
		restoreLost()
		if err := h.audit(0); err != nil {
			w.Errorf("once restored: %v", err)
		}
		time.Sleep(10 * time.Minute)
		packs, _ := w.objects(pack.Prefix)
		if _, inLedger := w.ledger.Crawl(w.ctx, h.id); h.audit(0) != nil || len(packs) > 0 || inLedger == nil {
			w.Errorf("want it sealed and retired; audit: %v; packs: %v", h.audit(0), packs)
		}
	})
}
