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
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/session"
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

func TestALoadIsAbandonedOnlyIfAProbeFailsToo(t *testing.T) {
	for name, test := range map[string]struct {
		cut       bool
		abandoned int32
		leaves    bool
	}{"one slow disk": {}, "a cut": {cut: true, leaves: true}, "a cut, like at the last holders": {cut: true, abandoned: maxAbandoned}} {
		withCrawls(t, func(t *testing.T, c *Crawls, objects *storetest.Store) {
			objects.SetHook(func(call storetest.Call) (fault storetest.Fault) {
				if test.cut || call.Name == "data/log" {
					fault.Delay = 30 * time.Second
				}
				return fault
			})
			a := assignment("c", 2)
			a.Head.Abandoned, a.Head.Position = test.abandoned, &wire.Position{Sequence: 1, Log: []*wire.Ref{{Object: "data/log", Length: 1}}}
			c.Assign(session.Update{New: []*wire.Assignment{a}})
			time.Sleep(time.Second)
			c.AbandonTakeovers()
			time.Sleep(2 * time.Second)
			if leaves := len(c.Held()) == 0; leaves != test.leaves {
				t.Errorf("after %s, the crawl leaves: %v", name, leaves)
			}
		})
	}
}
