package partition

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestSeedsReturnOnceWhenTheirExclusionIsLifted(t *testing.T) {
	overSeeds(t, func(t *testing.T, _ uint64, random *rand.Rand) {
		const each = 20
		var lifted []string
		b := newBench(t, func(s *crawl.Spec) {
			s.Scope.Exclude = []string{"lifted", "stays"}
			for n := range each {
				lifted = append(lifted, fmt.Sprintf("http://h%d.test/lifted/%d", 1+n%3, n))
				s.Seeds = append(s.Seeds, lifted[n], fmt.Sprint("http://h1.test/stays/", n))
			}
		})
		b.site = func(task *wire.Task) *wire.Result { return withStatus(200, tree(200, 1)(task)) }
		mayMove := func() {
			if random.IntN(2) == 0 {
				b.takeOver()
			}
		}
		b.stepUntil(func() bool { return b.head.Position.GetFailed() == 2*each })
		mayMove()
		b.addSeeds(lifted[random.IntN(each)])
		b.change(func(s *crawl.Spec) { s.Scope.Exclude = []string{"stays"} })
		for range random.IntN(3) {
			b.commit()
			mayMove()
		}
		b.stepUntil(b.hasEnded)
		for _, url := range lifted {
			if n := b.archived()[url]; n != 1 {
				t.Errorf("%s is saved %d times", url, n)
			}
		}
		if end := b.head.Position; end.Failed != 2*each || end.Saved+end.Failed != end.Discovered {
			t.Errorf("it ended with %v", end)
		}
		b.wantWarningCounts(nil)
	})
}

func TestALimitCountsAllTheSeedsThatALiftedExclusionBringsBack(t *testing.T) {
	const seeds = 3 * maxFailedAtOnce
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(s *crawl.Spec) {
			s.Scope.Exclude, s.Seeds = []string{"lifted"}, append(s.Seeds, numbered("http://h1.test/lifted/%d", seeds)...)
		})
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url == homePage {
				return &wire.Result{Outcome: wire.Outcome_UNSENT}
			}
			return &wire.Result{Status: 200}
		}
		b.stepUntil(func() bool { return b.head.Position.GetFailed() == seeds })
		b.change(func(s *crawl.Spec) { s.Limits.MaxSeconds, s.Scope.Exclude = new(int64(0)), nil })
		b.stepUntil(b.hasEnded)
		if got := b.head.Position.Skips[string(crawl.StopSeconds)]; got != 1+seeds {
			t.Errorf("it counts %d of %d", got, 1+seeds)
		}
	})
}

func TestExcludedSeedsAreSavedOnceThroughCrashesAndRepeatedLifts(t *testing.T) {
	overSeeds(t, func(t *testing.T, _ uint64, random *rand.Rand) {
		patterns := []string{"/a/", "/b/", "/c/"}
		var seeds []string
		for n := range 30 {
			seeds = append(seeds, fmt.Sprintf("http://h%d.test%s%d", 1+n%2, patterns[n%3], n))
		}
		b := newBench(t, func(s *crawl.Spec) { s.Scope.Exclude, s.Seeds = patterns, append(s.Seeds, seeds...) })
		lifted := false
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url == homePage && !lifted { // It keeps the crawl from ending.
				return &wire.Result{Outcome: wire.Outcome_UNSENT}
			}
			return &wire.Result{Status: 200}
		}
		exclude := func(patterns []string) {
			if random.IntN(2) == 0 {
				b.change(func(s *crawl.Spec) { s.Scope.Exclude = patterns })
			} else { // Only the next holder hears of the change.
				b.spec.Scope.Exclude = patterns
				b.takeOver()
			}
		}
		for range 60 {
			switch random.IntN(8) {
			case 0:
				exclude(slices.DeleteFunc(slices.Clone(patterns), func(string) bool { return random.IntN(4) == 0 }))
			case 1:
				b.takeOver()
			case 2, 3:
				b.commit()
			default:
				b.advance(100 * time.Millisecond)
				b.visit()
			}
		}
		exclude(nil)
		lifted = true
		b.stepUntil(b.hasEnded)
		archived := b.archived()
		for _, url := range seeds {
			if archived[url] != 1 {
				t.Errorf("%s is saved %d times", url, archived[url])
			}
		}
		if end := b.head.Position; end.Saved != int64(1+len(seeds)) || end.Saved+end.Failed != end.Discovered {
			t.Errorf("it ended with %v", end)
		}
		b.wantWarningCounts(nil)
	})
}
