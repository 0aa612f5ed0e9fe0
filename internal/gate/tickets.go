package gate

import (
	"slices"
	"time"
)

const (
	// notice is how long before a rest ends the next ticket is given: enough to tell the agent
	// and for its call, and too little for a newcomer to miss much.
	notice = 50 * time.Millisecond
	// leastPatience is how long a ticket that is due waits for its agent to call.
	leastPatience = 150 * time.Millisecond
	// An agent with an open turn at a host whose users differ in their limits is asked to
	// call after probeAfter of silence. After doubtAfter its limits no longer count.
	probeAfter = 100 * time.Millisecond
	doubtAfter = 250 * time.Millisecond
	// One that only waits is asked after waiterProbeAfter, if the host's limits rest on it, and has doubtAfter to answer.
	waiterProbeAfter = 400 * time.Millisecond
)

// A rotation hands out the tickets of a host that is not granted exclusively.
//
// A ticket is first only offered, and its agent is told to call. It is given in the reply to
// that call. An offer can lapse, so a silent agent keeps the host from nobody.
type rotation struct {
	limits    limits  // under which the tickets that are out were given
	widened   bool    // it then had more connections than any of its users asks for
	contended bool    // when it was last settled
	calmAt    instant // when it may be granted exclusively again
	waitersAt instant // when reviewWaiters is next due
	level     float64 // the connections that a unit of weight is due
	divideAt  instant
	notice    time.Duration // the longest that its latest users have needed, fading with each offer
	rates
}

// waiting returns the claims that want a ticket.
func (h *host) waiting() []*claim { return h.appendWaiting(make([]*claim, 0, 4)) }

func (h *host) appendWaiting(claims []*claim) []*claim {
	for _, p := range h.resting {
		claims = append(claims, p.owner)
	}
	for _, t := range h.ready {
		for _, p := range t.owner.ready {
			claims = append(claims, p.owner.owner)
		}
	}
	return claims
}

// rotate gives out the tickets that are due, and returns when to look again.
func (g *Gate) rotate(h *host) instant {
	if h.rotation == nil {
		h.rotation, h.room.rotation = &h.room.rotation, rotation{limits: g.limits(h), notice: notice}
	}
	r := h.rotation
	if r.contended && !g.contended(h) {
		r.calmAt = g.now + calmBeforeGrant
	}
	r.contended = g.contended(h)

	for _, c := range slices.Clone(h.busy) {
		g.review(c)
	}
	waitersAt := g.reviewWaiters(h)
	// When the boldest crawl leaves, or the width is halved, what was allowed before ends too.
	old := r.limits
	r.limits, r.widened = g.limits(h), g.widened(h)
	if r.limits.tighter(old) {
		for _, c := range slices.Clone(h.busy) {
			g.recall(c)
		}
	}
	g.reviewRates(h, r.limits != old)
	r.requests.spill(r.limits.connections)
	r.pages.spill(r.limits.connections)
	h.divide(g.now)
	next := min(waitersAt, g.offerTickets(h))
	for _, c := range h.busy {
		next = min(next, g.nextReview(c))
	}
	return next
}

// review ends an exclusive grant, and deals with an agent that stays silent.
func (g *Gate) review(c *claim) {
	s := c.table.session
	if c.granted {
		c.granted = false
		g.recall(c)
	}
	if len(c.offers) > 0 && g.lapsesAt(c) <= g.now {
		s.silent = true
		c.withdraw()
		g.reindex(c)
	}
	switch {
	case !c.watched():
	case s.heardAt+doubtAfter <= g.now:
		g.park(c)
	case s.heardAt+probeAfter <= g.now:
		g.post(c)
	}
}

// reviewWaiters parks the waiting claims that make the others bolder, if their agents do not answer. Their
// crawls may have stopped. It returns when it is due again.
func (g *Gate) reviewWaiters(h *host) instant {
	r := h.rotation
	if !h.asks.differ() {
		return never
	}
	if from := before(max(g.firstReady(h), h.retryAt()), time.Second); len(h.busy) == 0 && from > g.now {
		return from // Nobody is about to use the host.
	}
	if g.now < r.waitersAt {
		return r.waitersAt
	}
	r.waitersAt = g.now + doubtAfter/2
	vouches := func(c *claim) bool { return c.open.all > 0 || g.now < c.table.session.heardAt+waiterProbeAfter }
	for _, c := range h.asks.bolderThan(vouches) {
		switch heard := c.table.session.heardAt; {
		case !c.wantsTicket():
		case c.probedAt <= heard:
			c.probedAt = g.now
			g.post(c)
		case c.probedAt+doubtAfter <= g.now:
			g.park(c)
		}
	}
	return r.waitersAt
}

// watched reports whether others may be bolder on account of one of c's turns. That turn
// could be its crawl's last, and its agent unable to say that it is over.
func (c *claim) watched() bool { return c.open.all > 0 && c.asking() && c.host.asks.differ() }

func (g *Gate) nextReview(c *claim) instant {
	next := never
	if c.watched() || len(c.offers) > 0 && c.host.asks.differ() {
		heard := c.table.session.heardAt
		next = heard + probeAfter
		if next <= g.now {
			next = max(heard+doubtAfter, g.now+notice)
		}
	}
	if len(c.offers) > 0 {
		next = min(next, g.lapsesAt(c))
	}
	return next
}

// offerTickets fills the connections that come free within the notice. It returns when to
// look again, or never if that waits for a report or for the host's address.
func (g *Gate) offerTickets(h *host) instant {
	r := h.rotation
	for {
		g.reviewPages(h)
		ready := max(g.firstReady(h), g.now)
		if ready > g.now+r.notice && h.first(func(t *team[claim]) bool { return !t.isAtMost(g.now) }) != nil { // It has its largest part.
			return min(before(ready, r.notice), g.widenHost(h))
		} else if ready > g.now+r.notice {
			return before(ready, r.notice)
		}
		begin := max(g.nextConnection(h, r.limits), ready)
		if begin > g.now+r.notice {
			return min(before(begin, r.notice), g.widenHost(h))
		}
		c, begin, jumps := g.choose(h, begin)
		switch {
		case c == nil:
			continue
		case !c.wantsEmbeds && h.pageAt > begin: // It was queued before the latest page.
			g.enqueue(c)
			continue
		case begin > g.now+c.notice():
			return begin - c.notice()
		case c.table.session.silent:
			if g.park(c); g.limits(h) != r.limits {
				return g.now
			}
			continue
		case !g.passAddress(c):
			return never
		}
		if jumps || h.pageAt <= begin { // Embeds that fill the time between pages must not leave all who want pages equally far behind.
			c.noteTurn(jumps)
		} else {
			c.jumped = false
		}
		c.want--
		r.notice = max(c.notice(), r.notice-r.notice/16)
		c.offers = append(c.offers, g.ticketFor(c, begin))
		g.reindex(c)
		g.post(c)
	}
}

// nextConnection returns when the host as a whole has a connection free, as ends.free does for one crawl.
func (g *Gate) nextConnection(h *host, l limits) instant {
	spare := l.connections
	for _, c := range h.busy {
		if c.exclusive {
			return never
		}
		spare -= c.out()
	}
	floor, over := g.cap(h).delay, rest.over
	if h.rotation.widened {
		over = rest.overAtWidth
	}
	return max(g.earliest(h, l.delay), h.rotation.requests.free(spare), h.nthLatestRest(spare, func(r rest) instant { return over(r, l, floor) }))
}

// nextPage is to nextConnection what ends.freeForPage is to ends.free.
func (g *Gate) nextPage(h *host, l limits) instant {
	spare, floor := l.connections, g.cap(h).delay
	for _, c := range h.busy {
		spare -= c.open.plus(c.offers...).pages
	}
	return max(h.rotation.pages.free(spare), h.nthLatestRest(spare, func(r rest) instant {
		if !r.page {
			return 0
		}
		return r.overInFull(l, floor)
	}))
}

// reviewPages finds out until when the claims that want pages must let embeds pass.
func (g *Gate) reviewPages(h *host) {
	l, old := h.rotation.limits, h.pageAt
	if !l.quick() && !slices.ContainsFunc(h.rests, func(r rest) bool { return r.own < r.delay }) {
		h.pageAt = 0
	} else if connection := g.nextConnection(h, l); connection != never {
		if h.pageAt = g.nextPage(h, l); h.pageAt <= connection {
			h.pageAt = 0
		}
	}
	if h.pageAt < old && g.now < old {
		for _, p := range slices.Clone(h.resting) {
			g.enqueue(p.owner)
		}
	}
}
