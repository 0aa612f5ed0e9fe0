package faulttest

// These tests are of runs that end before they have read a saved page again, for a shorter way or a wider scope.

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
)

// twoWays are sites with a long way to a page, and a short way that is slow:
//
//	long/ > long/a > long/b > long/page > far/next > far/last
//	short/ > short/c > long/page
//
// So the page is first found at depth 3, and then at depth 2.
type twoWays struct {
	*newsroom
	long, short, far *outlet
}

func (n *newsroom) openTwoWays() twoWays {
	open := func(latency time.Duration) *outlet {
		return n.open(outlet{latency: latency, special: map[string][2]string{"/robots.txt": {"text/plain", ""}, "/": {"text/html", "Home"}}})
	}
	w := twoWays{n, open(0), open(20 * second), open(0)}
	n.links(w.long, "/", "/a")
	n.links(w.long, "/a", "/b")
	n.links(w.long, "/b", "/page")
	n.links(w.long, "/page", w.far.url("/next"))
	n.links(w.far, "/next", "/last")
	n.links(w.far, "/last")
	n.links(w.short, "/", "/c")
	n.links(w.short, "/c", w.long.url("/page"), "/d")
	n.links(w.short, "/d")
	return w
}

func (w twoWays) submit(depth int, limits string) (c api.Crawl) {
	w.call("POST /v1/crawls", fmt.Sprintf(`{"seeds": [%q, %q], "collection": "news", %s, "scope": {"kind": "any", "max_depth": %d}, "limits": {%s}}`,
		w.long.url("/"), w.short.url("/"), onlyNew, depth, limits), &c)
	return c
}

func (w twoWays) awaitSaved(c api.Crawl, url string) {
	w.await(url+" is saved", func() bool { return w.hasSaved(c, url) })
}

// wantFromLaterRuns checks that only later runs save a page, and that they then come to rest.
func (w twoWays) wantFromLaterRuns(depth int, path string) {
	w.Helper()
	w.wantCaptures(w.far.url(path), 0)
	w.edit(func() { w.far.latency, w.short.latency = 0, 0; clear(w.far.broken); clear(w.long.broken) })
	for range 3 {
		time.Sleep(time.Minute)
		w.ended(w.submit(depth, ""))
	}
	w.wantCaptures(w.far.url(path), 1)
	if last := w.ended(w.submit(depth, "")); last.Progress.Saved > 4 {
		w.Errorf("a further run saves %d URLs, beside two seeds and their robots.txt", last.Progress.Saved-4)
	}
}

func TestAWatchFollowsAShorterWayThatARunFoundJustBeforeALimit(t *testing.T) {
	t.Parallel()
	for _, limit := range []string{`"max_seconds": 50`, `"max_pages": 6`} {
		t.Run(limit, func(t *testing.T) {
			inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
				w := n.openTwoWays()
				if first := n.ended(w.submit(3, limit)); !n.hasSaved(first, w.short.url("/c")) {
					n.Fatal("the run has not found the shorter way")
				}
				w.wantFromLaterRuns(3, "/next")
			})
		})
	}
}

func TestAWatchFollowsAShorterWayToAPageWhoseLinkARunLeftPending(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		w := n.openTwoWays()
		n.edit(func() { w.far.latency = 100 * second })
		first := w.submit(4, "")
		w.awaitSaved(first, w.short.url("/c"))
		n.call("POST /v1/crawls/"+first.ID+"/suspend", "", nil)
		n.call("PATCH /v1/crawls/"+first.ID, `{"limits": {"max_pages": 6}}`, nil)
		n.call("POST /v1/crawls/"+first.ID+"/resume", "", nil)
		n.ended(first)
		w.wantFromLaterRuns(4, "/last")
	})
}

func TestAPageThatFailedEntersTheBacklogByItsShortestWay(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		w := n.openTwoWays()
		n.edit(func() { w.long.broken["/page"] = http.StatusForbidden })
		n.ended(w.submit(3, ""))
		w.wantFromLaterRuns(3, "/next")
	})
}

func TestAWatchFollowsWhatAWiderScopeAddedToARunThatThenEnded(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		w := n.openTwoWays()
		n.links(w.short, "/c", "/d")
		first := w.submit(3, "")
		w.awaitSaved(first, w.short.url("/"))
		n.call("POST /v1/crawls/"+first.ID+"/suspend", "", nil)
		n.call("PATCH /v1/crawls/"+first.ID, `{"scope": {"max_depth": 4}, "limits": {"max_pages": 5}}`, nil)
		n.call("POST /v1/crawls/"+first.ID+"/resume", "", nil)
		n.ended(first)
		w.wantFromLaterRuns(4, "/next")
	})
}

func TestAWatchFollowsWhatAWiderScopeAddedToARunThatLeftNothingPending(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		w := n.openTwoWays()
		n.links(w.short, "/")
		first := w.submit(3, `"max_pages": 5`)
		w.awaitSaved(first, w.long.url("/page"))
		n.await("the last seed is asked for", func() bool { return n.timesAsked(w.short, "/") > 0 })
		n.slowPacks.Store(true) // The saved pages cannot be read again before that seed ends the run.
		n.call("PATCH /v1/crawls/"+first.ID, `{"scope": {"max_depth": 4}}`, nil)
		if first = n.ended(first); first.Pending > 0 {
			n.Fatalf("%d URLs are pending", first.Pending)
		}
		n.slowPacks.Store(false)
		w.wantFromLaterRuns(4, "/next")
	})
}
