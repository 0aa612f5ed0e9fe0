package partition

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

// graphWeb has a site whose numbered pages link as given, and a crawl with that max_depth.
func graphWeb(t *testing.T, maxDepth int, links map[int][]int) *troubledWeb {
	w := newTroubledWeb(t, 1, 50, func(s *crawl.Spec) { s.Scope.MaxDepth = maxDepth })
	w.site = func(task *wire.Task) *wire.Result {
		var urls []string
		if n := 0; !task.Robots {
			_, _ = fmt.Sscanf(task.Url, "http://h0.test/%d", &n)
			for _, to := range links[n] {
				urls = append(urls, fmt.Sprint("http://h0.test/", to))
			}
		}
		return w.inScope(task, crawl.HopLink, urls...)
	}
	w.status = func(string, time.Duration) int { return 200 }
	return w
}

func TestPassingTroubleDoesNotChangeWhatMaxDepthLetsIn(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, links := rand.New(rand.NewPCG(seed, 10)), map[int][]int{}
			for n := range 120 {
				links[n] = []int{random.IntN(120), random.IntN(120), random.IntN(120)}
			}
			well, w := graphWeb(t, 4, links), graphWeb(t, 4, links)
			well.crawl(time.Hour)
			refusals := map[string]int{}
			for range 2 {
				refusals[well.log[2+random.IntN(10)].url] = 1
			}
			status, crashAt := oneOf(random, 500, 503, 429, reset), between(random, time.Second, 8*time.Second).Truncate(time.Second)
			w.status = func(url string, _ time.Duration) int {
				refusals[url]--
				return statusIf(refusals[url] >= 0, status)
			}
			w.everySecond = func(at time.Duration) {
				if at == crashAt {
					w.crash()
				}
			}
			w.crawl(time.Minute)
			if w.want(len(well.archived()), 0); !maps.Equal(w.archived(), well.archived()) {
				t.Errorf("it asked for %v", w.log)
			}
		})
	}
}

// Page 4 is two links from the seed by way of page 1, and three by way of the others.
func twoWays() map[int][]int { return map[int][]int{0: {1, 2}, 1: {4}, 2: {3}, 3: {4, 6}, 4: {5}} }

func TestLinksThatWaitForAPageThatAlwaysFailsAreFollowedInTheEnd(t *testing.T) {
	for _, status := range []int{500, 429} {
		w := graphWeb(t, 3, twoWays())
		w.change(func(s *crawl.Spec) { s.Limits.HostPatienceS = 30 })
		w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, "/1"), status) }
		w.everySecond = func(at time.Duration) {
			if at%(7*time.Second) == 0 {
				w.crash()
			}
		}
		if w.crawl(3 * maxHold); len(w.archived()) != 5 {
			t.Errorf("it saved %v", w.archived())
		}
	}
}

func TestTroubleOfAnyLengthDoesNotChangeWhatMaxDepthLetsIn(t *testing.T) {
	w := graphWeb(t, 3, twoWays())
	w.status = func(url string, at time.Duration) int {
		return statusIf(strings.HasSuffix(url, "/1") && at < 2*maxHold, 429)
	}
	w.crawl(time.Hour)
	var breach error
	if w.archived()["http://h0.test/5"] == 0 {
		breach = errors.New("a page within max_depth is missing")
	}
	knownbug.Shows(t, "W10", breach)
}
