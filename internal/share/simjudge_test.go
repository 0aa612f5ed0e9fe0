package share

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

// The judge sees what the sites would: when each crawl's requests were open. It
// knows the true demands, and shares no code with the Planner.

// trueDemand is what the crawl would keep busy with the cluster to itself.
func (c *simCrawl) trueDemand() float64 {
	slots := float64(c.usableConnections()) * c.latency / (c.latency + c.delay)
	if c.host != nil {
		slots *= float64(c.weight) / float64(c.host.weight)
	}
	return slots
}

// recordShares notes what every running crawl is owed in this second.
func (s *sim) recordShares() {
	var capacity float64
	for _, w := range s.workers {
		if !w.dead {
			capacity += float64(s.slots)
		}
	}
	var crawls []*simCrawl
	var demands []float64
	for _, c := range s.crawls {
		if c.finished > s.now {
			crawls, demands = append(crawls, c), append(demands, c.trueDemand())
		}
	}
	used := func(level float64) (sum float64) {
		for i, c := range crawls {
			sum += min(demands[i], level*float64(c.weight))
		}
		return sum
	}
	low, high := 0.0, capacity
	for range 40 {
		if middle := (low + high) / 2; used(middle) > capacity {
			high = middle
		} else {
			low = middle
		}
	}
	for i, c := range crawls {
		share := min(demands[i], low*float64(c.weight))
		c.owed = append(grown(c.owed, int(s.now)-c.firstSecond), share)
		c.uncovered = c.uncovered || share < demands[i]
	}
	s.usable = append(s.usable, used(low))
}

// worstWindow returns the least part of its share that the crawl got in any
// window from the given time on in which it was owed at least minSlots.
func (c *simCrawl) worstWindow(from, length int, minSlots float64) (worst float64, at int) {
	worst = math.Inf(1)
	first := max(from-c.firstSecond, 1)
	c.got = grown(c.got, len(c.owed))
	var got, owed float64
	for i := first; i < len(c.owed); i++ {
		got, owed = got+c.got[i], owed+c.owed[i]
		if i-length >= first {
			got, owed = got-c.got[i-length], owed-c.owed[i-length]
		}
		if i-first+1 >= length && owed >= minSlots*float64(length)-negligible && got/owed < worst {
			worst, at = got/owed, c.firstSecond+i+1-length
		}
	}
	return worst, at
}

// fullestWorker is the largest mean of any worker's open requests over so many seconds, in multiples of its slots.
func (s *sim) fullestWorker(length int) (most float64) {
	for _, w := range s.workers {
		var sum float64
		for i, load := range w.load {
			sum += load
			if i >= length {
				sum -= w.load[i-length]
			}
			most = max(most, sum/float64(length*s.slots))
		}
	}
	return most
}

// A verdict holds a run's figures, by the definitions of the promises.
type verdict struct {
	long, short             float64 // the worst part of a share in 5 minutes, and in 30 seconds
	longVictim, shortVictim string
	longMisses, broken      int     // crawls with a 5-minute window under 95%, and under 90%
	shortMisses             int     // with a 30-second window under 90%
	busy                    float64 // of the usable slots
	start, stretch          float64 // p99 over the crawls that have an end
}

// judge looks at the time from the given second on.
func (s *sim) judge(t *testing.T, from int) verdict {
	t.Helper()
	v := verdict{long: math.Inf(1), short: math.Inf(1)}
	var got, usable float64
	var starts, stretches []float64
	for _, c := range s.crawls {
		describe := func(at int) string {
			return fmt.Sprintf("%s at %d s: weight %d, %d connections, latency %.2f, delay %.2f, owed %.3f, on %d workers",
				c.name, at, c.weight, c.connections, c.latency, c.delay, c.owed[len(c.owed)-1], len(c.flows))
		}
		worst, at := c.worstWindow(from, 300, 0)
		if worst < v.long {
			v.long, v.longVictim = worst, describe(at)
		}
		if worst < 0.95 {
			v.longMisses++
		}
		if worst < 0.9 {
			v.broken++
		}
		if worst, at := c.worstWindow(from, 30, 1); c.latency < 2 {
			if worst < v.short {
				v.short, v.shortVictim = worst, describe(at)
			}
			if worst < 0.9 {
				v.shortMisses++
			}
		}
		for i, slots := range c.got {
			if c.firstSecond+i >= from {
				got += slots
			}
		}
		if c.pages > 0 && c.submitted >= float64(from) {
			starts = append(starts, c.started-c.submitted)
			if !c.uncovered {
				stretches = append(stretches, (c.finished-c.submitted)/(c.ideal()+2))
			}
		}
	}
	for _, slots := range s.usable[from:] {
		usable += slots
	}
	v.busy, v.start, v.stretch = got/usable, p99(starts), p99(stretches)

	var loans int
	for _, w := range s.workers {
		loans += len(w.flows) - len(w.held)
	}
	t.Logf("seed %d: 5 min %.3f (%d under 0.95, %d under 0.9), 30 s %.3f (%d under 0.9), busy %.3f, start %.0f ms, stretch %.3f; "+
		"%d requests, %d aborts, %d moves, %d loans (%d ever), plan %v",
		s.seed, v.long, v.longMisses, v.broken, v.short, v.shortMisses, v.busy, v.start*1000, v.stretch,
		s.requests, s.aborts, s.moves, loans, s.newLoans, (s.planning / time.Duration(max(s.plans, 1))).Round(time.Microsecond))
	return v
}

// ideal is the time that the site's latency and the politeness alone need.
func (c *simCrawl) ideal() float64 {
	rounds := serialRequests + math.Ceil(float64(c.pages-serialRequests)/float64(c.connections))
	return rounds*(c.latency+c.delay) - c.delay
}

func p99(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[int(math.Ceil(0.99*float64(len(values))))-1]
}

func (v verdict) fair() bool { return v.long >= 0.95 && v.short >= 0.9 }

func (v verdict) mustBeFairOverFiveMinutes(t *testing.T) {
	t.Helper()
	if v.long < 0.95 {
		t.Errorf("%.3f of its share in 5 minutes, want 0.95: %s", v.long, v.longVictim)
	}
}

func (v verdict) mustBeFair(t *testing.T) {
	t.Helper()
	v.mustBeFairOverFiveMinutes(t)
	if v.short < 0.9 {
		t.Errorf("%.3f of its share in 30 seconds, want 0.9: %s", v.short, v.shortVictim)
	}
	v.mustBeBusy(t)
}

func (v verdict) mustBeBusy(t *testing.T) {
	t.Helper()
	if v.busy < 0.95 {
		t.Errorf("%.3f of the usable slots were busy, want 0.95", v.busy)
	}
}

func (v verdict) mustBeQuick(t *testing.T) {
	t.Helper()
	if v.start > 0.25 || v.stretch > 1.1 {
		t.Errorf("p99 start %.3f s and stretch %.3f, want 0.25 s and 1.1", v.start, v.stretch)
	}
}
