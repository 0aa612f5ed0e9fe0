package gate

// These show how far one tenant can hold up another at a host that they share. docs/limits.md says why no closer bound can hold.

import (
	"fmt"
	"testing"
	"time"
)

// With one connection, a request that is to complete keeps everybody waiting, and so does a Retry-After.
func TestATenantKeepsAnotherWaitingForOneRequestAtATimeAndHalfOfAHost(t *testing.T) {
	for name, attacker := range map[string]simCrawl{
		"with requests that hang": {hangs: 10 * second},
		"with a long download":    {hangs: time.Hour},
		"with a Retry-After":      {banned: 2 * time.Minute},
	} {
		for _, crawls := range []int{1, 20} {
			t.Run(fmt.Sprint(name, "/", crawls), func(t *testing.T) {
				s := oneSite(t, simConfig{}, site{latency: 200 * ms})
				victim := s.add(simCrawl{Policy: Policy{10, 1, second}, hosts: []string{"a"}, pages: endless, owner: tenant("victim")})
				attacker.Policy, attacker.hosts, attacker.pages, attacker.owner = victim.Policy, victim.hosts, endless, tenant("attacker")
				for range crawls {
					s.add(attacker)
				}
				s.run(6 * window)
				var longest time.Duration
				for _, r := range s.log {
					longest = max(longest, min(r.end, s.now)-r.start+r.retryAfter)
				}
				_, gap := s.hostTime(victim.name)
				part := s.busy(victim, victim.Policy, 0, s.now)
				if t.Logf("the victim had %.0f%% of the host, and waited for up to %v, where one request took %v", 100*part, gap, longest); gap > longest+8*second || part < 0.9/2 {
					t.Error("too little, or too long")
				}
			})
		}
	}
}

func TestRequestsThatHangLeavePartOfAWidenedHostToOthers(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	s.embedders(40, 0, 60, ownDomain)
	s.run(4 * time.Minute)
	for range 100 {
		s.add(simCrawl{Policy: polite, hosts: []string{"a"}, pages: endless, embedder: ownDomain(0), owner: tenant("attacker"), hangs: shortestStay - second})
	}
	s.run(second)
	for i := range 20 {
		victim := s.add(simCrawl{Policy: polite, hosts: []string{"a"}, pages: 3, embedder: ownDomain(i), owner: tenant("victim")})
		if s.run(7 * second); !victim.finished() || s.start(victim) > second {
			t.Fatalf("crawl %d started after %v, and has %d of 3 files", i, s.start(victim), victim.fetched["a"])
		}
	}
}

func TestOneTenantsSlowAnswersNarrowAWidenedHostForNoOther(t *testing.T) {
	s := oneSite(t, simConfig{}, site{latency: 20 * ms})
	s.embedders(40, 0, endless, ownDomain)
	s.run(2 * time.Minute)
	before := s.leader().gate.widths["a"].connections
	for range 10 {
		s.add(simCrawl{Policy: Policy{1, 1, 0}, hosts: []string{"a"}, pages: endless, embedder: ownDomain(0), owner: tenant("attacker"), hangs: 200 * ms})
	}
	s.run(30 * second)
	if after := s.leader().gate.widths["a"].connections; after < before {
		t.Errorf("the host had %d connections, and now has %d", before, after)
	}
}

func TestAWidenedHostThatSlowsForAllTenantsIsNarrowed(t *testing.T) {
	for _, tenants := range [][]string{{"a", "b"}, {"a", "a", "a", "a", "a", "a", "a", "b"}, {"a", "b", "c", "d", "e", "f", "g", "h"}} {
		s := oneSite(t, simConfig{}, site{latency: 50 * ms})
		s.tenants = tenants
		s.embedders(40, 0, endless, ownDomain)
		s.run(2 * time.Minute)
		before := s.leader().gate.widths["a"].connections
		s.sites["a"].latency *= 3
		if s.run(10 * second); s.leader().gate.widths["a"].connections > before/2 {
			t.Errorf("among %v it had %d connections, and now has %d", tenants, before, s.leader().gate.widths["a"].connections)
		}
	}
}
