package renderer

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

// run calls work in the job's turn.
func (ts *turns) run(ctx context.Context, job *wire.RenderJob, work func()) error {
	t, err := ts.begin(ctx, job)
	if err == nil {
		defer t.end()
		work()
	}
	return err
}

// A tenant with many crawls, whose pages all run into the watchdog, meets one crawl with ordinary pages.
func TestAHostileTenantGetsNoMoreOfTheBrowsersThanAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const browsers, span = 4, 10 * time.Minute
		ts := newTurns(browsers, math.MaxInt64)
		var callers sync.WaitGroup
		end := time.Now().Add(span)
		keepCalling := func(job *wire.RenderJob, each time.Duration, used *atomic.Int64) {
			for range 16 {
				callers.Go(func() {
					for time.Now().Before(end) {
						_ = ts.run(t.Context(), job, func() {
							if time.Now().Before(end) {
								used.Add(int64(each))
								time.Sleep(each)
							}
						})
					}
				})
			}
		}
		var hostile, sibling, other atomic.Int64
		for i := range 20 {
			keepCalling(&wire.RenderJob{Tenant: "a", Crawl: fmt.Sprint("loop", i)}, 10*time.Second, &hostile)
		}
		keepCalling(&wire.RenderJob{Tenant: "a", Crawl: "sibling"}, 400*time.Millisecond, &sibling)
		time.Sleep(time.Second)
		arrived := time.Now()
		if err := ts.run(t.Context(), &wire.RenderJob{Tenant: "b", Crawl: "other"}, func() {}); err != nil || time.Since(arrived) > 0 {
			t.Errorf("a newcomer waited %v: %v", time.Since(arrived), err)
		}
		keepCalling(&wire.RenderJob{Tenant: "b", Crawl: "other"}, 400*time.Millisecond, &other)
		callers.Wait()
		if got := time.Duration(other.Load()); got < span*browsers/2*9/10 {
			t.Errorf("the other tenant had browsers for %v, and the hostile one for %v", got, time.Duration(hostile.Load()))
		}
		if sibling.Load() < hostile.Load()/20/2 {
			t.Errorf("the hostile tenant's ordinary crawl had %v, and the other twenty %v", time.Duration(sibling.Load()), time.Duration(hostile.Load()))
		}
	})
}

func TestAJobThatIsGivenUpOrTooLargeLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts, job := newTurns(1, math.MaxInt64), &wire.RenderJob{Tenant: "a", Crawl: "c", Terms: &wire.Terms{Spec: make([]byte, maxJobBytes*2/5)}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go ts.run(t.Context(), job, func() { time.Sleep(time.Minute) })
		synctest.Wait()
		go ts.run(ctx, job, func() { t.Error("it ran after it was given up") })
		synctest.Wait()
		if err := ts.run(ctx, job, nil); err != errTooManyJobs {
			t.Errorf("a third job got %v", err)
		}
		time.Sleep(time.Hour)
		synctest.Wait()
		if all := ts.all; all.jobs+all.running+all.bytes+len(ts.waiting) != 0 || all.used != time.Minute {
			t.Errorf("%+v is left", all)
		}
	})
}

func TestAHostilePageOnTheOnlyBrowserDelaysNoOtherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ts, began := newTurns(1, math.MaxInt64), time.Now()
		go ts.run(t.Context(), &wire.RenderJob{Tenant: "a", Crawl: "loop"}, func() { time.Sleep(10 * time.Second) })
		synctest.Wait()
		breach := ts.run(t.Context(), &wire.RenderJob{Tenant: "b", Crawl: "other"}, func() {})
		if waited := time.Since(began); waited > 2*time.Second {
			breach = fmt.Errorf("the other tenant waited %v", waited)
		}
		knownbug.Shows(t, "166", breach)
	})
}
