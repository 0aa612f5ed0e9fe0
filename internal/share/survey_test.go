package share

import (
	"fmt"
	"math"
	"os"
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

// TestSurveyOfSmallWorkers is for comparing versions, which differ by less than seeds do.
// FAIRSHARE_MIXES=48 runs so many of each kind. It fails only if the mean is far from the promise.
func TestSurveyOfSmallWorkers(t *testing.T) {
	mixes, _ := strconv.Atoi(os.Getenv("FAIRSHARE_MIXES"))
	if mixes == 0 {
		t.Skip("set FAIRSHARE_MIXES to a number of random mixes")
	}
	survey := func(name string, workers, slots int, scenario func(*sim)) {
		t.Run(fmt.Sprint(name, " on ", slots, " slots"), func(t *testing.T) {
			t.Parallel()
			var worst, busy float64
			var broken, aborts, moves int
			for seed := range uint64(mixes) {
				s := newSim(simConfig{seed: seed + 1, workers: workers, slots: slots, exact: true})
				scenario(s)
				v := s.judge(t, 15)
				worst, busy, aborts, moves = worst+v.long, busy+v.busy, aborts+s.aborts, moves+s.moves
				if v.broken > 0 {
					broken++
				}
			}
			worst, busy = worst/float64(mixes), busy/float64(mixes)
			t.Logf("mean of %s: worst %.3f, busy %.3f, %d aborts, %d moves; %d mixes under 0.9", t.Name(), worst, busy, aborts/mixes, moves/mixes, broken)
			if worst < busy-0.1 {
				t.Errorf("the worst crawl got %.3f of its share while %.3f of the slots were busy", worst, busy)
			}
		})
	}
	survey("orphan", 6, 24, orphanedGiant)
	for _, slots := range []int{3, 4, 8, 16} {
		survey("tight", 32/slots, slots, func(s *sim) { politeBesideSlow(s) })
		survey("heavy", 4, slots, heavyBesideGiants)
	}
}
