package partition

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

const paper = "http://paper.test"

// paperSite is a newspaper whose article only its sitemap names, and a blog that embeds its picture and then links to it.
func paperSite(task *wire.Task) *wire.Result {
	result := &wire.Result{}
	switch task.Url {
	case "http://blog.test/":
		var links crawl.LinksBuilder
		links.Add([]byte(paper+"/picture"), crawl.HopEmbed)
		links.Add([]byte("http://blog.test/more"), crawl.HopLink)
		result.Links = links.Links()
	case "http://blog.test/more":
		result = linking(crawl.HopLink, paper+"/")
	case "http://other.test/":
		result = linking(crawl.HopEmbed, paper+"/picture")
	case paper + robotsPath:
		if task.Sitemaps {
			result = linking(crawl.HopLink, paper+"/map")
		}
	case paper + "/map":
		result = linking(crawl.HopLink, paper+"/article")
	}
	result.Status = 200
	return result
}

// nextCrawl starts another crawl at the same gate, once the first has ended.
func (b *bench) nextCrawl(configure func(*crawl.Spec)) {
	b.runToEnd()
	for range 100 {
		b.advance(time.Second)
	}
	b.spec, b.head, b.ending = crawl.DefaultSpec(), &wire.Head{Partition: "next", Token: b.head.Token}, nil
	configure(&b.spec)
	b.takeOver()
}

func TestACrawlFindsTheSameWhetherOrNotOthersHaveEmbeddedItsHosts(t *testing.T) {
	for name, c := range map[string]struct {
		seed, userAgent string
		forbidsOthers   bool
		want            string
	}{
		"it is seeded there":             {seed: paper + "/", want: "/article"},
		"a link follows an embed":        {seed: "http://blog.test/", want: "/article"},
		"only its user agent is allowed": {seed: "http://other.test/", userAgent: "library", forbidsOthers: true, want: "/picture"},
	} {
		configure := func(s *crawl.Spec) {
			s.Seeds, s.UserAgent = []string{c.seed}, c.userAgent
		}
		alone := newBench(t, configure)
		alone.site = paperSite
		alone.runToEnd()

		b := newBench(t, func(s *crawl.Spec) { s.Seeds = []string{"http://other.test/"} })
		b.gate.SetHostPolicy(b.now, "paper.test", gate.HostPolicy{Connections: 4, Widen: true})
		b.site = func(task *wire.Task) *wire.Result {
			result := paperSite(task)
			if task.Url == paper+robotsPath && c.forbidsOthers {
				result.RobotsRules = robots.DenyAll().Encode()
			}
			return result
		}
		b.nextCrawl(configure)
		b.site = paperSite
		if b.runToEnd(); !maps.Equal(b.archived(), alone.archived()) || b.archived()[paper+c.want] != 1 {
			t.Errorf("%s: it saved %v, and alone %v", name, b.archived(), alone.archived())
		}
	}
}

func TestOnlyAFailureThatTheCrawlWouldHaveMetCountsAsItsProbe(t *testing.T) {
	for name, c := range map[string]struct {
		origin, robots, userAgent string
		counts                    bool
	}{
		"the same request":     {paper, crawl.RobotsObey, "", true},
		"another port":         {paper + ":81", crawl.RobotsObey, "", false},
		"another user agent":   {paper, crawl.RobotsObey, "library", false},
		"the file is ignored":  {paper, crawl.RobotsIgnore, "", false},
		"it binds links alone": {paper, crawl.RobotsLinks, "", false},
	} {
		b := newBench(t, func(s *crawl.Spec) {
			s.Seeds, s.UserAgent = []string{"http://other.test/"}, c.userAgent
			s.Politeness.Robots = c.robots
		})
		b.site = paperSite
		other := b.agent.Open("another", 1, gate.Policy{Weight: 1, Connections: 1, Delay: time.Second}, func() {})
		other.Want(b.now, "paper.test", 5, 0)
		var turn *gate.Turn
		for turn == nil {
			b.advance(100 * time.Millisecond)
			turn, _ = other.Next(b.now)
		}
		for step := range 60 { // The other's request lasts, so this crawl waits for the host.
			if b.advance(100 * time.Millisecond); !b.visit() && step == 50 {
				other.RobotsFailed(b.now, "paper.test", &wire.RobotsFailure{Origin: c.origin, Failure: &wire.Failure{Error: robotsError, Status: 500}})
				other.End(b.now, turn, b.now)
			}
		}
		if h := b.p.hosts.queue.hosts["paper.test"]; (h != nil && h.trouble.InTrouble()) != c.counts {
			t.Errorf("%s: the failure has counted: %v", name, !c.counts)
		}
	}
}

func TestRobotsCanBindLinksAlone(t *testing.T) {
	for mode, want := range map[string]string{
		crawl.RobotsObey:   "h0.test/0",
		crawl.RobotsLinks:  "cdn.test/x/font h0.test/0 h0.test/x/style",
		crawl.RobotsIgnore: "cdn.test/x/font h0.test/0 h0.test/x/page h0.test/x/style",
	} {
		b := newBench(t, func(s *crawl.Spec) { s.Politeness.Robots = mode })
		b.site = func(task *wire.Task) *wire.Result {
			if task.Robots {
				return &wire.Result{RobotsRules: robots.Parse([]byte("user-agent: *\ndisallow: /x")).Encode()}
			}
			var links crawl.LinksBuilder
			links.Add([]byte("http://h0.test/x/page"), crawl.HopLink)
			links.Add([]byte("http://h0.test/x/style"), crawl.HopEmbed)
			links.Add([]byte("http://cdn.test/x/font"), crawl.HopEmbed)
			return &wire.Result{Links: links.Links()}
		}
		b.runToEnd()
		if got := strings.ReplaceAll(strings.Join(slices.Sorted(maps.Keys(b.archived())), " "), "http://", ""); got != want {
			t.Errorf("%s: it saved %s", mode, got)
		}
	}
}

func TestTheUsualPlaceOfASitemapIsTriedOnlyIfTheUserAsks(t *testing.T) {
	for try, want := range map[bool]int{false: 2, true: 4} {
		b := newBench(t, func(s *crawl.Spec) {
			s.Seeds, s.Scope.TrySitemap = []string{"http://h0.test/a/", "http://h0.test/b/"}, try
			ignoringRobots(s)
		})
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url == "http://h0.test/sitemap.xml" {
				return linking(crawl.HopLink, "http://h0.test/a/orphan")
			}
			return &wire.Result{}
		}
		if b.runToEnd(); len(b.archived()) != want {
			t.Errorf("with try_sitemap %v it saved %v", try, b.archived())
		}
	}
}
