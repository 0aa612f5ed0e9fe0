package ledger

import (
	"math/rand/v2"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// silence is two missed renewals: the worker has probably died, although its
	// lease must stand for longer.
	silence = time.Second
	// A partition with giantURLs pending weighs as much as giantWeight small ones.
	giantURLs   = 100_000
	giantWeight = 16
	// Comparing two random workers evens the load without herding coordinators
	// whose figures are equally stale. Giants are rare, and worth a longer search.
	smallChoices = 2
	giantChoices = 32
)

// placed is what one decision has added to a worker.
type placed struct{ partitions, giants int }

// SetLoads gives the leader's latest figures for placing partitions: by lease,
// from 0 for an idle worker to 1 for one that is full. It keeps the map.
func (l *Ledger) SetLoads(loads map[string]float64) { l.loads.Store(&loads) }

func pendingURLs(head *wire.Head) int64 {
	p := head.GetPosition()
	return p.GetDiscovered() - p.GetSaved() - p.GetFailed()
}

func isGiant(head *wire.Head) bool { return pendingURLs(head) >= giantURLs }

func (t *tx) lively(l *leaseState) bool { return l.usable() && t.now.Sub(l.heard) < silence }

// placeAnywhere settles for a silent worker if all are. It returns nil if there
// is no usable worker at all.
func (t *tx) placeAnywhere(head *wire.Head) *leaseState {
	if lease := t.place(head, t.lively); lease != nil {
		return lease
	}
	return t.place(head, (*leaseState).usable)
}

// place chooses a partition's holder among the eligible workers, or nil.
//
// The decision does not depend on the chosen lease: should that have just ended,
// the partition is a stray like the others that it held.
func (t *tx) place(head *wire.Head, eligible func(*leaseState) bool) *leaseState {
	giant, choices := isGiant(head), smallChoices
	if giant {
		choices = giantChoices
	}
	var best *leaseState
	var bestCost float64
	consider := func(l *leaseState) {
		if l == best || !eligible(l) {
			return
		}
		choices--
		if cost := t.cost(l, giant); best == nil || cost < bestCost {
			best, bestCost = l, cost
		}
	}
	for draws := 2 * choices; draws > 0 && choices > 0 && len(t.roster) > choices; draws-- {
		consider(t.roster[rand.N(len(t.roster))])
	}
	if choices > 0 { // few are eligible, so look at all
		for _, l := range t.roster {
			consider(l)
		}
	}
	if best != nil {
		t.notePlaced(best, giant)
	}
	return best
}

func (t *tx) notePlaced(l *leaseState, giant bool) {
	if t.placed == nil {
		t.placed = map[*leaseState]placed{}
	}
	p := t.placed[l]
	p.partitions++
	if giant {
		p.giants++
	}
	t.placed[l] = p
}

// cost is a worker's partitions for each slot, which counts for up to four times
// as much as the worker nears its limits. For a giant, other giants decide first.
func (t *tx) cost(l *leaseState, giant bool) float64 {
	p := t.placed[l]
	if h := t.holdings[l.Lease.Id]; h != nil {
		p.partitions += len(h.crawls)
		p.giants += h.giants
	}
	load := min(1, (*t.ledger.loads.Load())[l.Lease.Id])
	cost := float64(1+p.partitions+p.giants*giantWeight) / float64(l.Lease.Slots) * (1 + 3*load*load)
	if giant {
		return float64(p.giants) + cost/(1+cost)
	}
	return cost
}
