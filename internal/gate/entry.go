package gate

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// linger is how long a claim outlasts its last URL, in case more turn up.
	linger = 3 * time.Second
	// charterTurn is the length that a turn at a chartered host aims for.
	charterTurn = 3 * time.Second
	// maxSharedTurn is the most that a turn on a ticket aims for.
	maxSharedTurn = time.Second
	// Nor does it aim for more than its crawl's part of the host over maxRound. The
	// edge of a five-minute window can cost a crawl a whole turn.
	maxRound = 10 * time.Second
	// maxRequests bounds the requests of any turn.
	maxRequests = 32
	// ticketPatience is how long a ticket that is due waits for a call of Next.
	ticketPatience = 100 * time.Millisecond
	// turnPatience is how long a turn on a ticket may go on starting requests. It
	// doubles, up to maxStrikes times, whenever a turn gets no slot within it, so
	// that a crawl with a tiny share still gets its turn in the end.
	turnPatience = 500 * time.Millisecond
	maxStrikes   = 3
	// briskDelay is the longest delay beside which the wait for a slot matters.
	briskDelay = 2 * time.Second
	// penalty is how many times longer than it kept a host idle a table then stays away.
	penalty = 4
)

// An entry is a table's side of its claim on one host. Every change to it ends
// in settle, which derives the rest.
type entry struct {
	table *Table
	host  string
	place place[entry] // in one of the table's queues while it could begin a turn
	timer place[entry]

	urls    int
	since   instant // when it last began a turn, or to have URLs, or to be idle
	turns   []*Turn
	ends    ends
	latency time.Duration // zero before the first response
	demand  microslots

	crawlDelay time.Duration
	ownEmbargo instant // from a Retry-After that its own crawl got
	embargo    instant // the same, or from another crawl's
	cap        limits
	notBefore  instant  // the rests that came with the charter
	shared     *sharing // nil unless the gate has rotated the host

	chartered bool
	idle      bool // it has neither URLs nor turns
	inLine    bool // see Table.InLine
	gone      bool // it is to be forgotten once the gate knows
	untold    bool // see Agent.untold
	posted    urgency
	toldWant  uint8 // what the gate takes want to be
}

// sharing is what an entry needs only at a host that other crawls want too.
type sharing struct {
	limits   limits // of all crawls together
	weight   int    // likewise
	tickets  []instant
	used     time.Duration
	slotWait time.Duration // by how much its turns have lately outlasted their requests and rests

	// A table that wastes a ticket stops asking for more until Next shows, no
	// sooner than awayUntil, that the crawl could use one.
	away      bool
	awayUntil instant
	strikes   int
}

func (e *entry) limits() limits {
	return e.table.limits.within(e.cap).withCrawlDelay(e.crawlDelay)
}

// free is when the crawl's own politeness allows another turn.
func (e *entry) free() instant {
	return max(e.ends.free(e.limits(), len(e.turns)), e.embargo)
}

func (e *entry) warm(at instant) bool { return e.ends.latest()+warmFor > at }

func (e *entry) tickets() []instant {
	if e.shared == nil {
		return nil
	}
	return e.shared.tickets
}

func (e *entry) away() bool { return e.shared != nil && e.shared.away }

// want is how many more tickets the entry could use.
func (e *entry) want() int {
	if e.away() {
		return 0
	}
	return max(min(e.urls, e.table.limits.connections-len(e.turns))-len(e.tickets()), 0)
}

func (e *entry) urgency() urgency {
	if e.shared != nil || len(e.table.entries) <= smallTable {
		return urgent
	}
	return bulk
}

// settle brings the entry's queue, timer and demand up to date, and tells the
// gate what it needs to know.
func (e *entry) settle(at instant) {
	t := e.table
	timer := min(e.expireTickets(at), e.expireTurns(at), e.expire(at))
	if e.embargo > at {
		timer = min(timer, e.embargo)
	}
	t.agent.timers.put(&e.timer, timer)

	if e.chartered && t.closed {
		e.chartered = false
		t.agent.post(e)
	}
	if want, told := e.want(), int(e.toldWant); !e.chartered && (want > told || want == 0 && told > 0) {
		t.agent.post(e)
	}

	demand := e.demandAt(at, e.estimate())
	t.demand += demand - e.demand
	e.demand = demand
	e.noteInLine(at)
	e.enqueue(at)
}

func (e *entry) noteInLine(at instant) {
	t := e.table
	// One that is idle may only be parsing its last page.
	inLine := !e.chartered && !e.gone && !t.closed && e.embargo <= at && e.limits().delay <= briskDelay
	if inLine == e.inLine {
		return
	}
	before := t.inLine > 0
	if e.inLine = inLine; inLine {
		t.inLine++
	} else {
		t.inLine--
	}
	if before != (t.inLine > 0) {
		t.wake()
	}
}

func (e *entry) enqueue(at instant) {
	t := e.table
	q, key := &t.cold, never
	switch {
	case e.urls == 0:
	case e.chartered:
		key = max(e.free(), e.notBefore, e.since)
		if e.warm(max(key, at)) {
			q = &t.warm
		}
	case len(e.tickets()) > 0:
		q, key = &t.ticketed, max(e.free(), e.tickets()[0])
	case e.away():
		q, key = &t.ticketed, e.shared.awayUntil
	}
	earliest := q.next()
	q.put(&e.place, key)
	if key < earliest {
		t.wake()
	}
}

// expire ends the claim once it has been idle for long enough and its rests are
// over. Until then it returns when that will be.
func (e *entry) expire(at instant) instant {
	t := e.table
	if idle := e.urls == 0 && len(e.turns) == 0; idle != e.idle {
		if e.idle = idle; idle {
			e.since = at
			t.idle++
		} else {
			t.idle--
		}
	}
	over := never
	if e.idle {
		over = max(e.since+linger, e.ends.latest()+e.limits().delay, e.ownEmbargo)
	}
	if gone := over <= at; gone != e.gone {
		e.gone, e.chartered = gone, false
		t.agent.post(e)
	}
	if e.gone {
		return never
	}
	return over
}

// expireTickets returns the tickets that the table cannot use or has not used in
// time. It returns when to look again.
func (e *entry) expireTickets(at instant) instant {
	if len(e.tickets()) == 0 {
		return never
	}
	s := e.shared
	keep := min(len(s.tickets), e.urls)
	if s.tickets[0]+ticketPatience <= at {
		keep = 0
		s.used += ticketPatience
		s.away, s.awayUntil = true, at
	}
	if keep < len(s.tickets) {
		s.tickets = s.tickets[:keep]
		e.table.agent.post(e)
	}
	if keep == 0 {
		return never
	}
	return s.tickets[0] + ticketPatience
}

// expireTurns recalls the turns that keep a shared host for too long. It returns
// when to look again.
func (e *entry) expireTurns(at instant) instant {
	next := never
	for _, turn := range e.turns {
		if turn.overdue <= at {
			e.recall(turn)
		} else {
			next = min(next, turn.overdue)
		}
	}
	return next
}

func (e *entry) recall(turn *Turn) {
	if !turn.recalled {
		turn.recalled = true
		e.table.recalled = append(e.table.recalled, turn)
		e.table.wake()
	}
}

// stop recalls every turn and drops every ticket. The caller tells the gate.
func (e *entry) stop() {
	for _, turn := range e.turns {
		e.recall(turn)
	}
	if e.shared != nil {
		e.shared.tickets = nil
	}
}

// begin starts a turn for an entry at the head of its queue. It returns nil if
// the entry has to ask for a ticket first.
func (e *entry) begin(at instant) *Turn {
	defer e.settle(at)
	if !e.chartered && len(e.tickets()) == 0 {
		e.shared.away = false
		return nil
	}
	l := e.limits()
	turn := &Turn{Host: e.host, Delay: l.delay, entry: e, begin: at, overdue: never}
	length := charterTurn
	if !e.chartered {
		s := e.shared
		s.tickets = s.tickets[1:]
		turn.overdue = turn.begin + turnPatience<<s.strikes
		// Resting within a turn would idle a host that others could use sooner.
		if length = 0; l.delay <= s.limits.delay {
			length = e.sharedTurn(l)
			turn.overdue += max(length-quantum, 0)
			if l.delay < lead { // the doorbell and the call have no rest to hide in
				length = max(length, quantum)
			}
		}
	}
	turn.urls = e.requests(length, l)
	turn.Requests = turn.urls
	e.urls -= turn.urls
	e.since = at
	e.turns = append(e.turns, turn)
	e.table.active[e] = struct{}{}
	return turn
}

// sharedTurn is the length that a turn on a ticket aims for. The wait for a slot, and the
// round trip that passes the host on, idle the host, so they must be a small part of it.
func (e *entry) sharedTurn(l limits) time.Duration {
	s := e.shared
	length := min(20*(s.slotWait+e.table.agent.roundTrip), maxSharedTurn)
	// A crawl that has hardly begun, and may well finish, has no window to think of. If a
	// queue shortened its turns too, the host would lose most time when it has least.
	if s.used < maxSharedTurn && time.Duration(e.urls)*(e.estimate()+l.delay) <= length {
		return length
	}
	return min(length, maxRound*time.Duration(e.table.weight)/time.Duration(max(s.weight, 1)))
}

// requests is how many fill a turn of the given length, while leaving URLs for
// the host's other connections.
func (e *entry) requests(length time.Duration, l limits) int {
	if e.latency == 0 {
		return 1
	}
	spare := l.connections - len(e.turns)
	return max(1, min(int(length/(e.latency+l.delay)), (e.urls+spare-1)/spare, maxRequests))
}

// end closes a turn whose last request ended at end, or zero if it made none.
func (e *entry) end(at instant, turn *Turn, end instant) {
	turn.entry = nil
	if e.turns = without(e.turns, turn); len(e.turns) == 0 {
		e.turns = nil
		delete(e.table.active, e)
	}
	if end != 0 {
		// Rests that are over still matter if the delay is raised.
		l := e.limits()
		e.ends = e.ends.with(end).resting(at, l.delay, l.connections)
	}
	if s := e.shared; s != nil && turn.overdue != never {
		s.charge(at, turn, end)
		if end != 0 {
			usual := time.Duration(turn.urls)*(e.estimate()+turn.Delay) - turn.Delay
			s.slotWait = blend(s.slotWait, max(end-turn.begin-usual, time.Microsecond), 4)
		}
	}
	if !e.chartered {
		e.table.agent.post(e)
	}
	e.settle(at)
}

// charge accounts for the host's time that a turn on a ticket took.
func (s *sharing) charge(at instant, turn *Turn, end instant) {
	if end != 0 {
		s.used += max(end-turn.begin, time.Microsecond) + s.limits.delay
		s.strikes = 0
		return
	}
	wasted := max(at-turn.begin, 0)
	s.used += wasted
	if at >= turn.overdue {
		s.strikes = min(s.strikes+1, maxStrikes)
		s.away, s.awayUntil = true, at+penalty*wasted
	}
}

func (e *entry) report(at instant) *wire.GateReport {
	e.toldWant = uint8(e.want())
	if e.gone {
		return &wire.GateReport{Host: e.host, Gone: true}
	}
	r := &wire.GateReport{
		Host: e.host, Lent: e.chartered, Want: int32(e.want()), Open: int32(len(e.turns) + len(e.tickets())),
		Latency: int64(e.latency), CrawlDelay: int64(e.crawlDelay), Hold: int64(max(e.ownEmbargo-at, 0)),
		Capped: e.cap != unlimited(),
	}
	for _, end := range e.ends.resting(at, e.limits().delay, 1) {
		r.EndedAgo = append(r.EndedAgo, int64(at-end))
	}
	if e.shared != nil {
		r.Used = int64(e.shared.used)
	}
	return r
}

func (e *entry) obey(at instant, o *wire.GateOrder) {
	if e.gone {
		return // the gate is about to hear so, which returns whatever it gave
	}
	old := e.limits()
	e.cap = decodeLimits(o.Cap)
	if o.Hold > 0 {
		e.embargo = max(e.embargo, at+time.Duration(o.Hold))
	}
	if e.chartered = o.Lent; e.chartered {
		e.shared, e.notBefore = nil, at+time.Duration(o.Wait)
	} else if e.shared == nil {
		e.shared = &sharing{}
	}
	if o.Stop || e.limits().tighter(old) {
		e.stop()
		e.table.agent.post(e)
	}
	if s := e.shared; s != nil {
		s.limits, s.weight = decodeLimits(o.Shared), int(o.Weight)
		for _, wait := range o.Tickets {
			s.tickets = append(s.tickets, at+time.Duration(wait))
		}
		slices.Sort(s.tickets)
		e.toldWant -= min(e.toldWant, uint8(len(o.Tickets)))
	}
	e.settle(at)
}
