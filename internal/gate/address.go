package gate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// addressWidth is the bound that the hosts on one address share at first.
	addressWidth = 8
	// maxAddressRest is the most of a rest that occupies one of an address's connections, so
	// that a few crawls with long delays cannot fill it.
	maxAddressRest = time.Second
	// refusalWindow is the time within which several hosts must say that they are overloaded.
	refusalWindow = 5 * time.Second
	// addressPrefix keeps an address apart from a host of the same name, among widths and in the inventory.
	addressPrefix = "address/"
)

// An address bounds the connections to all the hosts on one server.
//
// It costs nothing until it is crowded, that is, until its hosts together could exceed the
// initial bound. Then all of them are given out by tickets, and each ticket also needs one of
// the address's connections. Hosts wait for those in an order that is fair to crawls, however
// many hosts each has there. While several tenants are there, none is given more than the largestPart,
// since there is no telling for how long it will keep them. And trouble that only one of them meets narrows
// only its own part, since anyone can point a name at an address, and make its own sites fail.
type address struct {
	name   string
	tenant string // whose crawls alone have used it, if any
	timer  place[address]
	listed taker // in the inventory, so that its hosts may be given to those

	inUse     int   // hosts that have users, or rests that are not over
	asks      []ask // the limits of those that have users
	asked     int   // the connections that its hosts could occupy
	occupied  int   // and those that they do
	overstays int   // the sum over its hosts
	quick     quickUse
	exclusive []*host // those that are granted exclusively

	parts  []*part
	usage  map[string]instant // by crawl and by tenant, as in a fairQueue
	clock  instant            // the usage that was served last
	streak int                // the new crawls that have gone first since then

	serving      int // hosts that have answered well since they were last overloaded
	refusals     int // hosts that have been overloaded since refusalsFrom
	refusalsFrom instant
	refused      *part // that has all of them, if one has
}

// A part is the hosts on an address that one tenant was the last to ask for.
type part struct {
	tenant          string
	hosts, occupied int
	line            queue[host] // those that wait for a connection, by the usage of the crawl that is to have it

	slowdown   float64 // as in a width
	most       int     // connections, when it was last narrowed; zero if it never was
	narrowedAt instant
}

// isAtMost reports whether it has all that its narrowing allows. That grows back as a width does.
func (p *part) isAtMost(now instant) bool {
	return p.most > 0 && p.occupied >= p.most+int(max(0, now-p.narrowedAt-holdOff)/growEvery)
}

func (p *part) narrow(now instant) {
	if p.most == 0 || now >= p.narrowedAt+halveEvery {
		p.most, p.narrowedAt = max(p.occupied/2, 1), now
	}
}

// A location is a host's place at its address.
type location struct {
	address *address
	part    *part
	inLine  place[host]
	passed  bool // it has just left the line, with a connection

	connections     int      // its limit, while it has users
	asked, occupied int      // as counted at the address
	quick           quickUse // likewise

	usual                mean // see width.observe
	sampledAt, refusedAt instant
	serving              bool // as counted at the address
}

// hearAddress places a host at the address that a crawl has looked up. The first one stays for
// as long as the host is in use. A table makes no request until an order has named it.
func (g *Gate) hearAddress(c *claim, r *wire.GateReport) {
	h := c.host
	if r.Address == "" {
		return
	}
	if h.location == nil {
		a := g.addresses[r.Address]
		if a == nil {
			a = &address{name: r.Address, tenant: c.tenant(), listed: g.inventory.lists(addressPrefix + r.Address)}
			a.timer.owner = a
			g.addresses[a.name] = a
		}
		a.overstays += h.overstays
		h.location = &location{address: a}
		h.joinPart(c.tenant())
		h.inLine.owner = h
		h.stop = h.stop || !r.AddressCounted // The tickets that are out did not pass the address.
	}
	if h.address.tenant != c.tenant() {
		h.address.tenant = ""
	}
	if !r.AddressCounted {
		h.reorder = true
		g.post(c)
	}
}

func (h *host) joinPart(tenant string) {
	a := h.address
	i := slices.IndexFunc(a.parts, func(p *part) bool { return p.tenant == tenant })
	if i < 0 {
		i, a.parts = len(a.parts), append(a.parts, &part{tenant: tenant})
	}
	h.part = a.parts[i]
	h.part.hosts, h.part.occupied = h.part.hosts+1, h.part.occupied+h.occupied
}

func (h *host) leavePart() {
	h.part.hosts, h.part.occupied = h.part.hosts-1, h.part.occupied-h.occupied
	if h.part.hosts == 0 {
		h.address.parts = without(h.address.parts, h.part)
	}
}

func (g *Gate) leaveAddress(h *host) {
	if h.location == nil {
		return
	}
	h.leavePart()
	h.setServing(false)
	if a := h.address; len(a.parts) == 0 {
		a.timer.leave()
		delete(g.addresses, a.name)
	}
}

// crowded reports whether the address's hosts could exceed its bound, or use two quick connections, if left to themselves.
// One that has been widened stays crowded, since only tickets tell the gate how it answers.
func (g *Gate) crowded(a *address) bool {
	return a.inUse > 1 && (a.asked > min(g.bound(a), addressWidth) || a.quick.asked > 1)
}

// bound is the address's width, but no less than any one of its hosts may have.
func (g *Gate) bound(a *address) int {
	connections := addressWidth
	if w := g.widths[addressPrefix+a.name]; w != nil {
		connections = min(w.connections, g.addressCeiling())
	}
	return max(connections, boldest(a.asks).connections)
}

func (g *Gate) addressCeiling() int { return max(g.MaxWidth, addressWidth) }

// crowding is how many times more connections a host's address is asked for than it gives.
func (g *Gate) crowding(h *host) float64 {
	if h.location == nil {
		return 1
	}
	return max(1, float64(h.address.asked)/float64(g.bound(h.address)))
}

// countAtAddress brings a host's part in its address's counts up to date. It returns when
// the next of its rests there is over.
func (g *Gate) countAtAddress(h *host) instant {
	if h.location == nil {
		return never
	}
	a, l := h.address, g.limits(h)
	if h.connections > 0 {
		a.asks = addAsk(a.asks, limits{connections: h.connections}, -1)
	}
	a.inUse, a.asked, a.occupied = a.inUse-min(h.asked, 1), a.asked-h.asked, a.occupied-h.occupied
	h.part.occupied -= h.occupied
	a.exclusive = without(a.exclusive, h)
	g.countQuickUse(h, l)

	next := never
	h.occupied = 0
	for _, r := range h.rests {
		if over := min(r.overAtWidth(l, 0), r.at+maxAddressRest); over > g.now {
			h.occupied, next = h.occupied+r.count, min(next, over)
		}
	}
	for _, c := range h.busy {
		h.occupied += c.out()
		if c.granted || c.exclusive {
			h.occupied = max(h.occupied, c.limits.connections)
		}
	}
	h.connections, h.asked = 0, h.occupied
	if h.users == 0 {
		h.inLine.leave()
	} else {
		h.connections, h.asked = l.connections, l.connections
		a.asks = addAsk(a.asks, limits{connections: h.connections}, 1)
	}

	a.inUse, a.asked, a.occupied = a.inUse+min(h.asked, 1), a.asked+h.asked, a.occupied+h.occupied
	h.part.occupied += h.occupied
	if slices.ContainsFunc(h.busy, func(c *claim) bool { return c.granted }) {
		a.exclusive = append(a.exclusive, h)
	}
	g.addressTimers.put(&a.timer, g.now)
	return next
}

// passAddress reports whether a claim may have a ticket as far as the address goes. If not,
// its host waits in line.
func (g *Gate) passAddress(c *claim) bool {
	h := c.host
	if h.location == nil || !g.crowded(h.address) {
		return true
	}
	if h.passed {
		h.passed = false
		return true
	}
	if a := h.address; h.inLine.in == nil {
		usage, owed := a.charge(c.table.crawl, c.weight)
		if c.team != nil {
			teamUsage, teamOwed := a.charge("tenant/"+c.team.tenant, c.team.total)
			usage, owed = max(usage, teamUsage), owed || teamOwed
		}
		// A new crawl has its first turn at once, and pays afterwards. One of weight 1 would otherwise
		// wait until every other had had as many turns as its weight. Only so many in a row may do that.
		if c.newcomer() && !owed && a.streak < addressWidth {
			usage, a.streak = a.clock-1, a.streak+1
		}
		if h.part.tenant != c.tenant() {
			h.leavePart()
			h.joinPart(c.tenant())
		}
		h.part.line.put(&h.inLine, usage)
	}
	return false
}

// charge books one turn for a crawl or a tenant. It returns its usage, and whether it still owed for earlier turns.
func (a *address) charge(name string, weight int) (usage instant, owed bool) {
	if a.usage == nil {
		a.usage = map[string]instant{}
	}
	owed = a.usage[name] > a.clock
	a.usage[name] = max(a.usage[name], a.clock) + time.Second/time.Duration(weight)
	return a.usage[name], owed
}

// settleAddress gives the address's free connections to the hosts in line, and sets its timer.
func (g *Gate) settleAddress(a *address) {
	p, waiting := g.nextPart(a)
	for ; p != nil; p, waiting = g.nextPart(a) {
		if p.line.next() >= a.clock {
			a.clock, a.streak = p.line.next(), 0
		}
		h := p.line.pop()
		if h.touched { // It may be waiting for the inventory, and gets in line again once it is settled.
			continue
		}
		h.passed = true
		g.settle(h)
		h.passed = false
	}
	next := never
	if waiting > 0 {
		next = g.grow(g.widthOf(a), g.bound(a), g.addressCeiling())
	}
	if len(a.usage) > 2*waiting {
		maps.DeleteFunc(a.usage, func(_ string, usage instant) bool { return usage <= a.clock })
	}
	if g.crowded(a) {
		for _, h := range a.exclusive {
			g.touch(h)
		}
	}
	g.addressTimers.put(&a.timer, next)
}

// nextPart returns the part that may have a connection now, if any, and the number of hosts that wait for the address itself.
func (g *Gate) nextPart(a *address) (first *part, waiting int) {
	crowded, bound := g.crowded(a), g.bound(a)
	for _, p := range a.parts {
		if crowded && p.isAtMost(g.now) {
			continue
		}
		waiting += len(p.line)
		full := crowded && (a.occupied >= bound || len(a.parts) > 1 && p.occupied >= largestPart(bound))
		if !full && len(p.line) > 0 && (first == nil || p.line.next() < first.line.next()) {
			first = p
		}
	}
	return first, waiting
}

func (g *Gate) widthOf(a *address) *width {
	return g.width(addressPrefix+a.name, addressWidth, a.tenant)
}

// observeAtAddress takes one answer a second from each host, so that no single site, however
// fast it is crawled, can make its neighbours' server look slow.
func (g *Gate) observeAtAddress(h *host, sample float64) {
	if h.location == nil || !g.crowded(h.address) || g.now < h.sampledAt+growEvery {
		return
	}
	h.sampledAt = g.now
	a, w := h.address, g.widthOf(h.address)
	excess, doubled := w.observe(sample, &h.usual)
	h.part.slowdown += (excess - h.part.slowdown) * min(1, float64(len(a.parts))/minSamples)
	if !doubled {
		return
	}
	slowest, others := slices.MaxFunc(a.parts, func(p, q *part) int { return cmp.Compare(p.slowdown, q.slowdown) }), 0.0
	for _, p := range a.parts {
		if p != slowest {
			others += p.slowdown / float64(len(a.parts)-1)
		}
	}
	if len(a.parts) == 1 || others > math.Log(clearlyFaster) {
		g.halve(w, g.now)
		return
	}
	w.slowdown, w.unloaded = 0, 0 // The others have seen no doubling.
	if slowest.slowdown > math.Log(2) {
		slowest.narrow(g.now)
	}
}

func (h *host) setServing(serving bool) {
	switch {
	case h.location == nil || h.serving == serving:
	case serving:
		h.serving, h.address.serving = true, h.address.serving+1
	default:
		h.serving, h.address.serving = false, h.address.serving-1
	}
}

// overloadedAtAddress halves an address's width if several of its hosts are overloaded: two,
// or one for every eight connections. A single site's trouble is usually its own. So is that
// of a site that goes on refusing everything, while most of the others there are served.
func (g *Gate) overloadedAtAddress(h *host, seen instant) {
	if h.location == nil || seen < h.refusedAt+refusalWindow {
		return
	}
	a := h.address
	if !h.serving && 2*a.serving > a.inUse {
		return
	}
	if g.now >= a.refusalsFrom+refusalWindow {
		a.refusals, a.refusalsFrom = 0, g.now
	}
	if a.refusals == 0 {
		a.refused = h.part
	} else if a.refused != h.part {
		a.refused = nil
	}
	h.refusedAt = g.now
	h.setServing(false)
	a.refusals++
	if a.refusals < max(2, g.bound(a)/addressWidth) {
		return
	}
	if a.refusals = 0; a.refused == nil || len(a.parts) == 1 {
		g.halve(g.widthOf(a), seen)
	} else {
		a.refused.narrow(g.now)
	}
}
