package gate

import (
	"cmp"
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

	urls     int
	embeds   int     // the first so many of them are no pages
	requests int32   // that its turns have been allowed so far
	since    instant // when it last began a turn, began to have URLs, or fell idle
	turns    []*Turn
	ends     ends
	latency  time.Duration // zero before the first response
	took     time.Duration // the part of that which is the server's
	demand   microslots

	crawlDelay   time.Duration
	ownRetryAt   instant // from a Retry-After that its own crawl got
	retryAt      instant // the same, or from another crawl's
	refusedUntil instant // for how long its own crawl's latest refusal counts
	fullUntil    instant // the same, or another crawl's; zero once that is over
	cap          limits
	notBefore    instant       // when the rests of the users before its exclusive grant are over
	lane         lane          // of its exclusive grant
	shared       *ticketing    // nil unless the gate gives the host out by tickets
	address      string        // of the host, once it is known and unless it is exempt
	firstByte    time.Duration // of the latest answer, until it is reported
	lookedUpAt   instant
	announced    instant // its next turn; zero if none has been
	lapsesAt     instant // unless zero, its grant is provisional
	overloadedAt instant
	pace         *pace     // nil unless the host has refused or forbidden the crawl's requests
	embedded     *embedded // nil unless the host serves embeds to other sites

	exclusive     bool
	lookingUp     bool // it asks for nothing until it has its address: see Table.Start
	unscouted     bool // see scouts
	told          bool // a gate may have heard of it
	located       bool // the gate counts the host at its address
	idle          bool // it has neither URLs nor turns
	gone          bool // the gate is to forget it, and then its table, unless that has a long rest to keep
	sampled       bool // it is among its agent's samples
	untold        bool // see Agent.untold
	wasRoutine    bool // when it was last posted
	posted        urgency
	firstByteOf   uint8  // a wire.Answer
	announcedPage bool   // its announced turn begins with a page
	toldEmbeds    bool   // what the gate takes wantsEmbeds to be
	toldWant      uint16 // likewise for want
	toldSites     uint16 // and for sites
}

func (e *entry) limits() limits {
	l := e.table.limits.within(e.cap).withCrawlDelay(e.crawlDelay)
	if e.fullUntil > 0 {
		return l.full()
	}
	return l
}

// connections is how many the entry may use now: its crawl's own, or for embeds one for each site.
func (e *entry) connections() int {
	own := e.limits().connections
	if s := e.shared; s != nil && e.crawlDelay == 0 {
		return max(own, min(s.spread, e.sites(), e.cap.connections))
	}
	return own
}

// wantsEmbeds reports whether its next turn need not wait for any page's delay.
func (e *entry) wantsEmbeds() bool { return e.embeds > 0 && e.limits().quick() }

// embedsOnly reports whether its next turn must have no pages.
func (e *entry) embedsOnly() bool { return e.wantsEmbeds() || e.connections() > e.limits().connections }

// nextURLs is how many of its URLs are of the kind that its next turn is for.
func (e *entry) nextURLs() int {
	if e.embedsOnly() {
		return e.embeds
	}
	return e.urls
}

// rested is when the crawl's own connections and rests allow another turn.
func (e *entry) rested() instant {
	l := e.limits()
	l.connections = e.connections()
	free := e.ends.free(l, len(e.turns))
	if e.wantsEmbeds() || free == never {
		return free
	}
	pages := 0
	for _, turn := range e.turns {
		if turn.ticket.pages {
			pages++
		}
	}
	return max(free, e.ends.freeForPage(l, pages))
}

// free is when the crawl's own politeness allows another turn.
func (e *entry) free() instant { return max(e.rested(), e.retryAt, e.pacedUntil()) }

// warm reports whether the worker is likely to have a connection to the host, or its name in the cache.
func (e *entry) warm(at instant) bool { return max(e.ends.latest(), e.lookedUpAt)+warmFor > at }

// want is how many more tickets the entry could use.
func (e *entry) want() int {
	if e.away() || e.lookingUp || e.scouts() {
		return 0
	}
	return max(min(e.nextURLs(), e.connections()-len(e.turns))-len(e.tickets()), 0)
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
	timer := min(e.expireFullRests(at), e.expireProvisional(at))
	e.keepPace(at)
	timer = min(timer, e.reviewLane(at), e.expireTickets(at), e.expireTurns(at), e.reportOverstays(at), e.expire(at))
	if e.retryAt > at {
		timer = min(timer, e.retryAt)
	}
	t.agent.timers.put(&e.timer, timer)

	if e.exclusive && t.closed {
		e.exclusive = false
		t.agent.post(e)
	}
	if want, told := e.want(), int(e.toldWant); !e.exclusive && (want > told || want == 0 && told > 0 || want > 0 && e.wantsEmbeds() != e.toldEmbeds) ||
		e.exclusive && e.sites() > int(e.toldSites) || e.posted == routine && e.urls == 0 {
		t.agent.postTurn(e)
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
		q, key = &t.ticketed, max(e.shared.awayUntil, e.pacedUntil())
	case e.address != "" && !e.located:
	case e.scouts():
		if len(e.turns) == 0 {
			key = max(e.free(), e.since)
		}
	case e.exclusive:
		key = max(e.free(), e.lane.free(e.limits(), e.ends, len(e.turns)), e.notBefore, e.since)
		if e.warm(max(key, at)) {
			q = &t.warm
		}
	case len(e.tickets()) > 0:
		q, key = &t.ticketed, max(e.free(), e.tickets()[0].begin)
	}
	earliest := q.next()
	q.put(&e.place, key)
	e.announce(at, key)
	if key < earliest {
		t.wake()
	}
}

// expire ends the claim once it has been idle for long enough and the rests that the gate keeps are
// over. It returns when that will be, and then when its crawl's own rest will be.
func (e *entry) expire(at instant) instant {
	t := e.table
	if idle := e.urls == 0 && len(e.turns) == 0; idle && !e.idle {
		e.idle, e.since, *t.idle = true, at, *t.idle+1
	} else if e.idle && !idle {
		e.idle, *t.idle = false, *t.idle-1
	}
	over, ownOver := never, never
	if e.idle {
		kept := t.limits.atGate().within(e.cap).withCrawlDelay(e.crawlDelay)
		over, ownOver = max(e.since+linger, e.ends.latest()+kept.delay, e.ownRetryAt), e.ends.latest()+t.limits.delay
	}
	if gone := over <= at; gone != e.gone || gone && ownOver <= at {
		e.gone, e.exclusive = gone, false
		t.agent.post(e)
	}
	switch {
	case !e.gone:
		return over
	case ownOver <= at:
		return never
	}
	e.shared, e.located, e.address = nil, false, "" // as in a new entry, since the gate will take it for one
	return ownOver
}

// report returns the claim's whole state, for the gate.
func (e *entry) report(at instant) *wire.GateReport {
	e.told = true
	e.toldWant, e.toldEmbeds, e.toldSites = uint16(e.want()), e.wantsEmbeds(), uint16(e.sites())
	if e.gone {
		return e.addNews(&wire.GateReport{Host: e.host, Gone: true})
	}
	open := turnCount{}.plus(e.tickets()...)
	for _, turn := range e.turns {
		open = open.plus(turn.ticket)
	}
	r := &wire.GateReport{
		Host: e.host, Lent: e.exclusive, Want: int32(e.toldWant), WantsEmbeds: e.toldEmbeds, Sites: int32(e.toldSites),
		Open: int32(open.all), OpenPages: int32(open.pages), OpenQuick: int32(open.quick), Requests: e.requests,
		Refused: int64(max(e.refusedUntil-at, 0)), FullRests: e.fullUntil > at,
		Latency: int64(e.latency), CrawlDelay: int64(e.crawlDelay), Hold: int64(max(e.ownRetryAt-at, 0)),
		Address: e.address, AddressCounted: e.located, Overstays: int32(len(e.overstaying(at))),
		Capped: e.cap != unlimited() || e.exclusive && e.notBefore > at, // A new gate must confirm either.
	}
	if e.exclusive {
		r.Lane = e.lane.encode()
	}
	if at < e.overloadedAt+holdOff {
		r.OverloadedAgo = int64(max(at-e.overloadedAt, 1))
	}
	for _, end := range slices.Clone(e.ends).resting(at, e.limits(), 1) {
		r.Ends = append(r.Ends, end.encode(at))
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
	if o.FullRests > 0 {
		e.restInFull(at + time.Duration(o.FullRests))
	}
	old := e.limits()
	e.cap = decodeLimits(o.Cap)
	if o.Hold > 0 {
		e.retryAt = max(e.retryAt, at+time.Duration(o.Hold))
	}
	e.hearNews(o)
	e.hearProvisional(o)
	e.exclusive, e.unscouted = o.Lent, false
	if e.exclusive {
		e.shared, e.notBefore, e.lane = nil, at+time.Duration(o.Wait), decodeLane(o.Lane)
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
		s.limits, s.weight, s.spread = decodeLimits(o.Shared), int(o.Weight), int(o.Connections)
		if len(o.Tickets) > 0 {
			s.longest = time.Duration(o.LongestTurn)
		}
		for _, t := range o.Tickets {
			s.tickets = append(s.tickets, decodeTicket(at, t))
		}
		slices.SortStableFunc(s.tickets, func(a, b ticket) int { return cmp.Compare(a.begin, b.begin) })
		e.toldWant -= min(e.toldWant, uint16(len(o.Tickets)))
	}
	e.settle(at)
}
