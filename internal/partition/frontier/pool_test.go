package frontier

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestHostsThatTheCallerKeepsHoldFurtherOnesBack(t *testing.T) {
	const hosts = 5000
	withGiant(t, 1<<20, hosts, hosts, func(t *testing.T, g giant) {
		var kept []Item
		for range 200 {
			time.Sleep(time.Second)
			for _, host := range g.hosts() {
				kept = append(kept, g.take(host, 1)...)
			}
		}
		if len(kept) < minHostsInHand || len(kept) > hosts/10 {
			t.Errorf("it gave out the only URLs of %d hosts, although none was done", len(kept))
		}
		for _, item := range kept {
			g.Done(item)
		}
		if rest := g.drainCount(); rest != hosts-len(kept) {
			t.Errorf("%d more came out", rest)
		}
	})
}

// Nothing can be flushed here, as on a worker whose background work is far behind.
func TestCrawlsStopWhileTheirTenantsFrontiersWaitToBeFlushed(t *testing.T) {
	const limit = 64 << 20
	pool := newPool(t, t.TempDir(), limit)
	defer pool.Close()
	defer pool.stall()()
	var urls []string
	for i := range 8000 {
		urls = append(urls, pageURL(0, i))
	}
	var all []*Frontier
	for range 400 {
		for _, f := range all {
			f.Review()
		}
		f := pool.open("many")
		all = append(all, f)
		defer f.Close()
		if f.cfg.Memory.MayFetch() {
			f.Add(crawl.Entry{URL: urls[0]}, linksOf(urls...))
		}
	}
	other := pool.open("other")
	defer other.Close()
	if pool.Load() > 1 || other.Stats().Throttled != "" || !other.cfg.Memory.MayFetch() {
		t.Errorf("the pool's load is %.2f, and another tenant's crawl is held back by %q", pool.Load(), other.Stats().Throttled)
	}
}

func TestAFrontierThatOthersHaveStoppedIsWoken(t *testing.T) {
	pool := newPool(t, t.TempDir(), 1<<20)
	defer pool.Close()
	defer pool.stall()() // Nothing is flushed meanwhile.
	var woken atomic.Bool
	f := New(Config{Pool: pool.Pool, Memory: pool.tree.Open("", func() { woken.Store(true) }), Store: storetest.New(), NewName: rand.Text, Wake: func() {}})
	defer f.Close()
	for page := 0; !f.Stats().Spilled; page++ {
		f.Add(crawl.Entry{}, linksOf(pageURL(0, page)))
	}
	var others []*memory.Charge
	for range 20 {
		others = append(others, pool.account("").Charge(memory.Unflushed, 100<<10))
	}
	if f.Review(); f.Stats().Throttled != crawl.ByMemory {
		t.Fatal("it is not stopped")
	}
	if memory.ReleaseAll(others); !woken.Load() || f.Stats().Throttled != "" {
		t.Fatal("nothing tells it that it may go on")
	}
}
