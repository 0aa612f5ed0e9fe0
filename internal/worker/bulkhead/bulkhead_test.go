package bulkhead

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCheapPageWaitsForOneCostlyPageAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(1, 1, 0, nil)
		var costly, cheap Queue
		for range 20 {
			s.Submit(&costly, func() { time.Sleep(time.Second) })
		}
		time.Sleep(2500 * time.Millisecond)
		start, done := time.Now(), make(chan time.Duration, 1)
		for range 10 {
			s.Submit(&cheap, func() { time.Sleep(time.Millisecond) })
		}
		s.Submit(&cheap, func() { done <- time.Since(start) })
		if waited := <-done; waited > time.Second {
			t.Errorf("eleven cheap pages took %v", waited)
		}
		time.Sleep(time.Minute)
	})
}

func TestStepThatNeverYieldsHoldsUpOnlyItsCrawl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(1, 1, 4, nil)
		var stuck, cheap Queue
		start, done := time.Now(), make(chan time.Duration)
		s.Submit(&stuck, func() { time.Sleep(time.Hour) })
		s.Submit(&stuck, func() { done <- time.Since(start) })
		s.Submit(&cheap, func() { done <- time.Since(start) })
		if other, own := <-done, <-done; other > overrunTime || own < time.Hour {
			t.Errorf("another crawl's step ran after %v, its own next after %v", other, own)
		}
	})
}

func TestLargeResponsesAllFinishOnASmallDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, size, crawls, each = 400 << 20, 300 << 20, 8, 8
		d := NewDisk(limit, func() int64 { return 0 }, nil)
		var responses sync.WaitGroup
		for i := range crawls * each {
			responses.Go(func() {
				p := d.Allocate("", strconv.Itoa(i%crawls))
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
		responses.Wait()
		if d.used != 0 || len(d.tenants)+len(d.waiting)+len(d.overdrafts) != 0 {
			t.Errorf("left over: %+v", d)
		}
	})
}

func TestDownloadsThatNeverEndKeepNoOtherTenantsWaiting(t *testing.T) {
	const limit = 4 << 30
	type downloads struct {
		count int
		size  int64
	}
	for name, c := range map[string]struct {
		endless downloads
		tenant  func(int) string
		wanted  downloads // of one crawl of another tenant
	}{
		"two beyond all bounds":                 {downloads{2, limit}, strconv.Itoa, downloads{2, limit / 4}},
		"many that fill the disk":               {downloads{40, limit / 8}, func(int) string { return "many" }, downloads{1, limit}},
		"many that fill it, of several tenants": {downloads{8, limit / 4}, strconv.Itoa, downloads{3, 100 << 20}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := NewDisk(limit, func() int64 { return 0 }, nil)
				download := func(a *Allocation, size int64) {
					for range size >> 22 {
						time.Sleep(time.Millisecond)
						if a.Grow(t.Context(), 1<<22) != nil {
							return
						}
					}
				}
				for i := range c.endless.count {
					go download(d.Allocate(c.tenant(i), strconv.Itoa(i)), c.endless.size)
				}
				time.Sleep(time.Minute)
				var whole atomic.Int32
				for range c.wanted.count {
					go func() {
						a := d.Allocate("library", "library's")
						download(a, c.wanted.size)
						a.Release()
						whole.Add(1)
					}()
				}
				if time.Sleep(time.Minute); int(whole.Load()) < c.wanted.count {
					t.Errorf("%d of %d downloads have ended", whole.Load(), c.wanted.count)
				}
			})
		})
	}
}

func TestFurtherTenantsBorrowWhatTheFileSystemHasToSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, step, room = 400 << 20, 4 << 20, 4000 << 20
		var written atomic.Int64
		d := NewDisk(limit, func() int64 { return room - written.Load() }, nil)
		download := func(tenant string, size int64) (a *Allocation, got int64) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for a = d.Allocate(tenant, tenant); got < size && a.Grow(ctx, step) == nil; got += step {
				written.Add(step)
			}
			return a, got
		}
		first, _ := download("first", limit)
		download("second", limit)
		if _, got := download("third", 2*limit); got < 2*limit {
			t.Errorf("beside two overdrafts a response stopped at %d MiB", got>>20)
		}
		last, _ := download("fourth", room)
		if left := room - written.Load(); left < limit {
			t.Errorf("loans have left %d MiB", left>>20)
		}
		if first.Release(); last.Grow(t.Context(), step) != nil || !last.overdrawn() || last.borrows() {
			t.Error("a loan that had run out did not become an overdraft")
		}
	})
}

func TestATenantsCrawlsShareOnePartOfTheCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, step := NewScheduler(1, 1, 0, nil), func() { time.Sleep(time.Millisecond) }
		queues := []*Queue{{Tenant: "library"}}
		for range 20 {
			queues = append(queues, &Queue{Tenant: "attacker"})
		}
		for _, q := range queues {
			for range 1000 {
				s.Submit(q, step)
			}
		}
		time.Sleep(time.Second)
		if got := queues[0].Spent(); got < 450*time.Millisecond || got > 550*time.Millisecond {
			t.Errorf("the library had %v of a second", got)
		}
		time.Sleep(time.Minute)
	})
}
