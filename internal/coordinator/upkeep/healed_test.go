package upkeep_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestARetiredCrawlIsKnownAsDamagedUntilItIsRestoredOrDeleted(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second}, func(w *world) {
		h := w.submit("library", "")
		h.commit(0, wire.Ending_FINISH)
		time.Sleep(time.Minute)
		if _, err := w.ledger.Crawl(w.ctx, ledger.Latest, h.id); !errors.Is(err, ledger.ErrRetired) {
			w.Fatalf("it has not retired: %v", err)
		}
		c := must(w.catalog.Crawl(w.ctx, h.id))
		file := c.Files[0]
		sound := must(store.Read(w.ctx, w.store, file.Object))
		wantPlaces := func(when string, want int) {
			time.Sleep(time.Minute)
			if got := ledger.Ask(w.ledger, (*rules.Checks).Damage, h.id); len(got) != want {
				w.Errorf("%s it has the places %v", when, got)
			}
		}
		header, records := &wire.Ref{Object: file.Object, Length: file.HeaderBytes}, pack.Split(file.Object, file.HeaderBytes, file.Length, file.Crcs)[0].Ref
		for _, place := range []*wire.Ref{header, records} {
			w.store.Corrupt(place.Object, place.Offset)
			check(w.ledger.NoteDamage(w.ctx, h.id, &wire.Ref{Object: pack.Name(1, "collected"), Length: 1}))
			check(w.ledger.NoteDamage(w.ctx, h.id, place))
			wantPlaces("while it is damaged", 1)
			check(w.store.Delete(w.ctx, file.Object))
			check(store.Write(w.ctx, w.store, file.Object, sound))
			wantPlaces("once it is restored", 0)
		}
		check(w.ledger.NoteDamage(w.ctx, h.id, header))
		check(w.catalog.Delete(w.ctx, ledger.OwnWork, c))
		check(w.ledger.NoteDamage(w.ctx, h.id, header))
		wantPlaces("once it is deleted", 0)
	})
}

func TestSpansOnShelvesKeepTheirPacksAndHeal(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealBytes: 2000, SealAge: time.Minute}, func(w *world) {
		h := w.submit("library", "")
		h.shelves = true
		h.commit(0, wire.Ending_KEEP)
		span, restore := h.damageNextSpan(func(r *wire.Ref) { w.store.Corrupt(r.Object, r.Offset) })
		for range 120 {
			h.commit(time.Second, wire.Ending_KEEP)
		}
		h.commit(0, wire.Ending_FINISH)
		time.Sleep(5 * time.Minute)
		head := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head
		log := must(pack.ReadLog(w.ctx, w.store, head.Position))
		if packs, _ := w.objects(pack.Prefix); len(log.Shelves(head)) != 1 || len(log.Unsealed(head)) > 0 || !slices.Contains(packs, span.Ref.Object) {
			w.Fatalf("want the span only on a shelf, and its pack kept: %v, %v", log.Shelves(head), packs)
		}
		restore()
		if err := h.audit(0); err != nil {
			w.Errorf("once restored: %v", err)
		}
		time.Sleep(10 * time.Minute)
		if packs, _ := w.objects(pack.Prefix); h.audit(0) != nil || len(packs) > 0 {
			w.Errorf("want it sealed; audit: %v; packs: %v", h.audit(0), packs)
		}
	})
}
