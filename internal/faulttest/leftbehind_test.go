package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

func TestAPageThatHasFailedDoesNotWaitBehindWhatIsNew(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(1)
		n.edit(func() { o.broken["/story/1"] = 403 })
		n.crawl(o, onlyNew)
		n.edit(func() { delete(o.broken, "/story/1") })
		n.links(o, "/", "/today")
		n.links(o, "/today", stories(1, 80)...)
		n.crawl(o, onlyNew+`, "limits": {"max_pages": 40}`)
		n.wantWhole(o, 1, 1)
	})
}

func TestABacklogIsNotQueuedBeyondARunsLimit(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const watch = onlyNew + `, "limits": {"max_pages": 16}`
		o := n.openWithSection(400)
		n.crawl(o, watch)
		if c := n.crawl(o, watch); c.Progress.Discovered > 32 || c.Progress.Saved != 16 {
			n.Errorf("a run of 16 pages has the progress %+v", c.Progress)
		}
	})
}

func TestABacklogPausesNoRunAndFailsInNone(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{`"max_frontier": 12`, `"max_pages_per_host": 12`, `"max_pages_per_domain": 12`, `"max_bytes_per_host": 40000`} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.openWithSection(40)
			n.crawl(o, onlyNew+`, "limits": {"max_pages": 8}`)
			for range 12 {
				if c := n.crawl(o, onlyNew+`, "limits": {`+limit+`}`); c.Progress.Failed > 0 {
					n.Fatalf("with %s, a run has the progress %+v", limit, c.Progress)
				}
			}
			n.wantWhole(o, 1, 40)
		})
	}
}

func TestAShortRunFetchesItsBacklogBesideAPageThatAlwaysFails(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(20)
		n.crawl(o, onlyNew+`, "limits": {"max_pages": 8}`)
		n.links(o, "/", "/bad")
		n.edit(func() { o.broken["/bad"] = 500 })
		for range 4 {
			n.crawl(o, onlyNew+`, "politeness": {"delay_ms": 50}, "limits": {"max_seconds": 4}`)
		}
		n.wantWhole(o, 1, 20)
	})
}

func TestABacklogThatIsNotQueuedYetOutlastsItsHolderAndItsRun(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "suspend", "cancel"} {
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o := n.openWithSection(30)
			n.crawl(o, onlyNew+`, "limits": {"max_pages": 8}`)
			n.links(o, "/")
			c := n.submit(o, onlyNew+`, "limits": {"max_frontier": 12}`)
			n.await("it has begun its backlog", func() bool { return n.timesAsked(o, "/story/9") > 0 })
			switch fault {
			case "kill":
				n.restart("w0")
			case "suspend":
				n.call("POST /v1/crawls/"+c.ID+"/suspend", "", nil)
				time.Sleep(time.Minute)
				n.call("POST /v1/crawls/"+c.ID+"/resume", "", nil)
			case "cancel":
				n.call("POST /v1/crawls/"+c.ID+"/cancel", "", nil)
				n.ended(c)
				c = n.submit(o, onlyNew)
			}
			n.ended(c)
			n.wantWhole(o, 1, 30)
		})
	}
}

func TestLinksThatAreForbiddenDoNotHideTheRestOfABacklog(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		var paths []string
		for i := range 3000 {
			paths = append(paths, fmt.Sprint("/private/", i))
		}
		n.links(o, "/section", slices.Concat(stories(1, 5), paths, stories(6, 8))...)
		n.edit(func() { o.special["/robots.txt"] = [2]string{"text/plain", "User-agent: *\nDisallow: /private/"} })
		n.crawl(o, onlyNew+`, "limits": {"max_pages": 8}`)
		for range 6 {
			n.crawl(o, onlyNew+`, "limits": {"max_pages": 20}`)
		}
		n.wantWhole(o, 1, 8)
	})
}

func TestARunThatSavesAllThatItHasQueuedHandsOnTheRest(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(20)
		for _, path := range stories(1, 20) {
			n.links(o, path) // without embeds
		}
		for range 8 {
			n.crawl(o, onlyNew+`, "limits": {"max_pages": 8}`)
		}
		n.wantWhole(o, 1, 20)
	})
}

func TestOneHostsBacklogDoesNotHideAnothers(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const watch = onlyNew + `, "scope": {"kind": "any"}`
		o, other := n.openWithSection(0), n.openWithSection(0)
		var urls []string
		for _, path := range stories(1, 1500) {
			n.links(other, path)
			urls = append(urls, other.url(path))
		}
		n.links(o, "/section", append(urls, stories(1, 20)...)...)
		n.crawl(o, watch+`, "limits": {"max_pages": 6}`)
		n.crawl(o, watch+`, "limits": {"max_pages": 200, "max_pages_per_host": 30}`)
		n.wantWhole(o, 1, 20)
	})
}

func TestADeadHostsBacklogDoesNotUseUpARun(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const watch = onlyNew + `, "scope": {"kind": "any"}`
		o, dead := n.openWithSection(0), n.openWithSection(0)
		var urls []string
		for _, path := range append(stories(1, 100), "/robots.txt") {
			n.edit(func() { dead.broken[path] = 502 })
			urls = append(urls, dead.url(path))
		}
		n.links(o, "/section", append(urls, stories(1, 10)...)...)
		n.crawl(o, watch+`, "limits": {"max_pages": 6}`)
		n.crawl(o, watch+`, "limits": {"max_pages": 50, "max_seconds": 40}`)
		n.wantWhole(o, 1, 10)
	})
}

func TestAPortThatIsGivenUpTakesNoOtherPortsBacklogWithIt(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const watch = onlyNew + `, "scope": {"kind": "any"}`
		o, dead := n.openWithSection(0), n.openWithSection(0)
		n.edit(func() {
			dead.host, dead.broken["/robots.txt"] = o.host+":81", 502
			n.outlets[dead.host] = dead
		})
		urls := stories(1, 5)
		for _, path := range stories(1, 100) {
			urls = append(urls, dead.url(path))
		}
		n.links(o, "/section", append(urls, stories(6, 10)...)...)
		n.crawl(o, watch+`, "limits": {"max_pages": 8}`)
		n.crawl(o, watch+`, "limits": {"max_pages": 50, "host_patience_s": 10}`)
		n.wantWhole(o, 1, 10)
	})
}

func TestNewPagesDoNotWaitWhileABacklogIsLookedFor(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(250)
		n.crawl(o, onlyNew+`, "politeness": {"delay_ms": 0}, "limits": {"max_pages_per_host": 240}`)
		n.links(o, "/", stories(301, 340)...)
		n.slow.Store(true)
		n.crawl(o, onlyNew+`, "limits": {"max_seconds": 70}`)
		n.slow.Store(false)
		if n.timesAsked(o, "/story/340") == 0 {
			n.Errorf("a run of 70 s has not come to the last of 40 new pages")
		}
	})
}

func TestRedirectsThatAreTriedAgainDoNotHoldUpABacklog(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(0)
		n.links(o, "/about")
		n.links(o, "/section", append(stories(101, 140), "/story/1")...)
		for _, path := range stories(101, 140) {
			n.edit(func() { o.broken[path], o.leadsTo[path] = 302, "/about" })
		}
		for range 8 {
			n.crawl(o, onlyNew+`, "limits": {"max_pages": 20}`)
		}
		if len(n.captures(o.url("/story/1"))) == 0 {
			n.Errorf("eight runs of 20 pages have not come to the link after 40 redirects")
		}
	})
}

func TestARunWhoseLimitIsRaisedFillsItFromItsBacklog(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.openWithSection(800)
		for _, path := range stories(1, 800) {
			n.links(o, path) // without embeds
		}
		n.crawl(o, onlyNew+`, "limits": {"max_pages": 8}`)
		n.links(o, "/")
		c := n.submit(o, onlyNew+`, "politeness": {"delay_ms": 1000}, "limits": {"max_pages": 50}`)
		n.await("it has begun its backlog", func() bool { return n.timesAsked(o, "/story/9") > 0 })
		n.call("PATCH /v1/crawls/"+c.ID, `{"politeness": {"delay_ms": 0}, "limits": {"max_pages": 700}}`, nil)
		if c = n.ended(c); c.Progress.Saved != 700 {
			n.Errorf("a run whose max_pages was raised to 700 has saved %d", c.Progress.Saved)
		}
	})
}

func TestLinksThatFailAtTheHeadOfABacklogDoNotHoldUpTheRest(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const watch = onlyNew + `, "scope": {"kind": "any"}, "politeness": {"delay_ms": 0}`
		o, other := n.openWithSection(0), n.openWithSection(0)
		var urls []string
		for i, path := range stories(1, 72) {
			if n.links(other, path); i < 12 {
				n.edit(func() { other.broken[path] = 500 })
			}
			urls = append(urls, other.url(path))
		}
		n.links(o, "/section", urls...)
		n.edit(func() { o.broken["/robots.txt"], other.broken["/robots.txt"] = 404, 404 })
		n.crawl(o, watch+`, "limits": {"max_pages": 2}`)
		n.links(o, "/")
		for range 8 {
			n.crawl(o, watch+`, "limits": {"max_pages_per_host": 20, "max_seconds": 20}`)
		}
		if missing := slices.DeleteFunc(urls[12:], func(url string) bool { return len(n.captures(url)) > 0 }); len(missing) > 0 {
			n.Errorf("eight runs of 20 pages have left %d of the 60 pages behind 12 links that answer 500", len(missing))
		}
	})
}
