package gate

import (
	"cmp"
	"slices"
	"time"
)

const (
	// offerPatience is how long a ticket that is due waits for its agent to call.
	offerPatience = 150 * time.Millisecond
	// An agent with an open turn at a host whose users differ in their limits is
	// asked to call after probeAfter of silence. After doubtAfter its limits no
	// longer count for the others.
	probeAfter = 100 * time.Millisecond
	doubtAfter = 250 * time.Millisecond
	// announceEvery bounds how often all of a host's users are told how it is
	// divided. They need that only to estimate their demand.
	announceEvery = time.Second
)

// A rotation hands out the tickets of a shared host.
type rotation struct {
	ready   queue[claim] // those whose own rests allow a turn, by rank
	fair    instant      // the tag that all would have if the host could be divided without turns
	begun   instant      // when the latest ticket begins
	limits  limits       // under which the tickets that are out were given
	crowded bool         // it had several users when it was last settled
	calmAt  instant      // when it may be chartered again

	divideAt instant // when the parts are next worked out

	announced  division
	announceAt instant
}

// division is what a shared host's users need to know to estimate their demand.
type division struct {
	limits  limits
	weight  int
	embargo instant
}

// rotate gives out the tickets that are due, and returns when to look again.
func (g *Gate) rotate(at instant, h *host) instant {
	if h.rotation == nil {
		h.rotation = &rotation{limits: g.limits(h)}
	}
	r := h.rotation
	if r.crowded && h.users == 1 {
		r.calmAt = at + calm
	}
	r.crowded = h.users > 1

	for _, c := range slices.Clone(h.busy) {
		g.review(at, c)
	}
	// When the boldest crawl leaves, what was allowed on its account ends too.
	old := r.limits
	if r.limits = g.limits(h); r.limits.tighter(old) {
		for _, c := range slices.Clone(h.busy) {
			g.recall(c)
		}
	}
	if len(h.asks) > 1 {
		h.divide(at)
	}
	next := min(g.offerTickets(at, h), g.announce(at, h))
	for _, c := range h.busy {
		next = min(next, c.nextReview(at))
	}
	return next
}

// review ends a shared host's charter, and deals with an agent that stays silent.
func (g *Gate) review(at instant, c *claim) {
	s := c.holder.session
	if c.chartering {
		c.chartering = false
		g.recall(c)
	}
	if len(c.offers) > 0 && c.offers[0].lapses <= at {
		s.silent = true
		c.withdraw()
		g.file(c)
	}
	switch {
	case !c.watched():
	case s.heardAt+doubtAfter <= at:
		g.park(c)
	case s.heardAt+probeAfter <= at:
		g.post(c)
	}
}

// watched reports whether others may be bolder on account of a turn of c's. That
// turn could be its crawl's last, and its agent unable to say that it is over.
func (c *claim) watched() bool { return c.open > 0 && c.asking && len(c.host.asks) > 1 }

func (c *claim) nextReview(at instant) instant {
	next := never
	if heard := c.holder.session.heardAt; c.watched() || len(c.offers) > 0 && len(c.host.asks) > 1 {
		if next = heard + probeAfter; next <= at {
			next = max(heard+doubtAfter, at+lead)
		}
	}
	if len(c.offers) > 0 {
		next = min(next, c.offers[0].lapses)
	}
	return next
}

// offerTickets fills the connections that come free within the lead. It returns
// when the next one will, or never if that waits for a report.
func (g *Gate) offerTickets(at instant, h *host) instant {
	r := h.rotation
	l := r.limits
	for {
		begin := max(h.stagger(g.nextConnection(h, l)), at)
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
			r.ready.put(&c.place, c.rank(l.delay))
		}
		c := r.ready.first()
		// It may have been found ready for a connection that comes free later.
		if free := g.free(c); free > begin {
			h.waiting.put(&c.place, free)
			continue
		}
		if c, begin = g.giveWay(c, begin); begin > at+lead {
			return begin - lead
		}
		if c.holder.session.silent {
			g.park(c)
			return at // the limits may have changed
		}
		h.clock, r.begun = max(h.clock, c.tag), begin
		c.want--
		c.offers = append(c.offers, offer{begin, begin + offerPatience})
		g.file(c)
		g.post(c)
	}
}

// stagger delays a connection that comes free right after another, where the users' limits
// differ. Connections that keep step would make a crawl with a longer rest of its own wait
// for up to a whole round each time. Once they are apart, this costs nothing.
func (h *host) stagger(free instant) instant {
	r := h.rotation
	if len(h.asks) < 2 || r.limits.connections == 1 || free >= r.begun+r.limits.delay {
		return free
	}
	gap := r.limits.delay / time.Duration(r.limits.connections)
	return max(free, min(free, r.begun)+gap)
}

// nextConnection applies the rule to the host as a whole.
func (g *Gate) nextConnection(h *host, l limits) instant {
	spare := l.connections
	for _, c := range h.busy {
		if c.chartered {
			return never
		}
		spare -= c.out()
	}
	if spare <= 0 {
		return never
	}
	floor := g.cap(h).delay
	slices.SortFunc(h.rests, func(a, b rest) int { return cmp.Compare(b.over(l.delay, floor), a.over(l.delay, floor)) })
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
	old, current := r.announced, division{r.limits, h.weight, h.embargo()}
	if old.limits == current.limits && old.embargo == current.embargo && 10*max(old.weight, current.weight) <= 11*min(old.weight, current.weight) {
		return never
	}
	if at < r.announceAt {
		return r.announceAt
	}
	r.announced, r.announceAt = current, at+announceEvery
	for _, p := range slices.Concat(h.waiting, r.ready) {
		g.post(p.owner)
		if current.weight > old.weight {
			p.owner.relieve(float64(old.weight) / float64(current.weight))
			if p.in == &r.ready {
				r.ready.put(p, p.owner.rank(r.limits.delay))
			}
		}
	}
	return never
}
