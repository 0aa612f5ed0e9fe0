package partition

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/trouble"
)

// A weather decides the status of each request that it applies to.
type weather func(at time.Duration) int

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

// rateLimit serves a few requests in any window, whose length it draws.
func rateLimit(shortest, longest time.Duration) func(*rand.Rand) weather {
	return func(random *rand.Rand) weather {
		quota, window, status := oneOf(random, 1, 1, 2, 10), between(random, shortest, longest), oneOf(random, 429, 429, 503)
		var served []time.Duration
		return func(at time.Duration) int {
			if len(served) >= quota && at-served[len(served)-quota] < window {
				return status
			}
			served = append(served, at)
			return 200
		}
	}
}

// flapping is down and up by turns, for a few seconds each, throughout the first minute.
func flapping(random *rand.Rand) weather {
	from, status := between(random, step, 4*time.Second), oneOf(random, 500, 502, 503, 429, reset)
	down, up := between(random, 2*time.Second, 6*time.Second), between(random, 2*time.Second, 6*time.Second)
	return func(at time.Duration) int {
		return statusIf(from <= at && at < time.Minute && (at-from)%(down+up) < down, status)
	}
}

func oneOutage(random *rand.Rand) weather {
	from, length, status := between(random, step, 6*time.Second), between(random, time.Second, time.Minute), oneOf(random, 500, 503, 429, reset)
	return func(at time.Duration) int { return statusIf(from <= at && at < from+length, status) }
}

// crawlSmallSite crawls a small site of random shape, at a random pace, with up to three early changes of holder.
func crawlSmallSite(t *testing.T, seed int, newWeather func(*rand.Rand) weather, robotsExempt, refusesHead bool) (w *troubledWeb, pages int) {
	random := rand.New(rand.NewPCG(uint64(seed), 23))
	w = newTroubledWeb(t, oneOf(random, 1, 1, 2, 4, 16), oneOf[int64](random, 0, 0, 300, 1000, 1000, 3000), nil)
	pages, w.latency = oneOf(random, 2, 3, 4, 6, 9, 15), oneOf(random, step, 5*step, 40*step)
	w.site = oneOf(random, chain(pages), tree(pages, 1), index(crawl.HopLink, numbered("http://h0.test/%d", pages-1)...))
	current := newWeather(random)
	w.refusesHead = refusesHead
	w.address = os.Getenv("FAIRSHARE_ADDRESS") // With one, hosts must be looked up.
	w.status = func(url string, at time.Duration) int {
		if robotsExempt && isRobots(url) {
			return 200
		}
		return current(at)
	}
	crashes := map[time.Duration]time.Duration{} // and for how long the crawl then has no holder
	for range random.IntN(4) {
		crashes[between(random, time.Second, 15*time.Second).Truncate(time.Second)] = oneOf(random, 0, 0, 3*time.Second)
	}
	w.everySecond = func(at time.Duration) {
		if away, ok := crashes[at]; ok {
			w.advance(away)
			w.crash()
		}
	}
	w.crawl(time.Hour)
	return w, pages
}

// Where a weather may cost a page, the site has behaved just as a well site with a bad page does. The
// counts in the journal are from FAIRSHARE_SEEDS=1000.
func TestSmallSitesLoseOnlyPagesThatLookBad(t *testing.T) { crawlInAllWeathers(t, false) }

func TestSmallSitesThatRefuseHeadLoseOnlyPagesThatLookBad(t *testing.T) { crawlInAllWeathers(t, true) }

func crawlInAllWeathers(t *testing.T, refusesHead bool) {
	seeds, _ := strconv.Atoi(cmp.Or(os.Getenv("FAIRSHARE_SEEDS"), "40"))
	quick, slow := rateLimit(time.Second/2, 3*time.Second), rateLimit(3*time.Second, 20*time.Second)
	for name, c := range map[string]struct {
		weather      func(*rand.Rand) weather
		robotsExempt bool
		excuse       func(*troubledWeb) bool // for lost pages; nil if there is none
		incomplete   float64                 // the part of all crawls that may need it
	}{
		"a quick limit":          {weather: quick},
		"a quick limit on pages": {weather: quick, robotsExempt: true},
		"a slow limit":           {weather: slow},
		"a slow limit on pages":  {weather: slow, robotsExempt: true, excuse: (*troubledWeb).lostPagesLookBad, incomplete: 0.001},
		"an outage":              {weather: oneOutage},
		"an outage of pages":     {weather: oneOutage, robotsExempt: true},
		"flapping":               {weather: flapping, excuse: (*troubledWeb).lostPagesLookBad, incomplete: 0.004},
		"flapping pages":         {weather: flapping, robotsExempt: true, excuse: (*troubledWeb).lostPagesLookBad, incomplete: 0.004},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !refusesHead {
				c.incomplete /= 2
			}
			incomplete := 0
			for seed := range seeds {
				t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
					w, pages := crawlSmallSite(t, seed, c.weather, c.robotsExempt, refusesHead)
					if len(w.archived()) == pages {
						return
					}
					incomplete++
					if c.excuse == nil || !c.excuse(w) || len(w.head.Position.Warnings) == 0 {
						t.Errorf("it lacks pages, and warns of %v, after %v", w.warnings(), w.log)
					}
				})
			}
			t.Logf("%s: %d of %d crawls are incomplete", name, incomplete, seeds)
			if usual := c.incomplete * float64(seeds); float64(incomplete) > usual+3*math.Sqrt(usual) {
				t.Errorf("that is more than chance explains, if %g%% are", 100*c.incomplete)
			}
		})
	}
}

// lostPagesLookBad reports whether each page that the host never served failed three times, never
// with 429, and the host served another page before the last.
func (w *troubledWeb) lostPagesLookBad() bool {
	tries, sinceAnswer, controlled, archived := map[string]int{}, map[string]bool{}, map[string]bool{}, w.archived()
	for _, r := range w.log {
		switch {
		case isRobots(r.url):
		case r.status == 200:
			clear(sinceAnswer)
		case archived[r.url] == 0 && r.status != 429:
			tries[r.url]++
			controlled[r.url], sinceAnswer[r.url] = !sinceAnswer[r.url], true
		}
	}
	return len(tries) > 0 && slices.Min(slices.Collect(maps.Values(tries))) >= trouble.MinTries && !slices.Contains(slices.Collect(maps.Values(controlled)), false)
}

func TestAHostWhoseRobotsFileHasFailedAndComeBackGivesItsPagesMoreTries(t *testing.T) {
	w := newTroubledWeb(t, 1, 1000, nil)
	w.site = index(crawl.HopLink, numbered("http://h0.test/%d", 2)...)
	refusals := map[string]int{"http://h0.test/robots.txt": 1, "http://h0.test/1": trouble.MinTries}
	w.status = func(url string, _ time.Duration) int {
		refusals[url]--
		return statusIf(refusals[url] >= 0, 502)
	}
	w.crawl(time.Hour)
	w.want(3, 0)
}

// The page fails three times while the host serves another between the tries, just as a bad page would.
func TestASiteThatFlapsInStepWithOurRequestsLosesNoPage(t *testing.T) {
	w := newTroubledWeb(t, 1, 3000, nil)
	w.site = index(crawl.HopLink, numbered("http://h0.test/%d", 3)...)
	w.status = func(string, time.Duration) int { return statusIf(slices.Contains([]int{2, 4, 6}, len(w.log)), 502) }
	w.crawl(time.Hour)
	w.want(4, 0)
}
