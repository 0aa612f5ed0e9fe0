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
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

// The window of a mixedSeeds has places for about a hundred hosts.
const slowHosts, goodHosts = 600, 600

func isSlow(url string) bool { return strings.Contains(url, "//slow") }

// mixedSeeds is a list of seeds, of which half are at hosts named slow. Each has two pages.
func mixedSeeds(t *testing.T) *sleeper {
	seeds := slices.Concat(numbered("http://slow%d.test/", slowHosts), numbered("http://good%d.test/", goodHosts))
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
	w := &sleeper{troubledWeb: newTroubledWeb(t, 1, 200, func(s *crawl.Spec) { s.Seeds, s.Scope.SkipTraps = seeds, false })}
	w.setMemory(1 << 20)
	w.crash()
	w.site = func(task *wire.Task) *wire.Result {
		if strings.HasSuffix(task.Url, "/") {
			return linking(crawl.HopLink, task.Url+"more")
		}
		return &wire.Result{}
	}
	w.status = func(string, time.Duration) int { return 200 }
	return w
}

// runUntil also returns the most hosts that were in memory.
func (s *sleeper) runUntil(limit time.Duration) (most int) {
	for s.ending == nil && s.elapsed() < limit {
		s.tick()
		time.Sleep(step) // for the frontier's background work
		most = max(most, s.p.hosts.queue.inPhase[working]+s.p.hosts.queue.inPhase[resting]+s.p.hosts.queue.inPhase[overdue])
	}
	return most
}

func (s *sleeper) saved(matches func(url string) bool) (n int) {
	for url := range s.archived() {
		if matches(url) {
			n++
		}
	}
	return n
}

func failing(status int, until time.Duration, where func(url string) bool) func(*sleeper) {
	return func(w *sleeper) {
		w.status = func(url string, at time.Duration) int {
			return statusIf(isSlow(url) && where(url) && at < until, status)
		}
	}
}

func anywhere(string) bool { return true }

func TestHostsThatCannotBeFetchedKeepOutNoneThatCanAndLoseNoPage(t *testing.T) {
	const goodWithin, outage = 90 * time.Second, 100 * time.Second
	for name, arrange := range map[string]func(*sleeper){
		"503":              failing(503, outage, anywhere),
		"500 at pages":     failing(500, outage, func(url string) bool { return !isRobots(url) }),
		"502 further down": failing(502, outage, func(url string) bool { return strings.HasSuffix(url, "more") }),
		"time-outs":        failing(timeOut, outage, anywhere),
		"429":              failing(429, outage, anywhere),
		"Retry-After": func(w *sleeper) {
			failing(429, outage, anywhere)(w)
			w.retryAfter = 2 * time.Minute
		},
		"Crawl-delay": func(w *sleeper) {
			site, rules := w.site, robots.Parse([]byte("User-agent: *\nCrawl-delay: 60\n")).Encode()
			w.site = func(task *wire.Task) *wire.Result {
				if task.Robots && isSlow(task.Url) {
					return &wire.Result{RobotsRules: rules}
				}
				return site(task)
			}
		},
		"a crowded address": func(w *sleeper) {
			w.gate.MaxWidth = 8
			w.latencyOf = func(url string) time.Duration { return time.Duration(1+100*statusIf(!isSlow(url), 0)/200) * step }
			w.addressOf = func(url string) string {
				if isSlow(url) {
					return "192.0.2.1"
				}
				return weburl.Host(url)
			}
		},
	} {
		for _, crashEvery := range []time.Duration{time.Hour, 70 * time.Second} {
			t.Run(name+"/"+crashEvery.String(), func(t *testing.T) {
				if crashEvery == time.Hour || name != "503" && name != "Crawl-delay" {
					long.Only(t)
				}
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					w := mixedSeeds(t)
					arrange(w)
					w.everySecond = func(at time.Duration) {
						if at%crashEvery == 0 && at > goodWithin {
							w.crash()
						}
					}
					most := w.runUntil(goodWithin)
					if n := w.saved(func(url string) bool { return !isSlow(url) }); n != 2*goodHosts || most > slowHosts/2 {
						t.Errorf("%d good pages are saved after %v, with up to %d hosts in memory", n, goodWithin, most)
					}
					w.runUntil(20 * time.Minute)
					w.want(2*(slowHosts+goodHosts), 0)
					good := w.requests(func(r loggedRequest) bool { return !isSlow(r.url) })
					t.Logf("%d hosts at most, %d requests, the good until %v, the end after %v", most, len(w.log), good[len(good)-1].at, w.elapsed())
				})
			})
		}
	}
}

func TestPostponedHostsAreGivenUpWhenTheirPatienceIsOverAndNoSooner(t *testing.T) {
	const patience = 3 * time.Minute
	for _, crashEvery := range []time.Duration{time.Hour, 70 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			w := mixedSeeds(t)
			failing(503, time.Hour, anywhere)(w)
			w.everySecond = func(at time.Duration) {
				if at == time.Minute {
					w.change(func(s *crawl.Spec) { s.Limits.HostPatienceS = int64(patience.Seconds()) })
				} else if at%crashEvery == 0 {
					w.crash()
				}
			}
			if w.runUntil(patience); w.head.Position.Failed > 0 {
				t.Errorf("%d URLs have failed after %v", w.head.Position.Failed, w.elapsed())
			}
			w.runUntil(4 * patience)
			w.want(2*goodHosts, slowHosts)
			if n := len(w.requests(func(r loggedRequest) bool { return isSlow(r.url) })); n > 20*slowHosts {
				t.Errorf("the hosts in trouble had %d requests each", n/slowHosts)
			}
			t.Log(w.elapsed(), len(w.log))
		})
	}
}

func TestProbesOfHostsThatHangLeaveMostSlotsToThoseThatAreWell(t *testing.T) {
	const hanging, good, pages = 300, 100, 200
	synctest.Test(t, func(t *testing.T) {
		w := &sleeper{slots: 64, troubledWeb: newTroubledWeb(t, 1, 0, func(s *crawl.Spec) {
			s.Seeds, s.Scope.SkipTraps = slices.Concat(numbered("http://slow%d.test/", hanging), numbered("http://h%d.test/0", good)), false
		})}
		w.latency = time.Second
		w.site = func(task *wire.Task) *wire.Result {
			if strings.HasSuffix(task.Url, "/0") {
				return linking(crawl.HopLink, numbered(weburl.Origin(task.Url)+"/%d", pages-1)...)
			}
			return &wire.Result{}
		}
		failing(hang, time.Hour, anywhere)(w)
		w.runUntil(time.Hour)
		w.want(good*pages, hanging)
		served := w.requests(func(r loggedRequest) bool { return r.status == 200 })
		// Each host must be asked once before anything is known of it.
		ideal := (good*pages*time.Second + hanging*time.Minute) / time.Duration(w.slots)
		if took := served[len(served)-1].at; took > ideal*5/4 {
			t.Errorf("the good pages took %v, and %v would do", took, ideal)
		}
		t.Log(served[len(served)-1].at, ideal, w.elapsed())
	})
}

// The sweep takes minutes to go round these hosts, whose pages never end.
func TestEmbedsDoNotWaitForTheWindowToComeRound(t *testing.T) {
	long.Only(t)
	const hosts, within = 3000, time.Minute
	synctest.Test(t, func(t *testing.T) {
		w := &sleeper{slots: 16, troubledWeb: newTroubledWeb(t, 1, 100, func(s *crawl.Spec) {
			s.Seeds, s.Scope.SkipTraps = numbered("http://h%d.test/0", hosts), false
		})}
		w.setMemory(2 << 20)
		w.crash()
		w.latency, w.status = 200*time.Millisecond, func(string, time.Duration) int { return 200 }
		due := map[string]time.Duration{}
		w.site = func(task *wire.Task) *wire.Result {
			var host, n int
			result := endless(task)
			if _, err := fmt.Sscanf(task.Url, "http://h%d.test/%d", &host, &n); err == nil {
				own, shared := fmt.Sprintf("http://h%d.test/image%d", host, n), fmt.Sprintf("http://cdn%d.test/%d-%d", host%20, host, n)
				result.Links = append(result.Links, linking(crawl.HopEmbed, shared).Links...)
				due[own], due[shared] = w.elapsed()+within, w.elapsed()+within
			}
			return result
		}
		w.runUntil(4 * time.Minute)
		all, late := len(due), 0
		for _, r := range w.log {
			if r.at <= due[r.url] {
				delete(due, r.url)
			}
		}
		for _, at := range due {
			if at < w.elapsed() {
				late++
			}
		}
		if t.Log(all, late); all < 4000 || late > all/20 {
			t.Errorf("%d of %d embeds waited for over %v", late, all, within)
		}
	})
}
