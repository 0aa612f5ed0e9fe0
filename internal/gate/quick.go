package gate

// Short rests must not multiply. So of the connections of a widened host, or of an address, only one at a time is quick. Each
// request on the others holds its connection for the full rest, though its crawl may go on after a short one, on another.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A ticket allows one turn.
type ticket struct {
	begin instant
	pages bool // otherwise it is only for embeds and robots.txt
	// held is for how long a request holds its connection at the widened host or the address, however short its rest.
	// It is zero on a quick connection.
	held time.Duration
}

func (t ticket) encode(now instant) *wire.GateTicket {
	return &wire.GateTicket{Wait: int64(max(t.begin-now, 0)), Pages: t.pages, Held: int64(t.held)}
}

func decodeTicket(now instant, t *wire.GateTicket) ticket {
	return ticket{now + time.Duration(t.Wait), t.Pages, time.Duration(t.Held)}
}

// A turnCount counts turns and tickets.
type turnCount struct{ all, pages, quick int }

func (n turnCount) plus(tickets ...ticket) turnCount {
	for _, t := range tickets {
		n.all++
		if t.pages {
			n.pages++
		}
		if t.held == 0 {
			n.quick++
		}
	}
	return n
}

func (n turnCount) minus(m turnCount) turnCount {
	return turnCount{n.all - m.all, n.pages - m.pages, n.quick - m.quick}
}

// widened reports whether the host has more connections than any of its users asks for.
func (g *Gate) widened(h *host) bool {
	return h.width != nil && g.limits(h).connections > h.asks.boldest().connections
}

// A quickUse says how a host, or all those on an address, use quick connections.
type quickUse struct {
	asked  int     // those that they could use
	wanted int     // the hosts that have embeds to fetch
	open   int     // those that they do
	until  instant // when the last rest on one is over
}

func (g *Gate) quickUse(h *host, l limits) (use quickUse) {
	for _, r := range h.rests {
		if r.held == 0 && (l.quick() || r.own < r.delay) { // A short rest outlasts the host's last quick user.
			use.until = max(use.until, r.over(l, 0))
		}
	}
	for _, c := range h.busy {
		switch kind := c.lane.kind(); {
		case kind == quickLane && (c.granted || c.exclusive):
			use.open, use.wanted = use.open+1, 1
		case !l.quick() && !(c.parked && c.limits.quick()): // The limits of a parked claim are not the host's, but its turns go on.
		case kind == plainGrant && (c.granted || c.exclusive):
			use.open += c.open.plus(c.offers...).quick + 1
		default:
			use.open += c.open.plus(c.offers...).quick
		}
	}
	if l.quick() && h.users > 0 {
		if use.asked = l.connections; h.embedders > 0 {
			use.wanted = 1
		}
	} else if use.open > 0 || slices.ContainsFunc(h.rests, func(r rest) bool { return r.quick && g.now < r.overAtAddress() }) { // Its address stays crowded until then.
		use.asked = 1
	}
	return use
}

// countQuickUse brings a host's part in its address's use up to date.
func (g *Gate) countQuickUse(h *host, l limits) {
	all, old := &h.address.quick, h.quick
	h.quick = g.quickUse(h, l)
	*all = quickUse{all.asked + h.quick.asked - old.asked, all.wanted + h.quick.wanted - old.wanted, all.open + h.quick.open - old.open, max(all.until, h.quick.until)}
}

// ticketFor returns the ticket of a claim that is to have the connection that comes free at begin.
func (g *Gate) ticketFor(c *claim, begin instant) ticket {
	h, l := c.host, c.host.rotation.limits
	t := ticket{begin: begin, pages: !c.wantsEmbeds}
	var use quickUse
	if h.location != nil && g.crowded(h.address) {
		t.held, use = min(l.delay, maxAddressRest), h.address.quick
		if h.address.favoursAnother(g.now, c.claimant) {
			use.open++
		}
	}
	if h.rotation.widened {
		own := g.quickUse(h, l)
		t.held, use.open, use.until = l.delay, use.open+own.open, max(use.until, own.until)
	}
	// To wait a moment lets others than its last user have the quick connection.
	if c.wantsEmbeds && use.open == 0 && use.until <= max(begin, g.now+notice) {
		t.begin, t.held = max(begin, use.until), 0
	}
	return t
}
