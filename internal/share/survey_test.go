package share

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"testing"
)

// heavyBesideGiants runs a random crawl that is owed all its connections, one to two workers' worth.
func heavyBesideGiants(s *sim) {
	latency, delay := s.logBetween(0.15, 4), float64(s.rand.IntN(2))*s.between(0.1, 1)
	connections := math.Ceil(s.between(0.9, 2) * float64(s.slots) * (latency + delay) / latency)
	s.add(crawlSpec{weight: 100, connections: int(connections), latency: latency, delay: delay})
	for range 2 {
		s.add(giant(int(s.logBetween(2, 10)), s.logBetween(0.2, 5)))
	}
	for range s.slots {
		s.add(crawlSpec{weight: int(s.logBetween(1, 5)), connections: 1, latency: s.logBetween(0.1, 1), delay: 1})
	}
	s.run(325)
}

// orphanedGiant runs three giants, one of which loses its holder six times.
func orphanedGiant(s *sim) {
	for i := range 3 {
		s.addOn(s.workers[i], giant(1+i, 0.5))
	}
	for i := range 6 {
		s.at(30+40*float64(i), func() {
			s.kill(s.crawls[1].holder)
			s.after(4, func() { s.addWorker() })
		})
	}
	s.run(325)
}

type mix struct {
	name           string
	workers, slots int
	exact          bool
	from           int
	run            func(*sim)
}

// randomMix is the design target's, in proportion to the slots, with small crawls arriving.
func randomMix(s *sim) {
	slots := len(s.workers) * s.slots
	for range max(12, slots*10/64) {
		s.add(s.anyCrawl(0.02, 30))
	}
	s.arrivals(40, 320, max(3, float64(3*slots)/64))
	s.at(200, func() { s.killLeader(electionTime) })
	s.run(360)
}

func mixes() (all []mix) {
	for _, slots := range []int{2, 3, 4, 8, 16} {
		all = append(all, mix{fmt.Sprint("tight-", slots), 32 / slots, slots, true, 15, func(s *sim) { politeBesideSlow(s) }})
	}
	for _, slots := range []int{3, 4, 8, 16} {
		all = append(all, mix{fmt.Sprint("heavy-", slots), 4, slots, true, 15, heavyBesideGiants})
	}
	for _, slots := range []int{2, 4, 16, 64, 256} {
		all = append(all, mix{fmt.Sprint("random-", slots), max(4, min(12, 384/slots)), slots, false, 40, randomMix})
	}
	return append(all,
		mix{"thirteen", 3, 4, true, 10, func(s *sim) {
			for range 13 {
				s.add(crawlSpec{weight: 1, connections: 1, latency: s.logBetween(0.05, 0.3)})
			}
			s.run(360)
		}},
		mix{"tarpits", 2, 8, true, 10, func(s *sim) {
			for _, w := range s.workers {
				s.addOn(w, giant(1, 0.02))
				tarpit, latency := s.addOn(w, giant(1, 0.02)), s.between(10, 50)
				s.at(2, func() { tarpit.latency = latency })
			}
			s.add(crawlSpec{weight: 1, connections: 1, latency: 0.02})
			s.run(325)
		}},
		mix{"late", 2, 32, false, 15, func(s *sim) {
			s.add(giant(1, 55))
			s.at(10, func() { s.add(giant(1, 0.2)) })
			s.run(330)
		}},
		mix{"turning", 8, 64, false, 10, func(s *sim) { // the lab's `start`
			for range 2 {
				tarpit := s.add(crawlSpec{weight: 10, connections: 320, latency: 0.1})
				s.at(4, func() { tarpit.latency = 30 })
			}
			for range 4 {
				spec := giant(1+s.rand.IntN(20), s.between(0.2, 2))
				s.at(4.5, func() { s.add(spec) })
			}
			s.arrivals(10, 70, 300)
			s.run(325)
		}},
		mix{"arrivals", 8, 16, false, 40, func(s *sim) {
			for range 3 {
				s.add(giant(1, 30))
			}
			s.arrivals(40, 320, 300)
			s.run(360)
		}},
		mix{"orphan", 6, 24, true, 15, orphanedGiant},
		mix{"scale", 20, 64, false, 40, randomMix},
	)
}

// TestSurvey prints a line for each kind of mix, to compare versions by: the mean of the runs' worst
// crawls, and the worst of all. It runs FAIRSHARE_MIXES of each, with seeds from FAIRSHARE_FIRST on.
func TestSurvey(t *testing.T) {
	count, _ := strconv.Atoi(os.Getenv("FAIRSHARE_MIXES"))
	first, _ := strconv.Atoi(os.Getenv("FAIRSHARE_FIRST"))
	if count == 0 {
		t.Skip("set FAIRSHARE_MIXES to a number of random mixes")
	}
	for _, m := range mixes() {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			var long, short, busy []float64
			var aborts, moves, loans, broken int
			var fullest float64
			for seed := range count {
				s := newSim(simConfig{seed: uint64(max(first, 1) + seed), workers: m.workers, slots: m.slots, exact: m.exact})
				m.run(s)
				v := s.judge(t, m.from)
				t.Logf("  5 min: %s\n  30 s: %s", v.longVictim, v.shortVictim)
				long, short, busy = append(long, v.long), append(short, min(v.short, 1)), append(busy, v.busy)
				aborts, moves, loans, broken = aborts+s.aborts, moves+s.moves, loans+s.newLoans, broken+v.broken
				fullest = max(fullest, s.fullestWorker(300))
			}
			fmt.Printf("= %-10s 5 min %s (%d under 90%%), 30 s %s, busy %s, fullest worker %.3f; %d aborts, %d moves, %d loans\n",
				m.name, meanAndLeast(long), broken, meanAndLeast(short), meanAndLeast(busy), fullest, aborts/count, moves/count, loans/count)
		})
	}
}

func meanAndLeast(values []float64) string {
	var sum float64
	for _, v := range values {
		sum += v
	}
	return fmt.Sprintf("%.1f/%.1f", 100*sum/float64(len(values)), 100*slices.Min(values))
}
