package partition

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

func (w *troubledWeb) heads() []loggedRequest {
	return w.requests(func(r loggedRequest) bool { return r.head && !isRobots(r.url) })
}

// The counts in the journal are from FAIRSHARE_SEEDS=1000.
func TestSmallSitesWithBadPagesEndSoonAfterTheirLastGoodPage(t *testing.T) {
	seeds, _ := strconv.Atoi(cmp.Or(os.Getenv("FAIRSHARE_SEEDS"), "100"))
	var longest time.Duration
	var heads, mostHeads int
	for seed := range seeds {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 47))
			w := &sleeper{troubledWeb: newTroubledWeb(t, oneOf(random, 1, 1, 2, 4, 16), oneOf[int64](random, 0, 0, 300, 1000, 1000), nil)}
			pages := oneOf(random, 2, 3, 4, 6, 9, 15, 30)
			w.latency, w.address = oneOf(random, step, 5*step, 40*step), oneOf(random, "", "192.0.2.1")
			urls := numbered("http://h0.test/%d", pages-1)
			w.site = oneOf(random, chain(pages), tree(pages, 1), index(crawl.HopLink, urls...), index(crawl.HopEmbed, urls...))
			bad := map[string]int{}
			for _, i := range random.Perm(len(urls))[:min(1+random.IntN(3), len(urls))] {
				bad[urls[i]] = oneOf(random, 500, 500, 503, 408, reset)
			}
			tries := map[string]int{}
			w.status = func(url string, _ time.Duration) int {
				status, isBad := bad[url]
				tries[url]++
				return statusIf(isBad, status)
			}
			wantsCommit := false
			w.p.cfg.RequestCommit = func() { wantsCommit = true } // as it does when the crawl has ended
			for w.ending == nil && w.elapsed() < 2*time.Minute {
				if w.tick(); wantsCommit && w.ending == nil {
					wantsCommit = false
					w.commit()
				}
			}

			good := w.requests(func(r loggedRequest) bool { return r.status == 200 && !r.head && !isRobots(r.url) })
			var unanswered, met int64
			for url, status := range bad {
				if tries[url] > 0 && tries[url] != trouble.MinTries {
					t.Errorf("seed %d: %s had %d tries", seed, url, tries[url])
				}
				met += int64(min(tries[url], 1))
				if tries[url] > 0 && status == reset {
					unanswered++
				}
			}
			w.want(len(good), unanswered)
			late, warning := w.elapsed()-good[len(good)-1].at-w.latency, w.warnings()[crawl.WarnURLFailed]
			if late > 20*time.Second || !strings.HasPrefix(warning, fmt.Sprint(met, " ")) || len(w.heads()) > 3*int(met) {
				t.Errorf("seed %d: it ended %v late, with the warning %q, after %v", seed, late, warning, w.log)
			}
			longest, mostHeads = max(longest, late), max(mostHeads, len(w.heads()))
			heads += len(w.heads())
		})
	}
	t.Logf("%d crawls ended at most %v after their last good pages, with %d HEADs, and at most %d in one", seeds, longest, heads, mostHeads)
}

func TestANewHolderHasAControlAlthoughItHasBeenServedNothing(t *testing.T) {
	for crashAt := 3 * time.Second; crashAt < 10*time.Second; crashAt += time.Second {
		w := newTroubledWeb(t, 1, 1000, nil)
		w.site = chain(3)
		w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, "/2"), 500) }
		w.everySecond = func(at time.Duration) {
			if at == crashAt {
				w.crash()
			}
		}
		w.crawl(20 * time.Second)
		w.want(2, 0)
	}
}

func TestABrokenCounterAtAHostThatServesOtherFilesCostsSeconds(t *testing.T) {
	for _, order := range []string{"/counter.png /logo.png", "/logo.png /counter.png"} {
		for _, crashAt := range []time.Duration{time.Hour, 20 * time.Second} {
			w, files := newTroubledWeb(t, 1, 1000, nil), strings.Fields(order)
			w.site = func(task *wire.Task) *wire.Result {
				switch task.Url {
				case "http://h0.test/0":
					return linking(crawl.HopLink, numbered("http://h0.test/%d", 30)...)
				case "http://h0.test/1":
					return linking(crawl.HopEmbed, "http://other.test"+files[0])
				case "http://h0.test/30":
					return linking(crawl.HopEmbed, "http://other.test"+files[1])
				}
				return &wire.Result{}
			}
			w.status = func(url string, _ time.Duration) int { return statusIf(strings.Contains(url, "counter"), 500) }
			w.everySecond = func(at time.Duration) {
				if at == crashAt {
					w.crash()
				}
			}
			w.crawl(70 * time.Second) // Its own pages take 33 s.
			w.want(32, 0)
		}
	}
}

// In each case the HEAD, if there is one, is served throughout.
func TestAHeadEndsNoWaitWhereItShowsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		seed   string
		status int
	}{
		"a gateway's error":      {"http://h0.test/0", 502},
		"its time-out":           {"http://h0.test/0", 504},
		"a content network's":    {"http://h0.test/0", 522},
		"a refusal":              {"http://h0.test/0", 429},
		"only a file was served": {"http://h0.test/0.png", 500},
	} {
		w := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) { s.Seeds = []string{c.seed} })
		w.site = func(*wire.Task) *wire.Result { return linking(crawl.HopLink, "http://h0.test/1") }
		w.status = func(url string, at time.Duration) int {
			return statusIf(strings.HasSuffix(url, "/1") && at < 5*time.Minute, c.status)
		}
		if w.crawl(15 * time.Minute); len(w.archived()) != 2 || len(w.heads()) > 5 {
			t.Errorf("%s: %v", name, w.log)
		}
	}
}

// Its front page is a copy that does not say so, as plug-ins for caching make them.
func TestAnOutageThatSparesOnlyTheFrontPageLosesNoPage(t *testing.T) {
	for _, status := range []int{500, 503, reset} {
		for _, pages := range []int{2, 3, 10} {
			w := newTroubledWeb(t, 1, 0, nil)
			w.site = index(crawl.HopLink, numbered("http://h0.test/%d", pages-1)...)
			w.status = func(url string, at time.Duration) int {
				return statusIf(len(w.log) >= 2 && at < 5*time.Minute && !strings.HasSuffix(url, "/0"), status)
			}
			w.crawl(10 * time.Minute)
			w.want(pages, 0)
			if failed := w.requests(func(r loggedRequest) bool { return r.status != 200 }); len(failed) > 20+2*pages {
				t.Errorf("%d requests failed: %v", len(failed), w.log)
			}
		}
	}
}

func TestManyBadPagesAtTheEndAreNoOutage(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = index(crawl.HopEmbed, numbered("http://h0.test/%d.png", 40)...)
	w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, ".png"), 500) }
	w.crawl(30 * time.Second)
	w.want(1, 0)
}

func TestAnOutageOfManyPagesIsWaitedOutAlthoughHeadsAreServed(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = index(crawl.HopLink, numbered("http://h0.test/%d", 400)...)
	w.status = func(url string, at time.Duration) int {
		return statusIf(at < 5*time.Minute && !isRobots(url) && !strings.HasSuffix(url, "/0"), 500)
	}
	w.crawl(15 * time.Minute)
	w.want(401, 0)
}

func TestAHeadObeysCrawlDelayAndExclusions(t *testing.T) {
	for _, excludes := range []bool{false, true} {
		w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) { s.Limits.HostPatienceS = 60 })
		w.site = func(task *wire.Task) *wire.Result {
			if task.Robots {
				return &wire.Result{RobotsRules: robots.Parse([]byte("User-agent: *\nCrawl-delay: 5")).Encode()}
			}
			return chain(2)(task)
		}
		w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, "/1"), 500) }
		w.everySecond = func(at time.Duration) {
			if at == 12*time.Second { // The page has failed once.
				if excludes {
					w.spec.Scope.Exclude = []string{"/0$"}
				}
				w.crash()
			}
		}
		if w.crawl(3 * time.Minute); (len(w.heads()) == 0) != excludes {
			t.Errorf("with an exclusion: %v, it asked for %v", excludes, w.log)
		}
		for i, r := range w.log[1:] {
			if r.at-w.log[i].at < 5*time.Second {
				t.Errorf("%v follows %v", r, w.log[i])
			}
		}
	}
}

func TestACrawlThatWaitsSaysForWhichURL(t *testing.T) {
	for _, c := range []struct {
		url    string
		status int
	}{{"/robots.txt", 500}, {"/robots.txt", hang}, {"/0", hang}, {"/0", reset}, {"/2", 502}, {"/2", 429}} {
		w := newTroubledWeb(t, 1, 0, nil)
		w.site = chain(3)
		w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, c.url), c.status) }
		var said []string
		for w.elapsed() < 40*time.Second {
			if w.tick(); w.elapsed() > 3*time.Second {
				said = append(said, w.p.Demand(w.now).WaitingFor)
			}
		}
		if said = slices.Compact(said); !slices.Equal(said, []string{"http://h0.test" + c.url}) {
			t.Errorf("while %s gets %d, it names %q", c.url, c.status, said)
		}
	}
}
