package gate

import (
	"testing"
	"time"
)

func TestAPoolHasAConnectionForEachPartThatIsAtWork(t *testing.T) {
	const latency = 4 * second
	for _, c := range []struct{ parts, crawls int }{{1, 8}, {3, 8}, {3, 0}, {8, 0}} {
		s := oneSite(t, simConfig{}, site{latency: latency})
		for i := range 8 {
			part := simCrawl{Policy: Policy{1, 8, second}, hosts: []string{"a"}, pages: 2, chain: true, pooled: true}
			if i < c.parts {
				part.pages = endless
			}
			s.add(part)
		}
		for range c.crawls {
			s.add(simCrawl{Policy: Policy{1, 1, second}, hosts: []string{"a"}, pages: endless, seeded: true})
		}
		s.run(2*time.Minute + window)
		want := float64(c.parts) * float64(window) / float64(latency+second)
		if got := s.requests(nil, 2*time.Minute, s.now); got > 1.05*want || got < 0.9*want {
			t.Errorf("%d parts and %d crawls made %.0f requests, and the parts alone should make %.0f", c.parts, c.crawls, got, want)
		}
	}
}
