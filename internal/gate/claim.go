package gate

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A claim is the gate's view of one table's interest in one host.
type claim struct {
	table    *remoteTable
	host     *host
	name     string // of the host, as its table spells it
	group    *group
	claimant *claimant                     // nil until it has met a crowd at its host's address
	place    place[claim]                  // among its host's resting claims
	asks     [len(boldness{})]place[claim] // in its host's
	flow[claim]
	arrival int64 // its number among all claims

	// As last reported, and adjusted for the tickets given since.
	limits    limits
	poolSize  int // the connections that its table asks for, if that is pooled
	want      int
	open      turnCount
	spread    int // the connections that it may use on account of its sites, or zero
	ends      ends
	used      time.Duration
	latency   time.Duration
	overstays int // see overstay.go

	crawlDelay time.Duration // that its own crawl has read
	toldRest   time.Duration // the longest that its table may add to the cost of an open turn

	usuals    *usuals // nil until it has had an answer from a widened host
	sampledAt instant

	lane     lane                // of its exclusive grant
	offers   []ticket            // those that its agent has yet to collect
	probedAt instant             // when its agent was last asked to call, while it waited
	occupied int                 // its out, as counted to its team and its claimant
	failure  *wire.RobotsFailure // another crawl's, for its next order

	wantsEmbeds   bool // its tickets need not allow pages
	awaitsAddress bool // its table makes no request until an order has named the address
	granted       bool // the gate means it to have the host exclusively
	exclusive     bool // its table may believe that it has
	stop          bool // its next order recalls its turns
	cut           bool // its next order cuts one of them
	parked        bool // its agent is silent, so it gets no tickets and its limits do not count
	released      bool
	posted        urgency
	policyNews    delivery
}

// out is the number of connections that the claim may be using on tickets.
func (c *claim) out() int { return c.open.all + len(c.offers) }

// connections is how many its own politeness allows it.
func (c *claim) connections() int { return max(c.limits.connections, c.spread) }

func (c *claim) busy() bool { return c.granted || c.exclusive || c.out() > 0 }

func (c *claim) tenant() string { return c.table.owner.GetTenant() }

func (c *claim) live() bool { return !c.released }

// wantsTicket reports whether the claim is among its host's waiting ones.
func (c *claim) wantsTicket() bool { return c.place.in != nil || c.isWaiting() }

// withdraw takes back the tickets that have not been sent.
func (c *claim) withdraw() {
	c.want += len(c.offers)
	c.offers = nil
}

func (g *Gate) newClaim(t *remoteTable, l limits, r *wire.GateReport) *claim {
	h := g.host(r.Host)
	g.arrivals++
	c, ends := h.roomForClaim()
	*c = claim{table: t, host: h, name: r.Host, arrival: g.arrivals, limits: l, ends: ends, used: time.Duration(r.Used), granted: r.Lent}
	c.place.owner, c.charged = c, r.Used > 0
	h.join(g.now, &c.flow, c, t.owner)
	t.claims[c.name] = c
	h.groups.add(c)
	h.claims++
	h.claimant = h.claimant.and(t.session.taker())
	h.ongoing = h.ongoing || t.session.unheard && (r.Capped || len(r.Ends) > 0)
	if r.Capped || r.Lent && (g.cap(h) != unlimited() || h.retryAt() > g.now) {
		g.post(c) // An earlier gate may have ended before it passed on a cap or a wait, or a change to one.
		if r.Lent {
			c.policyNews = unsent
		}
	}
	if h.rotation != nil {
		g.post(c) // Its table needs to know that the host is shared, to estimate its demand.
	}
	return c
}

// update replaces a claim's state with what its table reports.
func (g *Gate) update(c *claim, weight int, l limits, r *wire.GateReport) {
	h := c.host
	h.uncount(c) // Its weight may change.
	h.join(g.now, &c.flow, c, c.table.owner)
	if !r.Lent && (r.FullRests || g.fullRestsUntil(c) > g.now) { // On an exclusive grant it would not say when they end.
		l = l.full()
	}
	if c.table.pooled {
		c.poolSize, l.connections = l.connections, c.limits.connections
		h.pooled = append(without(h.pooled, c), c)
	}
	if c.granted && l != c.limits {
		h.reorder = true // The wait that came with the grant depends on the delay.
	}
	if c.granted && !r.Lent && r.Capped && h.reorder {
		g.post(c) // Its order was put off, and the new ones will go only to claims that may be using the host.
	}
	c.limits, c.weight, c.latency = l, weight, time.Duration(r.Latency)
	h.asks.set(c, c.asking())
	wasExclusive := c.exclusive
	c.exclusive, c.granted, c.lane = r.Lent, c.granted && r.Lent, decodeLane(r.Lane)
	if c.wantsEmbeds != r.WantsEmbeds {
		c.wantsEmbeds, c.offers = r.WantsEmbeds, nil
	}
	closed := c.open.all - int(r.Open)
	c.open, c.offers = turnCount{int(r.Open), int(r.OpenPages), int(r.OpenQuick)}, c.offers[:min(len(c.offers), int(r.Want))]
	requests := int(r.Requests) - c.requests
	c.requests = int(r.Requests)
	c.want = int(r.Want) - len(c.offers)

	c.ends = c.ends[:0]
	for _, e := range r.Ends {
		c.ends = append(c.ends, decodeEnd(g.now, e))
	}
	h.replaceRests(c)
	if closed > 0 && !wasExclusive { // What it did on a grant may lie hours back, and its own limits paced that.
		g.meter(c, requests)
	}
	if c.claimant != nil {
		c.claimant.requests += requests
	}
	if used := time.Duration(r.Used) - c.used; used > 0 {
		g.pay(c, used, closed)
		g.payAtAddress(c, used, closed, requests)
	}
	c.used = time.Duration(r.Used)
	g.hearWishes(c, r)
	g.hearRefusal(c, time.Duration(r.Refused))
	g.hearSites(c, int(r.Sites))
	g.hearAddress(c, r)
	g.hearAnswers(c, r)
	g.hearFailure(c, r)
	g.changed(c)
	g.resizePool(c)
	g.hearOverstays(c, int(r.Overstays))
}

// assumeWorst deals with a claim whose lease has ended: every connection that it could have
// had open is taken to have closed just now.
func (g *Gate) assumeWorst(c *claim) {
	open := c.open.all
	if c.exclusive {
		open = max(open, cmp.Or(c.lane.connections, MaxConnections)) // Without a lane, its crawl may have grown bolder than we were told.
	}
	if open > 0 {
		lost := unknownEnd(g.now)
		lost.assumed = true
		lost.held = c.limits.delay // It must not keep the quick connection from others.
		c.ends = append(slices.Repeat(ends{lost}, open), c.ends...)
		c.host.replaceRests(c)
	}
	c.clear()
	g.changed(c)
	g.resizePool(c)
}

// release forgets a claim whose own rests are over.
func (g *Gate) release(c *claim) {
	h := c.host
	c.clear()
	delete(c.table.claims, c.name)
	c.released = true
	h.groups.remove(c)
	g.changed(c)
	h.pooled = without(h.pooled, c)
	g.resizePool(c)
	h.claims--
	c.leaveClaimant()
	c.leave()
	c.setCrawlDelay(0)
}

func (c *claim) clear() {
	c.want, c.open, c.offers, c.granted, c.exclusive = 0, turnCount{}, nil, false, false
	c.setOverstays(0)
}

// changed follows every change to a claim that is not made while its host is being settled.
func (g *Gate) changed(c *claim) {
	g.reindex(c)
	g.touch(c.host)
}

// reindex puts a claim in the counts and queues where its state says that it belongs. Its
// siblings share its connections, so they move too.
func (g *Gate) reindex(c *claim) {
	h := c.host
	h.uncount(c)
	if c.want > 0 || c.busy() {
		h.count(c)
	}
	h.asks.set(c, c.counted && !c.parked)
	if more := c.out() - c.occupied; more != 0 {
		c.occupied, c.team.occupied = c.out(), c.team.occupied+more
		if v := c.claimant; v != nil {
			v.out += more
			v.requeue()
		}
	}
	if !c.busy() {
		h.busy = without(h.busy, c)
	} else if !slices.Contains(h.busy, c) {
		h.busy = append(h.busy, c)
	}
	g.enqueue(c)
	for sibling := range c.siblings() {
		g.enqueue(sibling)
	}
}

func (g *Gate) enqueue(c *claim) {
	c.stopWaiting()
	if c.want == 0 || c.granted || c.exclusive || c.parked || g.awaitsBackup(c) {
		c.place.leave()
		return
	}
	c.host.resting.put(&c.place, g.free(c))
}

// awaitsBackup reports whether the claim must wait for the store. See SetNotBackedUp.
func (g *Gate) awaitsBackup(c *claim) bool {
	s := c.table.session
	return s != nil && c.limits.delay > maxDoubtedRest && g.notBackedUp[s.lease]
}

// A group is one crawl's claims on one host. The crawl has several around a hand-over, from several of its parts, or if it spells the host in two ways.
type group struct{ claims []*claim }

// groups are those of one host. Most hosts only ever have one, which then needs no map.
type groups struct {
	first  group
	others map[string]*group // by crawl
}

func (s *groups) add(c *claim) {
	switch crawl := c.table.crawl; {
	case s.others[crawl] != nil:
		c.group = s.others[crawl]
	case len(s.first.claims) == 0 || s.first.claims[0].table.crawl == crawl:
		c.group = &s.first
	case s.others == nil:
		c.group = &group{}
		s.others = map[string]*group{crawl: c.group}
	default:
		c.group = &group{}
		s.others[crawl] = c.group
	}
	c.group.claims = append(c.group.claims, c)
}

func (s *groups) remove(c *claim) {
	if c.group.claims = without(c.group.claims, c); len(c.group.claims) == 0 {
		delete(s.others, c.table.crawl)
	}
}

// siblings yields the others of c's group.
func (c *claim) siblings() iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		for _, sibling := range c.group.claims {
			if sibling != c && !yield(sibling) {
				return
			}
		}
	}
}

// free is when the crawl's own politeness allows it another turn, over all its tables, and its tenant need not yield.
// A turn for pages also waits for the other crawls' pages.
func (g *Gate) free(c *claim) instant {
	all, open, pages := c.ends, c.out(), c.open.plus(c.offers...).pages
	for sibling := range c.siblings() {
		all, open, pages = slices.Concat(all, sibling.ends), open+sibling.out(), pages+sibling.open.plus(sibling.offers...).pages
		slices.SortStableFunc(all, func(a, b end) int { return cmp.Compare(b.at, a.at) })
	}
	l := c.limits
	l.connections = c.connections()
	free := max(all.free(l, open), g.afterLoss(c), c.yieldsUntil())
	if !c.wantsEmbeds {
		free = max(free, all.freeForPage(l, pages), c.host.pageAt)
	}
	return free
}

// afterLoss is when a crawl that has had another holder can be sure that any request by that
// holder, unknown to this gate, has had its rest.
func (g *Gate) afterLoss(c *claim) instant {
	if c.table.token <= 1 {
		return 0
	}
	end := max(g.lastLoss, c.table.frozenUntil)
	if l, ok := g.losses[c.table.partition]; ok && l.delay < c.limits.delay {
		end = max(end, l.at)
	}
	return end + c.limits.delay
}

// order says what the gate wants of a claim, and counts its offers as given.
func (g *Gate) order(c *claim) *wire.GateOrder {
	h := c.host
	o := &wire.GateOrder{
		Table: c.table.id, Host: c.name, Lent: c.granted, Provisional: h.provisional, Stop: c.stop, Cut: c.cut,
		FullRests: int64(max(g.fullRestsUntil(c)-g.now, 0)), Connections: int32(c.spread),
		Hold: int64(max(h.retryAt()-g.now, 0)), Cap: g.cap(h).encode(), RobotsFailure: c.failure,
	}
	if c.granted {
		o.Wait, o.Lane = int64(max(g.grantBegins(c)-g.now, 0)), c.lane.encode()
	} else {
		o.Shared, o.Weight = g.limits(h).encode(), int64(float64(h.weight)*g.crowding(h)/c.scaling())
		if c.open.all == 0 {
			c.toldRest = 0
		}
		c.toldRest = max(c.toldRest, g.limits(h).delay)
	}
	if h.location != nil && !h.touched {
		o.Address = h.address.name
	}
	if w := h.width; w != nil && g.popular(w) && len(c.ends) == 0 && (c.granted || len(c.offers) > 0) {
		o.Robots = w.robots
	}
	if len(c.offers) > 0 {
		o.LongestTurn = int64(c.longestTurn(c.offers[0].begin))
	}
	for _, t := range c.offers {
		o.Tickets = append(o.Tickets, t.encode(g.now))
	}
	c.open, c.offers, c.failure = c.open.plus(c.offers...), nil, nil
	c.exclusive, c.stop, c.cut = c.exclusive || c.granted, false, false
	return o
}
