package share

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// planBeside plans for a giant on w0 of four workers, of which some cannot reach w0. It returns their grants.
func planBeside(cut ...string) map[string]*wire.Grants {
	p, now, grants := NewPlanner(), time.Unix(1e9, 0), map[string]*wire.Grants{}
	names := []string{"w0", "w1", "w2", "w3"}
	for _, name := range names {
		p.Join(&wire.Lease{Id: name, Name: name, Address: name, Slots: 8})
	}
	for range 4 {
		now = now.Add(500 * time.Millisecond)
		for _, name := range names {
			usage := &wire.Usage{Lease: name}
			if name == "w0" {
				usage.Demands = []*wire.Demand{{Crawl: "giant", Weight: 1, Slots: 1000, LatencyS: 0.1}}
			}
			if slices.Contains(cut, name) {
				usage.Unreached = []string{"w0"}
			} else if g := grants[name].GetGrants(); len(g) > 0 {
				usage.Flows = []*wire.FlowUsage{{Crawl: "giant", Busy: g[0].Slots, Earned: g[0].Slots, Held: name == "w0"}}
			}
			p.Report(now, usage)
		}
		p.Plan(now)
		for _, name := range names {
			grants[name] = p.Grants(name)
		}
	}
	return grants
}

func TestNoLoanIsBookedOnAWorkerThatCannotReachTheHolder(t *testing.T) {
	grants := planBeside("w1")
	for name, g := range grants {
		if (len(g.Grants) == 0) != (name == "w1") || len(g.Moves) > 0 {
			t.Errorf("%s got %v", name, g)
		}
	}
	if level := fmt.Sprintf("%.0f", grants["w0"].Level); level != "24" {
		t.Errorf("the giant is owed %s slots, where it can use 24", level)
	}
}

func TestAGiantSoonLeavesAHolderThatNoBorrowerReaches(t *testing.T) {
	if moves := planBeside("w1", "w2", "w3")["w0"].Moves; len(moves) != 1 {
		t.Errorf("after two seconds it has the orders %v", moves)
	}
}
