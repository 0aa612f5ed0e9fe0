package frontier

import (
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// half opens one from the holder's last commit, with a copy of its objects.
func (h *holder) half(t *testing.T, pool *testPool, part Part) *holder {
	objects := storetest.New()
	for name := range h.named {
		r, err := h.collector.Get(t.Context(), name, 0, -1)
		if err != nil {
			t.Fatal(err)
		}
		data, _ := io.ReadAll(r)
		if err := store.Write(t.Context(), objects, name, data); err != nil {
			t.Fatal(err)
		}
	}
	half := newHolder(t, pool, objects)
	half.names.Store(h.names.Load() + int64(part.End)*100_000)
	half.cfg.Scope, half.cfg.Part, half.log, half.named = h.cfg.Scope.WithLists(), &part, h.log, maps.Clone(h.named)
	half.reopen()
	half.commit()
	half.cfg.Part = &Part{First: part.First, End: part.End}
	return half
}

// The frontier has URLs in every state when it splits: young, flushed, unsieved, filed, postponed, put off and set aside.
func TestTheHalvesOfASplitGiveOutEachPendingURLOnceAndKnowAllThatWereSeen(t *testing.T) {
	seeds := uint64(4)
	if long.Wanted() {
		seeds = 16
	}
	for seed := range seeds {
		synctest.Test(t, func(t *testing.T) {
			const pages, hosts = 12_000, 700
			random, pool := rand.New(rand.NewPCG(seed, 0)), newPool(t, t.TempDir(), 1<<20)
			defer pool.Close()
			if seed%2 == 1 {
				pool.makeAllLarge()
			}
			h, pending := newHolder(t, pool, storetest.New()), map[string]int{}
			h.cfg.Scope, _ = crawl.NewScope(crawl.ScopeRules{Kind: crawl.ScopeAny}, nil)
			for page := range pages + 1000 {
				pending[pageURL(page%hosts, page)] = 1
			}
			h.grow(0, pages, hosts)
			var settled, aside int64
			for range 5 {
				for _, host := range h.hosts() {
					items := h.take(host, 3)
					if random.IntN(8) == 0 && h.Postpone(host, items, Postponement{Wait: time.Minute}, nil) {
						continue
					}
					for _, item := range items {
						switch random.IntN(4) {
						case 0:
							h.PutOff(item)
						case 1:
							h.SetAside(item.Entry)
							h.Done(item)
							settled, aside = settled+1, aside+1
						default:
							h.Done(item)
							settled, pending[item.URL] = settled+1, 0
						}
					}
				}
				time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
			}
			var late []string
			for page := pages; page < pages+1000; page++ {
				late = append(late, pageURL(page%hosts, page))
			}
			for h.Add(crawl.Entry{}, linksOf(late[:500]...)); h.Stats().Unsieved > h.Stats().Filed; {
				time.Sleep(time.Millisecond)
			}
			var unsieved int64
			for late = late[500:]; unsieved == 0 && len(late) > 0; late = late[50:] { // The sieve is resting now, or will be after these.
				h.Add(crawl.Entry{}, linksOf(late[:50]...))
				h.commit()
				unsieved = h.Stats().Unsieved
			}
			h.Close()
			for _, unused := range late {
				delete(pending, unused)
			}
			if s := h.Stats(); unsieved == 0 || s.Postponed == [Classes]int64{} || h.CountPutOff() == 0 || aside == 0 {
				t.Fatalf("seed %d: it has %+v", seed, s)
			}

			var discovered int64
			for _, part := range []Part{{End: 512, Half: OldHalf}, {First: 512, End: 1024, Half: OtherHalf}} {
				half := h.half(t, pool, part)
				if random.IntN(2) == 0 {
					half.reopen()
				}
				for page := 0; page < pages; page += 7 { // None of these is new.
					if url := pageURL(page%hosts, page); PostOf(half.Frontier).Has(url) {
						half.Add(crawl.Entry{}, linksOf(url))
					}
				}
				half.BeginSeedReview()
				for round := 0; !half.Stats().Exhausted; round++ {
					if round == 2000 {
						t.Fatalf("seed %d: a half does not end: %+v", seed, half.Stats())
					}
					half.Hurry()
					half.BringBack(100)
					half.Recall(Recall{Now: time.Now()})
					for half.ReviewSeed(func(string) bool { return false }) {
					}
					for _, host := range half.hosts() {
						for _, item := range half.take(host, 32) {
							pending[item.URL]--
							half.Done(item)
						}
					}
					half.commit()
					time.Sleep(time.Second)
				}
				if s := half.Stats(); s.Err != nil || s.Postponed != [Classes]int64{} || half.PendingEmbeds() != 0 {
					t.Errorf("seed %d: a half ends with %+v", seed, s)
				}
				discovered += half.Stats().Discovered
				half.Close()
			}
			if maps.DeleteFunc(pending, func(_ string, n int) bool { return n == 0 }); len(pending) > 0 {
				url := slices.Min(slices.Collect(maps.Keys(pending)))
				t.Errorf("seed %d: %d URLs are not given out once, and %s is still owed %d times", seed, len(pending), url, pending[url])
			}
			if want := int64(pages+1000-len(late)) + aside; discovered != want { // A seed that returns counts anew.
				t.Errorf("seed %d: the halves have discovered %d URLs, want %d", seed, discovered, want)
			}
		})
	}
}

// A key such as gov.uk stands for hosts of many registered domains, which lie in any buckets.
func TestEveryPartGetsTheKeysOfTheScopeThatCoverSeveralDomains(t *testing.T) {
	keys := newKeying().newHasher()
	for key, forAll := range map[string]bool{
		"gov.uk": true, "gov.uk/news/": true, "amazonaws.com": true, "a.ck": true, "intranet": true, "http://gov.uk/": true,
		"example.org": false, "a.github.io/docs/": false, "https://www.example.co.uk/a": false, "10.0.0.1": false,
	} {
		if got := keys.bucketOfKey(key) == EveryBucket; got != forAll {
			t.Errorf("%s is for every part: %v", key, got)
		}
	}
	for _, key := range []string{"example.org", "example.org/a/", "shop.example.org:8080", "http://example.org/a"} {
		if got, want := keys.bucketOfKey(key), keys.bucketOf([]byte("https://www.example.org/")); got != want {
			t.Errorf("%s lies in bucket %d, and its hosts in %d", key, got, want)
		}
	}
}
