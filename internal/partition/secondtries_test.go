package partition

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestASeedThatIsAddedBeforeAndAfterAnObstacleIsLiftedIsSavedOnce(t *testing.T) {
	const failed, well, slow = "http://h1.test/failed", "http://h1.test/well", "http://h0.test/0"
	for name, obstacle := range map[string]func(*crawl.Spec){
		"an exclusion": func(s *crawl.Spec) { s.Scope.Exclude = []string{"failed"} },
		"a limit":      func(s *crawl.Spec) { s.Limits.MaxPagesPerHost = new(int64(1)) },
	} {
		for _, crashes := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				b := newBench(t, func(s *crawl.Spec) { s.Seeds = append(s.Seeds, failed, well) })
				b.wentWrong = map[string]int64{failed: 1}
				outcomes := map[string]wire.Outcome{failed: wire.Outcome_UNREADABLE, slow: wire.Outcome_UNSENT}
				b.site = func(task *wire.Task) *wire.Result { return &wire.Result{Outcome: outcomes[task.Url]} }
				b.stepUntil(func() bool { return b.p.counts.Failed == 1 && b.p.counts.Saved == 1 })
				delete(outcomes, failed)
				b.change(obstacle)
				b.addSeeds(failed)
				b.change(func(*crawl.Spec) {})
				b.stepUntil(func() bool { return b.head.Position.GetFailed() == 2 })
				b.change(func(s *crawl.Spec) { s.Scope.Exclude, s.Limits.MaxPagesPerHost = nil, nil })
				if crashes {
					b.takeOver()
				}
				b.addSeeds(failed)
				b.addSeeds(failed)
				b.change(func(*crawl.Spec) {})
				clear(outcomes)
				b.stepUntil(b.hasEnded)
				if end := b.head.Position; b.archived()[failed] != 1 || end.Discovered != end.Saved+end.Failed {
					t.Errorf("after %s it is saved %d times: %v", name, b.archived()[failed], end)
				}
			})
		}
	}
}

func TestAnIdlePartRemembersThatAnExcludedLinkWasAddedAsASeed(t *testing.T) {
	const sites, slow = 8, "http://slow.test/"
	overSoManySeeds(t, 4, func(t *testing.T, _ uint64, random *rand.Rand) {
		var sections []string
		d := newDividedBench(t, random, 4, func(s *crawl.Spec) {
			s.Seeds, s.Scope.MaxDepth, s.Politeness.Robots = []string{slow}, new(1), crawl.RobotsIgnore
			for n := range sites {
				s.Seeds, sections = append(s.Seeds, fmt.Sprintf("http://d%d.test/", n)), append(sections, fmt.Sprintf("http://d%d.test/section", n))
			}
		})
		isLifted := false
		d.site = func(_ *bench, terms *Terms, task *wire.Task) *wire.Result {
			isSection := strings.HasSuffix(task.Url, "/section")
			switch {
			case !isLifted && (isSection || task.Url == slow):
				return nil // The connection is refused.
			case isSection:
				return search(terms, EntryOf(task), []edge{{task.Url + "/article", crawl.HopLink}})
			case task.Path == "" && task.Url != slow:
				return search(terms, EntryOf(task), []edge{{task.Url + "section", crawl.HopLink}})
			}
			return &wire.Result{Status: 200}
		}
		d.start()
		d.run(func() bool { return d.head.GetPosition().GetSaved() == sites })
		d.spec.Scope.Exclude = []string{"section$"}
		d.change()
		d.run(func() bool { return d.head.Position.Failed == sites })
		d.addSeeds(sections...)
		d.change()
		steps := 0
		d.run(func() bool { steps++; return steps > 300 }) // Half a minute, in which the parts have nothing to do.
		d.spec.Scope.Exclude, isLifted = nil, true
		d.change()
		d.run(nil)
		for _, section := range sections {
			if saved := d.archived(); saved[section] != 1 || saved[section+"/article"] != 1 {
				t.Errorf("%s is saved %d times, and its article %d times", section, saved[section], saved[section+"/article"])
			}
		}
	})
}
