package gate

import (
	"fmt"
	"testing"
	"time"
)

func TestATenantThatProvokesRetryAftersLeavesOthersHalfOfAHostsTime(t *testing.T) {
	const closure, rounds = 2 * time.Minute, 5
	for name, attack := range map[string]struct {
		policy Policy
		pages  int
		every  time.Duration // it starts another crawl
	}{
		"one bold crawl":          {Policy{10, 4, 0}, endless, 2 * rounds * closure},
		"new crawls at all times": {Policy{10, 1, 0}, 1, 20 * second},
	} {
		s := oneSite(t, simConfig{}, site{})
		s.addSite("host", site{latency: 200 * ms})
		victim := s.add(simCrawl{Policy: polite, hosts: []string{"host"}, pages: endless, chain: true, owner: tenant("victim")})
		for s.now < 2*rounds*closure {
			s.add(simCrawl{Policy: attack.policy, hosts: []string{"host"}, pages: attack.pages, owner: tenant("attacker"), banned: closure})
			s.run(attack.every)
		}
		got, alone := s.requests(victim, 0, s.now), float64(s.now)/float64(200*ms+polite.Delay)
		t.Logf("%s: the victim made %.0f of %.0f requests", name, got, alone)
		if got < 0.45*alone {
			t.Errorf("%s kept the host closed", name)
		}
	}
}

func TestARetryAfterIsNotProlongedUnlessAnotherTenantWantsTheHost(t *testing.T) {
	const closure = time.Minute
	for name, other := range map[string]simCrawl{
		"its own tenant wants it":  {pages: endless, owner: tenant("archive")},
		"another tenant soon ends": {pages: 3, owner: tenant("other")},
	} {
		s := oneSite(t, simConfig{}, site{})
		s.addSite("host", site{latency: 200 * ms})
		refused := s.add(simCrawl{Policy: polite, hosts: []string{"host"}, pages: endless, owner: tenant("archive"), banned: closure})
		s.run(second)
		other.Policy, other.hosts = polite, []string{"host"}
		s.add(other)
		if s.run(closure + 10*second); s.requests(refused, 0, s.now) != 2 {
			t.Errorf("it had to wait longer, although %s", name)
		}
	}
}

func TestTenantsThatTakeTurnsAtProvokingRetryAftersCannotKeepAHostClosed(t *testing.T) {
	for attackers := 2; attackers <= 4; attackers++ {
		s := oneSite(t, simConfig{}, site{})
		s.addSite("host", site{latency: 200 * ms})
		victim := s.add(simCrawl{Policy: polite, hosts: []string{"host"}, pages: endless, owner: tenant("victim")})
		for i := range attackers {
			s.add(simCrawl{Policy: polite, hosts: []string{"host"}, pages: endless, owner: tenant(fmt.Sprint("attacker", i)), banned: time.Minute})
		}
		s.run(time.Duration(5*(attackers+1)) * time.Minute)
		got, part := s.requests(victim, 0, s.now), float64(s.now)/float64(200*ms+polite.Delay)/float64(attackers+1)
		if got < 0.9*part {
			t.Errorf("beside %d of them the victim made %.0f requests, and its part is %.0f", attackers, got, part)
		}
	}
}
