package gate

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// keepPulsing plays a leader's barriers, which get through until it has a successor.
func (s *sim) keepPulsing(l *leader) {
	if !s.quickStarts {
		return
	}
	if s.lastPulse > 0 && !s.bug.skipWait {
		l.gate.Barriers.Earlier = wallClock(s.lastPulse)
	}
	s.every(100*ms, func() bool {
		began := s.time()
		s.after(s.transit(), func() {
			if l == s.leader() && !l.dead {
				s.lastPulse, l.gate.Barriers.Own = s.now, began
			}
		})
		return l == s.leader() && !l.dead
	})
}

func (s *sim) spoilProvisional(g *Gate) {
	if s.bug.skipBarrier {
		g.Barriers.Own = s.time()
	}
	if s.bug.forgetMentions {
		clear(g.provisional.mentioned)
	}
	if earlier := g.Barriers.Earlier; s.bug.listEarly && g.inventory.boundless {
		g.Barriers.Earlier = time.Time{}
		s.saveInventory(s.leaders[g.epoch-1])
		g.Barriers.Earlier = earlier
	}
}

// stampede has several crawls start at each new host just as leaders change, on workers of which some then lose touch or die.
func stampede(seed uint64, b bug) *sim {
	return newSim(simConfig{seed: seed, workers: 4, bug: b, inventories: true, quickStarts: true}).stampede()
}

func (s *sim) stampede() *sim {
	s.loss, s.oneWay, s.patience = pick(s, 0, 0, 0.05), pick(s, ms, 10*ms), pick(s, 0, 0, 2*second)
	s.run(second)
	for i := range 12 {
		host := fmt.Sprint("host", i)
		s.addSite(host, site{latency: pick(s, 100*ms, 400*ms, 3*second), address: pick(s, "", "", fmt.Sprint("address", i), "shared")})
		policy := Policy{1, 1, pick(s, 0, 200*ms, second)}
		start := func() *simCrawl { return s.add(simCrawl{Policy: policy, hosts: []string{host}, pages: 3}) }
		if s.chance(0.3) { // The gate will have forgotten the host, while the inventory still mentions it.
			s.add(simCrawl{Policy: policy, hosts: []string{host}, pages: 1})
			s.run(10 * second)
		}
		s.after(s.between(0, pick(s, 300*ms, 2*second)), func() {
			w := start().holding.worker
			s.after(s.between(0, 60*ms), pick(s, func() {}, func() { s.kill(w, pick(s, 0, leaseTTL)) }, func() { s.cut(w, 4*second) }, func() { s.cut(w, 4*second) }))
			for range 2 {
				s.after(s.between(0, 1500*ms), func() { start() })
			}
		})
		for n := range pick(s, 1, 1, 2) {
			s.after(time.Duration(n)*500*ms+s.between(0, 300*ms), func() { s.replaceLeader(s.between(0, 100*ms), pick(s, 0, 3*second, 3*second)) })
		}
		s.run(pick(s, 8*second, 20*second))
	}
	s.runUntilFinished()
	return s
}

func TestPolitenessHoldsWithProvisionalGrants(t *testing.T) {
	judgeStorms(t, func(seed uint64) *sim { return stampede(seed, bug{}) })
	judgeStorms(t, func(seed uint64) *sim {
		return newSim(simConfig{seed: seed, workers: 4, inventories: true, quickStarts: true, mixed: seed%2 == 0}).storm()
	})
}

func TestPolitenessHoldsWithRepliesThatAreHeldBack(t *testing.T) {
	judgeStorms(t, func(seed uint64) *sim {
		s := newSim(simConfig{seed: seed, workers: 4, inventories: true, quickStarts: true, patient: true}).stampede()
		if s.held == 0 {
			t.Errorf("seed %d: no reply was held back", seed)
		}
		return s
	})
}

func TestAPatientRequestIsAnsweredWithALastingGrant(t *testing.T) {
	s, visit := quickSim()
	var first *wire.GateOrder
	s.bug.request = func(req *wire.GateRequest) { req.Patient = true }
	s.bug.reply = func(reply *wire.GateReply) {
		if first == nil && len(reply.Orders) > 0 {
			first = reply.Orders[0]
		}
	}
	visit(5 * second)
	if s.run(second); s.held != 1 || first == nil || first.Provisional || len(s.log) != 1 || s.log[0].cut {
		t.Errorf("%d replies were held back, the first order was %v, and the requests were %v", s.held, first, s.log)
	}
}

func TestAuditCatchesPlantedBugsOfProvisionalGrants(t *testing.T) {
	for name, b := range map[string]bug{
		"a grant does not lapse": {reply: func(reply *wire.GateReply) {
			for _, o := range reply.Orders {
				o.Provisional = false
			}
		}},
		"a request outlasts its grant":                {keepRequests: true},
		"a grant's time counts from the reply":        {lateLapse: true},
		"a gate needs no barrier":                     {skipBarrier: true},
		"the next gate does not wait":                 {skipWait: true},
		"a host that is mentioned is granted at once": {forgetMentions: true},
		"the next gate lists hosts while it waits":    {listEarly: true},
	} {
		t.Run(name, func(t *testing.T) { expectBreach(t, stampede, b) })
	}
}

// quickSim has had time for its first inventory, and adds a crawl at a new site with each call of visit.
func quickSim() (s *sim, visit func(latency time.Duration) *simCrawl) {
	s = newSim(simConfig{workers: 3, inventories: true, quickStarts: true})
	s.run(2 * second)
	return s, func(latency time.Duration) *simCrawl {
		host := fmt.Sprint("host", len(s.sites))
		s.addSite(host, site{latency: latency, address: "at " + host})
		return s.add(simCrawl{Policy: Policy{1, 1, second}, hosts: []string{host}, pages: endless})
	}
}

func TestACrawlStartsBeforeItsHostIsListedAndGoesOnOnlyIfItIs(t *testing.T) {
	for _, listed := range []bool{true, false} {
		s, visit := quickSim()
		s.leader().saving = true
		c := visit(5 * second)
		s.run(100 * ms)
		if calls := s.calls; s.start(c) > 25*ms || len(s.log) != 1 {
			t.Fatalf("it started after %v and %d calls", s.start(c), calls)
		}
		if g := s.leader().gate; listed {
			g.InventoryChange(s.time())
			g.InventorySaved(s.time())
			s.tickGate(s.leader())
		}
		s.run(3 * second)
		if r := s.log[0]; r.cut == listed || r.cut && r.end > r.start+lapseWithin || len(s.log) > 1 {
			t.Errorf("listed %v: %d requests, the first %+v", listed, len(s.log), r)
		}
	}
}

func TestTheNextGateWaitsOnlyForNewHostsAndOnlyWhileALeaseIsUnheard(t *testing.T) {
	const election = 300 * ms
	for _, unheardFor := range []time.Duration{0, 600 * ms, time.Minute} {
		s, visit := quickSim()
		visit(20 * ms) // Workers take crawls in turn, and this one's will be cut off.
		running := visit(20 * ms)
		s.run(5 * second)
		s.cut(s.workers[0], election+unheardFor)
		s.replaceLeader(election, 0)
		rested := s.lastPulse + provisionalWithin + lapseWithin + second
		s.run(election)
		for _, w := range s.workers {
			w.leader = s.leader()
			s.call(w)
		}
		newcomer, before := visit(20*ms), s.now
		s.run(10 * second)
		if began := before + s.start(newcomer); began < min(before+unheardFor, rested) || began > min(before+unheardFor+callTimeout, rested)+50*ms {
			t.Errorf("with a lease unheard for %v, a crawl started after %v", unheardFor, s.start(newcomer))
		}
		if n := s.requests(running, before, s.now); n < 9 {
			t.Errorf("with a lease unheard for %v, a running crawl made %v requests in 10 s", unheardFor, n)
		}
	}
}
