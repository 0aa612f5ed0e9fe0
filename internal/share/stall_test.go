package share

import (
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

// besideStalls runs a worker of 64 slots for a minute. It borrows a giant, whose hosts come due at 1,000 a second.
// Their server answers in 20 ms, but not at all in the first stallMs of each second. A polite crawl has a site
// of its own, and rests for 100 ms between requests of 20 ms. The grants are those that a real leader gave.
func besideStalls(stallMs int) (politePages int, giantSlots float64) {
	const totalMs, latencyMs, restMs = 60_000, 20, 100
	s := NewSlicer(64)
	giant := s.Open(simTime(0), FlowOptions{Crawl: "giant", Tenant: "attacker", Borrowed: true})
	polite := s.Open(simTime(0), FlowOptions{Crawl: "polite", Tenant: "victim"})
	s.Apply(simTime(0), &wire.Grants{Grants: []*wire.Grant{
		{Crawl: "giant", Slots: 63.4, Rate: 66.6, Borrowed: true}, {Crawl: "polite", Slots: 0.18, Rate: 1.36},
	}})
	ending, restsUntil := map[int][]*Request{}, 0
	for ms := range totalMs {
		now := simTime(float64(ms) / 1000)
		for _, r := range ending[ms] {
			s.Release(now, r, 0)
		}
		if ms >= restsUntil && s.Room(now, polite) > 0 {
			end := ms + latencyMs
			ending[end] = append(ending[end], s.Start(now, polite, 0, nil))
			politePages, restsUntil = politePages+1, end+restMs
		}
		if s.Room(now, giant) > 0 {
			end := ms + max(0, stallMs-ms%1000) + latencyMs
			ending[end] = append(ending[end], s.Start(now, giant, 0, nil))
		}
		if r := s.Step(now).Abort; r != nil {
			for end := range ending {
				ending[end] = without(ending[end], r)
			}
			s.Release(now, r, 0)
		}
		giantSlots += float64(giant.Running()) / totalMs
	}
	return politePages, giantSlots
}

// The giant uses less than is booked for it, so its bucket stays full, which must not let it take the whole burst.
func TestAGiantWhoseSitesStallKeepsNoPoliteCrawlWaiting(t *testing.T) {
	usual, _ := besideStalls(0)
	pages, giantSlots := besideStalls(500)
	if usual != 500 || giantSlots > 0.9*64 {
		t.Fatalf("the polite crawl has %d pages without stalls, want 500; the giant uses %.1f slots with them, and should leave some", usual, giantSlots)
	}
	if part := float64(pages) / float64(usual); part < 0.9 {
		t.Errorf("the polite crawl got %.0f%% of its pages, though the giant used only %.0f of 64 slots", 100*part, giantSlots)
	}
}
