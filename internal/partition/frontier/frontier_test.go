package frontier

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// smallCrawl returns a frontier that has found 300 URLs and done none.
func smallCrawl(t failer, pool *testPool, s *storetest.Store) *holder {
	h := newHolder(t, pool, s)
	for page := range 30 {
		var urls []string
		for i := range 10 {
			urls = append(urls, pageURL(0, 10*page+i))
		}
		h.Add(crawl.Entry{URL: pageURL(0, page)}, linksOf(urls...))
	}
	return h
}

func heapBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestSmallCrawlNeedsNothingButALittleMemory(t *testing.T) {
	dir, objects := t.TempDir(), storetest.New()
	pool := newPool(t, dir, 200<<20)
	defer pool.Close()
	smallCrawl(t, pool, objects).commit() // The pool makes its compressor.

	const crawls = 200
	goroutines, heap := runtime.NumGoroutine(), heapBytes()
	var all []*holder
	for range crawls {
		h := smallCrawl(t, pool, objects)
		h.commit()
		all = append(all, h)
	}
	each := (heapBytes() - heap) / crawls
	t.Logf("%d bytes of heap, %d charged, a checkpoint of %d", each, all[0].memoryUsed(), all[0].logBytes())
	if each > 100<<10 || all[0].logBytes() > 6<<10 {
		t.Errorf("a crawl of 300 URLs takes %d bytes of memory and %d of checkpoint", each, all[0].logBytes())
	}
	for _, h := range all {
		h.reopen()
		if h.hosts(); h.ready["site0.example"] != 300 {
			t.Fatalf("ready after Open: %v", h.ready)
		}
	}
	files, _ := os.ReadDir(dir)
	if more := runtime.NumGoroutine() - goroutines; more > 0 || len(files) > 0 || objects.Stats() != (storetest.Stats{}) {
		t.Errorf("%d goroutines, %d files, and %+v", more, len(files), objects.Stats())
	}
}

func TestSeenLinksAllocateNothing(t *testing.T) {
	h := smallCrawl(t, newPool(t, t.TempDir(), 200<<20), storetest.New())
	links := linksOf(pageURL(0, 1), pageURL(0, 200), pageURL(0, 17))
	// Links.All may need a buffer, however many links there are.
	iterating := testing.AllocsPerRun(100, func() { h.Add(crawl.Entry{}, nil) })
	if got := testing.AllocsPerRun(100, func() { h.Add(crawl.Entry{}, links) }); got > iterating || got > 1 {
		t.Errorf("%v allocations for a page of seen links", got)
	}
}

func TestDoingAnItemAgainChangesNothing(t *testing.T) {
	h := smallCrawl(t, newPool(t, t.TempDir(), 200<<20), storetest.New())
	items := h.take("site0.example", 2)
	h.Done(items[1])
	h.Done(items[1])
	h.Done(Item{})
	if got := h.Stats().Pending; got != 299 {
		t.Errorf("%d pending, want 299", got)
	}
}

func TestClosedFrontiersLeaveThePoolEmpty(t *testing.T) {
	pool := newPool(t, t.TempDir(), 64<<10)
	h := smallCrawl(t, pool, storetest.New())
	h.commit()
	if !h.Stats().Spilled || pool.Load() == 0 {
		t.Fatalf("%+v at a load of %v", h.Stats(), pool.Load())
	}
	h.Close()
	pool.Close()
	if pool.Load() != 0 || pool.diskUsed() != 0 {
		t.Errorf("load %v, %d bytes cached", pool.Load(), pool.diskUsed())
	}
}

func TestDamagedCommitsAreRefused(t *testing.T) {
	h := smallCrawl(t, newPool(t, t.TempDir(), 200<<20), storetest.New())
	for range 3 {
		h.Done(h.take("site0.example", 1)[0])
		h.commit()
	}
	refuse := func(what string, log ...[]byte) {
		t.Helper()
		if _, err := Open(context.Background(), h.cfg, log[0], log[1:]); !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s: %v", what, err)
		}
	}
	refuse("missing changes", h.log[0], h.log[2])
	refuse("repeated changes", h.log[0], h.log[1], h.log[1])
	refuse("no checkpoint", h.log[1], h.log[2])
	for i, data := range h.log {
		for at := range data {
			log := slices.Clone(h.log)
			log[i] = slices.Clone(data)
			log[i][at] ^= 1
			refuse(fmt.Sprintf("commit %d, byte %d flipped", i, at), log...)
			if log[i] = data[:at]; at > 0 {
				refuse(fmt.Sprintf("commit %d, only %d bytes", i, at), log...)
			}
		}
	}
}
