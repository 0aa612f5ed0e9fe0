package gate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// saveInventory plays the ledger, which takes no write from a leader that has a successor.
func (s *sim) saveInventory(l *leader) {
	if !s.inventories || l.saving || s.older(l.gate) {
		return
	}
	if s.bug.dropInherited && l.gate.inventory.boundless && l.gate.InventoryDue() {
		inherited := l.gate.inventory.inherited
		l.gate.inventory.inherited = map[uint32]taker{}
		defer func() { l.gate.inventory.inherited = inherited }()
	}
	change, due := l.gate.InventoryChange(s.time())
	if l.saving = due; !due {
		return
	}
	if s.bug.grantUnsaved {
		l.gate.InventorySaved(s.time())
	}
	s.after(pick(s, 10*s.oneWay, 10*s.oneWay, s.between(0, second)), func() {
		if l != s.leader() && !s.bug.unfenced {
			return
		}
		if change.Fresh {
			l.inventory = []uint64{}
		}
		l.inventory, l.saving = append(l.inventory, change.Hosts...), false
		l.gate.InventorySaved(s.time())
		s.tickGate(l)
	})
}

// older reports whether a gate is of a release that knows nothing of inventories.
func (s *sim) older(g *Gate) bool { return g.epoch%7 == 0 && !s.quickStarts }

func (s *sim) inherit(g *Gate) {
	if s.older(g) {
		return
	}
	for _, l := range slices.Backward(s.leaders) {
		if l.inventory != nil {
			g.Inherit(l.inventory)
		}
		if l.inventory != nil || !s.bug.skipTerms {
			return
		}
	}
}

// scramble has timid crawls come to a new host at the very time when leaders change and a worker is out of touch.
func scramble(seed uint64, b bug) *sim {
	s := newSim(simConfig{seed: seed, workers: 4, bug: b, inventories: true})
	s.loss, s.oneWay = pick(s, 0, 0.05), pick(s, ms, 10*ms)
	for i := range 8 {
		host := fmt.Sprint("host", i)
		s.addSite(host, site{latency: pick(s, 100*ms, 2*second)})
		for range 4 {
			s.after(s.between(0, 2*second), func() { s.add(simCrawl{Policy: Policy{1, 1, second}, hosts: []string{host}, pages: 3}) })
		}
		w := pick(s, s.workers...)
		s.after(s.between(0, second), pick(s, func() { s.kill(w, pick(s, 0, leaseTTL)) }, func() { s.cut(w, 4*second) }))
		for range pick(s, 1, 2, 3) {
			s.after(s.between(0, 1500*ms), func() { s.replaceLeader(s.between(0, 300*ms), pick(s, 0, 3*second)) })
		}
		s.run(pick(s, 5*second, maxStaleness+second))
	}
	s.run(2 * time.Minute)
	return s
}

func TestPolitenessHoldsWhileGatesGrantWithoutHearingEveryLease(t *testing.T) {
	judgeStorms(t, func(seed uint64) *sim { return scramble(seed, bug{}) })
	judgeStorms(t, func(seed uint64) *sim { return newSim(simConfig{seed: seed, workers: 4, inventories: true}).storm() })
}

func TestAuditCatchesPlantedBugsOfInventories(t *testing.T) {
	for name, b := range map[string]bug{
		"a host is given out before it is listed": {grantUnsaved: true},
		"a deposed gate goes on listing":          {unfenced: true},
		"what was inherited is not passed on":     {dropInherited: true},
		"an older term's inventory is believed":   {skipTerms: true},
	} {
		t.Run(name, func(t *testing.T) { expectBreach(t, scramble, b) })
	}
}

func TestUnheardLeaseHoldsUpOnlyTheHostsThatWereInUse(t *testing.T) {
	s := newSim(simConfig{workers: 3, inventories: true})
	visit := func(host string) *simCrawl {
		s.addSite(host, site{latency: 20 * ms})
		return s.add(simCrawl{Policy: Policy{1, 1, second}, hosts: []string{host}, pages: endless})
	}
	visit("used")
	s.run(second)
	s.cut(s.workers[0], time.Minute)
	for range 2 {
		s.replaceLeader(0, 0)
		s.run(5 * second)
	}
	rival, newcomer := visit("used"), visit("new")
	if s.run(10 * second); s.start(rival) != never || s.start(newcomer) > 50*ms {
		t.Errorf("first requests after %v at the host in use, and %v at the new one", s.start(rival), s.start(newcomer))
	}
}

func TestAnUnheardLeaseHoldsUpNoHostThatOnlyOthersHad(t *testing.T) {
	s := newSim(simConfig{workers: 3, inventories: true})
	visit := func(host string) *simCrawl {
		return s.add(simCrawl{Policy: Policy{1, 1, second}, hosts: []string{host}, pages: endless})
	}
	for _, host := range []string{"its own", "another's"} { // Workers take crawls in turn.
		s.addSite(host, site{latency: 20 * ms})
		visit(host)
	}
	s.run(second)
	s.cut(s.workers[0], time.Minute)
	s.replaceLeader(0, 0)
	s.run(5 * second)
	rival := visit("another's")
	if s.run(10 * second); s.start(rival) > 2*second {
		t.Errorf("a second crawl at a host of a worker that has been heard started after %v", s.start(rival))
	}
}

func TestAfterARestartOnlyCrawlsWithLongRestsWaitForEveryLease(t *testing.T) {
	for delay, waits := range map[time.Duration]bool{maxDoubtedRest: false, maxDoubtedRest + ms: true} {
		r := newRig()
		r.gate = New(r.now, 2, []string{"lease", "unheard"}, time.Time{})
		r.gate.InheritAcrossRestart(r.now, nil, []string{"unheard"})
		table := r.open("c", Policy{1, 1, delay})
		table.Want(r.now, "a", 9, 0)
		if r.sync(); (r.next(table) == nil) != waits {
			t.Errorf("a crawl with a delay of %v waits: %v", delay, !waits)
		}
	}
}

func TestAfterARestartEveryHostWaitsForALeaseThatMayHaveRidden(t *testing.T) {
	r := newRig()
	r.gate = New(r.now, 2, []string{"lease", "stopped", "rider"}, time.Time{})
	table := r.open("c", Policy{1, 1, 0})
	table.Want(r.now, "a", 9, 0)
	r.sync()
	r.gate.InheritAcrossRestart(r.now, nil, []string{"stopped"})
	if r.sync(); r.next(table) != nil || r.gate.InventoryDue() {
		t.Fatal("the gate relies on its inventory while the rider is unheard")
	}
	r.gate.Handle(r.now, &wire.GateRequest{Lease: "rider", Epoch: 2, Sequence: 1, Complete: true})
	if r.sync(); r.next(table) == nil {
		t.Error("the host still waits, although only a stopped lease is unheard")
	}
}

func TestALeaseThatSurrendersBeginsNoTurnUntilANewGateAllowsIt(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, 0})
	table.Want(r.now, "a", 9, 0)
	r.sync()
	r.agent.Surrender(r.now, 2)
	if r.call(); r.next(table) != nil {
		t.Fatal("it has kept its grant, or taken one from the old gate")
	}
	r.gate = New(r.now, 2, []string{"lease"}, time.Time{})
	if r.sync(); r.next(table) == nil {
		t.Error("it has not asked for its host again")
	}
}

func TestInventoryIsBoundedAndForgetsIdleHosts(t *testing.T) {
	now := wallClock(0)
	g, sequence := New(now, 1, nil, time.Time{}), int64(0)
	g.Join(now, "lease")
	report := func(from, to int, gone bool) (orders int) {
		table := &wire.GateTable{Id: 1, Crawl: "giant", Token: 1}
		for i := from; i < to; i++ {
			table.Reports = append(table.Reports, &wire.GateReport{Host: fmt.Sprint("host", i), Want: 1, Gone: gone})
		}
		for tables, more := []*wire.GateTable{table}, true; more; tables = nil {
			sequence++
			reply := g.Handle(now, &wire.GateRequest{Lease: "lease", Epoch: 1, Sequence: sequence, Answered: sequence - 1, Tables: tables})
			orders, more = orders+len(reply.Orders), reply.More
		}
		return orders
	}
	save := func(what string, fresh bool, hosts int) []uint64 {
		t.Helper()
		change, due := g.InventoryChange(now)
		if !due || change.Fresh != fresh || len(change.Hosts) != hosts {
			t.Fatalf("%s: due %v, fresh %v, %d hosts", what, due, change.Fresh, len(change.Hosts))
		}
		g.InventorySaved(now)
		return change.Hosts
	}
	save("at first", true, 0)
	report(0, 2, false)
	save("two new hosts", false, 2)
	report(0, 2, true)
	now = now.Add(maxStaleness)
	report(2, 3, false)
	save("after they have gone", true, 1)

	const many = 3 + maxInventory
	now = now.Add(maxStaleness)
	if report(3, many, false) > 1 || save("too many", true, 1)[0] != AnyHost {
		t.Fatal("hosts were given out that the ledger does not cover")
	}
	if got := report(many, many+1, false); got != maxInventory+1 || g.InventoryDue() {
		t.Fatalf("%d grants once any host is listed; due %v", got, g.InventoryDue())
	}
	report(3, many+1, true)
	save("few again", true, 1)
}

func TestALostLeaseCostsARestOnlyAtHostsThatWereInUse(t *testing.T) {
	for _, terms := range []int{1, 3} {
		s := newSim(simConfig{workers: 3, inventories: true})
		slow := Policy{1, 1, 30 * second}
		for _, host := range []string{"used", "new", "newer"} {
			s.addSite(host, site{latency: 20 * ms})
		}
		s.add(simCrawl{Policy: slow, hosts: []string{"used"}, pages: 1})
		s.run(second)
		s.kill(s.workers[0], 0)
		s.run(leaseTTL)
		for range terms {
			s.replaceLeader(0, 0)
			s.run(3 * second)
		}
		rival, newcomer := s.add(simCrawl{Policy: slow, hosts: []string{"used"}, pages: 1}), s.add(simCrawl{Policy: slow, hosts: []string{"new"}, pages: 1})
		s.run(time.Minute)
		if began := rival.arrived + s.start(rival); began < s.log[0].end+slow.Delay || s.start(newcomer) > 2*second {
			t.Errorf("after %d new gates: the used host was asked at %v, and the new one after %v", terms, began, s.start(newcomer))
		}
	}
}

func TestALostRestHoldsForAMinuteForOtherCrawlsAndInFullForItsOwn(t *testing.T) {
	s := oneSite(t, simConfig{inventories: true}, site{latency: 20 * ms})
	slow := Policy{1, 1, 10 * time.Minute}
	s.crawl(slow)
	s.run(5 * second)
	s.kill(s.workers[0], 0)
	s.replaceLeader(second, 0)
	s.run(10 * second)
	s.crawl(slow)
	if s.run(11 * time.Minute); len(s.log) < 3 || s.log[1].start < s.log[0].end+time.Minute || s.requests(s.crawls[0], 0, slow.Delay) > 1 {
		t.Errorf("%d requests, the last at %v", len(s.log), s.log[len(s.log)-1].start)
	}
}

func TestADoubtCostsANewCrawlItsRestButNotItsStart(t *testing.T) {
	for _, delay := range []time.Duration{second, time.Minute} {
		s := oneSite(t, simConfig{}, site{latency: 20 * ms})
		s.leader().gate.Tick(s.time())
		s.leader().gate.Doubt(s.time())
		c := s.crawl(Policy{1, 1, delay})
		if s.run(time.Minute); s.start(c) < second || s.start(c) > 2*second {
			t.Errorf("with a delay of %v, it started after %v", delay, s.start(c))
		}
	}
}

// The first gate after a restart inherits nothing, and must assume a lost rest at every host.
func TestALostRestDoesNotMakeTheNextGateWaitForEveryLease(t *testing.T) {
	s := newSim(simConfig{workers: 3, inventories: true})
	slow := Policy{1, 1, 50 * second}
	for _, host := range []string{"used", "new"} {
		s.addSite(host, site{latency: 20 * ms})
	}
	s.add(simCrawl{Policy: slow, hosts: []string{"used"}, pages: 1})
	s.run(second)
	s.kill(s.workers[0], 0)
	s.run(leaseTTL + second)
	s.leader().inventory = nil
	s.replaceLeader(0, 0)
	s.run(10 * second)
	s.cut(s.workers[0], 10*second)
	s.replaceLeader(0, 0)
	s.run(2 * second)
	newcomer, rival := s.add(simCrawl{Policy: polite, hosts: []string{"new"}, pages: 1}), s.add(simCrawl{Policy: slow, hosts: []string{"used"}, pages: 1})
	s.run(time.Minute)
	if began := rival.arrived + s.start(rival); began < s.log[0].end+slow.Delay || s.start(newcomer) > 2*second {
		t.Errorf("the used host was asked at %v, and the new one after %v", began, s.start(newcomer))
	}
}
