package frontier

import (
	"crypto/rand"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestATenantsFrontiersDivideWhatOneMayHave(t *testing.T) {
	const limit, crawls = 400 << 20, 20
	pool := newPool(t, t.TempDir(), limit)
	defer pool.Close()
	var last budget
	for range crawls {
		last = pool.charge(pool.siblings("attacker"), 0, 1<<20)
	}
	if other := pool.charge(pool.siblings("other"), 0, 1<<20); last != limit/2/crawls || other != limit/2 {
		t.Errorf("each of the attacker's has %d MiB, and the other tenant's %d", last>>20, other>>20)
	}
}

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
	pool, err := NewPool(t.TempDir(), limit, func() {})
	if err != nil {
		t.Fatal(err)
	}
	defer pool.Close()
	turn := <-pool.turn
	defer func() { pool.turn <- turn }()
	open := func(tenant string) *Frontier {
		return New(Config{Pool: pool, Tenant: tenant, Store: storetest.New(), NewName: rand.Text, Wake: func() {}})
	}
	var urls []string
	for i := range 8000 {
		urls = append(urls, pageURL(0, i))
	}
	for range 400 {
		f := open("many")
		defer f.Close()
		if f.Stats().Throttled == "" {
			f.Add(crawl.Entry{URL: urls[0]}, linksOf(urls...))
		}
	}
	other := open("other")
	defer other.Close()
	if pool.Load() > 1 || other.Stats().Throttled != "" {
		t.Errorf("the pool's load is %.2f, and another tenant's crawl is held back by %q", pool.Load(), other.Stats().Throttled)
	}
}

func TestACrawlThatOthersFrontiersHaveStoppedIsWoken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, err := NewPool(t.TempDir(), 64<<20, func() {})
		if err != nil {
			t.Fatal(err)
		}
		defer pool.Close()
		var woken atomic.Bool
		f := New(Config{Pool: pool, Store: storetest.New(), NewName: rand.Text, Wake: func() { woken.Store(true) }})
		defer f.Close()
		for range 2 {
			pool.usedBytes.Add(pool.limitBytes)
			pool.excess.Add(pool.limitBytes)
			if f.Stats().Throttled == "" {
				t.Fatal("it is not stopped")
			}
			woken.Store(false)
			pool.usedBytes.Add(-pool.limitBytes)
			pool.excess.Add(-pool.limitBytes)
			if time.Sleep(time.Second); !woken.Load() {
				t.Fatal("nothing tells it that it may go on")
			}
		}
	})
}
