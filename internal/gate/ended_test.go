package gate

import (
	"fmt"
	"testing"
	"time"
)

func TestCrawlsThatFollowEachOtherRestAsOneWould(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Minute, 5 * time.Minute} {
		for _, newLeaders := range []int{0, 2} {
			s := oneSite(t, simConfig{inventories: true}, site{latency: 20 * ms})
			s.add(simCrawl{Policy: Policy{1, 1, 10 * time.Minute}, hosts: []string{"a"}, pages: 1})
			s.run(3 * time.Minute)
			for range newLeaders {
				s.replaceLeader(second, 0)
				s.run(10 * second)
			}
			for range 1 + newLeaders { // With several, the host is given out by tickets.
				s.add(simCrawl{Policy: Policy{1, 1, delay}, hosts: []string{"a"}, pages: 1})
			}
			s.run(8 * time.Minute)
			if rest := s.log[len(s.log)-1].start - s.log[0].end; len(s.log) < 2 || s.log[1].start-s.log[0].end < delay || s.log[1].start-s.log[0].end > delay+second {
				t.Errorf("delay %v, %d new leaders: %d requests within %v", delay, newLeaders, len(s.log), rest)
			}
			if s.run(time.Hour); s.leader().gate.notedRests.size+len(s.leader().gate.notedRests.byHost)+len(s.notes) > 0 {
				t.Errorf("%d notes outlast their rests", len(s.notes))
			}
		}
	}
}

func TestRestsThatFindNoRoomInNotesStayWithTheirClaims(t *testing.T) {
	r := newRig()
	r.gate.Ended = func(string) bool { return true }
	visit := func(tenant string, round int) {
		table := r.openFor(tenant, fmt.Sprint(tenant, round), Policy{1, 1, 24 * time.Hour})
		for i := range maxLongRests - 100 {
			table.Want(r.now, fmt.Sprint(tenant, round, "-", i, ".test"), 1)
		}
		r.sync()
		for turn := r.next(table); turn != nil; turn = r.next(table) {
			r.finish(table, turn, ms)
		}
		table.Close(r.now)
		r.sync()
		for range 3 {
			r.pass(maxLostRest)
		}
	}
	for round := range maxTenantsNotedRests/maxLongRests + 1 {
		visit("greedy", round)
	}
	visit("other", 0)
	if n := r.gate.notedRests; n.byTenant["greedy"] > maxTenantsNotedRests || n.byTenant["other"] == 0 || len(r.gate.hosts) != maxLongRests-100 {
		t.Errorf("notes hold %v rests, and claims %d", n.byTenant, len(r.gate.hosts))
	}
}

func TestALeaseMayEndWhileATimidCrawlWantsAHostInTwoSpellings(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, time.Minute})
	for _, host := range []string{"a", "a.", "a.."} {
		table.Want(r.now, host, 9)
	}
	r.sync()
	r.gate.Leave(r.now, "lease")
	if h := r.gate.hosts["a"]; h.users > 0 {
		t.Errorf("%d claims still want the host", h.users)
	}
}
