package gate

import (
	"iter"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A claim is the gate's view of one table's interest in one host.
type claim struct {
	holder  *holder
	host    *host
	place   place[claim] // in one of the host's queues while it wants a ticket
	arrival int64

	// As last reported, and adjusted for the tickets given since.
	limits  limits
	weight  int
	want    int
	open    int
	ends    ends
	used    time.Duration
	latency time.Duration

	offers  []offer // tickets that its agent has yet to collect
	tag     instant // the host's time that it has had, divided by its weight
	account account

	chartering bool // the gate means it to have the host on charter
	chartered  bool // the table may believe that it has
	stop       bool // its next order recalls its turns
	counted    bool // it is among the host's users
	learned    bool // its crawl has read a Crawl-delay
	asking     bool // its limits are among the host's asks
	parked     bool // its agent is silent, so it gets no tickets and emboldens nobody
	posted     urgency
}

// An offer is a ticket that can still be withdrawn.
type offer struct{ begin, lapses instant }

// out is the number of connections that the claim may be using, charters apart.
func (c *claim) out() int { return c.open + len(c.offers) }

func (c *claim) busy() bool { return c.chartering || c.chartered || c.out() > 0 }

// served reports whether the claim has had the host, or a chance at it.
func (c *claim) served() bool { return len(c.ends) > 0 || c.used > 0 }

// withdraw takes back what has not been sent.
func (c *claim) withdraw() {
	c.want += len(c.offers)
	c.offers = nil
}

func (g *Gate) newClaim(t *holder, l limits, r *wire.GateReport) *claim {
	h := g.host(r.Host)
	g.arrivals++
	c := &claim{holder: t, host: h, arrival: g.arrivals, limits: l, used: time.Duration(r.Used), tag: h.clock, chartering: r.Lent}
	c.place.owner = c
	t.claims[h.name] = c
	h.claims++
	// A charter from an earlier gate needs an order only if its cap may have changed.
	if r.Lent && r.Capped {
		h.recap = true
	}
	return c
}

// update replaces a claim's state with what its table reports.
func (g *Gate) update(at instant, c *claim, weight int, l limits, r *wire.GateReport) {
	h := c.host
	h.uncount(c)
	if c.chartering && l != c.limits {
		h.recap = true // the wait that came with the charter depends on the delay
	}
	c.limits, c.weight, c.latency = l, weight, time.Duration(r.Latency)
	c.chartered, c.chartering = r.Lent, c.chartering && r.Lent
	ended := c.open - int(r.Open)
	c.open, c.offers = int(r.Open), c.offers[:min(len(c.offers), int(r.Want))]
	c.want = int(r.Want) - len(c.offers)

	if used := time.Duration(r.Used) - c.used; used > 0 {
		c.account.charge(at, used, ended)
		c.charge(used, len(c.ends) == 0 && len(r.EndedAgo) > 0)
	}
	c.used = time.Duration(r.Used)

	c.ends = c.ends[:0]
	for _, ago := range r.EndedAgo {
		c.ends = append(c.ends, at-time.Duration(ago))
	}
	h.noteEnds(c)
	g.learn(at, c, r)
	g.changed(c)
}

// orphan assumes the worst of a claim whose lease has ended: that every
// connection it could have had open closed just now.
func (g *Gate) orphan(at instant, c *claim) {
	unknown := c.open
	if c.chartered {
		unknown = maxConnections // it may have grown bolder than we were told
	}
	if unknown > 0 {
		c.ends = append(slices.Repeat(ends{at}, unknown), c.ends...)
		c.ends = c.ends[:min(len(c.ends), maxConnections)]
		c.host.noteEnds(c)
	}
	c.clear()
	g.changed(c)
}

// release forgets a claim whose own rests are over.
func (g *Gate) release(c *claim) {
	h := c.host
	c.clear()
	delete(c.holder.claims, h.name)
	g.changed(c)
	h.claims--
	if c.learned {
		h.slow.readers--
	}
}

func (c *claim) clear() {
	c.want, c.open, c.offers, c.chartering, c.chartered = 0, 0, nil, false, false
}

// changed takes note of a change to a claim from outside its host's settling.
func (g *Gate) changed(c *claim) {
	g.file(c)
	g.touch(c.host)
}

// file puts a claim where its state says that it belongs. The same crawl's other
// claims on the host share its connections, so they move too.
func (g *Gate) file(c *claim) {
	h := c.host
	h.uncount(c)
	if c.want > 0 || c.busy() {
		h.count(c)
	}
	if listed := slices.Contains(h.busy, c); c.busy() && !listed {
		h.busy = append(h.busy, c)
	} else if listed && !c.busy() {
		h.busy = without(h.busy, c)
	}
	g.enqueue(c)
	for sibling := range g.siblings(c) {
		g.enqueue(sibling)
	}
}

func (g *Gate) enqueue(c *claim) {
	if c.want == 0 || c.chartering || c.chartered || c.parked {
		c.place.leave()
		return
	}
	c.host.waiting.put(&c.place, g.free(c))
}

// siblings yields the claims on c's host by other tables of c's crawl.
func (g *Gate) siblings(c *claim) iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		for _, t := range g.crawls[c.holder.crawl] {
			if t == c.holder {
				continue
			}
			if sibling := t.claims[c.host.name]; sibling != nil && !yield(sibling) {
				return
			}
		}
	}
}

// free is when the crawl's own politeness allows it another turn, over all its tables.
func (g *Gate) free(c *claim) instant {
	all, open := c.ends, c.out()
	for sibling := range g.siblings(c) {
		all, open = slices.Concat(all, sibling.ends), open+sibling.out()
		slices.Sort(all)
		slices.Reverse(all)
	}
	return max(all.free(c.limits, open), g.afterLoss(c))
}

// afterLoss is when a crawl that has had another holder can be sure that a
// request by that holder, unknown to this gate, has had its rest.
func (g *Gate) afterLoss(c *claim) instant {
	if c.holder.token <= 1 {
		return 0
	}
	if l, ok := g.losses[c.holder.crawl]; ok && l.delay < c.limits.delay {
		return max(g.lastLoss+c.limits.delay, l.at+min(c.limits.delay, maxLostRest))
	}
	return g.lastLoss + c.limits.delay
}

// order says what the gate wants of a claim, and counts its offers as given.
func (g *Gate) order(at instant, c *claim) *wire.GateOrder {
	h := c.host
	o := &wire.GateOrder{
		Table: c.holder.id, Host: h.name, Lent: c.chartering, Stop: c.stop,
		Hold: int64(max(h.embargo()-at, 0)), Cap: g.cap(h).encode(),
	}
	if c.chartering {
		o.Wait = int64(max(g.charterBegins(c)-at, 0))
	} else {
		o.Shared, o.Weight = g.limits(h).encode(), int64(h.weight)
	}
	for _, offer := range c.offers {
		o.Tickets = append(o.Tickets, int64(max(offer.begin-at, 0)))
	}
	c.open, c.offers = c.out(), nil
	c.chartered, c.stop = c.chartered || c.chartering, false
	return o
}
