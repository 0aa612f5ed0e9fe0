package gate

// A recall lets an open request finish, which can take a day. This file cuts such a request
// short when another tenant waits for its connection, since politeness allows no further one.
// The crawl tries the URL again in a later turn that may last twice as long, so it gets it in the end.

import (
	"slices"
	"time"
)

// shortestStay is for how long any turn is safe from being cut.
const shortestStay = 30 * time.Second

// largestPart is how many of a server's connections may be kept from a tenant that wants one: three quarters.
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
		turn.cut, turn.recalled, turn.overdue = true, slices.Contains(e.table.recalled, turn), at
		e.recall(turn)
		e.latency = blend(e.latency, at-turn.begin, 4) // What a claim may owe goes by its latency.
	}
}

// hearOverstays has one of a claim's turns cut, if turns that overstay keep another tenant waiting.
func (g *Gate) hearOverstays(c *claim, turns int) {
	c.setOverstays(turns)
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
	rested := h.resting.firstWhere(func(other *claim) bool { return other.team != c.team })
	return rested != nil && rested.key <= g.now || h.first(func(t *team[claim]) bool { return t != c.team }) != nil
}

func (g *Gate) blocksAddress(c *claim) bool {
	h := c.host
	return h.location != nil && leavesTooFew(h.address.overstays, g.bound(h.address)) &&
		h.address.first(func(t *team[guest]) bool { return t.tenant != c.tenant() }) != nil
}
