package web

// A site with a Registry stands for a national domain. Each of its hosts is a registered domain of its own, such as
// www-n1000-ry1.news--7.test for host 7 of www-n1000-ry1.news.test, and has its own third parties.

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Registry is a set of traits.
type Registry int

// The traits. Any of them makes the hosts domains. The proportions are those of the national target.
const (
	Domains   Registry = 1 << iota
	Dead               // a third of the hosts. Most of their names are missing, and the others fail in DNS, drop packets or reset
	Erring             // 3% answer 503: half of them for good, and half in the site's first errorsPass
	Addresses          // are shared by Zipf's law, five hosts to one on average
	Farms              // one host in farmEvery has endless subdomains
	Moved              // one host in movedEvery is listed by a former name, which redirects to it. It does not go with Farms
)

const (
	errorsPass = time.Minute
	farmEvery  = 5000
	movedEvery = 50
	// domainMark stands between a site's name and a host's number.
	domainMark = "--"
	// fileBits of the number of a third party's file tell apart those of one host of a registry.
	fileBits = 7
)

// ParseRegistry reads the words that a workload uses.
func ParseRegistry(words []string) (r Registry, ok bool) {
	for _, word := range words {
		i := slices.Index([]string{"domains", "dead", "erring", "addresses", "farms", "moved"}, word)
		if i < 0 {
			return 0, false
		}
		r |= 1 << i
	}
	return r, !r.Has(Farms) || !r.Has(Moved) // Both number further hosts from Hosts on.
}

// Has reports whether r has any of some traits.
func (r Registry) Has(traits Registry) bool { return r&traits != 0 }

// lot is a host's own number between 0 and 1, for one purpose.
func (g *Graph) lot(host int, purpose Registry) float64 {
	random := stream(g.salt ^ uint64(host)<<8 ^ uint64(purpose))
	return random.fraction()
}

// ailment returns the trouble of one host of a registry, and until when it lasts. The first host and the farms have none.
func (g *Graph) ailment(host int) (_ Trouble, until time.Duration) {
	if !g.Registry.Has(Dead|Erring) || host == 0 || host >= g.Hosts || g.isFarm(host) {
		return Well, 0
	}
	const dead, erring = 1.0 / 3, 0.03
	switch lot := g.lot(host, Dead); {
	case lot < dead && g.Registry.Has(Dead):
		deaths := [20]Trouble{NameFails, DropsPackets, Resets}
		return cmp.Or(deaths[int(lot/dead*float64(len(deaths)))], NameIsMissing), forGood
	case lot < 1-erring || !g.Registry.Has(Erring):
		return Well, 0
	case lot < 1-erring/2:
		return Answers503, errorsPass
	}
	return Answers503, forGood
}

// FrontDoor is the URL by which a list names a host: its front page, or the redirect at its former name.
func (s Site) FrontDoor(host int) Ref {
	if s.Registry.Has(Moved) && every(movedEvery, int64(host)) {
		return NewRef(Redirect, s.Hosts+host, 0)
	}
	return NewRef(Page, host, 0)
}

// targetOf returns the page to which a redirect leads.
func (g *Graph) targetOf(r Ref) Ref {
	if host := r.Host() - g.Hosts; 0 < host && host < g.Hosts && g.FrontDoor(host) == r {
		return NewRef(Page, host, 0)
	}
	return NewRef(Page, r.Host(), r.Number())
}

func (g *Graph) farms() int {
	if !g.Registry.Has(Farms) {
		return 0
	}
	return g.Hosts / farmEvery
}

func (g *Graph) isFarm(host int) bool {
	return g.farms() > 0 && host < g.Hosts && every(farmEvery, int64(host))
}

// isSubdomain reports whether a host is one of a farm's. They are numbered from Hosts on, for each farm in turn.
func (g *Graph) isSubdomain(host int) bool {
	return g.farms() > 0 && g.Hosts <= host && host < firstParty
}

// DomainOf returns the first of the hosts that share a registered domain with this one.
func (g *Graph) DomainOf(host int) int {
	switch {
	case host >= firstParty:
		return host
	case g.Registry == 0:
		return 0
	case g.isSubdomain(host):
		return ((host-g.Hosts)%g.farms()+1)*farmEvery - 1
	}
	return host
}

// appendSubdomains appends those that the front page of a host introduces.
func (g *Graph) appendSubdomains(to []Ref, host int) []Ref {
	first := 0 // among its farm's
	if g.isSubdomain(host) {
		first = hostFanout * ((host-g.Hosts)/g.farms() + 1)
	} else if !g.isFarm(host) {
		return to
	}
	for n := first; n < first+hostFanout; n++ {
		if child := g.Hosts + n*g.farms() + g.DomainOf(host)/farmEvery; child < firstParty {
			to = append(to, NewRef(Page, child, 0))
		}
	}
	return to
}

// appendName appends the name of one of the site's own hosts.
func (g *Graph) appendName(b []byte, host int) []byte {
	domain := g.DomainOf(host)
	if host != domain {
		b = append(strconv.AppendInt(append(b, 'h'), int64(host), 10), '.')
	}
	if domain == 0 {
		return append(b, g.domain...)
	}
	b = append(append(b, strings.TrimSuffix(g.domain, ".test")...), domainMark...)
	return append(strconv.AppendInt(b, int64(domain), 10), ".test"...)
}

// cutDomain is splitHost for a name of a registry's domain.
func cutDomain(name string) (domain string, host int) {
	if before, after, ok := strings.Cut(name, domainMark); ok {
		if n, err := strconv.Atoi(strings.TrimSuffix(after, ".test")); err == nil && n > 0 && n < firstParty {
			return before + ".test", n
		}
	}
	return name, 0
}

// ServerOf returns the number of the address that a host shares with others, or zero.
func (g *Graph) ServerOf(host int) int {
	if !g.Registry.Has(Addresses) {
		return g.Server
	}
	return firstRegistryServer + int(math.Pow(float64(min(g.Hosts/5+1, maxRegistryServers)), g.lot(g.DomainOf(host), Addresses)))
}

// A registry's addresses come after those that Site.Server can name, and before hosts' own.
const firstRegistryServer, maxRegistryServers = 1 << 16, 1 << 22
