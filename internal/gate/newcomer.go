package gate

// A newcomer goes before its rank for its first page and that page's embeds, so that a small crawl is hardly slower beside
// a large one. It is charged as for any turn, and so makes up for that if it stays. Most do not stay, so this file
// bounds what they can take from the others: less than the tenth of five minutes that the promise of a share leaves.

import "time"

const (
	// headStart is the most requests for which a crawl is a newcomer at a server.
	headStart = 100
	// firstRequests are robots.txt and a page.
	firstRequests = 2

	// All newcomers together may be serverLead ahead, in the time of all the server's connections. One tenant's
	// leave some of that to the others', and the last startLead is only for a crawl's first turn.
	serverLead, tenantLead, startLead = 20 * time.Second, 17 * time.Second, 2 * time.Second
	// A second of lead is forgiven in so many seconds.
	serverForgives, tenantForgives = 40, 54
)

// A lead is the time that newcomers have had before their ranks, and have not made up for.
type lead struct{ forgivenAt instant }

func (l lead) at(now instant, forgives time.Duration) time.Duration {
	return max(l.forgivenAt-now, 0) / forgives
}

func (l *lead) add(now instant, d, forgives time.Duration) {
	l.forgivenAt = max(l.forgivenAt, now) + d*forgives
}

// isNew reports whether the flow has yet to be given a turn.
func (f *flow[T]) isNew(b bid) bool { return f.requests == 0 && b.out == 0 && !f.charged }

// placeAmongNewcomers returns never unless the flow is one. Those that have made the fewest requests go first, and then the oldest.
func (f *flow[T]) placeAmongNewcomers(b bid, completesPage bool, arrival int64) instant {
	made := f.requests + b.out
	if !f.isNew(b) && (!completesPage || made >= headStart) {
		return never
	}
	return instant(made)<<48 + instant(arrival)
}

// mayLead reports whether the flow is a newcomer, and one more turn before its rank is within the bounds.
func (f *flow[T]) mayLead(now instant) bool {
	reserve := startLead
	if f.requests == 0 {
		reserve = 0
	}
	return f.early.in != nil && f.team.queue.lead.at(now, serverForgives)+reserve < serverLead && f.team.lead.at(now, tenantForgives)+reserve < tenantLead
}

// next returns the flow that should have the next turn among the teams that have room, or nil, and whether it goes before its rank.
// While a team is ahead, its newcomers' first requests go only before its own crawls.
func (q *fairQueue[T]) next(now instant, hasRoom func(*team[T]) bool) (f *flow[T], jumps bool) {
	first := q.first(hasRoom)
	for p := q.newcomers.firstWhere(hasRoom); p != nil; p = q.newcomers.firstWhere(hasRoom) {
		if f := p.owner.newcomers.first(); f.mayLead(now) && (f.requests >= firstRequests || !f.team.isAhead()) {
			return f, f != first
		}
		p.leave() // until the team is next requeued
	}
	if first != nil && len(first.team.newcomers) > 0 {
		if f := first.team.newcomers.first(); f.mayLead(now) {
			return f, f != first
		}
	}
	return first, false
}

// chargeLeads counts no more than the whole lead for one turn, which may have been charged with a rest that is never taken.
func (f *flow[T]) chargeLeads(now instant, used time.Duration, connections int) {
	d := used / time.Duration(connections)
	if connections == 1 { // Embeds go within the delay that their page has been charged with.
		d = min(d, max(now+used-f.ledUntil, 0))
		f.ledUntil = max(f.ledUntil, now+used)
	}
	d = min(d, tenantLead)
	f.advance += d
	f.team.lead.add(now, d, tenantForgives)
	f.team.queue.lead.add(now, d, serverForgives)
}

// repayLeads is for a flow whose rank has come, so that the others have caught up with it.
func (f *flow[T]) repayLeads() {
	f.team.lead.add(0, -f.advance, tenantForgives)
	f.team.queue.lead.add(0, -f.advance, serverForgives)
	f.advance = 0
}
