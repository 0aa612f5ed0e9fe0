package share

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

func plannerOf(slots int, leases ...string) *Planner {
	p := NewPlanner()
	for _, id := range leases {
		p.Join(&wire.Lease{Id: id, Address: id, Slots: int32(slots)})
	}
	return p
}

func holds(lease string, demands ...*wire.Demand) *wire.Usage {
	return &wire.Usage{Lease: lease, Demands: demands}
}

func wants(crawl string, weight int, slots float64) *wire.Demand {
	return &wire.Demand{Crawl: crawl, Weight: int32(weight), Slots: slots, Limit: "politeness"}
}

// round has the Planner hear the reports at the given time, and plan.
func round(p *Planner, seconds float64, reports ...*wire.Usage) {
	for _, usage := range reports {
		p.Report(simTime(seconds), usage)
	}
	p.Plan(simTime(seconds))
}

func grantFor(p *Planner, lease, crawl string) *wire.Grant {
	for _, g := range p.Grants(lease).GetGrants() {
		if g.Crawl == crawl {
			return g
		}
	}
	return nil
}

func about(got, want float64) bool { return math.Abs(got-want) <= usualCut*want }

func TestSharesAreWeightedMaxMin(t *testing.T) {
	p := plannerOf(50, "a", "b")
	round(p, 0, holds("a", wants("polite", 100, 4), wants("light", 1, 500), wants("heavy", 3, 500)),
		holds("b", wants("broken", 1, math.NaN())))
	for crawl, want := range map[string]Standing{
		"polite": {Demand: 4, Share: 4, Limit: "politeness"},
		"light":  {Demand: 500, Share: 24, Limit: "share"},
		"heavy":  {Demand: 500, Share: 72, Limit: "share"},
	} {
		if got, _ := p.Standing(crawl); got != want {
			t.Errorf("%s: got %+v, want %+v", crawl, got, want)
		}
	}
	if grants := p.Grants("b"); len(grants.Grants) != 2 || !about(grantFor(p, "b", "heavy").GetSlots(), 50) {
		t.Errorf("only the largest crawl should borrow, but b has %v", grants)
	}
}

// A hostile neighbour keeps the holder's core busy for a minute, and holds the crawl up for the first seconds of that.
func TestACrawlThatWaitedForTheCPUGetsItsShareBackThoughItsHolderStaysBusy(t *testing.T) {
	p := plannerOf(64, "a", "b")
	victim := &wire.Demand{Crawl: "victim", Weight: 1, Slots: 500, Limit: "cpu", CpuLoad: 0.05}
	a, b := holds("a", victim), holds("b", wants("other", 1, 500), wants("third", 1, 500))
	a.CpuLoad = 1
	for now := 0.0; now < 6; now += reportInterval {
		a.Flows = []*wire.FlowUsage{{Crawl: "victim", Busy: 10, Earned: 10, Full: true}}
		round(p, now, a, b)
	}
	if g := grantFor(p, "a", "victim"); g.MaxRequests == 0 {
		t.Fatalf("it was never limited on its holder: %v", g)
	}
	victim.Limit = "politeness"
	for now := 6.0; now < 12; now += reportInterval {
		obey(p, now, a, b)
	}
	if got := booked(p, "victim"); got < 0.98*128/3 {
		t.Errorf("it has %.1f slots, and is owed %.1f", got, 128.0/3)
	}
}

// What is booked and lies idle goes to the quickest crawl nearby, and not by weight.
func TestCrawlThatWaitsForTheCPUIsBookedLittleMoreThanItUses(t *testing.T) {
	p := plannerOf(64, "a")
	for i := range 40 {
		usage := holds("a", &wire.Demand{Crawl: "costly", Weight: 1, Slots: 500, Limit: "cpu"}, wants("plain", 1, 500))
		usage.Flows = []*wire.FlowUsage{{Crawl: "costly", Busy: 8, Earned: 8, Full: true}, {Crawl: "plain", Busy: 56, Earned: 56}}
		round(p, float64(i)/2, usage)
	}
	if g := grantFor(p, "a", "costly"); g.Slots < 8 || g.Slots > 9 || g.Rate < 16 {
		t.Errorf("a crawl that uses 8 slots, and may soon use more, has %v", g)
	}
}

func TestNewPlannerWaitsForTheWorkersAndKeepsTheirLoans(t *testing.T) {
	p := plannerOf(10, "holder", "idle", "borrower", "silent")
	borrower := &wire.Usage{Lease: "borrower", Flows: []*wire.FlowUsage{{Crawl: "c", Busy: 8, Granted: 8}}}
	round(p, 0, holds("idle"), borrower)
	if grants := p.Grants("borrower"); grants != nil {
		t.Fatalf("granted %v before it had heard from the holder", grants)
	}
	round(p, 2, holds("holder", wants("c", 1, 18)), holds("idle"), borrower)
	if g := grantFor(p, "borrower", "c"); !about(g.GetSlots(), 8) || !g.Borrowed || g.HolderAddress != "holder" {
		t.Errorf("the borrower's grant is %v", g)
	}
	if g := grantFor(p, "idle", "c"); g != nil || p.Grants("silent") != nil {
		t.Errorf("made a needless loan, %v, or answered for a worker that it has not heard", g)
	}
}

func TestNewPlannerLeavesAtHomeTheCrawlThatRunsThere(t *testing.T) {
	p := plannerOf(10, "a", "b")
	holder := holds("a", wants("lent", 9, 100), wants("at home", 11, 100))
	holder.Flows = []*wire.FlowUsage{{Crawl: "at home", Busy: 10, Granted: 10}}
	round(p, 0, holder, holds("b"))
	if g := grantFor(p, "a", "at home"); !about(g.GetSlots(), 10) {
		t.Errorf("on its holder it is now granted %v", g)
	}
}

func TestWaveringDemandLeavesPoliteCrawlsAtHome(t *testing.T) {
	p := plannerOf(64, "a", "b")
	for i := range 10 {
		waver := 1 + 0.02*float64(i%2)
		round(p, float64(i)/2,
			holds("a", wants("polite", 1000, 47.5*waver), wants("neighbour", 60, 1000)),
			holds("b", wants("small", 1, 1.5*waver), wants("giant", 21, 1000)))
		if grantFor(p, "b", "polite") != nil || grantFor(p, "a", "small") != nil {
			t.Fatalf("in round %d, b has %v", i, p.Grants("b"))
		}
	}
}

func TestNewWorkerAndRaisedWeightDoNotWaitForTheNextPlan(t *testing.T) {
	p := plannerOf(10, "a")
	rival := wants("rival", 1, 100)
	round(p, 0, holds("a", wants("c", 1, 100), rival))
	p.Report(simTime(0.2), holds("a", wants("c", 4, 100), rival))
	if g := grantFor(p, "a", "c"); !about(g.GetSlots(), 8) || g.Weight != 4 {
		t.Errorf("with four times the weight, the grant is %v", g)
	}
	p.Join(&wire.Lease{Id: "b", Slots: 10})
	p.Report(simTime(0.4), holds("b"))
	if grantFor(p, "b", "c") == nil {
		t.Error("the new worker is lent nothing")
	}
}

func TestDrainingWorkerBorrowsNothing(t *testing.T) {
	p := plannerOf(10, "a", "b")
	reports := []*wire.Usage{holds("a", wants("giant", 1, 100)), holds("b", wants("own", 1, 1))}
	round(p, 0, reports...)
	if grantFor(p, "b", "giant") == nil {
		t.Fatal("b does not borrow")
	}
	p.Join(&wire.Lease{Id: "b", Slots: 10, Draining: true})
	round(p, 0.5, reports...)
	if grantFor(p, "b", "giant") != nil || !about(grantFor(p, "b", "own").GetSlots(), 1) {
		t.Errorf("draining, b has %v", p.Grants("b"))
	}
}

func TestCrawlReportedByTwoHoldersChangesHandsOnce(t *testing.T) {
	p := plannerOf(10, "old", "new", "borrower")
	giant := wants("giant", 1, 100)
	round(p, 0, holds("old", giant), holds("new"), holds("borrower"))
	for i, step := range []struct {
		reports []*wire.Usage
		holder  string
	}{
		{[]*wire.Usage{holds("old", giant), holds("new", giant)}, "old"},
		{[]*wire.Usage{holds("new", giant)}, "old"},
		{[]*wire.Usage{holds("new", giant)}, "new"},
		{[]*wire.Usage{holds("new", giant), holds("old", giant)}, "new"},
		{[]*wire.Usage{holds("old"), holds("new", giant)}, "new"},
	} {
		round(p, 0.5*float64(i+1), step.reports...)
		standing, _ := p.Standing("giant")
		if g := grantFor(p, "borrower", "giant"); g.GetHolderAddress() != step.holder || standing.Share != 30 {
			t.Errorf("step %d: grant %v and share %v, want holder %s and 30", i, g, standing.Share, step.holder)
		}
	}
	p.Leave("new")
	if _, known := p.Standing("giant"); known || grantFor(p, "borrower", "giant") != nil {
		t.Error("the crawl outlived its holder")
	}
}

func TestCrawlsLeaveAWorkerHoweverManyHavePiledUpOnIt(t *testing.T) {
	p := plannerOf(64, "first", "a", "b", "c", "d", "e", "f", "g")
	first := holds("first")
	for i := range 300 {
		first.Demands = append(first.Demands, wants(fmt.Sprint(i), 1, 0.8))
	}
	reports := []*wire.Usage{first, holds("a"), holds("b"), holds("c"), holds("d"), holds("e"), holds("f"), holds("g")}
	for seconds := 0.0; seconds < settleTime.Seconds(); seconds += 0.5 {
		if round(p, seconds, reports...); len(p.Grants("first").GetMoves()) > 0 {
			return
		}
	}
	t.Error("no crawl was moved promptly")
}

func TestSmallCrawlIsMovedAwayFromAHotGiant(t *testing.T) {
	p := plannerOf(64, "hot", "cool")
	giant := wants("giant", 1, 1000)
	giant.CpuLoad = 0.7
	hot := holds("hot", giant, wants("small", 1, 0.1))
	hot.CpuLoad, hot.Flows = 0.95, []*wire.FlowUsage{{Crawl: "giant", Busy: 60, Earned: 60}}
	round(p, 0, hot, holds("cool"))
	if moves := p.Grants("hot").Moves; len(moves) > 0 {
		t.Errorf("moved a crawl that had only just arrived: %v", moves)
	}
	round(p, settleTime.Seconds(), hot, holds("cool"))
	if moves := p.Grants("hot").Moves; len(moves) != 1 || moves[0].Crawl != "small" || moves[0].Successor != "cool" {
		t.Errorf("got moves %v", moves)
	}
	if p.Load("hot") <= p.Load("cool") {
		t.Errorf("loads are %v and %v", p.Load("hot"), p.Load("cool"))
	}
}

func TestCrawlOfSlowSitesWinsBackItsDemand(t *testing.T) {
	p, now := plannerOf(600, "a"), 0.0
	use := func(seconds, most float64) float64 {
		c, _ := p.Standing("c")
		rival, _ := p.Standing("rival")
		for end := now + seconds; now < end; now += reportInterval {
			slow := wants("c", 1, 300)
			slow.LatencyS = 2.5
			usage := holds("a", slow, wants("rival", 1, 1000))
			usage.Flows = []*wire.FlowUsage{{Crawl: "c", Busy: min(most, c.Share), Full: most < 300}, {Crawl: "rival", Busy: rival.Share}}
			round(p, now, usage)
			c, _ = p.Standing("c")
			rival, _ = p.Standing("rival")
		}
		return c.Share
	}
	if share := use(60, 15); share > 20 {
		t.Fatalf("using 15 slots, it has a share of %.0f", share)
	}
	if share := use(60, 300); share < 290 {
		t.Errorf("a minute after it could use 300 slots again, it has %.0f", share)
	}
}

func TestCrawlGetsItsShareBackAfterAStall(t *testing.T) {
	p := plannerOf(64, "a")
	stalled := wants("c", 1, 50)
	stalled.Limit = "store"
	usage := holds("a", stalled)
	usage.Flows = []*wire.FlowUsage{{Crawl: "c", Full: true}}
	for i := range 30 {
		round(p, float64(i)/2, usage)
	}
	if standing, _ := p.Standing("c"); standing.Share > 2 {
		t.Errorf("stalled, it still has a share of %v", standing.Share)
	}
	if g := grantFor(p, "a", "c"); !about(g.Slots, 50) {
		t.Errorf("nobody else wants its 50 slots, but it has %v", g)
	}
	usage = holds("a", wants("c", 1, 50))
	usage.Flows = []*wire.FlowUsage{{Crawl: "c", Busy: 50, Earned: 50}}
	for i := range 3 {
		round(p, 15+float64(i)/2, usage)
	}
	if standing, _ := p.Standing("c"); standing.Share != 50 {
		t.Errorf("its share is %v, want 50", standing.Share)
	}
}

// BenchmarkPlannerRound is the leader's work for half a second at the design
// target: 1,000 reports and answers, and a plan for 10,000 crawls.
func BenchmarkPlannerRound(b *testing.B) {
	p, draw := NewPlanner(), &sim{rand: rand.New(rand.NewPCG(1, 0))}
	reports := make([]*wire.Usage, 1000)
	for i := range reports {
		reports[i] = holds(fmt.Sprint("w", i))
		p.Join(&wire.Lease{Id: reports[i].Lease, Slots: 64})
		for j := range 10 {
			c := draw.anyCrawl(0.02, 30)
			slots := float64(c.connections) * c.latency / (c.latency + c.delay)
			reports[i].Demands = append(reports[i].Demands, wants(fmt.Sprint(i, "/", j), c.weight, slots))
		}
	}
	for now := 0.0; b.Loop(); now += reportInterval {
		round(p, now, reports...)
		for _, usage := range reports {
			usage.Flows = nil
			for _, g := range p.Grants(usage.Lease).Grants {
				usage.Flows = append(usage.Flows, &wire.FlowUsage{Crawl: g.Crawl, Busy: g.Slots, Earned: g.Slots})
			}
		}
	}
}

func TestGiantLeavesItsFetchingToOthersWhileItsHolderIsHot(t *testing.T) {
	p := plannerOf(64, "holder", "other")
	var seconds float64
	run := func(rounds int, cpu float64) (home, away *wire.Grant) {
		for range rounds {
			giant := wants("giant", 1, 32)
			giant.CpuLoad = cpu
			holder, other := holds("holder", giant), holds("other")
			holder.CpuLoad = cpu
			for _, u := range []*wire.Usage{holder, other} {
				u.Flows = []*wire.FlowUsage{{Crawl: "giant", Busy: grantFor(p, u.Lease, "giant").GetSlots()}}
			}
			seconds += 0.5
			round(p, seconds, holder, other)
		}
		return grantFor(p, "holder", "giant"), grantFor(p, "other", "giant")
	}
	if home, away := run(50, 0.95); home.MaxRequests != 1 || home.Slots+away.GetSlots() < 31.9 {
		t.Errorf("on a hot holder it has %v, and elsewhere %v", home, away)
	}
	if home, away := run(100, 0.1); home.MaxRequests != 0 || away != nil {
		t.Errorf("on a cool holder it has %v, and elsewhere %v", home, away)
	}
}

func TestCrawlThatUsesLessThanItAsksKeepsThatAsItsDemandFalls(t *testing.T) {
	p := plannerOf(64, "a")
	for seconds, demand := 0.0, 10_000.0; demand > 100; seconds += 0.5 {
		if seconds > 10 {
			demand *= 0.8
		}
		usage := holds("a", wants("c", 1, demand))
		usage.Flows = []*wire.FlowUsage{{Crawl: "c", Busy: 40, Full: true}}
		round(p, seconds, usage)
		if got, _ := p.Standing("c"); got.Share < 39 {
			t.Fatalf("at %v s it uses 40 slots, and has %+v", seconds, got)
		}
	}
}

func TestGiantThatCannotUseAllCoresOfItsHolderStillGetsItsShare(t *testing.T) {
	leases := []string{"holder", "a", "b", "c", "d", "e", "f"}
	p := plannerOf(960, leases...)
	const demand, mostAtHome = 4000, 650
	var mean float64 // after the first half minute
	for i := range 240 {
		var reports []*wire.Usage
		var used float64
		for _, lease := range leases {
			u, booked := holds(lease), grantFor(p, lease, "giant").GetSlots()
			flow := &wire.FlowUsage{Crawl: "giant", Busy: booked, Earned: booked}
			if lease == "holder" {
				giant := wants("giant", 100, demand)
				if i < 20 { // Its first hosts all fit at home.
					giant.Slots = 900
				}
				if giant.CpuLoad, u.CpuLoad = 0.3, 0.65; booked > mostAtHome {
					giant.Limit, flow.Busy, flow.Earned, flow.Full = "cpu", mostAtHome, mostAtHome, true
				}
				u.Demands = []*wire.Demand{giant}
			} else if lease == "a" {
				u.Demands = []*wire.Demand{wants("rival", 1, 10_000)}
			}
			rival := grantFor(p, lease, "rival").GetSlots()
			u.Flows = []*wire.FlowUsage{flow, {Crawl: "rival", Busy: rival, Earned: rival}}
			reports, used = append(reports, u), used+flow.Busy
		}
		if round(p, float64(i)/2, reports...); i >= 60 {
			mean += used / 180
		}
	}
	if mean < 0.9*demand {
		t.Errorf("it used %.0f slots, of the %d that it is owed", mean, demand)
	}
}
