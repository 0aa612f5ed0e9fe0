package frontier

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
)

// keepingHolder has read its list, and has taken none of its seeds.
func keepingHolder(t *testing.T, kind string) *holder {
	h := listedHolder(t, kind, 3)
	h.cfg.KeepsOutside = true
	h.reopen()
	h.Seed(nil)
	return h
}

func (h *holder) sieveAll() {
	for s := h.Stats(); (s.Unsieved > 0 || s.Unread) && s.Err == nil; s = h.Stats() {
		rest()
		h.commit()
	}
}

// widened commits, and returns whether the caller would have to read its pages again.
func (h *holder) widened() bool {
	rest()
	defer h.commit()
	return h.Stats().Widened
}

// The links need many flushes and merges, and one recall needs many batches. Holders are lost throughout.
func TestARedirectBringsBackExactlyTheLinksThatItCovers(t *testing.T) {
	forms := []string{"http://new.example/news/today/%d", "https://new.example/sport/%d", "http://shop.new.example/news/%d", "http://other%d.example/news/"}
	for covered, kind := range []string{crawl.ScopePrefix, crawl.ScopeHost, crawl.ScopeDomain} {
		for seed := range uint64(3) {
			synctest.Test(t, func(t *testing.T) {
				h, random, want := keepingHolder(t, kind), rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
				sometimesLose := func() {
					if h.commit(); random.IntN(4) == 0 {
						h.reopen()
					}
				}
				for range 40 {
					var urls []string
					for range 400 {
						form := random.IntN(len(forms))
						if urls = append(urls, fmt.Sprintf(forms[form], random.IntN(4000))); form <= covered {
							want[urls[len(urls)-1]] = true
						}
					}
					h.find(crawl.HopLink, urls...)
					rest()
					sometimesLose()
				}
				if len(h.snapshotOfTrees()[outsideTree]) == 0 {
					t.Fatal("no kept link has been flushed")
				}
				h.find(crawl.HopLink, "http://new.example/news/last") // It is in the batch of the redirect.
				h.Widen("http://new.example/news/index.html")
				for want["http://new.example/news/last"] = true; h.Stats().Unsieved > 0; sometimesLose() {
					if <-h.woken; h.Stats().Widened {
						t.Fatal("it asks for the saved pages to be read again")
					}
				}
				h.drain(func(item Item) {
					if !item.IsSeed() && (!want[item.URL] || item.Path != "LL" || item.Via != "http://from.example/") {
						t.Fatalf("%s: it gives %+v", kind, item.Entry)
					}
					delete(want, item.URL)
				})
				if len(want) > 0 {
					t.Errorf("%s: %d links have not come back", kind, len(want))
				}
			})
		}
	}
}

func (h *holder) snapshotOfTrees() (ts *trees) {
	h.locked(func() { ts = h.trees })
	return ts
}

func TestKeptLinksAreDroppedOnceEverySeedHasAnOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := keepingHolder(t, crawl.ScopeHost)
		for n := range 20_000 {
			if h.find(crawl.HopLink, pageURL(n%50, n)); n%500 == 0 {
				h.sieveAll()
			}
		}
		h.sieveAll()
		h.reopen()
		if h.Widen("http://early.example/"); h.widened() || len(h.snapshotOfTrees()[outsideTree]) == 0 {
			t.Fatal("it keeps no links although its seeds are pending")
		}
		h.drain(func(Item) {})
		h.find(crawl.HopLink, "http://late.example/a")
		h.sieveAll()
		rest()
		h.commit()
		h.reopen()
		if runs := h.snapshotOfTrees()[outsideTree]; len(runs) > 0 || len(h.young.outside.list) > 0 {
			t.Errorf("it still has %d runs of links", len(runs))
		}
		if h.Widen("http://late.example/"); !h.widened() {
			t.Error("it has dropped the links, and does not ask for the saved pages to be read again")
		}
	})
}
