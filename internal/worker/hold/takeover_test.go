package hold

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestCrawlsThatResumeTogetherShareABoundOnReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int64
		slow := storetest.New().View(func(storetest.Call) storetest.Fault {
			begun.Add(1)
			return storetest.Fault{Delay: time.Second}
		})
		open := semaphore.NewWeighted(maxTakeoverReads)
		var readers sync.WaitGroup
		defer readers.Wait()
		read := func(resumed bool) {
			crawl := &takeover{Store: slow, open: open, log: slog.New(slog.DiscardHandler)}
			if resumed {
				crawl.finish()
			}
			readers.Go(func() { _, _ = crawl.Get(t.Context(), "log", 0, 1) })
		}
		for range 500 {
			read(false)
		}
		synctest.Wait()
		read(true)
		synctest.Wait()
		if n := begun.Load(); n != maxTakeoverReads+1 {
			t.Errorf("%d reads are open; want the bound, and one more for the crawl that has resumed", n)
		}
	})
}
