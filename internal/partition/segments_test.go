package partition

import (
	"fmt"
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
