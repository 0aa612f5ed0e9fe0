package bulkhead

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

// A simulatedWorker has one core, which runs work in order of arrival, as Go does.
type simulatedWorker struct {
	*Brake
	ctx     context.Context
	core    chan struct{}
	busy    atomic.Int64
	running sync.WaitGroup
}

// withWorker runs a test on a simulated clock. Unless braked, nobody reviews the brake.
func withWorker(t *testing.T, braked bool, test func(*testing.T, *simulatedWorker)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		w := &simulatedWorker{Brake: NewBrake(1, nil), ctx: ctx, core: make(chan struct{}, 1)}
		defer w.running.Wait()
		defer stop()
		if braked {
			w.repeat(w.review)
		}
		test(t, w)
	})
}

func (w *simulatedWorker) compute(d time.Duration) {
	w.core <- struct{}{}
	time.Sleep(d)
	w.busy.Add(int64(d))
	<-w.core
}

func (w *simulatedWorker) review() {
	const naps, nap = 10, 25 * time.Millisecond
	began, busy := time.Now(), w.busy.Load()
	for range naps {
		time.Sleep(nap)
		w.compute(0)
	}
	took := time.Since(began)
	w.Review(Reading{Period: took, Load: float64(w.busy.Load()-busy) / float64(took), Late: took/naps - nap})
}

// repeat does a step over and over, and counts how often.
func (w *simulatedWorker) repeat(step func()) *atomic.Int64 {
	var steps atomic.Int64
	w.running.Go(func() {
		for ; w.ctx.Err() == nil; steps.Add(1) {
			step()
		}
	})
	return &steps
}

// heavy starts crawls that compute all the time. A third of what they cost is not charged, like the collector's work.
func (w *simulatedWorker) heavy(tenant string, crawls int) {
	for range crawls {
		m := w.Open(tenant)
		w.repeat(func() {
			m.Wait(w.ctx)
			m.Charge(time.Millisecond)
			w.compute(1500 * time.Microsecond)
		})
	}
}

// polite starts a crawl of one connection, and returns its count of requests.
func (w *simulatedWorker) polite(m *Meter, latency, delay time.Duration) *atomic.Int64 {
	return w.repeat(func() {
		m.Wait(w.ctx)
		began := time.Now()
		w.compute(0)
		time.Sleep(latency)
		w.compute(0)
		m.Charge(100 * time.Microsecond)
		m.NoteRound(time.Since(began) + delay)
		wait.Sleep(w.ctx, delay)
	})
}

// measure lets the brake settle. It then returns the worker's load, and the part of its speed that a crawl keeps.
func (w *simulatedWorker) measure(requests *atomic.Int64, round time.Duration) (load, kept float64) {
	const window = 30 * time.Second
	time.Sleep(10 * time.Second)
	busy, before := w.busy.Load(), requests.Load()
	time.Sleep(window)
	return float64(w.busy.Load()-busy) / float64(window), float64(requests.Load()-before) * float64(round) / float64(window)
}

func TestPoliteCrawlKeepsItsSpeedBesideHeavyTenantsWhoKeepHalfOfTheCPU(t *testing.T) {
	for name, heavy := range map[string][]string{"one": {"a"}, "the operator": {""}, "three": {"a", "b", "c"}} {
		for _, braked := range []bool{false, true} {
			withWorker(t, braked, func(t *testing.T, w *simulatedWorker) {
				for _, tenant := range heavy {
					w.heavy(tenant, 20)
				}
				load, kept := w.measure(w.polite(w.Open("light"), 20*time.Millisecond, 100*time.Millisecond), 120*time.Millisecond)
				if kept >= 0.97 != braked || load < 0.45 {
					t.Errorf("beside %s, braked %v: it kept %.3f of its speed at a load of %.2f", name, braked, kept, load)
				}
			})
		}
	}
}

func TestBrakeHoldsNobodyUnlessAnotherTenantLoses(t *testing.T) {
	for name, addNeighbour := range map[string]func(*simulatedWorker){
		"nobody":             func(*simulatedWorker) {},
		"its own crawl":      func(w *simulatedWorker) { w.polite(w.Open("heavy"), 20*time.Millisecond, 100*time.Millisecond) },
		"an idle crawl":      func(w *simulatedWorker) { w.Open("light") },
		"a crawl that rests": func(w *simulatedWorker) { w.polite(w.Open("light"), 20*time.Millisecond, 2*time.Second) },
		"an equal":           func(w *simulatedWorker) { w.heavy("other", 4) },
	} {
		withWorker(t, true, func(t *testing.T, w *simulatedWorker) {
			w.heavy("heavy", 4)
			addNeighbour(w)
			if load, _ := w.measure(new(atomic.Int64), 0); load < 0.99 {
				t.Errorf("beside %s, the load is %.2f", name, load)
			}
		})
	}
}

func TestCrawlThatCannotBeSparedCostsHeavyTenantsOnlyHalfAndOnlyWhileItRuns(t *testing.T) {
	withWorker(t, true, func(t *testing.T, w *simulatedWorker) {
		w.heavy("heavy", 20)
		light := w.Open("light")
		var ended atomic.Bool
		w.repeat(func() {
			if time.Sleep(10 * time.Millisecond); !ended.Load() {
				light.NoteRound(time.Millisecond)
			}
			w.Brake.mu.Lock()
			defer w.Brake.mu.Unlock()
			w.late = 1
		})
		if load, _ := w.measure(new(atomic.Int64), 0); load < 0.45 || load > 0.55 {
			t.Errorf("while it runs, the load is %.2f", load)
		}
		ended.Store(true)
		if load, _ := w.measure(new(atomic.Int64), 0); load < 0.99 {
			t.Errorf("after its last request, the load is %.2f", load)
		}
	})
}

func TestHeldTenantsOwnSmallCrawlDoesNotStandInLine(t *testing.T) {
	withWorker(t, true, func(t *testing.T, w *simulatedWorker) {
		w.heavy("heavy", 20)
		w.polite(w.Open("light"), 20*time.Millisecond, 100*time.Millisecond)
		load, kept := w.measure(w.polite(w.Open("heavy"), 20*time.Millisecond, 100*time.Millisecond), 120*time.Millisecond)
		if kept < 0.97 || load > 0.99 {
			t.Errorf("it kept %.3f of its speed at a load of %.2f", kept, load)
		}
	})
}

func TestLoadThatIsNoTenantsHoldsBackNoModestTenant(t *testing.T) {
	withWorker(t, true, func(t *testing.T, w *simulatedWorker) {
		w.repeat(func() { w.compute(10 * time.Millisecond) })
		w.polite(w.Open("light"), 20*time.Millisecond, 100*time.Millisecond)
		modest := w.Open("modest")
		for range 3000 {
			time.Sleep(10 * time.Millisecond)
			if modest.Charge(400 * time.Microsecond); modest.Held() {
				t.Fatal("a tenant that takes 4% of the CPU is held")
			}
		}
	})
}

func TestWaitAtTheBrakeEndsWithItsContextAndClosedMetersLeaveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := NewBrake(1, nil)
		heavy, light := b.Open("heavy"), b.Open("light")
		heavy.Charge(10 * time.Second)
		light.NoteRound(time.Millisecond)
		b.Review(Reading{Period: 10 * time.Second, Load: 1, Late: time.Second})
		heavy.Charge(time.Hour)
		began := time.Now()
		if heavy.Wait(t.Context()); time.Since(began) == 0 || time.Since(began) > time.Second/3 {
			t.Errorf("it waited for %v", time.Since(began))
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		heavy.Charge(time.Hour)
		began = time.Now()
		if heavy.Wait(ctx); time.Since(began) > 0 {
			t.Errorf("it waited for %v after its context had ended", time.Since(began))
		}
		heavy.Close()
		light.Close()
		if heavy.Charge(time.Hour); heavy.Held() || len(b.tenants) > 0 {
			t.Errorf("%d tenants are left", len(b.tenants))
		}
	})
}

// costlyPages starts a crawl of 32 connections, whose pages each take far longer to read than the brake can remember.
func (w *simulatedWorker) costlyPages(tenant string) *Meter {
	m := w.Open(tenant)
	for range 32 {
		w.repeat(func() { m.Wait(w.ctx); time.Sleep(20 * time.Millisecond) })
	}
	w.repeat(func() { w.compute(5 * time.Millisecond); m.Charge(5 * time.Millisecond) })
	w.repeat(func() { w.compute(5 * time.Millisecond); m.Charge(5 * time.Millisecond) })
	w.polite(w.Open("light"), 20*time.Millisecond, 100*time.Millisecond)
	return m
}

func TestModestCrawlDoesNotPayForItsTenantsCostlyPages(t *testing.T) {
	withWorker(t, true, func(t *testing.T, w *simulatedWorker) {
		costly, modest := w.costlyPages("heavy"), w.Open("heavy")
		time.Sleep(20 * time.Second)
		if !costly.Held() {
			t.Fatal("the costly crawl is not held")
		}
		for range 1000 {
			time.Sleep(10 * time.Millisecond)
			if modest.Charge(500 * time.Microsecond); modest.Held() {
				t.Fatal("a crawl that takes 5% of the CPU stands in line with one that takes the rest")
			}
		}
	})
}

func TestCommitsAndOrdersDoNotWaitForALongLine(t *testing.T) {
	withWorker(t, true, func(t *testing.T, w *simulatedWorker) {
		m := w.costlyPages("heavy")
		time.Sleep(20 * time.Second)
		timed := func(pass func(context.Context)) time.Duration {
			began := time.Now()
			pass(w.ctx)
			return time.Since(began)
		}
		if request, commit := timed(m.Wait), timed(m.WaitBriefly); request < 5*time.Second || commit != briefWait {
			t.Errorf("a request waited for %v, and a commit for %v", request, commit)
		}
	})
}
