package partition

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

// Too few for a list, the seeds lead to more bytes of targets than the terms can carry.
func TestEveryRedirectedSeedWidensTheScopeHoweverManyThereAre(t *testing.T) {
	const seeds, hops = 120, 10
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(s *crawl.Spec) {
			s.Politeness.Robots, s.Politeness.DelayMS, s.Seeds = crawl.RobotsIgnore, 0, numbered("http://s%d-0.test/", seeds)
		})
		b.site = func(task *wire.Task) *wire.Result {
			var site, hop int
			_, _ = fmt.Sscanf(task.Url, "http://s%d-%d.test/", &site, &hop)
			switch {
			case strings.HasSuffix(task.Url, "story"):
				return &wire.Result{}
			case hop < hops:
				return b.inScope(task, crawl.HopRedirect, fmt.Sprintf("http://s%d-%d.test/?%s", site, hop+1, strings.Repeat("x", 2000)))
			}
			return b.inScope(task, crawl.HopLink, fmt.Sprintf("http://s%d-%d.test/story", site, hop), fmt.Sprintf("http://s%d-%d.test/story", site, hop-1), "http://out.test/story")
		}
		for step, moved := 0, false; b.ending == nil && step < 1000; step++ {
			time.Sleep(time.Second)
			b.advance(time.Second)
			for b.visit() {
			}
			if b.commit(); !moved && b.ending == nil && b.p.counts.Saved >= seeds*hops {
				moved = true
				b.takeOver()
			}
		}
		if archived := b.archived(); len(archived) != seeds*(hops+3) || archived["http://out.test/story"] > 0 {
			t.Errorf("it saved %d pages, and ended at %v", len(archived), b.head.Position)
		}
	})
}

// crawlTargetFoundBefore has the first seed link to the URL to which the second redirects. Only as a seed is that followed further.
func crawlTargetFoundBefore(t *testing.T, secondIsLate bool) (complete bool) {
	b := newBench(t, func(s *crawl.Spec) {
		s.Politeness.Robots, s.Scope.MaxDepth = crawl.RobotsIgnore, new(1)
		s.Seeds = []string{"http://a.test/", "http://a.test/old"}
	})
	b.site = func(task *wire.Task) *wire.Result {
		switch task.Url {
		case "http://a.test/":
			return b.inScope(task, crawl.HopLink, "http://a.test/new")
		case "http://a.test/old":
			if secondIsLate && b.archived()["http://a.test/new"] == 0 {
				return &wire.Result{Outcome: wire.Outcome_UNSENT}
			}
			return b.inScope(task, crawl.HopRedirect, "http://a.test/new")
		}
		return b.inScope(task, crawl.HopLink, "http://a.test/story")
	}
	b.runToEnd()
	return b.archived()["http://a.test/story"] == 1
}

func TestASeedsTargetIsASeedAlthoughItWasQueuedBefore(t *testing.T) {
	if !crawlTargetFoundBefore(t, false) {
		t.Error("its links were not followed")
	}
}

func TestASeedsTargetIsASeedAlthoughItWasSavedBefore(t *testing.T) {
	if !crawlTargetFoundBefore(t, true) {
		t.Error("its links were not followed")
	}
}

// Seeds that are added to a crawl are always stored as a list, however few they are.
func TestTheRouteOfASeedThatIsAddedIsRendered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newScriptedBench(t, 0, func(s *crawl.Spec) { s.Seeds = []string{"http://h0.test/#/given"} })
		rounds := b.browsing(func(string) []string { return nil })
		b.advance(time.Second)
		if !b.visit() {
			t.Fatal("the first seed was not fetched")
		}
		if _, err := seedlist.Write(t.Context(), b.store, "list", strings.NewReader("http://h0.test/#/added\nhttp://h1.test/#/added"), time.Second, nil); err != nil {
			t.Fatal(err)
		}
		b.lists = []*wire.SeedListRef{{Id: "list", First: 1, Seeds: 2}}
		b.change(func(*crawl.Spec) {})
		for step := 0; b.ending == nil && step < 1000; step++ {
			time.Sleep(time.Second)
			b.advance(time.Second)
			b.visit()
			b.commit()
		}
		if b.ending == nil || rounds["http://h0.test/#/given"] == 0 || rounds["http://h1.test/"] == 0 {
			t.Fatalf("it rendered %v, and is at %v", rounds, b.head.Position)
		}
		for _, route := range []string{"http://h0.test/#/added", "http://h1.test/#/added"} {
			if rounds[route] == 0 {
				t.Errorf("%s was not rendered", route)
			}
		}
	})
}

// Each of three listed seeds links to two other sites: none, one or both of which are listed too.
func TestListedSeedsWarnOfLeadingNowhereAndOfTheirDepth(t *testing.T) {
	links := map[string][]string{
		"http://a.test/": {"http://new.test/", "http://out.test/"}, "http://b.test/": {"http://out.test/", "http://a.test/story"},
		"http://c.test/": {"http://a.test/story", "http://b.test/story"},
	}
	for maxDepth, want := range []string{"[depth_limit_reached 2 seed_leads_nowhere 1]", "[seed_leads_nowhere 1]"} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, func(s *crawl.Spec) { s.Politeness.Robots, s.Scope.MaxDepth = crawl.RobotsIgnore, &maxDepth })
			b.addSeeds(slices.Sorted(maps.Keys(links))...)
			b.change(func(*crawl.Spec) {})
			b.site = func(task *wire.Task) *wire.Result {
				result := b.inScope(task, crawl.HopLink, links[task.Url]...)
				result.Links, result.TooDeep = crawl.Links(result.Links).AsOnlyWaysOut(task.Url), crawl.Links(result.TooDeep).AsOnlyWaysOut(task.Url)
				return result
			}
			for step := 0; b.ending == nil && step < 1000; step++ {
				time.Sleep(time.Second)
				b.advance(time.Second)
				b.visit()
				b.commit()
			}
			var got []string
			for _, warning := range b.head.Position.Warnings {
				got = append(got, fmt.Sprint(warning.Code, " ", warning.Count))
			}
			if slices.Sort(got); fmt.Sprint(got) != want {
				t.Errorf("at max_depth %d it warns %v", maxDepth, b.head.Position.Warnings)
			}
		})
	}
}

// Each page links to a partner that is not listed. The last seed redirects to the first of those, after a change of holder.
func TestARedirectedSeedOfAListHasNoPageReadAgain(t *testing.T) {
	const seeds = 300
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(s *crawl.Spec) { s.Politeness.Robots, s.Politeness.DelayMS = crawl.RobotsIgnore, 0 })
		b.addSeeds(append(numbered("http://s%d.test/", seeds), "http://old.test/")...)
		b.takeOver()
		moved := false
		b.site = func(task *wire.Task) *wire.Result {
			switch {
			case strings.HasPrefix(task.Url, "http://s") && strings.HasSuffix(task.Url, "/"):
				return b.inScope(task, crawl.HopLink, strings.Replace(task.Url, "http://", "http://partner-of-", 1)+"story")
			case task.Url != "http://old.test/":
				return &wire.Result{}
			case !moved:
				return &wire.Result{Outcome: wire.Outcome_UNSENT}
			}
			return b.inScope(task, crawl.HopRedirect, "http://partner-of-s1.test/")
		}
		for step := 0; b.ending == nil && step < 10_000; step++ {
			time.Sleep(100 * time.Millisecond)
			b.advance(100 * time.Millisecond)
			b.visit()
			if b.commit(); !moved && b.head.Position.GetSkips()[string(crawl.SkipScope)] == seeds {
				moved = true
				b.takeOver()
			}
		}
		if got := b.archived(); b.ending == nil || len(got) != seeds+4 || got["http://partner-of-s1.test/story"] != 1 || b.readAgain > 0 {
			t.Errorf("it has read %d pages again, and is at %v", b.readAgain, b.head.Position)
		}
	})
}

// No page links to the target of the last seed, so no page has to be read again.
func TestARedirectedSeedOfACrawlWithoutAListHasNoUnrelatedPageReadAgain(t *testing.T) {
	const seeds = 300
	readAgain := func(lastRedirects bool) (pages int) {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, func(s *crawl.Spec) {
				s.Politeness.Robots, s.Politeness.DelayMS, s.Seeds = crawl.RobotsIgnore, 0, append(numbered("http://s%d.test/", seeds), "http://old.test/")
			})
			b.site = func(task *wire.Task) *wire.Result {
				switch {
				case task.Url != "http://old.test/":
					elsewhere := strings.Replace(weburl.Origin(task.Url), ".test", "-partner.test", 1)
					result := b.inScope(task, crawl.HopLink, elsewhere+"/")
					result.Outside = []string{elsewhere}
					return result
				case b.p.counts.Saved < seeds:
					return &wire.Result{Outcome: wire.Outcome_UNSENT}
				case lastRedirects:
					return b.inScope(task, crawl.HopRedirect, "http://new.test/")
				}
				return &wire.Result{}
			}
			if b.runToEnd(); lastRedirects && b.archived()["http://new.test/"] != 1 {
				t.Fatalf("it ended at %v", b.head.Position)
			}
			pages = int(b.readAgain)
		})
		return pages
	}
	if pages := readAgain(false); pages > 0 {
		t.Fatalf("without a redirect, %d pages are read again", pages)
	}
	var breach error
	if pages := readAgain(true); pages >= seeds {
		breach = fmt.Errorf("%d pages are read again", pages)
	}
	knownbug.Shows(t, "2275", breach)
}
