package share

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

func ownedBy(tenant string, d *wire.Demand) *wire.Demand {
	d.Owner = &wire.Owner{Tenant: tenant, TotalWeight: 4}
	return d
}

func TestATenantsSharesKeepToItsTotalWeight(t *testing.T) {
	p := plannerOf(75, "a")
	round(p, 0, holds("a",
		ownedBy("over", wants("light", 100, 1000)), ownedBy("over", wants("heavy", 300, 1000)),
		ownedBy("under", wants("polite", 900, 5)), ownedBy("under", wants("wide", 1, 1000)),
		wants("operator's", 2, 1000)))
	for name, want := range map[string]Standing{
		"light": {Share: 10, Limit: crawl.ByTenant}, "heavy": {Share: 30, Limit: crawl.ByTenant},
		"polite": {Share: 5, Limit: crawl.ByPoliteness}, "wide": {Share: 10, Limit: crawl.ByShare}, "operator's": {Share: 20, Limit: crawl.ByShare},
	} {
		if got, _ := p.Standing(name); !about(got.Share, want.Share) || got.Limit != want.Limit {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}

// The victim is owed half of the slots. Its neighbour's hundred crawls could each keep one for an hour.
func TestManyCrawlsGainATenantNoSlots(t *testing.T) {
	long.AndWithRace(t)
	for _, latency := range []float64{0.2, 20, 3600} {
		t.Run(fmt.Sprint(latency, " s"), func(t *testing.T) {
			simulate(t, simConfig{workers: 2, slots: 32}, func(t *testing.T, s *sim) {
				victim := s.add(giant(10, 0.5))
				s.run(10)
				for range 100 {
					s.add(crawlSpec{weight: 1000, connections: 4, latency: latency, owner: &wire.Owner{Tenant: "attacker", TotalWeight: 10}})
				}
				s.run(620)
				for from := 10; from <= 310; from += 100 {
					var got float64
					for _, seconds := range victim.got[min(from, len(victim.got)):min(from+windowSeconds, len(victim.got))] {
						got += seconds
					}
					if part := got / (32 * windowSeconds); part < 0.9 {
						t.Errorf("from %d s, the victim got %.0f%% of its share", from, 100*part)
					}
				}
			})
		})
	}
}

func TestAFloodOfNewCrawlsLeavesASlotForAnotherTenantsFirstRequest(t *testing.T) {
	s, now := NewSlicer(64), simTime(0)
	var flood []*Flow
	for i := range 500 {
		flood = append(flood, s.Open(now, FlowOptions{Crawl: fmt.Sprint(i), Tenant: "attacker", Weight: 1}))
	}
	for _, f := range flood {
		s.Start(now, f, 0, nil)
	}
	if s.open < 64 || s.Start(now, s.Open(now, FlowOptions{Crawl: "new", Tenant: "other", Weight: 1}), 0, nil) == nil {
		t.Errorf("the other tenant's crawl could not start, beside %d requests", s.open)
	}
}

// Crawls of long seed lists and long delays report far less demand than they have, and are taken for polite ones.
func TestCrawlsThatUnderstateTheirDemandLeaveANeighbourItsBooking(t *testing.T) {
	const ticks, tick, ticksPerRequest = 6000, 0.01, 20
	s, grants := NewSlicer(64), &wire.Grants{Grants: []*wire.Grant{{Crawl: "victim", Slots: 16, Rate: 16}}}
	victim := s.Open(simTime(0), FlowOptions{Crawl: "victim", Weight: 1})
	flows := []*Flow{victim}
	for i := range 24 {
		flows = append(flows, s.Open(simTime(0), FlowOptions{Crawl: fmt.Sprint(i), Weight: 1}))
		grants.Grants = append(grants.Grants, &wire.Grant{Crawl: fmt.Sprint(i), Slots: 2, Rate: 5})
	}
	s.Apply(simTime(0), grants)
	ending, got := map[int][]*Request{}, 0.0
	for n := range ticks {
		now := simTime(float64(n) * tick)
		for _, r := range ending[n] {
			s.Release(now, r, 0)
		}
		for i := range flows {
			if f := flows[(n+i)%len(flows)]; s.Room(now, f) > 0 {
				end := n + ticksPerRequest + (n+i)%7
				ending[end] = append(ending[end], s.Start(now, f, 0, nil))
			}
		}
		got += float64(victim.Running()) / ticks
	}
	if got < 0.9*16 {
		t.Errorf("it got %.1f of the 16 slots that are booked for it", got)
	}
}

func TestOneCrawlsDownloadsDoNotStopItsTenantsOtherCrawls(t *testing.T) {
	for _, connections := range []int{2, 3} {
		t.Run(fmt.Sprint(connections), func(t *testing.T) {
			simulate(t, simConfig{workers: 1, slots: 64}, func(t *testing.T, s *sim) {
				library := &wire.Owner{Tenant: "library", TotalWeight: 10}
				films := s.add(crawlSpec{weight: 1, connections: connections, latency: 400, owner: library})
				s.run(1)
				news := s.add(crawlSpec{weight: 1, connections: 1, latency: 0.02, delay: 1, owner: library})
				s.run(10)
				s.add(giant(1000, 0.5))
				s.run(1000)
				if news.done < 900 || films.done == 0 {
					t.Errorf("beside %d downloads a crawl saved %d pages of 990, and %d of those ended", connections, news.done, films.done)
				}
			})
		})
	}
}

func TestALongDownloadEndsThoughAnOlderCrawlFillsItsTenantsPart(t *testing.T) {
	for _, latency := range []float64{7, 40} {
		t.Run(fmt.Sprint(latency, " s"), func(t *testing.T) {
			simulate(t, simConfig{workers: 1, slots: 64}, func(t *testing.T, s *sim) {
				library := &wire.Owner{Tenant: "library", TotalWeight: 10}
				s.add(giant(1000, 0.5))
				s.run(10)
				s.add(crawlSpec{weight: 1, connections: 1, latency: latency, owner: library})
				s.run(1)
				films := s.add(crawlSpec{weight: 1, connections: 2, latency: 300, owner: library})
				news := s.add(crawlSpec{weight: 1, connections: 1, latency: 0.02, delay: 1, owner: library})
				s.run(1500)
				if films.done == 0 || news.done < 1300 {
					t.Errorf("%d downloads ended after %d aborts, and a quick crawl saved %d pages", films.done, films.aborts, news.done)
				}
			})
		})
	}
}
