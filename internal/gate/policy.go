package gate

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// Wildcard begins the name of a policy for each host below a domain, at any depth.
const Wildcard = "*."

// HostPolicy is the operator's cap on the load of one host, whatever its crawls ask for.
// A zero field caps nothing.
type HostPolicy struct {
	Connections int
	Delay       time.Duration
	Widen       bool // the host may be widened up to Connections without evidence
}

// SetHostPolicy applies at once, also to an exclusive grant. The zero policy lifts the cap.
func (g *Gate) SetHostPolicy(now time.Time, name string, p HostPolicy) {
	g.now = g.clock.instant(now)
	g.policies[name] = p
	if p == (HostPolicy{}) {
		delete(g.policies, name)
	}
	hosts := g.hostsNamed(name)
	for _, c := range g.claimsOn(hosts) {
		g.post(c) // An idle one would otherwise be kept for a rest that no longer applies.
		if c.granted || c.exclusive {
			c.policyNews = unsent
		}
	}
	for _, h := range hosts {
		h.reorder = true
		g.touch(h)
	}
	g.settleTouched()
}

// policy returns the host's own, or else that of the nearest domain above it that has a wildcard.
func (g *Gate) policy(host string) HostPolicy {
	if len(g.policies) == 0 {
		return HostPolicy{}
	}
	p, found := g.policies[host]
	for !found && host != "" {
		_, host, _ = strings.Cut(host, ".")
		p, found = g.policies[Wildcard+host]
	}
	return p
}

// hostsNamed returns the known hosts that a policy's name matches, in order.
func (g *Gate) hostsNamed(name string) (hosts []*host) {
	if !strings.HasPrefix(name, Wildcard) {
		if h := g.hosts[name]; h != nil {
			return []*host{h}
		}
		return nil
	}
	for _, h := range g.hosts {
		if strings.HasSuffix(h.name, strings.TrimPrefix(name, "*")) {
			hosts = append(hosts, h)
		}
	}
	slices.SortFunc(hosts, byName)
	return hosts
}

func byName(a, b *host) int { return strings.Compare(a.name, b.name) }

// claimsOn returns them in the order of their arrival.
func (g *Gate) claimsOn(hosts []*host) (claims []*claim) {
	for _, h := range hosts {
		claims = append(claims, h.groups.first.claims...)
		for _, k := range h.groups.others {
			claims = append(claims, k.claims...)
		}
	}
	slices.SortFunc(claims, func(a, b *claim) int { return cmp.Compare(a.arrival, b.arrival) })
	return claims
}
