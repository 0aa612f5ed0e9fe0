package gate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A Gate divides hosts among the crawls of a cluster for one leader's epoch. It is not safe
// for concurrent use. Any call that takes the time may give leases new orders and bring the
// next timer forward, so follow it with Tick and NewOrders.
type Gate struct {
	// MaxWidth is the operator's cap on the connections of a widened host or address.
	MaxWidth int
	// Lag is for how long calls have lately waited for the gate.
	Lag time.Duration
	// Tenant returns a crawl's tenant, and the most connections that its crawls may ask for,
	// or zero if it has no such limit.
	Tenant func(crawl string) (name string, maxConnections int)
	// FrozenUntil returns until when a crawl's last holder may have had requests open beyond its lease, or zero.
	FrozenUntil func(partition string) time.Time
	// Changed is told when a width is narrowed, and when it recovers.
	Changed func(WidthChange)
	// Barriers bound provisional grants. Without them there are none.
	Barriers Barriers

	epoch int64
	clock clock
	now   instant // of the call under way

	sessions    map[string]*session
	crawls      map[string][]*remoteTable // a crawl has more than one around a hand-over
	losses      map[string]loss           // by crawl
	hosts       map[string]*host
	addresses   map[string]*address
	lines       map[*address]struct{} // those at which crawls may be waiting
	widths      map[string]*width     // of hosts and of addresses
	policies    map[string]HostPolicy
	inventory   inventory
	provisional provisionalGrants

	refusals    map[string]*refusals // by host
	refused     map[string]int       // counts them, by who pays
	notBackedUp map[string]bool      // leases: see SetNotBackedUp

	hostTimers      queue[host]
	addressTimers   queue[address]
	widthExpiries   queue[width]
	lostTables      queue[remoteTable] // those of ended leases, by when their rests are over
	refusalExpiries queue[refusals]

	touched       []*host    // changed, and not yet settled
	toNotify      []*session // see NewOrders
	notes         map[string]*wire.HostNote
	unsavedWidths map[*width]struct{}
	noted         map[string]int           // by payer: see Gate.keepWishes
	ownWidths     map[string]*queue[width] // by tenant: those that only it has used, by when it last did

	unheard  map[taker]int // counts the leases that may hold something that the gate does not know of
	lastLoss instant       // a request that the gate knows nothing of may have ended this late
	doubtAt  instant       // see Doubt
	arrivals int64         // claims so far
	warmth   byte          // see warm
}

// A loss is the end of a lease that held a crawl.
type loss struct {
	at    instant
	delay time.Duration // the crawl's, as last reported; it may have been lengthened since
}

// A session is the gate's side of its conversation with one agent.
type session struct {
	lease    string
	tables   map[int64]*remoteTable
	outbox   outbox[claim]
	sequence int64       // of the latest request
	sent     []sentOrder // in the reply to it
	heardAt  instant     // when it came
	reach    reach
	parked   []*claim
	unheard  bool // it has yet to report all its claims to this gate
	silent   bool // it let an offer lapse, and has not called since
	notified bool // it is in Gate.toNotify
	patient  bool // a patient request of its is being handled
	held     bool // that request has been heard, and its reply put off
}

// A sentOrder is what must be undone if a reply turns out to be lost.
type sentOrder struct {
	claim   *claim
	tickets turnCount
	stop    bool
}

// A remoteTable is the gate's view of a Table on a worker.
type remoteTable struct {
	session   *session // nil once the lease has ended
	id        int64
	crawl     string // The parts of a divided crawl are all that crawl here, so they share its connections and its turns.
	partition string
	owner     *wire.Owner // nil for the operator
	token     int64
	claims    map[string]*claim
	expiry    place[remoteTable]

	ignoresRobots bool
	starting      bool    // see Table.Start
	pooled        bool    // see Table.Pool
	frozenUntil   instant // see Gate.FrozenUntil
}

// New returns the gate of a new leader. leases are all that exist, read after the leader was
// chosen. lastLeave is no earlier than the end of the last lease that is not among them: zero
// if there never was one, and now if that is not known, which delays each first grant by a rest.
// It lies in the future while a lease that a restore has lost may still last.
//
// Give the gate the ledger's inventory, host policies and notes before its first request.
func New(now time.Time, epoch int64, leases []string, lastLeave time.Time) *Gate {
	g := &Gate{
		MaxWidth: DefaultMaxWidth, Tenant: func(string) (string, int) { return "", 0 },
		FrozenUntil: func(string) time.Time { return time.Time{} },
		Changed:     func(WidthChange) {},
		epoch:       epoch, inventory: newInventory(), unheard: map[taker]int{},
		sessions: map[string]*session{}, crawls: map[string][]*remoteTable{}, losses: map[string]loss{},
		hosts: map[string]*host{}, addresses: map[string]*address{}, widths: map[string]*width{},
		policies: map[string]HostPolicy{}, notes: map[string]*wire.HostNote{}, unsavedWidths: map[*width]struct{}{},
		refusals: map[string]*refusals{}, refused: map[string]int{}, noted: map[string]int{}, ownWidths: map[string]*queue[width]{},
	}
	g.lines = map[*address]struct{}{}
	g.provisional = provisionalGrants{gate: g, mentioned: map[uint32]struct{}{}, waits: map[*host]bool{}}
	g.now = g.clock.instant(now)
	if !lastLeave.IsZero() {
		g.lastLoss = g.clock.instant(lastLeave)
	}
	for _, lease := range leases {
		g.Join(now, lease)
		g.sessions[lease].unheard = true
		g.unheard[g.sessions[lease].taker()]++
	}
	g.unheard[anybody] = len(g.sessions)
	return g
}

// Doubt says that a lease which the backup has never had may have been lost until then, though nothing shows it.
// That is so after each restart, so such leases may leave no longer rests than a new crawl can wait. The zero time says nothing.
func (g *Gate) Doubt(until time.Time) {
	if !until.IsZero() {
		g.doubtAt = max(0, min(g.clock.instant(until), g.now))
	}
}

// SetNotBackedUp names the leases that the backup lacks, before any of them joins. Should the coordinators
// return on old disks, nothing would show that those had been. So their crawls get no host if their delays exceed maxDoubtedRest.
func (g *Gate) SetNotBackedUp(now time.Time, leases map[string]bool) {
	g.now = g.clock.instant(now)
	before := g.notBackedUp
	g.notBackedUp = leases
	for _, lease := range slices.Sorted(maps.Keys(before)) {
		if s := g.sessions[lease]; s != nil && !leases[lease] {
			for _, id := range slices.Sorted(maps.Keys(s.tables)) {
				for _, c := range s.tables[id].sorted() {
					g.changed(c)
				}
			}
		}
	}
	g.settleTouched()
}

// Join admits a lease that began after the gate did. Repeating it does no harm.
func (g *Gate) Join(_ time.Time, lease string) {
	if g.sessions[lease] == nil {
		g.sessions[lease] = &session{lease: lease, tables: map[int64]*remoteTable{}}
	}
}

// Leave frees the hosts of a lease that has ended. All its requests must be over.
func (g *Gate) Leave(now time.Time, lease string) {
	s := g.sessions[lease]
	if s == nil {
		return
	}
	g.now = g.clock.instant(now)
	delete(g.sessions, lease)
	if s.unheard {
		g.lastLoss = max(g.lastLoss, g.now)
		g.stopAwaiting(s)
	}
	maps.DeleteFunc(g.losses, func(_ string, l loss) bool { return l.at+maxOwnRest < g.now })
	for _, id := range slices.Sorted(maps.Keys(s.tables)) {
		t := s.tables[id]
		t.session = nil
		over := g.now
		for _, c := range t.sorted() {
			g.assumeWorst(c)
			g.losses[t.partition] = loss{g.now, c.limits.delay}
			over = max(over, c.ends.latest()+c.limits.delay)
		}
		g.lostTables.put(&t.expiry, over)
	}
	g.settleTouched()
}

// Handle takes an agent's reports and returns its orders.
func (g *Gate) Handle(now time.Time, req *wire.GateRequest) *wire.GateReply {
	return g.HandleAll(now, []*wire.GateRequest{req})[0]
}

// HandleAll is Handle for several agents at once. A host that many of them speak of is settled only
// once, so each report costs less the more there are.
//
// The reply to a patient request is nil if a crawl that is starting waits for the inventory. The caller
// should then pass the same request again, once the lease has orders or after a short while.
func (g *Gate) HandleAll(now time.Time, requests []*wire.GateRequest) []*wire.GateReply {
	g.now = g.clock.instant(now)
	replies := make([]*wire.GateReply, len(requests))
	for i, req := range requests {
		replies[i] = &wire.GateReply{Epoch: g.epoch}
		switch s := g.sessions[req.Lease]; {
		case s == nil || req.Epoch != g.epoch:
		case req.Sequence > s.sequence:
			g.hearRequest(s, req)
			replies[i].Sequence, s.patient, s.held = req.Sequence, req.Patient, false
		case req.Sequence == s.sequence && s.held:
			replies[i].Sequence, s.held = req.Sequence, false
		}
	}
	unlisted := len(g.inventory.unlisted)
	g.settleTouched()
	defer g.provisional.putBack(g.provisional.give(g.inventory.unlisted[unlisted:]))
	for i, reply := range replies {
		if s := g.sessions[requests[i].Lease]; reply.Sequence == 0 || reply.Sequence != s.sequence {
			reply.Sequence = 0 // Its agent has called again, so it has given up on this reply.
		} else if s.patient = false; s.held {
			replies[i] = nil
		} else {
			g.giveOrders(s, reply)
		}
	}
	return replies
}

func (g *Gate) hearRequest(s *session, req *wire.GateRequest) {
	if req.Answered != s.sequence {
		g.takeBack(s)
	} else {
		s.noteDelivered()
	}
	s.sequence, s.sent, s.heardAt = req.Sequence, nil, g.now
	s.reach.hear(g.now)
	g.unpark(s)
	for _, section := range req.Tables {
		g.hear(s, section)
	}
	if req.Complete && s.unheard {
		g.stopAwaiting(s)
	}
}

func (g *Gate) giveOrders(s *session, reply *wire.GateReply) {
	for _, c := range s.outbox.take(0) {
		switch {
		case !c.live():
		case c.granted && c.host.touched: // It is put off, so the rests that the grant must wait for may not all be known.
			c.host.reorder = true
		case c.awaitsAddress && c.host.touched && !c.busy(): // An order could not name the address yet. Its first grant or ticket will.
		default:
			s.sent = append(s.sent, sentOrder{c, turnCount{}.plus(c.offers...), c.stop})
			reply.Orders = append(reply.Orders, g.order(c))
			if c.policyNews != delivered {
				c.policyNews, reply.More = underway, true // The agent's next call is its receipt.
			}
		}
	}
	reply.More = reply.More || s.outbox.size > 0
	s.reach.askedAt = 0
}

// Tick runs the timers that are due. It returns when to call it again, or the zero time.
func (g *Gate) Tick(now time.Time) (next time.Time) {
	g.now = g.clock.instant(now)
	for g.lostTables.next() <= g.now {
		t := g.lostTables.pop()
		for _, c := range t.sorted() {
			g.release(c)
		}
		g.dropIfEmpty(t)
	}
	for g.refusalExpiries.next() <= g.now {
		g.forgetRefusals(g.refusalExpiries.pop())
	}
	for g.widthExpiries.next() <= g.now {
		g.forgetWidth(g.widthExpiries.first())
	}
	for g.hostTimers.next() <= g.now {
		g.touch(g.hostTimers.pop())
	}
	g.settleTouched()
	inventoryAt := g.provisional.restedAt()
	if inventoryAt <= g.now {
		inventoryAt = never
	}
	return g.clock.time(min(inventoryAt, g.refusalExpiries.next(), g.lostTables.next(), g.widthExpiries.next(), g.hostTimers.next(), g.addressTimers.next()))
}

// NewOrders returns the leases that have been given orders since the last call, and have
// not collected them.
func (g *Gate) NewOrders() []string {
	var leases []string
	for _, s := range g.toNotify {
		s.notified = false
		if g.HasOrders(s.lease) {
			leases = append(leases, s.lease)
		}
	}
	g.toNotify = nil
	return leases
}

// HasOrders reports whether the lease's agent should call.
func (g *Gate) HasOrders(lease string) bool {
	s := g.sessions[lease]
	return s != nil && (s.unheard || s.outbox.size > 0)
}

// post lists a claim for its agent's next reply.
func (g *Gate) post(c *claim) {
	s := c.table.session
	if s == nil {
		return
	}
	u := urgent
	if c.granted && c.lane.kind() == plainGrant && !c.stop && len(c.table.claims) > smallTable {
		u = bulk
	}
	s.outbox.post(c, &c.posted, u)
	s.reach.ask(g.now)
	if !s.notified {
		s.notified = true
		g.toNotify = append(g.toNotify, s)
	}
}

// takeBack undoes the orders of a reply that never arrived.
func (g *Gate) takeBack(s *session) {
	for _, o := range s.sent {
		c := o.claim
		c.open = c.open.minus(o.tickets)
		c.want += o.tickets.all
		c.stop = c.stop || o.stop
		g.post(c)
		g.changed(c)
	}
}

// park passes a claim over until its agent calls, which it is asked to do.
func (g *Gate) park(c *claim) {
	s := c.table.session
	c.parked, s.parked = true, append(s.parked, c)
	g.reindex(c)
	g.post(c)
}

func (g *Gate) unpark(s *session) {
	for _, c := range s.parked {
		c.parked = false
		if c.live() {
			g.changed(c)
		}
	}
	s.silent, s.parked = false, nil
}

// hear applies one table's reports.
func (g *Gate) hear(s *session, section *wire.GateTable) {
	t := s.tables[section.Id]
	if t == nil {
		t = &remoteTable{session: s, id: section.Id, crawl: wire.PartitionID(section.Crawl).Crawl(), partition: section.Crawl, token: section.Token, claims: map[string]*claim{}}
		t.expiry.owner = t
		if until := g.FrozenUntil(t.partition); !until.IsZero() {
			t.frozenUntil = g.clock.instant(until)
		}
		s.tables[t.id] = t
		g.crawls[t.crawl] = append(g.crawls[t.crawl], t)
	}
	if old, told := t.owner, section.Owner; old.GetTenant() != told.GetTenant() || old.GetTotalWeight() != told.GetTotalWeight() {
		t.owner = told // Otherwise its hosts go on sharing one copy of the tenant's name, which stays in the cache.
	}
	t.ignoresRobots, t.pooled, t.starting = section.IgnoresRobots, section.Pooled, section.Starting
	weight, l := max(int(section.Weight), 1), newLimits(int(section.Connections), time.Duration(section.Delay), time.Duration(section.EmbedDelay))
	for r := range g.warmReports(t, section.Reports) {
		r.Want, r.Open, r.Overstays = max(r.Want, 0), max(r.Open, 0), max(r.Overstays, 0)
		g.hearEvidence(t, r)
		c := t.claims[r.Host]
		switch {
		case !r.Gone && c == nil:
			c = g.newClaim(t, l, r)
			if g.update(c, weight, l, r); r.AddressCounted { // An earlier gate let it use the address, which must be known before any host there is settled.
				g.countAtAddress(c.host)
			}
		case !r.Gone:
			g.update(c, weight, l, r)
		case c != nil:
			g.release(c)
		}
	}
	for _, sample := range section.Samples {
		if c := t.claims[sample.Host]; c != nil && c.host.location != nil {
			a := c.host.address
			g.hearAnswers(c, &wire.GateReport{FirstByte: sample.FirstByte, FirstByteOf: sample.FirstByteOf})
			a.lately.addTurn()
			g.addressTimers.put(&a.timer, g.now)
		}
	}
	g.dropIfEmpty(t)
}

func (g *Gate) dropIfEmpty(t *remoteTable) {
	if len(t.claims) > 0 {
		return
	}
	if t.session != nil {
		delete(t.session.tables, t.id)
	}
	g.crawls[t.crawl] = without(g.crawls[t.crawl], t)
	if len(g.crawls[t.crawl]) == 0 {
		delete(g.crawls, t.crawl)
	}
}

// sorted returns the claims in an order that a seeded run can repeat.
func (t *remoteTable) sorted() []*claim {
	return slices.SortedFunc(maps.Values(t.claims), func(a, b *claim) int { return cmp.Compare(a.arrival, b.arrival) })
}
