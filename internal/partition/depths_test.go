package partition

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// graphWeb has a site whose numbered pages link as given, and a crawl with that max_depth.
func graphWeb(t *testing.T, maxDepth int, links map[int][]int) *troubledWeb {
	w := newTroubledWeb(t, 1, 50, func(s *crawl.Spec) { s.Scope.MaxDepth = new(maxDepth) })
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

// randomWeb has 120 pages on so many hosts, which link at random and are served at very different speeds. It also returns how many lie within max_depth.
func randomWeb(t *testing.T, seed uint64, hosts, connections int) (w *troubledWeb, within int) {
	const pages, maxDepth = 120, 4
	random, links, latencies := rand.New(rand.NewPCG(seed, 10)), map[string][]string{}, map[string]time.Duration{}
	url := func(n int) string { return fmt.Sprintf("http://h%d.test/%d", n%hosts, n) }
	for n := range pages {
		links[url(n)] = []string{url(random.IntN(pages)), url(random.IntN(pages)), url(random.IntN(pages))}
		latencies[url(n)] = time.Duration(oneOf(random, 5, 5, 10, 20, 100)*(1+n%hosts)) * step
	}
	w = newTroubledWeb(t, connections, 50, func(s *crawl.Spec) { s.Scope.MaxDepth = new(maxDepth) })
	w.site = func(task *wire.Task) *wire.Result { return w.inScope(task, crawl.HopLink, links[task.Url]...) }
	w.status = func(string, time.Duration) int { return 200 }
	w.latencyOf = func(url string) time.Duration { return cmp.Or(latencies[url], 2*time.Second) }
	found := map[string]bool{url(0): true}
	for range maxDepth {
		for page := range maps.Clone(found) {
			for _, link := range links[page] {
				found[link] = true
			}
		}
	}
	return w, len(found)
}

func TestPagesThatOvertakeEachOtherDoNotChangeWhatMaxDepthLetsIn(t *testing.T) {
	for _, c := range []struct{ hosts, connections int }{{1, 4}, {4, 1}, {6, 3}} {
		for seed := range uint64(20) {
			t.Run(fmt.Sprintf("%+v,seed=%d", c, seed), func(t *testing.T) {
				w, within := randomWeb(t, seed, c.hosts, c.connections)
				w.everySecond = func(at time.Duration) {
					if at == time.Duration(seed)*time.Second {
						w.crash()
					}
				}
				w.crawl(2 * time.Minute)
				w.want(within, 0)
			})
		}
	}
}

// crowdedWeb has a page at depth 1 that takes 40 s, and so many pages at depth 2 with so many links of 1 KB each.
// All of them link to /near, below which /last is within max_depth only by way of the slow page.
func crowdedWeb(t *testing.T, pages, linksEach int) *troubledWeb {
	const slow, near = "http://h0.test/1", "http://h1.test/near"
	w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) { s.Scope.MaxDepth = new(3) })
	links := map[string][]string{
		"http://h0.test/0": {slow, "http://h1.test/"},
		"http://h1.test/":  numbered("http://h1.test/%d", pages),
		slow:               {near},
		near:               {"http://h1.test/last"},
	}
	for _, page := range links["http://h1.test/"] {
		links[page] = append(numbered(page+"/%d/"+strings.Repeat("x", 1000), linksEach), near)
	}
	w.site = func(task *wire.Task) *wire.Result { return w.inScope(task, crawl.HopLink, links[task.Url]...) }
	w.status = func(string, time.Duration) int { return 200 }
	w.latencyOf = func(url string) time.Duration {
		if url == slow {
			return 40 * time.Second
		}
		return w.latency
	}
	return w
}

func TestAnyNumberOfWaitingLinksDoesNotChangeWhatMaxDepthLetsIn(t *testing.T) {
	missed := func(pages, linksEach int) error {
		w := crowdedWeb(t, pages, linksEach)
		if w.crawl(time.Hour); w.archived()["http://h1.test/last"] == 0 {
			return fmt.Errorf("beside %d pages of %d links, a page within max_depth is missing", pages, linksEach)
		}
		return nil
	}
	if err := errors.Join(missed(20, 10), missed(20, 50), missed(1, 600)); err != nil {
		t.Error(err)
	}
}

// Page 2 redirects to page 3, to which the seed's first link has led before.
func TestARedirectsTargetHasItsDepthAlthoughALinkFoundItFirst(t *testing.T) {
	w := graphWeb(t, 2, map[int][]int{0: {1, 2}, 1: {3}, 3: {4}})
	linked := w.site
	w.site = func(task *wire.Task) *wire.Result {
		if task.Url == "http://h0.test/2" {
			return w.inScope(task, crawl.HopRedirect, "http://h0.test/3")
		}
		return linked(task)
	}
	w.crawl(time.Hour)
	if w.archived()["http://h0.test/4"] == 0 {
		t.Error("a page within max_depth is missing")
	}
}

// Page 4 is two links from the seed by way of page 1, and three by way of the others.
func twoWays() map[int][]int { return map[int][]int{0: {1, 2}, 1: {4}, 2: {3}, 3: {4, 6}, 4: {5}} }

func TestLinksBesideAPageThatAlwaysFailsAreFollowed(t *testing.T) {
	for _, status := range []int{500, 429} {
		w := graphWeb(t, 3, twoWays())
		w.change(func(s *crawl.Spec) { s.Limits.HostPatienceS = 30 })
		w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, "/1"), status) }
		w.everySecond = func(at time.Duration) {
			if at%(7*time.Second) == 0 {
				w.crash()
			}
		}
		if w.crawl(6 * time.Minute); len(w.archived()) != 5 {
			t.Errorf("it saved %v", w.archived())
		}
	}
}

func TestTroubleOfAnyLengthDoesNotChangeWhatMaxDepthLetsIn(t *testing.T) {
	w := graphWeb(t, 3, twoWays())
	w.status = func(url string, at time.Duration) int {
		return statusIf(strings.HasSuffix(url, "/1") && at < 4*time.Minute, 429)
	}
	w.crawl(time.Hour)
	if w.archived()["http://h0.test/5"] == 0 {
		t.Error("a page within max_depth is missing")
	}
}

// suspend stops the crawl as a user would, and resumes it under a new holder after a while. It returns what was committed meanwhile.
func (w *troubledWeb) suspend(d time.Duration) *wire.Position {
	a := w.assignment()
	if a.Run = false; w.p.Update(w.now, a) != nil {
		w.t.Fatal("cannot suspend")
	}
	w.crawl(w.elapsed() + time.Minute)
	w.ending, w.now = nil, w.now.Add(d)
	w.crash()
	return w.head.Position
}

func TestASuspensionDoesNotChangeWhatMaxDepthLetsIn(t *testing.T) {
	for _, length := range []time.Duration{0, 24 * time.Hour} {
		w := graphWeb(t, 3, twoWays())
		w.status = func(url string, at time.Duration) int {
			return statusIf(strings.HasSuffix(url, "/1") && at < length+time.Minute, 429)
		}
		for w.archived()["http://h0.test/3"] == 0 && w.ending == nil {
			w.tick()
		}
		w.suspend(length)
		if w.crawl(length + time.Hour); w.archived()["http://h0.test/5"] == 0 {
			t.Errorf("after a suspension of %v, a page within max_depth is missing", length)
		}
		w.want(7, 0)
	}
}

// A suspended crawl may be cancelled, so its count must be whole. And no later one may be lower.
func TestSuspensionsCountEveryLinkOnceAndLoseNoPage(t *testing.T) {
	waited := 0
	for seed := range uint64(20) {
		w, within := randomWeb(t, seed, 4, 2)
		waited += w.crawlWithSuspensions(seed)
		w.want(within, 0)
	}
	if waited == 0 {
		t.Error("no second reading waited through a suspension")
	}
}

func TestSuspensionsOfAFrontierThatHasSpilledCountEveryLinkOnceAndLoseNoPage(t *testing.T) {
	waited := 0
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			w, within := randomWeb(t, seed, 4, 2)
			w.spill()
			waited += w.crawlWithSuspensions(seed)
			w.want(within, 0)
		})
	}
	if waited == 0 {
		t.Error("no second reading waited through a suspension")
	}
}

// crawlWithSuspensions checks the count at each of them, and returns how many second readings waited through one.
func (w *troubledWeb) crawlWithSuspensions(seed uint64) (waited int) {
	named, site := map[string]bool{"http://h0.test/0": true}, w.site
	w.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		for url := range crawl.Links(result.Links).All() {
			named[string(url)] = true
		}
		return result
	}
	for shown := int64(0); w.ending == nil; {
		if w.tick(); w.head.Position.GetDiscovered() < shown {
			w.t.Fatalf("seed %d: the count fell from %d: %v", seed, shown, w.head.Position)
		}
		shown = w.head.Position.GetDiscovered()
		if w.ending == nil && w.elapsed()%(7*time.Second) == 0 {
			if shown = w.suspend(7 * time.Hour).Discovered; shown != int64(len(named)) {
				w.t.Fatalf("seed %d: %d URLs are counted, and the saved pages name %d", seed, shown, len(named))
			}
			waited += int(w.p.frontier.Stats().Shallower)
		}
	}
	return waited
}

// spill has the frontier spill, and its background work keep up with each step. It must run in a bubble.
func (w *troubledWeb) spill() {
	w.p.frontier.KeepScope()
	w.everyStep = func() {
		for range 3 { // to sieve a result's links, to load what is to be read again, and to sieve the links of that
			time.Sleep(2 * time.Second)
			synctest.Wait()
			w.advance(0)
		}
	}
}

func TestASuspensionDoesNotChangeWhatMaxDepthLetsIntoAFrontierThatHasSpilled(t *testing.T) {
	for _, length := range []time.Duration{0, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			w := graphWeb(t, 3, twoWays())
			w.spill()
			w.status = func(url string, at time.Duration) int {
				return statusIf(strings.HasSuffix(url, "/1") && at < length+time.Minute, 429)
			}
			for w.archived()["http://h0.test/3"] == 0 && w.ending == nil {
				w.tick()
			}
			w.suspend(length)
			if w.crawl(length + time.Hour); w.archived()["http://h0.test/5"] == 0 {
				t.Errorf("after a suspension of %v, a page within max_depth is missing", length)
			}
			w.want(7, 0)
		})
	}
}

// besideASlowPage has a page at depth 1 that takes 40 s, and another host whose pages have 30 links each.
func besideASlowPage(t *testing.T, limit func(*crawl.Limits)) *troubledWeb {
	w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) {
		s.Scope.MaxDepth = new(6)
		limit(&s.Limits)
	})
	w.site = func(task *wire.Task) *wire.Result {
		switch {
		case task.Robots || task.Url == "http://h0.test/1":
			return &wire.Result{}
		case task.Depth == 0:
			return linking(crawl.HopLink, "http://h0.test/1", "http://h1.test/")
		}
		return w.inScope(task, crawl.HopLink, numbered(task.Url+"%d-", 30)...)
	}
	w.status = func(string, time.Duration) int { return 200 }
	w.latencyOf = func(url string) time.Duration {
		if url == "http://h0.test/1" {
			return 40 * time.Second
		}
		return w.latency
	}
	return w
}

func TestASlowPageHoldsUpNoCrawlThatALimitMayEnd(t *testing.T) {
	for name, limit := range map[string]func(*crawl.Limits){
		"max_seconds": func(l *crawl.Limits) { l.MaxSeconds = new(int64(20)) },
		"max_pages":   func(l *crawl.Limits) { l.MaxPages = new(int64(1000)) },
		"max_bytes":   func(l *crawl.Limits) { l.MaxBytes = new(int64(1000 * pageBytes)) },
	} {
		w := besideASlowPage(t, limit)
		for w.elapsed() < 20*time.Second {
			w.tick()
		}
		if saved := len(w.archived()); saved < 150 {
			t.Errorf("with %s, it has saved %d pages", name, saved)
		}
	}
}

func TestASlowPageDoesNotTakeACrawlFarPastMaxFrontier(t *testing.T) {
	const most = 300
	w := besideASlowPage(t, func(l *crawl.Limits) { l.MaxFrontier = new(int64(most)) })
	w.crawl(time.Hour)
	if got := w.head.Position; w.ending.Reason != crawl.ReasonMaxFrontier || got.Discovered-got.Saved > most+2*30 {
		t.Errorf("it ended with %v at %v", w.ending, got)
	}
}

func TestAFailedPageOrANewHolderDoesNotTakeACrawlFarPastMaxFrontier(t *testing.T) {
	for most := int64(100); most <= 1500; most += 200 {
		for name, disturb := range map[string]func(*troubledWeb){
			"a failed page": func(w *troubledWeb) {
				w.latencyOf = nil
				w.status = func(url string, _ time.Duration) int { return statusIf(url == "http://h0.test/1", 503) }
			},
			"a new holder": func(w *troubledWeb) {
				w.everySecond = func(at time.Duration) {
					if at == time.Second {
						w.crash()
					}
				}
			},
		} {
			w := besideASlowPage(t, func(l *crawl.Limits) { l.MaxFrontier = &most })
			disturb(w)
			w.crawl(time.Hour)
			if got := w.head.Position; w.ending.Reason != crawl.ReasonMaxFrontier || got.Discovered-got.Saved > most+2*30 {
				t.Errorf("with %s, it ended for %q with %d pending of %d", name, w.ending.Reason, got.Discovered-got.Saved, most)
			}
		}
	}
}
