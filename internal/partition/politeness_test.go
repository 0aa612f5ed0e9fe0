package partition

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestACrawlDelayFallsWhenRobotsTxtIsReadAgain(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS = 0 })
	pages, delay := tree(1000, 1), "60"
	b.site = func(task *wire.Task) *wire.Result {
		if task.Robots {
			return &wire.Result{RobotsRules: robots.Parse([]byte("User-agent: *\nCrawl-delay: " + delay)).Encode()}
		}
		return pages(task)
	}
	visitsIn := func(seconds int) (visits int) {
		for range seconds {
			if b.advance(time.Second); b.visit() {
				visits++
			}
		}
		return visits
	}
	if n := visitsIn(300); n < 4 || n > 6 {
		t.Fatalf("%d visits in five minutes, with a Crawl-delay of one", n)
	}
	delay = "2"
	b.advance(robotsLifetime)
	visitsIn(70)
	if n := visitsIn(60); n < 20 || n > 30 {
		t.Errorf("%d visits in a minute, with a Crawl-delay of 2 s", n)
	}
}

func TestARequestThatWasNeverSentEarnsNoRest(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS, s.Politeness.Robots = 3_600_000, crawl.RobotsIgnore })
	b.advance(time.Second)
	v, _, _ := b.p.Lend(b.now)
	if v == nil {
		t.Fatal("no visit")
	}
	b.p.EndVisit(b.now, &wire.VisitEnd{Visit: v.Id, Tried: 1, Failure: &wire.Failure{Kind: wire.Failure_LOCAL, HasResult: true, Unsent: true}})
	b.p.table.Want(b.now, "h0.test", 1, 0)
	if b.advance(time.Second); b.p.table.NextAt(b.now).After(b.now) {
		t.Errorf("the host rests for %v", b.p.table.NextAt(b.now).Sub(b.now))
	}
}

func TestTheGateHearsOfAnEmbedBeforeItsHostIsAsked(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.Robots = crawl.RobotsIgnore })
	b.site = func(*wire.Task) *wire.Result { return linking(crawl.HopEmbed, "http://cdn.test/a.png") }
	if b.advance(time.Second); !b.visit() {
		t.Fatal("no visit")
	}
	if _, err := b.p.Tick(b.now); err != nil {
		t.Fatal(err)
	}
	for _, r := range b.agent.Request(b.now, 1).Tables[0].Reports {
		if r.Host == "cdn.test" && len(r.Embeds) == 1 && !r.Embeds[0].Fetched {
			return
		}
	}
	t.Error("no report has it")
}
