package worker

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSpentBudgetStopsOnlyTheCrawlThatSpentIt(t *testing.T) {
	b := newBudget(1000)
	resumed := false
	hog, small := b.open(func() { resumed = true }), b.open(func() {})
	hog.charge(1200)
	small.charge(100)
	if hog.mayFetch() || !small.mayFetch() {
		t.Fatalf("hog may fetch: %v; small crawl: %v", hog.mayFetch(), small.mayFetch())
	}
	if hog.charge(-400); !resumed {
		t.Error("the hog was not told that it has room again")
	}
}

func TestCheapPageWaitsForOneCostlyPageAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLane(1, 1, 0)
		var costly, cheap laneQueue
		for range 20 {
			l.submit(&costly, func() { time.Sleep(time.Second) })
		}
		time.Sleep(2500 * time.Millisecond)
		start, done := time.Now(), make(chan time.Duration, 1)
		for range 10 {
			l.submit(&cheap, func() { time.Sleep(time.Millisecond) })
		}
		l.submit(&cheap, func() { done <- time.Since(start) })
		if waited := <-done; waited > time.Second {
			t.Errorf("eleven cheap pages took %v", waited)
		}
		time.Sleep(time.Minute)
	})
}

func TestPermitCutsRequestsShortAndCanBeRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPermit(t.Context())
		p.set(time.Now().Add(time.Second))
		request := p.context()
		time.Sleep(900 * time.Millisecond)
		p.set(time.Now().Add(time.Second))
		if time.Sleep(900 * time.Millisecond); request.Err() != nil {
			t.Fatal("a renewal in time did not keep the request open")
		}
		if time.Sleep(200 * time.Millisecond); request.Err() == nil || p.left() > 0 {
			t.Fatal("the request outlived the permit")
		}
		if !p.set(time.Now().Add(time.Second)) || p.context().Err() != nil {
			t.Error("a late renewal did not allow new requests")
		}
	})
}

func TestJobThatNeverYieldsHoldsUpOnlyItsCrawl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLane(1, 1, maxOverruns)
		var stuck, cheap laneQueue
		start, done := time.Now(), make(chan time.Duration)
		l.submit(&stuck, func() { time.Sleep(time.Hour) })
		l.submit(&stuck, func() { done <- time.Since(start) })
		l.submit(&cheap, func() { done <- time.Since(start) })
		if other, own := <-done, <-done; other > overrunTime || own < time.Hour {
			t.Errorf("another crawl's job ran after %v, its own next after %v", other, own)
		}
	})
}

func TestLargeResponsesAllFinishOnASmallDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, size, crawls, each = 400 << 20, 300 << 20, 8, 8
		d := newDisk(limit)
		var responses sync.WaitGroup
		for i := range crawls * each {
			responses.Go(func() {
				p := &plot{disk: d, crawl: strconv.Itoa(i % crawls)}
				defer p.release()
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
