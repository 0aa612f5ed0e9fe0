package faulttest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
)

func TestARunThatLeavesWhileAnotherRunsLeavesExactlyWhatThatNeeds(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.call("POST /v1/collections", `{"name": "other"}`, nil)
		o := n.open(outlet{listed: 1, images: 4, shared: 1, articles: 1})
		first := n.crawl(o, onlyNew)
		n.edit(func() { o.articles++ })
		n.submit(o, onlyNew+`, "politeness": {"delay_ms": 3000}`)
		n.await("it has read the collection", func() (has bool) { n.edit(func() { has = o.asked["/story/2"] > 0 }); return has })
		n.move(first, "other")
		if left := n.captures(o.url("/img/1-3.jpg")); len(left) > 0 {
			n.Errorf("a picture that nothing needs has the captures %v", left)
		}
		n.awaitCaptures(o.url("/story/2"), 1)
		n.await("its style is listed", func() bool { return len(n.captures(o.url("/site.css"))) > 0 })
		n.wantWhole(o, 2, 2)
	})
}

func bothRetentions(t *testing.T, test func(*newsroom)) {
	for _, keep := range []time.Duration{second, time.Hour} {
		policy := upkeep.DefaultPolicy()
		policy.KeepEnded, policy.Grace = keep, 5*second
		inNewsroom(t, policy, func(n *newsroom) {
			n.call("POST /v1/collections", `{"name": "other", "access": "public"}`, nil)
			test(n)
		})
	}
}

func (n *newsroom) delete(crawls ...api.Crawl) {
	n.Helper()
	for _, c := range crawls {
		n.call("DELETE /v1/crawls/"+c.ID, "", nil)
	}
}

func (n *newsroom) ended(c api.Crawl) api.Crawl {
	n.Helper()
	n.await("the crawl ends", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.State.Ended() })
	return c
}

func (n *newsroom) wantCaptures(url string, want int) {
	n.Helper()
	if got := n.captures(url); len(got) != want {
		n.Errorf("%s has the captures %v of %s, and not %d", n.shown, got, url, want)
	}
}

func TestAnArticleKeepsThePictureThatALaterRunFetchedWhereverEitherGoes(t *testing.T) {
	t.Parallel()
	for _, first := range []string{"the later leaves", "the earlier leaves"} {
		bothRetentions(t, func(n *newsroom) {
			o := n.open(outlet{listed: 1, images: 4, articles: 1})
			n.edit(func() { o.broken["/img/1-2.jpg"] = http.StatusForbidden })
			earlier := n.crawl(o, onlyNew)
			n.edit(func() { clear(o.broken); o.articles = 3 })
			later := n.crawl(o, onlyNew)
			time.Sleep(time.Minute)

			if first == "the later leaves" {
				n.move(later, "")
				n.wantWhole(o, 1, 1)
				n.wantCaptures(o.url("/img/3-2.jpg"), 0)
			}
			n.move(earlier, "other")
			n.shown = "other"
			n.wantWhole(o, 1, 1)
			n.wantCaptures(o.url("/img/3-2.jpg"), 0)

			n.delete(later)
			n.awaitThinned(later)
			n.wantWhole(o, 1, 1)
			n.shown = "news"
			n.wantCaptures(o.url("/img/1-2.jpg"), 0)

			n.delete(earlier)
			n.shown = "other"
			n.wantCaptures(o.url("/img/1-2.jpg"), 0)
			n.awaitEmpty()
		})
	}
}

func TestARunTakesAlongNoPictureThatItOnlyLookedUpForAnEarlierOne(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(outlet{listed: 1, images: 2, articles: 1})
		n.edit(func() { o.broken["/img/1-2.jpg"] = http.StatusForbidden })
		n.crawl(o, onlyNew)
		n.edit(func() { clear(o.broken); o.articles = 3 })
		n.crawl(o, onlyNew)
		n.move(n.crawl(o, onlyNew), "other")
		n.shown = "other"
		n.awaitCaptures(o.url("/site.css"), 1)
		n.wantCaptures(o.url("/img/1-2.jpg"), 0)
	})
}

func TestAnImportedRevisitKeepsItsOriginalAndNothingElseOfThatImportIsShown(t *testing.T) {
	t.Parallel()
	for _, leaves := range []string{"original", "revisit"} {
		bothRetentions(t, func(n *newsroom) {
			upload := func(host, kind string, pages int) (c api.Crawl) {
				n.call("POST /v1/imports?collection=news&name=a.warc", oldWARC(host, kind, pages, false), &c)
				return n.ended(c)
			}
			wantOnlyTheRevisit := func() {
				n.Helper()
				at := "GET /library/" + n.shown + "/"
				lines, front := n.ask(&n.public, at+"cdx?url=*.old.test", "").Body.String(), n.ask(&n.public, at, "").Body.String()
				if body := n.ask(&n.public, at+"1999id_/"+oldURL("a", 0), "").Body.String(); body != "<title>a 0</title>" || strings.Count(lines, "\n") != 1 || strings.Contains(front, "1998") {
					n.Fatalf("in %s the revisit replays as %.100q, among %d captures", n.shown, body, strings.Count(lines, "\n"))
				}
			}
			revisit, original, twin, unrelated := upload("a", "revisit", 1), upload("a", "response", 2), upload("a", "response", 2), upload("b", "response", 1)
			time.Sleep(time.Minute)
			n.delete(unrelated, twin)
			n.await("the unrelated one is gone", func() bool { return n.storedBytes("warc/"+unrelated.ID) == 0 })
			n.wantHeld(twin.ID, "needed") // Nothing tells which of the two the revisit names.

			if leaves == "original" {
				n.delete(original)
				wantOnlyTheRevisit()
			}
			n.move(revisit, "other")
			n.shown = "other"
			if wantOnlyTheRevisit(); leaves != "original" {
				n.delete(original)
			}
			for range 4 { // so that it lies in a table
				n.move(n.crawl(n.open(smallOutlet()), `"limits": {"max_pages": 1}`), "other")
			}
			time.Sleep(5 * time.Minute)
			wantOnlyTheRevisit()
			n.delete(revisit)
			n.await("both are gone", func() bool { return n.storedBytes("warc/"+original.ID)+n.storedBytes("warc/"+twin.ID) == 0 })
		})
	}
}

func TestARetryMovesWithItsCrawlEvenIfThatMovesWhileItIsPlanned(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		n.edit(func() { o.broken["/story/3"] = http.StatusForbidden })
		c := n.crawl(o, `"politeness": {"delay_ms": 0}`)
		time.Sleep(time.Minute)
		n.slow.Store(true)
		var retry api.Crawl
		var calls sync.WaitGroup
		calls.Go(func() { n.call("POST /v1/crawls/"+c.ID+"/retry", "{}", &retry) })
		time.Sleep(second / 2)
		n.move(c, "other")
		if calls.Wait(); n.ended(retry).Collection != "other" {
			n.Error("the retry has stayed behind")
		}
	})
}

func TestARunningCrawlDoesNotReadANewCollectionWithTheNameOfItsOwn(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		c := n.submit(o, onlyNew+`, "politeness": {"delay_ms": 20000}`)
		n.call("POST /v1/crawls/"+c.ID+"/suspend", "", nil)
		n.call("DELETE /v1/collections/news", "", nil)
		n.call("POST /v1/collections", `{"name": "news"}`, nil)
		n.crawl(o, onlyNew)
		n.call("POST /v1/crawls/"+c.ID+"/resume", "", nil)
		if c = n.ended(api.Crawl{ID: c.ID}); c.Skips[crawl.SkipInCollection] > 0 || c.Collection != "" {
			n.Errorf("it is in %q, and has the skips %v", c.Collection, c.Skips)
		}
	})
}

func TestDeletedCrawlsDoNotKeepEachOther(t *testing.T) {
	t.Parallel()
	const fast, dedup = `"politeness": {"delay_ms": 0}`, `"dedup_against": "collection"`
	against := func(c api.Crawl) string { return fmt.Sprintf(`"dedup_against": %q`, c.ID) }
	t.Run("a crawl and its retry", func(t *testing.T) {
		bothRetentions(t, func(n *newsroom) {
			o := n.open(smallOutlet())
			first := n.crawl(o, fast)
			n.move(first, "")
			base := n.crawl(o, against(first))
			n.edit(func() { o.articles, o.broken["/story/4"] = 4, http.StatusForbidden })
			failed := n.crawl(o, against(base)+", "+onlyNew)
			n.edit(func() { clear(o.broken) })
			var retry api.Crawl
			n.call("POST /v1/crawls/"+failed.ID+"/retry", "{}", &retry)
			n.ended(retry)
			running := n.submit(n.open(smallOutlet()), onlyNew+`, "politeness": {"delay_ms": 20000}`)
			n.delete(first, base, failed, retry)
			n.delete(n.ended(running))
			n.awaitEmpty()
		})
	})
	t.Run("two that have run at once", func(t *testing.T) {
		bothRetentions(t, func(n *newsroom) {
			o := n.open(smallOutlet())
			long := n.submit(o, dedup+`, "politeness": {"delay_ms": 5000}`)
			n.await("it has saved a page", func() bool { n.call("GET /v1/crawls/"+long.ID, "", &long); return long.Progress.Saved > 0 })
			n.call("POST /v1/crawls/"+long.ID+"/suspend", "", nil)
			short := n.crawl(o, against(long))
			n.call("POST /v1/crawls/"+long.ID+"/resume", "", nil)
			n.delete(n.ended(long), short)
			n.awaitEmpty()
		})
	})
}

func TestDeletingMakesRoomInAFullStoreWhileARunWaitsForIt(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o, unrelated := n.open(smallOutlet()), n.open(smallOutlet())
		needed, needer, large := n.crawl(unrelated, onlyNew), n.crawl(unrelated, onlyNew), n.crawl(o, onlyNew)
		time.Sleep(time.Minute)
		n.full.Store(true)
		n.edit(func() { o.articles++ })
		waiting := n.submit(o, onlyNew)
		time.Sleep(30 * second) // It has left the shared files to the first run, and cannot say so.
		n.delete(needed, needer, large)
		n.await("there is room", func() bool { return n.storedBytes("warc/") == 0 })
		n.full.Store(false)
		n.ended(waiting)
		n.wantWhole(o, 2, 4)
	})
}

func TestRecordsThatAreLostForAWhileCostACollectionNothing(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"ended/segments/", "ended/segments/ collections/"} {
		policy := upkeep.DefaultPolicy()
		policy.KeepEnded, policy.Grace = second, 5*second
		inNewsroom(t, policy, func(n *newsroom) {
			o := n.open(outlet{listed: 1, images: 4, shared: 1, articles: 1})
			first := n.crawl(o, onlyNew)
			for range 4 {
				n.edit(func() { o.articles++ })
				n.crawl(o, onlyNew)
			}
			n.delete(first)
			n.awaitThinned(first)
			time.Sleep(time.Minute)
			aside := map[string][]byte{}
			for _, object := range n.store.Objects() {
				if slices.ContainsFunc(strings.Fields(lost), func(prefix string) bool { return strings.HasPrefix(object.Name, prefix) }) {
					aside[object.Name] = must(store.Read(n.ctx, n.store, object.Name))
					check(n.store.Delete(n.ctx, object.Name))
				}
			}
			n.restart("c0")
			n.await("a lookup names the loss", func() bool {
				return strings.Contains(n.getOnce(n.api, "/v1/collections/news/cdx?url="+o.url("/")).Body.String(), "record is lost")
			})
			time.Sleep(2 * time.Minute)
			for name, data := range aside {
				if strings.HasPrefix(name, "ended/") {
					check(store.Write(n.ctx, n.store, name, data))
				}
			}
			n.await("all is public again", func() bool {
				return strings.Count(n.ask(&n.public, "GET /library/news/cdx?url="+o.host+"/s*", "").Body.String(), "\n") == 4+2
			})
			n.wantWhole(o, 2, 5)
		})
	}
}
