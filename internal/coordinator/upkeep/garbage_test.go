package upkeep_test

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestGarbageIsCollectedAlthoughSomeReadsOfEachPassFail(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealAge: 24 * time.Hour, CollectEvery: 15 * time.Second, Grace: 15 * time.Second}, func(w *world) {
		for range 200 {
			w.submit("library", "").commit(0, wire.Ending_KEEP)
		}
		garbage := pack.Name(1, "garbage") // beside the logs
		check(store.Write(w.ctx, w.store, garbage, nil))
		var reads atomic.Int64
		w.shaky.SetHook(func(call storetest.Call) storetest.Fault {
			if call.Op == storetest.Get && reads.Add(1)%50 == 0 {
				return storetest.Fault{Err: storetest.ErrInjected}
			}
			return storetest.Fault{}
		})
		time.Sleep(3 * time.Minute)
		if left, _ := w.objects(garbage); slices.Contains(left, garbage) {
			w.Error("the garbage is still there")
		}
	})
}

func TestAFileThatLandsLongAfterItsCrawlHasRetiredIsDeleted(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, CollectEvery: time.Hour}, func(w *world) {
		h := w.finish("library", "")
		time.Sleep(time.Hour)
		want, _ := w.objects(archive.Prefix)
		check(store.Write(w.ctx, w.store, archive.Folder(h.id)+h.id+"-000000000000000-late.warc.gz", nil))
		time.Sleep(7 * time.Hour)
		if got, _ := w.objects(archive.Prefix); !slices.Equal(got, want) || h.audit(0) != nil {
			w.Errorf("the store has %v, want %v", got, want)
		}
	})
}

func TestGarbageThatCommitsHaveNamedNeedsNoListingAndIdleCrawlsCostNothing(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealAge: 24 * time.Hour, Grace: time.Minute}, func(w *world) {
		for range 200 {
			w.submit("library", "").commit(0, wire.Ending_KEEP)
		}
		time.Sleep(5 * time.Minute)
		idle, _ := w.objects(pack.Prefix)
		w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.List && strings.HasPrefix(call.Name, pack.Prefix) {
				fault.Err = storetest.ErrInjected
			} else if slices.Contains(idle, call.Name) {
				w.Errorf("%v, for a crawl that has not changed", call)
			}
			return fault
		})
		h := w.submit("library", "")
		for range 200 {
			h.commit(time.Second, wire.Ending_KEEP)
		}
		time.Sleep(3 * time.Minute)
		head := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head
		want := slices.Concat(idle, must(pack.ReadLog(w.ctx, w.store, head.Position)).Objects(head))
		if left, _ := w.objects(pack.Prefix); !slices.Equal(left, slices.Compact(slices.Sorted(slices.Values(want)))) {
			w.Errorf("while it runs, the store has %d objects", len(left))
		}
		h.commit(0, wire.Ending_FINISH)
		time.Sleep(3 * time.Minute)
		if left, _ := w.objects(pack.Prefix); !slices.Equal(left, idle) {
			w.Errorf("the store has %d objects, of which it needs %d", len(left), len(idle))
		}
	})
}

// The second of each pair of cases plants a bug, which must show.
func TestAnObjectThatOneCrawlLetsGoOfStaysForAnotherWhoseLogCannotBeRead(t *testing.T) {
	for name, test := range map[string]struct {
		tamper func(*wire.Position)
		lost   bool
	}{
		"its commit names it":         {func(*wire.Position) {}, false},
		"its commit names too little": {func(p *wire.Position) { p.Added = &wire.Added{} }, true},
		"its commit names nothing":    {func(p *wire.Position) { p.Added = nil }, false},
		"unread logs protect no pack": {func(p *wire.Position) { p.Added, p.NewestGeneration = nil, -1 }, true},
	} {
		simulate(t, 1, upkeep.Policy{}, func(w *world) {
			time.Sleep(time.Minute + time.Second)
			w.shared = true
			h := w.submit("library", "")
			h.tamper = func(c *wire.Commit) { test.tamper(c.Position) }
			h.commit(0, wire.Ending_KEEP)
			log := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head.Position.Log[0].Object
			w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
				if call.Op == storetest.Get && call.Name == log {
					fault.Err = storetest.ErrInjected
				}
				return fault
			})
			w.finish("neighbour", "")
			time.Sleep(10 * time.Minute)
			if err := h.audit(0); (err != nil) != test.lost {
				w.Errorf("%s: the audit says %v", name, err)
			}
		})
	}
}

func TestACollectorThatIsFarBehindEndsEachPassInTimeAndCatchesUp(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealAge: 24 * time.Hour, Grace: time.Second}, func(w *world) {
		w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Delete {
				fault.Err = storetest.ErrInjected
			}
			return fault
		})
		slow := w.store.View(func(call storetest.Call) (fault storetest.Fault) {
			if strings.HasPrefix(call.Name, pack.Prefix) {
				fault.Delay = 10 * time.Second
			}
			return fault
		})
		collector := upkeep.NewCollector(upkeep.Config{
			Ledger: w.ledger, Store: slow, Log: slog.New(slog.DiscardHandler), CheckStore: func(context.Context) error { return nil },
		})
		check(collector.Collect(w.ctx))
		for range 600 {
			w.submit("library", "").commit(0, wire.Ending_FINISH)
		}
		for passes := 0; ; passes++ {
			time.Sleep(time.Minute)
			ctx, cancel := context.WithTimeout(w.ctx, 2*time.Minute)
			err := cmp.Or(collector.Collect(ctx), ctx.Err())
			cancel()
			if left, _ := w.objects(pack.Prefix); err != nil || passes == 10 {
				w.Fatalf("pass %d leaves %d objects: %v", passes, len(left), err)
			} else if len(left) == 0 {
				break
			}
		}
	})
}
