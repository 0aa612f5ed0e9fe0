package partition

import (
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

func TestRecordsOfFailuresWaitForMemoryWhileNothingIsCommitted(t *testing.T) {
	const urls, room = 2000, 100 << 10
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS = 0 })
	var charged int64
	b.p.cfg.ChargeRecords = func(bytes int64) { charged += bytes }
	b.p.cfg.HasMemory = func() bool { return charged < room }
	b.site = func(task *wire.Task) *wire.Result {
		if task.Robots {
			return &wire.Result{RobotsRules: robots.Parse([]byte("user-agent: *\ndisallow: /private")).Encode()}
		}
		return linking(crawl.HopLink, numbered("http://h0.test/private%d", urls)...)
	}
	for range 100 {
		b.advance(100 * time.Millisecond)
		b.visit()
	}
	if held := b.p.commitLog.changes.bytes; held > room+4<<10 || charged < room {
		t.Fatalf("it holds %d bytes, and has been charged %d", held, charged)
	}
	for steps := 0; b.ending == nil && steps < 1000; steps++ {
		b.commit()
		charged = 0
		b.advance(100 * time.Millisecond)
		b.visit()
	}
	if b.head.Position.Failed != urls {
		t.Errorf("it ended at %v", b.head.Position)
	}
}

func TestLongURLsThatAreRefusedDoNotFillTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const poolBytes = 1 << 20
		w := newTroubledWeb(t, 1, 0, nil)
		w.setMemory(poolBytes)
		w.crash()
		w.site = index(crawl.HopLink, numbered("http://h0.test/%d?"+strings.Repeat("x", 2000), 5000)...)
		w.status = func(url string, _ time.Duration) int { return statusIf(strings.Contains(url, "5?"), 429) }
		for w.elapsed() < 10*time.Minute {
			w.tick()
			time.Sleep(step) // for the frontier's background work
		}
		if inHand := w.p.hosts.queue.tasks * 2000; inHand > poolBytes/2 || len(w.log) < 12 {
			t.Errorf("after %d requests it has %d bytes of URLs in hand", len(w.log), inHand)
		}
	})
}

func TestAPageThatNoDiskHoldsIsAskedForEverMoreRarelyUntilThereIsRoom(t *testing.T) {
	for _, roomAt := range []time.Duration{5 * time.Minute, time.Hour} {
		b := newBench(t, func(s *crawl.Spec) { s.Limits.HostPatienceS = 600 })
		began, asked := b.now, 0
		b.site = func(task *wire.Task) *wire.Result {
			if task.Robots || b.now.Sub(began) > roomAt {
				return &wire.Result{}
			}
			asked++
			return &wire.Result{Outcome: wire.Outcome_UNRECORDED}
		}
		for second := 1; b.ending == nil && second < 4000; second++ {
			b.advance(time.Second)
			b.visit()
			if b.commit(); second%30 == 0 && b.ending == nil {
				b.takeOver()
			}
		}
		if got := b.head.Position; b.ending == nil || asked > 7+int(roomAt/(5*time.Minute)) || got.Saved != 1 {
			t.Errorf("with room after %v, it was asked for %d times: %v", roomAt, asked, got)
		}
	}
}

// Each parked host's robots.txt redirects to the same host, which answers once a second.
func TestHostsThatWaitForARedirectedRobotsFileStopNoOthersAndLoseNothing(t *testing.T) {
	long.AndWithRace(t)
	const parked, good = 1000, 100
	for _, crashEvery := range []time.Duration{time.Hour, 200 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			w := newTroubledWeb(t, 1, 1000, nil)
			w.setMemory(1 << 20)
			w.crash()
			seed := index(crawl.HopLink, slices.Concat(numbered("http://parked%d.test/", parked), numbered("http://good%d.test/", good))...)
			w.site = func(task *wire.Task) *wire.Result {
				switch {
				case task.Robots && strings.Contains(task.Url, "//parked"):
					return &wire.Result{RobotsRedirect: "http://parking.test/" + weburl.Host(task.Url) + robotsPath}
				case task.Url == "http://good1.test/": // These come while their hosts are postponed.
					return linking(crawl.HopLink, numbered("http://parked%d.test/more", parked)...)
				}
				return seed(task)
			}
			w.status = func(string, time.Duration) int { return 200 }
			w.everySecond = func(at time.Duration) {
				if at%crashEvery == 0 {
					w.crash()
				}
			}
			for w.ending == nil && w.elapsed() < 30*time.Minute {
				w.tick()
				time.Sleep(step) // for the frontier's background work
			}
			w.want(1+good+2*parked, 0)
			early := w.requests(func(r loggedRequest) bool {
				return strings.Contains(r.url, "good") && !isRobots(r.url) && r.at < time.Minute
			})
			if t.Log(w.elapsed(), len(w.log)); len(early) < good {
				t.Errorf("%d good pages were fetched in the first minute", len(early))
			}
		})
	}
}

func TestHostsThatWerePutBackReturnAsFastAsTheyCanBeServed(t *testing.T) {
	const parked = 1000
	for name, c := range map[string]struct {
		delayMS  int64
		ignoreAt time.Duration
	}{"the host of their robots.txt is quick": {}, "robots.txt comes to be ignored": {1000, 15 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := &sleeper{troubledWeb: newTroubledWeb(t, 8, c.delayMS, nil)}
				w.setMemory(1 << 20)
				w.crash()
				seed := index(crawl.HopLink, numbered("http://parked%d.test/", parked)...)
				w.site = func(task *wire.Task) *wire.Result {
					if task.Robots && strings.Contains(task.Url, "//parked") {
						return &wire.Result{RobotsRedirect: "http://parking.test/" + weburl.Host(task.Url) + robotsPath}
					}
					return seed(task)
				}
				w.status = func(string, time.Duration) int { return 200 }
				w.everySecond = func(at time.Duration) {
					if at == c.ignoreAt {
						w.change(ignoringRobots)
					}
				}
				for w.ending == nil && w.elapsed() < 30*time.Second {
					w.tick()
					time.Sleep(step) // for the frontier's background work
				}
				t.Log(w.elapsed())
				w.want(1+parked, 0)
			})
		})
	}
}
