package rules

import (
	"math"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// A partition with giantURLs pending weighs as much as giantWeight small ones.
	giantURLs   = 100_000
	giantWeight = 16
	// Taking the better of two random workers evens the load. Taking the best of all would send
	// every coordinator to the same one. Giants are rare, and worth a longer search.
	smallChoices = 2
	giantChoices = 32
	// ailingCost puts a worker that cannot work behind all that can.
	ailingCost = 1e6
	// joinTime is within how long of each other workers that are started together have joined.
	joinTime = 10 * time.Second
)

// placed is what one decision has added to a worker.
type placed struct{ partitions, giants int }

func pendingURLs(head *wire.Head) int64 {
	if head.GetDivided() { // A root has no frontier.
		return 0
	}
	p := head.GetPosition()
	return p.GetDiscovered() - p.GetSaved() - p.GetFailed()
}

func isGiant(head *wire.Head) bool { return pendingURLs(head) >= giantURLs || head.GetBuckets() != nil }

func (s *Workers) responsive(t *Tx, l *leaseState) bool {
	return l.usable() && t.env.Now.Sub(l.heard) < timing.SilentAfter
}

func (l *leaseState) isNew() bool { return l.heard.Sub(l.joined) < joinTime }

// placeOrphan gives a worker that has just joined no more than it adds to max_running. Others are probably about to join,
// and a crawl that waits for them loses less than it does on a swamped worker, from which it is slow to move.
func (s *Workers) placeOrphan(t *Tx, head *wire.Head) *leaseState {
	hasRoom := func(l *leaseState) bool { return !l.isNew() || s.heldBy(t, l) < roomOf(l.Lease) }
	return s.orStandby(t, head, s.placeAmong(t, head, hasRoom))
}

// placeAnywhere settles for a silent worker if all are. It returns nil if there
// is no usable worker with room.
func (s *Workers) placeAnywhere(t *Tx, head *wire.Head) *leaseState {
	return s.placeAmong(t, head, func(*leaseState) bool { return true })
}

func (s *Workers) placeAmong(t *Tx, head *wire.Head, eligible func(*leaseState) bool) *leaseState {
	if lease := s.place(t, head, func(l *leaseState) bool { return s.responsive(t, l) && eligible(l) }); lease != nil {
		return lease
	}
	return s.place(t, head, func(l *leaseState) bool { return l.usable() && eligible(l) })
}

// place chooses a partition's holder among the eligible workers, or nil.
//
// The decision does not depend on the chosen lease: should that have just ended,
// the partition is an orphan like the others that it held.
func (s *Workers) place(t *Tx, head *wire.Head, eligible func(*leaseState) bool) *leaseState {
	// Crawls with long delays get no host on a worker that the backup lacks, and it may be away for long.
	if !s.backup.Has(s.backup.lastChange) && t.env.Now.Sub(s.backup.since) > timing.SilentAfter {
		if lease := s.choose(t, head, func(l *leaseState) bool { return s.backup.Has(l.begun) && eligible(l) }); lease != nil {
			return lease
		}
	}
	return s.choose(t, head, eligible)
}

func (s *Workers) choose(t *Tx, head *wire.Head, eligible func(*leaseState) bool) *leaseState {
	giant, choices := isGiant(head), smallChoices
	if giant {
		choices = giantChoices
	}
	var best *leaseState
	var bestCost float64
	consider := func(l *leaseState) {
		if l == best || !eligible(l) || !s.hasRoom(t, l) {
			return
		}
		choices--
		if cost := s.cost(t, l, giant); best == nil || cost < bestCost {
			best, bestCost = l, cost
		}
	}
	for draws := 2 * choices; draws > 0 && choices > 0 && len(s.newest) > choices; draws-- {
		consider(s.newest[t.env.Random.IntN(len(s.newest))])
	}
	if choices > 0 { // few are eligible, so look at all
		for _, l := range s.newest {
			consider(l)
		}
	}
	if best != nil {
		s.notePlaced(t, best, giant, 1)
	}
	return best
}

// hasRoom reports whether a worker may take another partition. To stand in for lost workers it takes more than it adds to
// max_running, but not whatever comes: the first to join after a restart would get every crawl, and die or starve them.
func (s *Workers) hasRoom(t *Tx, l *leaseState) bool { return s.heldBy(t, l) < s.mostHeldBy(l.Lease) }

func (s *Workers) heldBy(t *Tx, l *leaseState) int {
	held := t.placed[l].partitions
	if h := s.holdings[l.Lease.Id]; h != nil {
		held += len(h.crawls)
	}
	return held
}

// mostHeldBy is how many partitions a worker's memory and slots allow.
func (s *Workers) mostHeldBy(l *wire.Lease) int {
	most := math.MaxInt32
	if l.MaxCrawls > 0 {
		most = int(l.MaxCrawls) * 3 / 2
	}
	if s.config.MaxRunning == 0 { // An operator may want more crawls to a slot.
		most = min(most, 2*int(l.Slots)*crawlsPerSlot)
	}
	return most
}

func (s *Workers) notePlaced(t *Tx, l *leaseState, giant bool, n int) {
	if t.placed == nil {
		t.placed = map[*leaseState]placed{}
	}
	p := t.placed[l]
	p.partitions += n
	if giant {
		p.giants += n
	}
	t.placed[l] = p
}

// cost is a worker's partitions for each slot that it has the memory for, multiplied by up to four as the worker nears
// its limits. For a giant, the number of other giants on the worker comes first.
func (s *Workers) cost(t *Tx, l *leaseState, giant bool) float64 {
	p := t.placed[l]
	if h := s.holdings[l.Lease.Id]; h != nil {
		p.partitions += len(h.crawls)
		p.giants += h.giants
	}
	load := min(1, t.env.Loads[l.Lease.Id])
	cost := float64(1+p.partitions+p.giants*giantWeight) * crawlsPerSlot / float64(roomOf(l.Lease)) * (1 + 3*load*load)
	if t.env.Loads[l.Lease.Id] >= math.MaxFloat64 {
		return ailingCost + cost
	}
	if giant {
		return float64(p.giants) + cost/(1+cost)
	}
	return cost
}
