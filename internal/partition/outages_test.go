package partition

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// stepUntil makes local visits and commits. It must run in a bubble, so that a spilled frontier keeps up.
func (b *bench) stepUntil(done func() bool) {
	b.t.Helper()
	for i := 0; !done(); i++ {
		if i == 20_000 || b.ending != nil {
			b.t.Fatalf("the crawl does not get there: %v", b.head.Position)
		}
		time.Sleep(100 * time.Millisecond)
		synctest.Wait()
		b.advance(100 * time.Millisecond)
		b.visit()
		b.commit()
	}
}

func (b *bench) hasEnded() bool { return b.ending != nil }

// overtakeEnd goes on as if a user's change had reached the ledger before the last commit.
func (b *bench) overtakeEnd() {
	b.head.Position, b.ending = b.unconcluded, nil
	b.takeOver()
}

// idle lets time pass without a request.
func (b *bench) idle(d time.Duration) {
	for range d / time.Second {
		b.advance(time.Second)
	}
}

func TestAnOutageOfOursUsesUpNoLimit(t *testing.T) {
	for _, halts := range []bool{true, false} {
		for _, hop := range []crawl.Hop{crawl.HopLink, crawl.HopEmbed} {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, func(s *crawl.Spec) {
					s.Scope.Kind, s.Politeness.DelayMS = crawl.ScopeAny, 1000
					s.Limits.MaxSeconds, s.Limits.EmbedWaitS = new(int64(300)), new(int64(20))
				})
				b.site = index(hop, numbered("http://other.test/%d.png", 60)...)
				b.stepUntil(func() bool { return b.p.counts.Saved > 2 && b.p.budget.embedWait.noHostReady })
				b.halted, b.webDown = halts, !halts
				b.idle(10 * time.Minute)
				b.halted, b.webDown = false, false
				if b.stepUntil(b.hasEnded); len(b.archived()) != 61 || b.ending.Reason != "" {
					t.Errorf("halts %v, hop %c: %v", halts, hop, b.head.Position)
				}
			})
		}
	}
}

func TestAHaltUsesUpNoPatienceWithAHost(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) { s.Limits.HostPatienceS = 60 })
	w.status = func(_ string, at time.Duration) int { return statusIf(at < 630*time.Second, 500) }
	w.everySecond = func(at time.Duration) {
		if w.halted = at == 5*time.Second; w.halted {
			w.idle(10 * time.Minute)
			w.halted = false
		}
	}
	w.crawl(time.Hour)
	w.want(1, 0)
}

func TestLinksThatALimitHasStoppedReturnWhenItIsLifted(t *testing.T) {
	for _, spilled := range []bool{false, true} {
		for _, newHolder := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxSeconds, s.Limits.EmbedWaitS = new(int64(60)), nil })
				if spilled {
					b.p.frontier.KeepScope()
				}
				b.site = func(task *wire.Task) *wire.Result {
					result := index(crawl.HopLink, numbered("http://h0.test/a%d", 100)...)(task)
					if result.Status = 200; len(result.Links) > 0 {
						result.Links = append(result.Links, linking(crawl.HopEmbed, "http://other.test/a.png").Links...)
					} else if strings.HasSuffix(task.Url, ".png") && b.spec.Limits.MaxSeconds != nil {
						result.Outcome = wire.Outcome_UNSENT
					}
					return result
				}
				b.stepUntil(func() bool { return b.p.counts.Saved > 0 })
				b.idle(time.Minute)
				b.stepUntil(func() bool { return b.p.frontier.CountPutOff() == 100 })
				if b.spec.Limits.MaxSeconds = nil; newHolder {
					b.takeOver()
				} else {
					b.change(func(*crawl.Spec) {})
				}
				b.stepUntil(b.hasEnded)
				if got := b.head.Position; len(b.archived()) != 102 || got.Discovered != 102 || b.ending.Reason != "" || len(got.Warnings) > 0 {
					t.Errorf("spilled %v, new holder %v: %v", spilled, newHolder, b.ending)
				}
			})
		}
	}
}

func TestAHostIsProbedWithOtherSeedsWhileThousandsAreInTrouble(t *testing.T) {
	for _, seeds := range [][]string{{"http://h0.test/bad", "http://h0.test/good"}, {"h0.test/good"}} {
		w := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) {
			s.Seeds, s.Politeness.Robots, s.Limits.MaxSlots = seeds, crawl.RobotsIgnore, new(1) // So a visit takes one URL.
		})
		w.p.hosts.queue.tasks += maxSkipped
		w.status = func(url string, _ time.Duration) int { return statusIf(url != "http://h0.test/good", dropped) }
		for w.elapsed() < 30*time.Second && w.ending == nil {
			w.tick()
		}
		if w.archived()["http://h0.test/good"] != 1 {
			t.Errorf("with the seeds %v it has asked for %v", seeds, w.log)
		}
	}
}

func TestOnlyAnIdleWaitForARendererCountsAsOne(t *testing.T) {
	for _, halts := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, func(s *crawl.Spec) { s.Render, s.Limits.EmbedWaitS = crawl.RenderAll, new(int64(20)) })
			b.site = func(task *wire.Task) *wire.Result {
				if task.Url != "http://h0.test/0" {
					return &wire.Result{}
				}
				return &wire.Result{Status: 200, Scripts: 1, Links: linking(crawl.HopLink, "http://h0.test/1").Links}
			}
			b.renderer = func(*wire.RenderJob) *wire.RenderReply { return nil }
			b.stepUntil(func() bool { return b.p.counts.Saved > 0 && b.p.frontier.Stats().Exhausted == halts })
			b.halted = halts
			b.idle(time.Minute)
			b.halted = false
			b.stepUntil(func() bool { return b.p.counts.Saved == 2 })
			if b.idle(5 * time.Second); b.p.intake.renders.Len() != 1 {
				t.Errorf("halts %v: the page is given up", halts)
			}
			b.stepUntil(b.hasEnded)
		})
	}
}

func TestARefusedAddressCostsNoPageOfASiteThatHasAnswered(t *testing.T) {
	for lasts, saved := range map[time.Duration]int{30 * time.Second: 40, time.Hour: 10} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS, s.Limits.HostPatienceS = 1000, 120 })
			b.site = index(crawl.HopLink, numbered("http://h0.test/page%d", 39)...)
			b.stepUntil(func() bool { return b.p.counts.Saved >= 10 })
			saved := max(saved, int(b.p.counts.Saved))
			for until := b.now.Add(lasts); b.now.Before(until) && !b.hasEnded(); b.commit() {
				b.advance(100 * time.Millisecond)
				if v, _, _ := b.p.Lend(b.now); v != nil {
					b.p.Deliver(b.now, &wire.Result{Task: v.Tasks[0].Id, Outcome: wire.Outcome_REFUSED}, pack.Run{}, nil)
					b.p.EndVisit(b.now, &wire.VisitEnd{Visit: v.Id, Tried: 1, Failure: &wire.Failure{Kind: wire.Failure_LOCAL, HasResult: true}})
				}
			}
			if b.stepUntil(b.hasEnded); len(b.archived()) != saved || int(b.head.Position.Failed) != 40-saved {
				t.Errorf("refused for %v: %v", lasts, b.head.Position)
			}
		})
	}
}

func TestAPausedMachineUsesUpNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS, s.Limits.MaxSeconds = 1000, new(int64(300)) })
		b.site = index(crawl.HopLink, numbered("http://h0.test/a%d", 60)...)
		b.stepUntil(func() bool { return b.p.counts.Saved > 2 })
		b.stalled = 10 * time.Minute
		b.advance(b.stalled)
		if b.stepUntil(b.hasEnded); len(b.archived()) != 61 || b.ending.Reason != "" {
			t.Errorf("it ended at %v", b.head.Position)
		}
	})
}

// The limit is reached and lifted at random times, in a site whose pages link to and embed the same URLs.
func TestALimitThatComesAndGoesChangesNothingOfTheArchive(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random, pages := rand.New(rand.NewPCG(seed, 604)), map[string]string{}
			for i := range 30 {
				pages[fmt.Sprint("/", i)] = fmt.Sprintf("/%d /p%d /p%d +/p%d +/p%d", (i+1)%30, i, random.IntN(30), random.IntN(30), random.IntN(30))
			}
			b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS, s.Scope.MaxDepth = 200, nil })
			if b.site = gallery(pages); seed%2 == 0 {
				b.p.frontier.KeepScope() // That has it spill.
			}
			for range 8 {
				steps := random.IntN(30)
				b.change(func(s *crawl.Spec) {
					s.Limits.MaxSeconds = map[bool]*int64{true: new(int64(1))}[s.Limits.MaxSeconds == nil]
				})
				b.stepUntil(func() bool { steps--; return steps < 0 || b.hasEnded() })
				if b.hasEnded() {
					b.overtakeEnd()
				} else if random.IntN(4) == 0 {
					b.takeOver()
				}
			}
			b.stepUntil(b.hasEnded)
			saved, end := b.archived(), b.head.Position
			if len(saved) != 60 || end.Saved != 60 || end.Discovered != 60 || b.ending.Reason != "" || len(end.Warnings) > 0 {
				t.Errorf("seed %d: it saved %v, and ended at %v", seed, saved, b.ending)
			}
		})
	}
}

func TestAWarningOfDepthGoesIfTheDepthIsRaisedAtTheLastMoment(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Scope.MaxDepth = new(0) })
	b.site = func(task *wire.Task) *wire.Result {
		result := index(crawl.HopLink, "http://h0.test/deep")(task)
		if result.Status = 200; b.spec.Scope.MaxDepth != nil {
			result.Links, result.TooDeep = nil, result.Links
		}
		return result
	}
	b.runToEnd()
	b.spec.Scope.MaxDepth = nil
	b.overtakeEnd()
	if b.runToEnd(); len(b.archived()) != 2 || len(b.head.Position.Warnings) > 0 {
		t.Errorf("it ended at %v", b.head.Position)
	}
}

func TestAQueueReturnsAtOnceWhenItsLimitIsLifted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const links = 3000
		b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxSeconds, s.Limits.EmbedWaitS = new(int64(60)), nil })
		b.site = index(crawl.HopLink, numbered("http://h0.test/a%d", links)...)
		b.stepUntil(func() bool { return b.p.counts.Saved > 0 })
		for b.p.frontier.Stats().Pending > 0 {
			b.advance(time.Minute)
		}
		b.change(func(s *crawl.Spec) { s.Limits.MaxSeconds = nil })
		for b.woken.Swap(false) { // as a holder does, which sleeps unless it is woken
			b.advance(time.Millisecond)
		}
		if left := b.p.frontier.CountPutOff(); left > 0 {
			t.Errorf("%d of %d links have yet to return", left, links)
		}
	})
}

func TestARetrySparesWhatWereEmbeds(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) {
		s.Seeds, s.Politeness.Robots, s.Limits.MaxPagesPerHost = numbered("http://h0.test/x%d", 6), crawl.RobotsLinks, new(int64(2))
		s.Retry = crawl.Retry{Of: []string{"old"}, Seeds: []string{"http://h0.test/0"}, Guests: 5, Links: 1, Scoped: 6}
	})
	b.site = gallery(nil)
	if b.runToEnd(); len(b.archived()) != 5 || b.head.Position.Failed != 1 {
		t.Errorf("it saved %v", b.archived())
	}
}

func TestASeedThatIsAddedTwiceIsFetchedAgainOnce(t *testing.T) {
	const failed, excluded = "http://h1.test/failed", "http://h1.test/excluded"
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(s *crawl.Spec) {
			s.Seeds, s.Scope.Exclude = append(s.Seeds, failed, excluded), []string{"excluded"}
		})
		b.wentWrong = map[string]int64{failed: 1}
		outcomes := map[string]wire.Outcome{failed: wire.Outcome_UNREADABLE, "http://h0.test/0": wire.Outcome_UNSENT}
		b.site = func(task *wire.Task) *wire.Result { return &wire.Result{Outcome: outcomes[task.Url]} }
		b.stepUntil(func() bool { return b.p.counts.Failed == 2 })
		b.addSeeds(failed, excluded)
		b.addSeeds(failed, excluded)
		b.change(func(s *crawl.Spec) { s.Scope.Exclude = nil })
		clear(outcomes)
		if b.stepUntil(b.hasEnded); b.archived()[failed] != 1 || b.archived()[excluded] != 1 {
			t.Errorf("it has saved %v", b.archived())
		}
	})
}

func TestAHeldRedirectWaitsOutAnOutageOfOurs(t *testing.T) {
	const check = "http://h0.test/check?"
	for _, halts := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS = 1000 })
			b.site = func(task *wire.Task) *wire.Result {
				switch page, isCheck := strings.CutPrefix(task.Url, check); {
				case task.Url == homePage:
					return linking(crawl.HopLink, articles(3)...)
				case isCheck:
					return b.redirecting(task, page, "seen=1; Path=/")
				case !task.Robots && cookieOf(task, "seen") == "":
					return b.redirecting(task, check+task.Url)
				}
				return &wire.Result{Status: 200}
			}
			b.stepUntil(func() bool { return len(b.p.chains.redirects.held) > 0 })
			b.halted, b.webDown = halts, !halts
			b.idle(2 * maxRedirectWait)
			b.halted, b.webDown = false, false
			b.stepUntil(b.hasEnded)
			for _, url := range articles(3) {
				if b.archived()[url] != 1 {
					t.Errorf("halts %v: %s is not among %v", halts, url, b.archived())
				}
			}
		})
	}
}
