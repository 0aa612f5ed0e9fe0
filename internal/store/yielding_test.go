package store_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/store"
)

// A queueingStore serves deletes in order of arrival, at a limited rate.
type queueingStore struct {
	store.Store
	limiter *rate.Limiter
	latency time.Duration
	served  atomic.Int64
}

func (s *queueingStore) Delete(context.Context, string) error {
	time.Sleep(s.limiter.Reserve().Delay() + s.latency)
	s.served.Add(1)
	return nil
}

// flood has ten nodes, which begin a gap apart, send all they can for a minute. The later
// ones never see the store idle. It returns how long an urgent call then takes.
func flood(t *testing.T, s *queueingStore, gap time.Duration) time.Duration {
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	end := time.Now().Add(time.Minute)
	for range 10 {
		y := &store.Yielding{Store: s}
		for range 16 {
			callers.Go(func() {
				for ctx.Err() == nil {
					_ = y.Delete(ctx, "garbage")
				}
			})
		}
		time.Sleep(gap)
	}
	time.Sleep(time.Until(end))
	began := time.Now()
	_ = s.Delete(ctx, "urgent")
	return time.Since(began)
}

func TestYieldingWorkUsesTheStoreWithoutFillingItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, gap := range []time.Duration{0, time.Millisecond, 100 * time.Millisecond, time.Second, 5 * time.Second} {
			busy := &queueingStore{limiter: rate.NewLimiter(100, 1), latency: time.Millisecond}
			if wait := flood(t, busy, gap); wait > 300*time.Millisecond || busy.served.Load() < 5900 {
				t.Errorf("nodes %v apart: a busy store served %d of 6000, and an urgent call in %v", gap, busy.served.Load(), wait)
			}
		}
		far := &queueingStore{limiter: rate.NewLimiter(rate.Inf, 1), latency: time.Second}
		if flood(t, far, 0); far.served.Load() < 7000 {
			t.Errorf("a store that is only far away served %d of 9600", far.served.Load())
		}
	})
}

func TestYieldHoldsCallsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		y, began := &store.Yielding{Store: &queueingStore{limiter: rate.NewLimiter(rate.Inf, 1)}}, time.Now()
		y.Yield(time.Second)
		if err := y.Delete(t.Context(), "garbage"); err != nil || time.Since(began) != time.Second {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestReserveKeepsUpWithAStoreThatOthersKeepBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &queueingStore{limiter: rate.NewLimiter(rate.Inf, 1), latency: time.Millisecond}
		y := &store.Yielding{Store: s}
		y.Reserve(49)
		_ = y.Delete(t.Context(), "while it was idle")
		s.latency = 100 * time.Millisecond
		began := time.Now()
		var callers sync.WaitGroup
		for range 500 {
			callers.Go(func() { _ = y.Delete(t.Context(), "garbage") })
		}
		if callers.Wait(); time.Since(began) != time.Second {
			t.Errorf("500 calls, 50 at a time, took %v", time.Since(began))
		}
	})
}
