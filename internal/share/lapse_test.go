package share

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

// stall takes a crawl from its holder, and gives it to another worker, which needs so long to load it and does not know its sites.
func (s *sim) stall(c *simCrawl, at, seconds float64) {
	s.at(at, func() {
		next := s.pickHolder()
		for next == c.holder {
			next = s.pickHolder()
		}
		c.release()
		loading := next.slicer.Open(s.time(), FlowOptions{Crawl: c.name})
		s.after(seconds, func() {
			next.slicer.Close(s.time(), loading)
			c.seenLatency = min(c.seenLatency, firstLatency)
			if next.dead {
				next = s.pickHolder()
			}
			next.hold(c)
		})
	})
}

func TestAGiantIsRepaidWithinItsWindowForStallsOfAFifthOfIt(t *testing.T) {
	simulate(t, simConfig{workers: 6, slots: 24}, func(t *testing.T, s *sim) {
		victim := s.add(giant(4, 0.7))
		for _, weight := range []int{1, 2, 5, 9} {
			s.add(giant(weight, 0.5))
		}
		for at := 30.0; at < 330; at += 50 {
			s.stall(victim, at, 10)
		}
		s.run(340)
		s.judge(t, 20).mustKeepThePromise(t)
	})
}

func TestASlowGiantDoesNotTakeTheSlotsOfCrawlsThatStall(t *testing.T) {
	simulate(t, simConfig{workers: 6, slots: 24}, func(t *testing.T, s *sim) {
		quick := s.addOn(s.workers[0], giant(11, 0.5))
		s.run(5)
		slow := s.addOn(s.workers[1], giant(1, 25))
		s.at(100, func() { s.kill(s.workers[0]) })
		s.stall(quick, 104, 8)
		s.run(140)
		if got := slow.slots(105, 115); got > 1.5*12 {
			t.Errorf("the slow giant is owed 10 slots, and took %.0f", got)
		}
		if got := quick.slots(115, 125); got < 0.9*110 {
			t.Errorf("the quick giant is owed 110 slots, and has %.0f once it is back", got)
		}
	})
}

// The rival is due half of the slots, and cannot reach the borrowers that have them.
func TestATenantIsNotStoppedForUsingSlotsThatOthersLeave(t *testing.T) {
	p := plannerOf(100, "a")
	for now := 0.0; now < 30; now += reportInterval {
		usage := holds("a", ownedBy("heavy", wants("c", 100, 1000)), wants("rival", 4, 1000))
		usage.Flows = []*wire.FlowUsage{{Crawl: "c", Busy: 90, Earned: 90}, {Crawl: "rival", Busy: 10, Earned: 10}}
		if round(p, now, usage); len(p.Grants("a").StoppedTenants) > 0 {
			t.Fatalf("it is stopped after %v s", now)
		}
	}
}

// storm has workers and leaders die, and giants stall, for the last 240 of its 400 s. Other crawls come and go.
func (s *sim) storm(giants []*simCrawl) {
	for at := 20.0; at < 400; at += s.between(20, 50) {
		s.at(at, func() { s.add(crawlSpec{weight: 12, connections: 30, latency: 0.4, pages: 1200}) })
	}
	for at := 160.0; at < 400; at += s.between(3, 14) {
		s.at(at, func() {
			live := slices.DeleteFunc(slices.Clone(s.workers), func(w *simWorker) bool { return w.dead })
			switch kind, c := s.rand.IntN(10), giants[s.rand.IntN(len(giants))]; {
			case kind < 6 && len(live) > 4:
				s.kill(live[s.rand.IntN(len(live))])
				s.after(s.between(2, 10), func() { s.addWorker() })
			case kind < 8 && s.planner != nil:
				s.killLeader(s.between(1, 3))
			case c.holder != nil:
				s.stall(c, s.now, s.between(2, 10))
			}
		})
	}
	s.run(400)
}

func TestGiantsShareWhatAStormLeavesByWeight(t *testing.T) {
	simulate(t, simConfig{workers: 6, slots: 24}, func(t *testing.T, s *sim) {
		quick := []*simCrawl{s.add(giant(1, 0.3)), s.add(giant(2, 1.2)), s.add(giant(4, 0.7)), s.add(giant(10, 0.8))}
		s.run(5)
		all := append(slices.Clone(quick), s.add(giant(1, 25)))
		s.storm(quick[:3])
		var delivered float64
		for _, c := range all {
			delivered += c.slots(100, 400)
		}
		for _, c := range all {
			if part := c.slots(100, 400) / (delivered * float64(c.weight) / 18); part < 0.9 || part > 1.1 {
				t.Errorf("the giant of weight %d and latency %v had %.0f%% of its part", c.weight, c.latency, 100*part)
			}
		}
	})
}
