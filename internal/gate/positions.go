package gate

// This file tells the crawls that stand still for their address where they are in its line.

import (
	"cmp"
	"slices"
	"time"
)

// shownAfter is how long a crawl that has had turns must wait for the next, before that counts as standing still.
const shownAfter = time.Second

// Positions returns the crawls that can do nothing but wait for a crowded address, and each one's place in the line there, from 1.
// A crawl that arrives later may be due a turn sooner.
func (g *Gate) Positions(now time.Time) map[string]int32 {
	g.now = g.clock.instant(now)
	positions := map[string]int32{}
	for a := range g.lines {
		line := a.line(g.now, largestPart(g.bound(a)))
		if len(line) == 0 {
			delete(g.lines, a)
		}
		for i, v := range line {
			if old := positions[v.crawl]; g.standsStill(v) && (old == 0 || int32(i) < old) {
				positions[v.crawl] = int32(i + 1)
			}
		}
	}
	return positions
}

// line returns the crawls that wait for a connection, in their likely order. Tenants take
// turns, of up to so many connections each. Each one's newcomers go first.
func (a *address) line(now instant, turn int) (line []*claimant) {
	type waiter struct {
		*claimant
		among int // its tenant's
	}
	early := func(v *claimant) instant {
		if v.mayLead(now) {
			return v.early.key
		}
		return never
	}
	var all []waiter
	for _, t := range a.ready {
		from := len(all)
		for _, p := range t.owner.ready {
			all = append(all, waiter{claimant: p.owner.owner})
		}
		slices.SortFunc(all[from:], func(v, w waiter) int {
			return cmp.Or(cmp.Compare(early(v.claimant), early(w.claimant)), cmp.Compare(v.ready.key, w.ready.key), cmp.Compare(v.arrival, w.arrival))
		})
		for i := range all[from:] {
			all[from+i].among = i
		}
	}
	slices.SortFunc(all, func(v, w waiter) int {
		return cmp.Or(cmp.Compare(v.among/turn, w.among/turn), cmp.Compare(v.team.inReady.key, w.team.inReady.key),
			cmp.Compare(v.team.tenant, w.team.tenant), cmp.Compare(v.among, w.among))
	})
	for _, v := range all {
		line = append(line, v.claimant)
	}
	return line
}

// standsStill reports whether a crawl that is in a line has no turn anywhere. It does not search a large crawl's hosts.
func (g *Gate) standsStill(v *claimant) bool {
	if v.out > 0 || v.requests > 0 && g.now < v.line.next()+shownAfter {
		return false
	}
	for _, t := range g.crawls[v.crawl] {
		if len(t.claims) > max(smallTable, v.claims) {
			return false
		}
		if len(t.claims) > smallTable {
			continue
		}
		for _, c := range t.claims {
			if c.busy() {
				return false
			}
		}
	}
	return true
}
