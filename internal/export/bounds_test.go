package export

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCoresAreBoundedAndSharedByTenantNotByJob(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const span = 10 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), span)
		defer cancel()
		p, places := newPacer(2), newDoors(100, 100)
		var greedy, modest atomic.Int64
		var jobs sync.WaitGroup
		compute := func(tenant string, worked *atomic.Int64) {
			j := &job{ctx: ctx, crawl: Crawl{Tenant: tenant}, pacer: p}
			jobs.Go(func() {
				j.behind(places, func() (err error) {
					for ; err == nil; err = j.yield() {
						time.Sleep(time.Millisecond)
						worked.Add(int64(time.Millisecond))
					}
					return err
				})
			})
		}
		for range 20 {
			compute("greedy", &greedy)
		}
		compute("modest", &modest)
		jobs.Wait()
		for _, worked := range []time.Duration{time.Duration(greedy.Load()), time.Duration(modest.Load())} {
			if want := span / 4; (worked - want).Abs() > want/50 { // Half of a quarter of two cores.
				t.Errorf("a tenant computed for %v, want %v", worked, want)
			}
		}
	})
}

func TestATenantWhoseExportsHangDelaysNoOtherAndIsCalledOff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		e := roomy(t)
		var hanging atomic.Int64
		for i := range maxBuilds + 1 {
			f := newFixture(fmt.Sprint("giant", i))
			f.tenant, f.gate = "greedy", func(ctx context.Context) error {
				hanging.Add(1)
				defer hanging.Add(-1)
				<-ctx.Done()
				return ctx.Err()
			}
			_, err := e.Open(t.Context(), f.crawl(), FormatCDXJ, f.crawl().Version, time.After(time.Millisecond))
			if _, pending := errors.AsType[*Pending](err); pending == (i == maxBuilds) || !pending && !errors.Is(err, ErrBusy) {
				t.Fatalf("export %d: %v", i, err)
			}
		}
		began := time.Now()
		latest(t, e, newFixture("small").crawl(), FormatWACZ)
		if waited := time.Since(began); waited > 0 || hanging.Load() != 3 {
			t.Errorf("the other tenant waited %v, beside %d reads", waited, hanging.Load())
		}
		time.Sleep(2 * abandonAfter)
		if synctest.Wait(); hanging.Load() != 0 {
			t.Errorf("%d reads go on for nobody", hanging.Load())
		}
	})
}

func TestWorkGoesOnBetweenPolls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, e := newFixture("c"), roomy(t)
		f.grow(rand.New(rand.NewPCG(8, 0)), 1500, 5)
		f.gate = func(context.Context) error { time.Sleep(abandonAfter); return nil }
		var counted []int64
		for c := f.crawl(); len(counted) == 0 || counted[len(counted)-1] < 1500; time.Sleep(abandonAfter / 2) {
			r := must(e.Summary(t.Context(), c, 5, time.After(time.Second)))
			if counted = append(counted, r.Total.Saved+r.Total.Failed); len(counted) > 100 || (r.ReadBytes == r.Version) != (counted[len(counted)-1] == 1500) {
				t.Fatalf("read %d of %d; counts so far: %v", r.ReadBytes, r.Version, counted)
			}
		}
		if len(counted) < 5 || f.readBytes.Load() != f.crawl().Version {
			t.Errorf("counts %v, from reading %d bytes of %d", counted, f.readBytes.Load(), f.crawl().Version)
		}
	})
}

func TestTheDiskIsBoundedAndWhatIsInUseStays(t *testing.T) {
	t.Parallel()
	random, e := rand.New(rand.NewPCG(9, 0)), roomy(t)
	e.cache.limitBytes = 600 << 10
	used := func() int64 {
		e.cache.mu.Lock()
		defer e.cache.mu.Unlock()
		return e.cache.totalBytes
	}
	crawlOf := func(id, tenant string, urls int) Crawl {
		f := newFixture(id)
		f.tenant = tenant
		f.grow(random, urls, 5)
		return f.crawl()
	}
	kept := crawlOf("kept", "modest", 1500)
	open := must(e.Open(t.Context(), kept, FormatCDXJ, kept.Version, nil))
	for i := range 6 {
		if latest(t, e, crawlOf(fmt.Sprint(i), fmt.Sprint("tenant", i%3), 1500), FormatCDXJ); used() > e.cache.limitBytes {
			t.Fatalf("%d bytes are in use", used())
		}
	}
	giant := crawlOf("giant", "greedy", 4000)
	if _, err := e.Open(t.Context(), giant, FormatCDXJ, giant.Version, nil); !errors.Is(err, ErrNoRoom) {
		t.Errorf("more than a tenant's half: %v", err)
	}

	e.cache.expire(time.Now().Add(2 * catalogLife))
	e.Forget("kept")
	if got := must(io.ReadAll(open)); string(got) != string(latest(t, roomy(t), kept, FormatCDXJ)) {
		t.Error("an open output has changed")
	}
	if open.Close(); used() != 0 {
		t.Errorf("%d bytes are left behind", used())
	}
}

func TestAnyPartOfTheCacheMayVanish(t *testing.T) {
	t.Parallel()
	f, e := newFixture("c"), roomy(t)
	f.grow(rand.New(rand.NewPCG(10, 0)), 1000, 5)
	for _, format := range allFormats() {
		want := latest(t, e, f.crawl(), format)
		for _, kind := range []string{"catalog", string(format)} {
			e.cache.dropIf(func(it *item) bool { return it.key.kind == kind })
			if got := latest(t, e, f.crawl(), format); string(got) != string(want) {
				t.Errorf("without its %s, the %s has changed", kind, format)
			}
		}
	}
}
