package gate

import (
	"slices"
	"strings"
	"time"
)

const (
	// calmBeforeGrant is how long a host must have had a single user before it is granted exclusively again.
	calmBeforeGrant = 2 * time.Second
	// maxDoubtedRest is the longest delay of a crawl whose requests could be lost without a trace: see Gate.SetNotBackedUp.
	maxDoubtedRest = 1500 * time.Millisecond
)

// A host is what the gate knows of one host name while crawls claim it.
type host struct {
	name  string
	timer place[host]

	claims    int
	groups    groups
	users     int          // claims that want it or may be using it
	embedders int          // those of them that want turns for embeds
	asks      asks         //  the limits of the users that are not parked
	busy      []*claim     // those that may be using it
	pooled    []*claim     // see pool.go
	resting   queue[claim] // those that want a ticket, by when their own rests allow one
	rests     []rest
	pageAt    instant // when the next page may begin, if that is later than a connection comes free
	spreadAt  instant // when a claim last wanted more connections than its own, for its sites
	prepaid   []prepayment
	overstays int // the sum over its claims

	fairQueue[claim] // it outlasts a rotation, as usages do

	rotation  *rotation // nil unless it is given out by tickets
	width     *width    // nil unless Gate.widths has one
	refusals  *refusals // nil unless Gate.refusals has some
	wishes    *wishes   // nil unless the site has asked us to slow down
	*location           // nil unless its address is known

	stop        bool // the turns that are out must be recalled
	reorder     bool // those that may be using it need new orders
	provisional bool // its grant is, in the orders that are being given
	touched     bool // it has changed, and has not been settled
	ongoing     bool // an earlier gate has dealt with a claim on it that has lasted since

	digest   uint32
	claimant taker // includes the leases that claim it
	listed   taker // in the inventory, so that it may be given to those

	room room
}

// HostName is the name under which a host's politeness is counted. A final dot makes
// another URL, which is archived as it is spelt, but it leads to the same site.
// A name with more of them leads nowhere, since the fetcher refuses it. So a host has at most two spellings.
func HostName(spelt string) string { return strings.TrimSuffix(spelt, ".") }

func (g *Gate) host(name string) *host {
	name = HostName(name)
	h := g.hosts[name]
	if h == nil {
		h = &host{name: name, digest: digest(name), width: g.widths[name], refusals: g.refusals[name]}
		h.listed = g.inventory.lists(h.digest)
		h.timer.owner = h
		h.useRoom()
		g.hosts[name] = h
	}
	return h
}

func (h *host) count(c *claim) {
	h.users++
	if c.wantsEmbeds {
		h.embedders++
	}
	c.count()
}

func (h *host) uncount(c *claim) {
	if c.counted {
		h.users--
		if c.wantsEmbeds {
			h.embedders--
		}
		c.uncount()
	}
}

// limits are those of all the host's users together.
func (g *Gate) limits(h *host) limits {
	l := h.asks.boldest()
	if w := h.width; w != nil {
		l.connections = max(l.connections, w.inForce(g.now))
	}
	return l.within(g.cap(h))
}

// earliest is when the host may be used at all, as far as Retry-After and the requests of
// lost leases go. The last can have been only to hosts in the inherited inventory.
func (g *Gate) earliest(h *host, delay time.Duration) instant {
	floor := g.cap(h).delay
	known := max(h.retryAt(), g.provisional.earliest(h, max(delay, floor)))
	if !g.mayHaveLostRest(h) {
		delay = 0
	}
	doubted := max(min(delay, maxDoubtedRest), floor)
	if h.ongoing { // Its claims know its last request. Otherwise each restart would begin its Crawl-delay anew.
		doubted = min(doubted, maxDoubtedRest)
	}
	return max(known, g.doubtAt+doubted, g.lastLoss+max(min(delay, maxOwnRest), floor))
}

// grantBegins is when every rest is over that c's table does not know of.
func (g *Gate) grantBegins(c *claim) instant {
	h := c.host
	floor := g.cap(h).delay
	begin := max(g.earliest(h, c.limits.delay), g.afterLoss(c), c.laneBegins())
	refused := g.fullRestsUntil(c) > g.now
	for _, r := range h.rests {
		// A dead worker's last request ended a second or more before its lease did. A further second would make
		// its crawls recover too late, so an end that is only assumed is followed by the crawls' own delays. See bug 5321.
		if refused && r.by != c.arrival && !r.assumed {
			begin = max(begin, r.at+restAfterRefusal)
		}
		switch {
		case r.by == c.arrival:
		case r.page:
			begin = max(begin, r.overInFull(c.limits, floor))
		default:
			begin = max(begin, r.over(c.limits, floor))
		}
	}
	for sibling := range c.siblings() {
		begin = max(begin, sibling.ends.latest()+c.limits.delay)
	}
	return begin
}

func (g *Gate) touch(h *host) {
	if !h.touched {
		h.touched = true
		g.touched = append(g.touched, h)
	}
}

// settleTouched decides about the hosts that have changed, except those that have to wait
// for the inventory, and then about their addresses. Either may touch further hosts.
func (g *Gate) settleTouched() {
	for len(g.touched) > 0 || g.addressTimers.next() <= g.now {
		hosts := g.touched
		g.touched = nil
		for h := range g.warmHosts(hosts) {
			h.touched = g.putOff(h)
			if !h.touched {
				g.settle(h)
			}
		}
		if len(hosts) == 0 {
			g.settleAddress(g.addressTimers.pop())
		}
	}
}

// settle makes every decision about a host that is due, and sets its timer.
func (g *Gate) settle(h *host) {
	next := g.reviewWishes(h)
	g.noteAwaited(h)
	g.reviewEvidence(h)
	g.interrupt(h)
	g.refund(h)
	restsOver := g.pruneRests(h)
	g.countAtAddress(h)
	switch c := g.soleUser(h); {
	case c != nil && g.grant(c):
	case h.users > 0:
		next = min(next, g.rotate(h))
	case h.claims == 0 && h.wishes == nil:
		if restsOver <= g.now {
			g.forget(h)
			return
		}
		next = restsOver
	}
	g.hostTimers.put(&h.timer, min(next, g.countAtAddress(h)))
}

func (g *Gate) forget(h *host) {
	h.timer.leave()
	g.leaveAddress(h)
	delete(g.hosts, h.name)
}

// interrupt passes a new cap, address or Retry-After on to those that may be using the host.
func (g *Gate) interrupt(h *host) {
	if !h.stop && !h.reorder {
		return
	}
	for _, c := range slices.Clone(h.busy) {
		if h.stop {
			g.recall(c)
		}
		g.post(c)
	}
	h.stop, h.reorder = false, false
}

// recall ends a claim's turns and withdraws its offers.
func (g *Gate) recall(c *claim) {
	c.withdraw()
	if c.exclusive || c.open.all > 0 {
		c.stop = true
		g.post(c)
	}
	g.reindex(c)
}

// contended reports whether the host must be given out by tickets, whatever its address allows.
func (g *Gate) contended(h *host) bool {
	return h.users > 1 || g.now < h.spreadAt+calmBeforeGrant
}

// soleUser returns the claim that should have the host exclusively, if any.
func (g *Gate) soleUser(h *host) *claim {
	r := h.rotation
	switch {
	case h.users == 0 || g.contended(h) || r != nil && (r.contended || g.now < r.calmAt):
		return nil
	case len(h.busy) > 0:
		if c := h.busy[0]; c.granted || !c.exclusive { // Otherwise its answer to a recall is on the way.
			return c
		}
		return nil
	}
	for _, c := range h.waiting() {
		return c
	}
	return nil
}

// grant gives a host to its only user, or leaves it there, and reports whether its address allows that.
func (g *Gate) grant(c *claim) bool {
	h, given := c.host, lane{}
	if h.location != nil {
		a, l, ok := h.address, c.limits.within(g.cap(h)), true
		if c.granted {
			return a.lanes.keeps(g.now, c, l, g.crowded(a))
		}
		if g.crowded(a) {
			given, ok = a.lanes.offer(g.now, c, l, g.bound(a))
		}
		if !ok {
			return false
		}
		h.leaveLine()
	} else if c.granted {
		return true
	}
	c.withdraw()
	c.granted, c.lane = true, given
	g.reindex(c)
	g.post(c)
	h.rotation, h.fair = nil, 0
	return true
}
