package frontier

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// A giant is a spilled frontier in a bubble, with a pool and a store of its own.
type giant struct {
	*holder
	dir     string
	pool    *testPool
	objects *storetest.Store
}

func withGiant(t *testing.T, memoryBytes int64, urls, hosts int, test func(*testing.T, giant)) {
	synctest.Test(t, func(t *testing.T) {
		g := giant{dir: t.TempDir(), objects: storetest.New()}
		g.pool = newPool(t, g.dir, memoryBytes)
		defer g.pool.Close()
		g.holder = newHolder(t, g.pool, g.objects)
		g.collector = g.objects.View(nil)
		defer func() { g.Close() }()
		if g.grow(0, urls, hosts); !g.Stats().Spilled || g.discovered != int64(urls) {
			t.Fatalf("%d of %d URLs discovered: %+v", g.discovered, urls, g.Stats())
		}
		test(t, g)
	})
}

func (h *holder) drainCount() (n int) {
	h.drain(func(Item) { n++ })
	return n
}

func delayGets(d time.Duration) storetest.Hook {
	return func(c storetest.Call) (fault storetest.Fault) {
		if c.Op == storetest.Get {
			fault.Delay = d
		}
		return fault
	}
}

func TestColdGiantGivesURLsAndCommitsAtOnce(t *testing.T) {
	withGiant(t, 4<<20, 100_000, 500, func(t *testing.T, g giant) {
		g.pool.SetWarmRate(0) // The least rate: the seen-set will take seconds.
		g.objects.SetHook(delayGets(5 * time.Millisecond))
		before, start := g.objects.Stats(), time.Now()
		for g.reopen(); len(g.hosts()) == 0; {
			<-g.woken
		}
		if gets := g.objects.Stats().Gets - before.Gets; gets > 16 {
			t.Errorf("the first URL took %d requests", gets)
		}
		item := g.take(g.hosts()[0], 1)[0]
		var urls []string
		for page := range 1000 {
			urls = append(urls, pageURL(page*101%500, page*101)) // The last nine are new.
		}
		g.Add(item.Entry, linksOf(urls...))
		g.Done(item)
		if g.commit(); time.Since(start) > 100*time.Millisecond || g.Stats().Throttled != "" {
			t.Errorf("the first commit took %v: %+v", time.Since(start), g.Stats())
		}
		time.Sleep(startupPeriod - time.Since(start) - 1)
		if read := g.objects.Stats().GetBytes - before.GetBytes; read > 2<<20 {
			t.Errorf("read %d bytes in the first second", read)
		}
		time.Sleep(2 * time.Second)
		if g.Stats().Unsieved == 0 || g.pool.Warming() == 0 {
			t.Errorf("the seen-set was downloaded faster than the pool allows")
		}
		g.pool.SetWarmRate(1 << 30)
		rest()
		if g.commit(); g.discovered != 100_009 {
			t.Errorf("discovered %d, want 100009", g.discovered)
		}
	})
}

func TestGiantThatDiedWithAFullBacklogResumesAtOnce(t *testing.T) {
	long.AndWithRace(t)
	withGiant(t, 4<<20, 100_000, 500, func(t *testing.T, g giant) {
		g.objects.SetHook(delayGets(time.Minute / 2)) // so that nothing is sieved
		page := 100_000
		for resumes := range maxInherited + 1 {
			if g.reopen(); g.Stats().Throttled != "" {
				t.Fatalf("resume %d: %+v", resumes, g.Stats())
			}
			for g.Stats().Throttled == "" {
				for range 100 {
					g.Add(crawl.Entry{}, linksOf(pageURL(page%500, page)))
					page++
				}
				g.commit()
			}
		}
		if g.reopen(); g.Stats().Throttled == "" {
			t.Errorf("the backlog may grow without bound: %+v", g.Stats())
		}
		synctest.Wait()
		g.objects.SetHook(nil)
		time.Sleep(time.Minute / 2) // for the reads that had begun
		rest()
		if g.commit(); g.discovered != int64(page) {
			t.Errorf("discovered %d, want %d", g.discovered, page)
		}
	})
}

func TestOneHostNeverWaitsForTheSieve(t *testing.T) {
	withGiant(t, 256<<10, 2000, 1, func(t *testing.T, g giant) {
		g.drainCount()
		start, page := time.Now(), 2000
		g.Seed([]crawl.Entry{{URL: pageURL(0, page)}})
		g.drain(func(item Item) {
			if page++; page < 2500 {
				g.Add(item.Entry, linksOf(pageURL(0, 5), pageURL(0, page)))
			}
		})
		if page != 2500 || time.Since(start) > 0 {
			t.Errorf("a chain of %d pages waited for %v", page-2000, time.Since(start))
		}
	})
}

func TestLinksWaitLittleForADryHostAndSecondsOtherwise(t *testing.T) {
	withGiant(t, 256<<10, 2000, 1, func(t *testing.T, g giant) {
		for _, c := range []struct {
			host   int
			within time.Duration
		}{{0, usualRest}, {0, usualRest}, {1, awaitedRest}, {2, awaitedRest}} {
			want := g.Stats().Pending + 1
			g.Add(crawl.Entry{}, linksOf(pageURL(c.host, int(want))))
			time.Sleep(c.within)
			if synctest.Wait(); g.Stats().Pending != want {
				t.Errorf("a link to host %d is not admitted after %v", c.host, c.within)
			}
		}
	})
}

func TestEveryHostGetsItsTurn(t *testing.T) {
	const hosts = 200
	for name, endless := range map[string]bool{"beside endless hosts": true, "beside stuck hosts": false} {
		t.Run(name, func(t *testing.T) {
			withGiant(t, 256<<10, 10*hosts, hosts, func(t *testing.T, g giant) {
				offered, page := map[string]bool{}, 10*hosts
				for start := time.Now(); len(offered) < hosts; time.Sleep(5 * time.Second) {
					waiting, active := g.hostsWaiting(), g.hosts()
					if time.Since(start) > time.Hour || len(active) > hosts/4 || waiting < hosts/4 || waiting > 3*hosts {
						t.Fatalf("%d hosts offered, %d of them now, and %d wait: %+v", len(offered), len(active), waiting, g.Stats())
					}
					for _, host := range active {
						if offered[host] = true; endless {
							for _, item := range g.take(host, 1) {
								page++
								g.Add(item.Entry, linksOf(weburl.Origin(item.URL)+weburl.RequestURI(pageURL(0, page))))
								g.Done(item)
							}
						}
					}
					g.commit()
				}
			})
		})
	}
}

func TestManyMediumCrawlsFitInThePoolAndItsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crawls, urls, diskBytes = 20, 8000, 2 << 20
		pool := newPool(t, t.TempDir(), 20<<20)
		defer pool.Close()
		pool.setDiskLimit(diskBytes)
		var all []*holder
		for range crawls {
			h := newHolder(t, pool, storetest.New())
			defer h.Close()
			all = append(all, h)
		}
		for first := 0; first < urls; first += 1000 {
			for _, h := range all {
				if h.grow(first, first+1000, 10); pool.Load() > 1 || pool.diskUsed() > diskBytes {
					t.Fatalf("load %.2f, %d bytes cached", pool.Load(), pool.diskUsed())
				}
			}
		}
		for _, h := range all {
			if got := h.drainCount(); got != urls {
				t.Fatalf("%d URLs came out, want %d", got, urls)
			}
		}
	})
}

func TestFaultsThrottleAndMend(t *testing.T) {
	faults := map[crawl.Bottleneck]func(giant) (mend func()){
		crawl.ByStore: func(g giant) func() {
			g.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: store.ErrFull} })
			return func() { g.objects.SetHook(nil) }
		},
		crawl.ByDisk: func(g giant) func() {
			// Nothing can be created below a file, not even by root.
			if err := errors.Join(os.RemoveAll(g.dir), os.WriteFile(g.dir, nil, 0o600)); err != nil {
				t.Error(err)
			}
			return func() { os.Remove(g.dir) }
		},
		crawl.ByMemory: func(g giant) func() {
			g.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 15 * time.Second} })
			return func() { g.objects.SetHook(nil) }
		},
	}
	for reason, begin := range faults {
		t.Run(string(reason), func(t *testing.T) {
			withGiant(t, 256<<10, 2000, 3, func(t *testing.T, g giant) {
				mend := begin(g)
				for page := 2000; page < 4000; page++ {
					g.Add(crawl.Entry{}, linksOf(pageURL(page%3, page)))
				}
				if rest(); g.Stats().Throttled != reason || g.Stats().Err != nil {
					t.Errorf("during the fault: %+v", g.Stats())
				}
				mend()
				if rest(); g.Stats().Throttled != "" || g.drainCount() != 4000 {
					t.Errorf("after the fault: %+v", g.Stats())
				}
			})
		})
	}
}

func TestDamageStopsOnlyItsOwnCrawl(t *testing.T) {
	damages := map[string]func(*storetest.Store, store.Object){
		"flipped": func(s *storetest.Store, o store.Object) { s.Corrupt(o.Name, o.Size/2) },
		"missing": func(s *storetest.Store, o store.Object) { s.Delete(context.Background(), o.Name) },
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			withGiant(t, 256<<10, 2000, 3, func(t *testing.T, g giant) {
				neighbour := newHolder(t, g.pool, storetest.New())
				defer neighbour.Close()
				neighbour.grow(0, 2000, 3)
				for _, o := range g.objects.Objects() {
					damage(g.objects, o)
				}
				g.reopen()
				if g.drainCount(); !errors.Is(g.Stats().Err, ErrDamaged) {
					t.Errorf("%+v", g.Stats())
				}
				if got := neighbour.drainCount(); got != 2000 {
					t.Errorf("the neighbour gave %d URLs: %+v", got, neighbour.Stats())
				}
			})
		})
	}
}

// A garbler spoils every other read.
type garbler struct {
	store.Store
	reads atomic.Int64
}

func (g *garbler) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if g.reads.Add(1)%2 == 1 {
		return io.NopCloser(bytes.NewReader(make([]byte, length))), nil
	}
	return g.Store.Get(ctx, name, offset, length)
}

func TestBadReadsAreTriedAgain(t *testing.T) {
	withGiant(t, 256<<10, 2000, 3, func(t *testing.T, g giant) {
		g.cfg.Store = &garbler{Store: g.objects}
		g.reopen()
		if got := g.drainCount(); got != 2000 {
			t.Errorf("%d URLs came out: %+v", got, g.Stats())
		}
	})
}

func TestPanicInTheBackgroundStopsOnlyItsOwnCrawl(t *testing.T) {
	withGiant(t, 256<<10, 2000, 3, func(t *testing.T, g giant) {
		g.objects.SetHook(func(storetest.Call) storetest.Fault { panic("a bug") })
		g.reopen()
		if rest(); !errors.Is(g.Stats().Err, ErrPanic) {
			t.Errorf("%+v", g.Stats())
		}
		if _, err := g.BeginCommit(true).Finish(context.Background()); err == nil {
			t.Error("its state can still be committed")
		}
		g.objects.SetHook(nil)
		if g.reopen(); g.drainCount() != 2000 {
			t.Errorf("opened again in the same pool: %+v", g.Stats())
		}
	})
}

func TestMergesKeepFewRunsAndDropWhatIsDone(t *testing.T) {
	withGiant(t, 256<<10, 2000, 3, func(t *testing.T, g giant) {
		for first := 2000; first < 40_000; first += 2000 {
			g.drainCount()
			g.grow(first, first+2000, 3)
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		for k, tree := range g.trees {
			if len(tree) > maxInputs {
				t.Errorf("tree %d has %d runs", k, len(tree))
			}
		}
		// A queued URL takes more room than its fingerprint.
		if queue, seen := g.trees[queueTree].bytes(), g.trees[seenTree].bytes(); queue > seen/2 {
			t.Errorf("the queue takes %d bytes for a twentieth of the URLs, the seen-set %d for all", queue, seen)
		}
	})
}

// overtakeALoad takes URLs of the only host until the loader asks the store for
// more, and runs meanwhile before that is answered. All must come out in order.
// Twenty other hosts have a URL taken, so they can enter the window without the loader.
func overtakeALoad(t *testing.T, meanwhile func(giant)) {
	const urls, host = 2000, "site0.example"
	withGiant(t, 256<<10, urls, 1, func(t *testing.T, g giant) {
		g.reopen()
		var taken []Item
		for other := 1; other <= 20; other++ {
			g.Add(crawl.Entry{}, linksOf(pageURL(other, -1)))
			rest()
			taken = append(taken, g.take(weburl.Host(pageURL(other, -1)), 1)...)
		}
		rest()
		g.hosts()
		os.RemoveAll(g.dir)
		var asked atomic.Bool
		answer := make(chan struct{})
		g.objects.SetHook(func(c storetest.Call) storetest.Fault {
			if c.Op == storetest.Get && !asked.Swap(true) {
				<-answer
			}
			return storetest.Fault{}
		})
		next := 0
		check := func(item Item) {
			if weburl.Host(item.URL) != host {
				return
			}
			if want := pageURL(0, next); item.URL != want {
				t.Fatalf("took %s, want %s", item.URL, want)
			}
			next++
		}
		for ; !asked.Load(); synctest.Wait() {
			item := g.take(host, 1)[0]
			check(item)
			g.Done(item)
		}
		meanwhile(g)
		for _, item := range g.take(host, urls) {
			check(item)
			g.Done(item)
		}
		close(answer)
		synctest.Wait()
		for _, item := range taken {
			g.Done(item)
		}
		if g.drain(check); next != urls {
			t.Errorf("%d URLs came out: %+v", next, g.Stats())
		}
	})
}

func TestLoadSurvivesAFlushThatTrimsItsHost(t *testing.T) {
	overtakeALoad(t, func(g giant) {
		before := g.ready["site0.example"]
		for page := range 400 { // More hosts leave each less room.
			g.Add(crawl.Entry{}, linksOf(pageURL(1+page%20, page)))
		}
		rest()
		if g.hosts(); g.ready["site0.example"] >= before {
			t.Errorf("%d URLs are ready, and %d were", g.ready["site0.example"], before)
		}
	})
}

func TestLoadSurvivesMergesThatReplaceWhatItReads(t *testing.T) {
	overtakeALoad(t, func(g giant) {
		for page := range 50_000 {
			g.Add(crawl.Entry{}, linksOf(pageURL(1, page)))
		}
		rest()
		g.commit()
	})
}
