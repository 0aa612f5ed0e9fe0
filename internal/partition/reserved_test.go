package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestNoMorePagesAreLentThanMaxPagesLeaves(t *testing.T) {
	const limit = 3
	b := newBench(t, func(s *crawl.Spec) {
		s.Seeds, s.Politeness.Robots, s.Limits.MaxPages = numbered("http://h%d.test/", 10), crawl.RobotsIgnore, new(int64(limit))
	})
	lent := 0
	for i := range 10 {
		b.advance(time.Millisecond)
		for _, visit := range b.p.Exchange(b.now, &wire.ExchangeRequest{Loan: fmt.Sprint(i), Sequence: 1, Want: 1}, time.Minute).Visits {
			lent += len(visit.Tasks)
		}
	}
	if lent == 0 || lent > limit {
		t.Errorf("%d pages are lent at once, and max_pages is %d", lent, limit)
	}
}
