package gate

// This file has what a host adds to its fairQueue. A crawl whose own delay is longer than the host's cannot use all that
// its weight is due, and cannot make up later for a turn that came late. So the host is divided by what each
// can use, and a connection is kept idle for such a crawl when it is the furthest behind.

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// dividePause, for each user, bounds how often a host is divided, which visits them all.
	dividePause = 10 * time.Millisecond
	// maxRivals is how many resting crawls are considered for keeping a connection idle.
	maxRivals = 32
	// A connection is kept idle for a whole turn only for a crawl that is idlePrice of its own turns further behind.
	// So the short waits are taken first, and a crawl that can catch up later does.
	idlePrice = 2
)

// usable is how many of the host's connections the claim's own limits let it keep occupied.
func (c *claim) usable() float64 {
	latency, rest := cmp.Or(c.latency, firstGuess), c.rest(c.host.rotation.limits)
	connections := max(1, min(c.connections(), c.want+c.out()))
	return float64(connections) * float64(latency+rest) / float64(latency+max(c.rest(c.limits), rest))
}

// rest is what the claim's next request is likely to cost the host, beside its latency.
func (c *claim) rest(l limits) time.Duration {
	if !c.wantsEmbeds || len(c.ends) == 0 || c.host.rotation.widened {
		return l.delay
	}
	return l.rest(c.ends[0].took)
}

// turn is how much of the host's time one request of the claim takes.
func (c *claim) turn() time.Duration { return c.latency + c.rest(c.host.rotation.limits) }

// completesPage reports whether the claim's next turn is for embeds, or for the page that follows robots.txt. A crawl without
// short rests is left out, since a page's embeds would take all of its lead, and it would hardly finish sooner.
func (c *claim) completesPage() bool {
	return c.wantsEmbeds || c.limits.quick() && c.requests < firstRequests
}

// bid takes the shortest turns to be a quantum, since they are put together.
func (c *claim) bid() bid {
	b := bid{length: quantum, share: c.fullShare(), out: c.out()}
	if r := c.host.rotation; r != nil {
		b.length = max(c.turn(), quantum)
		if r.level > 0 {
			b.share = min(b.share, c.usable()/r.level)
		}
	}
	return b
}

// getReady has a claim whose own rests allow a turn wait for one.
func (c *claim) getReady() {
	b := c.bid()
	c.place.leave()
	c.wait(b, c.placeAmongNewcomers(b, c.completesPage(), c.arrival))
}

// divide finds the level of the weighted max-min division of the host's connections.
func (h *host) divide(now instant) {
	r := h.rotation
	if now < r.divideAt {
		return
	}
	r.divideAt = now + time.Duration(h.users)*dividePause
	type user struct {
		*claim
		weight, perWeight float64
	}
	users, busy := make([]user, 0, 4), append(make([]*claim, 0, 4), h.busy...) // Those of most hosts stay on the stack.
	for _, c := range h.appendWaiting(slices.DeleteFunc(busy, (*claim).wantsTicket)) {
		users = append(users, user{c, c.effectiveWeight(), c.usable() / c.effectiveWeight()})
	}
	slices.SortFunc(users, func(a, b user) int { return cmp.Compare(a.perWeight, b.perWeight) })
	old, left, weight := r.level, r.capacity(), float64(h.weight)
	for _, u := range users {
		r.level = min(u.perWeight, left/max(weight, u.weight))
		left, weight = left-r.level*u.weight, weight-u.weight
	}

	// A turn may have been charged under other conditions: before a crowd came, in which usages
	// grow more slowly, or with a rest that a bolder crawl then cut short. So what a claim is
	// ahead by shrinks with the level, and is bounded.
	for _, u := range users {
		b := u.bid()
		if ahead := u.usage - h.clock; ahead > b.stride() {
			most := max(scale(maxRound, r.level), u.maxDebt(b))
			u.usage = h.clock + max(b.stride(), min(scale(ahead, r.level/max(old, r.level)), most))
		}
		if u.isWaiting() {
			u.getReady()
		}
	}
}

// pay books so many turns, which took used of the host's time.
func (g *Gate) pay(c *claim, used time.Duration, turns int) {
	c.charge(g.now, used, c.bid(), g.limits(c.host).connections)
	if c.toldRest > quantum && used >= c.toldRest {
		c.host.prepaid = append(c.host.prepaid, prepayment{c, g.now, c.toldRest, max(1, min(turns, int(used/c.toldRest)))})
	}
}

// A prepayment is for rests that are not over. A turn is charged with its rest when it ends, and
// if the host's delay then falls from an hour, its crawl and its tenant must not wait that out.
type prepayment struct {
	claim *claim
	from  instant
	rest  time.Duration
	turns int
}

// refund takes back the charges for rests that will not be taken.
func (g *Gate) refund(h *host) {
	if len(h.prepaid) == 0 {
		return
	}
	delay := g.limits(h).delay
	for i, p := range h.prepaid {
		taken := max(delay, g.now-p.from)
		if taken >= p.rest {
			continue
		}
		h.prepaid[i].rest = taken
		c, back := p.claim, time.Duration(p.turns)*(p.rest-taken)
		c.team.charge(-back)
		c.usage = min(c.usage, max(c.usage-scale(back, 1/c.bid().share), h.clock))
		if c.isWaiting() {
			c.getReady()
		}
	}
	h.prepaid = slices.DeleteFunc(h.prepaid, func(p prepayment) bool { return p.from+p.rest <= g.now })
}

// hasRoomAtHost keeps a part of a widened host from any one tenant's open requests, since there is no telling for how long
// they will last. Rests do not count, so only a tenant whose requests are slow comes near that.
func (g *Gate) hasRoomAtHost(h *host) func(*team[claim]) bool {
	most := h.mostForATenant() // This function is short enough to be inlined, so that its result takes no memory.
	return func(t *team[claim]) bool { return t.occupied < most && !t.isAtMost(g.now) }
}

func (h *host) mostForATenant() int {
	if r := h.rotation; r.widened {
		return max(largestPart(r.limits.connections), h.asks.boldest().connections)
	}
	return math.MaxInt
}

// firstReady is when some claim's own rests allow a turn.
func (g *Gate) firstReady(h *host) instant {
	if h.first(g.hasRoomAtHost(h)) != nil {
		return 0
	}
	return h.resting.next()
}

// choose returns who should have the connection that comes free at begin, from when, and whether
// that goes before its rank. It returns nil if it must be asked again.
func (g *Gate) choose(h *host, begin instant) (c *claim, from instant, jumps bool) {
	for h.resting.next() <= begin {
		h.resting.first().getReady()
	}
	hasRoom := g.hasRoomAtHost(h)
	f, jumps := h.next(g.now, hasRoom)
	if f == nil {
		return nil, never, false
	}
	first, r := f.owner, h.rotation
	if free := g.free(first); free > begin { // It was found ready for a connection that came free later.
		first.stopWaiting()
		h.resting.put(&first.place, free)
		return nil, never, false
	}
	if first.mayLead(g.now) || !h.asks.differ() {
		return first, begin, jumps
	}

	// The connection is kept for a crawl that is further behind, if that would otherwise have to wait.
	another := g.nextConnection(h, limits{r.limits.connections - 1, r.limits.delay, r.limits.embedDelay})
	c, from, least := first, begin, first.team.behind(first.rank(first.bid()))
	for _, p := range h.resting[:min(len(h.resting), maxRivals)] {
		rival := p.owner
		if p.key >= min(begin+first.turn(), another) || rival.yieldsUntil() > p.key || !hasRoom(rival.team) {
			continue
		}
		b, idle := rival.bid(), float64(p.key-begin)/float64(first.turn())
		if rank := rival.team.behind(rival.rank(b)) + scale(b.stride(), idlePrice*idle); rank < least {
			c, from, least = rival, p.key, rank
		}
	}
	return c, from, false
}

// longestTurn is how long a turn that begins then may last, before it holds up a crawl whose own
// delay is longer than the host's. That one could not make up for it. Zero means that there is none.
func (c *claim) longestTurn(begin instant) (longest time.Duration) {
	h := c.host
	if h.rotation == nil || !h.asks.differ() {
		return 0
	}
	isRival := func(other *claim) bool { return other != c && other.limits.delay > h.rotation.limits.delay }
	looked := 0
	for _, t := range h.ready[:min(len(h.ready), maxRivals)] {
		for _, p := range t.owner.ready[:min(len(t.owner.ready), maxRivals-looked)] {
			if looked++; isRival(p.owner.owner) {
				return 1
			}
		}
	}
	for _, p := range h.resting[:min(len(h.resting), maxRivals)] {
		if until := max(p.key-begin, 1); isRival(p.owner) {
			longest = min(cmp.Or(longest, until), until)
		}
	}
	return longest
}
