package share

import (
	"slices"
	"time"
)

// A move pauses a crawl for a commit and a resume, so it has to be worth it.
const (
	// settleTime is how long a crawl stays with a holder. Most small crawls have
	// finished by then, and none can be passed round and round.
	settleTime = 30 * time.Second

	// crowdedTime is how long small crawls must have had to borrow.
	crowdedTime = 5 * time.Second

	// moveInterval is the least time between two moves from or to one worker.
	moveInterval = 2 * time.Second

	// moveTime is how long an order to move stands.
	moveTime = 10 * time.Second

	// maxMovesPerPlan bounds the load on the ledger and the store.
	maxMovesPerPlan = 16

	// giantCPU is the part of its holder's CPU that makes a crawl a hot giant.
	giantCPU = 0.4
)

// A move is a standing order to hand a partition over.
type move struct {
	account   *account
	successor *worker
	ordered   time.Time
}

func (w *worker) isMoving(a *account, to *worker) bool {
	return slices.ContainsFunc(w.moves, func(m move) bool { return m.account == a && m.successor == to })
}

// planMoves relieves workers of small crawls that would be better off elsewhere.
func (p *Planner) planMoves(now time.Time) {
	type home struct {
		*worker
		load float64
	}
	var homes []home
	for _, w := range p.workers {
		w.moves = slices.DeleteFunc(w.moves, func(m move) bool {
			return m.account.gone || m.account.holder != w || now.Sub(m.ordered) > moveTime
		})
		if !slices.ContainsFunc(w.held, (*account).displaced) {
			w.crowdedSince = now
		}
		if w.mayBorrow() && len(w.moves) == 0 && now.Sub(w.lastMove) >= moveInterval && now.Sub(w.heard) < silenceTime {
			homes = append(homes, home{w, w.load()})
		}
	}
	slices.SortStableFunc(homes, descending(func(h home) float64 { return h.load }))
	mean := float64(len(p.accounts)) / float64(max(len(p.workers), 1))
	ordered := 0
	for first, last := 0, len(homes)-1; first < last && ordered < maxMovesPerPlan; first++ {
		from, to := homes[first], homes[last]
		if !from.crowded(now) && !from.hasHotGiant() && !uneven(len(from.held), len(to.held), mean) {
			continue
		}
		// The successor must still be the better home afterwards, or the crawl
		// would have reason to come back.
		a := from.mover(now)
		if a == nil || to.hasHotGiant() || to.load+a.share/to.slots() >= min(from.load, 1) {
			continue
		}
		from.moves = append(from.moves, move{a, to.worker, now})
		from.lastMove, to.lastMove = now, now
		last--
		ordered++
	}
}

// uneven reports whether two workers' numbers of partitions are far enough from
// the mean that chance alone is an unlikely cause.
func uneven(from, to int, mean float64) bool {
	return float64(from) > mean+1 && float64(to) < mean/2 && from-to > 4
}

// displaced reports whether a small crawl has to borrow.
func (a *account) displaced() bool {
	return a.share <= a.holder.smallShare() && a.home.booked < 0.9*a.target
}

func (w *worker) crowded(now time.Time) bool { return now.Sub(w.crowdedSince) >= crowdedTime }

func (w *worker) hasHotGiant() bool {
	return w.usage.GetCpuLoad() > coolCPU &&
		slices.ContainsFunc(w.held, func(a *account) bool { return a.demand.CpuLoad > giantCPU })
}

// mover picks the crawl to give away: a small one that has settled, for choice
// one that borrows anyway, and then the one with the least state to load.
func (w *worker) mover(now time.Time) *account {
	var best *account
	for _, a := range w.held {
		if now.Sub(a.since) < settleTime || a.share > w.smallShare() || a.demand.CpuLoad > giantCPU {
			continue
		}
		if best == nil || a.displaced() && !best.displaced() ||
			a.displaced() == best.displaced() && a.demand.Pending < best.demand.Pending {
			best = a
		}
	}
	return best
}
