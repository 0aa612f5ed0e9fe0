package gate

// These show what one tenant can still do to another at a host that they share. docs/promises.md says why.

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestNoTenantKeepsAnotherWaitingAtAHost(t *testing.T) {
	for name, attacker := range map[string]simCrawl{
		"with requests that hang": {hangs: 10 * second},
		"with a long download":    {hangs: time.Hour},
		"with a Retry-After":      {banned: 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := oneSite(t, simConfig{}, site{})
			s.addSite("host", site{latency: 200 * ms})
			victim := s.add(simCrawl{Policy: polite, hosts: []string{"host"}, pages: endless, owner: tenant("victim")})
			attacker.Policy, attacker.hosts, attacker.pages, attacker.owner = polite, []string{"host"}, endless, tenant("attacker")
			s.add(attacker)
			s.run(2 * window)
			var breach error
			if _, gap := s.hostTime(victim.name); gap > 8*second { // Taking turns explains less than half of that.
				breach = fmt.Errorf("the victim once waited for %v, and made %.0f requests", gap, s.requests(victim, 0, s.now))
			}
			knownbug.Shows(t, "S5 (waits at a shared host)", breach)
		})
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
	var breach error
	if after := s.leader().gate.widths["a"].connections; after < before {
		breach = fmt.Errorf("the host had %d connections, and now has %d", before, after)
	}
	knownbug.Shows(t, "S5 (narrowing a widened host)", breach)
}
