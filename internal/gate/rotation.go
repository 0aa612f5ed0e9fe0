package gate

import (
	"slices"
	"time"
)

const (
	// offerPatience is how long a ticket that is due waits for its agent to call.
	offerPatience = 150 * time.Millisecond
	// announceEvery bounds how often all of a host's users are told how it is
	// divided. They need that only to estimate their demand.
	announceEvery = time.Second
)

// A rotation hands out the tickets of a shared host.
type rotation struct {
	ready   queue[claim] // those whose own rests allow a turn, by rank
	clock   instant      // the highest tag that has been given a ticket
	limits  limits       // under which the tickets that are out were given
	crowded bool         // it had several users when it was last settled
	calmAt  instant      // when it may be lent again

	announced  division
	announceAt instant
}

// division is what a shared host's users need to know to estimate their demand.
type division struct {
	limits limits
	weight int
	hold   instant
}

// rotate gives out the tickets that are due, and returns when to look again.
func (g *Gate) rotate(at instant, h *host) instant {
	l := g.limits(h)
	if h.rotation == nil {
		h.rotation = &rotation{limits: l}
	}
	r := h.rotation
	if r.crowded && h.users == 1 {
		r.calmAt = at + calm
	}
	r.crowded = h.users > 1

	for _, c := range slices.Clone(h.busy) {
		switch {
		case c.lending:
			c.lending = false
			g.recall(c)
		case len(c.offers) > 0 && c.offers[0].lapses <= at:
			c.holder.session.silent = true
			c.withdraw()
			g.file(c)
		}
	}
	// When the boldest crawl leaves, what was allowed on its account ends too.
	if l.tighter(r.limits) {
		for _, c := range slices.Clone(h.busy) {
			g.recall(c)
		}
	}
	r.limits = l

	next := min(g.offerTickets(at, h, l), g.announce(at, h))
	for _, c := range h.busy {
		if len(c.offers) > 0 {
			next = min(next, c.offers[0].lapses)
		}
	}
	return next
}

// offerTickets fills the connections that come free within the lead. It returns
// when the next one will, or never if that waits for a report.
func (g *Gate) offerTickets(at instant, h *host, l limits) instant {
	r := h.rotation
	for {
		begin := max(g.nextConnection(h, l), at)
		if len(r.ready) == 0 {
			begin = max(begin, h.waiting.next())
		}
		if begin == never {
			return never
		}
		if begin > at+lead {
			return begin - lead
		}
		for h.waiting.next() <= begin {
			c := h.waiting.first()
			r.ready.put(&c.place, c.rank(r, l.delay))
		}
		c := r.ready.first()
		if s := c.holder.session; s.silent {
			c.parked, s.parked = true, append(s.parked, c)
			c.place.leave()
			g.post(c) // so that it calls as soon as it can
			continue
		}
		// It may have been found ready for a connection that comes free later.
		if free := g.free(c); free > begin {
			h.waiting.put(&c.place, free)
			continue
		}
		r.clock = max(r.clock, c.tag)
		c.want--
		c.offers = append(c.offers, offer{begin, begin + offerPatience})
		g.file(c)
		g.post(c)
	}
}

// nextConnection applies the rule to the host as a whole.
func (g *Gate) nextConnection(h *host, l limits) instant {
	spare := l.connections
	for _, c := range h.busy {
		if c.lent {
			return never
		}
		spare -= c.out()
	}
	if spare <= 0 {
		return never
	}
	floor := g.cap(h).delay
	slices.SortFunc(h.rests, func(a, b rest) int { return int(b.over(l.delay, floor) - a.over(l.delay, floor)) })
	earliest := g.earliest(h, l.delay)
	for _, r := range h.rests {
		if spare -= r.count; spare <= 0 {
			return max(earliest, r.over(l.delay, floor))
		}
	}
	return earliest
}

// announce tells the users how the host is divided, when that has changed by
// enough to matter. It returns when to look again.
func (g *Gate) announce(at instant, h *host) instant {
	r := h.rotation
	old, current := r.announced, division{r.limits, h.weight, h.hold()}
	if old.limits == current.limits && old.hold == current.hold && 10*max(old.weight, current.weight) <= 11*min(old.weight, current.weight) {
		return never
	}
	if at < r.announceAt {
		return r.announceAt
	}
	r.announced, r.announceAt = current, at+announceEvery
	for _, p := range slices.Concat(h.waiting, r.ready) {
		g.post(p.owner)
	}
	return never
}
