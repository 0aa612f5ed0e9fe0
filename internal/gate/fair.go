package gate

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxNewcomers is how many newcomers in a row may go before a crawl that is waiting.
	maxNewcomers = 2
	// creditTurns is how many turns a crawl may make up for after an absence.
	creditTurns = 4
	// dividePause, for each user, bounds how often a host is divided, which visits them all.
	dividePause = 10 * time.Millisecond
	// A five-minute window can end just before a turn, and the lightest crawls have so few in
	// one that this matters. All get extraWeight, which only they notice.
	extraWeight = 0.025
	// maxRivals is how many resting crawls are considered for keeping a connection idle.
	maxRivals = 32
	// A connection is kept idle for a whole turn only for a crawl that is idlePrice of its own turns further behind.
	// So the short waits are taken first, and a crawl that can catch up later does.
	idlePrice = 2
)

// A fairQueue orders the crawls at a host by weighted fair queueing. A claim's usage is the
// host's time that it has had, divided by its share, and the next turn goes to the lowest.
//
// Two things are added. A newcomer's first turn comes early, so that crawls start at once. And
// a crawl whose own delay is longer than the host's cannot make up later for a turn that came
// late, so a connection is kept idle for it when it is the furthest behind.
type fairQueue struct {
	newcomers queue[claim] // by arrival
	ready     queue[claim] // the others whose own rests allow a turn, by rank
	streak    int          // the latest tickets that went to newcomers

	fair     instant // the usage that all would have if the host could be divided without turns
	level    float64 // the connections that a unit of weight is due
	divideAt instant
}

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

func (c *claim) fullShare() float64 { return (float64(c.weight) + extraWeight) * c.scaling() }

// share is the claim's weight, or less if it cannot use all that its weight is due.
func (c *claim) share() float64 {
	share := c.fullShare()
	if r := c.host.rotation; r != nil && r.level > 0 {
		share = min(share, c.usable()/r.level)
	}
	return share
}

// divide finds the level of the weighted max-min division of the host's connections.
func (h *host) divide(now instant) {
	r := h.rotation
	if now < r.divideAt {
		return
	}
	r.divideAt = now + time.Duration(h.users)*dividePause
	users := slices.DeleteFunc(slices.Clone(h.busy), func(c *claim) bool { return c.place.in != nil })
	users = slices.AppendSeq(users, h.waiting())
	perWeight := func(c *claim) float64 { return c.usable() / c.effectiveWeight() }
	slices.SortFunc(users, func(a, b *claim) int { return cmp.Compare(perWeight(a), perWeight(b)) })
	old, left, weight := r.level, float64(r.limits.connections), float64(h.weight)
	for _, c := range users {
		r.level = min(perWeight(c), left/max(weight, c.effectiveWeight()))
		left, weight = left-r.level*c.effectiveWeight(), weight-c.effectiveWeight()
	}

	// A turn may have been charged under other conditions: before a crowd came, in which usages
	// grow more slowly, or with a rest that a bolder crawl then cut short. So what a claim is
	// ahead by shrinks with the level, and is bounded.
	for _, c := range users {
		if ahead := c.usage - h.clock; ahead > c.stride() {
			most := max(scale(maxRound, r.level), c.maxDebt())
			c.usage = h.clock + max(c.stride(), min(scale(ahead, r.level/max(old, r.level)), most))
		}
		if c.place.in == &r.ready {
			r.ready.put(&c.place, c.rank())
		}
	}
}

// turn is how much of the host's time one request of the claim takes.
func (c *claim) turn() time.Duration { return c.latency + c.rest(c.host.rotation.limits) }

// stride is how much one request adds to the claim's usage.
func (c *claim) stride() time.Duration { return scale(c.length(), 1/c.share()) }

// length is how long the claim's turns are taken to be, since the shortest are put together.
func (c *claim) length() time.Duration { return max(c.turn(), quantum) }

// maxDebt is the most usage that a claim begins with, for what others left unpaid.
func (c *claim) maxDebt() time.Duration { return scale(c.length(), 2*creditTurns/c.effectiveWeight()) }

// rank is the usage at the middle of the claim's next turn. Ranking by the start would favour
// light crawls whenever a rotation begins, and by the end heavy ones. The half turn goes by
// the weight and not the share, or a crawl with a long delay would wait for half of that again.
func (c *claim) rank() instant {
	stride := c.stride()
	c.usage = max(c.usage, c.host.clock-creditTurns*stride)
	return c.behindTeam(c.usage + time.Duration(c.out())*stride + scale(c.length(), 0.5/c.fullShare()))
}

// charge books the host's time that the claim has used.
func (c *claim) charge(used time.Duration) {
	h := c.host
	if r := h.rotation; r != nil {
		r.fair = max(r.fair, h.clock)
		// Short crawls get their first turn early, and leave before they have paid for their last.
		// Those that stay would never catch up if the next began level with them.
		if c.used == 0 {
			c.usage += min(r.fair-h.clock, c.maxDebt())
		}
		r.fair += scale(used, 1/(float64(h.weight)+c.effectiveWeight()))
	}
	c.usage += scale(used, 1/c.share())
	c.chargeTeam(used)
}

// A prepayment is for rests that are not over. A turn is charged with its rest when it ends, and
// if the host's delay then falls from an hour, its crawl and its tenant must not wait that out.
type prepayment struct {
	claim *claim
	from  instant
	rest  time.Duration
	turns int
}

// prepay notes the rests that are part of what the claim has just been charged for so many turns.
func (c *claim) prepay(now instant, used time.Duration, turns int) {
	if c.toldRest > quantum && used >= c.toldRest {
		c.host.prepaid = append(c.host.prepaid, prepayment{c, now, c.toldRest, max(1, min(turns, int(used/c.toldRest)))})
	}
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
		back := time.Duration(p.turns) * (p.rest - taken)
		if t := p.claim.team; t != nil {
			t.usage -= t.cost(back)
			t.firstTurns, t.newFrom = min(t.firstTurns, h.clock), min(t.newFrom, h.clock)
		}
		if r := h.rotation; r != nil {
			r.divideAt = 0 // That bounds what the claim itself is ahead by, and ranks all anew.
		}
	}
	h.prepaid = slices.DeleteFunc(h.prepaid, func(p prepayment) bool { return p.from+p.rest <= g.now })
}

// firstReady is when some claim's own rests allow a turn.
func (h *host) firstReady() instant {
	if r := h.rotation; len(r.newcomers)+len(r.ready) > 0 {
		return 0
	}
	return h.resting.next()
}

// choose returns who should have the connection that comes free at begin, and from when.
// It returns nil if it must be asked again.
func (g *Gate) choose(h *host, begin instant) (*claim, instant) {
	r := h.rotation
	for h.resting.next() <= begin {
		c := h.resting.first()
		if c.newcomer() {
			r.newcomers.put(&c.place, instant(c.arrival))
		} else {
			r.ready.put(&c.place, c.rank())
		}
	}
	q := r.ready
	if len(r.newcomers) > 0 && (r.streak < maxNewcomers || len(q) == 0) {
		q = r.newcomers
	}
	first := q.first()
	if free := g.free(first); free > begin { // It was found ready for a connection that came free later.
		h.resting.put(&first.place, free)
		return nil, never
	}
	if first.teamIsAhead() && (first.place.in != &r.ready || first.place.key < first.rank()) { // The team has had turns since it was queued.
		r.ready.put(&first.place, first.rank())
		return nil, never
	}
	if first.newcomer() || len(h.asks) < 2 {
		return first, begin
	}

	// The connection is kept for a crawl that is further behind, if that would otherwise have to wait.
	another := g.nextConnection(h, limits{r.limits.connections - 1, r.limits.delay, r.limits.embedDelay})
	chosen, from, least := first, begin, first.rank()
	for _, p := range h.resting[:min(len(h.resting), maxRivals)] {
		if p.key >= min(begin+first.turn(), another) || p.owner.yieldsUntil() > p.key {
			continue
		}
		idle := float64(p.key-begin) / float64(first.turn())
		if rank := p.owner.rank() + scale(p.owner.stride(), idlePrice*idle); rank < least {
			chosen, from, least = p.owner, p.key, rank
		}
	}
	return chosen, from
}

// longestTurn is how long a turn that begins then may last, before it holds up a crawl whose own
// delay is longer than the host's. That one could not make up for it. Zero means that there is none.
func (c *claim) longestTurn(begin instant) (longest time.Duration) {
	h := c.host
	if h.rotation == nil || len(h.asks) < 2 {
		return 0
	}
	for _, q := range []queue[claim]{h.resting, h.rotation.ready} {
		for _, p := range q[:min(len(q), maxRivals)] {
			rival, until := p.owner, time.Duration(1)
			if p.in == &h.resting {
				until = max(p.key-begin, until)
			}
			if rival != c && rival.limits.delay > h.rotation.limits.delay {
				longest = min(cmp.Or(longest, until), until)
			}
		}
	}
	return longest
}

// noteTurn records that a claim is about to be offered a ticket.
func (h *host) noteTurn(c *claim, begin instant) {
	h.rotation.streak++
	if !c.newcomer() {
		h.rotation.streak = 0
	}
	// Embeds that fill the time between pages must not leave all who want pages equally far behind.
	if h.pageAt <= begin {
		h.clock = max(h.clock, c.behindTeam(c.usage))
	}
}
