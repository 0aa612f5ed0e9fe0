package partition

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/novelty"
	"github.com/harborlight/fairshare/internal/wire"
)

// showing returns the result of a page with a text and links.
func showing(task *wire.Task, text string, urls ...string) *wire.Result {
	result := withStatus(200, linking(crawl.HopLink, urls...))
	var sketcher novelty.Sketcher
	sketcher.Begin(task.Url)
	sketcher.Text([]byte(text))
	result.Sketch = sketcher.End(novelty.Outline{IsHTML: true, Links: result.Links})
	return result
}

func emptyPages(task *wire.Task) *wire.Result {
	var n int
	fmt.Sscanf(task.Url, "http://h0.test/%d", &n)
	return showing(task, "Nothing here", fmt.Sprint("http://h0.test/", n+1))
}

func TestATrapEndsAtTheSamePageWhateverCrashes(t *testing.T) {
	steady, crashing := newBench(t, ignoringRobots), newBench(t, ignoringRobots)
	steady.site, crashing.site = emptyPages, emptyPages
	steady.runToEnd()
	crashing.runWithCrashes(1)
	saved := steady.head.Position.Saved
	for _, b := range []*bench{steady, crashing} {
		if got := b.head.Position; got.Saved != saved || got.Skips[string(crawl.SkipBarren)] != 1 || b.warnings()[crawl.WarnTrapSuspected] != fmt.Sprint("1 http://h0.test/", saved-1) {
			t.Errorf("position %v, want %d saved", got, saved)
		}
	}
}

func TestATrapStaysEndedWhenTheScopeWidens(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) {
		ignoringRobots(s)
		s.Seeds, s.Scope.Exclude = []string{"http://h0.test/0", "http://h1.test/late"}, []string{"event"}
	})
	var last string
	b.site = func(task *wire.Task) *wire.Result {
		if task.Url == "http://h1.test/late" && last == "" {
			return &wire.Result{Outcome: wire.Outcome_UNSENT}
		}
		result := emptyPages(task)
		if result.Skips = map[string]int64{string(crawl.SkipExcluded): 1}; task.Url == last {
			result.Links = append(result.Links, linking(crawl.HopLink, "http://h0.test/event").Links...)
		}
		return result
	}
	for b.head.Position == nil || b.warnings()[crawl.WarnTrapSuspected] == "" {
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
	}
	saved := b.head.Position.Saved
	last = fmt.Sprint("http://h0.test/", saved-1)
	b.change(func(s *crawl.Spec) { s.Scope.Exclude = nil })
	if b.runToEnd(); b.head.Position.Saved != saved+2 || b.archived()["http://h0.test/event"] != 1 {
		t.Errorf("it saved %d pages, and then %d", saved, b.head.Position.Saved)
	}
}

func TestStoredCrawlsAndThoseWithoutSkipTrapsFollowATrap(t *testing.T) {
	for _, change := range []func(*crawl.ScopeRules){func(r *crawl.ScopeRules) { r.WWW = "" }, func(r *crawl.ScopeRules) { r.SkipTraps = false }} {
		b := newBench(t, func(s *crawl.Spec) {
			ignoringRobots(s)
			change(&s.Scope)
			s.Limits.MaxPages = new(int64(400))
		})
		b.site = emptyPages
		if b.runToEnd(); b.head.Position.Saved != 400 || len(b.warnings()) > 0 {
			t.Errorf("position %v", b.head.Position)
		}
	}
}

// tracked is a site whose seed links to each of five stories under four names. It counts the requests for each story.
func tracked(requests map[string]int) func(*wire.Task) *wire.Result {
	return func(task *wire.Task) *wire.Result {
		if story, _, ok := strings.Cut(task.Url, "?"); ok {
			requests[story]++
			return showing(task, story)
		}
		var urls []string
		for i := range 20 {
			urls = append(urls, fmt.Sprintf("http://h0.test/story%d?utm_source=%d", i/4, i))
		}
		return showing(task, "Home", urls...)
	}
}

func TestEachPageIsFetchedTwiceAndEachOfItsNamesHasOneRecord(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		requests := map[string]int{}
		b := newBench(t, func(s *crawl.Spec) {
			ignoringRobots(s)
			s.Politeness.DelayMS = 0
		})
		if b.site = tracked(requests); crashes {
			b.runWithCrashes(1)
		} else {
			b.runToEnd()
		}
		if got := b.head.Position; got.Saved != 21 || got.Discovered != 21 || got.Skips[string(crawl.SkipAlias)] != 10 {
			t.Errorf("position %v", got)
		}
		for story, n := range requests {
			if n != 2 && !crashes {
				t.Errorf("%s was fetched %d times", story, n)
			}
		}
	}
}

// Visits that are broken off, and pages that are kept back while another is open, change the order of the queue.
func TestNoNameWaitsForAnotherThatIsNotBeingFetched(t *testing.T) {
	for seed := range uint64(40) {
		b := newBench(t, func(s *crawl.Spec) {
			ignoringRobots(s)
			s.Politeness.DelayMS, s.Politeness.Connections = 0, 2
		})
		var pages, requests int
		b.site = func(task *wire.Task) *wire.Result {
			if strings.Contains(task.Url, "?") {
				requests++
				return showing(task, "The story")
			} else if pages++; pages > 6 {
				return showing(task, "The end")
			}
			return showing(task, fmt.Sprint("Page ", pages), fmt.Sprint("http://h0.test/p", pages), fmt.Sprint("http://h0.test/story?utm_source=", pages))
		}
		random, began := rand.New(rand.NewPCG(seed, 0)), b.now
		var open []*wire.Visit
		for requests == 0 && b.now.Sub(began) < twinWait/2 {
			b.advance(twinPoll)
			if v, _, _ := b.p.Lend(b.now); v != nil {
				open = append(open, v)
			} else if len(open) > 0 {
				i := random.IntN(len(open))
				if v, open = open[i], slices.Concat(open[:i], open[i+1:]); random.IntN(3) == 0 {
					b.p.EndVisit(b.now, &wire.VisitEnd{Visit: v.Id})
				} else {
					b.run(v)
				}
			}
		}
		if requests != 1 {
			t.Errorf("seed %d: the story has been fetched %d times after %v", seed, requests, b.now.Sub(began))
		}
	}
}

func TestAliasesTakeNoCrawlPastMaxPages(t *testing.T) {
	for limit := int64(2); limit < 21; limit++ {
		b := newBench(t, func(s *crawl.Spec) {
			ignoringRobots(s)
			s.Politeness.DelayMS, s.Limits.MaxPages = 0, &limit
		})
		b.site = tracked(map[string]int{})
		if b.runToEnd(); b.head.Position.Saved != limit {
			t.Errorf("saved %d of at most %d", b.head.Position.Saved, limit)
		}
	}
}

func TestAliasesTakeNoHostPastItsLimit(t *testing.T) {
	for limit := int64(2); limit < 21; limit++ {
		b := newBench(t, func(s *crawl.Spec) {
			ignoringRobots(s)
			s.Politeness.DelayMS, s.Limits.MaxPagesPerHost = 0, &limit
		})
		b.site = tracked(map[string]int{})
		if b.runToEnd(); b.head.Position.Saved != limit {
			t.Errorf("saved %d of at most %d", b.head.Position.Saved, limit)
		}
	}
}

func TestASeedThatMovesToAPlatformDoesNotTakeInItsHost(t *testing.T) {
	b := newBench(t, ignoringRobots)
	b.site = func(task *wire.Task) *wire.Result {
		if task.Path == "" {
			return withStatus(301, linking(crawl.HopRedirect, "http://platform.test/choir/"))
		}
		return showing(task, "Choir", "http://platform.test/choir/concerts")
	}
	b.runToEnd()
	if b.warnings()[crawl.WarnSeedInFolder] != "1 http://h0.test/0" || b.p.Terms().Scope.CoversHost("platform.test") {
		t.Errorf("position %v", b.head.Position)
	}
}

func TestATrapThatScriptsBuildEndsAndRealPagesInTheSameShellDoNot(t *testing.T) {
	const pages = 300
	for text, wantAll := range map[string]bool{"Nothing here%.0s": false, "Document %s": true} {
		b := newBench(t, ignoringRobots)
		b.site = func(task *wire.Task) *wire.Result {
			var sketcher novelty.Sketcher
			sketcher.Begin(task.Url)
			return &wire.Result{Status: 200, Scripts: 1, NeedsBrowser: true, Sketch: sketcher.End(novelty.Outline{IsHTML: true, NeedsBrowser: true})}
		}
		b.renderer = func(job *wire.RenderJob) *wire.RenderReply {
			var n int
			fmt.Sscanf(job.Page.GetUrl(), "http://h0.test/%d", &n)
			shown := showing(&wire.Task{Url: job.Page.GetUrl()}, fmt.Sprintf(text, fmt.Sprint(n)), fmt.Sprint("http://h0.test/", (n+1)%pages))
			return &wire.RenderReply{Page: job.Page, Links: shown.Links, Sketch: shown.Sketch}
		}
		b.runToEnd()
		if _, warned := b.warnings()[crawl.WarnTrapSuspected]; warned == wantAll || (b.head.Position.Saved == pages) != wantAll {
			t.Errorf("%q: position %v", text, b.head.Position)
		}
	}
}

func TestOnlyAStoredCrawlSuspectsAPatternOfURLs(t *testing.T) {
	for www, want := range map[string]int{"": 1, crawl.WWWTogether: 0} {
		b := newBench(t, func(s *crawl.Spec) {
			ignoringRobots(s)
			s.Politeness.DelayMS = 0
			s.Scope.WWW, s.Limits.MaxPages = www, new(int64(trapLead+10))
		})
		b.site = func(task *wire.Task) *wire.Result {
			return showing(task, task.Url, fmt.Sprint("http://h0.test/story?mode=flat&sid=", task.Depth))
		}
		b.runToEnd()
		if got := b.head.Position.Warnings; len(got) != want || want > 0 && got[0].Exclude != `^http://h0\.test/story\?.*&` {
			t.Errorf("www %q: %v", www, got)
		}
	}
}

func TestLinksThatAreLeftOutAsWellKnownTrapsAreWarnedOf(t *testing.T) {
	b := newBench(t, ignoringRobots)
	b.site = func(task *wire.Task) *wire.Result {
		result := showing(task, "Films")
		result.Skips = map[string]int64{string(crawl.SkipKnownTrap): 30}
		return result
	}
	if b.runToEnd(); !strings.HasPrefix(b.warnings()[crawl.WarnTrapSuspected], "30 ") {
		t.Errorf("warnings %v", b.warnings())
	}
}

func TestAPageWithMoreLinksThanCanBeKeptIsNoTrap(t *testing.T) {
	b := newBench(t, ignoringRobots)
	b.site = func(*wire.Task) *wire.Result {
		return &wire.Result{Status: 200, Skips: map[string]int64{string(crawl.SkipPageLinks): 9}}
	}
	if b.runToEnd(); b.warnings()[crawl.WarnSearchCutShort] == "" || b.warnings()[crawl.WarnTrapSuspected] != "" {
		t.Errorf("it warns %v", b.warnings())
	}
}
