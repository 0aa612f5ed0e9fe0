package partition

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

// gallery serves pages with these references. Those that begin with a plus are embeds.
func gallery(pages map[string]string) func(*wire.Task) *wire.Result {
	return func(task *wire.Task) *wire.Result {
		if task.Robots {
			return &wire.Result{RobotsRules: robots.Parse([]byte("user-agent: *\ndisallow: /x")).Encode()}
		}
		path := strings.TrimPrefix(task.Url, "http://h0.test")
		var links crawl.LinksBuilder
		for _, ref := range strings.Fields(pages[path]) {
			hop := crawl.HopLink
			if ref[0] == '+' {
				ref, hop = ref[1:], crawl.HopEmbed
			}
			links.Add([]byte("http://h0.test"+ref), hop)
		}
		return &wire.Result{Status: 200, Links: links.Links()}
	}
}

func TestALinkThatIsStoppedDoesNotKeepOutAnEmbedOfItsURL(t *testing.T) {
	linksAlone := func(s *crawl.Spec) { s.Politeness.Robots = crawl.RobotsLinks }
	onePage := func(s *crawl.Spec) { s.Limits.MaxPagesPerHost = new(int64(1)) }
	twoPages := func(s *crawl.Spec) { s.Limits.MaxPagesPerHost = new(int64(2)) }
	for name, c := range map[string]struct {
		configure func(*crawl.Spec)
		pages     map[string]string
		want      string
		failed    int64
	}{
		"robots.txt, on one page":       {linksAlone, map[string]string{"/0": "/x1 +/x1"}, "/0 /x1", 0},
		"robots.txt, on a later page":   {linksAlone, map[string]string{"/0": "/x1 /x2 /a", "/a": "/b /x2", "/b": "+/x1"}, "/0 /a /b /x1", 2},
		"robots.txt, on an early page":  {linksAlone, map[string]string{"/0": "+/x1 /a", "/a": "/x1"}, "/0 /a /x1", 0},
		"a limit, while the link waits": {twoPages, map[string]string{"/0": "/a /picture", "/a": "+/picture"}, "/0 /a /picture", 1},
		"a limit, when it is dropped":   {onePage, map[string]string{"/0": "/picture +/1", "/1": "+/2", "/2": "+/picture +/3", "/3": "+/picture"}, "/0 /1 /2 /3 /picture", 1},
		"a limit":                       {onePage, map[string]string{"/0": "/a /picture +/picture"}, "/0 /picture", 1},
	} {
		for seed := range uint64(8) {
			b := newBench(t, c.configure)
			b.site = gallery(c.pages)
			b.runWithCrashes(seed)
			saved, end := b.archived(), b.head.Position
			got := strings.ReplaceAll(strings.Join(slices.Sorted(maps.Keys(saved)), " "), "http://h0.test", "")
			if got != c.want || end.Saved != int64(len(saved)) || end.Failed > c.failed || end.Failed < c.failed && !strings.HasSuffix(name, "waits") || end.Discovered != end.Saved+end.Failed {
				t.Errorf("%s, seed %d: it saved %v, want %s once each; it ended at %v", name, seed, saved, c.want, end)
			}
		}
	}
}

func TestAnEmbedWhoseRedirectWasSavedAsALinkGetsItsTarget(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.Robots = crawl.RobotsLinks })
	site := gallery(map[string]string{"/0": "/photo /a", "/a": "/b", "/b": "+/photo"})
	b.site = func(task *wire.Task) *wire.Result {
		if task.Url == "http://h0.test/photo" {
			return b.redirecting(task, "http://h0.test/x1", "seen=1")
		}
		return site(task)
	}
	if b.runToEnd(); b.archived()["http://h0.test/b"] != 1 || b.archived()["http://h0.test/x1"] != 1 {
		t.Errorf("it saved %v", b.archived())
	}
}

func TestACrawlWarnsOfPagesThatItFetchesWithoutItsHeaders(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Headers = crawl.Headers{"Cookie": "session=1"} })
	b.site = func(*wire.Task) *wire.Result {
		var links crawl.LinksBuilder
		links.Add([]byte("http://h0.test/a"), crawl.HopLink)
		links.Add([]byte("http://www.h0.test/b"), crawl.HopLink)
		links.Add([]byte("http://www.h0.test/picture"), crawl.HopEmbed)
		return &wire.Result{Status: 200, Links: links.Links()}
	}
	b.runToEnd()
	if w := b.p.counts.Warnings; len(w) != 1 || w[0].Code != string(crawl.WarnHeadersNotSent) || w[0].Count != 1 || w[0].Example != "http://www.h0.test/b" {
		t.Errorf("it warns %v", w)
	}
}

func TestASecondEndDoesNotCountTheDepthsLinksAgain(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Scope.MaxDepth = new(0) })
	b.site = func(*wire.Task) *wire.Result {
		var links crawl.LinksBuilder
		links.Add([]byte("http://h0.test/deep"), crawl.HopLink)
		return &wire.Result{Status: 200, TooDeep: links.Links()}
	}
	b.runToEnd()
	b.ending = nil
	b.takeOver() // In format 8, a last commit that did not end the crawl has left its warning.
	b.runToEnd()
	if w := b.head.Position.Warnings; len(w) != 1 || w[0].Count != 1 {
		t.Errorf("it warns %v", w)
	}
}

func TestAnEmbedIsExemptHoweverManyLinksHaveBeenStopped(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.Robots = crawl.RobotsLinks })
	b.site = gallery(map[string]string{"/0": "/x1 /a", "/a": "/b", "/b": "+/x1"})
	b.p.counts.Skips[string(crawl.FailRobots)] = 1 << 30
	if b.runToEnd(); b.archived()["http://h0.test/x1"] != 1 {
		t.Errorf("it saved %v", b.archived())
	}
}

func TestEveryLinkBeyondTheDepthIsCounted(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Seeds, s.Scope.MaxDepth = numbered("http://h0.test/%d", 30), new(0) })
	b.site = func(task *wire.Task) *wire.Result {
		if isRobots(task.Url) {
			return &wire.Result{}
		}
		return &wire.Result{Status: 200, TooDeep: linking(crawl.HopLink, numbered(task.Url+"/%d", 1000)...).Links}
	}
	if b.runToEnd(); len(b.head.Position.Warnings) != 1 || b.head.Position.Warnings[0].Count != 30_000 {
		t.Errorf("it warns %v", b.head.Position.Warnings)
	}
}
