package faulttest

// These tests are of a collection's backlog while users edit, delete and move its crawls, and while several watches share it.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

// crawlFrom runs a watch with some seeds to its end.
func (n *newsroom) crawlFrom(settings string, seeds ...string) api.Crawl {
	var c api.Crawl
	n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": ["%s"], "collection": "news", %s}`, strings.Join(seeds, `", "`), settings), &c)
	return n.ended(c)
}

func TestWhatARunHasSavedOfABacklogIsFetchedAgainOnceTheRunHasLeft(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"deleted", "moved"} {
		for _, when := range []string{"once it is listed", "before it is listed"} {
			t.Run(how+" "+when, func(t *testing.T) {
				inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
					n.call("POST /v1/collections", `{"name": "other"}`, nil)
					o, _ := n.leaveBacklog(20, cutShort)
					time.Sleep(time.Minute)
					if when == "before it is listed" {
						n.refused.Store(new("collections/"))
					}
					second := n.crawl(o, onlyNew+`, "limits": {"max_pages": 30}`)
					n.wantAskedFor(o, "/story/9", true)
					if time.Sleep(10 * time.Second); how == "deleted" {
						n.delete(second)
					} else {
						n.move(second, "other")
					}
					n.refused.Store(nil)
					time.Sleep(time.Minute)
					n.crawl(o, onlyNew)
					n.wantAskedForStories(o, 9, 20)
					n.crawl(o, onlyNew)
					n.wantAsked(o, "")
				})
			})
		}
	}
}

func TestAWatchKeepsItsBacklogWhenAllItsRunsAreMoved(t *testing.T) {
	t.Parallel()
	for _, last := range []string{"is running", "was made in the new collection"} {
		t.Run(last, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				n.call("POST /v1/collections", `{"name": "trial"}`, nil)
				o := n.openWithSection(0)
				submit := func(collection string) (c api.Crawl) {
					n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "collection": %q, "politeness": {"delay_ms": 2000}, %s}`, o.url("/"), collection, cutShort), &c)
					return c
				}
				n.links(o, "/", stories(1, 150)...) // A run's first round takes up fewer.
				first := n.ended(submit("trial"))
				if n.links(o, "/"); last == "is running" {
					c := submit("trial")
					n.await("it has begun its backlog", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Progress.Saved > 4 })
					n.move(first, "news")
					n.move(c, "news")
					n.ended(c)
				} else {
					n.ended(submit("news"))
					n.move(first, "news")
				}
				n.crawl(o, onlyNew+`, "politeness": {"delay_ms": 0}`)
				n.wantAskedForStories(o, 20, 150)
			})
		})
	}
}

func TestAWatchGetsWhatItsBacklogLeadsToAlthoughANarrowerWatchHasSavedThat(t *testing.T) {
	t.Parallel()
	for _, narrower := range [][2]string{{"/story/", `"kind": "prefix"`}, {"/", `"max_depth": 1`}, {"/", `"exclude": ["/second"]`}} {
		t.Run(narrower[1], func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				o, _ := n.leaveBacklog(20, cutShort)
				n.links(o, "/story/")
				n.links(o, "/story/20", "/second")
				n.links(o, "/second")
				for _, want := range []int{1, 0} {
					n.edit(func() { clear(o.asked) })
					n.crawlFrom(onlyNew+`, "scope": {`+narrower[1]+`}`, o.url(narrower[0]))
					if n.timesAsked(o, "/story/20") != want || n.timesAsked(o, "/second") > 0 {
						n.Fatalf("the narrower watch has asked for %v", o.asked)
					}
				}
				n.crawl(o, onlyNew)
				n.wantAskedFor(o, "/second", true)
				n.await("the backlog is empty", func() bool { objects, _ := n.storedBacklogs(); return objects == 0 })
			})
		})
	}
}

func TestAWatchThatIsMadeDeeperGoesOnFromThePagesOfItsCutRun(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		n.links(o, "/", stories(1, 20)...)
		n.links(o, "/story/1", "/second")
		n.crawl(o, cutShort+`, "scope": {"max_depth": 1}`)
		n.links(o, "/")
		n.crawl(o, onlyNew)
		n.wantAskedFor(o, "/second", true)
	})
}

// A seed's number also decides which cookies a request gets.
func TestABacklogIsFetchedUnderItsOwnSeedAfterTheSeedsAreEdited(t *testing.T) {
	t.Parallel()
	for _, edit := range []string{"added in front", "reordered", "added to a list"} {
		t.Run(edit, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				o, other := n.openWithSection(0), n.openWithSection(0)
				n.links(o, "/", stories(1, 20)...)
				n.links(other, "/")
				watch := func(settings string, seeds ...string) (c api.Crawl) {
					if edit != "added to a list" {
						return n.crawlFrom(settings, seeds...)
					}
					var list api.SeedList
					n.call("POST /v1/seed-lists", strings.Join(seeds, "\n"), &list)
					n.call("POST /v1/crawls", fmt.Sprintf(`{"seed_list": %q, "collection": "news", %s}`, list.ID, settings), &c)
					return n.ended(c)
				}
				seeds := []string{o.url("/"), other.url("/")}
				if edit == "reordered" {
					watch(cutShort, seeds...)
				} else {
					watch(cutShort, seeds[0])
				}
				n.links(o, "/")
				slices.Reverse(seeds)
				c := watch(onlyNew, seeds...)
				found := false
				for line := range strings.Lines(n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/log", "").Body.String()) {
					if strings.Contains(line, " "+o.url("/story/20")+" ") {
						if found = true; strings.Contains(line, other.host) {
							n.Errorf("the page counts for the other seed: %s", line)
						}
					}
				}
				if !found {
					n.Error("the crawl's log lacks the page")
				}
			})
		})
	}
}

func TestAWatchOfAnyHostLeavesTheBacklogOfASeedThatItDoesNotHave(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const scope = `, "scope": {"kind": "any", "max_depth": 1}`
		o, _ := n.leaveBacklog(20, cutShort+scope)
		other := n.openWithSection(0)
		n.edit(func() { clear(o.asked) })
		if n.crawl(other, onlyNew+scope); len(o.asked) > 0 {
			n.Errorf("another site's watch has asked for %v", o.asked)
		}
		n.crawlFrom(onlyNew+scope, other.url("/"), o.url("/"))
		n.wantAskedForStories(o, 9, 20)
	})
}

func TestALostBacklogIsFoundAgainInPrunedRuns(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.openWithSection(0)
		n.links(o, "/section", stories(1, 200)...)
		front := func(html string) func() { return func() { o.special["/"] = [2]string{"text/html", html} } }
		n.pruneRuns(o, cutShort, front("<a href=/section>more</a>"), front("Monday"), front("Tuesday"), front("Wednesday"))
		time.Sleep(10 * time.Minute)
		n.loseBacklogs()
		n.restart("w0")
		n.crawl(o, onlyNew+`, "politeness": {"delay_ms": 0}`)
		n.wantAskedForStories(o, 50, 200)
	})
}

func TestAPageThatACutRunHasSkippedIsFetchedOnceItsOnlyCaptureIsDeleted(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		n.links(o, "/", "/story/1")
		first := n.crawl(o, onlyNew)
		n.links(o, "/", stories(1, 20)...)
		n.crawl(o, cutShort)
		n.links(o, "/")
		time.Sleep(time.Minute)
		n.delete(first)
		time.Sleep(time.Minute)
		n.crawl(o, onlyNew)
		n.wantAskedFor(o, "/story/1", true)
	})
}
