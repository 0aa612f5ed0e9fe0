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

	// A crawl's balance is repaid over repaySeconds, or longer if its
	// requests are slow or rare, by at most maxRaise of its share. Far less is taken back,
	// since a surplus in one window is no excuse for a shortfall in the next.
	repaySeconds = 10.0
	maxRaise     = 0.25
	maxCut       = 0.03

	// maxRareSeconds is the longest time for repaying a crawl because its requests are rare.
	maxRareSeconds = 60.0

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
	// The levy grows with the toll, since some win that back from spare slots and others cannot.
	var raises, cuts, levied float64
	for _, a := range p.accounts {
		if a.steered() {
			raises += max(0, a.correction())
			cuts -= min(0, a.correction())
			levied += a.share
		}
	}
	paddingScale := min(1, maxLevy*levied/max(padding, minRate))
	raiseScale := min(1, (cuts+(maxLevy+p.toll)*levied)/max(raises, minRate))
	levy := (padding*paddingScale + raises*raiseScale - cuts) / max(levied, minRate)

	p.spreadOverhead()
	for _, a := range p.accounts {
		a.target = a.share + a.padding()*paddingScale
		if a.steered() {
			a.target += min(a.correction(), a.correction()*raiseScale) - (levy+p.toll)*a.share
		}
		a.target = min(a.target, a.want)
	}
}

// spreadOverhead turns the workers' overhead into a toll on the steered crawls. The
// others have nothing to spare in their grants, so the slicers take it from them in waiting.
func (p *Planner) spreadOverhead() {
	if p.level == 0 {
		p.toll = 0
		return
	}
	var overhead, tolled float64
	for _, w := range p.workers {
		overhead += w.overhead
	}
	for _, a := range p.accounts {
		if a.steered() {
			tolled += a.share
		}
	}
	p.toll = min(overhead/max(tolled, minRate), maxRaise)
	for _, w := range p.workers {
		w.overhead *= p.toll * tolled / max(overhead, minRate) // Booking more would leave some crawl out.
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

// steered reports whether the crawl's target follows its balance. A slicer cannot be
// left to even things out: it does not know how crawls fare on other workers.
func (a *account) steered() bool { return !a.pushed() && a.share < a.want }

// pushed reports whether the crawl's loans follow its balance instead. A borrower asks for
// as many visits as would fill its grant, and by the time that they come, other requests
// have ended. A prompt crawl cannot make that up later, so its borrowers are granted more
// than is booked for them. Its demand keeps it from taking more than its share.
func (a *account) pushed() bool { return a.prompt && len(a.loans) > 0 }

func (a *account) correction() float64 {
	return max(-maxCut*a.share, min(a.balance/a.repayTime(), maxRaise*a.share))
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

// repayTime covers a few requests, and the gaps between them if the share is a fraction of a slot.
func (a *account) repayTime() float64 {
	requests := 4 * a.demand.LatencyS
	return max(repaySeconds, requests, min(requests/max(a.share, minRate), maxRareSeconds))
}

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
		a.missed = max(0, a.missed-catchUpPart*elapsed)
		scale := a.share * a.repayTime() // the balance that would double its target
		switch {
		case a.pushed():
			a.repay(0.98*a.share, elapsed, 0, scale*min(maxRaise, exchangeSeconds/max(a.demand.LatencyS, negligible)))
		case a.steered():
			// Each request swings the balance by its length, and none of that must be forgiven.
			swing := a.demand.LatencyS
			a.repay(due*(a.share+a.padding()), elapsed, -maxCut*scale-swing, maxRaise*scale+swing)
		default:
			a.balance = 0
		}
	}
}

// repay adds what the crawl lacks of the slots that are due to its balance, within limits.
func (a *account) repay(due, elapsed, least, most float64) {
	a.balance = max(least, min(a.balance+(due-a.inUse)*elapsed, most))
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
		switch {
		case a.steered():
			entitled = a.target
		case len(a.loans) > 0:
			entitled *= pt.granted / max(a.target, minRate)
		}
		ceiling = min(ceiling, entitled)
	}
	if a.pinned() {
		ceiling = min(ceiling, pt.worker.level*a.weight())
	}
	if a.pushed() && a.narrow() && pt == a.home {
		ceiling = max(ceiling, 1) // Its holder keeps a connection waiting, however little is booked there.
	}
	return max(ceiling, pt.granted, minRate)
}
