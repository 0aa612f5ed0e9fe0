package faulttest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
	"golang.org/x/sync/errgroup"
)

const onlyNew = `"only_new": {}`

func smallOutlet() outlet { return outlet{listed: 2, images: 2, shared: 1, articles: 3} }

func TestARunFetchesOnlyWhatIsNew(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		tenant := n.token
		n.token = "operator" // who is no tenant, and has another collection of that name
		n.call("POST /v1/collections", `{"name": "news"}`, nil)
		n.crawl(o, onlyNew)
		n.crawl(o, onlyNew)
		n.wantAsked(o, "")

		n.token = tenant
		n.crawl(o, onlyNew)
		if quiet := n.crawl(o, onlyNew); quiet.Skips[crawl.SkipInCollection] != 9 {
			n.Errorf("a quiet run has the skips %v", quiet.Skips)
		}
		n.wantAsked(o, "")

		n.edit(func() { o.articles++ })
		n.crawl(o, onlyNew)
		n.wantAsked(o, "/story/4 /img/4-1.jpg /img/4-2.jpg")
		n.wantWhole(o, 1, 4)

		n.crawl(o, `"only_new": {"embeds_s": 0}`)
		n.wantAsked(o, "/site.css /font-0.woff /shared-1.jpg /img/3-1.jpg /img/4-1.jpg")
		n.crawl(o, `"only_new": {"pages_s": 0}`)
		n.wantAsked(o, "/story/2 /story/3 /story/4")
	})
}

func TestAJSONFeedIsFetchedByEveryRunAndAnIgnoredTrackingParameterMakesNoArticleNew(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		for _, run := range [][3]string{
			{"/a?utm_id=1", "/b?id=1", ""},
			{"/a?utm_id=0", "/b?msclkid=1&id=1", "/items /a /b"},
			{"/a?utm_id=2", "/b?msclkid=2&id=1", "/items"},
			{"/a?utm_id=3", "/b?utm_id=2&id=1", "/items /b"},
			{"/a?id=2&utm_id=1", "/b?id=2&utm_id=3", "/items /a /b"},
		} {
			n.edit(func() {
				o.special = map[string][2]string{
					"/":      {"text/html", `<link rel=alternate type=application/feed+json href=/items>`},
					"/items": {"application/json", fmt.Sprintf(`{"version": "https://jsonfeed.org/version/1", "items": [{"url": %q}, {"url": %q}]}`, run[0], run[1])},
					"/a":     {"text/html", "Floods"}, "/b": {"text/html", "Elections"},
				}
			})
			if n.crawl(o, onlyNew); run[2] != "" {
				n.wantAsked(o, run[2])
			}
		}
		answer := n.ask(&n.public, "GET /library/news/2000id_/"+o.url("/a?utm_id=2"), "")
		if answer.Code != http.StatusNotFound || !strings.Contains(answer.Body.String(), o.url("/a?utm_id=1")) {
			n.Errorf("the link that was not fetched does not offer the saved page: %d %q", answer.Code, answer.Body)
		}
		if saved := n.ask(&n.public, "GET /library/news/2000id_/"+o.url("/a?utm_id=1"), "").Body.String(); saved != "Floods" {
			n.Errorf("the saved page replays as %.200q", saved)
		}
	})
}

func TestWhatFailedIsTriedByLaterRunsAlthoughNoLinkLeadsThereAnyMore(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		n.edit(func() {
			o.broken = map[string]int{"/img/1-2.jpg": 500, "/story/2": 403, "/img/3-2.jpg": 404, "/img/1-1.jpg": 404}
		})
		n.crawl(o, onlyNew)
		n.edit(func() { o.articles, o.broken = 6, map[string]int{"/story/2": 403, "/img/1-1.jpg": 404} })
		n.crawl(o, onlyNew)
		n.edit(func() { delete(o.broken, "/story/2") })
		n.crawl(o, onlyNew)
		n.wantAsked(o, "/story/2 /img/2-2.jpg")
		n.wantWhole(o, 2, 6)
		n.replay(o, "2000", "/img/1-2.jpg")
		n.crawl(o, onlyNew)
		n.wantAsked(o, "")
	})
}

func TestArticlesThatALimitOrACancelCutShortAreCompleted(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(outlet{listed: 1, images: 30, articles: 1})
		for range 2 {
			if c := n.crawl(o, onlyNew+`, "limits": {"max_pages": 12}`); c.Progress.Discovered <= 12 {
				n.Fatalf("the limit has cut nothing short: %+v", c.Progress)
			}
		}
		n.crawl(o, onlyNew)
		n.wantWhole(o, 1, 1)

		n.edit(func() { o.articles++ })
		c := n.submit(o, onlyNew+`, "politeness": {"delay_ms": 1000}`)
		n.await("the article is saved", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Progress.Discovered > 30 })
		n.call("POST /v1/crawls/"+c.ID+"/cancel", "", nil)
		n.edit(func() { o.articles = 4 })
		n.crawl(o, onlyNew)
		n.wantWhole(o, 1, 4)
	})
}

func TestPagesRenderFromScriptsThatTheCollectionHas(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.startRenderer()
		const rendered = onlyNew + `, "render": "all"`
		o := n.open(outlet{listed: 2, images: 1, articles: 2, scripted: true})
		first := n.crawl(o, rendered)
		n.edit(func() { o.articles++ })
		if c := n.crawl(o, rendered); len(c.Warnings) > 0 {
			n.Errorf("the run has the warnings %v", c.Warnings)
		}
		n.wantAsked(o, "/data/ /story/3 /img/3-1.jpg /data/story/3 /more/story/3")

		// The article is saved, but its data fails, so nobody learns what else it needs.
		n.edit(func() { o.articles, o.broken["/data/story/4"] = 4, 403 })
		n.crawl(o, rendered)
		n.edit(func() { clear(o.broken) })
		n.crawl(o, rendered)
		n.wantAsked(o, "/data/ /data/story/4 /more/story/4")
		n.call("DELETE /v1/crawls/"+first.ID, "", nil)
		n.awaitThinned(first)
		n.wantWhole(o, 3, 4)
	})
}

func (n *newsroom) startRenderer() {
	n.restart("r0")
	n.await("the renderer has joined", func() bool {
		defer func(token string) { n.token = token }(n.token)
		var cluster api.Cluster
		n.token = "operator"
		n.call("GET /v1/cluster", "", &cluster)
		return len(cluster.Renderers) > 0
	})
}

func (n *newsroom) awaitThinned(c api.Crawl) {
	n.Helper()
	n.await("the deleted run's own files are gone", func() bool {
		return n.storedBytes("warc/"+c.ID+"/kept-") > 0 && n.storedBytes("warc/"+c.ID+"/"+c.ID) == 0
	})
}

func TestAMaintenancePageCostsNoDeduplicationAgainstTheCollection(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const dedup = `"dedup_against": "collection"`
		o := n.open(smallOutlet())
		first := n.crawl(o, dedup)
		n.edit(func() { o.closed = true })
		n.crawl(o, dedup)
		n.edit(func() { o.closed = false })
		last := n.crawl(o, dedup)
		log := n.ask(&n.api, "GET /v1/crawls/"+last.ID+"/cdxj", "").Body.String()
		if revisits := strings.Count(log, "warc/revisit"); int64(revisits) != last.Progress.Saved {
			n.Errorf("%d of %d URLs are revisits:\n%s", revisits, last.Progress.Saved, log)
		}
		n.call("PATCH /v1/crawls/"+first.ID, `{"collection": ""}`, nil)
		n.call("DELETE /v1/crawls/"+first.ID, "", nil)
		time.Sleep(5 * time.Minute)                                                                                                                                   // All of it is needed, so nothing shows that it has been examined.
		if lines := n.ask(&n.api, "GET /v1/crawls/"+last.ID+"/cdxj?originals=true", "").Body.String(); int64(strings.Count(lines, "\n")) != 2*last.Progress.Saved+1 { // and robots.txt
			n.Errorf("with its originals, the crawl has\n%s", lines)
		}
		n.wantWhole(o, 1, 3)
	})
}

func TestAnyRunCanBeDeletedAndWhatLaterOnesNeedOfItStays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		policy := upkeep.DefaultPolicy()
		policy.KeepEnded, policy.Grace = []time.Duration{second, time.Hour}[seed], 5*second
		inNewsroom(t, policy, func(n *newsroom) {
			o := n.open(outlet{listed: 1, images: 4, shared: 1, articles: 1})
			var runs []api.Crawl
			for i := range 5 { // The third has revisits of the shared files, and the later ones rely on those.
				runs = append(runs, n.crawl(o, fmt.Sprintf(`"dedup_against": "collection", "only_new": {"embeds_s": %d}`, 9999*(i-2)*(i-2))))
				n.edit(func() { o.articles++ })
			}
			// This one has yet to commit what it finds, when all the others are deleted.
			last := n.submit(o, onlyNew+`, "politeness": {"delay_ms": 3000}`)
			n.await("it has fetched the front page", func() (has bool) { n.edit(func() { has = o.asked["/"] > 0 }); return has })
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(runs)) {
				n.call("DELETE /v1/crawls/"+runs[i].ID, "", nil)
				if left := n.captures(o.url(fmt.Sprint("/story/", i+1))); len(left) > 0 {
					n.Errorf("the article of a deleted run has the captures %v", left)
				}
				for j := range runs {
					if runs[i].State = ""; runs[j].State != "" {
						n.wantWhole(o, j+1, j+1)
					}
				}
			}
			n.awaitThinned(runs[0])
			n.await("the run that nothing needs is gone", func() bool { return n.storedBytes("warc/"+runs[1].ID) == 0 })
			n.await("the images that nothing needs are gone", func() bool { return len(n.captures(o.url("/img/3-3.jpg"))) == 0 })
			n.wantWhole(o, 6, 6)
			n.call("DELETE /v1/crawls/"+last.ID, "", nil)
			n.awaitEmpty()
		})
	}
}

func (n *newsroom) move(c api.Crawl, to string) {
	n.Helper()
	n.call("PATCH /v1/crawls/"+c.ID, fmt.Sprintf(`{"collection": %q}`, to), nil)
}

func (n *newsroom) awaitCaptures(url string, want int) {
	n.Helper()
	n.await(fmt.Sprint(n.shown, " has ", want, " captures of ", url), func() bool { return len(n.captures(url)) == want })
}

func TestRunsThatAreMovedApartReplayWhole(t *testing.T) {
	t.Parallel()
	for _, retired := range []bool{false, true} {
		policy := upkeep.DefaultPolicy()
		if policy.KeepEnded, policy.Grace = time.Hour, 5*second; retired {
			policy.KeepEnded = second
		}
		inNewsroom(t, policy, func(n *newsroom) {
			n.call("POST /v1/collections", `{"name": "other", "access": "public"}`, nil)
			o := n.open(outlet{listed: 1, images: 4, shared: 1, articles: 1})
			first := n.crawl(o, onlyNew)
			n.edit(func() { o.articles++ })
			last := n.crawl(o, onlyNew)
			n.await("the runs have retired", func() bool { return !retired || n.storedBytes("ended/") > 0 })

			n.move(first, "other")
			n.wantWhole(o, 2, 2)
			if left := n.captures(o.url("/story/1")); len(left) > 0 {
				n.Errorf("the article of a run that has left has the captures %v", left)
			}
			n.awaitCaptures(o.url("/img/1-3.jpg"), 0)
			n.wantWhole(o, 2, 2)

			n.move(first, "")
			n.call("DELETE /v1/crawls/"+first.ID, "", nil)
			n.awaitThinned(first)
			n.wantWhole(o, 2, 2)

			n.move(last, "other")
			n.awaitCaptures(o.url("/site.css"), 0)
			n.shown = "other"
			n.wantWhole(o, 2, 2)

			n.call("DELETE /v1/crawls/"+last.ID, "", nil)
			n.awaitEmpty()
			n.awaitCaptures(o.url("/site.css"), 0)
		})
	}
}

func TestARunThatIsMovedWhileItRunsReplaysWhole(t *testing.T) {
	t.Parallel()
	long.Only(t)
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.call("POST /v1/collections", `{"name": "other", "access": "public"}`, nil)
		o := n.open(outlet{listed: 1, images: 4, shared: 1, articles: 1})
		n.crawl(o, onlyNew)
		n.edit(func() { o.articles++ })
		last := n.submit(o, onlyNew+`, "politeness": {"delay_ms": 3000}`)
		n.await("it has left a page's embeds to the first", func() (has bool) { n.edit(func() { has = o.asked["/img/2-1.jpg"] > 0 }); return has })
		left := n.captures(o.url("/site.css"))[0]
		isListed := func() bool { return slices.Contains(n.captures(o.url("/site.css")), left) }
		n.move(last, "other")
		n.shown = "other"
		n.await("its new collection has those", isListed)

		for range 4 {
			n.move(n.crawl(n.open(smallOutlet()), `"limits": {"max_pages": 1}`), "other")
		}
		n.call("DELETE /v1/collections/news", "", nil)
		n.await("the index has a table", func() bool { return n.storedBytes("collections/") > 0 })
		for _, object := range n.store.Objects() {
			if strings.HasPrefix(object.Name, "collections/") {
				check(n.store.Delete(n.ctx, object.Name))
			}
		}
		n.restart("c0")
		n.await("the index that is made again has them", isListed)
		n.wantWhole(o, 2, 2)
	})
}

func TestKeepDaysKeepsTheEmbedThatALaterRunFetchedForAnArticle(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		n.edit(func() { o.broken = map[string]int{"/img/3-1.jpg": 403, "/img/3-2.jpg": 403} })
		n.call("POST /v1/schedules", fmt.Sprintf(`{"cron": "* * * * *", "keep_days": 0.001, "crawl": {"seeds": [%q], "collection": "news", %s}}`, o.url("/"), onlyNew), nil)
		n.await("the first run has ended", func() bool { return len(n.captures(o.url("/"))) > 0 })
		n.edit(func() { clear(o.broken) })
		var mended []string
		n.await("the image is saved", func() bool { mended = n.captures(o.url("/img/3-2.jpg")); return len(mended) > 0 })
		n.await("that run is pruned", func() bool {
			pruned := n.prunedIn("news")
			return len(pruned) > 0 && pruned[0].FinishedAt.Format("20060102150405") >= mended[0]
		})
		n.wantWhole(o, 1, 3)

		// The collection's index is made again from the pruned runs.
		for _, object := range n.store.Objects() {
			if strings.HasPrefix(object.Name, "collections/") {
				check(n.store.Delete(n.ctx, object.Name))
			}
		}
		n.restart("c0")
		n.wantWhole(o, 1, 3)
	})
}

func (n *newsroom) awaitEmpty() {
	n.Helper()
	n.await("nothing is stored or charged", func() bool {
		return n.storedBytes("warc/") == 0 && n.use().Bytes == 0
	})
}

// The full size is FAIRSHARE_WATCH="200 168": so many outlets and hours, every 15 minutes, with runs kept for a day. Otherwise a day has 12 minutes, and a run each minute.
func TestOutletsAreWatchedThroughCrashesAndEachArticleIsSavedOnceAndWhole(t *testing.T) {
	t.Parallel()
	long.Only(t)
	count, hours, every, day, shape := 4, 0, time.Minute, 12*time.Minute, outlet{listed: 5, images: 6, shared: 8, articles: 2}
	length, policy := 3*day, upkeep.DefaultPolicy()
	if _, err := fmt.Sscan(os.Getenv("FAIRSHARE_WATCH"), &count, &hours); err == nil {
		every, day, length, shape = 15*time.Minute, 24*time.Hour, time.Duration(hours)*time.Hour, outlet{listed: 15, images: 36, shared: 8, articles: 10}
	}
	inNewsroom(t, policy, func(n *newsroom) {
		n.restart("w1")
		d, outlets, schedules := newDice(1), make([]*outlet, count), make([]api.Schedule, count)
		for i := range outlets {
			outlets[i] = n.open(shape)
			n.call("POST /v1/schedules", fmt.Sprintf(
				`{"cron": "*/%d * * * *", "keep_days": %g, "crawl": {"seeds": [%q], "collection": "news", "only_new": {"embeds_s": %d}, "dedup_against": "collection"}}`,
				every/time.Minute, day.Hours()/24, outlets[i].url("/"), day/second), &schedules[i])
		}
		began, crashes := time.Now(), 0
		for time.Since(began) < length {
			n.edit(func() {
				for _, o := range outlets {
					if o.edition = int(time.Since(began) / (2 * day)); d.chance(0.2) {
						o.articles++
					}
				}
			})
			time.Sleep(time.Until(time.Now().Truncate(every).Add(every)) + d.between(0, 8*second))
			if d.chance(0.4) {
				n.restart(pick(d, "c0", "w0", "w1"))
				crashes++
			}
			if n.kv.Compact(); hours > 0 && time.Since(time.Now().Truncate(6*time.Hour)) < every {
				n.Logf("hour %.0f: %d MB are stored", time.Since(began).Hours(), n.storedBytes("")>>20)
			}
		}
		for i, o := range outlets {
			n.await("the last article is saved", func() bool { return len(n.captures(o.url(fmt.Sprint("/story/", o.articles)))) > 0 })
			n.call("PATCH /v1/schedules/"+schedules[i].ID, `{"cron": "@yearly"}`, nil)
		}
		n.wantCheap(outlets, int(time.Since(began)/every)+1, int(time.Since(began)/day)+1)
		for _, s := range schedules {
			n.call("PATCH /v1/schedules/"+s.ID, `{"paused": true}`, nil)
		}
		var readers errgroup.Group
		readers.SetLimit(4)
		replayed := 0
		for _, o := range outlets {
			fronts := n.captures(o.url("/"))
			replayed += len(fronts)
			readers.Go(func() error {
				n.wantWhole(o, 1, o.articles)
				for _, timestamp := range fronts {
					n.replay(o, timestamp, "/")
				}
				return nil
			})
		}
		check(readers.Wait())
		n.Logf("%d crashes; %d front pages are kept, and %d MB in all", crashes, replayed, n.storedBytes("")>>20)
		if hours > 0 {
			return
		}
		for i, o := range outlets { // Even the last run can go.
			before := n.digestsOf(o.url("/"))
			n.call("PATCH /v1/schedules/"+schedules[i].ID, `{"paused": false, "keep_days": 0.0001}`, nil)
			time.Sleep(5 * time.Minute)
			if left := n.digestsOf(o.url("/")); !slices.Equal(before, left) {
				n.Errorf("%d of %d front pages are left", len(left), len(before))
			}
			n.replay(o, "1999", "/")
			n.wantWhole(o, 1, o.articles)
			n.replay(o, "2001", "/")
		}
		n.await("no run is listed", func() bool {
			var page api.CrawlPage
			n.call("GET /v1/crawls", "", &page)
			return len(page.Crawls) == 0
		})
		for _, s := range schedules {
			n.call("DELETE /v1/schedules/"+s.ID, "", nil)
		}
		n.call("DELETE /v1/collections/news?erase_pruned=true", "", nil)
		n.awaitEmpty()
	})
}

// wantCheap allows five requests for a run, each article's own, and the front page's embeds once a day. Crashes may add a twentieth.
func (n *newsroom) wantCheap(outlets []*outlet, runs, days int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var asked, allowed, articles, fronts int
	for _, o := range outlets {
		for _, times := range o.asked {
			asked += times
		}
		allowed += 5*runs + o.articles*(1+o.images) + days*(2+o.shared+o.listed)
		articles, fronts = articles+o.articles, fronts+o.asked["/"]
	}
	n.Logf("%d articles in %d runs took %d requests: %.1f each, beside five for each run", articles, fronts, asked, float64(asked-5*fronts)/float64(articles))
	if asked > allowed*21/20 {
		n.Errorf("%d would do", allowed)
	}
}

// digestsOf returns those of a URL's captures, oldest first.
func (n *newsroom) digestsOf(url string) (digests []string) {
	for _, c := range linesOf(n.ask(&n.api, "GET /v1/collections/news/cdx?url="+url, "").Body.String()) {
		digests = append(digests, c.Digest)
	}
	return digests
}
