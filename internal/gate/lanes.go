package gate

// A crowded address need not be a full one. Say that 14 crawls have a host each on a server that bears 16 connections.
// Each then gets a standing grant of one connection, and its table applies the address's rests without asking.
// This file has both halves of that.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A lane bounds an exclusive grant to some of an address's connections. The zero lane is a plain grant, which has no such bound.
//
// A lane is either for pages or quick. A table hands back one that does not suit its next turn, or that it has no more use for.
// The gate never changes a lane. It recalls the grant, and gives another.
type lane struct {
	connections int
	held        time.Duration // see ticket.held
	quick       bool          // it is the address's quick connection, and only for embeds
}

type laneKind int

const (
	plainGrant laneKind = iota
	pageLane
	quickLane
	laneKinds
)

// newLane returns the lane that suits a crawl with those limits.
func newLane(l limits, quick bool) lane {
	if quick {
		return lane{connections: l.connections, quick: true}
	}
	return lane{connections: l.connections, held: min(l.delay, maxAddressRest)}
}

func (l lane) kind() laneKind {
	switch {
	case l.connections == 0:
		return plainGrant
	case l.quick:
		return quickLane
	}
	return pageLane
}

func (l lane) encode() *wire.GateLane {
	if l.kind() == plainGrant {
		return nil
	}
	return &wire.GateLane{Connections: int32(l.connections), Held: int64(l.held), Quick: l.quick}
}

func decodeLane(l *wire.GateLane) lane {
	return lane{int(l.GetConnections()), time.Duration(l.GetHeld()), l.GetQuick()}
}

// free returns when the lane has a connection for one more request beside those that are open.
func (l lane) free(own limits, e ends, open int) instant {
	if l.kind() == plainGrant {
		return 0
	}
	overs := make([]instant, 0, 8)
	for _, x := range e {
		if !l.quick || x.held == 0 { // The gate counts the other connections beside the quick one.
			overs = append(overs, x.at+max(own.rest(x.took), x.held))
		}
	}
	return nthLatest(overs, l.connections-open)
}

// delays reports whether the lane would hold up a request that its crawl's own rests allow. A ticket can name another connection for that.
// For example, robots.txt holds a lane for a second, though the first page may follow it after a short rest.
func (l lane) delays(now instant, own limits, e ends, open int) bool {
	return !l.quick && l.free(own, e, open) > max(now, e.free(own, open), e.freeForPage(own, open))
}

// lanes are the exclusive grants at one address.
//
// A lane's connections count as occupied for as long as its table may believe that it has them, so lanes and tickets
// together keep the address's bound. Nobody waits for a lane's sake: once a host has to wait, all lanes
// are recalled, and tickets divide the address fairly. So is the quick lane once a second host has embeds.
type lanes struct {
	holders   [laneKinds][]*host
	allowedAt [laneKinds]instant // from when each kind may be given and kept
}

// count files a host under the kind of its grant, if it has one.
func (s *lanes) count(h *host) {
	kind := laneKinds
	if i := slices.IndexFunc(h.busy, func(c *claim) bool { return c.granted }); i >= 0 {
		kind = h.busy[i].lane.kind()
	}
	if old := h.grantKind; old != kind {
		if old != laneKinds {
			s.holders[old] = without(s.holders[old], h)
		}
		if h.grantKind = kind; kind != laneKinds {
			s.holders[kind] = append(s.holders[kind], h)
		}
	}
}

// review closes the lanes of a crowded address if it is contended, and returns the hosts whose grants must end.
// waits says that a host has to wait for a connection.
func (s *lanes) review(now instant, a *address, bound int, waits bool) (ended []*host) {
	calm := now + calmBeforeGrant
	if waits || a.occupied > bound && a.asked > bound || len(a.stayers) > 0 || now < a.narrowedUntil {
		s.allowedAt[pageLane], s.allowedAt[quickLane] = calm, calm
	} else if a.quick.wanted > 1 || a.quick.open > 1 {
		s.allowedAt[quickLane] = calm
	}
	for kind, holders := range s.holders {
		if laneKind(kind) == plainGrant || now < s.allowedAt[kind] {
			ended = append(ended, holders...)
		}
	}
	return ended
}

// keeps reports whether a claim with those limits may keep its grant.
func (s *lanes) keeps(now instant, c *claim, l limits, crowded bool) bool {
	kind := c.lane.kind()
	if kind == plainGrant {
		return !crowded
	}
	return c.lane == newLane(l, c.lane.quick) && (!crowded || now >= s.allowedAt[kind])
}

// offer returns a lane for a host's only user, which has those limits, if the crowded address has one to spare.
func (s *lanes) offer(now instant, c *claim, l limits, bound int) (offered lane, ok bool) {
	h, a := c.host, c.host.address
	offered = newLane(l, c.wantsEmbeds)
	more := max(offered.connections-h.occupied, 0)
	if offered.quick {
		if more = 1; l.connections > 1 || a.quick.wanted > 1 || a.quick.open > 0 || a.quick.until > max(now+notice, h.quick.until) {
			return lane{}, false
		}
	}
	if offered.delays(now, l, c.ends, c.open.all) {
		return lane{}, false
	}
	// The table would not say when an open turn leaves the quick connection.
	if now < s.allowedAt[offered.kind()] || h.quick.open > 0 || a.asked > bound || a.occupied+more > bound {
		return lane{}, false
	}
	if i, found := a.findTeam(c.tenant()); found {
		if a.teams[i].isAtMost(now) {
			return lane{}, false
		}
		more += a.teams[i].occupied
	}
	isAlone := a.present == 1 && h.tenant.tenant == c.tenant()
	return offered, isAlone || more <= largestPart(bound)
}

// laneBegins is when the rests are over that hold the connections of a claim's lane, and that its table does not know of.
func (c *claim) laneBegins() (begin instant) {
	switch c.lane.kind() {
	case quickLane:
		return c.host.address.quick.until
	case pageLane:
		for _, r := range c.host.rests {
			if r.by != c.arrival {
				begin = max(begin, r.overAtAddress())
			}
		}
	}
	return begin
}

// reviewLane hands back a lane that the entry cannot use. It returns when to look again.
func (e *entry) reviewLane(at instant) instant {
	if !e.exclusive || e.lane.kind() == plainGrant {
		return never
	}
	switch idle := len(e.turns) == 0; {
	case e.lane.quick && (e.wantsEmbeds() || !idle):
		return never
	case e.urls > 0 && e.lane.delays(at, e.limits(), e.ends, len(e.turns)):
	case !e.lane.quick && !e.wantsEmbeds():
		if !idle || e.urls > 0 {
			return never
		}
		// A page that is being parsed may have links, and its connection rests anyway.
		if over := e.ends.latest() + max(e.lane.held, quantum); over > at {
			return over
		}
	}
	for _, turn := range e.turns {
		if turn.urls > 1 {
			e.recall(turn)
		}
	}
	e.exclusive, e.shared = false, &ticketing{}
	e.table.agent.postTurn(e)
	return never
}

// samples are an agent's entries that have had an answer on a lane. An address's width goes by how fast those come.
// They are all reported together, once in growEvery.
type samples struct {
	entries []*entry
	dueAt   instant
	asked   bool // the agent has asked for the call that will carry them
}

func (s *samples) add(at instant, e *entry) {
	if len(s.entries) == 0 {
		s.dueAt = at + growEvery
	}
	if !e.sampled {
		e.sampled, s.entries = true, append(s.entries, e)
	}
}

// callAt is when the agent should ask for a call on their account.
func (s *samples) callAt() instant {
	if len(s.entries) == 0 || s.asked {
		return never
	}
	return s.dueAt
}

// take moves the samples into their tables' sections of a request, if they are due.
func (s *samples) take(at instant, section func(*Table) *wire.GateTable) {
	if at < s.dueAt {
		return
	}
	for _, e := range s.entries {
		if e.sampled = false; e.firstByte > 0 { // Otherwise a report has carried it.
			t := section(e.table)
			sample := &wire.GateSample{Host: e.host, FirstByte: int64(e.firstByte), FirstByteOf: wire.Answer(e.firstByteOf)}
			t.Samples, e.firstByte = append(t.Samples, sample), 0
		}
	}
	*s = samples{}
}
