package gate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A Gate divides hosts among the crawls of a cluster for one leader's epoch.
// It is not safe for concurrent use. Any call that takes the time may give
// leases new orders and bring the next timer forward, so follow it with Tick
// and Ringing.
type Gate struct {
	epoch    int64
	clock    clock
	sessions map[string]*session
	crawls   map[string][]*holder // more than one around a hand-over
	hosts    map[string]*host
	policies map[string]limits // the operator's
	losses   map[string]loss   // by crawl, for at least maxLostRest

	timers  queue[host]
	ghosts  queue[holder] // tables of ended leases, by when their rests are over
	touched []*host       // changed, and not yet settled
	ringing []*session
	notes   map[string]Note // changed, and not yet collected

	inventory inventory

	unheard  int     // leases that may hold something that the gate does not know of
	lastLoss instant // a request that it knows nothing of may have ended this late
	arrivals int64   // claims so far, to order newcomers
}

// A loss is the end of a lease that had a table of some crawl.
type loss struct {
	at    instant
	delay time.Duration // as the table last reported it; it may have been lengthened since
}

// A session is the gate's side of its talk with one agent.
type session struct {
	lease    string
	holders  map[int64]*holder
	outbox   outbox[claim]
	sequence int64       // of the latest request
	sent     []sentOrder // in the reply to it
	heardAt  instant     // when it came
	parked   []*claim
	unheard  bool
	silent   bool // it let an offer lapse, and has not called since
	ringing  bool
}

// sentOrder is what must be undone if a reply turns out to be lost.
type sentOrder struct {
	claim   *claim
	tickets int
	stop    bool
}

// A holder is the gate's view of one table.
type holder struct {
	session *session // nil once the lease has ended
	id      int64
	crawl   string
	token   int64
	claims  map[string]*claim
	expiry  place[holder]
}

// New returns the gate of a new leader. leases are all that exist, read after
// the leader was chosen. lastLeave is no earlier than the end of the last lease
// that is not among them: zero if there never was one, and now if that is not
// known, which delays each first grant by one rest from now.
//
// Give the gate the ledger's inventory, notes and host policies before its first request.
func New(now time.Time, epoch int64, leases []string, lastLeave time.Time) *Gate {
	g := &Gate{
		epoch:    epoch,
		sessions: map[string]*session{},
		crawls:   map[string][]*holder{},
		hosts:    map[string]*host{},
		policies: map[string]limits{},
		losses:   map[string]loss{},
		notes:    map[string]Note{},

		inventory: newInventory(),
	}
	at := g.clock.instant(now)
	if !lastLeave.IsZero() {
		g.lastLoss = min(g.clock.instant(lastLeave), at)
	}
	for _, lease := range leases {
		g.Join(now, lease)
	}
	for _, s := range g.sessions {
		s.unheard = true
		g.unheard++
	}
	return g
}

// Join admits a lease that began after the gate did. Repeating it does no harm.
func (g *Gate) Join(_ time.Time, lease string) {
	if g.sessions[lease] == nil {
		g.sessions[lease] = &session{lease: lease, holders: map[int64]*holder{}}
	}
}

// Leave frees the hosts of a lease that has ended. All its requests must be over.
func (g *Gate) Leave(now time.Time, lease string) {
	s := g.sessions[lease]
	if s == nil {
		return
	}
	at := g.clock.instant(now)
	delete(g.sessions, lease)
	if s.unheard {
		g.lastLoss = at
		g.unheard--
	}
	maps.DeleteFunc(g.losses, func(_ string, l loss) bool { return l.at+maxLostRest < at })
	for _, id := range slices.Sorted(maps.Keys(s.holders)) {
		t := s.holders[id]
		t.session = nil
		over := at
		for _, c := range t.sorted() {
			g.orphan(at, c)
			g.losses[t.crawl] = loss{at, c.limits.delay}
			over = max(over, c.ends.latest()+c.limits.delay)
		}
		g.ghosts.put(&t.expiry, over)
	}
	g.settleTouched(at)
}

// Handle takes an agent's reports and returns its orders.
func (g *Gate) Handle(now time.Time, req *wire.GateRequest) *wire.GateReply {
	reply := &wire.GateReply{Epoch: g.epoch}
	s := g.sessions[req.Lease]
	if s == nil || req.Epoch != g.epoch || req.Sequence <= s.sequence {
		return reply
	}
	at := g.clock.instant(now)
	if req.Answered != s.sequence {
		g.takeBack(s)
	}
	s.sequence, s.sent, s.heardAt = req.Sequence, nil, at
	g.unpark(s)
	for _, section := range req.Tables {
		g.hear(at, s, section)
	}
	if req.Complete && s.unheard {
		s.unheard = false
		g.unheard--
	}
	g.settleTouched(at)

	reply.Sequence = req.Sequence
	for _, c := range s.outbox.take() {
		if c.holder.claims[c.host.name] == c {
			s.sent = append(s.sent, sentOrder{c, len(c.offers), c.stop})
			reply.Orders = append(reply.Orders, g.order(at, c))
		}
	}
	reply.More = s.outbox.size > 0
	return reply
}

// Tick runs the timers that are due. It returns when to call it again, or the
// zero time if there is no timer.
func (g *Gate) Tick(now time.Time) (next time.Time) {
	at := g.clock.instant(now)
	for g.ghosts.next() <= at {
		t := g.ghosts.first()
		t.expiry.leave()
		for _, c := range t.sorted() {
			g.release(c)
		}
		g.dropIfEmpty(t)
	}
	for g.timers.next() <= at {
		h := g.timers.first()
		h.timer.leave()
		g.touch(h)
	}
	g.settleTouched(at)
	return g.clock.time(min(g.ghosts.next(), g.timers.next()))
}

// Ringing returns the leases that have been given orders since the last call,
// and have not collected them.
func (g *Gate) Ringing() []string {
	var leases []string
	for _, s := range g.ringing {
		if s.ringing = false; g.HasOrders(s.lease) {
			leases = append(leases, s.lease)
		}
	}
	g.ringing = nil
	return leases
}

// HasOrders reports whether the lease's agent should call.
func (g *Gate) HasOrders(lease string) bool {
	s := g.sessions[lease]
	return s != nil && (s.unheard || s.outbox.size > 0)
}

// post lists a claim for its agent's next reply.
func (g *Gate) post(c *claim) {
	s := c.holder.session
	if s == nil {
		return
	}
	u := urgent
	if c.chartering && !c.stop && len(c.holder.claims) > smallTable {
		u = bulk
	}
	s.outbox.post(c, &c.posted, u)
	if !s.ringing {
		s.ringing = true
		g.ringing = append(g.ringing, s)
	}
}

// takeBack undoes the orders of a reply that never arrived.
func (g *Gate) takeBack(s *session) {
	for _, o := range s.sent {
		c := o.claim
		c.open -= o.tickets
		c.want += o.tickets
		c.stop = c.stop || o.stop
		g.post(c)
		g.changed(c)
	}
}

// park passes a claim over until its agent calls, which it is asked to do.
func (g *Gate) park(c *claim) {
	s := c.holder.session
	c.parked, s.parked = true, append(s.parked, c)
	g.file(c)
	g.post(c)
}

func (g *Gate) unpark(s *session) {
	parked := s.parked
	s.silent, s.parked = false, nil
	for _, c := range parked {
		if c.parked = false; c.holder.claims[c.host.name] == c {
			g.changed(c)
		}
	}
}

// hear applies one table's reports.
func (g *Gate) hear(at instant, s *session, section *wire.GateTable) {
	t := s.holders[section.Id]
	if t == nil {
		t = &holder{session: s, id: section.Id, crawl: section.Crawl, token: section.Token, claims: map[string]*claim{}}
		t.expiry.owner = t
		s.holders[t.id] = t
		g.crawls[t.crawl] = append(g.crawls[t.crawl], t)
	}
	weight, l := max(int(section.Weight), 1), newLimits(int(section.Connections), time.Duration(section.Delay))
	for _, r := range section.Reports {
		c := t.claims[r.Host]
		switch {
		case !r.Gone && c == nil:
			g.update(at, g.newClaim(t, l, r), weight, l, r)
		case !r.Gone:
			g.update(at, c, weight, l, r)
		case c != nil:
			g.release(c)
		}
	}
	g.dropIfEmpty(t)
}

func (g *Gate) dropIfEmpty(t *holder) {
	if len(t.claims) > 0 {
		return
	}
	if t.session != nil {
		delete(t.session.holders, t.id)
	}
	if g.crawls[t.crawl] = without(g.crawls[t.crawl], t); len(g.crawls[t.crawl]) == 0 {
		delete(g.crawls, t.crawl)
	}
}

// sorted returns the claims in an order that a seeded run can repeat.
func (t *holder) sorted() []*claim {
	return slices.SortedFunc(maps.Values(t.claims), func(a, b *claim) int { return cmp.Compare(a.arrival, b.arrival) })
}
