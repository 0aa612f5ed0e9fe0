package rules

// A head may name a standby: a worker that has a copy of its log, and so is the best next holder. That is only advice.

import (
	"math"

	"github.com/harborlight/fairshare/internal/wire"
)

// A search for a standby looks at so many workers at most. If that finds a poor one, each later commit tries again.
const standbyDraws = 24

// nameStandby takes the one that is asked for, or keeps the head's, or chooses one at random, in another rack than the holder if it can.
// A passing trouble replaces no standby: whichever worker was spared would get them all, and then all the crawls of a lost holder.
func (s *Workers) nameStandby(t *Tx, head *wire.Head, asked string) {
	holder := s.leases[head.Holder]
	if holder == nil {
		return
	}
	const unfit, sameRack, otherRack = 0, 1, 2
	fitness := func(l *leaseState) int {
		switch {
		case l == nil || l == holder || !l.usable() || l.Lease.Cell != nil:
			return unfit
		case l.Lease.Rack == holder.Lease.Rack:
			return sameRack
		}
		return otherRack
	}
	if fitness(s.leases[asked]) > unfit {
		head.Standby = asked
		return
	}
	best := s.leases[head.Standby]
	for draws := standbyDraws; draws > 0 && fitness(best) < otherRack && len(s.newest) > 0; draws-- {
		if l := s.newest[t.env.Random.IntN(len(s.newest))]; fitness(l) > fitness(best) && s.responsive(t, l) {
			best = l
		}
	}
	if head.Standby = ""; fitness(best) > unfit {
		head.Standby = best.Lease.Id
	}
}

// orStandby returns the head's standby in place of the worker that was chosen without regard
// to it, unless that one is a much better home. A failing store does not speak against the standby: in an
// outage only idle workers look well, and a standby that alone is cut off soon gives the crawl up.
func (s *Workers) orStandby(t *Tx, head *wire.Head, chosen *leaseState) *leaseState {
	standby := s.leases[head.Standby]
	if chosen == nil || standby == nil || standby == chosen || !s.responsive(t, standby) {
		return chosen
	}
	s.notePlaced(t, chosen, isGiant(head), -1)
	if s.hasRoom(t, standby) && (t.env.Loads[head.Standby] == math.MaxFloat64 || s.cost(t, standby, false) <= 2*s.cost(t, chosen, false)+1) {
		chosen = standby
	}
	s.notePlaced(t, chosen, isGiant(head), 1)
	return chosen
}

// standbyAddress is empty if the head has none.
func (s *Workers) standbyAddress(head *wire.Head) string {
	if l := s.leases[head.Standby]; l != nil {
		return l.Lease.Address
	}
	return ""
}
