package gate

import (
	"cmp"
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
// initial bound, or use two quick connections. Then each has a lane (lanes.go) or is given out by tickets, and each ticket also needs one of
// the address's connections. Hosts wait for those in line (claimant.go).
// While several tenants are there, none is given more than the largestPart,
// since there is no telling for how long it will keep them. And trouble that only one of them meets narrows
// only its own part, since anyone can point a name at an address, and make its own sites fail.
type address struct {
	name   string
	key    string // its name with addressPrefix
	tenant string // whose crawls alone have used it, if any
	width  *width // nil unless Gate.widths has one
	timer  place[address]
	digest uint32
	listed taker // in the inventory, so that its hosts may be given to those

	inUse     int         // hosts that have users, or rests that are not over
	widest    queue[host] // those that have users, by minus their connections
	asked     int         // the connections that its hosts could occupy
	occupied  int         // and those that they do
	overstays int         // the sum over its hosts
	quick     quickUse
	lanes     lanes

	fairQueue[claimant]
	claimants     map[string]*claimant // by crawl
	stayers       []*claimant          // those whose requests have lately overstayed
	favoured      *claimant            // see favour
	favouredUntil instant
	meanHeld      time.Duration // for how long an embed lately held a connection

	serving      int // hosts that have answered well since they were last overloaded
	refusals     int // hosts that have been overloaded since refusalsFrom
	refusalsFrom instant
	refused      *team[claimant] // that has all of them, if one has
	lately       turnMix
}

// A turnMix counts an address's latest turns, and the refusals among them by hosts that were not serving. Both fade.
type turnMix struct{ turns, refusals float64 }

func (m *turnMix) addTurn() {
	const fading = 1 - 1.0/64
	m.turns, m.refusals = m.turns*fading+1, m.refusals*fading
}

// A location is a host's place at its address.
type location struct {
	address   *address
	tenant    *team[claimant] // that was the last to ask for it
	parts     []part          // of occupied
	inWidest  place[host]
	inLine    place[host]
	awaitedBy *claimant // in whose line it is
	passed    bool      // it has just left the line, with a connection

	asked, occupied int      // as counted at the address
	quick           quickUse // likewise
	grantKind       laneKind // likewise; laneKinds if it has no exclusive grant

	usuals               *usuals // nil until its answers count for its address
	sampledAt, refusedAt instant
	serving              bool // as counted at the address
}

// A part is the connections of a host that count to one tenant at its address.
type part struct {
	tenant      *team[claimant]
	connections int
}

// occupy counts connections of the host to a tenant.
func (h *host) occupy(now instant, tenant string, connections int) {
	if connections > 0 {
		t := h.address.joinTeam(now, tenant)
		t.occupied, h.occupied, h.parts = t.occupied+connections, h.occupied+connections, append(h.parts, part{t, connections})
	}
}

func (h *host) vacate() {
	for _, p := range h.parts {
		p.tenant.occupied -= p.connections
		p.tenant.leave()
	}
	h.occupied, h.parts = 0, h.parts[:0]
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
			a = &address{name: r.Address, tenant: c.tenant(), key: addressPrefix + r.Address}
			a.digest, a.width = digest(a.key), g.widths[a.key]
			a.listed = g.inventory.lists(a.digest)
			a.timer.owner = a
			g.addresses[a.name] = a
		}
		a.overstays += h.overstays
		h.location, h.room.location = &h.room.location, location{address: a, grantKind: laneKinds, parts: h.room.parts[:0]}
		g.countTo(h, c.tenant())
		h.inLine.owner, h.inWidest.owner = h, h
		h.stop = h.stop || !r.AddressCounted // The tickets that are out did not pass the address.
	}
	if h.address.tenant != c.tenant() {
		h.address.tenant = ""
	}
	if c.awaitsAddress = !r.AddressCounted; c.awaitsAddress {
		h.reorder = true
		g.post(c)
	}
}

// countTo makes a host's rests and refusals at its address a tenant's. An open request counts to the tenant that made it.
func (g *Gate) countTo(h *host, tenant string) {
	old := h.tenant
	if old != nil && old.tenant == tenant {
		return
	}
	h.tenant = h.address.joinTeam(g.now, tenant)
	if old != nil {
		old.leave()
	}
}

func (g *Gate) leaveAddress(h *host) {
	if h.location == nil {
		return
	}
	h.vacate()
	h.tenant.leave()
	h.setServing(false)
	if a := h.address; a.present == 0 {
		a.timer.leave()
		delete(g.addresses, a.name)
		delete(g.lines, a)
	}
}

// crowded reports whether the address's hosts could exceed its bound, or use two quick connections, if left to themselves.
// One that has been widened stays crowded, since only tickets and lanes tell the gate how it answers.
func (g *Gate) crowded(a *address) bool {
	return a.inUse > 1 && (a.quick.asked > 1 || g.isShortOfConnections(a))
}

func (g *Gate) isShortOfConnections(a *address) bool {
	return a.inUse > 1 && (a.asked > addressWidth || a.asked > g.bound(a))
}

// bound is the address's width, but no less than any one of its hosts may have.
func (g *Gate) bound(a *address) int {
	connections := addressWidth
	if w := a.width; w != nil {
		connections = min(w.inForce(g.now), g.addressCeiling())
	}
	if len(a.widest) > 0 {
		connections = max(connections, int(-a.widest.next()))
	}
	return connections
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
	a.inUse, a.asked, a.occupied = a.inUse-min(h.asked, 1), a.asked-h.asked, a.occupied-h.occupied
	h.vacate()
	g.countQuickUse(h, l)

	next, resting := never, 0
	for _, r := range h.rests {
		if over := min(r.overAtWidth(l, 0), r.at+maxAddressRest); over > g.now {
			resting, next = resting+r.count, min(next, over)
		}
	}
	h.occupy(g.now, h.tenant.tenant, resting)
	for _, c := range h.busy {
		h.occupy(g.now, c.tenant(), c.out())
		switch {
		case !c.granted && !c.exclusive:
		case c.lane.quick: // Its last page may hold another connection.
			h.occupy(g.now, c.tenant(), 1-c.open.quick)
		default:
			h.occupy(g.now, c.tenant(), cmp.Or(c.lane.connections, c.limits.connections)-h.occupied)
		}
	}
	h.asked = h.occupied
	if h.users == 0 {
		h.leaveLine()
		h.inWidest.leave()
	} else {
		h.asked = l.connections
		a.widest.put(&h.inWidest, -instant(l.connections))
	}

	a.inUse, a.asked, a.occupied = a.inUse+min(h.asked, 1), a.asked+h.asked, a.occupied+h.occupied
	a.lanes.count(h)
	g.addressTimers.put(&a.timer, g.now)
	return next
}

func (g *Gate) widthOf(a *address) *width {
	return g.width(a.key, addressWidth, a.tenant)
}

// isWatched reports whether an address's answers count towards a width. One that only shares its quick connection gets
// none until a host has had to wait there, or thousands of them would push out the widths that are needed.
func (g *Gate) isWatched(a *address) bool {
	return g.isShortOfConnections(a) || a.width != nil && g.crowded(a)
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
// of a site that goes on refusing everything, while most of the others there are served, or most turns are.
func (g *Gate) overloadedAtAddress(h *host, seen instant) {
	if h.location == nil || seen < h.refusedAt+refusalWindow {
		return
	}
	a := h.address
	if !h.serving {
		if 2*a.serving > a.inUse {
			return
		}
		// In a broad crawl most hosts are still waiting for their first page, so those that are served are few.
		if a.lately.refusals++; g.crowded(a) && 3*a.lately.refusals < a.lately.turns {
			h.refusedAt = g.now
			return
		}
	}
	if g.now >= a.refusalsFrom+refusalWindow {
		a.refusals, a.refusalsFrom = 0, g.now
	}
	if a.refusals == 0 {
		a.refused = h.tenant
	} else if a.refused != h.tenant {
		a.refused = nil
	}
	h.refusedAt = g.now
	h.setServing(false)
	a.refusals++
	if a.refusals < max(2, g.bound(a)/addressWidth) {
		return
	}
	if a.refusals = 0; a.refused == nil || a.present == 1 {
		g.refuse(g.widthOf(a), seen)
	} else {
		g.narrowAlone(a, a.refused.tenant, WidthChange{Server: a.key, Reason: Refused})
	}
}
