package faulttest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

// links makes a page that links to some paths, and has text of its own.
func (n *newsroom) links(o *outlet, page string, paths ...string) {
	body := fmt.Sprintf("<p>%x", noise(page))
	for _, path := range paths {
		body += fmt.Sprintf("<a href='%s'>more</a>", path)
	}
	n.edit(func() { o.special[page] = [2]string{"text/html", body} })
}

func stories(first, last int) (paths []string) {
	for i := first; i <= last; i++ {
		paths = append(paths, fmt.Sprint("/story/", i))
	}
	return paths
}

// openWithSection returns an outlet whose articles only an inner page lists.
func (n *newsroom) openWithSection(articles int) *outlet {
	o := n.open(outlet{images: 1, special: map[string][2]string{}, leadsTo: map[string]string{}})
	n.links(o, "/", "/section")
	n.links(o, "/section", stories(1, articles)...)
	return o
}

func (n *newsroom) timesAsked(o *outlet, path string) (times int) {
	n.edit(func() { times = o.asked[path] })
	return times
}

// gotThrough reports whether a run has saved all that it knew of, queued or not.
func gotThrough(c api.Crawl) bool {
	return c.Progress.Saved == c.Progress.Discovered && c.Skips["left_to_next_run"] == 0
}

func TestLaterRunsCarryOnWhereALimitHasStoppedOne(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{`"max_seconds": 8`, `"max_pages": 8`, `"max_bytes": 9000`, `"max_pages_per_host": 6`, `"max_pages_per_domain": 6`} {
		t.Run(strings.Split(limit, `"`)[1], func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				const articles = 30
				o, runs := n.openWithSection(articles), 1
				for ; runs < 60; runs++ {
					if c := n.crawl(o, onlyNew+`, "limits": {`+limit+`}`); gotThrough(c) {
						break
					}
					n.links(o, "/") // No way leads there any more.
				}
				if n.Logf("it took %d runs", runs); runs < 3 {
					n.Errorf("the articles took only %d runs", runs)
				}
				n.wantWhole(o, 1, articles)
				n.crawl(o, onlyNew)
				n.wantAsked(o, "")
			})
		})
	}
}

func TestAPendingLinkThatFailsInALaterRunGetsItsTriesAndNoMore(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(9)
		n.edit(func() { o.broken = map[string]int{"/story/8": 403, "/story/9": 403} })
		if n.crawl(o, onlyNew+`, "limits": {"max_pages_per_host": 3}`); n.timesAsked(o, "/story/8") > 0 {
			n.Fatal("the limit has not kept the first run from the article")
		}
		tries := 0
		for range 12 {
			n.crawl(o, onlyNew)
			n.edit(func() { delete(o.broken, "/story/8") })
			tries += min(1, n.timesAsked(o, "/story/9"))
		}
		if n.wantWhole(o, 1, 8); tries != 9 {
			n.Errorf("%d runs have asked for a page that always fails", tries)
		}
	})
}

func TestWhatWasAnsweredWithADetourIsAskedForAgain(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		n.links(o, "/section", append(stories(1, 4), "/download")...)
		n.links(o, "/maintenance")
		n.edit(func() {
			o.broken = map[string]int{"/story/1": 302, "/story/2": 307, "/img/3-1.jpg": 302, "/download": 302}
			o.leadsTo = map[string]string{"/story/1": "/maintenance", "/story/2": "/maintenance", "/img/3-1.jpg": "/maintenance", "/download": "/map.jpg"}
			o.special["/story/4"] = [2]string{"text/html", "<title>Sign in</title>"}
		})
		n.crawl(o, onlyNew)
		n.crawl(o, onlyNew)
		n.edit(func() { o.broken = map[string]int{"/download": 302}; delete(o.special, "/story/4") })
		n.crawl(o, onlyNew)
		n.wantAsked(o, "/story/1 /story/2 /story/4 /img/1-1.jpg /img/2-1.jpg /img/3-1.jpg /img/4-1.jpg")
		n.crawl(o, onlyNew)
		n.wantAsked(o, "")
	})
}

func TestTheFeedOfASkippedPageIsReadWhileThatIsLinked(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		lists := func(feed, path string) {
			n.edit(func() {
				o.special[feed] = [2]string{"application/rss+xml", "<rss><channel><image><url>" + o.url("/icon.png") + "</url><link>" + o.url("") + "</link></image><item><link>" + o.url(path) + "</link></item></channel></rss>"}
			})
		}
		n.links(o, "/section", "/sport", "/comments")
		n.edit(func() { o.broken["/sport"] = 301 })
		lists("/comments", "/section#comment-1")
		lists("/sport/", "/story/1")
		for range 11 {
			n.crawl(o, onlyNew)
		}
		lists("/sport/", "/story/2")
		n.crawl(o, onlyNew)
		n.wantAsked(o, "/sport /sport/ /story/2 /img/2-1.jpg")
		n.links(o, "/")
		n.crawl(o, onlyNew)
		n.wantAsked(o, "")
	})
}

func TestAPageOfACrawlThatWentLessFarHidesNothing(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		for _, earlier := range [][2]string{
			{"/section", `"scope": {"kind": "page"}`},
			{"/section", `"limits": {"max_pages": 1}`},
			{"/", `"scope": {"max_depth": 1}`},
			{"/", `"scope": {"exclude": ["story"]}`},
			{"/", `"scope": {"embeds": false}`},
		} {
			o := n.openWithSection(2)
			var c api.Crawl
			n.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q], "collection": "news", %s}`, o.url(earlier[0]), earlier[1]), &c)
			n.ended(c)
			if n.crawl(o, onlyNew); len(n.captures(o.url("/img/2-1.jpg"))) != 1 {
				n.Errorf("after a crawl of %s, an article's picture is missing", earlier)
			}
			n.crawl(o, onlyNew)
			n.wantAsked(o, "")
		}
	})
}

func TestAnArticleThatMovesUpToTheFrontPageIsNotSavedAgain(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const watch = onlyNew + `, "scope": {"max_depth": 2}`
		o := n.openWithSection(0)
		n.links(o, "/section", "/story/1", "/dossier")
		n.links(o, "/dossier", "/story/2")
		n.crawl(o, watch)
		n.links(o, "/", "/story/1", "/dossier")
		n.crawl(o, watch)
		n.wantAsked(o, "/dossier /story/2 /img/2-1.jpg")
	})
}

func TestAWatchCarriesOnFromRunsThatHaveBeenPruned(t *testing.T) {
	t.Parallel()
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded, policy.Grace = second, 5*second
	inNewsroom(t, policy, func(n *newsroom) {
		o := n.openWithSection(40)
		n.call("POST /v1/schedules", fmt.Sprintf(
			`{"cron": "* * * * *", "keep_days": 0.0001, "crawl": {"seeds": [%q], "collection": "news", "limits": {"max_pages_per_host": 7}, %s}}`, o.url("/"), onlyNew), nil)
		for _, path := range stories(1, 40) {
			n.awaitCaptures(o.url(path), 1)
		}
		n.wantWhole(o, 1, 40)
	})
}

func TestTheNewsInAFeedGoesBeforeWhatEarlierRunsHaveLeft(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{`"max_pages": 16`, `"max_seconds": 12`, `"max_pages_per_host": 10`} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.openWithSection(80)
			n.edit(func() { o.articles = 100 })
			for range 4 {
				n.edit(func() { o.articles++ })
				if c := n.crawl(o, onlyNew+`, "limits": {`+limit+`}`); c.Progress.Saved < 10 || gotThrough(c) {
					n.Fatalf("with %s, the backlog has not filled the run: %+v", limit, c.Progress)
				}
			}
			n.wantWhole(o, 102, 104) // The first run has found the section before the feed.
		})
	}
}

func TestTwoWatchesDoNotSaveAPageWithADeadLinkInTurn(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(3)
		n.edit(func() { o.broken["/story/3"] = 404 })
		for run := range 6 {
			n.crawl(o, fmt.Sprintf(`%s, "scope": {"exclude": ["story/%d"]}`, onlyNew, 1+run%2))
		}
		if captures := n.captures(o.url("/section")); len(captures) != 2 {
			n.Errorf("the page has the captures %v", captures)
		}
	})
}
