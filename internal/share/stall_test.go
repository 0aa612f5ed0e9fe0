package share

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

// besideStalls runs a worker of 64 slots for a minute. It borrows a giant for each of dueEveryMs, whose hosts come due so often.
// Their server answers in 20 ms, but not at all in the first stallMs of each second. A polite crawl has a site
// of its own, and rests for 100 ms between requests of 20 ms. The grants are those that a real leader gave
// to one giant, and several have equal parts of that.
func besideStalls(stallMs int, dueEveryMs ...int) (politePages int, giantSlots float64) {
	const totalMs, latencyMs, restMs = 60_000, 20, 100
	s := NewSlicer(64)
	var giants []*Flow
	grants := []*wire.Grant{{Crawl: "polite", Slots: 0.18, Rate: 1.36}}
	for i := range dueEveryMs {
		name, count := fmt.Sprint("giant ", i), float64(len(dueEveryMs))
		giants = append(giants, s.Open(simTime(0), FlowOptions{Crawl: name, Tenant: "attacker", Borrowed: true}))
		grants = append(grants, &wire.Grant{Crawl: name, Slots: 63.4 / count, Rate: 66.6 / count, Borrowed: true})
	}
	polite := s.Open(simTime(0), FlowOptions{Crawl: "polite", Tenant: "victim"})
	s.Apply(simTime(0), &wire.Grants{Grants: grants})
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
		for i, giant := range giants {
			if ms%dueEveryMs[i] == 0 && s.Room(now, giant) > 0 {
				end := ms + max(0, stallMs-ms%1000) + latencyMs
				ending[end] = append(ending[end], s.Start(now, giant, 0, nil))
			}
		}
		if r := s.Step(now).Abort; r != nil {
			for end := range ending {
				ending[end] = without(ending[end], r)
			}
			s.Release(now, r, 0)
		}
		for _, giant := range giants {
			giantSlots += float64(giant.Running()) / totalMs
		}
	}
	return politePages, giantSlots
}

// The giant uses less than is booked for it, so its bucket stays full, which must not let it take the whole burst.
func TestAGiantWhoseSitesStallKeepsNoPoliteCrawlWaiting(t *testing.T) {
	usual, _ := besideStalls(0, 1)
	pages, giantSlots := besideStalls(500, 1)
	if usual != 500 || giantSlots > 0.9*64 {
		t.Fatalf("the polite crawl has %d pages without stalls, want 500; the giant uses %.1f slots with them, and should leave some", usual, giantSlots)
	}
	if part := float64(pages) / float64(usual); part < 0.9 {
		t.Errorf("the polite crawl got %.0f%% of its pages, though the giant used only %.0f of 64 slots", 100*part, giantSlots)
	}
}

// The quicker giant takes half of the burst on credit. The slower is still below its rate then, and takes the rest.
func TestTwoGiantsWhoseSitesStallKeepNoPoliteCrawlWaiting(t *testing.T) {
	usual, _ := besideStalls(0, 1, 4)
	pages, giantSlots := besideStalls(500, 1, 4)
	if usual != 500 || giantSlots > 0.9*64 {
		t.Fatalf("the polite crawl has %d pages without stalls, want 500; the giants use %.1f slots with them, and should leave some", usual, giantSlots)
	}
	if part := float64(pages) / float64(usual); part < 0.9 {
		t.Errorf("the polite crawl got %.0f%% of its pages, though the giants used only %.0f of 64 slots", 100*part, giantSlots)
	}
}
