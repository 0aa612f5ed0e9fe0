package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestATrackWhoseSegmentsAreMissingIsOnlySampled(t *testing.T) {
	const segments = 3 * maxMissingSegments
	b := newBench(t, func(s *crawl.Spec) {
		ignoringRobots(s)
		s.Seeds = []string{"http://h0.test/film.mpd"}
	})
	var urls []string
	for n := range segments {
		urls = append(urls, fmt.Sprintf("http://h0.test/v1-%d.m4s", n), fmt.Sprintf("http://h0.test/v2-%d.m4s", n))
	}
	var missing, served int
	b.site = func(task *wire.Task) *wire.Result {
		if strings.Contains(task.Url, "v1-") {
			missing++
			return &wire.Result{Status: 404}
		} else if strings.Contains(task.Url, "v2-") {
			served++
			return &wire.Result{Status: 200}
		}
		return withStatus(200, linking(crawl.HopEmbed, urls...))
	}
	b.runToEnd()
	if failed := int(b.head.Position.Failed); served != segments || missing <= maxMissingSegments || missing > 2*maxMissingSegments || missing+failed != segments {
		t.Errorf("it asked for %d segments that exist and %d that do not, and gave %d up", served, missing, failed)
	}
}

func TestTheSegmentsBehindALongGapInAFilmAreSaved(t *testing.T) {
	for _, c := range []struct{ gap, behind, after int }{{1000, 20, 0}, {4000, 1, 0}, {4000, 900, 0}, {4000, 400, 4000}} {
		served, asked := crawlFilm(t, c.gap, c.behind, c.after)
		if served != c.behind || asked > c.behind+3000 {
			t.Errorf("%+v: %d were served, in %d requests", c, served, asked)
		}
	}
}

// crawlFilm crawls one that has segments only between two gaps.
func crawlFilm(t *testing.T, gap, behind, after int) (served, asked int) {
	b := newBench(t, func(s *crawl.Spec) {
		ignoringRobots(s)
		s.Seeds = []string{"http://h0.test/film.mpd"}
	})
	urls := numbered("http://h0.test/v1-%d.m4s", gap+behind+after)
	b.site = func(task *wire.Task) *wire.Result {
		asked++
		if n := slices.Index(urls, task.Url); n >= gap && n < gap+behind {
			served++
			return &wire.Result{Status: 200}
		} else if n >= 0 {
			return &wire.Result{Status: 404}
		}
		return withStatus(200, linking(crawl.HopEmbed, urls...))
	}
	b.runToEnd()
	if at := b.head.Position; at.Discovered != int64(1+len(urls)) || at.Saved+at.Failed != at.Discovered {
		t.Errorf("of %d URLs it has discovered %d, saved %d and given up %d", 1+len(urls), at.Discovered, at.Saved, at.Failed)
	}
	return served, asked
}
