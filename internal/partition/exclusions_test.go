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

func TestCostlyExclusionsAreMatchedOutsideLendAndStillHold(t *testing.T) {
	const seeds = 600
	b := newBench(t, func(s *crawl.Spec) {
		s.Politeness.DelayMS, s.Scope.Exclude, s.Seeds = 0, []string{`x{1000}`, `x{999}`, `/[^7]\d*$`}, nil
		for i := range seeds {
			s.Seeds = append(s.Seeds, fmt.Sprintf("http://h%d.test/%s/%d", i%3, strings.Repeat("a", 100), i))
		}
	})
	b.advance(time.Second)
	if b.visit() || b.p.counts.Failed > 0 || len(b.p.permits.exclusions.waiting) != 3 {
		t.Fatalf("Lend did the matching itself: %d failed, and %d hosts wait", b.p.counts.Failed, len(b.p.permits.exclusions.waiting))
	}
	b.runToEnd()
	if end := b.head.Position; end.Saved != 11 || end.Skips[string(crawl.FailExcluded)] != seeds-11 {
		t.Errorf("the crawl ended with %v", end)
	}
}

// The rules of all its hosts are more than the crawl's cache holds.
func TestCostlyRobotsRulesAreMatchedOutsideLendAndStillHold(t *testing.T) {
	const hosts, seeds = 30, 90
	b := newBench(t, func(s *crawl.Spec) {
		s.Politeness.DelayMS, s.Seeds = 0, nil
		for i := range seeds {
			s.Seeds = append(s.Seeds, fmt.Sprintf("http://h%d.test/%s/%d", i%hosts, strings.Repeat("a", 100), i))
		}
	})
	rules := robots.Parse([]byte("user-agent: *\ndisallow: /\nallow: /*7$\n" + strings.Repeat("disallow: /*"+strings.Repeat("b", 50)+"\n", 9000))).Encode()
	b.site = func(*wire.Task) *wire.Result { return &wire.Result{Status: 200, RobotsRules: rules} }
	b.advance(time.Second)
	for b.visit() {
	}
	if e := b.p.permits.exclusions; b.p.counts.Failed+b.p.counts.Saved > 0 || len(e.waiting) == 0 || len(e.waiting) > 3 {
		t.Fatalf("without a turn at the CPU the counts are %v, and %d hosts wait with their rules", b.p.counts, len(e.waiting))
	}
	b.runToEnd()
	if end := b.head.Position; end.Saved != 9 || end.Skips[string(crawl.FailRobots)] != seeds-9 {
		t.Errorf("the crawl ended with %v", end)
	}
}
