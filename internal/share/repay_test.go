package share

import (
	"maps"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// Each of its loans ends in debt, which the worker forgives.
func TestACrawlIsChargedForWhatItUsesBeyondItsEarnings(t *testing.T) {
	p := plannerOf(10, "a", "b")
	holder, borrower := holds("a", wants("lent", 3, 100), wants("rival", 1, 100)), holds("b")
	for now := 0.0; now < 10; now += reportInterval {
		holder.Flows = []*wire.FlowUsage{{Crawl: "lent", Busy: 5, Earned: 5}, {Crawl: "rival", Busy: 5, Earned: 5}}
		borrower.Flows = []*wire.FlowUsage{{Crawl: "lent", Busy: 14, Earned: 10}}
		round(p, now, holder, borrower)
	}
	if rival := booked(p, "rival"); rival < 5.2 {
		t.Errorf("its rival is booked %.2f slots, and so is not repaid", rival)
	}
}

// Its loans have lapsed while there was no leader.
func TestANewLeaderKeepsTheLagOfAGiantThatHasNoSlotsOnItsHolder(t *testing.T) {
	p := plannerOf(10, "a")
	holder := holds("a", wants("giant", 1, 100), wants("rival", 1, 100))
	holder.Flows = []*wire.FlowUsage{{Crawl: "giant", LagS: 100}, {Crawl: "rival", Busy: 10, Earned: 10, Granted: 10}}
	if round(p, 0, holder); !about(p.byCrawl["giant"].lag, 100) {
		t.Errorf("it lagged by 100 slot-seconds, and now by %.1f", p.byCrawl["giant"].lag)
	}
}

func TestACrawlThatResumesLastAfterARestartOfAllNodesIsRepaid(t *testing.T) {
	for token, owed := range map[int64]float64{1: 0, 7: 40} { // The first token is a new crawl's.
		p := plannerOf(10, "a")
		for now := 0.0; now <= 4; now += reportInterval {
			holder := holds("a", wants("rival", 1, 100))
			holder.Flows = []*wire.FlowUsage{{Crawl: "rival", Busy: 10, Earned: 10}}
			if now == 4 {
				holder.Demands = append(holder.Demands, wants("late", 1, 100))
				holder.Demands[1].Token = token
			}
			round(p, now, holder)
		}
		if lag := p.byCrawl["late"].lag; lag < owed-1 || lag > owed+1 {
			t.Errorf("under token %d it lags by %.1f slot-seconds, and not %.0f", token, lag, owed)
		}
	}
}

func TestATenantIsNotRepaidWhatItsOwnCrawlsTookFromEachOther(t *testing.T) {
	p := plannerOf(100, "a")
	for now := 0.0; now <= 15; now += reportInterval {
		stalled := ownedBy("heavy", wants("stalled", 100, 1000))
		if 10 <= now && now < 15 {
			stalled.Slots, stalled.Limit = 0, "store"
		}
		obey(p, now, holds("a", stalled, ownedBy("heavy", wants("sibling", 100, 1000)), wants("rival", 4, 1000)))
	}
	stalled, sibling := p.byCrawl["stalled"].lag, p.byCrawl["sibling"].lag
	if stalled < 75 || stalled+sibling > 10 {
		t.Errorf("the crawl that left its slots lags by %.0f slot-seconds, and the one that took them by %.0f", stalled, sibling)
	}
}

// restartAll ends every node. The late crawls are loaded two seconds after the others.
func (s *sim) restartAll(late []*simCrawl) {
	var held []*simCrawl
	for _, w := range slices.Clone(s.workers) {
		for held = append(held, w.held...); len(w.held) > 0; {
			w.held[0].release()
		}
		if !w.dead {
			s.kill(w)
			s.addWorker()
		}
	}
	s.killLeader(0)
	for _, c := range held {
		c.token = 2
		s.after(map[bool]float64{false: takeoverTime, true: takeoverTime + 2}[slices.Contains(late, c)], func() { s.pickHolder().hold(c) })
	}
}

// crowdedStorm has the crawls of lab/promises. It returns what each single giant had, as a multiple of what a tenant of twenty had for the same weight.
func crowdedStorm(seed uint64) (parts []float64) {
	s := newSim(simConfig{seed: seed, workers: 6, slots: 24})
	single := []*simCrawl{s.add(giant(1, 0.3)), s.add(giant(2, 1.2)), s.add(giant(4, 0.7))}
	var heavy []*simCrawl
	for range 20 {
		spec := giant(10, 0.8)
		spec.owner = &wire.Owner{Tenant: "heavy", TotalWeight: 10}
		heavy = append(heavy, s.add(spec))
	}
	s.every(1, 0.7, func() { s.add(crawlSpec{weight: 1, connections: 4, latency: 0.2, delay: 0.2, pages: 40, misreport: 2}) })
	s.run(5)
	s.add(giant(1, 25))
	s.at(150, func() { s.restartAll(single) })
	s.storm(single)
	var perWeight float64
	for _, c := range heavy {
		perWeight += c.slots(100, 400) / 10
	}
	for _, c := range single {
		parts = append(parts, c.slots(100, 400)/float64(c.weight)/perWeight)
	}
	return parts
}

// A stall at the end of a window is repaid after it, so single storms vary by several points.
func TestSingleGiantsKeepUpWithATenantOfManyInStorms(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const storms = 6
	var mean float64
	for seed := range uint64(storms) {
		mean += slices.Min(crowdedStorm(seed)) / storms
	}
	if t.Logf("the worst giant had %.1f%% as much, on average", 100*mean); mean < 0.97 {
		t.Error("it falls behind")
	}
}

// halt stops all workers for a while. They keep their crawls.
func (s *sim) halt(at, seconds float64) {
	for _, w := range s.workers {
		s.at(at, func() { w.halted = true })
		s.at(at+seconds, func() {
			w.halted = false
			for _, f := range slices.Clone(w.flows) {
				f.feed()
			}
		})
	}
}

// After a restore all crawls go on at once, and the giants have seemed to want nothing. The others can never make up for a wait.
func TestCrawlsWhoseDemandIsMetAreBackAtFullSpeedRightAfterAStallOfAll(t *testing.T) {
	simulate(t, simConfig{workers: 6, slots: 24}, func(t *testing.T, s *sim) {
		modest := map[*simCrawl]float64{
			s.add(crawlSpec{weight: 5, connections: 10, latency: 0.5}):            10,
			s.add(crawlSpec{weight: 3, connections: 8, latency: 0.4, delay: 0.4}): 4,
		}
		all := append(slices.SortedFunc(maps.Keys(modest), func(a, b *simCrawl) int { return a.weight - b.weight }), s.add(giant(2, 1.2)), s.add(giant(4, 0.7)))
		for range 20 {
			spec := giant(10, 0.8)
			spec.owner = &wire.Owner{Tenant: "heavy", TotalWeight: 10}
			all = append(all, s.add(spec))
		}
		const stalls, every, lasts, watched = 20, 30, 3, 5
		for i := range stalls {
			at := float64((i + 1) * every)
			if i%4 < 2 {
				for _, c := range all {
					s.stall(c, at, lasts)
				}
			} else {
				s.halt(at, lasts)
			}
			if i%2 == 0 {
				s.at(at, func() { s.killLeader(1.5) })
			}
		}
		s.run((stalls + 1) * every)
		for _, c := range all[:len(modest)] {
			demand := modest[c]
			var part float64
			for i := range stalls {
				from := (i+1)*every + lasts
				part += c.slots(from, from+watched) / demand / stalls
			}
			if t.Logf("a crawl of %v slots had %.1f%% of them", demand, 100*part); part < 0.9 {
				t.Error("that is too little")
			}
		}
	})
}
