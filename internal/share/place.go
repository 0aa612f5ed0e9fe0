package share

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// tolerance is the part of its target that a crawl goes without rather than
	// take on another borrower. Its balance grows meanwhile, and with it the
	// target, so a shortfall that lasts is made good.
	tolerance = 0.02

	// sliver is the part of a slot below which a loan does a sluggish crawl little good.
	sliver = 0.3

	// negligible is a number of slots that is only rounding.
	negligible = 1e-6
)

// place lays the targets out as grants. Every loan costs connections, calls and
// pack sections, so it keeps those that exist and makes as few as it can.
func (p *Planner) place(now time.Time) {
	margin := p.margin()
	for _, w := range p.workers {
		w.bookHeld(margin)
	}
	var lenders []*account
	for _, a := range p.accounts {
		if len(a.loans) > 0 || a.unmet > negligible {
			lenders = append(lenders, a)
		}
	}
	// Small crawls choose first: they can least afford a shortfall or a split.
	slices.SortStableFunc(lenders, func(a, b *account) int { return cmp.Compare(a.target, b.target) })
	for _, a := range lenders {
		a.keepLoans()
	}
	for _, a := range lenders {
		a.growLoans()
	}
	p.addLoans(now, lenders)

	for _, w := range p.workers {
		w.parts = w.parts[:0]
	}
	for _, a := range lenders {
		a.loans = slices.DeleteFunc(a.loans, func(pt *part) bool { return !pt.worthKeeping() })
	}
	for _, a := range p.accounts {
		for pt := range a.parts {
			pt.worker.parts = append(pt.worker.parts, pt)
		}
	}
	p.fillIdle(now)
	for _, w := range p.workers {
		w.grant()
	}
}

// margin is the part of a worker that crawls which can borrow leave for the bursts of
// those that cannot. While the cluster has slots to spare, no worker needs to be full.
func (p *Planner) margin() float64 {
	const maxMargin = 0.2
	if p.level > 0 {
		return 0
	}
	var used float64
	for _, a := range p.accounts {
		used += a.target
	}
	for _, w := range p.workers {
		used += w.overhead
	}
	return max(0, min(maxMargin, 0.7*(1-used/max(p.capacity(), 1))))
}

// bookHeld gives a worker's slots to its own crawls. The pinned come first, and
// go short by weight if they do not fit, until some have been moved. Those that
// borrow best, the wide and the large, come last.
func (w *worker) bookHeld(margin float64) {
	w.room = w.slots() - math.Floor(w.rested)
	width := func(a *account) int {
		switch {
		case a.pinned():
			return 0
		case a.homebound():
			return 1
		}
		return 2
	}
	// A crawl that runs here counts as smaller, so that two of a size never swap.
	size := func(a *account) float64 {
		return a.target * a.portability() / (1 + 2*min(1, a.home.booked/max(min(a.target, w.slots()), minRate)))
	}
	slices.SortStableFunc(w.held, func(a, b *account) int {
		return cmp.Or(cmp.Compare(width(a), width(b)), cmp.Compare(size(a), size(b)))
	})
	if len(w.held) == 0 || !w.held[0].homebound() {
		margin = 0
	}
	pinned := 0
	for pinned < len(w.held) && w.held[pinned].pinned() {
		pinned++
	}
	w.level = waterLevel(w.held[:pinned], w.room, func(a *account) float64 { return a.target })
	for _, a := range w.held[:pinned] {
		a.unmet, a.home.booked = a.target, 0
		a.home.book(w.level * a.weight())
		a.unmet, a.loans = 0, nil
	}
	w.room = max(0, w.room-w.overhead)
	for _, a := range w.held[pinned:] {
		if !a.homebound() {
			w.room, margin = max(0, w.room-margin*w.slots()), 0
		}
		a.unmet, a.home.booked = a.target, 0
		a.home.book(a.unmet)
	}
	w.room = max(0, w.room-margin*w.slots())
}

// portability is below 1 for a crawl that loses by being lent. A prompt one loses the time
// of an exchange from every request, which counts the more the quicker they are. A sluggish
// one holds a whole slot, for long, wherever it is granted a fraction of one.
func (a *account) portability() float64 {
	if a.prompt {
		return max(0.02, min(a.demand.LatencyS, 1))
	}
	return 1 / max(1, min(a.demand.LatencyS/sluggishSeconds, 4))
}

// book adds up to slots to the part, as far as the crawl needs and the worker has them.
func (pt *part) book(slots float64) {
	slots = max(0, min(slots, pt.account.unmet, pt.worker.room, pt.limit()-pt.booked))
	pt.booked += slots
	pt.account.unmet -= slots
	pt.worker.room -= slots
}

// keepLoans books the standing loans again, so that it is the smallest that
// lapse when the crawl needs less.
func (a *account) keepLoans() {
	a.loans = slices.DeleteFunc(a.loans, func(pt *part) bool { return !pt.worker.mayBorrow() })
	slices.SortStableFunc(a.loans, descending(func(pt *part) float64 { return pt.booked }))
	for _, pt := range a.loans {
		before := pt.booked
		pt.booked = 0
		pt.book(before)
	}
}

func (a *account) growLoans() {
	for _, pt := range a.loans {
		pt.book(a.unmet)
	}
}

// worthKeeping reports whether a loan is booked, or soaks up slots that were
// booked for others who leave them idle.
func (pt *part) worthKeeping() bool {
	return pt.booked > negligible || !pt.account.prompt && pt.busy > 0.02*pt.worker.slots() && pt.busy > 2*pt.granted
}

// addLoans finds borrowers for what is still unmet, the roomiest first.
func (p *Planner) addLoans(now time.Time, lenders []*account) {
	var roomy []*worker
	for _, w := range p.workers {
		if w.mayBorrow() && w.room > negligible {
			roomy = append(roomy, w)
		}
	}
	slices.SortStableFunc(roomy, byRoom)
	for _, a := range lenders {
		roomy = a.borrow(now, roomy, a.mayUse)
		// A shun is only a preference. A few seconds in which the holder cannot be reached
		// make all its borrowers look bad, and the crawl must not be left without any.
		if len(a.shuns) > 0 {
			roomy = a.borrow(now, roomy, func(w *worker) bool { return a.partOn(w) == nil })
		}
	}
}

func byRoom(a, b *worker) int { return cmp.Compare(b.room, a.room) }

// borrow takes loans from those of the roomy workers that suit, and returns the
// ones that have room left, still in order.
func (a *account) borrow(now time.Time, roomy []*worker, suits func(*worker) bool) []*worker {
	for i := 0; i < len(roomy) && a.unmet > tolerance*a.target+negligible; {
		w := roomy[i]
		if !suits(w) || a.scorns(w.room) {
			i++
			continue
		}
		a.lend(now, w).book(a.unmet)
		roomy = slices.Delete(roomy, i, i+1)
		if w.room > negligible {
			at, _ := slices.BinarySearchFunc(roomy, w, byRoom)
			roomy = slices.Insert(roomy, at, w)
		}
	}
	return roomy
}

// scorns reports whether a sluggish crawl would rather go a little short than borrow so
// little. It would hold a whole slot there, for long, and be aborted for it.
// Once it is well in arrears, it takes what there is.
func (a *account) scorns(room float64) bool {
	return a.demand.LatencyS > sluggishSeconds && room < sliver && max(a.unmet, 2*a.correction()) < maxRaise*a.target
}

// mayUse reports whether the crawl could take a new loan from w.
func (a *account) mayUse(w *worker) bool {
	return a.partOn(w) == nil && !slices.ContainsFunc(a.shuns, func(s shun) bool { return s.worker == w })
}

func (a *account) lend(now time.Time, w *worker) *part {
	pt := &part{account: a, worker: w, usedAt: now}
	a.loans = append(a.loans, pt)
	return pt
}

// fillIdle gives a hungry crawl to each worker that has idle slots and none to
// use them, whatever the bookings say.
func (p *Planner) fillIdle(now time.Time) {
	var hungry []*account
	for _, a := range p.accounts {
		if !a.narrow() && !a.prompt {
			hungry = append(hungry, a)
		}
	}
	if len(hungry) == 0 {
		return
	}
	// Those with the most to gain, and among them the large, whom a few extra
	// slots put least out of balance.
	slices.SortStableFunc(hungry, descending(func(a *account) float64 { return a.unmet + tolerance*a.target }))
	next := 0
	for _, w := range p.workers {
		idle := w.slots() - w.rested - w.busy
		if !w.mayBorrow() || idle < 0.04*w.slots() || slices.ContainsFunc(w.parts, (*part).isHungry) {
			continue
		}
		if a := hungry[next%len(hungry)]; a.mayUse(w) {
			pt := a.lend(now, w)
			pt.book(a.unmet)
			w.parts = append(w.parts, pt)
		}
		next++
	}
}

func (pt *part) isHungry() bool { return !pt.account.prompt }

// grant turns the bookings into grants, sharing what is left among the hungry.
func (w *worker) grant() {
	var hungry float64
	for _, pt := range w.parts {
		if pt.isHungry() {
			hungry += pt.booked + minRate
		}
	}
	for _, pt := range w.parts {
		pt.granted = pt.booked
		switch a := pt.account; {
		case pt.isHungry():
			spare := w.room * (pt.booked + minRate) / hungry
			pt.granted += min(spare, (a.want-a.target)/float64(1+len(a.loans)))
		case a.pushed() && pt != a.home:
			pt.granted *= 1 + max(0, min(a.correction()/max(a.target-a.home.booked, minRate), 1))
		}
	}
}

// maxRequests keeps a narrow crawl's connections from queueing on one worker
// while another could use them. Once the others have enough, its smallest loan
// takes whatever is left.
func (pt *part) maxRequests() int32 {
	a := pt.account
	if pt == a.home && a.shed > 0 && len(a.loans) > 0 {
		return int32(max(1, math.Ceil(min(pt.granted, pt.limit()))))
	}
	if len(a.loans) == 0 || !a.narrow() || pt == a.loans[len(a.loans)-1] && !a.lacksConnections {
		return 0
	}
	return int32(max(1, math.Ceil(pt.granted-0.1)))
}

// burst is by how many slots a part's use swings about its mean, because its
// connections come back from their rests at random.
func (pt *part) burst() float64 {
	d := pt.account.demand
	return math.Sqrt(pt.granted * d.RestS / max(d.RestS+d.LatencyS, negligible))
}
