package partition

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const largePage = "http://h0.test/large"

// linkingAndEmbedding gives the site a home page that links to a URL, and then to a large page that embeds it.
func (b *bench) linkingAndEmbedding(url string) {
	rest := b.site
	b.site = func(task *wire.Task) *wire.Result {
		switch task.Url {
		case homePage:
			return withStatus(200, linking(crawl.HopLink, url, largePage))
		case largePage:
			result := withStatus(200, linking(crawl.HopEmbed, url))
			result.RecordBytes = 10_000
			return result
		}
		return rest(task)
	}
}

// atALimit runs crawls that reach max_bytes, with a new holder or a lifted limit after each number of visits.
func atALimit(t *testing.T, prepare func(*bench), want ...string) {
	want = slices.Sorted(slices.Values(append(want, homePage, largePage, "http://h0.test/robots.txt")))
	for name, event := range map[string]func(*bench){
		"nothing":      func(*bench) {},
		"a new holder": func(b *bench) { b.takeOver() },
		"no limit":     func(b *bench) { b.change(func(s *crawl.Spec) { s.Limits.MaxBytes = nil }) },
	} {
		for visits := range 20 {
			b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxBytes = new(int64(5000)) })
			prepare(b)
			for i := 0; i < visits && b.ending == nil; i++ {
				b.advance(100 * time.Millisecond)
				b.visit()
				b.commit()
			}
			if b.ending == nil {
				event(b)
				b.runToEnd()
			}
			end, got := b.head.Position, slices.Sorted(maps.Keys(b.records()))
			if !slices.Equal(got, want) || end.Saved != int64(len(want)-1) || end.Discovered != end.Saved {
				t.Errorf("with %s after %d visits, %d are saved of %d: %q", name, visits, end.Saved, end.Discovered, got)
			}
		}
	}
}

func TestAtALimitAnEmbedPassesTheChecksAtWhichItsLinkWasStopped(t *testing.T) {
	for hops := 1; hops <= 3; hops++ {
		atALimit(t, func(b *bench) {
			b.behindChecks(1, hops)
			b.linkingAndEmbedding(articles(1)[0])
		}, articles(1)[0])
	}
}

func TestAtALimitAnEmbedGetsTheTargetAtWhichItsLinkWasStopped(t *testing.T) {
	const chart, file = "http://h0.test/chart", "http://h0.test/file"
	atALimit(t, func(b *bench) {
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url == chart {
				return b.redirecting(task, file)
			}
			return &wire.Result{Status: 200}
		}
		b.linkingAndEmbedding(chart)
	}, chart+" redirects", file)
}

func TestOnlyMaxPagesStopsTheTargetOfARedirect(t *testing.T) {
	for name, limit := range map[string]func(*crawl.Limits){
		"max_bytes":            func(l *crawl.Limits) { l.MaxBytes = new(int64(450)) },
		"max_pages_per_host":   func(l *crawl.Limits) { l.MaxPagesPerHost = new(int64(4)) },
		"max_pages_per_domain": func(l *crawl.Limits) { l.MaxPagesPerDomain = new(int64(4)) },
		"max_bytes_per_host":   func(l *crawl.Limits) { l.MaxBytesPerHost = new(int64(450)) },
	} {
		for seed := range uint64(20) {
			b := newBench(t, func(s *crawl.Spec) { limit(&s.Limits) })
			b.site = func(task *wire.Task) (result *wire.Result) {
				switch result = (&wire.Result{Status: 200}); {
				case task.Robots:
					return result
				case task.Url == homePage:
					result.Links = linking(crawl.HopLink, articles(30)...).Links
				case !strings.HasSuffix(task.Url, "//"):
					result = b.redirecting(task, task.Url+"/", "seen=1")
				}
				result.RecordBytes = 100
				return result
			}
			b.runWithCrashes(seed)
			archived, chains := b.archived(), 0
			for _, url := range articles(30) {
				if n := archived[url+" redirects"]; n != archived[url+"/ redirects"] || n != archived[url+"//"] {
					t.Errorf("%s, seed %d: a part of a chain is saved: %v", name, seed, archived)
				}
				chains += archived[url+"//"]
			}
			if end := b.head.Position; chains == 0 || chains > 4 || end.Discovered != int64(31+2*chains) {
				t.Errorf("%s, seed %d: it has saved %d chains, and ended at %v", name, seed, chains, end)
			}
		}
	}
}

func TestALinkThatALimitHasStoppedIsNotCountedOnceItIsSavedAsAnEmbed(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxBytes = new(int64(150)) })
	site := gallery(map[string]string{"/0": "/picture /a +/1", "/1": "+/2", "/2": "+/picture"})
	b.site = func(task *wire.Task) *wire.Result {
		result := site(task)
		result.RecordBytes = 100
		return result
	}
	if b.runToEnd(); b.archived()["http://h0.test/picture"] != 1 || b.head.Position.Skips[string(crawl.StopBytes)] != 1 {
		t.Errorf("it has saved %v, and ended at %v", b.archived(), b.head.Position)
	}
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnCrawlLimit: 1})
}

func TestASeedThatIsAddedAtALimitIsWarnedOfOrFetchedOnceThatIsLifted(t *testing.T) {
	const added = "http://h0.test/added"
	for _, lifted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxBytes = new(int64(100)) })
			b.site = func(task *wire.Task) *wire.Result {
				if task.Url != homePage {
					return &wire.Result{Status: 200}
				}
				result := withStatus(200, linking(crawl.HopEmbed, numbered("http://h0.test/%d.png", 50)...))
				result.RecordBytes = 100
				return result
			}
			b.stepUntil(func() bool { return b.p.budget.limits.reached != "" })
			b.addSeeds(added)
			b.change(func(*crawl.Spec) {})
			want := map[crawl.WarningCode]int64{crawl.WarnCrawlLimit: 1}
			if lifted {
				b.change(func(s *crawl.Spec) { s.Limits.MaxBytes, want = nil, nil })
			}
			b.stepUntil(b.hasEnded)
			if b.wantWarningCounts(want); (b.archived()[added] == 1) != lifted {
				t.Errorf("it has saved %v", b.archived())
			}
		})
	}
}
