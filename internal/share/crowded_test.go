package share

import (
	"fmt"
	"testing"
)

// These are the lab's workloads `tight` and `tides`. Most slots are owed to crawls
// that can use hardly more, so every slot that idles is a loss to be shared out.

// chains is a crawl of hosts on which each page links to one new one.
func chains(weight, hosts int, latency, delay float64) crawlSpec {
	return crawlSpec{weight: weight, connections: hosts, latency: latency, delay: delay, serial: true, flickers: true}
}

// addOver starts crawls one after the other in the first ten seconds.
func (s *sim) addOver(count int, draw func() crawlSpec) {
	for i := range count {
		s.at(10*float64(i)/float64(count), func() { s.add(draw()) })
	}
}

// politeBesideSlow runs `tight`, and returns its slow crawls.
func politeBesideSlow(s *sim) (slow []*simCrawl) {
	for range 6 {
		s.add(chains(50, 1, s.logBetween(0.05, 0.4), 0))
	}
	for range 8 {
		s.add(chains(50, 3, s.logBetween(0.1, 0.3), s.logBetween(0.1, 0.3)))
	}
	for range 3 {
		slow = append(slow, s.add(crawlSpec{weight: 10, connections: 20, latency: s.logBetween(5, 20)}))
	}
	s.addOver(40, func() crawlSpec {
		return crawlSpec{weight: 1, connections: 1, latency: s.logBetween(0.03, 3), delay: 1}
	})
	s.run(325)
	return slow
}

func (v verdict) mustKeepThePromise(t *testing.T) {
	t.Helper()
	if v.long < 0.9 {
		t.Errorf("%.3f of its share in 5 minutes, want 0.9: %s", v.long, v.longVictim)
	}
}

func TestSlowCrawlsDoNotPayAloneForSlotsKeptIdle(t *testing.T) {
	for _, slots := range []int{8, 16} {
		t.Run(fmt.Sprint(slots, " slots"), func(t *testing.T) {
			simulate(t, simConfig{workers: 32 / slots, slots: slots, exact: true}, func(t *testing.T, s *sim) {
				politeBesideSlow(s)
				s.judge(t, 15).mustKeepThePromise(t)
			})
		})
	}
}

// Workers this small miss the promise. What is asked here is that nobody is singled out.
func TestTinyWorkersSpreadTheirLossAndLetSlowPagesFinish(t *testing.T) {
	for _, slots := range []int{3, 4} {
		t.Run(fmt.Sprint(slots, " slots"), func(t *testing.T) {
			simulate(t, simConfig{workers: 32 / slots, slots: slots, exact: true}, func(t *testing.T, s *sim) {
				var aborts, pages int
				for _, c := range politeBesideSlow(s) {
					aborts, pages = aborts+c.aborts, pages+c.done
				}
				if v := s.judge(t, 15); v.long < v.busy-0.15 {
					t.Errorf("%.3f of its share while %.3f of the slots were busy: %s", v.long, v.busy, v.longVictim)
				}
				if aborts > pages {
					t.Errorf("slow crawls lost %d requests and finished %d", aborts, pages)
				}
				if s.moves > 30 {
					t.Errorf("%d moves, though no demand changed for long", s.moves)
				}
			})
		})
	}
}

func TestCrawlsOwedMostOfTheirConnectionsLeaveOthersTheirShares(t *testing.T) {
	simulate(t, simConfig{workers: 9, slots: 11, exact: true}, func(t *testing.T, s *sim) {
		s.add(crawlSpec{weight: 1000, connections: 5, latency: 0.45})
		for range 10 {
			s.add(chains(25, 5, 0.3, 0))
		}
		for range 2 {
			s.add(crawlSpec{weight: 9, connections: 90, latency: s.logBetween(0.25, 1.3)})
		}
		for range 3 {
			s.add(crawlSpec{weight: int(s.logBetween(10, 70)), connections: 12, latency: s.logBetween(6, 15)})
		}
		s.addOver(120, func() crawlSpec {
			return crawlSpec{weight: int(s.logBetween(1, 4)), connections: 1, latency: s.logBetween(0.08, 0.7), delay: s.logBetween(0.001, 1.5)}
		})
		s.run(325)
		v := s.judge(t, 15)
		v.mustKeepThePromise(t)
		if v.longMisses > 10 {
			t.Errorf("%d of %d crawls got less than 0.95 of their shares", v.longMisses, len(s.crawls))
		}
	})
}
