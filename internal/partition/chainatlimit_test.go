package partition

import (
	"maps"
	"slices"
	"testing"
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
