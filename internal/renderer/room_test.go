package renderer

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// waitForGood begins a page that waits until it is evicted, or the test ends. The result is nil until the page has had a turn.
func waitForGood(t *testing.T, ts *turns, tenant, crawl string, bytes int64) (begun *atomic.Pointer[turn]) {
	begun = new(atomic.Pointer[turn])
	go func() {
		turn, err := ts.begin(t.Context(), &wire.RenderJob{Tenant: tenant, Crawl: crawl})
		if err != nil {
			return
		}
		defer turn.end()
		begun.Store(turn)
		_ = turn.pause(bytes, func() error { <-turn.ctx.Done(); return turn.ctx.Err() })
	}()
	synctest.Wait()
	return begun
}

func isEvicted(t *turn) bool { return errors.Is(context.Cause(t.ctx), errEvicted) }

func TestWaitingPagesKeepNoOtherTenantsPageFromStartingOrWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places = roomPerBrowser / leastKept
		ts := newTurns(1, math.MaxInt64)
		var hoard []*turn
		for range places {
			hoard = append(hoard, waitForGood(t, ts, "a", "hoard", 0).Load())
		}
		for n := 1; n <= places/2; n++ {
			other := waitForGood(t, ts, "b", "other", 0).Load()
			evicted := 0
			for _, page := range hoard {
				if isEvicted(page) {
					evicted++
				}
			}
			if other == nil || isEvicted(other) || evicted != n || ts.all.kept > roomPerBrowser {
				t.Fatalf("the other tenant's page %d is %+v, %d of the hoard are evicted, and %d bytes are kept", n, other, evicted, ts.all.kept)
			}
		}
	})
}

func TestALargePageIsEvictedBeforeAnotherTenantsSmallOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts := newTurns(1, math.MaxInt64)
		first, second := waitForGood(t, ts, "b", "small", 0).Load(), waitForGood(t, ts, "b", "small", 0).Load()
		large := waitForGood(t, ts, "a", "large", roomPerBrowser-leastKept).Load()
		if !isEvicted(large) || isEvicted(first) || isEvicted(second) {
			t.Errorf("evicted: the large page %t, the small ones %t and %t", isEvicted(large), isEvicted(first), isEvicted(second))
		}
	})
}

func TestACrawlsNextPageTakesThePlaceOnlyOfOneThatHasWaitedLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts := newTurns(1, math.MaxInt64)
		first := waitForGood(t, ts, "a", "c", roomPerBrowser).Load()
		next := waitForGood(t, ts, "a", "c", 0)
		if next.Load() != nil || isEvicted(first) {
			t.Fatal("the next page has not waited for a place")
		}
		time.Sleep(placeKept)
		if synctest.Wait(); next.Load() == nil || isEvicted(next.Load()) || !isEvicted(first) {
			t.Error("the next page has not got the place")
		}
	})
}

func TestARendererWithNoMemoryToSpareLendsWaitingPagesOnlyThatOfItsFreeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts := newTurns(2, 0)
		large, small := waitForGood(t, ts, "a", "large", roomPerBrowser).Load(), waitForGood(t, ts, "b", "small", 0).Load()
		if isEvicted(large) || isEvicted(small) {
			t.Fatal("a page was evicted while nothing ran")
		}
		for i, tenant := range []string{"c", "d"} {
			running, err := ts.begin(t.Context(), &wire.RenderJob{Tenant: tenant, Crawl: tenant})
			if err != nil {
				t.Fatal(err)
			}
			defer running.end()
			if !isEvicted(large) || isEvicted(small) != (i == 1) {
				t.Errorf("while %d run, evicted: the large page %t, the small one %t", i+1, isEvicted(large), isEvicted(small))
			}
		}
	})
}

func TestTheBrowsersThatWaitingPagesLeaveBehindStayWithinTheirMemory(t *testing.T) {
	const each = 400 << 20
	idle, closed := idleBrowsers{mostBytes: roomPerBrowser}, 0
	for range 16 {
		closed += len(idle.put(nil, "c", each))
	}
	if closed != 14 || len(idle.all) != 2 {
		t.Errorf("%d are closed, and %d are idle", closed, len(idle.all))
	}
}
