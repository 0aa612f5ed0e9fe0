package gate

import (
	"testing"
	"time"
)

func TestCrawlsTogetherAskAHostAsOftenAsTheBoldestWouldAlone(t *testing.T) {
	for name, c := range map[string]struct {
		many, one Policy
		latency   time.Duration
	}{
		"a wide crawl with a long delay":  {Policy{1, 1, second}, Policy{1, 16, 20 * second}, 50 * ms},
		"a wide crawl that is the faster": {Policy{1, 1, second}, Policy{1, 16, 10 * second}, 50 * ms},
		"narrow crawls without a delay":   {Policy{1, 1, 0}, Policy{1, 8, 5 * second}, 30 * ms},
		"a slow site":                     {Policy{1, 2, 100 * ms}, Policy{1, 12, 10 * second}, 2 * second},
	} {
		t.Run(name, func(t *testing.T) {
			s := oneSite(t, simConfig{}, site{latency: c.latency})
			for range 16 {
				s.add(simCrawl{Policy: c.many, hosts: []string{"a"}, pages: endless, seeded: true})
			}
			s.add(simCrawl{Policy: c.one, hosts: []string{"a"}, pages: endless, seeded: true})
			s.run(time.Minute + window)
			alone := func(p Policy) float64 { return float64(p.Connections) * float64(window) / float64(c.latency+p.Delay) }
			if got, want := s.requests(nil, time.Minute, s.now), max(alone(c.many), alone(c.one)); got > 1.05*want || got < 0.9*want {
				t.Errorf("they made %.0f requests, and the boldest alone makes %.0f", got, want)
			}
		})
	}
}

func TestACrawlThatJoinsALoneOneStopsNeither(t *testing.T) {
	for joinAt := time.Duration(0); joinAt < 2*second; joinAt += 200 * ms {
		s := oneSite(t, simConfig{}, site{latency: 800 * ms})
		first := s.add(simCrawl{Policy: Policy{1, 1, second}, hosts: []string{"a"}, pages: endless, seeded: true})
		s.run(4 * second)
		s.patch(first, Policy{1, 1, 900 * ms}) // It reports an open turn, and then nothing until its grant is recalled.
		s.run(5*time.Minute + joinAt)
		from := s.now
		s.add(simCrawl{Policy: Policy{1, 2, 5 * second}, hosts: []string{"a"}, pages: endless, seeded: true})
		s.run(20 * second)
		if got := s.requests(nil, from, s.now); got < 8 {
			t.Errorf("after %v alone, they made %.0f requests in 20 s", from, got)
		}
	}
}
