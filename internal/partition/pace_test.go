package partition

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// Slowing down does not stop these refusals, so it must not go on until the crawl all but stands still.
func TestRefusalsThatDoNotDependOnThePaceCostLittleTime(t *testing.T) {
	const pages = 500
	for _, status := range []int{503, 429} {
		for _, oneIn := range []int{5, 10, 30} {
			for _, delayMS := range []int64{0, 1000} {
				t.Run(fmt.Sprint(status, " for one page in ", oneIn, ", delay ", delayMS), func(t *testing.T) {
					took := map[int]time.Duration{}
					for _, refusal := range []int{status, 502} { // 502 never slows a host
						w, random, asked := newTroubledWeb(t, 1, delayMS, nil), rand.New(rand.NewPCG(1, 2)), map[string]bool{}
						w.site = tree(pages, 1)
						w.status = func(url string, _ time.Duration) int {
							first := !asked[url]
							asked[url] = true
							return statusIf(first && random.IntN(oneIn) == 0, refusal)
						}
						took[refusal] = w.crawl(12 * time.Hour)
						w.want(pages, 0)
					}
					t.Logf("it took %v, against %v", took[status], took[502])
					if took[status] > 2*took[502] {
						t.Fail()
					}
				})
			}
		}
	}
}

// These limits are slower than a URL's three tries are apart.
func TestAHostWithASlowRateLimitLosesNoPage(t *testing.T) {
	const pages = 60
	for name, c := range map[string]struct {
		quota                      int
		window                     time.Duration
		robotsExempt, countsFaults bool
	}{
		"one page in 2 s":                      {quota: 1, window: 2 * time.Second, robotsExempt: true},
		"two requests in 5 s":                  {quota: 2, window: 5 * time.Second},
		"ten pages a minute":                   {quota: 10, window: time.Minute, robotsExempt: true},
		"one request in 5 s, refused ones too": {quota: 1, window: 5 * time.Second, countsFaults: true},
	} {
		for _, connections := range []int{1, 4} {
			for _, delayMS := range []int64{0, 1000} {
				for _, crashEvery := range []time.Duration{time.Hour, 47 * time.Second} {
					t.Run(fmt.Sprint(name, ", connections ", connections, ", delay ", delayMS, ", a crash every ", crashEvery), func(t *testing.T) {
						w := newTroubledWeb(t, connections, delayMS, nil)
						w.site = index(crawl.HopLink, numbered("http://h0.test/%d", pages-1)...)
						var counted []time.Duration
						w.status = func(url string, at time.Duration) int {
							if c.robotsExempt && isRobots(url) {
								return 200
							}
							refused := len(counted) >= c.quota && at-counted[len(counted)-c.quota] < c.window
							if !refused || c.countsFaults {
								counted = append(counted, at)
							}
							return statusIf(refused, 429)
						}
						w.everySecond = func(at time.Duration) {
							if at%crashEvery == 0 {
								w.crash()
							}
						}
						t.Logf("it took %v, and %d requests", w.crawl(time.Hour), len(w.log))
						w.want(pages, 0)
					})
				}
			}
		}
	}
}

// The first refusals are then one holder's, and only the next sees a refused page served.
func TestARateLimitCostsATinySiteNoPageWhenTheHolderChangesEarly(t *testing.T) {
	const pages = 6
	for quota := 1; quota <= 2; quota++ {
		for crashAt := time.Second; crashAt < 6*time.Second; crashAt += time.Second {
			for _, away := range []time.Duration{0, 3 * time.Second} {
				t.Run(fmt.Sprint(quota, " a second, a crash at ", crashAt, " for ", away), func(t *testing.T) {
					w := newTroubledWeb(t, 2, 0, nil)
					w.site = index(crawl.HopLink, numbered("http://h0.test/%d", pages-1)...)
					var served []time.Duration
					w.status = func(_ string, at time.Duration) int {
						if len(served) >= quota && at-served[len(served)-quota] < time.Second {
							return 429
						}
						served = append(served, at)
						return 200
					}
					w.everySecond = func(at time.Duration) {
						if at == crashAt {
							w.advance(away)
							w.crash()
						}
					}
					w.crawl(time.Hour)
					w.want(pages, 0)
				})
			}
		}
	}
}

func TestAPageThatAlwaysSaysTooManyRequestsEndsEvenAtAHostThatLimitsItsRate(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) { s.Limits.HostPatienceS = 60 })
	w.site = index(crawl.HopLink, numbered("http://h0.test/%d", 100)...)
	served := map[time.Duration]int{}
	w.status = func(url string, at time.Duration) int {
		served[at/time.Second]++
		if url == "http://h0.test/60" {
			return 500
		}
		return statusIf(url == "http://h0.test/50" || served[at/time.Second] > 4, 429)
	}
	t.Log(w.crawl(10 * time.Minute))
	if got := w.head.Position; len(w.archived()) != 99 || got.Saved+got.Failed != 101 || got.Failed == 0 {
		t.Errorf("%d pages are archived: %v", len(w.archived()), got)
	}
	if tries := w.requests(func(r loggedRequest) bool { return r.url == "http://h0.test/50" }); len(tries) > trouble.MaxTries {
		t.Errorf("tries: %v", tries)
	}
}

// The outage earns the four bad pages ten tries. Their refusals must not add up to a long gap,
// and the wait for their last tries must not begin again with each holder.
func TestBadPagesAfterAnOutageLetACrawlEndHoweverOftenTheHolderChanges(t *testing.T) {
	for _, every := range []time.Duration{9 * time.Second, 30 * time.Second, time.Hour} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint("a crash every ", every, ", seed ", seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 7))
				w, urls := newTroubledWeb(t, 1, 200, func(s *crawl.Spec) { s.Limits.HostPatienceS = 120 }), numbered("http://h0.test/%d", 44)
				w.site, w.address = index(crawl.HopLink, urls...), "192.0.2.1"
				from, refusals := between(random, 3*time.Second, 9*time.Second), map[string]int{}
				for i, n := range random.Perm(len(urls))[:14] {
					refusals[urls[n]] = 1
					if i < 4 {
						refusals[urls[n]] = math.MaxInt
					}
				}
				w.status = func(url string, at time.Duration) int {
					if from < at && at < from+15*time.Second {
						return 503
					}
					refusals[url]--
					return statusIf(refusals[url] >= 0, 503)
				}
				w.everySecond = func(at time.Duration) {
					if at%every == 0 {
						w.crash()
					}
				}
				t.Log(w.crawl(8 * time.Minute))
				w.want(41, min(w.head.Position.Failed, 4)) // They are given up if they outlast all other pages.
			})
		}
	}
}

// Each host is then refused now and again at any pace of its own, so its gap must shrink as fast as that widens it.
func TestHostsThatShareARateLimitAreNotSlowedToAStandstill(t *testing.T) {
	for seed := range uint64(3) {
		random, w := rand.New(rand.NewPCG(seed, 7)), newTroubledWeb(t, 16, 0, nil)
		w.site = index(crawl.HopLink, slices.Concat(numbered("http://h0.test/%d", 40), numbered("http://h1.test/%d", 40), numbered("http://h2.test/%d", 40))...)
		served := -time.Second
		w.status = func(url string, at time.Duration) int {
			w.latency = between(random, 2*step, 20*step).Truncate(step)
			if isRobots(url) {
				return 200
			}
			if at < served+time.Second {
				return 429
			}
			served = at
			return 200
		}
		t.Log(w.crawl(15 * time.Minute))
		w.want(121, 0)
	}
}

func TestAnEmbedsHostThatLimitsOurRateFromTheStartIsWaitedForButNotForLong(t *testing.T) {
	for until, failed := range map[time.Duration]int{70 * time.Second: 0, time.Hour: 5} {
		w := newTroubledWeb(t, 1, 0, nil)
		w.site = index(crawl.HopEmbed, numbered("http://images.test/%d", 5)...)
		w.status = func(url string, at time.Duration) int {
			return statusIf(strings.Contains(url, "images.test") && at < until, 429)
		}
		t.Log(w.crawl(150 * time.Second))
		w.want(6-failed, int64(failed))
	}
}

// The hosts that have answered take all that the limit allows for longer than the others' patience.
func TestNoHostIsGivenUpBecauseOthersUsedUpTheirCommonRateLimit(t *testing.T) {
	for seed := range uint64(10) {
		random, w := rand.New(rand.NewPCG(seed, 7)), newTroubledWeb(t, 16, 0, nil)
		var urls []string
		for host := range 8 {
			urls = append(urls, numbered(fmt.Sprintf("http://h%d.test/%%d", host), 10)...)
		}
		w.site = index(crawl.HopLink, urls...)
		served := -time.Second
		w.status = func(url string, at time.Duration) int {
			w.latency = between(random, 2*step, 4*step).Truncate(step)
			if at < served+time.Second {
				return 429
			}
			served = at
			return 200
		}
		t.Log(w.crawl(time.Hour))
		w.want(81, 0)
	}
}

func TestHostsThatShareARateLimitLoseNoPage(t *testing.T) {
	for _, status := range []int{429, 503} {
		for _, seed := range []uint64{0, 1, 2, 22, 47, 54} {
			random, w := rand.New(rand.NewPCG(seed, 7)), newTroubledWeb(t, 16, 0, nil)
			var urls []string
			for host := range 8 {
				urls = append(urls, numbered(fmt.Sprintf("http://h%d.test/%%d", host), 28)...)
			}
			w.site = index(crawl.HopLink, urls...)
			served := -time.Second
			w.status = func(url string, at time.Duration) int {
				w.latency = between(random, 2*step, 20*step).Truncate(step)
				if isRobots(url) {
					return 200
				}
				if at < served+time.Second {
					return status
				}
				served = at
				return 200
			}
			t.Log(status, w.crawl(time.Hour))
			w.want(1+len(urls), 0)
		}
	}
}

// A slow crawl waits twice as long for its next holder.
func TestALongVisitThatGetsItsAnswersMakesNoCrawlSlow(t *testing.T) {
	const latency = 400 * time.Millisecond
	b := newBench(t, func(s *crawl.Spec) {
		ignoringRobots(s)
		s.Politeness.DelayMS, s.Politeness.Connections = 0, 1
	})
	var urls []string
	for i := range 100 {
		urls = append(urls, fmt.Sprint("http://h0.test/page", i))
	}
	b.site = func(task *wire.Task) *wire.Result { return showing(task, task.Url, urls...) }
	v, _, _ := b.p.Lend(b.now)
	for tries := 0; len(v.GetTasks()) < 8; v, _, _ = b.p.Lend(b.now) {
		if tries++; tries > 100 {
			t.Fatal("no visit is long")
		} else if v != nil {
			b.run(v)
		}
		b.advance(10 * time.Millisecond)
	}
	for _, task := range v.Tasks[:len(v.Tasks)-1] {
		b.advance(latency)
		if d := b.p.Demand(b.now); b.p.IsSlow() {
			t.Fatalf("its requests seem to take %.1f s", d.LatencyS)
		}
		result, record := b.fetch(task)
		b.p.Deliver(b.now, result, pack.Run{Records: record}, nil)
	}
	if b.advance(2 * time.Second); b.p.Demand(b.now) == nil || !b.p.IsSlow() {
		t.Error("a request that hangs is not noticed")
	}
}
