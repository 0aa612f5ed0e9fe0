package frontier

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestKeysOfEarlierFormatsStayWhatTheyWere(t *testing.T) {
	h := keying{secret: secret{1, 2, 3}, scattered: true}.newHasher()
	got := []key{{hi: h.hostID([]byte("www.example.org"))}, h.fingerprint([]byte("https://www.example.org/a")), h.scopeFingerprint([]byte("example.org"))}
	if want := []key{{hi: 0x7882ddd721c82a96}, {0xa4d18981cba1dd51, 0xb6edd7c19487c1f1}, {0xa8aa9ad32cd561a3, 0x34170239db5b6d68}}; !slices.Equal(got, want) {
		t.Errorf("got %#x, want %#x", got, want)
	}
}

func TestKeysOfFormat12StayWhatTheyWere(t *testing.T) {
	if got, want := someKeys(keying{secret: secret{1, 2, 3}}), "a4d189d721c82a96 d3f4579e192aa3c4 {a4d18981cba1dd51 b6edd7c19487c1f1} {d32cd561a3 34170239db5b6d68}"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestKeysWithBucketsStayWhatTheyWere(t *testing.T) {
	if got, want := someKeys(keying{secret: secret{1, 2, 3}, bucketed: true}), "289189d721c82a96 28b4579e192aa3c4 {28918981cba1dd51 b6edd7c19487c1f1} {288000d32cd561a3 34170239db5b6d68}"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func someKeys(k keying) string {
	h := k.newHasher()
	return fmt.Sprintf("%x %x %x %x", h.hostID([]byte("www.example.org")), h.domainID("example.org"),
		h.fingerprint([]byte("https://www.example.org/a")), h.scopeFingerprint([]byte("example.org")))
}

func TestAllKeysOfADomainShareABucketAndDomainsFillAllBuckets(t *testing.T) {
	h, domains := newKeying().newHasher(), map[uint64]int{}
	for n := range 100 << bucketBits {
		domain := fmt.Sprintf("site%d.%s", n, []string{"org", "co.uk", "github.io"}[n%3])
		bucket := h.domainID(domain) & bucketMask
		keys := []uint64{h.hostID([]byte(domain)), h.hostID([]byte("a.b." + domain)), h.hostOf([]byte("http://c." + domain + ":81/"))}
		post := crawl.Entry{URL: "https://www." + domain + "/form", Details: crawl.Details("").With(crawl.Method, "POST")}
		keys = append(keys, h.fingerprint([]byte("http://"+domain+":81/a?b=/c")).hi, h.fingerprint([]byte(post.Key())).hi)
		for _, seedKey := range []string{domain, "www." + domain + ":81/news/", "https://www." + domain + "/a"} {
			keys = append(keys, h.scopeFingerprint([]byte(seedKey)).hi)
		}
		if domains[bucket]++; slices.ContainsFunc(keys, func(hi uint64) bool { return hi&bucketMask != bucket }) {
			t.Fatalf("%s is in bucket %x, and has the keys %x", domain, bucket, keys)
		}
	}
	if counts := slices.Collect(maps.Values(domains)); len(counts) != 1<<bucketBits || slices.Max(counts) > 200 {
		t.Errorf("%d buckets are used, and the fullest has %d domains", len(counts), slices.Max(counts))
	}
}

func TestFiledWaysEndInTheBestRanks(t *testing.T) {
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t, t.TempDir(), 64<<10)
			defer pool.Close()
			pool.makeAllLarge()
			pool.setDiskLimit(0)
			h := newHolder(t, pool, storetest.New())
			defer func() { h.Close() }()
			w := newWays(true)
			h.cfg.MindDepth = true
			w.wander(h, rand.New(rand.NewPCG(seed, 80)))
			got := map[string][]crawl.Rank{}
			h.drain(func(item Item) {
				if got[item.URL] = append(got[item.URL], item.Rank()); len(got[item.URL]) > 1 {
					t.Errorf("%s is given out twice", item.URL)
				}
			})
			for r := range h.drainAgain() {
				got[r.url] = append(got[r.url], r.rank)
			}
			for url, ways := range w.byURL {
				for _, way := range ways {
					if !slices.ContainsFunc(got[url], func(r crawl.Rank) bool { return r.Covers(way.Rank()) }) {
						t.Errorf("seed %d: %s was read with the ranks %v, and found with %v", seed, url, got[url], way.Rank())
					}
				}
			}
			maps.DeleteFunc(w.tooDeep, func(url string, _ bool) bool { return w.byURL[url] != nil })
			if count, _ := h.LeftOut(); count != int64(len(w.tooDeep)) || len(got) != len(w.byURL) || h.lap() == 0 {
				t.Errorf("seed %d: %d of %d URLs came out in %d laps; %d are left out, want %d", seed, len(got), len(w.byURL), h.lap(), count, len(w.tooDeep))
			}
		})
	}
}

func TestLinksAreJudgedByTheScopeBeforeTheyAreFiled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seeds = 3000
		h := listedHolder(t, crawl.ScopeDomain, seeds)
		h.drainCount()
		h.commit()
		h.Close()
		h.cfg.Pool.running.Wait()
		h.cfg.Pool.makeAllLarge()
		h.cfg.Pool.setDiskLimit(0)
		h.reopen()
		want := map[string]bool{}
		for n := seeds - 100; n < seeds+100; n++ {
			link, embed := fmt.Sprintf("http://www.site%d.example/a", n), fmt.Sprintf("http://site%d.example/a.png", n)
			h.find(crawl.HopLink, link)
			h.find(crawl.HopEmbed, embed)
			if want[embed] = true; n < seeds {
				want[link] = true
			}
		}
		got := map[string]bool{}
		if h.drain(func(item Item) { got[item.URL] = true }); !maps.Equal(got, want) || h.lap() == 0 {
			t.Errorf("%d URLs came out in %d laps, want %d", len(got), h.lap(), len(want))
		}
	})
}

// Each holder commits at its first chance after the lap has admitted something, and dies.
func TestALapGoesOnWhereItsHolderDied(t *testing.T) {
	const old, fresh, hosts = 20_000, 10_000, 1000
	withGiant(t, 2<<20, old, hosts, func(t *testing.T, g giant) {
		g.Close()
		g.pool.running.Wait()
		g.pool.makeAllLarge()
		g.pool.setDiskLimit(0)
		g.objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: time.Millisecond} })
		g.pool.lapPieces = 100
		g.reopen()
		for first := old / 2; first < old+fresh; first += 100 {
			var urls []string
			for page := first; page < first+100; page++ {
				urls = append(urls, pageURL(page%hosts, page))
			}
			g.Add(crawl.Entry{}, linksOf(urls...))
		}
		deaths := 0
		for g.commit(); g.Stats().Unsieved > 0; deaths++ {
			g.reopen()
			for before := g.Stats().Pending; g.Stats().Pending == before && g.Stats().Unsieved > 0; {
				<-g.woken
			}
			g.commit()
		}
		g.commit()
		got := map[string]int{}
		g.drain(func(item Item) { got[item.URL]++ })
		if len(got) != old+fresh || slices.Max(slices.Collect(maps.Values(got))) > 1 || g.discovered != old+fresh || deaths < 3 || g.lap() == 0 {
			t.Errorf("%d URLs came out and %d were discovered, after %d deaths and %d laps", len(got), g.discovered, deaths, g.lap())
		}
	})
}

func TestACheckpointDoesNotNameTheTablesOfLongRuns(t *testing.T) {
	withGiant(t, 256<<10, 30_000, 50, func(t *testing.T, g giant) {
		g.Close()
		g.pool.running.Wait()
		g.pool.shelfTables = 16
		tables := len(g.named)
		g.reopen()
		rest()
		commit := g.BeginCommit(true)
		data, _ := commit.Finish(t.Context())
		if g.record(commit, data); len(commit.Objects) > tables/3 || len(g.named) < tables {
			t.Errorf("it names %d objects itself and %d in all, where it named %d", len(commit.Objects), len(g.named), tables)
		}
		if stored, _ := storedBytes(g.objects, g.named); commit.StoredBytes != stored {
			t.Errorf("it counts %d bytes, and has %d", commit.StoredBytes, stored)
		}
		sample, err := TakeSample(t.Context(), g.cfg, data, nil)
		if err != nil || sample.blocks < sampleBlocks/2 || sample.blocks > sampleBlocks {
			t.Errorf("a sample has %d blocks: %v", sample.blocks, err)
		}
		if g.reopen(); g.drainCount() != 30_000 {
			t.Errorf("%+v", g.Stats())
		}
	})
}

// The lap's first read is held up while more links are filed, merged and committed.
func TestLinksThatAreFiledUnderTheLapAreNotLost(t *testing.T) {
	const old, each, hosts = 20_000, 200, 1000
	withGiant(t, 2<<20, old, hosts, func(t *testing.T, g giant) {
		g.Close()
		g.pool.running.Wait()
		g.pool.makeAllLarge()
		g.pool.setDiskLimit(0)
		var held atomic.Bool
		goOn := make(chan struct{})
		g.pool.yield = func() {
			if !held.Load() && bytes.Contains(debug.Stack(), []byte("(*lapper).takeUp")) {
				held.Store(true)
				g.pool.turn <- 0
				<-goOn
				<-g.pool.turn
			}
		}
		g.reopen()
		rest()
		page := old
		for range 2 * maxInputs {
			for range each {
				g.Add(crawl.Entry{}, linksOf(pageURL(page%hosts, page)))
				page++
			}
			time.Sleep(usualRest / 2)
			synctest.Wait()
			g.commit()
			os.RemoveAll(g.dir)
		}
		if !held.Load() || g.Stats().Filed < 10*each {
			t.Errorf("the lap was not held up: %+v", g.Stats())
		}
		if g.Stats().Throttled != crawl.ByStore {
			t.Errorf("filed links may gather without bound: %+v", g.Stats())
		}
		close(goOn)
		if got := g.drainCount(); got != page || g.Stats().Throttled != "" {
			t.Errorf("%d URLs came out of %d: %+v", got, page, g.Stats())
		}
	})
}
