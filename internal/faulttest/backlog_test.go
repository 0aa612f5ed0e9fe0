package faulttest

// These tests are of the list in which a collection keeps what its crawls have not saved.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
)

const cutShort = onlyNew + `, "limits": {"max_pages": 8}`

// leaveBacklog has a run leave most of some articles unsaved. Afterwards no page leads to them.
func (n *newsroom) leaveBacklog(articles int, settings string) (*outlet, api.Crawl) {
	o := n.openWithSection(0)
	n.links(o, "/", stories(1, articles)...)
	c := n.crawl(o, settings)
	if n.timesAsked(o, fmt.Sprint("/story/", articles)) > 0 {
		n.Fatalf("the run has left nothing: %+v", c.Progress)
	}
	n.links(o, "/")
	return o, c
}

// wantAskedForStories checks that the last crawl has asked for each of some articles.
func (n *newsroom) wantAskedForStories(o *outlet, first, last int) {
	n.Helper()
	if missed := slices.DeleteFunc(stories(first, last), func(path string) bool { return n.timesAsked(o, path) > 0 }); len(missed) > 0 {
		n.Errorf("the run has not asked for %v", missed)
	}
}

func (n *newsroom) storedBacklogs() (objects int, bytes int64) {
	for _, object := range n.store.Objects() {
		if strings.HasSuffix(object.Name, ".backlog") {
			objects, bytes = objects+1, bytes+object.Size
		}
	}
	return objects, bytes
}

func TestLinksThatASeedsScriptWroteStayInTheBacklog(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{`"max_pages": 14`, `"max_pages_per_host": 8`} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			n.startRenderer()
			const watch = onlyNew + `, "render": "all"`
			o := n.open(outlet{listed: 20, articles: 20, scripted: true})
			if n.crawl(o, watch+`, "limits": {`+limit+`}`); n.timesAsked(o, "/story/20") > 0 {
				n.Fatalf("with %s the run has left nothing", limit)
			}
			n.edit(func() { o.listed, o.articles = 2, 22 })
			n.crawl(o, watch)
			n.wantWhole(o, 1, 22)
		})
	}
}

func TestSignedInAndPlainCrawlsHaveBacklogsOfTheirOwn(t *testing.T) {
	t.Parallel()
	const signedIn = `, "headers": {"X-Key": "open-sesame-4711"}`
	for _, kinds := range [][2]string{{signedIn, ""}, {"", signedIn}} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			own, other := kinds[0], kinds[1]
			o, _ := n.leaveBacklog(20, cutShort+own)
			n.crawl(o, onlyNew+other)
			n.wantAsked(o, "") // It learns none of the other kind's URLs,
			n.links(o, "/", stories(1, 20)...)
			n.crawl(o, onlyNew+other) // and what it saves does not count for them.
			n.links(o, "/")
			n.crawl(o, onlyNew+own)
			n.wantAskedForStories(o, 9, 20)
		})
	}
}

func TestAWatchTakesUpNothingOfAnotherTenantOrSite(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, _ := n.leaveBacklog(20, cutShort)
		n.edit(func() { clear(o.asked) })
		if n.crawl(n.openWithSection(0), onlyNew); len(o.asked) > 0 {
			n.Errorf("another site's watch has asked for %v", o.asked)
		}
		var stranger api.Credentials
		n.token = "operator"
		n.call("POST /v1/tenants", `{"name": "stranger"}`, &stranger)
		n.token = stranger.Token
		n.call("POST /v1/collections", `{"name": "news"}`, nil)
		n.crawl(o, onlyNew)
		n.wantAsked(o, "")
	})
}

func TestAWatchFetchesWhatFailedInARetryOrInACrawlFromAnotherSeed(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"retry", "other seed", "other seed, moved in"} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.openWithSection(0)
			n.links(o, "/", "/article")
			n.links(o, "/section", "/article")
			n.edit(func() {
				o.special["/article"] = [2]string{"text/html", `<img src="/picture.jpg"><a href=/story/1>on</a>`}
				o.broken["/article"] = 403
			})
			c := n.crawl(o, onlyNew)
			n.edit(func() { o.broken = map[string]int{"/picture.jpg": 403, "/story/1": 403} })
			switch way {
			case "retry":
				n.call("POST /v1/crawls/"+c.ID+"/retry", "", &c)
			case "other seed":
				n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "collection": "news"}`, o.url("/section")), &c)
			default:
				n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q]}`, o.url("/section")), &c)
				n.move(n.ended(c), "news")
			}
			if n.ended(c); n.timesAsked(o, "/story/1") == 0 {
				n.Fatalf("the %s has not come to the second page", way)
			}
			n.edit(func() { clear(o.broken) })
			n.crawl(o, onlyNew)
			n.wantCaptures(o.url("/picture.jpg"), 1)
			n.wantWhole(o, 1, 1)
			n.crawl(o, onlyNew)
			n.wantAsked(o, "")
		})
	}
}

func TestAFailureIsTriedEverMoreRarely(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, runs, want := n.openWithSection(0), 20, []int{1, 2, 3, 4, 5, 6, 7, 8, 16}
		if long.Wanted() {
			runs, want = 260, append(want, 32, 64, 128)
		}
		n.links(o, "/", "/story/1")
		n.edit(func() { o.broken["/story/1"] = 403 })
		n.crawl(o, onlyNew)
		n.links(o, "/")
		var tried []int
		for run := 1; run <= runs; run++ {
			if n.crawl(o, onlyNew); n.timesAsked(o, "/story/1") > 0 {
				tried = append(tried, run)
			}
		}
		if !slices.Equal(tried, want) {
			n.Errorf("the runs %v have tried it, want %v", tried, want)
		}
	})
}

func TestABacklogOutlastsACancelWithoutAHolder(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		n.links(o, "/", stories(1, 30)...)
		c := n.submit(o, onlyNew+`, "politeness": {"delay_ms": 2000}`)
		n.await("it has saved some", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Progress.Saved > 5 })
		n.kills["w0"]()
		n.call("POST /v1/crawls/"+c.ID+"/cancel", "", nil)
		n.await("the backlog is stored", func() bool { objects, _ := n.storedBacklogs(); return objects == 1 })
		n.links(o, "/")
		n.restart("w0")
		n.crawl(o, onlyNew)
		n.wantWhole(o, 1, 30)
	})
}

func TestLinksBeyondAHostsLimitOutlastTheirHolder(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const watch = onlyNew + `, "scope": {"kind": "any"}`
		o, slow := n.openWithSection(0), n.open(outlet{latency: 20 * second})
		n.links(o, "/", append(stories(1, 20), slow.url("/a.jpg"))...)
		c := n.submit(o, watch+`, "limits": {"max_pages_per_host": 6}`)
		n.await("it has dropped links", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Progress.Failed > 0 })
		if n.restart("w0"); c.State.Ended() {
			n.Fatal("it has ended too early")
		}
		n.ended(c)
		n.links(o, "/")
		n.crawl(o, watch)
		n.wantWhole(o, 1, 20)
	})
}

func TestABacklogOutlastsItsRunAndItsLeaderAndGoesWithItsCollection(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.refused.Store(new("collections/"))
		o, first := n.leaveBacklog(20, cutShort)
		n.delete(first) // before the backlog has it
		time.Sleep(10 * time.Minute)
		n.restart("c0")
		n.refused.Store(nil)
		n.await("the run's files have gone", func() bool { return n.storedBytes("warc/") == 0 })
		n.restart("c0")
		time.Sleep(20 * time.Minute) // for every kind of garbage to be collected
		var me struct{ Use api.TenantUse }
		n.call("GET /v1/me", "", &me)
		if objects, bytes := n.storedBacklogs(); objects != 1 || me.Use.Bytes != bytes {
			n.Errorf("%d backlogs take %d bytes, and the tenant is charged for %d", objects, bytes, me.Use.Bytes)
		}
		n.edit(func() { o.broken["/story/20"] = 403 })
		second := n.crawl(o, onlyNew)
		n.wantAskedForStories(o, 9, 20)
		time.Sleep(10 * time.Minute)
		if objects, _ := n.storedBacklogs(); objects != 1 {
			n.Errorf("%d lists are stored after the first was replaced", objects)
		}
		n.delete(second)
		n.call("DELETE /v1/collections/news", "", nil)
		n.await("nothing is stored or charged", func() bool {
			n.call("GET /v1/me", "", &me)
			return n.storedBytes("collections/") == 0 && me.Use.Bytes == 0
		})
	})
}

func TestARunThatAFullStoreCannotListCanBeDeleted(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.refused.Store(new("collections/"))
		_, c := n.leaveBacklog(20, cutShort)
		n.await("it is sealed", func() bool { return n.storedBytes("warc/") > 0 })
		n.full.Store(true)
		n.delete(c)
		n.awaitEmpty()
	})
}

func TestARestoredLedgerHasItsBacklog(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, first := n.leaveBacklog(20, cutShort)
		n.delete(first) // so that only the list knows
		time.Sleep(10 * time.Minute)
		n.noSnapshots.Store(true)
		takeBack := n.noteLedger()
		n.crawl(o, onlyNew)
		time.Sleep(10 * time.Minute)
		takeBack()
		n.crawl(o, onlyNew)
		n.wantWhole(o, 9, 20)
	})
}

func TestABacklogThatIsLostIsFoundAgainInTheRunsPages(t *testing.T) {
	t.Parallel()
	for _, firstToNotice := range []string{"the watch", "another crawl"} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o, _ := n.leaveBacklog(30, cutShort)
			n.crawl(o, cutShort)
			time.Sleep(10 * time.Minute)
			n.loseBacklogs()
			if n.restart("w0"); firstToNotice == "another crawl" {
				n.crawl(n.openWithSection(0), onlyNew)
			}
			n.crawl(o, cutShort)
			n.crawl(o, onlyNew)
			n.wantWhole(o, 1, 30)
		})
	}
}

func TestABacklogThatIsLostWhileARunGoesOnIsFoundAgain(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, _ := n.leaveBacklog(300, cutShort)
		c := n.submit(o, cutShort+`, "politeness": {"delay_ms": 5000}`)
		n.await("it has begun its backlog", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Progress.Saved > 4 })
		n.loseBacklogs()
		n.ended(c)
		n.crawl(o, onlyNew+`, "politeness": {"delay_ms": 0}`)
		n.wantWhole(o, 290, 300)
	})
}

func TestARunThatCannotBeListedForLongIsSearchedInstead(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.refused.Store(new("collections/"))
		o, _ := n.leaveBacklog(20, cutShort)
		n.crawl(o, cutShort) // It does not wait for long.
		time.Sleep(25 * time.Minute)
		n.await("both runs have let go of their logs", func() bool { return n.storedBytes("data/") == 0 })
		n.refused.Store(nil)
		n.crawl(o, onlyNew)
		n.wantWhole(o, 1, 20)
	})
}

func TestAWatchCarriesOnFromACrawlThatWasMovedIntoItsCollection(t *testing.T) {
	t.Parallel()
	for _, home := range []string{``, `"collection": "trial",`} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.openWithSection(20)
			n.edit(func() { o.broken["/story/1"] = 403 })
			var c api.Crawl
			n.call("POST /v1/collections", `{"name": "trial"}`, nil)
			n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], %s "limits": {"max_pages": 12}}`, o.url("/"), home), &c)
			n.ended(c)
			time.Sleep(time.Minute)
			n.move(c, "news")
			n.edit(func() { clear(o.broken) })
			n.crawl(o, cutShort) // It finds them all, and leaves most to the backlog.
			n.crawl(o, onlyNew)
			n.wantWhole(o, 1, 20)
		})
	}
}

// A search takes up 4 MiB of links, and a log has room for 8 MiB of those that a host's limit drops.
func TestLinksForWhichARunHasNoRoomReachTheBacklogLater(t *testing.T) {
	t.Parallel()
	long.Only(t)
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const lists, each = 32, 240
		o, paths := n.openWithSection(0), []string{}
		for list := range lists {
			var links []string
			for i := range each {
				links = append(links, fmt.Sprintf("/%d/%d/%x", list, i, noise(fmt.Sprint(list, i))))
			}
			paths = append(paths, fmt.Sprint("/list/", list))
			n.links(o, paths[list], links...)
		}
		n.links(o, "/", paths...)
		n.edit(func() { o.special["/robots.txt"] = [2]string{"text/plain", ""} })
		first := n.crawl(o, onlyNew+fmt.Sprintf(`, "limits": {"max_pages_per_host": %d}`, 1+lists))
		if first.Progress.Failed != lists*each {
			n.Fatalf("the first run has the progress %+v", first.Progress)
		}
		n.links(o, "/")
		time.Sleep(time.Minute)
		listed := func() int64 { // It saves only the seed.
			c := n.crawl(o, onlyNew+`, "limits": {"max_pages_per_host": 1}`)
			return c.Skips[crawl.SkipBacklog]
		}
		if listed(); listed() != lists*each {
			n.Error("the backlog lacks links that found no room in the log")
		}
		time.Sleep(time.Minute)
		n.loseBacklogs()
		n.restart("w0")
		var counts []int64
		for range 6 {
			counts = append(counts, listed())
		}
		if counts[0] >= lists*each || counts[5] != lists*each {
			n.Errorf("after the list was lost, the runs know of %v links, want %d in the end", counts, lists*each)
		}
	})
}

func TestABacklogKeepsTheDepthsOfItsLinks(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const watch = onlyNew + `, "scope": {"max_depth": 2}`
		o := n.openWithSection(20)
		n.links(o, "/story/20", "/story/21")
		n.crawl(o, watch+`, "limits": {"max_pages": 8}`)
		n.crawl(o, watch)
		n.wantAskedFor(o, "/story/20", true)
		n.wantAskedFor(o, "/story/21", false)
	})
}

func TestAWatchKeepsItsBacklogWhenItsSeedsChange(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"own seeds", "a seed list", "a pattern"} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o, added, stranger := n.openWithSection(20), n.openWithSection(0), n.openWithSection(20)
			watch := func(limit string, seeds ...string) {
				given := fmt.Sprintf(`"seeds": ["%s"]`, strings.Join(seeds, `", "`))
				if how == "a seed list" {
					var list api.SeedList
					n.call("POST /v1/seed-lists", strings.Join(seeds, "\n"), &list)
					given = fmt.Sprintf(`"seed_list": %q`, list.ID)
				} else if how == "a pattern" {
					given += fmt.Sprintf(`, "scope": {"kind": "page", "include": [%q]}`, o.host+"/s")
				}
				var c api.Crawl
				n.call("POST /v1/crawls", fmt.Sprintf(`{%s, "collection": "news", "limits": {%s}, %s}`, given, limit, onlyNew), &c)
				n.ended(c)
			}
			n.crawl(stranger, cutShort)
			n.edit(func() { o.broken["/img/1-1.jpg"] = 403 })
			watch(`"max_pages": 14`, o.url("/"))
			n.links(o, "/")
			n.edit(func() { clear(o.broken); clear(stranger.asked) })
			watch("", added.url("/"), o.url("/"))
			if n.wantWhole(o, 1, 20); len(stranger.asked) > 0 {
				n.Errorf("with %s, it has asked another site for %v", how, stranger.asked)
			}
		})
	}
}

func TestWhatFailedDeepInAnotherCrawlIsFetchedWithinAWatchsDepth(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		n.links(o, "/section", "/article")
		n.links(o, "/article", "/story/1")
		n.edit(func() { o.broken["/story/1"] = 403 })
		n.crawl(o, `"name": "without a limit"`)
		n.links(o, "/", "/article")
		n.edit(func() { clear(o.broken) })
		n.crawl(o, onlyNew+`, "scope": {"max_depth": 2}`)
		n.wantWhole(o, 1, 1)
	})
}

func TestWhatFailedInARetryHasItsDepthFromTheFirstCrawl(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const watch = onlyNew + `, "scope": {"max_depth": 3}`
		o := n.openWithSection(0)
		n.links(o, "/section", "/article")
		n.links(o, "/article", "/second")
		n.links(o, "/second", "/too-deep")
		n.edit(func() { o.broken["/article"] = 403 })
		c := n.crawl(o, watch)
		n.edit(func() { o.broken = map[string]int{"/second": 403} })
		n.call("POST /v1/crawls/"+c.ID+"/retry", "", &c)
		n.ended(c)
		n.edit(func() { clear(o.broken) })
		n.crawl(o, watch)
		n.wantAsked(o, "/second")
	})
}

func TestALinkedFileInABacklogIsFetchedAndStaysALeaf(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{`"max_pages": 8`, `"max_pages_per_host": 5`, `"max_linked_files": 3`} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o, other := n.openWithSection(0), n.openWithSection(0)
			var files []string
			for i := range 12 {
				files = append(files, other.url(fmt.Sprintf("/%d.pdf", i)))
			}
			n.links(other, "/11.pdf", o.url("/story/1")) // It turns out to be a page.
			n.links(o, "/", files...)
			if n.crawl(o, onlyNew+`, "limits": {`+limit+`}`); n.timesAsked(other, "/11.pdf") > 0 {
				n.Fatalf("with %s the run has left nothing", limit)
			}
			n.links(o, "/")
			n.crawl(o, onlyNew)
			for _, file := range files {
				n.wantCaptures(file, 1)
			}
			n.wantAskedFor(o, "/story/1", false)
		})
	}
}

func TestACrawlThatOverflowsTheBacklogWarnsAndPushesOutNoWatch(t *testing.T) {
	t.Parallel()
	long.Only(t)
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const lists, each = 10, backlogs.MaxURLs/10 + 100
		small, _ := n.leaveBacklog(20, cutShort)
		large := n.openWithSection(0)
		var paths []string
		for i := range lists {
			paths = append(paths, fmt.Sprint("/list/", i))
			page := fmt.Sprintf("<p>%x", noise(paths[i]))
			page += "<a href=" + strings.Join(stories(i*each+1, (i+1)*each), ">more</a><a href=") + ">more</a>"
			n.edit(func() { large.special[paths[i]] = [2]string{"text/html", page} })
		}
		n.links(large, "/", paths...)
		c := n.crawl(large, onlyNew+`, "limits": {"max_pages": 30}`)
		overflow := func() int64 {
			n.call("GET /v1/crawls/"+c.ID, "", &c)
			for _, w := range c.Warnings {
				if w.Code == crawl.WarnBacklogFull {
					return w.Count
				}
			}
			return 0
		}
		own := c.Progress.Discovered - c.Progress.Saved - backlogs.MaxURLs
		if own <= 0 || overflow() < own {
			n.Fatalf("with the progress %+v it warns of %d URLs", c.Progress, overflow())
		}
		n.await("the count includes the room that the other watch takes", func() bool { return overflow() > own && overflow() < own+40 })
		n.crawl(small, onlyNew)
		n.wantWhole(small, 1, 20)
		if next := n.crawl(large, onlyNew+`, "limits": {"max_pages": 30}`); next.Progress.Saved != 30 || next.Skips[crawl.SkipBacklog] < backlogs.MaxURLs-100 {
			n.Errorf("the next run has the progress %+v and the skips %v", next.Progress, next.Skips)
		}
		n.links(large, "/list/9", stories(lists*each-5, lists*each)...) // The site is now small enough to follow the advice.
		n.links(large, "/", "/list/9")
		n.crawl(large, `"name": "once"`)
		n.wantWhole(large, lists*each-5, lists*each)
	})
}
