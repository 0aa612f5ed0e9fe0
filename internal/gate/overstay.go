package gate

// A recall lets an open request finish, which can take a day. This file cuts such a request
// short when another crawl waits for its connection, since politeness allows no further one.
// The crawl tries the URL again in a later turn that may last twice as long, so it gets it in the end.

import (
	"slices"
	"time"
)

const (
	// shortestStay is for how long any turn is safe from being cut.
	shortestStay = 30 * time.Second
	// stayMemory is for how long an address remembers that a crawl has overstayed.
	stayMemory = 10 * time.Minute
)

// largestPart is how many of a server's connections may be kept from a crawl or tenant that wants one: three quarters.
func largestPart(connections int) int { return connections - (connections+2)/4 }

// Prolong doubles the time for which a turn is safe, once for each time that its URL has been cut.
func (t *Table) Prolong(turn *Turn, cuts int) {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	for ; cuts > 0 && turn.safeUntil-turn.begin < maxDelay; cuts-- {
		turn.safeUntil += turn.safeUntil - turn.begin
	}
}

// overstaying returns the turns that may be cut, oldest first.
func (e *entry) overstaying(at instant) (turns []*Turn) {
	for _, turn := range e.turns {
		if !turn.cut && turn.safeUntil <= at {
			turns = append(turns, turn)
		}
	}
	return turns
}

// reportOverstays reminds the gate of those turns once a second, so that it needs no timer
// for them. It returns when to look again.
func (e *entry) reportOverstays(at instant) instant {
	if e.shared == nil || len(e.turns) == 0 {
		return never
	}
	if s := e.shared; s.remindAt <= at {
		s.remindAt = at + time.Second
		if len(e.overstaying(at)) > 0 {
			e.table.agent.post(e)
		}
	}
	return e.shared.remindAt
}

// cut ends the turn that has least to lose. Its crawl pays for it, also if it began under an exclusive grant.
func (e *entry) cut(at instant) {
	if turns := e.overstaying(at); len(turns) > 0 {
		turn := turns[len(turns)-1]
		turn.overdue = at
		e.cutTurn(turn)
		e.latency = blend(e.latency, at-turn.begin, 4) // What a claim may owe goes by its latency.
	}
}

// cutTurn recalls a turn together with its open request, also if it has been recalled before.
func (e *entry) cutTurn(turn *Turn) {
	turn.cut, turn.recalled = true, slices.Contains(e.table.recalled, turn)
	e.recall(turn)
}

// hearOverstays has one of a claim's turns cut, if turns that overstay keep another crawl waiting.
func (g *Gate) hearOverstays(c *claim, turns int) {
	c.setOverstays(turns)
	if h := c.host; turns > 0 && h.location != nil && h.rotation != nil && g.crowded(h.address) {
		v := g.claimantOf(c)
		v.overstayedAt, h.address.stayers = g.now, append(without(h.address.stayers, v), v)
	}
	c.cut = turns > 0 && (g.blocksHost(c) || g.blocksAddress(c))
	if c.cut {
		c.setOverstays(turns - 1) // at once, so that no more turns are cut than need be
		g.post(c)
	}
}

func (c *claim) setOverstays(turns int) {
	h, more := c.host, turns-c.overstays
	c.overstays, h.overstays = turns, h.overstays+more
	if h.location != nil {
		h.address.overstays += more
	}
}

func leavesTooFew(overstays, connections int) bool {
	return overstays >= connections || overstays > largestPart(connections)
}

func (g *Gate) blocksHost(c *claim) bool {
	h := c.host
	if !leavesTooFew(h.overstays, g.limits(h).connections) {
		return false
	}
	isOther := func(other *claim) bool { return other.group != c.group }
	rested := h.resting.firstWhere(isOther)
	return rested != nil && rested.key <= g.now || h.isAwaitedBy(isOther)
}

func (g *Gate) blocksAddress(c *claim) bool {
	h := c.host
	return h.location != nil && leavesTooFew(h.address.overstays, g.bound(h.address)) &&
		h.address.isAwaitedBy(func(v *claimant) bool { return v != h.address.claimants[c.table.crawl] })
}

// isAwaitedBy reports whether a crawl that passes a test waits for a turn.
func (q *fairQueue[T]) isAwaitedBy(passes func(*T) bool) bool {
	return q.first(func(t *team[T]) bool {
		return t.ready.firstWhere(func(f *flow[T]) bool { return passes(f.owner) }) != nil
	}) != nil
}

// holdBackStayers keeps the crawls that have lately overstayed to the largest part of an address while others are there.
// They would otherwise take back each connection that a cut has freed, and for twice as long.
func (g *Gate) holdBackStayers(a *address) {
	a.stayers = slices.DeleteFunc(a.stayers, func(v *claimant) bool {
		forgotten := v.overstayedAt+stayMemory <= g.now
		if forgotten {
			v.holdBack(false)
		}
		return forgotten
	})
	out := 0
	for _, v := range a.stayers {
		out += v.out
	}
	for _, v := range a.stayers {
		v.holdBack(v.out > 0 && out >= largestPart(g.bound(a)) && len(a.claimants) > 1 && g.crowded(a))
	}
}

func (v *claimant) holdBack(held bool) {
	if v.heldBack != held {
		v.heldBack = held
		v.requeue()
	}
}
