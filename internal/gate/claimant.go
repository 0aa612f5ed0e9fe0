package gate

// This file has the order in which the hosts on a crowded address get its connections. It is that of a
// fairQueue of crawls, so a crawl gains nothing by having many hosts there.

import (
	"cmp"
	"time"
)

// A claimant is one crawl at a crowded address.
type claimant struct {
	flow[claimant]
	crawl   string
	claims  int
	arrival int64
	line    queue[host] // those that wait for a connection on its account, oldest first
	out     int         // the sum over its claims

	overstayedAt instant
	heldBack     bool // see holdBackStayers

	// These are of the last claim that got in line.
	length        time.Duration
	completesPage bool
}

func (v *claimant) bid() bid { return bid{length: v.length, share: v.fullShare(), out: v.out} }

// requeue follows every change to the claimant.
func (v *claimant) requeue() {
	if len(v.line) == 0 || v.heldBack {
		v.stopWaiting()
		return
	}
	v.wait(v.bid(), v.placeAmongNewcomers(v.bid(), v.completesPage, v.arrival))
}

// claimantOf returns the claim's crawl at its address, brought up to date.
func (g *Gate) claimantOf(c *claim) *claimant {
	a := c.host.address
	if c.claimant == nil {
		if a.claimants == nil {
			a.claimants = map[string]*claimant{}
		}
		c.claimant = cmp.Or(a.claimants[c.table.crawl], &claimant{crawl: c.table.crawl, arrival: c.arrival})
		a.claimants[c.table.crawl] = c.claimant
		c.claimant.claims, c.claimant.out, c.claimant.requests = c.claimant.claims+1, c.claimant.out+c.occupied, c.claimant.requests+c.requests
	}
	v := c.claimant
	a.join(g.now, &v.flow, v, c.table.owner)
	v.uncount()
	v.weight, v.completesPage = c.weight, c.completesPage()
	v.length = max(cmp.Or(c.latency, firstGuess)+min(c.turn()-c.latency, maxAddressRest), quantum)
	v.count()
	return v
}

// leaveClaimant is for a claim that has ended.
func (c *claim) leaveClaimant() {
	v := c.claimant
	if v == nil {
		return
	}
	if c.host.awaitedBy == v {
		c.host.leaveLine()
	}
	if v.claims--; v.claims == 0 {
		v.leave()
		a := c.host.address
		delete(a.claimants, c.table.crawl)
		a.stayers = without(a.stayers, v)
	}
}

func (h *host) leaveLine() {
	if v := h.awaitedBy; v != nil {
		h.inLine.leave()
		h.awaitedBy = nil
		v.requeue()
	}
}

// passAddress reports whether a claim may have a ticket as far as the address goes. If not, its host waits in line.
func (g *Gate) passAddress(c *claim) bool {
	h := c.host
	if h.location == nil || !g.crowded(h.address) {
		return true
	}
	v := g.claimantOf(c)
	if h.passed {
		h.passed = false
		h.address.lately.addTurn()
		return true
	}
	if h.awaitedBy != v {
		h.leaveLine()
		g.countTo(h, c.tenant())
		h.awaitedBy = v
		v.line.put(&h.inLine, g.now)
	}
	v.requeue()
	return false
}

// favour keeps the address's quick connection for one newcomer at a time, while that takes turns for its embeds.
// The others go on meanwhile, on connections that are held for the full rest.
func (a *address) favour(now instant, v *claimant, leads bool) (favoured bool) {
	switch {
	case leads && v.completesPage && len(a.claimants) > 1 && !a.favoursAnother(now, v):
		a.favoured, a.favouredUntil = v, now+3*quantum
	case v == a.favoured:
		a.favoured = nil
	}
	return v == a.favoured
}

func (a *address) favoursAnother(now instant, v *claimant) bool {
	return a.favoured != nil && a.favoured != v && now < a.favouredUntil
}

// payAtAddress books so many turns and requests, which took used of their host's time.
func (g *Gate) payAtAddress(c *claim, used time.Duration, turns, requests int) {
	v := c.claimant
	if v == nil {
		return
	}
	a, connections := c.host.address, g.bound(c.host.address)
	switch {
	case v == a.favoured:
		connections = 1
	case len(c.ends) > 0 && !c.ends[0].page: // Who finds the quick connection free is chance, so all embeds pay alike for those that do not.
		held, n := min(c.ends[0].held, used), time.Duration(max(requests, 1))
		a.meanHeld += (held - n*a.meanHeld) / (n + maxRequests)
		used += n*a.meanHeld - held
	case c.toldRest > maxAddressRest:
		used -= min(time.Duration(max(turns, 1)), used/c.toldRest) * (c.toldRest - maxAddressRest)
	}
	v.charge(g.now, used, v.bid(), connections)
	v.requeue()
}

// settleAddress gives the address's free connections to the hosts in line, and sets its timer.
func (g *Gate) settleAddress(a *address) {
	wants := func(t *team[claimant]) bool { return !g.crowded(a) || !t.isAtMost(g.now) }
	hasRoom := func(t *team[claimant]) bool {
		return wants(t) && (!g.crowded(a) || a.present == 1 || t.occupied < largestPart(g.bound(a)))
	}
	next := never
	for g.holdBackStayers(a); len(a.ready) > 0 && (!g.crowded(a) || a.occupied < g.bound(a)); g.holdBackStayers(a) {
		f, jumps := a.next(g.now, hasRoom)
		if f == nil {
			break
		}
		if g.crowded(a) && a.occupied == g.bound(a)-1 && a.favoursAnother(g.now, f.owner) { // The last connection is the quick one.
			if f, jumps = &a.favoured.flow, true; !f.isWaiting() || !hasRoom(f.team) {
				next = a.favouredUntil
				break
			}
		}
		h, leads := f.owner.line.first(), f.mayLead(g.now)
		g.warm(h)
		h.leaveLine()
		if !h.touched { // Otherwise it may be waiting for the inventory, and gets in line again once it is settled.
			f.noteTurn(a.favour(g.now, f.owner, leads) || jumps)
			h.passed = true
			g.settle(h)
			h.passed = false
		}
	}
	if len(a.ready) > 0 {
		g.lines[a] = struct{}{}
	}
	if a.first(wants) != nil {
		next = min(next, g.grow(g.widthOf(a), g.bound(a), g.addressCeiling()))
	}
	if g.crowded(a) {
		hasGrown := next <= g.now
		for _, h := range a.lanes.review(g.now, a, g.bound(a), len(a.ready) > 0 && !hasGrown) {
			g.touch(h)
		}
	}
	g.addressTimers.put(&a.timer, next)
}
