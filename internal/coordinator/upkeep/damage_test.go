package upkeep_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// damageNextSpan commits a span, and damages it once the log lies in other packs.
// It returns the span, and a function that restores it.
func (h *holder) damageNextSpan(harm func(*wire.Ref)) (span *wire.Span, restore func()) {
	h.commit(0, wire.Ending_KEEP)
	log := must(pack.ReadLog(h.ctx, h.store, must(h.ledger.Crawl(h.ctx, ledger.Latest, h.id)).Head.Position))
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
		if head := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head; head.Position.Spans-head.SealedSpans > 100 {
			w.Fatalf("sealing is stuck at span %d of %d", head.SealedSpans, head.Position.Spans)
		}

		h.commit(0, wire.Ending_FINISH)
		time.Sleep(time.Hour)
		c := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)) // it must not have retired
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
		if _, inLedger := w.ledger.Crawl(w.ctx, ledger.Latest, h.id); h.audit(0) != nil || len(packs) > 0 || inLedger == nil {
			w.Errorf("want it sealed and retired; audit: %v; packs: %v", h.audit(0), packs)
		}
	})
}

func TestAnObjectIsNamedForAsLongAsAnyIsDamaged(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealBytes: 1 << 30, SealAge: time.Hour, CollectEvery: time.Hour}, func(w *world) {
		h := w.submit("library", "")
		corrupt := func(r *wire.Ref) { w.store.Corrupt(r.Object, r.Offset) }
		var restores []func()
		for range 100 { // as many as are named at first
			_, restore := h.damageNextSpan(corrupt)
			restores = append(restores, restore)
		}
		last, _ := h.damageNextSpan(corrupt)
		h.commit(0, wire.Ending_FINISH)
		gaps := func() []*wire.Gap { return must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head.Gaps }
		await := func(n int) {
			for began := time.Now(); len(gaps()) != n; time.Sleep(time.Minute) {
				if time.Since(began) > 24*time.Hour {
					w.Fatalf("there are %d gaps, want %d", len(gaps()), n)
				}
			}
		}
		if await(101); gaps()[100].Object != "" {
			w.Fatal("the last gap has a name already")
		}
		for _, restore := range restores {
			restore()
		}
		await(1)
		time.Sleep(5 * time.Minute)
		if left := gaps(); len(left) != 1 || left[0].Object != last.Ref.Object {
			w.Errorf("the gaps are %v, want one that names %s", left, last.Ref.Object)
		}
	})
}

// unreadable returns the crawls that WASAPI's list names as damaged.
func (w *world) unreadable(tenant string) []string {
	return must(w.catalog.Files(w.ctx, catalog.FileQuery{Tenant: tenant, Limit: 100})).Damaged
}

// forget gives the world a coordinator that has read nothing yet.
func (w *world) forget() { w.catalog.Cache = catalog.Unheard() }

func TestNoOneObjectCostsAnEndedCrawlItsPlaceInAListOrItsOtherFiles(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealBytes: 1, KeepEnded: time.Second}, func(w *world) {
		w.finish("neighbour", "")
		time.Sleep(time.Minute)
		h := w.submit("library", "")
		time.Sleep(time.Minute)
		visit := time.Now()
		h.commit(0, wire.Ending_KEEP)
		time.Sleep(time.Minute)
		h.commit(0, wire.Ending_FINISH)
		time.Sleep(5 * time.Minute)
		records, _ := w.objects("ended/")
		nodes, _ := w.objects("catalog/")
		volumes, _ := w.objects(archive.Folder(h.id) + "volume-")
		for _, name := range slices.Concat(records, nodes, volumes) {
			sound := must(store.Read(w.ctx, w.store, name))
			for _, harm := range []func(){func() { w.store.Corrupt(name, 0) }, func() { check(w.store.Delete(w.ctx, name)) }} {
				harm()
				w.forget()
				for _, tenant := range []string{"library", ""} {
					for _, from := range []time.Time{{}, visit} {
						if got := w.filesSince(tenant, from); len(slices.DeleteFunc(got, func(id string) bool { return id != h.id })) != 2 {
							w.Fatalf("without %s, tenant %q has %v since %v", name, tenant, got, from)
						}
					}
				}
				check(h.audit(0))
			}
			check(store.Write(w.ctx, w.store, name, sound))
		}
	})
}

func TestACrawlWithoutAReadableRecordIsKnownAsDamagedAndCanBeDeleted(t *testing.T) {
	for _, lost := range []bool{false, true} {
		simulate(t, 1, upkeep.Policy{KeepEnded: time.Second}, func(w *world) {
			h := w.finish("library", "")
			time.Sleep(time.Minute)
			names, _ := w.objects("ended/")
			for _, name := range names {
				if w.store.Corrupt(name, 0) && lost {
					check(w.store.Delete(w.ctx, name))
				}
			}
			w.forget()
			for tenant, want := range map[string]error{"library": pack.ErrDamaged, "": pack.ErrDamaged, "neighbour": ledger.ErrNoCrawl} {
				if _, err := w.catalog.CrawlOf(w.ctx, tenant, h.id); !errors.Is(err, want) {
					w.Errorf("lost: %t: tenant %q gets %v", lost, tenant, err)
				}
			}
			for _, tenant := range []string{"library", ""} {
				if got := w.unreadable(tenant); !slices.Equal(got, []string{h.id}) {
					w.Errorf("lost: %t: the list of tenant %q has %v as damaged", lost, tenant, got)
				}
			}
			check(w.catalog.DeleteDamaged(w.ctx, ledger.OwnWork, h.id, []string{"neighbour", "library"}, false))
			time.Sleep(2 * time.Hour)
			files, _ := w.objects("warc/")
			if _, err := w.catalog.CrawlOf(w.ctx, "library", h.id); !errors.Is(err, ledger.ErrNoCrawl) || len(files)+len(w.unreadable("library")) > 0 || ledger.View(w.ledger, (*rules.Storage).SealedBytes) != 0 {
				w.Errorf("lost: %t: after its deletion: %v, %v, %d bytes", lost, err, files, ledger.View(w.ledger, (*rules.Storage).SealedBytes))
			}
		})
	}
}

func TestTheOperatorsListOfCrawlsNamesOneWhoseRecordIsMissing(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second}, func(w *world) {
		h := w.finish("library", "")
		time.Sleep(time.Minute)
		names, _ := w.objects("ended/")
		for _, name := range names {
			check(w.store.Delete(w.ctx, name))
		}
		w.forget()
		listed := func(tenant string) bool {
			page, _, err := pageOf(w.ctx, w.catalog, ledger.Query{Tenant: tenant, Limit: 10})
			check(err)
			return slices.ContainsFunc(page, func(c ledger.Crawl) bool { return c.ID == h.id })
		}
		if !listed("library") {
			w.Fatal("its tenant's list lacks it")
		}
		if !listed("") {
			w.Error("the operator's list lacks it")
		}
	})
}

func TestALostCopyOfTheCatalogsObjectsIsMadeAgain(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, CollectEvery: time.Hour, Shape: tiny()}, func(w *world) {
		for range 10 {
			w.finish("library", "")
		}
		time.Sleep(5 * time.Minute)
		records, _ := w.objects("ended/")
		nodes, _ := w.objects("catalog/")
		sound := map[string][]byte{}
		for i, name := range slices.Concat(records, nodes) {
			if sound[name] = must(store.Read(w.ctx, w.store, name)); i%4 == 0 {
				check(w.store.Delete(w.ctx, name))
			} else if i%4 == 3 {
				w.store.Corrupt(name, 5)
			}
		}
		time.Sleep(30 * time.Minute)
		for name, want := range sound {
			if got, err := store.Read(w.ctx, w.store, name); !bytes.Equal(got, want) {
				w.Errorf("%s is not as it was: %v", name, err)
			}
		}
	})
}

func TestTheFilesOfACrawlThatRetiredWithoutItsVolumeAreListedOnceThatIsRestored(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealBytes: 1, KeepEnded: time.Minute, MaxEnded: 10}, func(w *world) {
		h := w.submit("library", "")
		h.commit(0, wire.Ending_KEEP)
		time.Sleep(10 * time.Second)
		h.commit(0, wire.Ending_FINISH)
		time.Sleep(10 * time.Second)
		volumes, _ := w.objects(archive.Folder(h.id) + "volume-")
		harm := func() { // and undo it
			for _, name := range volumes {
				w.store.Corrupt(name, 0)
			}
		}
		harm()
		time.Sleep(5 * time.Minute)
		if got := w.unreadable("library"); ledger.Ask(w.ledger, (*rules.Crawls).Has, h.id) || !slices.Equal(got, []string{h.id}) {
			w.Errorf("it is in the ledger: %t; the list has %v as damaged", ledger.Ask(w.ledger, (*rules.Crawls).Has, h.id), got)
		}
		harm()
		if got := w.filesSince("library", time.Time{}); len(got) != 2 || len(w.unreadable("library")) > 0 {
			w.Errorf("once restored, the list has %v", got)
		}
	})
}
