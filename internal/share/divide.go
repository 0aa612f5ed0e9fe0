package share

import (
	"cmp"
	"math"
	"slices"
)

const (
	// A crawl is prompt while its demand is less than promptRatio times its share.
	promptRatio = 1.5

	// A hungry crawl's balance is repaid over repaySeconds, or longer if its
	// requests are slow, by at most maxRaise of its share. Far less is taken back,
	// since a surplus in one window is no excuse for a shortfall in the next.
	repaySeconds = 10.0
	maxRaise     = 0.25
	maxCut       = 0.03

	// windowSeconds is the window over which shares are promised.
	windowSeconds = 300.0

	// maxPadding is the part of all slots that may go to rounding tiny shares up.
	maxPadding = 0.01
)

// divide sets every crawl's share and target.
func (p *Planner) divide() {
	capacity := p.capacity()
	level := waterLevel(p.accounts, capacity, func(a *account) float64 { return a.want })
	var padding float64
	for _, a := range p.accounts {
		a.share = min(a.want, level*a.weight())
		a.prompt = a.want <= promptRatio*a.share || a.want == 0
		padding += a.padding()
	}
	p.level = level
	if math.IsInf(level, 1) {
		p.level = 0
	}

	// The corrections come out of the hungry crawls, in proportion.
	paddingScale := min(1, maxPadding*capacity/max(padding, minRate))
	var hungry float64
	for _, a := range p.accounts {
		a.target = a.share + a.padding()*paddingScale
		if a.share < a.want {
			a.target += a.balance / a.repayTime()
			hungry += a.target
		} else {
			capacity -= a.target
		}
	}
	for _, a := range p.accounts {
		if a.share < a.want && hungry > 0 {
			a.target = min(a.want, a.target*max(capacity, 0)/hungry)
		}
	}
}

// capacity counts the slots that grants can be made on.
func (p *Planner) capacity() float64 {
	var total float64
	for _, w := range p.workers {
		slots := w.slots() - math.Floor(w.rested)
		if !w.mayBorrow() {
			var own float64
			for _, a := range w.held {
				own += a.want
			}
			slots = min(slots, own)
		}
		total += slots
	}
	return total
}

// waterLevel returns the slots per unit of weight at which the crawls, each
// capped by its limit, use up capacity. It is infinite if they cannot.
func waterLevel(accounts []*account, capacity float64, limit func(*account) float64) float64 {
	type vessel struct{ brim, weight float64 }
	vessels := make([]vessel, len(accounts))
	var weight float64
	for i, a := range accounts {
		vessels[i] = vessel{limit(a) / a.weight(), a.weight()}
		weight += a.weight()
	}
	slices.SortFunc(vessels, func(a, b vessel) int { return cmp.Compare(a.brim, b.brim) })
	for _, v := range vessels {
		if v.brim*weight > capacity {
			return max(capacity, 0) / weight
		}
		capacity -= v.brim * v.weight
		weight -= v.weight
	}
	return math.Inf(1)
}

// padding is what a tiny share needs on top. A window's edge can fall just
// before a request's turn, so the window may be a whole request short, and that
// matters when it holds only a few.
func (a *account) padding() float64 {
	const tolerated = 0.02
	request := 1.5 * a.demand.LatencyS / windowSeconds
	return max(0, min(request-tolerated*a.share, a.share, a.want-a.share))
}

func (a *account) repayTime() float64 { return max(repaySeconds, 4*a.demand.LatencyS) }

// correct books what the hungry crawls got against what they were owed. Spare
// slots, headroom and rounding all favour some over others, and this evens them
// out. A crawl that is on one worker with less than a slot is left to its
// slicer, which knows its account exactly.
func (p *Planner) correct(elapsed float64) {
	steered := func(a *account) bool { return a.share < a.want && !a.pinned() && (a.share >= 1 || len(a.loans) > 0) }
	var owed, got float64
	for _, a := range p.accounts {
		if steered(a) {
			owed += a.share
			got += a.inUse
		}
	}
	for _, a := range p.accounts {
		if !steered(a) || owed == 0 {
			a.balance = 0
			continue
		}
		// What they all lack, or all have over, no correction can move.
		a.balance += (a.share*got/owed - a.inUse) * elapsed
		scale := a.share * a.repayTime()
		a.balance = max(-maxCut*scale, min(maxRaise*scale, a.balance))
	}
}

// ceiling returns up to how many slots a part goes first; 0 for a hungry crawl.
// A crawl whose demand is met may exceed it, since demand is an average and a
// second old, but never beyond what its weight entitles it to.
func (p *Planner) ceiling(pt *part) float64 {
	a := pt.account
	if !a.prompt {
		return 0
	}
	ceiling := 2*pt.granted + 2
	if len(a.loans) > 0 {
		// It has a backlog on every worker, and would use all that it is allowed.
		ceiling = 1.15*pt.granted + 0.5
	}
	if p.level > 0 {
		entitled := p.level * a.weight()
		if len(a.loans) > 0 {
			entitled *= pt.granted / max(a.target, minRate)
		}
		ceiling = min(ceiling, entitled)
	}
	if a.pinned() {
		ceiling = min(ceiling, pt.worker.level*a.weight())
	}
	return max(ceiling, pt.granted, minRate)
}
