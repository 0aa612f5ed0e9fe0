package share

import (
	"fmt"
	"math"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

// A machine is workers of 64 slots that share cores, and obey their grants.
type machine struct {
	reports []*wire.Usage
	// cpu says how long its workers wait, and how idle its cores are, with so many slots in use.
	cpu func(used float64) (wait, idle float64)
}

func newMachine(p *Planner, name string, workers int, cpu func(used float64) (wait, idle float64)) *machine {
	m := &machine{cpu: cpu}
	for i := range workers {
		usage := holds(fmt.Sprint(name, i))
		usage.Cores, m.reports = name, append(m.reports, usage)
		p.Join(&wire.Lease{Id: usage.Lease, Address: usage.Lease, Slots: 64})
	}
	return m
}

// bears returns the cpu of a machine whose cores are busy with so many slots in use.
func bears(slots float64) func(float64) (wait, idle float64) {
	return func(used float64) (float64, float64) { return max(0, used/slots-1) / 2, max(0, 1-used/slots) }
}

func (m *machine) used() (slots float64) {
	for _, usage := range m.reports {
		for _, u := range usage.Flows {
			slots += u.Busy
		}
	}
	return slots
}

func (m *machine) hold(worker int, d *wire.Demand) {
	m.reports[worker].Demands = append(m.reports[worker].Demands, d)
}

func runMachines(p *Planner, from, to float64, machines ...*machine) {
	for now := from; now < to; now += reportInterval {
		var reports []*wire.Usage
		for _, m := range machines {
			wait, idle := m.cpu(m.used())
			for _, usage := range m.reports {
				usage.CpuWaitS, usage.CpuIdle = wait, idle
				if grants := p.Grants(usage.Lease); grants != nil {
					usage.Withheld = grants.Withheld
				}
			}
			reports = append(reports, m.reports...)
		}
		obey(p, now, reports...)
	}
}

func TestAShortageOfCPUIsDividedByWeightAndSparesSmallCrawls(t *testing.T) {
	p := NewPlanner()
	m := newMachine(p, "a", 10, bears(100))
	m.hold(0, wants("heavy", 900, 1000))
	m.hold(1, wants("light", 100, 1000))
	m.hold(2, wants("small", 1, 0.5))
	check := func(when string) {
		heavy, light, small := booked(p, "heavy"), booked(p, "light"), booked(p, "small")
		if used := m.used(); used < 90 || used > 115 || math.Abs(heavy/light-9) > 0.5 || small < 0.49 {
			t.Errorf("%s: %.0f slots are in use where 100 can be served, and %.1f, %.1f and %.2f are booked", when, used, heavy, light, small)
		}
	}
	runMachines(p, 0, 30, m)
	check("after 30 s")

	p = NewPlanner()
	newMachine(p, "a", 10, nil)
	runMachines(p, 30, 31.5, m)
	check("under a new leader")

	m.cpu = bears(1000)
	if runMachines(p, 31.5, 45, m); m.used() < 630 {
		t.Errorf("%.0f of 640 slots are in use after the shortage", m.used())
	}
}

func TestACostlyCrawlBearsTheShortageThatItCauses(t *testing.T) {
	p := NewPlanner()
	m := newMachine(p, "a", 10, nil)
	for i, name := range []string{"costly", "plain", "other"} {
		m.hold(i, wants(name, 1, 1000))
	}
	cost := map[string]float64{"costly": 50, "plain": 1, "other": 2}
	for now := 0.0; now < 60; now += reportInterval {
		var load float64
		for _, usage := range m.reports {
			usage.Flows = nil
			for _, g := range p.Grants(usage.Lease).GetGrants() {
				usage.Flows = append(usage.Flows, &wire.FlowUsage{Crawl: g.Crawl, Busy: g.Slots, Earned: g.Slots, Requests: g.Slots, Cpu: g.Slots * cost[g.Crawl]})
				load += g.Slots * cost[g.Crawl]
			}
		}
		for _, usage := range m.reports {
			usage.CpuWaitS, usage.CpuIdle = bears(1000)(load)
		}
		round(p, now, m.reports...)
	}
	if costly, plain, other := booked(p, "costly"), booked(p, "plain"), booked(p, "other"); plain < 180 || !about(other, plain) || costly < 7 || costly > 9 {
		t.Errorf("%.1f slots are booked for it, and %.0f and %.0f for the others; want 8, 200 and 200", costly, plain, other)
	}
}

func TestWaitsThatFewerSlotsCannotShortenLeaveMostSlots(t *testing.T) {
	for _, c := range []struct{ wait, idle, least float64 }{{0.06, 0.15, 630}, {0.027, 0, 480}} {
		p := NewPlanner()
		m := newMachine(p, "a", 10, func(float64) (float64, float64) { return c.wait, c.idle })
		m.hold(0, wants("giant", 1, 1000))
		if runMachines(p, 0, 300, m); m.used() < c.least {
			t.Errorf("%+v: %.0f of 640 slots are in use", c, m.used())
		}
	}
}

// Other programs take the CPU, so the waits are the same however little the workers do.
func TestWorkersLetGoOfWaitsThatTheyCannotShorten(t *testing.T) {
	p := NewPlanner()
	m := newMachine(p, "a", 10, func(float64) (wait, idle float64) { return 0.04, 0 })
	m.hold(0, wants("giant", 1, 1000))
	for _, usage := range m.reports {
		usage.CpuPart = 0.005
	}
	if runMachines(p, 0, 300, m); m.used() < 0.9*640 {
		t.Errorf("after five minutes %.0f of 640 slots are in use", m.used())
	}
}

// The kernel gives the workers a sixteenth of the core, however much they ask for.
func TestWorkersThatOthersCrowdHoldTheirGiantsBackAndSpareSmallCrawls(t *testing.T) {
	p := NewPlanner()
	m := newMachine(p, "a", 10, bears(20))
	m.hold(0, wants("giant", 50, 1000))
	crawls := m.holdPolite(60)
	for _, usage := range m.reports {
		usage.CpuPart = 0.006
	}
	if runMachines(p, 0, 60, m); m.used() > 30 {
		t.Errorf("%.0f slots are in use where 20 can be served", m.used())
	}
	for _, d := range crawls[:20] {
		if got := booked(p, d.Crawl); got < 0.95*d.Slots {
			t.Errorf("the weight %d has %.2f slots of %v", d.Weight, got, d.Slots)
		}
	}
}

// The host of a virtual machine takes its CPU for 3 s in every 12, and the work that has piled up then fills its cores.
func TestPausesOfAMachineWithTimeToSpareAreNoShortage(t *testing.T) {
	p := NewPlanner()
	m := newMachine(p, "a", 10, nil)
	m.hold(0, wants("giant", 1, 1000))
	for now := 0.0; now < 120; now += reportInterval {
		m.cpu = func(float64) (wait, idle float64) {
			if math.Mod(now, 12) < 3 {
				return 0.3, 0.02
			}
			return 0.12, 0.3
		}
		if runMachines(p, now, now+reportInterval, m); p.withheld > 0 {
			t.Fatalf("at %v s, %.2f of the slots are withheld", now, p.withheld)
		}
	}
}

// holdPolite gives the machine crawls of the weights 1 to 20, which each make a request a second.
func (m *machine) holdPolite(count int) (crawls []*wire.Demand) {
	for i := range count {
		d := wants(fmt.Sprint("polite", i), 1+i%20, 0.3)
		d.LatencyS = 0.3
		m.hold(i%len(m.reports), d)
		crawls = append(crawls, d)
	}
	return crawls
}

func TestPoliteCrawlsThatFillTheCoresAreSlowedByWeightAndNoneStandsStill(t *testing.T) {
	for _, bearable := range []float64{150, 5} {
		p := NewPlanner()
		m := newMachine(p, "a", 10, bears(bearable))
		m.hold(0, wants("giant", 50, 1000))
		crawls := m.holdPolite(1000)
		runMachines(p, 0, 90, m)
		for _, d := range crawls[:20] {
			owed := min(d.Slots, p.level*float64(d.Weight))
			if got := booked(p, d.Crawl); got < 0.9*max(owed, d.LatencyS/longestGap) {
				t.Errorf("where %v slots can be served, the weight %d has %.4f, and is owed %.4f", bearable, d.Weight, got, owed)
			}
		}
		if used := m.used(); used > max(1.2*bearable, 45) {
			t.Errorf("%.0f slots are in use where %v can be served", used, bearable)
		}
	}
}

func TestPoliteCrawlsOfAShortMachineAreLentToAnother(t *testing.T) {
	p := NewPlanner()
	short, well := newMachine(p, "short", 4, bears(20)), newMachine(p, "well", 4, bears(1000))
	crawls := short.holdPolite(200)
	runMachines(p, 0, 60, short, well)
	for _, d := range crawls {
		if got := booked(p, d.Crawl); got < 0.9*d.Slots {
			t.Fatalf("%s has %.2f slots, while %.0f lie idle elsewhere", d.Crawl, got, 256-well.used())
		}
	}
}

// A worker that has a core to itself never waits for that.
func TestWorkersOfferLessWhileTheirSmallCrawlsAreBehind(t *testing.T) {
	p := NewPlanner()
	m := newMachine(p, "a", 10, func(float64) (wait, idle float64) { return 0, 0 })
	m.holdPolite(1000)
	for now := 0.0; now < 90; now += reportInterval {
		for _, usage := range m.reports {
			usage.Behind = min(max(m.used()/150-1, 0), 1)
		}
		runMachines(p, now, now+reportInterval, m)
	}
	if used := m.used(); used < 140 || used > 180 {
		t.Errorf("%.0f slots are in use where 150 can be served", used)
	}
}

func TestATenantOfCheapCrawlsIsSparedWhileOthersSmallCrawlsAreBehind(t *testing.T) {
	p := NewPlanner()
	m := newMachine(p, "a", 2, nil)
	for i, d := range m.holdPolite(300) {
		d.Owner = &wire.Owner{Tenant: fmt.Sprint("costly", i%3), TotalWeight: 10}
	}
	fast, polite := wants("fast", 1, 10), wants("cheap", 1, 0.3)
	for _, d := range []*wire.Demand{fast, polite} {
		d.Owner = &wire.Owner{Tenant: "cheap", TotalWeight: 10}
		m.hold(0, d)
	}
	for now := 0.0; now < 90; now += reportInterval {
		for _, usage := range m.reports {
			usage.Flows, usage.Behind = nil, 1
			for _, g := range p.Grants(usage.Lease).GetGrants() {
				cost := 0.1
				if g.Tenant == "cheap" {
					cost = 0.002
				}
				usage.Flows = append(usage.Flows, &wire.FlowUsage{Crawl: g.Crawl, Busy: g.Slots, Earned: g.Slots, Cpu: g.Slots * cost})
			}
		}
		round(p, now, m.reports...)
	}
	if fast, polite := booked(p, "fast"), booked(p, "cheap"); p.withheld < 0.5 || fast < 9.5 || polite < 0.285 {
		t.Errorf("with %.2f withheld, its crawls have %.1f of 10 slots and %.2f of 0.3", p.withheld, fast, polite)
	}
}

func TestOnlyManySmallCrawlsOfSeveralTenantsShowThatAWorkerIsBehind(t *testing.T) {
	type group struct {
		tenant        string
		count, behind int
		demand        float64
	}
	for name, c := range map[string]struct {
		groups []group
		want   float64
	}{
		"the only tenant":       {[]group{{"a", 20, 10, 0.3}}, 0.5},
		"every tenant":          {[]group{{"a", 20, 15, 0.3}, {"b", 10, 5, 1}, {"c", 10, 0, 1}}, 0.25},
		"one tenant's are dear": {[]group{{"a", 100, 100, 0.3}, {"b", 2, 0, 0.3}}, 0},
		"beside a giant":        {[]group{{"a", 100, 100, 0.3}, {"b", 1, 0, 50}}, 0},
		"giants":                {[]group{{"a", 10, 10, 50}, {"b", 10, 10, 50}}, 0},
		"a few":                 {[]group{{"a", 3, 3, 1}}, 0},
	} {
		s := NewSlicer(64)
		var demands []*wire.Demand
		for _, g := range c.groups {
			for i := range g.count {
				id := fmt.Sprint(g.tenant, i)
				s.Open(simTime(0), FlowOptions{Crawl: id, Tenant: g.tenant, IsBehind: func() bool { return i < g.behind }})
				demands = append(demands, wants(id, 1, g.demand))
			}
		}
		if s.NoteDemands(simTime(0), demands); s.Behind() != c.want {
			t.Errorf("%s: got %v, want %v", name, s.Behind(), c.want)
		}
	}
}

func TestAMachineThatIsShortOfCPUSlowsNoOther(t *testing.T) {
	p := NewPlanner()
	short, well := newMachine(p, "short", 4, bears(50)), newMachine(p, "well", 6, bears(1000))
	for i := range 3 {
		short.hold(i, wants(fmt.Sprint("giant", i), 1, 1000))
	}
	if runMachines(p, 0, 60, short, well); short.used() > 60 || short.used() < 40 || well.used() < 0.98*6*64 {
		t.Errorf("%.0f slots are in use where 50 can be served, and %.0f of the other machine's 384", short.used(), well.used())
	}
}

// Its neighbours on the same cores wait for nothing.
func TestCrawlsLeaveAWorkerThatIsStarvedAlone(t *testing.T) {
	p := NewPlanner()
	well := newMachine(p, "a", 5, bears(1000))
	starved := newMachine(p, "starved", 1, func(float64) (float64, float64) { return 0.45, 0.05 })
	starved.reports[0].Cores = "a"
	starved.hold(0, wants("giant", 1, 1000))
	runMachines(p, 0, 3, well, starved)
	if moves := p.Grants("starved0").Moves; len(moves) > 0 {
		t.Errorf("after a hiccup, it is ordered %v", moves)
	}
	runMachines(p, 3, 15, well, starved)
	if moves := p.Grants("starved0").Moves; len(moves) != 1 || starved.used() > 16 || well.used() < 0.98*5*64 {
		t.Errorf("it is ordered %v, and uses %.0f slots; the others use %.0f", moves, starved.used(), well.used())
	}
}

func TestAWorkerThatIsShortOfCPULeavesItsSpareSlotsFree(t *testing.T) {
	s := NewSlicer(64)
	f := s.Open(simTime(0), FlowOptions{Crawl: "c"})
	s.Apply(simTime(0), &wire.Grants{Withheld: 0.5, Grants: []*wire.Grant{{Crawl: "c", Slots: 8, Rate: 8}}})
	var open []*Request
	var mean float64
	for tick := range 6000 {
		now := simTime(float64(tick) / 100)
		for len(open) > 0 && open[0].since < float64(tick)/100-0.5 {
			s.Release(now, open[0], 0)
			open = open[1:]
		}
		for s.Room(now, f) > 0 {
			open = append(open, s.Start(now, f, 0, nil))
		}
		mean += float64(len(open)) / 6000
	}
	if mean < 7.5 || mean > 8.5 {
		t.Errorf("it had %.1f requests open, at a rate of 8", mean)
	}
}
