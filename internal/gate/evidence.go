package gate

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/publicsuffix"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A host may be widened once pages of minDomains other registered domains have embedded
	// its files within evidenceLifetime, by one connection for every domainsPerConnection.
	minDomains           = 8
	domainsPerConnection = 2
	evidenceLifetime     = 24 * time.Hour

	// maxRobotsBytes bounds the robots.txt rules that are shared for one host.
	maxRobotsBytes = 8 << 10
)

// evidence shows that a host is built to serve other sites' visitors.
//
// Nobody gains by making it up. Each piece needs a registered domain, which costs money, and a
// file that the host really served. And a tenant whose connections the operator has limited
// can supply only enough for as many connections as it could have asked for.
type evidence struct {
	embedders []embedder // oldest first, one for each domain
	served    int        // how many of them had a file fetched
	saved     int        // how many the latest note has
	robots    []*wire.RobotsRules
}

type embedder struct {
	domain, tenant uint32 // digests
	fetched        bool   // otherwise the file waits or is forbidden, which counts only towards sharing robots.txt
	seen           instant
}

// registeredDomain returns one label under an ICANN suffix or an unlisted top-level label, or
// "" if host has none. Suffixes that companies run, such as github.io, give names away for free.
func registeredDomain(host string) string {
	host = strings.TrimSuffix(host, ".")
	if _, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return ""
	}
	suffix, icann := publicsuffix.PublicSuffix(host)
	for !icann && strings.Contains(suffix, ".") {
		_, parent, _ := strings.Cut(suffix, ".")
		suffix, icann = publicsuffix.PublicSuffix(parent)
	}
	labels, ok := strings.CutSuffix(host, "."+suffix)
	if !ok {
		return ""
	}
	return host[strings.LastIndexByte(labels, '.')+1:]
}

// hearEvidence takes the embeds and the robots.txt from a crawl's report.
func (g *Gate) hearEvidence(t *remoteTable, r *wire.GateReport) {
	for _, embed := range r.Embeds {
		g.addEmbedder(g.width(HostName(r.Host), 1, t.owner.GetTenant()), t.crawl, embed)
	}
	if r.Robots != nil {
		g.width(HostName(r.Host), 1, t.owner.GetTenant()).keepRobots(r.Robots)
	}
}

func (g *Gate) addEmbedder(w *width, crawl string, embed *wire.GateEmbed) {
	tenant, limit := g.Tenant(crawl)
	e := embedder{embed.Domain, digest(tenant), embed.Fetched, g.now}
	known, fromTenant := -1, 0
	for i, other := range w.embedders {
		if other.domain == e.domain {
			known = i
		} else if other.tenant == e.tenant && (other.fetched || !e.fetched) {
			fromTenant++
		}
	}
	if limit > 0 && fromTenant >= limit*domainsPerConnection || known >= 0 && w.embedders[known].fetched && !e.fetched {
		return
	}
	if known < 0 && !e.fetched && w.served > 0 && len(w.embedders) >= minDomains {
		return // It would add nothing, and might push out one that counts.
	}
	if known >= 0 {
		w.embedders = slices.Delete(w.embedders, known, known+1)
	}
	w.embedders = append(w.embedders, e)
	w.dropEmbedders(len(w.embedders) - max(g.MaxWidth*domainsPerConnection, minDomains))

	// A note that is a little out of date only makes the next gate more careful.
	if len(w.embedders) >= minDomains && (4*len(w.embedders) > 5*w.saved || w.savedAt+resaveEvery < g.now) {
		g.unsavedWidths[w] = struct{}{}
	}
}

// dropEmbedders forgets the oldest n, and counts the rest.
func (e *evidence) dropEmbedders(n int) {
	e.embedders, e.served = e.embedders[max(n, 0):], 0
	for _, other := range e.embedders {
		if other.fetched {
			e.served++
		}
	}
}

// popular reports whether one robots.txt may serve all crawls at a host.
func (g *Gate) popular(w *width) bool {
	return len(w.embedders) >= minDomains || g.policy(w.name).Widen
}

// keepRobots replaces the rules of one of the host's origins. The oldest go if there are too many.
func (e *evidence) keepRobots(rules *wire.RobotsRules) {
	kept, size := []*wire.RobotsRules{rules}, robotsSize(rules)
	for _, old := range e.robots {
		if old.Origin != rules.Origin && size+robotsSize(old) <= maxRobotsBytes {
			kept, size = append(kept, old), size+robotsSize(old)
		}
	}
	e.robots = kept // Orders on their way still have the old slice.
}

func robotsSize(r *wire.RobotsRules) int { return len(r.Origin) + len(r.Rules) }

// hearFailure lets one request probe a dead host for all the crawls that wait for it. Otherwise
// each would in turn keep its only connection until it timed out.
func (g *Gate) hearFailure(c *claim, r *wire.GateReport) {
	if r.RobotsFailure == nil {
		return
	}
	for _, other := range c.host.waiting() {
		if other != c {
			other.failure = r.RobotsFailure
			g.post(other)
		}
	}
}

// ceiling is the most connections that a host may be widened to.
func (g *Gate) ceiling(h *host, w *width) int {
	switch {
	case g.policy(h.name).Widen:
		return g.cap(h).connections
	case w.served < minDomains:
		return 1
	}
	return min(w.served/domainsPerConnection, g.MaxWidth, g.cap(h).connections)
}

// reviewEvidence drops what has expired, and narrows the host to what the rest allows.
func (g *Gate) reviewEvidence(h *host) {
	w := h.width
	if w == nil {
		return
	}
	expired := 0
	for expired < len(w.embedders) && w.embedders[expired].seen+evidenceLifetime <= g.now {
		expired++
	}
	if expired > 0 {
		w.dropEmbedders(expired)
	}
	w.connections = min(w.connections, g.ceiling(h, w))
}

// hearSites lets a crawl use one connection for each of its sites that embeds the host, as so many small crawls could.
// That takes tickets, since only they find out how many the host bears.
func (g *Gate) hearSites(c *claim, sites int) {
	h := c.host
	c.spread = 0
	if w := h.width; w != nil && min(sites, g.ceiling(h, w)) > c.limits.connections {
		c.spread, h.spreadAt = min(sites, g.ceiling(h, w)), g.now
	}
}

// widenHost is called while a crawl waits for a connection. It returns when to look again.
func (g *Gate) widenHost(h *host) instant {
	w, l := h.width, h.rotation.limits
	if w == nil || g.earliest(h, l.delay) > g.now {
		return never
	}
	return g.grow(w, l.connections, g.ceiling(h, w))
}
