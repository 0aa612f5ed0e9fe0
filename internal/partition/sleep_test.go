package partition

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// A sleeper runs a crawl as a real holder does: it calls the partition only when it is woken, or at the time that
// Tick or Lend has named. It must be in a synctest bubble.
type sleeper struct {
	*troubledWeb
	until time.Time
	slots int // unless zero, the most visits at once
}

func (s *sleeper) tick() {
	s.now = s.now.Add(step)
	s.agent.Tick(s.now)
	s.gate.Tick(s.now)
	s.agent.Deliver(s.now, s.gate.Handle(s.now, s.agent.Request(s.now, 1)))
	s.running = slices.DeleteFunc(s.running, s.proceed)
	if synctest.Wait(); s.woken.Swap(false) || !s.until.IsZero() && !s.until.After(s.now) {
		result, err := s.p.Tick(s.now)
		if err != nil {
			s.t.Fatal(err)
		}
		s.recall(result.Recalled)
		for {
			if s.slots > 0 && len(s.running) == s.slots {
				s.until = wait.Earliest(result.Next, s.p.NextVisitAt(s.now))
				break
			}
			v, _, next := s.p.Lend(s.now)
			if v == nil {
				s.until = wait.Earliest(result.Next, next)
				break
			}
			s.running = append(s.running, &runningVisit{Visit: v})
		}
	}
	if s.elapsed()%time.Second == 0 {
		if s.commit(); s.ending == nil {
			s.everySecond(s.elapsed())
		}
	}
}

func (s *sleeper) recall(ids []int64) {
	for _, v := range s.running {
		if slices.Contains(ids, v.Id) {
			v.Tasks = v.Tasks[:v.tried+1]
		}
	}
}

// ends reports whether the crawl ends within the limit.
func (s *sleeper) ends(limit time.Duration) bool {
	for s.ending == nil && s.elapsed() < limit {
		s.tick()
	}
	return s.ending != nil
}

func TestBadPagesAmongGoodOnesAreQuickOnAnyNumberOfConnections(t *testing.T) {
	urls := numbered("http://h0.test/%d", 12)
	for _, c := range []struct {
		bad    []int
		status int
		within time.Duration
	}{
		{[]int{5}, 500, 15 * time.Second},
		{[]int{5}, 503, 15 * time.Second},
		{[]int{11}, reset, 15 * time.Second},
		{[]int{3, 7}, 500, 45 * time.Second},
		{[]int{10, 11}, 500, 45 * time.Second},
		{[]int{9, 10, 11}, reset, 45 * time.Second},
	} {
		for _, connections := range []int{1, 4, 16} {
			t.Run(fmt.Sprint(c.bad, " ", c.status, ", connections ", connections), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					w := &sleeper{troubledWeb: newTroubledWeb(t, connections, 0, nil)}
					w.site = index(crawl.HopLink, urls...)
					w.status = func(url string, _ time.Duration) int {
						return statusIf(slices.Contains(c.bad, slices.Index(urls, url)+1), c.status)
					}
					if !w.ends(c.within) {
						t.Fatalf("it has not ended after %v", w.log)
					}
					if c.status == reset {
						w.want(13-len(c.bad), int64(len(c.bad)))
					} else {
						w.want(13-len(c.bad), 0)
					}
					if asked := w.requests(func(r loggedRequest) bool { return r.status != 200 }); len(c.bad) == 1 && len(asked) != trouble.MinTries {
						t.Errorf("tries: %v", asked)
					}
				})
			})
		}
	}
}

func TestTheLastPageDoesNotWaitLongForASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &sleeper{troubledWeb: newTroubledWeb(t, 2, 0, nil)}
		w.site = index(crawl.HopLink, "http://h0.test/slow", "http://h0.test/last")
		w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, "slow"), hang) }
		if w.ends(maxKeptBack + 2*time.Second); w.archived()["http://h0.test/last"] != 1 {
			t.Errorf("requests: %v", w.log)
		}
	})
}

func TestACrawlThatWaitsOutARefusalSaysThatItWaitsForTheHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &sleeper{troubledWeb: newTroubledWeb(t, 1, 1000, nil)}
		w.site = index(crawl.HopLink, numbered("http://h0.test/%d", 60)...)
		w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, "/2"), 429) }
		w.everySecond = func(at time.Duration) {
			limit, idle := crawl.Bottleneck(w.p.Demand(w.now).Limit), at-w.log[len(w.log)-1].at
			if idle > 2*time.Second && limit != crawl.ByHost {
				t.Fatalf("after %v without a request, its limit is %s", idle, limit)
			}
			if at > 10*time.Second && at < 50*time.Second && limit != crawl.ByPoliteness {
				t.Fatalf("at %v, with pages left, its limit is %s", at, limit)
			}
		}
		w.ends(3 * time.Minute)
	})
}

func TestLoweringThePatienceEndsTheWaitWhoeverHoldsTheCrawl(t *testing.T) {
	const loweredAt = 200 * time.Second
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 2))
				w := &sleeper{troubledWeb: newTroubledWeb(t, oneOf(random, 1, 2, 16), oneOf[int64](random, 0, 300), nil)}
				pages := oneOf(random, 3, 6, 12)
				w.site = tree(pages, oneOf(random, 1, 2))
				status, last := oneOf(random, 500, 503, 429, reset), fmt.Sprint("/", pages-1)
				w.status = func(url string, _ time.Duration) int { return statusIf(strings.HasSuffix(url, last), status) }
				crashAt := loweredAt + oneOf(random, -time.Second, 0, time.Second, time.Hour)
				w.everySecond = func(at time.Duration) {
					if at == loweredAt {
						w.spec.Limits.HostPatienceS = 5
						if err := w.p.Update(w.now, w.assignment()); err != nil {
							t.Fatal(err)
						}
					}
					if at == crashAt || at == 3*time.Second {
						w.crash()
					}
				}
				if got := w.ends(loweredAt + 20*time.Second); !got || len(w.archived()) != pages-1 {
					t.Errorf("%v after %v", w.head.Position, w.log)
				}
			})
		})
	}
}

// It is down for five seconds of every eight, which is in step with a retry every four.
func TestASiteThatFlapsWithItsRobotsFileLosesNoPage(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				random, connections, delayMS := rand.New(rand.NewPCG(seed, 1)), 1, int64(1000)
				if seed%2 == 0 {
					connections, delayMS = 3, 0
				}
				w := &sleeper{troubledWeb: newTroubledWeb(t, connections, delayMS, nil)}
				links, slowest := oneOf(random, 2, 14), oneOf(random, 3*step, 20*step, 60*step)
				w.site = index(crawl.HopLink, numbered("http://h0.test/%d", links)...)
				first := links/2 + 1
				w.status = func(_ string, at time.Duration) int {
					w.latency = between(random, step, slowest).Truncate(step)
					if len(w.log) <= first {
						return statusIf(len(w.log) == first, 502)
					}
					since := at - w.log[first].at
					return statusIf(since < 50*time.Second && since%(8*time.Second) < 5*time.Second, 502)
				}
				w.ends(10 * time.Minute)
				w.want(1+links, 0)
			})
		})
	}
}

func TestBadPagesGetThreeTriesAlthoughTheirHostsPatienceEndsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &sleeper{troubledWeb: newTroubledWeb(t, 1, 300, func(s *crawl.Spec) { s.Limits.HostPatienceS = 2 })}
		w.site = index(crawl.HopLink, numbered("http://h0.test/%d", 100)...)
		w.refusesHead = true
		asked := map[string]int{}
		w.status = func(url string, _ time.Duration) int {
			if !strings.HasSuffix(url, "0") || strings.HasSuffix(url, "/0") {
				return 200
			}
			asked[url]++
			return 500
		}
		w.ends(2 * time.Minute)
		w.want(91, 10)
		for url, times := range asked {
			if times < trouble.MinTries {
				t.Errorf("%s was given up after %d tries", url, times)
			}
		}
	})
}
