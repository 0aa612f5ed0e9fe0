package share

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

// hang adds crawls of one connection, each of its own tenant, whose sites never answer. Their URLs have been aborted so often before.
func (s *sim) hang(w *simWorker, crawls, aborts int) {
	for i := range crawls {
		s.after(0.1*float64(i), func() {
			c := s.addOn(w, crawlSpec{weight: 1, connections: 1, latency: 86400, owner: &wire.Owner{Tenant: fmt.Sprint("tenant", i), TotalWeight: 10}})
			if aborts > 0 {
				c.aborted = []int{aborts, aborts}
			}
		})
	}
}

func (c *simCrawl) slots(from, to int) (sum float64) {
	c.got = grown(c.got, to)
	for _, seconds := range c.got[from-c.firstSecond : to-c.firstSecond] {
		sum += seconds
	}
	return sum / float64(to-from)
}

func TestManyCrawlsThatHangInOneSlotEachStarveNobody(t *testing.T) {
	for name, tc := range map[string]struct {
		workers, aborts int
		victim          crawlSpec
		share           float64
	}{
		"a polite crawl":           {1, 0, crawlSpec{weight: 1, connections: 1, latency: 0.1, delay: 0.4}, 0.2},
		"in a cluster with room":   {8, 0, crawlSpec{weight: 1, connections: 1, latency: 0.1, delay: 0.4}, 0.2},
		"a heavy crawl":            {1, 0, crawlSpec{weight: 40, connections: 100, latency: 0.2}, 8},
		"their aborts are used up": {1, maxAborts, crawlSpec{weight: 40, connections: 100, latency: 0.2}, 8},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSim(simConfig{workers: tc.workers, slots: 16})
			s.hang(s.workers[0], 40, tc.aborts)
			s.run(100)
			victim := s.addOn(s.workers[0], tc.victim)
			s.run(402)
			part := victim.slots(101, 401) / tc.share
			t.Logf("it started after %.2f s, and had %.0f%% of its share; %d aborts", victim.started-victim.submitted, 100*part, s.aborts)
			if !(victim.started-victim.submitted < 2) || part < 0.9 {
				t.Error("it was starved")
			}
		})
	}
}

func TestSlowPagesFinishWhileOthersAreAbortedForNewCrawls(t *testing.T) {
	s := newSim(simConfig{workers: 1, slots: 16, exact: true})
	var slow []*simCrawl
	for range 40 {
		slow = append(slow, s.add(crawlSpec{weight: 1, connections: 1, latency: 200, pages: 2}))
	}
	s.every(10, 1, func() { s.add(crawlSpec{weight: 1, connections: 1, latency: 0.1, delay: 0.1, pages: 5}) })
	s.run(1800)
	for _, c := range slow {
		if c.done < c.pages {
			t.Errorf("%s has %d of %d pages, after %d aborts", c.name, c.done, c.pages, c.aborts)
		}
	}
	for _, c := range s.crawls[len(slow) : len(s.crawls)-2] {
		if !(c.started-c.submitted < 2) {
			t.Fatalf("%s started after %.1f s", c.name, c.started-c.submitted)
		}
	}
}

func TestASlowPageIsSavedBesideRequestsThatHangForEver(t *testing.T) {
	for _, seed := range []uint64{0, 23, 27} {
		s := newSim(simConfig{workers: 1, slots: 16, exact: true, seed: seed})
		s.hang(s.workers[0], 40, maxAborts)
		s.every(10, 5, func() { s.add(crawlSpec{weight: 1, connections: 1, latency: 0.1, delay: 0.1, pages: 5}) })
		s.run(100)
		c := s.add(crawlSpec{weight: 1, connections: 1, latency: 200, pages: 1})
		if s.run(1800); c.done == 0 {
			t.Errorf("with seed %d it is not, after %d aborts", seed, c.aborts)
		}
	}
}

func TestRequestsThatHaveJustBegunToHangHoldUpNoOtherCrawl(t *testing.T) {
	s := NewSlicer(16)
	crowd(s)
	f := s.Open(simTime(0), FlowOptions{Crawl: "quick", Tenant: "other"})
	var waited float64
	for waited < windowSeconds && s.Room(simTime(waited), f) == 0 && s.Step(simTime(waited)).Abort == nil {
		waited += pourSeconds
	}
	if waited > 0.5 {
		t.Errorf("it waited for %.2f s", waited)
	}
}

func TestOnlyATenantThatCrowdsOthersOutLosesAYoungRequest(t *testing.T) {
	for name, tenantOf := range map[string]func(i int) string{
		"the crowd is its own tenant's": func(int) string { return "library" },
		"no tenant has over half":       func(i int) string { return fmt.Sprint("tenant", i%2) },
	} {
		s := NewSlicer(16)
		for i, r := range crowd(s) {
			r.flow.Tenant = tenantOf(i)
		}
		f := s.Open(simTime(0), FlowOptions{Crawl: "quick", Tenant: "library"})
		for waited := 0.0; waited < 0.9; waited += pourSeconds {
			if s.Room(simTime(waited), f) > 0 || s.Step(simTime(waited)).Abort != nil {
				t.Fatalf("%s: it has a slot after %.2f s", name, waited)
			}
		}
	}
}

func TestPoliteCrawlsWhoseSitesStallLeaveAHealthyOneASlot(t *testing.T) {
	s, grants := NewSlicer(64), &wire.Grants{Level: 5}
	var flows []*Flow
	var demands []*wire.Demand
	for i := range 31 {
		name := fmt.Sprint(i)
		f := s.Open(simTime(0), FlowOptions{Crawl: name})
		s.spendFresh(f, freshRequests)
		flows, demands = append(flows, f), append(demands, &wire.Demand{Crawl: name, Slots: 4})
		grants.Grants = append(grants.Grants, &wire.Grant{Crawl: name, Slots: 2, Rate: 5})
	}
	s.Apply(simTime(0), grants)
	s.NoteDemands(simTime(0), demands)
	for range 4 {
		for _, f := range flows[1:] {
			s.Start(simTime(0), f, 0, nil)
		}
	}
	if s.Start(simTime(0), flows[0], 0, nil) == nil {
		t.Errorf("they have taken %d of %d", s.open, Ceiling(64))
	}
}
