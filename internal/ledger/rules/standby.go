package rules

// A head may name a standby: a worker that has a copy of its log, and so is the best next holder. That is only advice.

import (
	"math"

	"github.com/harborlight/fairshare/internal/wire"
)

// A search for a standby looks at so many workers. If that finds a poor one, each later commit tries again.
const standbyDraws = 8

// nameStandby keeps the head's standby, or chooses one at random, so that a lost worker's crawls scatter. It takes the one
// that is asked for if that can work, and otherwise prefers one that is well and in another rack than the holder.
func (t *Tx) nameStandby(head *wire.Head, asked string) {
	holder := t.leases[head.Holder]
	if holder == nil {
		return
	}
	const unfit, poor, sameRack, good = 0, 1, 2, 3
	fitness := func(l *leaseState) int {
		switch {
		case l == nil || l == holder || !l.usable() || l.Lease.Cell != nil:
			return unfit
		case !t.responsive(l) || math.IsInf(t.env.Loads[l.Lease.Id], 1):
			return poor
		case l.Lease.Rack == holder.Lease.Rack:
			return sameRack
		}
		return good
	}
	if fitness(t.leases[asked]) > poor {
		head.Standby = asked
		return
	}
	best := t.leases[head.Standby]
	if n := len(t.workers); fitness(best) < good && n > 0 {
		for i, first := 0, t.env.Random.IntN(n); i < min(n, standbyDraws); i++ {
			at := (first + i) % n
			if n > standbyDraws {
				at = t.env.Random.IntN(n)
			}
			if l := t.workers[at]; fitness(l) > fitness(best) {
				best = l
			}
		}
	}
	if head.Standby = ""; fitness(best) > unfit {
		head.Standby = best.Lease.Id
	}
}

// orStandby returns the head's standby in place of the worker that was chosen without regard
// to it, unless that one is a much better home. So it is if only the standby cannot work.
func (t *Tx) orStandby(head *wire.Head, chosen *leaseState) *leaseState {
	standby := t.leases[head.Standby]
	if chosen == nil || standby == nil || standby == chosen || !t.responsive(standby) {
		return chosen
	}
	t.notePlaced(chosen, isGiant(head), -1)
	if t.cost(standby, false) <= 2*t.cost(chosen, false)+1 {
		chosen = standby
	}
	t.notePlaced(chosen, isGiant(head), 1)
	return chosen
}

// standbyAddress is empty if the head has none.
func (s *State) standbyAddress(head *wire.Head) string {
	if l := s.leases[head.Standby]; l != nil {
		return l.Lease.Address
	}
	return ""
}
