package share

import (
	"math"
	"slices"
	"time"
)

// A move pauses a crawl for a commit and a resume, so it has to be worth it.
const (
	// A worker is crowded once its homebound crawls have been owed more than
	// maxCrowding of its slots for crowdedTime.
	// That is below 1 because polite crawls come in bursts, and need hungry ones
	// beside them to give way. Until they do not fit at all, a move has to be to a
	// worker with clearGap less, or as they near that point, with minGap less.
	maxCrowding = 0.7
	clearGap    = 0.25
	minGap      = 0.05
	crowdedTime = 2 * time.Second

	// maxArrears is how many seconds of their shares a worker's homebound crawls go
	// without before other workers' crawls take a turn at going short.
	maxArrears = 2.0

	// A crawl stays with a holder for settleTime, by when most small ones have
	// finished, or for urgentSettleTime if the holder is crowded.
	settleTime       = 30 * time.Second
	urgentSettleTime = 8 * time.Second

	// After a move, both workers are left alone for moveInterval, so that their
	// reports show it before the next is judged.
	moveInterval = 2 * time.Second

	// moveTime is how long an order to move stands.
	moveTime = 10 * time.Second

	// These bound the load on a worker, and on the ledger and the store.
	maxMovesPerWorker = 32
	maxMovesPerPlan   = 64

	// Polite crawls are gathered only off a worker that loses minGatherGain of its slots
	// for their sake, and of which one slot is as much.
	minGatherGain = 0.08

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

// A home is a worker as it will be once the moves of this plan are made.
type home struct {
	*worker
	crowding float64
	count    int
	hot      bool
}

// planMoves relieves workers of crawls that would be better off elsewhere.
func (p *Planner) planMoves(now time.Time, elapsed float64) {
	homes := p.homes(now)
	mean := float64(len(p.accounts)) / float64(max(len(p.workers), 1))
	var meanCrowding float64
	for _, w := range p.workers {
		crowding := w.crowding()
		meanCrowding += crowding / float64(len(p.workers))
		w.arrears = max(-maxArrears, min(w.arrears+(crowding-1)*elapsed, 2*maxArrears))
	}
	budget := maxMovesPerPlan
	slices.SortStableFunc(homes, descending(func(h *home) float64 { return h.crowding }))
	for _, from := range homes {
		for now.Sub(from.crowdedSince) >= crowdedTime && budget > 0 && from.relieve(now, homes, meanCrowding) {
			budget--
		}
		if budget > 0 && len(from.moves) == 0 && (from.rotate(now, homes) || p.level > 0 && from.gather(now, homes)) {
			budget--
		}
	}
	for _, from := range homes {
		if budget > 0 && len(from.moves) == 0 && (from.hot || float64(from.count) > mean+1) && from.spread(now, homes, mean) {
			budget--
		}
	}
}

// homes lists the workers that may take part in a move now.
func (p *Planner) homes(now time.Time) []*home {
	var homes []*home
	for _, w := range p.workers {
		w.moves = slices.DeleteFunc(w.moves, func(m move) bool {
			return m.account.gone || m.account.holder != w || now.Sub(m.ordered) > moveTime
		})
		for _, m := range w.moves {
			w.lastMove, m.successor.lastMove = now, now
		}
	}
	for _, w := range p.workers {
		crowding := w.crowding()
		if crowding <= maxCrowding || w.crowdedSince.IsZero() {
			w.crowdedSince = now
		}
		if w.mayBorrow() && now.Sub(w.lastMove) >= moveInterval && now.Sub(w.heard) < silenceTime {
			homes = append(homes, &home{w, crowding, len(w.held), w.hasHotGiant()})
		}
	}
	return homes
}

func (w *worker) hasHotGiant() bool {
	return w.usage.GetCpuLoad() > coolCPU &&
		slices.ContainsFunc(w.held, func(a *account) bool { return a.demand.CpuLoad > giantCPU })
}

// relieve moves a homebound crawl from a crowded worker to the least crowded.
// That one must be the less crowded afterwards than this one was, or the crawl
// would have reason to come back.
func (from *home) relieve(now time.Time, homes []*home, mean float64) bool {
	if from.crowding <= maxCrowding || len(from.moves) >= maxMovesPerWorker {
		return false
	}
	to := from.successor(homes, func(h *home) float64 { return h.crowding })
	worthwhile := min(clearGap, minGap+1-from.crowding)
	if to == nil || to.crowding >= mean || from.crowding <= 1.01 && from.crowding-to.crowding < worthwhile {
		return false
	}
	excess := (from.crowding - maxCrowding) * from.slots()
	gap := (from.crowding - to.crowding) * to.slots()
	// A crumb is not worth moving, but a large excess does not make crumbs of more crawls.
	crumb := min(excess, gap, (1-maxCrowding)*from.slots()) / 100
	return from.give(now, to, urgentSettleTime, func(a *account) float64 {
		if !a.homebound() || a.share > 0.8*gap || a.share < crumb || a.share > to.slots() {
			return math.Inf(1)
		}
		// Near the right size; and quick, since a hand-over cuts slow fetches off.
		return math.Abs(math.Log(a.share/min(excess, gap/2))) + a.demand.LatencyS
	})
}

// rotate passes a crowded worker's excess on when no move can end it, as with 13
// crawls of one connection on three workers of four slots. Each then goes short
// for a small part of a window.
func (from *home) rotate(now time.Time, homes []*home) bool {
	if from.arrears < maxArrears || from.crowding <= 1.01 {
		return false
	}
	to := from.successor(homes, func(h *home) float64 { return h.crowding + h.arrears/windowSeconds })
	if to == nil || to.crowding >= 1 || to.arrears >= maxArrears/2 {
		return false
	}
	excess := (from.crowding - 1) * from.slots()
	return from.give(now, to, urgentSettleTime, func(a *account) float64 {
		if !a.homebound() || a.share < excess/2 || a.share > to.slots()/2 {
			return math.Inf(1)
		}
		// Whichever moves goes short again, so it is the one that has stayed longest.
		return math.Log(a.share/excess) + a.demand.LatencyS - now.Sub(a.since).Minutes()
	})
}

// gather moves a polite crawl to a worker where it can use a slot in the rests of
// others. Alone, it has a whole slot kept for it, since no slow fetch fits in its
// rests. Crawls go only towards more of their kind, so none comes back.
func (from *home) gather(now time.Time, homes []*home) bool {
	if from.slots()*minGatherGain > 1 || from.overhead < minGatherGain*from.slots() {
		return false
	}
	own := from.resting()
	gap := func(h *home) float64 {
		if h.resting() < 0.9*own || h.count-from.count > 2 { // or spread would undo it
			return 0
		}
		return math.Ceil(h.resting()) - h.resting()
	}
	to := from.successor(homes, func(h *home) float64 { return -gap(h) })
	if to == nil {
		return false
	}
	return from.give(now, to, settleTime, func(a *account) float64 {
		if !a.rests() || a.share > gap(to) || a.share < 0.2*own || to.crowding+a.share/to.slots() > maxCrowding {
			return math.Inf(1)
		}
		return -a.share
	})
}

// resting is the slots that are owed to the worker's small polite crawls.
func (w *worker) resting() (slots float64) {
	for _, a := range w.held {
		if a.rests() {
			slots += a.share
		}
	}
	return slots
}

func (a *account) rests() bool { return a.pinned() && a.prompt && a.demand.RestS > 0 && a.share > 0 }

// spread moves a small crawl away from a hot giant, or to a worker that has so
// few partitions that chance is an unlikely cause.
func (from *home) spread(now time.Time, homes []*home, mean float64) bool {
	to := from.successor(homes, func(h *home) float64 { return float64(h.count) + 1e6*max(0, h.crowding-maxCrowding) })
	if to == nil || !from.hot && (float64(to.count) >= mean/2 || from.count-to.count <= 4) {
		return false
	}
	return from.give(now, to, settleTime, func(a *account) float64 {
		if a.share > to.slots()/4 || to.crowding+a.share/to.slots() > maxCrowding {
			return math.Inf(1)
		}
		return math.Log1p(float64(a.demand.Pending)) + a.demand.LatencyS // the least state to load
	})
}

// successor returns the worker with the least cost that could take a crawl.
func (from *home) successor(homes []*home, cost func(*home) float64) *home {
	var best *home
	for _, h := range homes {
		fit := h != from && !h.hot && len(h.moves) == 0 && h.usage.MemoryLoad < 0.8
		if fit && (best == nil || cost(h) < cost(best)) {
			best = h
		}
	}
	return best
}

// give orders the move of the settled crawl with the least finite cost, if any.
func (from *home) give(now time.Time, to *home, settle time.Duration, cost func(*account) float64) bool {
	var best *account
	least := math.Inf(1)
	for _, a := range from.held {
		moving := slices.ContainsFunc(from.moves, func(m move) bool { return m.account == a })
		if moving || now.Sub(a.since) < settle || a.demand.CpuLoad > giantCPU {
			continue
		}
		if c := cost(a); c < least {
			best, least = a, c
		}
	}
	if best == nil {
		return false
	}
	from.moves = append(from.moves, move{best, to.worker, now})
	from.lastMove, to.lastMove = now, now
	from.count--
	to.count++
	if best.homebound() {
		from.crowding -= best.share / from.slots()
		to.crowding += best.share / to.slots()
	}
	return true
}
