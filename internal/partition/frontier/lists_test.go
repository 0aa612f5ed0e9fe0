package frontier

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// listedHolder has a list of seeds, each on a host of its own, and too little memory for them.
func listedHolder(t *testing.T, kind string, seeds int) *holder {
	objects, pool := storetest.New(), newPool(t, t.TempDir(), 2<<20)
	var text strings.Builder
	for n := range seeds {
		fmt.Fprintf(&text, "http://site%d.example/news/index.html\n", n)
	}
	if _, err := seedlist.Write(t.Context(), objects, "list", strings.NewReader(text.String()), time.Second, nil); err != nil {
		t.Fatal(err)
	}
	h := newHolder(t, pool, objects)
	scope, _ := crawl.NewScope(crawl.ScopeRules{Kind: kind, Embeds: true}, nil)
	h.cfg.Scope, h.cfg.Lists = scope.WithLists(), []*wire.SeedListRef{{Id: "list", Seeds: int64(seeds)}}
	h.reopen()
	h.Seed(nil)
	t.Cleanup(func() {
		h.Close()
		pool.Close()
	})
	return h
}

func (h *holder) find(hop crawl.Hop, urls ...string) {
	var links crawl.LinksBuilder
	for _, url := range urls {
		link, _ := h.cfg.Scope.Admit(crawl.Entry{Path: "L"}, crawl.Link{URL: []byte(url), Hop: hop})
		links.AddLink(link)
	}
	h.Add(crawl.Entry{URL: "http://from.example/", Path: "L"}, links.Links())
}

// The links are found before any seed is read, and the holder is lost while they are read.
func TestListsDefineTheSameScopeAsSeedsInMemory(t *testing.T) {
	const seeds = 12_000
	links := []string{
		"http://site11999.example/news/today/a", "https://site5.example/sport", "http://www.site7000.example/news/a",
		"http://site12000.example/news/a", "http://example/",
	}
	for covered, kind := range []string{crawl.ScopePage, crawl.ScopePrefix, crawl.ScopeHost, crawl.ScopeDomain} {
		synctest.Test(t, func(t *testing.T) {
			h := listedHolder(t, kind, seeds)
			h.find(crawl.HopLink, links...)
			h.find(crawl.HopLink, "http://elsewhere.example/a.png")
			h.find(crawl.HopEmbed, "http://elsewhere.example/a.png")
			for h.commit(); h.discovered < seeds/2; h.commit() {
				<-h.woken
			}
			h.reopen()
			got := map[string]int{}
			h.drain(func(item Item) {
				got[item.URL]++
				if item.IsSeed() && item.URL != fmt.Sprintf("http://site%d.example/news/index.html", item.Seed) {
					t.Fatalf("%s has the number %d", item.URL, item.Seed)
				}
			})
			h.commit()
			for i, url := range links {
				if (got[url] == 1) != (i < covered) {
					t.Errorf("%s: %s was queued %d times", kind, url, got[url])
				}
			}
			if want := seeds + covered + 1; len(got) != want || h.discovered != int64(want) {
				t.Errorf("%s: %d URLs were queued and %d discovered, want %d", kind, len(got), h.discovered, want)
			}
		})
	}
}

func TestARedirectsTargetIsAnEmbedOnlyIfNoListCoversIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, paths := listedHolder(t, crawl.ScopeHost, 3), map[string]string{}
		h.find(crawl.HopRedirect, "http://site2.example/moved", "http://elsewhere.example/file")
		h.drain(func(item Item) { paths[item.URL] = item.Path })
		if paths["http://site2.example/moved"] != "LR" || paths["http://elsewhere.example/file"] != "LE" {
			t.Errorf("it queued %v", paths)
		}
	})
}

func TestUsageOutlastsItsHostsQueueAndItsHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hosts = 6000
		h, random := listedHolder(t, crawl.ScopeAny, hosts), rand.New(rand.NewPCG(1, 1))
		used := map[string]Usage{}
		for round := range 6 {
			h.drain(func(item Item) {
				host := strings.Split(item.URL, "/")[2]
				if got := h.Used(host); got != used[host] {
					t.Fatalf("round %d: %s has used %v, want %v", round, host, got, used[host])
				}
				h.Charge(item, Usage{1, 1 << 41})
				used[host] = Usage{used[host].Pages + 1, used[host].Bytes + 1<<41}
			})
			rest()
			h.commit()
			if round%2 == 1 {
				h.reopen()
			}
			for n := range []int{3, hosts}[round/2%2] {
				h.find(crawl.HopLink, fmt.Sprintf("http://site%d.example/%d/%d", random.IntN(hosts), round, n))
			}
		}
		if len(used) != hosts {
			t.Errorf("%d hosts had URLs, want %d", len(used), hosts)
		}
	})
}

func TestListWithALostPartIsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := listedHolder(t, crawl.ScopeHost, 1)
		h.SetLists(append(h.cfg.Lists, &wire.SeedListRef{Id: "lost", First: 1, Seeds: 1}), false)
		rest()
		if stats := h.Stats(); !errors.Is(stats.Err, ErrDamaged) || stats.Exhausted {
			t.Errorf("the frontier says %+v", stats)
		}
	})
}
