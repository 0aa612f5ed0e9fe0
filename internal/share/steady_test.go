package share

import (
	"fmt"
	"maps"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// A throng is one worker of 100 slots, with a giant and 40 crawls that want half a slot each. Those are one tenant's.
type throng struct {
	*testing.T
	planner *Planner
	digest  Digest
	demands []*wire.Demand // the giant's is the last
	busy    map[string]float64
	now     float64
	report  *wire.Usage
	grants  map[string]*wire.Grant
}

func newThrong(t *testing.T, totalWeight int32) *throng {
	c := &throng{T: t, busy: map[string]float64{}}
	for i := range 40 {
		c.demands = append(c.demands, wants(fmt.Sprint(i), 10, 0.5))
		c.demands[i].Owner = &wire.Owner{Tenant: "small", TotalWeight: totalWeight}
	}
	c.demands = append(c.demands, wants("giant", 10, 1000))
	c.elect()
	for c.rounds(1); len(c.report.Steady) < 40 || len(c.planner.accounts) > 1; c.rounds(1) {
		if c.now > 4 {
			t.Fatalf("only %d crawls are steady, and %d were planned", len(c.report.Steady), len(c.planner.accounts))
		}
	}
	return c
}

func (c *throng) elect() {
	c.planner = plannerOf(100, "a")
	c.planner.describedPerSecond = 1
}

func (c *throng) rounds(n int) {
	for range n {
		c.now, c.report = c.now+0.5, holds("a")
		for _, d := range c.demands {
			busy := max(c.grants[d.Crawl].GetSlots(), c.busy[d.Crawl])
			c.report.Demands = append(c.report.Demands, proto.CloneOf(d))
			c.report.Flows = append(c.report.Flows, &wire.FlowUsage{Crawl: d.Crawl, Busy: busy, Earned: busy, Held: true})
		}
		c.digest.Shorten(c.report)
		c.planner.Report(simTime(c.now), c.report)
		answer := c.planner.Grants("a")
		c.digest.Restore(c.report, answer)
		c.grants = map[string]*wire.Grant{}
		for _, g := range answer.GetGrants() {
			if c.grants[g.Crawl] != nil {
				c.Fatalf("crawl %s has two grants", g.Crawl)
			}
			c.grants[g.Crawl] = g
		}
		c.planner.Plan(simTime(c.now))
	}
}

func (c *throng) mustHave(crawl string, slots float64) {
	c.Helper()
	if got, standing := c.grants[crawl].GetSlots(), maps.Collect(c.planner.Standings())[crawl]; math.Abs(got-slots) > 0.1*slots || !about(standing.Share, slots) {
		c.Errorf("at %v s, crawl %s has %.2f slots and a share of %.2f, want %.2f", c.now, crawl, got, standing.Share, slots)
	}
}

func TestSteadyCrawlsKeepTheirSlotsAndAreSeldomDescribed(t *testing.T) {
	c, described := newThrong(t, 100), 0
	for range 100 {
		c.rounds(1)
		c.mustHave("0", 0.5)
		c.mustHave("giant", 80)
		described += len(c.report.Demands) - 1
	}
	if described < 40*8 || described > 40*10 {
		t.Errorf("40 steady crawls were described %d times in 50 s", described)
	}
}

func TestAChangeReachesSteadyCrawlsAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(*throng)
		total        int32
		rounds       int
		first, giant float64
	}{
		"one wants more":              {func(c *throng) { c.demands[0].Slots = 10.5 }, 0, 2, 10.5, 70},
		"half of them end":            {func(c *throng) { c.demands = append(c.demands[:20], c.demands[40]) }, 100, 2, 0.5, 90},
		"the level falls below them":  {func(c *throng) { c.demands[40].Weight = 3600 }, 0, 3, 0.25, 90},
		"their tenant's total binds":  {func(c *throng) { c.demands[40].Weight = 900 }, 100, 3, 0.25, 90},
		"a new leader knows none yet": {(*throng).elect, 100, 3, 0.5, 80},
	} {
		t.Run(name, func(t *testing.T) {
			c := newThrong(t, test.total)
			test.change(c)
			c.rounds(test.rounds)
			c.mustHave("0", test.first)
			c.mustHave("giant", test.giant)
		})
	}
}

func TestASteadyCrawlIsDescribedWhenItsReasonOrItsUseChanges(t *testing.T) {
	c := newThrong(t, 100)
	c.demands[0].Limit, c.busy["1"] = "host", 4
	if c.rounds(1); len(c.report.Demands) != 3 || maps.Collect(c.planner.Standings())["0"].Limit != "host" || maps.Collect(c.planner.Standings())["1"].InUse < 1 {
		t.Errorf("the report described %v", c.report.Demands)
	}
}

func TestAReportAfterALostAnswerIsWhole(t *testing.T) {
	c := newThrong(t, 100)
	c.digest.Restore(c.report, nil)
	if c.rounds(1); len(c.report.Steady) > 0 || len(c.grants) != 41 {
		t.Errorf("%d crawls were only named, and %d have grants", len(c.report.Steady), len(c.grants))
	}
}

// If no report fails between two leaders, the first that the new one hears only names the steady crawls.
func TestANewLeaderDoesNotGiveAwayTheSlotsOfCrawlsThatAreOnlyNamed(t *testing.T) {
	c := newThrong(t, 100)
	c.elect()
	for range 4 {
		if c.rounds(1); len(c.grants) > 0 { // Otherwise the last leader's stand.
			c.mustHave("giant", 80)
			c.mustHave("0", 0.5)
		}
	}
	c.mustHave("giant", 80)
}
