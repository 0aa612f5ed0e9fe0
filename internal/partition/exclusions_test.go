package partition

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestCostlyExclusionsAreMatchedOutsideLendAndStillHold(t *testing.T) {
	const seeds = 600
	b := newBench(t, func(s *crawl.Spec) {
		s.Politeness.DelayMS, s.Scope.Exclude, s.Seeds = 0, []string{`x{1000}`, `x{999}`, `/[^7]\d*$`}, nil
		for i := range seeds {
			s.Seeds = append(s.Seeds, fmt.Sprintf("http://h%d.test/%s/%d", i%3, strings.Repeat("a", 100), i))
		}
	})
	b.advance(time.Second)
	if b.visit() || b.p.counts.Failed > 0 || len(b.p.exclusions.waiting) != 3 {
		t.Fatalf("Lend did the matching itself: %d failed, and %d hosts wait", b.p.counts.Failed, len(b.p.exclusions.waiting))
	}
	b.runToEnd()
	if end := b.head.Position; end.Saved != 11 || end.Skips[string(crawl.FailExcluded)] != seeds-11 {
		t.Errorf("the crawl ended with %v", end)
	}
}
