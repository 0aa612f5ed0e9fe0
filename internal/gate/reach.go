package gate

// A worker may be far from the leader, or slow to act. So the gate measures how long each agent takes to call when it is asked
// to, and allows for that in offering a ticket and in withdrawing it. See journal/476-turns-for-far-workers.md.

import "time"

const (
	// maxReach bounds for how long an agent that has fallen silent keeps a host idle. A worker that takes longer is about to lose its lease.
	maxReach = 2 * time.Second
	// maxNotice bounds how far ahead a connection is given away.
	maxNotice = 500 * time.Millisecond
)

// A reach is how long an agent has lately taken to call, once the gate had orders for it.
type reach struct {
	askedAt instant       // zero unless orders wait
	slowest time.Duration // of the latest calls, fading with each. Most come sooner than the gate could count on, by chance
}

func (r *reach) ask(now instant) {
	if r.askedAt == 0 {
		r.askedAt = now
	}
}

// hear lets one late call count for little. A worker that has stood still once should not keep hosts idle the next time.
func (r *reach) hear(now instant) {
	if r.askedAt != 0 {
		r.slowest = max(min(now-r.askedAt, 2*r.slowest+notice, maxReach), r.slowest-r.slowest/16)
	}
}

// notice is how long before it is due a ticket is offered to the claim.
func (c *claim) notice() time.Duration {
	return min(max(c.table.session.reach.slowest, notice), maxNotice)
}

// lapsesAt is when a claim's first offer is withdrawn. It allows for the agent's call that is under way, and for its next.
// To withdraw offers because the gate is slow would slow it further.
func (g *Gate) lapsesAt(c *claim) instant {
	return c.offers[0].begin + leastPatience + max(2*g.Lag, c.table.session.reach.slowest)
}
