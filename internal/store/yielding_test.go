package store_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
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

// flood has ten nodes, which begin a gap apart, send all they can for a period. The later
// ones never see the store idle. It returns how long an urgent call then takes.
func flood(t *testing.T, s *queueingStore, gap, period time.Duration) time.Duration {
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	end := time.Now().Add(period)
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
			if wait := flood(t, busy, gap, time.Minute); wait > 300*time.Millisecond || busy.served.Load() < 5900 {
				t.Errorf("nodes %v apart: a busy store served %d of 6000, and an urgent call in %v", gap, busy.served.Load(), wait)
			}
		}
		far := &queueingStore{limiter: rate.NewLimiter(rate.Inf, 1), latency: time.Second}
		if flood(t, far, 0, time.Minute); far.served.Load() < 7000 {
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

// Nothing queues in these stores, so only the caller's own caution can hold it back.
func TestYieldingKeepsUpWithAStoreThatIsOnlyUneven(t *testing.T) {
	const slow = 150 * time.Millisecond
	oneIn := func(n int) func(storetest.Op, time.Duration, int) bool {
		return func(_ storetest.Op, _ time.Duration, dice int) bool { return dice%n == 0 }
	}
	for name, quick := range map[string]func(op storetest.Op, age time.Duration, dice int) bool{
		"every other call": oneIn(2), "one in five": oneIn(5), "one in ten": oneIn(10), "one in a hundred": oneIn(100),
		"reads":    func(op storetest.Op, _ time.Duration, _ int) bool { return op == storetest.Get },
		"at first": func(_ storetest.Op, age time.Duration, _ int) bool { return age < 50*time.Millisecond },
	} {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			began, random, objects := time.Now(), rand.New(rand.NewPCG(1, 2)), storetest.New()
			put(t, objects, "kept", nil)
			y := &store.Yielding{Store: objects.View(func(call storetest.Call) storetest.Fault {
				mu.Lock()
				defer mu.Unlock()
				if quick(call.Op, time.Since(began), random.IntN(100)) {
					return storetest.Fault{Delay: time.Millisecond}
				}
				return storetest.Fault{Delay: slow}
			})}
			const period = 3 * time.Minute
			var callers sync.WaitGroup
			for range 32 {
				callers.Go(func() {
					for time.Since(began) < period {
						_, _ = store.Read(t.Context(), y, "kept")
						_ = y.Delete(t.Context(), "garbage")
					}
				})
			}
			callers.Wait()
			if stats := objects.Stats(); stats.Gets+stats.Deletes < 4*int(period/slow) {
				t.Errorf("quick for %s: %d calls, where one at a time would make %d", name, stats.Gets+stats.Deletes, period/slow)
			}
		})
	}
}

// Reads show at once that the store is uneven. Deletes show it only about when the reads have taught that.
func TestWhatReadsHaveTaughtOfAnUnevenStoreHoldsForDeletes(t *testing.T) {
	const slow, period = 150 * time.Millisecond, 3 * time.Minute
	for _, late := range []time.Duration{80 * time.Second, 95 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var read, deleted atomic.Bool
			began, objects := time.Now(), storetest.New()
			put(t, objects, "kept", nil)
			y := &store.Yielding{Store: objects.View(func(call storetest.Call) storetest.Fault {
				if call.Op == storetest.Get && !read.Swap(true) || call.Op == storetest.Delete && time.Since(began) > late && !deleted.Swap(true) {
					return storetest.Fault{Delay: time.Millisecond}
				}
				return storetest.Fault{Delay: slow}
			})}
			var callers sync.WaitGroup
			for range 32 {
				callers.Go(func() {
					for time.Since(began) < period {
						_, _ = store.Read(t.Context(), y, "kept")
						_ = y.Delete(t.Context(), "garbage")
					}
				})
			}
			callers.Wait()
			if stats := objects.Stats(); stats.Gets+stats.Deletes < 8*int(period/slow) {
				t.Errorf("with one quick delete after %v: %d calls, where one at a time would make %d", late, stats.Gets+stats.Deletes, period/slow)
			}
		})
	}
}

// Ten nodes with one call each keep an urgent call waiting for 0.1 s. The bound is that of a flood which lasts a minute.
func TestYieldingDoesNotTakeALastingFloodForUsual(t *testing.T) {
	for _, period := range []time.Duration{5 * time.Minute, 14 * time.Minute, 40 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			busy := &queueingStore{limiter: rate.NewLimiter(100, 1), latency: time.Millisecond}
			if wait := flood(t, busy, 5*time.Second, period); wait > 300*time.Millisecond || float64(busy.served.Load()) < 98*period.Seconds() {
				t.Errorf("after %v an urgent call took %v, and the store has served %d", period, wait, busy.served.Load())
			}
		})
	}
}

func TestYieldingKeepsUpWithAStoreThatSlowsDownTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, objects := time.Now(), storetest.New()
		y := &store.Yielding{Store: objects.View(func(storetest.Call) storetest.Fault {
			return storetest.Fault{Delay: []time.Duration{100, 200, 400, 400}[time.Since(began)/(5*time.Minute)] * time.Millisecond}
		})}
		var callers sync.WaitGroup
		var late atomic.Int64
		for range 32 {
			callers.Go(func() {
				for time.Since(began) < 15*time.Minute {
					if _ = y.Delete(t.Context(), "garbage"); time.Since(began) > 10*time.Minute {
						late.Add(1)
					}
				}
			})
		}
		if callers.Wait(); late.Load() < 10_000 {
			t.Errorf("%d deletes in the last five minutes, where one at a time would make 750", late.Load())
		}
	})
}

func TestYieldingCallsGoInTheOrderInWhichTheyCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := storetest.New()
		y := &store.Yielding{Store: objects}
		_ = y.Delete(t.Context(), "quick") // From now on the store seems busy, and gets one call at a time.
		objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: time.Second} })
		const callers = 4
		var all sync.WaitGroup
		defer all.Wait()
		for caller := range callers {
			all.Go(func() {
				for range 8 {
					began := time.Now()
					if _ = y.Delete(t.Context(), "slow"); time.Since(began) > callers*time.Second {
						t.Errorf("a call of caller %d took %v", caller, time.Since(began))
					}
					time.Sleep(time.Millisecond)
				}
			})
		}
	})
}
