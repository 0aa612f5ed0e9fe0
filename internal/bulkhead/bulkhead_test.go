package bulkhead

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSpentBudgetStopsOnlyTheCrawlThatSpentIt(t *testing.T) {
	b := NewBudget(1000)
	resumed := false
	hog, small := b.Open(func() { resumed = true }), b.Open(func() {})
	hog.Charge(1200)
	small.Charge(100)
	if hog.MayFetch() || !small.MayFetch() {
		t.Fatalf("hog may fetch: %v; small crawl: %v", hog.MayFetch(), small.MayFetch())
	}
	if hog.Charge(-400); !resumed {
		t.Error("the hog was not told that it has room again")
	}
}

func TestCheapPageWaitsForOneCostlyPageAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLane(1, 1, 0, nil)
		var costly, cheap Queue
		for range 20 {
			l.Submit(&costly, func() { time.Sleep(time.Second) })
		}
		time.Sleep(2500 * time.Millisecond)
		start, done := time.Now(), make(chan time.Duration, 1)
		for range 10 {
			l.Submit(&cheap, func() { time.Sleep(time.Millisecond) })
		}
		l.Submit(&cheap, func() { done <- time.Since(start) })
		if waited := <-done; waited > time.Second {
			t.Errorf("eleven cheap pages took %v", waited)
		}
		time.Sleep(time.Minute)
	})
}

func TestStepThatNeverYieldsHoldsUpOnlyItsCrawl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLane(1, 1, 4, nil)
		var stuck, cheap Queue
		start, done := time.Now(), make(chan time.Duration)
		l.Submit(&stuck, func() { time.Sleep(time.Hour) })
		l.Submit(&stuck, func() { done <- time.Since(start) })
		l.Submit(&cheap, func() { done <- time.Since(start) })
		if other, own := <-done, <-done; other > overrunTime || own < time.Hour {
			t.Errorf("another crawl's step ran after %v, its own next after %v", other, own)
		}
	})
}

func TestLargeResponsesAllFinishOnASmallDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, size, crawls, each = 400 << 20, 300 << 20, 8, 8
		d := NewDisk(limit, nil)
		var responses sync.WaitGroup
		for i := range crawls * each {
			responses.Go(func() {
				p := d.Plot(strconv.Itoa(i % crawls))
				defer p.Release()
				for range size >> 20 {
					time.Sleep(time.Millisecond)
					_ = p.Grow(t.Context(), 1<<20)
				}
				d.mu.Lock()
				defer d.mu.Unlock()
				if d.used > limit+maxOverdrafts*size+crawls*each*freeBytes {
					t.Errorf("%d MiB in use", d.used>>20)
				}
			})
		}
		if responses.Wait(); d.used != 0 || len(d.byCrawl)+len(d.waiting)+len(d.overdrafts) != 0 {
			t.Errorf("left over: %+v", d)
		}
	})
}
