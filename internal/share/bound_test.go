package share

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/long"
)

// anyMix draws a cluster of any size of worker, and crawls of any kind on it. Small ones keep
// arriving, and the leader is replaced once.
func anyMix(seed uint64, crowd bool) *sim {
	draw := newSim(simConfig{seed: seed})
	slots := int(draw.logBetween(2, 300))
	s := newSim(simConfig{seed: seed, workers: min(12, 2+int(draw.logBetween(20, 300))/slots), slots: slots, exact: seed%4 == 0, crowd: crowd})
	total, slowest := float64(len(s.workers)*slots), s.logBetween(1, 30)
	s.add(giant(int(s.logBetween(1, 1001)), s.logBetween(0.1, slowest)))
	for range 3 + int(total*s.logBetween(0.05, 0.5)) {
		s.add(s.anyCrawl(0.05, slowest))
	}
	s.arrivals(40, 340, total*s.logBetween(0.01, 0.1))
	s.at(s.between(50, 300), func() { s.killLeader(electionTime) })
	s.run(360)
	return s
}

// This is the bound of the package comment. FAIRSHARE_MIXES=1000 runs so many mixes. The
// simulated workers panic above their ceilings.
func TestSharesKeepTheBoundOnRandomMixes(t *testing.T) {
	long.AndWithRace(t)
	mixes, _ := strconv.Atoi(os.Getenv("FAIRSHARE_MIXES"))
	for seed := range uint64(cmp.Or(mixes, 12)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			anyMix(seed, false).mustKeepTheBound(t)
			if s := anyMix(seed, true); s.named == 0 {
				t.Log("no crawl was ever steady")
			} else {
				s.mustKeepTheBound(t)
			}
		})
	}
}

func (s *sim) mustKeepTheBound(t *testing.T) {
	const from = 40
	busy := min(1, s.judge(t, from).busy)
	if busy < 0.97 {
		t.Errorf("%.3f of the usable slots were busy", busy)
	}
	for _, c := range s.crawls {
		c.mustKeepTheBound(t, from, 30, busy)
		c.mustKeepTheBound(t, from, 300, busy)
	}
	if mean := s.fullestWorker(300); mean > 1.02+0.2/float64(s.slots) {
		t.Errorf("a worker of %d slots had %.3f times as many requests open for five minutes", s.slots, mean)
	}
}

func (c *simCrawl) mustKeepTheBound(t *testing.T, from, window int, busy float64) {
	t.Helper()
	part, at := c.worstWindow(from, window, 0)
	if part >= 1 {
		return
	}
	var owed float64
	for _, slots := range c.owed[at-c.firstSecond:][:window] {
		owed += slots
	}
	share := owed / float64(window)
	bound := (busy-0.02)*owed - 4.5*share - float64(c.widest)*c.latency
	if part*owed < bound {
		t.Errorf("on workers of %d slots, %s got %.1f of %.1f slot-seconds in %d s from %d s, under the bound of %.1f: %+v",
			c.sim.slots, c.name, part*owed, owed, window, at, bound, c.crawlSpec)
	}
}
