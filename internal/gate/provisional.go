package gate

// A gate lists a host in the inventory before it gives the host out, which takes a round of raft. A crawl that is starting need
// not wait for that. It gets a provisional grant at once, and the host is listed behind it. Three rules keep the site safe:
//
//  1. A provisional grant lapses, and its requests are cut, unless the same gate confirms it within lapseWithin.
//  2. A gate gives such a grant only within provisionalWithin of a barrier, which proves that it was still the leader.
//  3. The next gate assumes a request until both times have passed since that barrier, and a rest after the request.
//
// The third rule holds up only hosts that the inventory does not mention, since no others are granted provisionally.
// It ends when every lease has been heard.
//
// A worker that is short of CPU would find such a grant lapsed, and have to call again. So its requests
// are patient: the reply waits for the inventory, which takes far less time than another call.

import (
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// lapseWithin is how long after an agent's call the requests of a grant that was not confirmed are over.
	lapseWithin = 500 * time.Millisecond
	// LapseAfter is when the agent cuts them. Tick must be called this long after a request whose reply had a provisional grant.
	LapseAfter = lapseWithin - 50*time.Millisecond
	// provisionalWithin is how long after a barrier began a gate may give provisional grants.
	provisionalWithin = 250 * time.Millisecond
)

// Barriers are writes that only the leader can make. The zero time stands for none.
type Barriers struct {
	// Own is when this leader began its latest one that succeeded.
	Own time.Time
	// Earlier is a time by which all those of earlier leaders had begun. It must be set before the gate's first request.
	Earlier time.Time
}

// provisionalGrants gives a gate's own provisional grants, and allows for those of earlier gates.
// A digest is mentioned if the ledger lists it for any taker, or may do so by now.
// No grant is provisional for the sake of a host or an address that is mentioned.
type provisionalGrants struct {
	gate *Gate

	mentioned map[uint32]struct{}
	fresh     map[uint32]struct{} // all that stays mentioned once the write that is under way has landed, or nil

	waiting []*host // those that an unheard lease holds up by the third rule
	waits   map[*host]bool
}

// noteWrite is told of each write of the inventory before it is made.
func (p *provisionalGrants) noteWrite(change InventoryChange) {
	if change.Fresh {
		p.fresh = make(map[uint32]struct{}, len(change.Hosts))
	}
	for _, l := range change.Hosts {
		if p.mentioned[uint32(l)] = struct{}{}; change.Fresh {
			p.fresh[uint32(l)] = struct{}{}
		}
	}
}

func (p *provisionalGrants) noteSaved() {
	if p.fresh != nil {
		p.mentioned, p.fresh = p.fresh, nil
	}
}

// give settles those of some unlisted hosts that may be granted provisionally. Their orders must be sent at once, before putBack.
func (p *provisionalGrants) give(unlisted []*host) (given []*host) {
	g := p.gate
	leads := !g.Barriers.Own.IsZero() && g.now <= g.clock.instant(g.Barriers.Own)+provisionalWithin
	for _, h := range unlisted {
		if !holdReplies(h) && leads && p.mayGive(h) {
			g.settle(h)
			h.touched, h.provisional, given = false, true, append(given, h)
		}
	}
	return given
}

// holdReplies puts off those to patient requests whose starting crawls wait for the host, and reports whether there are any.
func holdReplies(h *host) (held bool) {
	for _, c := range h.waiting() {
		if s := c.table.session; s != nil && s.patient && c.table.starting {
			s.held, held = true, true
		}
	}
	return held
}

// putBack has the hosts wait for the inventory again. Their next orders confirm the grants.
func (p *provisionalGrants) putBack(given []*host) {
	for _, h := range given {
		h.touched, h.provisional, h.reorder = true, false, true
	}
}

// mayGive reports whether a crawl that is starting is alone at a host and its address, so that settling the host gives no ticket.
// Its rests must be short, since the next gate assumes no longer ones.
func (p *provisionalGrants) mayGive(h *host) bool {
	g, waiting := p.gate, h.waiting()
	if h.claims != 1 || len(waiting) != 1 || len(h.busy) > 0 || h.rotation != nil || h.wishes != nil || h.width != nil || g.contended(h) {
		return false
	}
	covered := func(digest uint32, listed taker) bool {
		_, mentioned := p.mentioned[digest]
		return !mentioned || listed.includes(h.claimant)
	}
	c := waiting[0]
	return c.table.starting && len(c.table.claims) <= smallTable && max(c.limits.delay, g.cap(h).delay) <= maxDoubtedRest && covered(h.digest, h.listed) &&
		(h.location == nil || h.address.present == 1 && h.address.width == nil && !g.crowded(h.address) && covered(h.address.digest, h.address.listed))
}

// lapsedAt is when the requests are over that earlier gates may have allowed provisionally, and that this gate knows nothing of.
func (p *provisionalGrants) lapsedAt() instant {
	g := p.gate
	if g.Barriers.Earlier.IsZero() {
		return 0
	}
	lapsed := g.clock.instant(g.Barriers.Earlier) + provisionalWithin + lapseWithin
	if g.unheard[anybody] == 0 {
		return min(lapsed, g.lastLoss)
	}
	return lapsed
}

// restedAt is when the rests after those requests are over too. Until then the gate
// writes no inventory, since the gate after it would trust the hosts that were mentioned.
func (p *provisionalGrants) restedAt() instant { return p.lapsedAt() + maxDoubtedRest }

// earliest is when the third rule allows a host to be used by a crawl with the given delay.
func (p *provisionalGrants) earliest(h *host, delay time.Duration) instant {
	g, v := p.gate, &p.gate.inventory
	begin := p.lapsedAt() + min(delay, maxDoubtedRest)
	if begin <= g.now || v.inherits(h.digest) && (h.location == nil || v.inherits(h.address.digest)) {
		return 0
	}
	if g.unheard[anybody] > 0 && !p.waits[h] {
		p.waits[h], p.waiting = true, append(p.waiting, h)
	}
	return begin
}

// allHeard shortens the waits that the third rule has set.
func (p *provisionalGrants) allHeard() {
	for _, h := range p.waiting {
		if p.gate.hosts[h.name] == h {
			h.reorder = true
			p.gate.touch(h)
		}
	}
	p.waiting, p.waits = nil, nil
}

// hearProvisional applies the first rule to an order. Any further order of the same gate confirms a provisional grant.
func (e *entry) hearProvisional(o *wire.GateOrder) {
	if e.lapsesAt = 0; o.Provisional {
		e.lapsesAt = e.table.agent.sentAt + LapseAfter
	}
}

// expireProvisional ends a provisional grant whose time is up. It returns when to look again.
func (e *entry) expireProvisional(at instant) instant {
	if e.lapsesAt > at {
		return e.lapsesAt
	}
	if e.lapsesAt != 0 {
		e.lapsesAt, e.exclusive = 0, false
		for _, turn := range e.turns {
			e.cutTurn(turn)
		}
		e.table.agent.post(e)
	}
	return never
}
