package faulttest

// These tests are of backlogs that may lack URLs.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/fixity"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func warnsOfBacklogGaps(c api.Crawl) bool {
	return slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code == crawl.WarnBacklogGaps })
}

func (n *newsroom) loseBacklogs() {
	n.lose("collections/", ".backlog")
	n.lose("collections/", ".backlog-twin")
}

func TestARunWarnsOnceIfItsBacklogMayBeIncomplete(t *testing.T) {
	t.Parallel()
	for _, event := range []string{"nothing", "lost", "deleted", "moved out", "moved in"} {
		t.Run(event, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				n.call("POST /v1/collections", `{"name": "other"}`, nil)
				o := n.openWithSection(40)
				var older api.Crawl
				n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "collection": "other", "limits": {"max_pages": 8}}`, o.url("/")), &older)
				n.ended(older)
				n.crawl(o, cutShort)
				second := n.crawl(o, cutShort)
				time.Sleep(10 * time.Minute)
				switch event {
				case "lost":
					n.loseBacklogs()
					n.restart("w0")
				case "deleted":
					n.delete(second)
				case "moved out":
					n.move(second, "other")
				case "moved in":
					n.move(older, "news")
				}
				time.Sleep(time.Minute)
				if c := n.crawl(o, cutShort); warnsOfBacklogGaps(c) != (event != "nothing") {
					n.Errorf("the next run warns %+v", c.Warnings)
				}
				n.crawl(o, `"politeness": {"delay_ms": 0}`) // This is the advice.
				n.wantAskedForStories(o, 1, 40)
				n.crawl(o, onlyNew) // A run that began before the leader noticed a loss counts as unlisted too.
				if c := n.crawl(o, onlyNew); warnsOfBacklogGaps(c) {
					n.Errorf("a later run still warns %+v", c.Warnings)
				}
			})
		})
	}
}

func TestLinksThatASeedsScriptWroteComeBackWhenTheRunThatSavedThemLeaves(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"deleted", "moved"} {
		t.Run(how, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				n.call("POST /v1/collections", `{"name": "other"}`, nil)
				n.startRenderer()
				const watch = onlyNew + `, "render": "all"`
				o := n.open(outlet{listed: 20, articles: 20, scripted: true})
				n.crawl(o, watch+`, "limits": {"max_pages": 14}`)
				n.edit(func() { o.listed, o.articles = 2, 22 })
				second := n.crawl(o, watch)
				n.wantAskedFor(o, "/story/20", true)
				time.Sleep(20 * time.Minute) // Until the leader has listed the run, the backlog still has the links.
				if how == "deleted" {
					n.delete(second)
				} else {
					n.move(second, "other")
				}
				time.Sleep(time.Minute)
				if c := n.crawl(o, watch); !warnsOfBacklogGaps(c) {
					n.Errorf("the run warns %+v", c.Warnings)
				}
				n.wantAskedFor(o, "/story/20", true)
				n.crawl(o, watch)
				n.wantAskedFor(o, "/story/20", false)
			})
		})
	}
}

// No search covers a crawl with other seeds, so only the backlog's claims can tell of its links.
func TestLinksThatAnotherCrawlLeftComeBackWhenTheRunThatSavedThemIsDeleted(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		n.links(o, "/")
		n.links(o, "/archive", stories(1, 20)...)
		n.crawlFrom(`"scope": {"kind": "host"}, "limits": {"max_pages": 8}`, o.url("/archive"))
		saver := n.crawl(o, onlyNew)
		n.wantAskedFor(o, "/story/20", true)
		time.Sleep(20 * time.Minute)
		n.delete(saver)
		n.crawl(o, onlyNew)
		n.wantAskedFor(o, "/story/20", true)
	})
}

func TestAShallowWatchKeepsItsPagesWhenADeeperCrawlIsDeleted(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"plain", "rendered", "scripted"} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			watch := onlyNew + `, "scope": {"max_depth": 1}`
			if kind != "plain" {
				n.startRenderer()
				watch += `, "render": "all"`
			}
			o := n.open(outlet{listed: 2, scripted: kind == "scripted", special: map[string][2]string{}})
			n.crawl(o, watch)
			n.links(o, "/archive", "/year")
			n.links(o, "/year", "/story/1", "/story/2", "/story/90")
			var deep api.Crawl
			n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "collection": "news"}`, o.url("/archive")), &deep)
			n.ended(deep)
			n.edit(func() { o.articles = 2 })
			n.crawl(o, watch)
			n.crawl(o, watch)
			n.wantAskedFor(o, "/story/1", false)
			n.edit(func() { o.articles = 6 })
			n.delete(deep)
			if c := n.crawl(o, watch); !warnsOfBacklogGaps(c) {
				n.Errorf("the run warns %+v", c.Warnings)
			}
			n.wantAskedFor(o, "/story/90", false)
			n.wantAskedFor(o, "/story/1", true)
			n.awaitCaptures(o.url("/story/1"), 1)
		})
	}
}

func TestLinksThatASeedsScriptWroteOutlastTheLossOfTheBacklog(t *testing.T) {
	t.Parallel()
	for _, from := range []string{"twin", "replica"} {
		t.Run(from, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				replica := storetest.New()
				if from == "replica" {
					n.fixity.Replica = &fixity.Replica{Store: replica, Name: "second"}
					n.restart("c0")
				}
				n.startRenderer()
				const watch = onlyNew + `, "render": "all"`
				o := n.open(outlet{listed: 20, articles: 20, scripted: true})
				if n.crawl(o, watch+`, "limits": {"max_pages": 14}`); n.timesAsked(o, "/story/20") > 0 {
					n.Fatal("the run has left nothing")
				}
				time.Sleep(10 * time.Minute)
				if n.lose("collections/", ".backlog"); from == "replica" {
					n.lose("collections/", ".backlog-twin")
				}
				n.restart("w0")
				n.edit(func() { o.listed, o.articles = 2, 22 })
				if c := n.crawl(o, watch); from == "replica" { // The list is restored when this run is added to it.
					n.crawl(o, watch)
				} else if warnsOfBacklogGaps(c) {
					n.Errorf("the run warns %+v", c.Warnings)
				}
				n.wantWhole(o, 1, 22)
				n.await("no copy is left", func() bool {
					time.Sleep(time.Minute)
					return !slices.ContainsFunc(append(replica.Objects(), n.store.Objects()...), func(o store.Object) bool { return strings.Contains(o.Name, ".backlog") })
				})
			})
		})
	}
}

func TestLinksThatASeedsScriptWroteFollowTheirCrawlIntoACollection(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.startRenderer()
		o := n.open(outlet{listed: 20, articles: 20, scripted: true})
		var c api.Crawl
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "render": "all", "limits": {"max_pages": 14}}`, o.url("/")), &c)
		n.ended(c)
		n.move(c, "news")
		n.edit(func() { o.listed, o.articles = 2, 22 })
		n.crawl(o, onlyNew+`, "render": "all", "scope": {"exclude": ["/story/19$"]}`)
		n.wantAskedFor(o, "/story/20", true)
		n.wantAskedFor(o, "/story/19", false)
	})
}

func TestLinksThatASeedsScriptWroteOutlastTheLossOfEveryCopyOfTheBacklog(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		n.startRenderer()
		const watch = onlyNew + `, "render": "all"`
		o := n.open(outlet{listed: 20, articles: 20, scripted: true})
		n.crawl(o, watch+`, "limits": {"max_pages": 14}`)
		n.wantAskedFor(o, "/story/20", false)
		time.Sleep(10 * time.Minute)
		n.loseBacklogs()
		n.restart("w0")
		n.edit(func() { o.listed, o.articles = 2, 22 })
		n.crawl(o, watch)
		n.wantWhole(o, 1, 22)
	})
}

// cutAtArchive returns an outlet, and an ended crawl that has left most articles pending. Nothing links to those any more.
func (n *newsroom) cutAtArchive(settings string) (*outlet, api.Crawl) {
	o := n.openWithSection(0)
	n.links(o, "/", "/archive")
	n.links(o, "/archive", stories(1, 20)...)
	var c api.Crawl
	n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], %s"scope": {"kind": "host"}, "limits": {"max_pages": 8}}`, o.url("/archive"), settings), &c)
	n.ended(c)
	n.links(o, "/archive")
	n.wantAskedFor(o, "/story/20", false)
	return o, c
}

func TestAWatchGetsWhatACrawlOfOtherSeedsHadLeftPendingBeforeItWasMovedIn(t *testing.T) {
	t.Parallel()
	for _, movedIn := range []bool{false, true} {
		for _, runsBefore := range []int{0, 2} {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				o, c := n.cutAtArchive(map[bool]string{false: `"collection": "news", `}[movedIn])
				if movedIn {
					for range runsBefore {
						n.crawl(o, onlyNew)
					}
					n.move(c, "news")
				}
				n.crawl(o, onlyNew+`, "limits": {"max_pages": 6}`) // What this has no room for goes into the backlog.
				n.crawl(o, onlyNew)
				n.wantAskedFor(o, "/story/20", true)
				for _, path := range stories(1, 20) {
					n.awaitCaptures(o.url(path), 1)
				}
				n.crawl(o, onlyNew)
				n.wantAskedFor(o, "/story/20", false)
			})
		}
	}
}

func TestAWatchOfASeedListGetsWhatACrawlHadLeftPendingBeforeItWasMovedIn(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, c := n.cutAtArchive("")
		n.move(c, "news")
		var list struct{ ID string }
		n.call("POST /v1/seed-lists", n.open(smallOutlet()).url("/")+"\n"+o.url("/")+"\n", &list)
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seed_list": %q, "collection": "news", %s}`, list.ID, onlyNew), &c)
		n.ended(c)
		n.wantAskedFor(o, "/story/20", true)
	})
}

func TestAWatchTakesNothingFromACrawlThatHasLeftAgainOrLiesOutsideItsScope(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(n *newsroom, c api.Crawl) (scope string){
		"moved on": func(n *newsroom, c api.Crawl) string { n.move(c, "other"); return "" },
		"deleted":  func(n *newsroom, c api.Crawl) string { n.call("DELETE /v1/crawls/"+c.ID, "", nil); return "" },
		"one page": func(*newsroom, api.Crawl) string { return `, "scope": {"kind": "page"}` },
		"excluded": func(*newsroom, api.Crawl) string { return `, "scope": {"exclude": ["/story/20$"]}` },
	} {
		t.Run(name, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				n.call("POST /v1/collections", `{"name": "other"}`, nil)
				o, c := n.cutAtArchive("")
				n.move(c, "news")
				n.crawl(o, onlyNew+then(n, c))
				n.wantAskedFor(o, "/story/20", false)
			})
		})
	}
}

func TestAWatchGetsThePendingSeedsOfACrawlThatIsMovedIn(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		var seeds []string
		for _, path := range stories(1, 20) {
			seeds = append(seeds, strconv.Quote(o.url(path)))
		}
		var c api.Crawl
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%s], "limits": {"max_pages": 4}}`, strings.Join(seeds, ",")), &c)
		n.move(n.ended(c), "news")
		n.wantAskedFor(o, "/story/20", false)
		isOfGaps := func(w api.Warning) bool { return w.Code == crawl.WarnBacklogGaps }
		if run := n.crawl(o, onlyNew); !slices.ContainsFunc(run.Warnings, isOfGaps) {
			n.Errorf("the first run warns only %v", run.Warnings)
		}
		var breach error
		if n.timesAsked(o, "/story/20") == 0 {
			breach = fmt.Errorf("the run has not asked for %s", o.url("/story/20"))
		}
		knownbug.Shows(t, "2042", breach)
	})
}

func TestAWatchDoesNotFetchWithdrawnPagesThatItNeverFound(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(1)
		n.crawl(o, onlyNew)
		n.links(o, "/drafts", "/story/90")
		var drafts api.Crawl
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "collection": "news"}`, o.url("/drafts")), &drafts)
		n.ended(drafts)
		n.delete(drafts)
		n.crawl(o, onlyNew)
		n.wantAskedFor(o, "/story/90", false)
	})
}

func TestAWatchDoesNotFetchAgainWhatOnlyDeletedRunsKnewOf(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"both at once", "the finder first", "the finder before the save"} {
		t.Run(order, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				o := n.openWithSection(0)
				n.links(o, "/", stories(1, 20)...)
				finder := n.crawl(o, cutShort)
				n.links(o, "/")
				if time.Sleep(time.Minute); order == "the finder before the save" {
					n.delete(finder)
				}
				saver := n.crawl(o, onlyNew)
				n.wantAskedFor(o, "/story/20", true)
				if time.Sleep(time.Minute); order == "the finder first" {
					n.delete(finder)
					n.crawl(o, onlyNew)
				}
				if n.delete(saver); order == "both at once" {
					n.delete(finder)
				}
				n.crawl(o, onlyNew)
				n.wantAskedFor(o, "/story/20", false)
			})
		})
	}
}

func TestAWatchDoesNotFetchAgainWhatOnlyDeletedRunsKnewOfWheneverTheBacklogHearsOfIt(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"another crawl ends in between", "before the saver is listed", "the finder stays"} {
		t.Run(order, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				o, other := n.openWithSection(0), n.openWithSection(0)
				n.links(o, "/", stories(1, 20)...)
				finder := n.crawl(o, cutShort)
				n.links(o, "/")
				time.Sleep(time.Minute)
				saver := n.submit(o, onlyNew)
				for ; !saver.State.Ended(); time.Sleep(ms) {
					n.call("GET /v1/crawls/"+saver.ID, "", &saver)
				}
				n.wantAskedFor(o, "/story/20", true)
				if order == "another crawl ends in between" {
					time.Sleep(time.Minute)
				}
				n.delete(saver)
				n.crawl(other, onlyNew)
				if time.Sleep(time.Minute); order != "the finder stays" {
					n.delete(finder)
				}
				n.crawl(o, onlyNew)
				n.wantAskedFor(o, "/story/20", order == "the finder stays")
			})
		})
	}
}

func TestAWatchGetsWhatItHasSkippedForACrawlThatIsDeletedDuringTheRun(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, slow := n.openWithSection(0), n.open(outlet{latency: 20 * second})
		n.links(o, "/archive", "/story/1")
		other := n.crawlFrom(`"scope": {"kind": "host"}`, o.url("/archive"))
		n.links(o, "/", "/story/1", slow.url("/a.jpg"))
		c := n.submit(o, onlyNew)
		n.await("it has skipped the story", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Skips[crawl.SkipInCollection] > 0 })
		if n.delete(other); c.State.Ended() {
			n.Fatal("it has ended too early")
		}
		n.ended(c)
		n.links(o, "/")
		n.crawl(o, onlyNew)
		n.wantAskedFor(o, "/story/1", true)
	})
}

func TestAWatchGoesOnWhenItsClaimsAreLost(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, _ := n.leaveBacklog(20, cutShort)
		saver := n.crawl(o, onlyNew)
		time.Sleep(10 * time.Minute)
		n.lose("collections/", ".claims")
		n.lose("collections/", ".claims-twin")
		n.delete(saver)
		if c := n.crawl(o, onlyNew); !warnsOfBacklogGaps(c) {
			n.Errorf("the run warns %+v", c.Warnings)
		}
		n.wantAskedFor(o, "/story/20", true)
		time.Sleep(10 * time.Minute)
		n.crawl(o, onlyNew)
		if c := n.crawl(o, onlyNew); warnsOfBacklogGaps(c) {
			n.Errorf("a later run still warns %+v", c.Warnings)
		}
	})
}

func TestAWatchSearchesACrawlThatIsMovedInAndOlderThanItsRuns(t *testing.T) {
	t.Parallel()
	for _, runs := range []int{1, 12} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.openWithSection(0)
			n.links(o, "/", stories(1, 20)...)
			var older api.Crawl
			n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "limits": {"max_pages": 8}}`, o.url("/")), &older)
			n.ended(older)
			n.links(o, "/")
			for range runs {
				n.crawl(o, onlyNew)
			}
			time.Sleep(10 * time.Minute)
			n.move(older, "news")
			n.crawl(o, onlyNew)
			n.wantAskedFor(o, "/story/20", true)
		})
	}
}
