package gate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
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
// its own limits allow, and all together what the boldest one does.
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
		left, weight := 0.0, 0
		for _, a := range all {
			if a.from <= t && t < a.to {
				living = append(living, a)
				left, weight = max(left, most(a.Policy)), weight+a.Weight
			}
		}
		for _, a := range living {
			part := min(most(a.Policy), left*float64(a.Weight)/float64(weight))
			a.owed[t/step] += part
			left, weight = left-part, weight-a.Weight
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

// worstPart is like worstShare, but divides the turns that the host did have in a window, where
// worstShare divides those that it could have had if no connection ever idled.
func worstPart(tallies []*tally) float64 {
	worst := 1.0
	for _, a := range tallies {
		for from := a.from + step; from+window <= a.to; from += step {
			var allGot, allOwed float64
			for _, other := range tallies {
				got, owed := other.between(from, from+window)
				allGot, allOwed = allGot+got, allOwed+owed
			}
			if got, owed := a.between(from, from+window); owed >= 20 {
				worst = min(worst, got/owed/min(allGot/allOwed, 1))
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

// For each of these mixes there is an order of turns that gives every crawl over 95% of its share.
func TestAHostIdlesForACrawlOnlyWhenThatCannotCatchUpLater(t *testing.T) {
	for latency, crawls := range map[time.Duration][]Policy{
		160 * ms: {{1, 1, 120 * ms}, {7, 1, 690 * ms}, {5, 1, 130 * ms}},
		140 * ms: {{1, 1, 100 * ms}, {2, 1, 110 * ms}, {9, 1, 110 * ms}, {6, 1, 590 * ms}},
		100 * ms: {{1, 1, 1070 * ms}, {4, 1, 340 * ms}, {2, 1, 260 * ms}, {1, 1, 130 * ms}},
		150 * ms: {{8, 1, 550 * ms}, {1, 1, 90 * ms}, {6, 1, 100 * ms}},
	} {
		for _, steady := range []bool{false, true} {
			s := oneSite(t, simConfig{oneWay: 3 * ms}, site{latency: latency, steady: steady})
			for _, p := range crawls {
				s.crawl(p)
			}
			if s.run(window + 20*second); worstShare(s.tallies()) < 0.93 {
				t.Errorf("among %v, a crawl got %.1f%% of its share", crawls, 100*worstShare(s.tallies()))
			}
		}
	}
}

// When messages are slow, turns have several requests. In these mixes that left a crawl 53% to 69% of its part.
func TestLongTurnsDoNotHoldUpACrawlWithALongerDelay(t *testing.T) {
	for _, seed := range []uint64{69, 127, 225, 281, 332, 393} {
		if part := worstPart(mix(seed, 5*ms).tallies()); part < 0.9 {
			t.Errorf("seed %d: a crawl got %.1f%% of its part", seed, 100*part)
		}
	}
}

// The heavy crawl is ready every 1.41 turns. No order of turns gives both more than 85.4% of
// their shares, since each turn of the light one makes the other 0.59 of a turn late.
func TestDelaysThatDoNotFitCostBothCrawlsAlike(t *testing.T) {
	s := oneSite(t, simConfig{oneWay: ms / 2}, site{latency: 100 * ms})
	s.crawl(Policy{1, 1, 400 * ms})
	s.crawl(Policy{100, 1, 607 * ms})
	s.run(window + 20*second)
	if share, part := worstShare(s.tallies()), worstPart(s.tallies()); share < 0.84 || part < 0.98 {
		t.Errorf("a crawl got %.1f%% of its share, and %.1f%% of its part of the host's turns", 100*share, 100*part)
	}
}

// These mixes are the worst of 400. Their hosts must idle, and that costs all their crawls alike.
func TestTheWorstMixesOfDelaysLeaveEveryCrawlThreeQuartersOfItsShare(t *testing.T) {
	for _, seed := range []uint64{203, 318} {
		tallies := mix(seed, ms/2).tallies()
		if share, part := worstShare(tallies), worstPart(tallies); share < 0.75 || part < 0.9 {
			t.Errorf("seed %d: a crawl got %.1f%% of its share, and %.1f%% of its part of the host's turns", seed, 100*share, 100*part)
		}
	}
}

// Nothing proves that those mixes have no better order of turns.
func TestEveryCrawlGetsItsShareWhateverTheDelays(t *testing.T) {
	var breach error
	for _, seed := range []uint64{203, 318} {
		if share := worstShare(mix(seed, ms/2).tallies()); share < 0.9 {
			breach = fmt.Errorf("seed %d: a crawl got %.1f%% of its share", seed, 100*share)
		}
	}
	knownbug.Shows(t, "714", breach)
}

func TestEveryCrawlGetsItsPartOfTheTurnsWhateverTheDelays(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 137, 171, 185, 201} { // The last four were the hardest of 400.
		if part := worstPart(mix(seed, 5*ms).tallies()); part < 0.9 {
			t.Errorf("seed %d: a crawl got %.1f%% of its part", seed, 100*part)
		}
	}
}

// The first two crawls have the host to themselves for a moment, so its delay is then theirs.
func TestCrawlsWithLongDelaysGetTheirTurnsAfterBoldOnesCome(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	for _, p := range []Policy{{9, 3, 54 * second}, {2, 2, 23 * second}, {1, 3, 59 * ms}, {6, 1, 98 * ms}, {6, 2, 35 * second}, {4, 1, 33 * second}} {
		s.add(simCrawl{Policy: p, hosts: []string{"a"}, pages: endless, seeded: true})
		s.run(15 * ms)
	}
	s.run(window)
	for _, a := range s.tallies() {
		if got, owed := a.between(0, s.now); got < 0.9*owed {
			t.Errorf("a crawl with %+v made %.0f of %.1f requests", a.Policy, got, owed)
		}
	}
}

// BenchmarkMixes runs 400 mixes. It reports the parts of their shares that the worst crawl
// had, the one with the shortest delay, and all together, and how often any was below 90%.
func BenchmarkMixes(b *testing.B) {
	for _, oneWay := range []time.Duration{ms / 2, 5 * ms} {
		b.Run(fmt.Sprint("transit=", oneWay), func(b *testing.B) {
			for b.Loop() {
				var worst, part, boldest, all []float64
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
					part = append(part, worstPart(tallies))
					worst, boldest, all = append(worst, worstShare(tallies)), append(boldest, got/owed), append(all, float64(len(s.log))/total)
				}
				for name, values := range map[string][]float64{"worst": worst, "part": part, "boldest": boldest, "all": all} {
					slices.Sort(values)
					b.ReportMetric(100*values[0], name+"-least")
					b.ReportMetric(100*values[len(values)/20], name+"-p5")
					b.ReportMetric(100*values[len(values)/2], name+"-p50")
				}
				missed, _ := slices.BinarySearch(worst, 0.9)
				b.ReportMetric(float64(missed), "missed")
				missed, _ = slices.BinarySearch(part, 0.9)
				b.ReportMetric(float64(missed), "missed-part")
			}
		})
	}
}

// Without a rest, the host idles while the messages that pass it on are under way.
func TestPassingAHostOnCostsLittleOfItsTime(t *testing.T) {
	for _, oneWay := range []time.Duration{ms, 2 * ms, 4 * ms} {
		s := oneSite(t, simConfig{oneWay: oneWay}, site{})
		s.addSite("host", site{latency: 50 * ms})
		first := s.add(simCrawl{Policy: Policy{1, 1, 0}, hosts: []string{"host"}, pages: endless})
		second := s.add(simCrawl{Policy: Policy{1, 1, 0}, hosts: []string{"host"}, pages: endless})
		s.run(time.Minute)
		open, gap := s.hostTime(first.name)
		busy := (open[first.name] + open[second.name]) / s.now.Seconds()
		t.Logf("with messages of up to %v the host was busy for %.1f%%, and a crawl waited for up to %v", oneWay, 100*busy, gap)
		if busy < 0.96 {
			t.Error("that is too little")
		}
	}
}
