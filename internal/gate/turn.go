package gate

import (
	"math"
	"slices"
	"time"
)

const (
	// exclusiveTurn is the length that a turn aims for at a host that is granted exclusively.
	exclusiveTurn = 3 * time.Second
	// A turn on a ticket aims for at most maxSharedTurn, and for no more than its crawl's part
	// of maxRound, since the edge of a five-minute window can cost a crawl a whole turn.
	maxSharedTurn = time.Second
	maxRound      = 10 * time.Second
	// A turn aims to be handoversPerTurn times as long as passing the host on takes.
	handoversPerTurn = 20
	// maxRequests bounds the requests of any turn.
	maxRequests = 32

	// ticketPatience is how long a ticket that is due waits for a call of Next.
	ticketPatience = 100 * time.Millisecond
	// turnPatience is how long a turn on a ticket may take to reach the worker that makes its requests.
	turnPatience = 500 * time.Millisecond
	// A crawl whose turn got no slot stays away for awayFactor times as long as it kept the host idle,
	// and twice as long for each further such turn in a row, up to maxAwayFactor.
	awayFactor, maxAwayFactor = 4, 16
)

// A Turn is the use of one connection to a host. It must be ended with
// [Table.End], whether or not it made a request.
type Turn struct {
	Host       string
	Delay      time.Duration // from the end of one of its pages to the next
	EmbedDelay time.Duration // with Delay, gives the [Rest] between its requests
	EmbedsOnly bool          // it must request no page
	Requests   int           // the most that it should make
	// Locate says that the host's address must be looked up first. Unless that is exempt from
	// bounds, the turn must make no request, and pass the address to [Table.Located].
	Locate bool
	// Scout says that the gate has not given this turn. So it is only for Locate, and must make no request even if the host is exempt.
	Scout bool
	// Provisional says that the turn may have to be cut at very short notice, so it must not be lent to another worker.
	Provisional bool
	// Cut, once [Table.Recalled] has returned the turn, says that its open request must be cut short too.
	Cut bool

	entry         *entry
	ticket        ticket        // made up, on an exclusive grant
	took          time.Duration // see Turn.Took
	hadPage       bool
	answered      time.Time     // see Turn.Answered
	rest          time.Duration // that it was expected to take between its requests
	urls          int           // Requests, which the caller may change
	begin         instant       // when Next returned it
	overdue       instant       // when a turn on a ticket is recalled; never on an exclusive grant
	safeUntil     instant       // see overstay.go
	recalled, cut bool
}

// Took says, before the turn is ended, how long the server took for its last request, and whether it had a page.
// Without that it is followed by the full rest.
func (t *Turn) Took(server time.Duration, hadPage bool) { t.took, t.hadPage = max(server, 0), hadPage }

// Answered says that one of the turn's requests has just ended, so the next has not hung for longer than since.
// It must not be called during [Table.Demand].
func (t *Turn) Answered(now time.Time) { t.answered = now }

// ticketing is what an entry needs only at a host that is given out by tickets.
type ticketing struct {
	limits   limits        // of all crawls together
	weight   int           // likewise
	spread   int           // the connections that it may use for embeds on account of its sites
	tickets  []ticket      // the unused ones, in order
	held     bool          // the latest was not for a quick connection
	used     time.Duration // the host's time that its turns have taken so far, rests included
	slotWait time.Duration // by how much its turns have lately outlasted their requests and rests
	longest  time.Duration // unless zero, the most that a turn should aim for
	remindAt instant       // see reportOverstays

	// An entry that wastes a ticket asks for no more until a call of Next, no sooner than
	// awayUntil, shows that the crawl could use one.
	away       bool
	awayUntil  instant
	awayFactor time.Duration // the latest; zero after a turn that made a request
}

func (e *entry) tickets() []ticket {
	if e.shared == nil {
		return nil
	}
	return e.shared.tickets
}

func (e *entry) away() bool { return e.shared != nil && e.shared.away }

// begin starts a turn for an entry at the head of its queue. It returns nil if the entry has
// been away, and must ask for a ticket first.
func (e *entry) begin(at instant) *Turn {
	defer e.settle(at)
	if !e.exclusive && len(e.tickets()) == 0 && !e.scouts() {
		e.shared.away = false
		return nil
	}
	l := e.limits()
	turn := &Turn{
		Host: e.host, Delay: l.delay, EmbedDelay: l.embedDelay, EmbedsOnly: e.embedsOnly(), Locate: !e.located, Scout: e.scouts(), Provisional: e.lapsesAt != 0,
		entry: e, took: unknown, hadPage: true, rest: e.nextRest(l), begin: at, overdue: never, safeUntil: at + shortestStay,
	}
	length := exclusiveTurn
	if s := e.shared; turn.Scout {
		length = 0
	} else if !e.exclusive {
		length, turn.ticket, s.tickets = e.sharedTurn(turn.rest), s.tickets[0], s.tickets[1:]
		if s.held = turn.ticket.held > 0; s.held && turn.rest < turn.ticket.held { // Its next request needs another connection.
			length = 0
		}
		turn.overdue = at + turnPatience + max(length-quantum, 0)
	} else {
		turn.ticket.held = e.lane.held
	}
	turn.EmbedDelay = max(turn.EmbedDelay, min(turn.ticket.held, turn.Delay))
	turn.ticket.pages = !e.wantsEmbeds()
	turn.urls = e.fill(length, turn.rest)
	if e.pace.slows() {
		turn.urls, e.pace.next = 1, at+e.interval()
	}
	turn.Requests = turn.urls
	e.urls, e.embeds = e.urls-turn.urls, max(e.embeds-turn.urls, 0)
	e.requests = min(e.requests+int32(turn.urls), math.MaxInt32/2)
	e.since = at
	e.turns = append(e.turns, turn)
	e.table.active[e] = struct{}{}
	return turn
}

// sharedTurn is the length that a turn on a ticket aims for. The host idles while the crawl
// waits for a slot and while the messages travel, so those must be a small part of the turn.
// The messages take two round trips: this agent's report, and the next one's call for its ticket.
func (e *entry) sharedTurn(rest time.Duration) time.Duration {
	s := e.shared
	if rest > e.nextRest(s.limits) || s.limits.quick() && !e.wantsEmbeds() {
		return 0 // Resting within the turn would idle a host that others could use sooner.
	}
	length := min(handoversPerTurn*(s.slotWait+2*e.table.agent.roundTrip), maxSharedTurn)
	// A crawl that has hardly begun may take all its URLs at once. If a queue shortened its
	// turns too, the host would lose most time just when it has least.
	finishes := s.used < maxSharedTurn && time.Duration(e.nextURLs())*(e.estimate()+rest) <= length
	if !finishes {
		length = min(length, maxRound*time.Duration(e.table.weight)/time.Duration(max(s.weight, 1)))
	}
	if s.longest > 0 {
		length = min(length, s.longest)
	}
	if rest < notice { // The messages between turns have no rest to hide in.
		length = max(length, quantum)
	}
	return length
}

// nextRest is the likely rest between the requests of the entry's next turn.
func (e *entry) nextRest(l limits) time.Duration {
	if e.wantsEmbeds() {
		return l.rest(e.took)
	}
	return l.delay
}

// fill returns how many requests fill a turn of the given length, while leaving URLs for the host's
// other connections.
func (e *entry) fill(length, rest time.Duration) int {
	if e.latency == 0 {
		return 1
	}
	spare := e.connections() - len(e.turns)
	if !e.exclusive && rest < notice { // The host idles after the turn, so it must not fall short.
		length += e.latency + rest - 1
	}
	return max(1, min(int(length/(e.latency+rest)), (e.nextURLs()+spare-1)/spare, maxRequests))
}

// end closes a turn whose last request ended then, or zero if it made none.
func (e *entry) end(at instant, turn *Turn, ended instant) {
	turn.entry = nil
	e.turns = without(e.turns, turn)
	if len(e.turns) == 0 {
		e.turns = nil
		delete(e.table.active, e)
	}
	if ended == 0 {
		e.requests -= int32(turn.urls)
	}
	l := e.limits()
	last := end{ended, turn.took, turn.hadPage || !l.quick(), turn.ticket.held, false}
	if ended != 0 {
		e.ends, e.table.lastEnd = e.ends.with(last).resting(at, l, l.connections), max(e.table.lastEnd, ended)
		if turn.took != unknown {
			e.took = blend(e.took, turn.took, 2)
		}
	} else if e.pace != nil && len(e.turns) == 0 {
		// A turn without a request must cost no gap. The gate would forget the address that it has looked up during a long one.
		e.pace.next = min(e.pace.next, at)
	}
	if e.shared != nil && turn.overdue != never {
		e.charge(at, turn, last)
	}
	if e.unscouted = false; !e.exclusive && e.told {
		e.table.agent.postTurn(e)
	}
	e.settle(at)
}

// charge accounts for the host's time that a turn on a ticket took.
func (e *entry) charge(at instant, turn *Turn, last end) {
	s := e.shared
	if last.at != 0 {
		usual := time.Duration(turn.urls)*(e.estimate()+turn.rest) - turn.rest
		s.slotWait = blend(s.slotWait, max(last.at-turn.begin-usual, time.Microsecond), 4)
		rest := s.limits.delay
		if !last.page {
			rest = max(s.limits.rest(last.took), last.held)
		}
		s.used += max(last.at-turn.begin, time.Microsecond) + rest
		s.awayFactor = 0
		return
	}
	wasted := max(at-turn.begin, 0)
	s.used += wasted
	if at >= turn.overdue {
		s.awayFactor = min(max(2*s.awayFactor, awayFactor), maxAwayFactor)
		s.away, s.awayUntil = true, at+s.awayFactor*wasted
	}
}

// expireTickets gives back the tickets that the table cannot use or has not used in time.
// It returns when to look again.
func (e *entry) expireTickets(at instant) instant {
	if len(e.tickets()) == 0 {
		return never
	}
	s := e.shared
	keep := min(len(s.tickets), e.urls)
	if !e.wantsEmbeds() && slices.ContainsFunc(s.tickets, func(t ticket) bool { return !t.pages }) {
		keep = 0
	}
	if s.tickets[0].begin+ticketPatience <= at {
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
	return s.tickets[0].begin + ticketPatience
}

// expireTurns recalls the turns that keep a shared host for too long. It returns when to look again.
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

// letEmbedsIn ends the turns that would keep all connections idle until their next pages.
func (e *entry) letEmbedsIn() {
	if l := e.limits(); l.quick() && len(e.turns) >= l.connections {
		for _, turn := range e.turns {
			if !turn.EmbedsOnly && turn.urls > 1 {
				e.recall(turn)
			}
		}
	}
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
