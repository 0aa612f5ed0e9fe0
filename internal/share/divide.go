package share

import (
	"cmp"
	"math"
	"slices"
)

const (
	// A crawl is prompt while its demand exceeds its share by less than promptPart
	// of that, plus promptMargin slots.
	promptPart   = 0.05
	promptMargin = 0.5

	// A hungry crawl's balance is repaid over repaySeconds, or longer if its
	// requests are slow, by at most maxRaise of its share. Far less is taken back,
	// since a surplus in one window is no excuse for a shortfall in the next.
	repaySeconds = 10.0
	maxRaise     = 0.25
	maxCut       = 0.03

	// A crawl that gets enough of its share is owed nothing, however much others get.
	enough = 0.99

	// A borrower's slot may stand empty for exchangeSeconds while it gets the next visit.
	exchangeSeconds = 0.04

	// windowSeconds is the window over which shares are promised.
	windowSeconds = 300.0

	// maxLevy is the part of their shares that steered crawls give up for others'
	// raises, and again for rounding tiny shares up.
	maxLevy = 0.01
)

// divide sets every crawl's share and target.
func (p *Planner) divide() {
	capacity := p.capacity()
	level := waterLevel(p.accounts, capacity, func(a *account) float64 { return a.want })
	var padding float64
	for _, a := range p.accounts {
		a.share, a.dividedBy = min(a.want, level*a.weight()), a.demand.Weight
		a.classify()
		padding += a.padding()
	}
	p.level = level
	if math.IsInf(level, 1) {
		p.level = 0
	}

	// Raises and padding are paid for by cuts, and beyond that by a small levy on
	// the large. Unbounded, one crawl that cannot be helped would drain the rest.
	var raises, cuts, levied float64
	for _, a := range p.accounts {
		if a.steered() {
			raises += max(0, a.correction())
			cuts -= min(0, a.correction())
			levied += a.share
		}
	}
	paddingScale := min(1, maxLevy*levied/max(padding, minRate))
	raiseScale := min(1, (cuts+maxLevy*levied)/max(raises, minRate))
	levy := (padding*paddingScale + raises*raiseScale - cuts) / max(levied, minRate)

	// The workers' overhead is spread over the whole cluster.
	var overhead, hungry float64
	for _, w := range p.workers {
		overhead += w.overhead
	}
	for _, a := range p.accounts {
		if a.paysOverhead() {
			hungry += a.share
		}
	}
	toll := min(overhead/max(hungry, minRate), maxRaise)
	for _, w := range p.workers {
		if p.level > 0 {
			w.overhead *= toll * hungry / max(overhead, minRate) // Booking more would leave some crawl out.
		}
	}
	for _, a := range p.accounts {
		a.target = a.share + a.padding()*paddingScale
		if a.paysOverhead() {
			a.target -= toll * a.share
		}
		if a.steered() {
			a.target += min(a.correction(), a.correction()*raiseScale) - levy*a.share
		}
		a.target = min(a.target, a.want)
	}
}

// classify decides what kind of crawl it is. Demand and share both waver, and each change
// of kind costs the crawl its credit or its neighbours their places, so the limits are
// wider for one that is within them.
func (a *account) classify() {
	margin, limit := promptPart*a.share+min(promptMargin, a.share/2), 1.0
	if a.prompt {
		margin *= 1.3
	}
	if a.whole {
		limit = 1.1
	}
	a.prompt = a.want <= a.share+margin
	a.whole = a.want < limit*a.narrowWant() && a.share <= limit*0.75*a.holder.slots()
}

// steered reports whether the crawl's target follows its balance. One that is
// on a single worker with less than a slot is left to its slicer, which knows
// its account exactly.
func (a *account) steered() bool {
	return !a.pushed() && a.share < a.want && !a.pinned() && (a.share >= 1 || len(a.loans) > 0)
}

// pushed reports whether the crawl's loans follow its balance instead. A borrower asks for
// as many visits as would fill its grant, and by the time that they come, other requests
// have ended. A prompt crawl cannot make that up later, so its borrowers are granted more
// than is booked for them. Its demand keeps it from taking more than its share.
func (a *account) pushed() bool { return a.prompt && len(a.loans) > 0 }

// paysOverhead leaves out those that cannot catch up, and fractional shares,
// which need all their margin for the edges of windows.
func (a *account) paysOverhead() bool { return !a.prompt && a.share >= 1 }

func (a *account) correction() float64 { return a.balance / a.repayTime() }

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

// correct books what the crawls got against what they were owed. Spare slots, idle
// ones and rounding all favour some over others, and this evens them out.
func (p *Planner) correct(elapsed float64) {
	var owed, got float64
	for _, a := range p.accounts {
		if a.steered() {
			owed += a.share
			got += a.inUse
		}
	}
	// What they all lack, no correction can move. What a few have over must not put the
	// rest in arrears, or the raises would be spread too thin to help any.
	due := min(got/max(owed, negligible), enough)
	for _, a := range p.accounts {
		switch {
		case a.pushed():
			a.repay(0.98, elapsed, 0, min(maxRaise, exchangeSeconds/max(a.demand.LatencyS, negligible)))
		case a.steered():
			a.repay(due, elapsed, -maxCut, maxRaise)
		default:
			a.balance = 0
		}
	}
}

// repay adds what the crawl lacks of a part of its share to its balance, as far as
// that keeps the correction between two other parts.
func (a *account) repay(due, elapsed, least, most float64) {
	scale := a.share * a.repayTime()
	a.balance = max(least*scale, min(a.balance+(due*a.share-a.inUse)*elapsed, most*scale))
}

// ceiling returns up to how many slots a part goes first; 0 for a hungry crawl.
// A crawl whose demand is met may exceed it, since demand is an average and a
// second old, but never beyond what its weight entitles it to.
func (p *Planner) ceiling(pt *part) float64 {
	a := pt.account
	if !a.prompt {
		return 0
	}
	if pt.maxRequests() > 0 && a.share >= a.want {
		return max(1, math.Ceil(pt.granted-0.1)) // A connection that waited here would be lost to the others.
	}
	ceiling := 2*pt.granted + 2
	switch {
	case pt.maxRequests() > 0:
		ceiling = pt.granted // It may have a backlog here, and would use any more.
	case len(a.loans) > 0:
		ceiling = pt.granted + pt.burst() + 0.03*a.target + 1.5 // What the other parts leave over.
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
