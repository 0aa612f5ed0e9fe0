package gate

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// linger is how long a claim outlasts its last URL, in case more turn up.
const linger = 3 * time.Second

// An entry is a table's side of its claim on one host. Every change to it must end in
// settle, which works out its queue, its timer and its demand from the other fields.
type entry struct {
	table *Table
	host  string
	place place[entry] // in one of the table's queues while it could begin a turn
	timer place[entry]

	urls    int
	since   instant // when it last began a turn, began to have URLs, or fell idle
	turns   []*Turn
	ends    ends
	latency time.Duration // zero before the first response
	demand  microslots

	crawlDelay   time.Duration
	ownRetryAt   instant // from a Retry-After that its own crawl got
	retryAt      instant // the same, or from another crawl's
	cap          limits
	notBefore    instant       // when the rests of the users before its exclusive grant are over
	shared       *ticketing    // nil unless the gate gives the host out by tickets
	address      string        // of the host, once it is known and unless it is exempt
	firstByte    time.Duration // of the latest answer, until it is reported
	lookedUpAt   instant
	overloadedAt instant
	pace         *pace     // nil unless the host has refused or forbidden the crawl's requests
	embedded     *embedded // nil unless the host serves embeds to other sites

	exclusive bool
	located   bool // the gate counts the host at its address
	idle      bool // it has neither URLs nor turns
	gone      bool // it is to be forgotten once the gate knows
	untold    bool // see Agent.untold
	posted    urgency
	idleCost  uint8 // what it counts towards maxIdle
	toldWant  uint8 // what the gate takes want to be
}

func (e *entry) limits() limits {
	return e.table.limits.within(e.cap).withCrawlDelay(e.crawlDelay)
}

// free is when the crawl's own politeness allows another turn.
func (e *entry) free() instant {
	return max(e.ends.free(e.limits(), len(e.turns)), e.retryAt, e.pacedUntil())
}

// warm reports whether the worker is likely to have a connection to the host, or its name in the cache.
func (e *entry) warm(at instant) bool { return max(e.ends.latest(), e.lookedUpAt)+warmFor > at }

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
	e.keepPace(at)
	timer := min(e.expireTickets(at), e.expireTurns(at), e.reportOverstays(at), e.expire(at))
	if e.retryAt > at {
		timer = min(timer, e.retryAt)
	}
	t.agent.timers.put(&e.timer, timer)

	if e.exclusive && t.closed {
		e.exclusive = false
		t.agent.post(e)
	}
	if want, told := e.want(), int(e.toldWant); !e.exclusive && (want > told || want == 0 && told > 0) {
		t.agent.post(e)
	}

	demand := e.demandAt(at, e.estimate())
	t.demand += demand - e.demand
	e.demand = demand
	e.enqueue(at)
}

// enqueue puts the entry in the queue from which Next will take it, under the time when it may.
func (e *entry) enqueue(at instant) {
	t := e.table
	q, key := &t.cold, never
	switch {
	case e.urls == 0:
	case e.away() && len(e.tickets()) == 0: // also while its address is not counted, since only a ticket may tell it of that
		q, key = &t.ticketed, e.shared.awayUntil
	case e.address != "" && !e.located:
	case e.exclusive:
		key = max(e.free(), e.notBefore, e.since)
		if e.warm(max(key, at)) {
			q = &t.warm
		}
	case len(e.tickets()) > 0:
		q, key = &t.ticketed, max(e.free(), e.tickets()[0])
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
		e.idle = idle
		if idle {
			e.since = at
		}
	}
	over, cost := never, uint8(0)
	if e.idle {
		over, cost = max(e.since+linger, e.ends.latest()+e.limits().delay, e.ownRetryAt), 1
	}
	if e.idle && over > at+maxLostRest {
		cost = longRestCost
	}
	*t.idle += int(cost) - int(e.idleCost)
	e.idleCost = cost
	if gone := over <= at; gone != e.gone {
		e.gone, e.exclusive = gone, false
		t.agent.post(e)
	}
	if e.gone {
		return never
	}
	return over
}

// report returns the claim's whole state, for the gate.
func (e *entry) report(at instant) *wire.GateReport {
	e.toldWant = uint8(e.want())
	if e.gone {
		return e.addNews(&wire.GateReport{Host: e.host, Gone: true})
	}
	r := &wire.GateReport{
		Host: e.host, Lent: e.exclusive, Want: int32(e.want()), Open: int32(len(e.turns) + len(e.tickets())),
		Latency: int64(e.latency), CrawlDelay: int64(e.crawlDelay), Hold: int64(max(e.ownRetryAt-at, 0)),
		Address: e.address, AddressCounted: e.located, Overstays: int32(len(e.overstaying(at))),
		Capped: e.cap != unlimited() || e.exclusive && e.notBefore > at, // A new gate must confirm either.
	}
	if at < e.overloadedAt+holdOff {
		r.OverloadedAgo = int64(max(at-e.overloadedAt, 1))
	}
	for _, end := range e.ends.resting(at, e.limits().delay, 1) {
		r.EndedAgo = append(r.EndedAgo, int64(at-end))
	}
	if e.shared != nil {
		r.Used = int64(e.shared.used)
	}
	return e.addNews(r)
}

// obey applies an order from the gate.
func (e *entry) obey(at instant, o *wire.GateOrder) {
	if e.gone {
		return // The gate is about to hear so, and will then take back whatever it gave.
	}
	if t := e.table; o.Ended && t.closed {
		t.limits.delay = min(t.limits.delay, maxLostRest)
	}
	old := e.limits()
	e.cap = decodeLimits(o.Cap)
	if o.Hold > 0 {
		e.retryAt = max(e.retryAt, at+time.Duration(o.Hold))
	}
	e.hearNews(o)
	e.exclusive = o.Lent
	if e.exclusive {
		e.shared, e.notBefore = nil, at+time.Duration(o.Wait)
	} else if e.shared == nil {
		e.shared = &ticketing{}
	}
	if o.Stop || e.limits().tighter(old) {
		e.stop()
		e.table.agent.post(e)
	}
	if o.Cut {
		e.cut(at)
	}
	if s := e.shared; s != nil {
		s.limits, s.weight = decodeLimits(o.Shared), int(o.Weight)
		if len(o.Tickets) > 0 {
			s.longest = time.Duration(o.LongestTurn)
		}
		for _, wait := range o.Tickets {
			s.tickets = append(s.tickets, at+time.Duration(wait))
		}
		slices.Sort(s.tickets)
		e.toldWant -= min(e.toldWant, uint8(len(o.Tickets)))
	}
	e.settle(at)
}
