package gate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

const (
	window = 5 * time.Minute
	step   = second
)

// A tally has the requests that a crawl made and was owed at host "a", in
// each step for which it had pages there. It shares no code with the gate.
type tally struct {
	*simCrawl
	from, to  time.Duration
	got, owed []float64
}

// tallies divides the host as the promise does: by weight, no crawl getting more than
// its own limits allow, and all together what the boldest limits do.
func (s *sim) tallies() []*tally {
	var all []*tally
	byName := map[string]*tally{}
	for _, c := range s.crawls {
		steps := s.now/step + 1
		a := &tally{c, c.arrived, s.now, make([]float64, steps), make([]float64, steps)}
		all, byName[c.name] = append(all, a), a
	}
	for _, r := range s.log {
		a := byName[r.crawl]
		if a.got[r.start/step]++; a.finished() {
			a.to = r.end
		}
	}
	const grain = step / 10
	most := func(p Policy) float64 {
		return float64(p.Connections) * float64(grain) / float64(s.sites["a"].latency+p.Delay)
	}
	slices.SortStableFunc(all, func(a, b *tally) int {
		return cmp.Compare(most(a.Policy)/float64(a.Weight), most(b.Policy)/float64(b.Weight))
	})
	for t := grain / 2; t < s.now; t += grain {
		var living []*tally
		host := Policy{Delay: maxDelay}
		for _, a := range all {
			if a.from <= t && t < a.to {
				living = append(living, a)
				host = Policy{host.Weight + a.Weight, max(host.Connections, a.Connections), min(host.Delay, a.Delay)}
			}
		}
		left := most(host)
		for _, a := range living {
			part := min(most(a.Policy), left*float64(a.Weight)/float64(host.Weight))
			a.owed[t/step] += part
			left, host.Weight = left-part, host.Weight-a.Weight
		}
	}
	return all
}

func (a *tally) between(from, to time.Duration) (got, owed float64) {
	for i := from / step; i < to/step; i++ {
		got, owed = got+a.got[i], owed+a.owed[i]
	}
	return got, owed
}

// worstShare is the least part of its share that any crawl had in a window throughout which it
// had pages, or 1. With under 20 requests owed, one more or less says nothing.
func worstShare(tallies []*tally) float64 {
	worst := 1.0
	for _, a := range tallies {
		for from := a.from + step; from+window <= a.to; from += step {
			if got, owed := a.between(from, from+window); owed >= 20 {
				worst = min(worst, got/owed)
			}
		}
	}
	return worst
}

// mix runs a few endless crawls with random weights and limits at one host.
func mix(seed uint64, oneWay time.Duration) *sim {
	s := newSim(simConfig{seed: seed, workers: 5, oneWay: oneWay})
	spread := func(lo, hi time.Duration) time.Duration {
		return time.Duration(float64(lo) * math.Pow(float64(hi)/float64(lo), s.rng.Float64())).Round(ms)
	}
	s.addSite("a", site{latency: spread(20*ms, 500*ms)})
	s.run(10 * ms)
	connections := pick(s, 1, 2, 3, 8)
	for range pick(s, 2, 2, 3, 4, 8) {
		s.crawl(Policy{1 + s.rng.IntN(10), 1 + s.rng.IntN(connections), spread(20*ms, 2*second)})
	}
	s.run(window + 20*second)
	return s
}

// Each heavy crawl here is ready a little after the other could have taken the connection.
func TestCrawlWithALongerDelayGetsItsShare(t *testing.T) {
	for name, tc := range map[string]struct {
		latency time.Duration
		crawls  []Policy
	}{
		"two connections":       {21 * ms, []Policy{{3, 2, 67 * ms}, {2, 2, 22 * ms}}},
		"longer by 1 ms":        {60 * ms, []Policy{{6, 1, 342 * ms}, {2, 1, 341 * ms}}},
		"and fewer connections": {96 * ms, []Policy{{7, 1, 39 * ms}, {4, 2, 32 * ms}}},
		"four delays":           {54 * ms, []Policy{{10, 1, 555 * ms}, {5, 1, 126 * ms}, {5, 1, 33 * ms}, {1, 1, 25 * ms}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := oneSite(t, simConfig{oneWay: ms / 2}, site{latency: tc.latency})
			for _, p := range tc.crawls {
				s.crawl(p)
			}
			s.run(window + 20*second)
			if got := worstShare(s.tallies()); got < 0.9 {
				t.Errorf("a crawl got %.1f%% of its share", 100*got)
			}
		})
	}
}

// The heavy crawl is ready every 1.41 turns. No order of turns gives both more than 85.4%,
// since each of the light one's costs the other 0.59 of a turn. So the promise is kept for one.
func TestGivingWayNeverCostsACrawlItsOwnShare(t *testing.T) {
	s := oneSite(t, simConfig{oneWay: ms / 2}, site{latency: 100 * ms})
	s.crawl(Policy{1, 1, 400 * ms})
	s.crawl(Policy{100, 1, 607 * ms})
	s.run(window + 20*second)
	for _, a := range s.tallies() {
		want := map[int]float64{1: 0.9, 100: 0.82}[a.Weight]
		if got := worstShare([]*tally{a}); got < want {
			t.Errorf("the crawl of weight %d got %.1f%% of its share", a.Weight, 100*got)
		}
	}
}

// BenchmarkMixes runs 400 mixes. It reports the parts of their shares that the worst crawl
// had, the one with the shortest delay, and all together, and how often any was below 90%.
func BenchmarkMixes(b *testing.B) {
	for _, oneWay := range []time.Duration{ms / 2, 5 * ms} {
		b.Run(fmt.Sprint("transit=", oneWay), func(b *testing.B) {
			for b.Loop() {
				var worst, boldest, all []float64
				for seed := range uint64(400) {
					s := mix(seed, oneWay)
					if err := s.audit(); err != nil {
						b.Errorf("seed %d: %v", seed, err)
					}
					tallies, total := s.tallies(), 0.0
					for _, a := range tallies {
						_, owed := a.between(0, s.now)
						total += owed
					}
					got, owed := slices.MinFunc(tallies, func(a, b *tally) int { return cmp.Compare(a.Delay, b.Delay) }).between(0, s.now)
					worst, boldest, all = append(worst, worstShare(tallies)), append(boldest, got/owed), append(all, float64(len(s.log))/total)
				}
				for name, values := range map[string][]float64{"worst": worst, "boldest": boldest, "all": all} {
					slices.Sort(values)
					b.ReportMetric(100*values[0], name+"-least")
					b.ReportMetric(100*values[len(values)/20], name+"-p5")
					b.ReportMetric(100*values[len(values)/2], name+"-p50")
				}
				missed, _ := slices.BinarySearch(worst, 0.9)
				b.ReportMetric(float64(missed), "missed")
			}
		})
	}
}
