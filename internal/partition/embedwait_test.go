package partition

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

// embedding is a site of 31 pages with 100 images at cdn.test, whose robots.txt is given.
func embedding(hop crawl.Hop, cdnRobots string) func(*wire.Task) *wire.Result {
	return func(task *wire.Task) *wire.Result {
		switch task.Url {
		case "http://cdn.test/robots.txt":
			return &wire.Result{RobotsRules: robots.Parse([]byte("User-agent: *\n" + cdnRobots)).Encode()}
		case "http://h0.test/0":
			return linking(crawl.HopLink, numbered("http://h0.test/%d", 30)...)
		case "http://h0.test/1":
			return linking(hop, numbered("http://cdn.test/%d", 100)...)
		}
		return &wire.Result{}
	}
}

func TestEmbedsAreGivenUpOnlyAfterTheCrawlHasWaitedForThem(t *testing.T) {
	const ownPages, wait = 32 * time.Second, 40 * time.Second
	for name, c := range map[string]struct {
		hop       crawl.Hop
		robots    string
		downAfter time.Duration
		noBound   bool
		givenUp   bool
	}{
		"a longer Crawl-delay":       {hop: crawl.HopEmbed, robots: "Crawl-delay: 60", givenUp: true},
		"a host that serves slowly":  {hop: crawl.HopEmbed, robots: "Crawl-delay: 3"},
		"a host in trouble":          {hop: crawl.HopEmbed, downAfter: 10 * time.Second, givenUp: true},
		"only the crawl's own delay": {hop: crawl.HopEmbed},
		"no bound":                   {hop: crawl.HopEmbed, robots: "Crawl-delay: 3", noBound: true},
		"links, not embeds":          {hop: crawl.HopLink, robots: "Crawl-delay: 3"},
	} {
		for _, crashEvery := range []time.Duration{time.Hour, 17 * time.Second} {
			t.Run(fmt.Sprint(name, ", a crash every ", crashEvery), func(t *testing.T) {
				w := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) {
					if s.Limits.EmbedWaitS = new(int64(wait / time.Second)); c.noBound {
						s.Limits.EmbedWaitS = nil
					}
				})
				w.site = embedding(c.hop, c.robots)
				w.status = func(url string, at time.Duration) int {
					return statusIf(c.downAfter > 0 && at > c.downAfter && strings.Contains(url, "cdn"), reset)
				}
				w.everySecond = func(at time.Duration) {
					if at%crashEvery == 0 {
						w.crash()
					}
				}
				took, got := w.crawl(time.Hour), w.head.Position
				if !c.givenUp {
					w.want(131, 0)
					return
				}
				warned := strings.HasPrefix(w.warnings()[crawl.WarnEmbedsGivenUp], fmt.Sprint(got.Failed, " http://cdn.test/"))
				if took < ownPages+wait || took > ownPages+2*wait || got.Saved < 31 || got.Saved+got.Failed != 131 || !warned {
					t.Errorf("after %v: %v", took, got)
				}
			})
		}
	}
}

func TestEmbedsAreGivenUpAtAHostThatNeverGivesTheCrawlATurn(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) { s.Limits.EmbedWaitS = new(int64(20)) })
	w.site = embedding(crawl.HopEmbed, "")
	w.status = func(string, time.Duration) int { return 200 }
	w.p.table.RetryAfter(w.now, "cdn.test", w.now.Add(10*time.Minute))
	w.crawl(25 * time.Second)
	w.want(31, 100)
}

func TestEmbedsAtASeedsOwnHostAreWaitedFor(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, func(s *crawl.Spec) { s.Scope.Kind, s.Limits.EmbedWaitS = crawl.ScopePage, new(int64(5)) })
	w.site = index(crawl.HopEmbed, numbered("http://h0.test/%d.png", 100)...)
	w.status = func(_ string, at time.Duration) int { return statusIf(time.Second < at && at < time.Minute, 502) }
	w.crawl(time.Hour)
	w.want(101, 0)
}
