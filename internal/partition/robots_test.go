package partition

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

func ignoringRobots(s *crawl.Spec) { s.Politeness.Robots = crawl.RobotsIgnore }

func TestIgnoringRobotsTakesEffectAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		rules  string
		status int
		at     time.Duration
	}{
		"a long Crawl-delay":       {"crawl-delay: 30", 200, 40 * time.Second},
		"a file that always fails": {"", 500, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTroubledWeb(t, 1, 0, nil)
			w.site = func(task *wire.Task) *wire.Result {
				if task.Robots {
					return &wire.Result{RobotsRules: robots.Parse([]byte("user-agent: *\n" + c.rules)).Encode()}
				}
				return tree(20, 1)(task)
			}
			w.status = func(url string, _ time.Duration) int { return statusIf(isRobots(url), c.status) }
			w.everySecond = func(at time.Duration) {
				if at == c.at {
					w.change(ignoringRobots)
				}
			}
			w.crawl(c.at + 8*time.Second)
			w.want(20, 0)
		})
	}
}

func TestARobotsFileThatIsBeingFetchedIsCalledOffAndForbidsNothingOnceItIsIgnored(t *testing.T) {
	b := newBench(t, func(*crawl.Spec) {})
	b.site = func(*wire.Task) *wire.Result { return &wire.Result{RobotsRules: robots.DenyAll().Encode()} }
	var lookup *wire.Visit
	for lookup == nil {
		b.advance(time.Millisecond)
		lookup, _, _ = b.p.Lend(b.now)
	}
	b.change(ignoringRobots)
	if tick, _ := b.p.Tick(b.now); len(tick.Cut) != 1 {
		t.Errorf("it cuts %v short", tick.Cut)
	}
	b.run(lookup) // The file arrives all the same.
	if b.runToEnd(); b.head.Position.Saved != 1 {
		t.Errorf("it ended at %v", b.head.Position)
	}
}

func TestRobotsThatAreIgnoredDuringASuspensionLeaveNoRest(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.status = func(url string, _ time.Duration) int { return statusIf(isRobots(url), 500) }
	for len(w.log) == 0 || w.log[len(w.log)-1].at < 3*time.Minute || w.elapsed() < w.log[len(w.log)-1].at+2*time.Second {
		w.tick()
	}
	ignoringRobots(&w.spec)
	w.crash()
	w.crawl(w.elapsed() + 10*time.Second)
	w.want(1, 0)
}
