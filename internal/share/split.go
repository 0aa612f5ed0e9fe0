package share

// A giant whose holder is short of CPU first sheds its fetching to borrowers (place.go). If the holder
// stays short although it fetches next to nothing, only a second holder helps, and the partition is split.

import (
	"slices"
	"time"
)

const (
	// A split is for good, so it takes this long a shortage, and enough work to outlast its cost.
	splitAfter   = 10 * time.Second
	leastToSplit = 50_000 // pending URLs
	// Beyond mostDiscovered URLs a frontier's seen-set outgrows a worker's disk, however idle its holder is.
	mostDiscovered = 100_000_000
)

// planSplits orders as many splits as there are workers with CPU to spare for the new parts.
// An order stands until the partition has another token, which it gets whether or not the ledger declines.
func (p *Planner) planSplits(now time.Time) {
	// The worker that gets a new part shows that only once it has loaded the part.
	p.splitOrders = slices.DeleteFunc(p.splitOrders, func(at time.Time) bool { return now.Sub(at) > splitAfter })
	cool := -len(p.splitOrders)
	for _, w := range p.workers {
		if w.mayBorrow() && !w.ailing() && !w.shedding && p.Load(w.lease.Id) < highLoad/2 {
			cool++
		}
	}
	for _, a := range p.accounts {
		if a.hotSince.token != a.demand.Token || a.holder == nil || a.homeLimit == 0 || a.homeLimit >= 2 {
			a.hotSince = heat{now, a.demand.Token}
		}
		isHot := now.Sub(a.hotSince.time) >= splitAfter && a.demand.Pending >= leastToSplit && cool > 0
		if a.demand.Divisible && !a.isToSplit() && a.holder != nil && a.successor == nil && (isHot || a.demand.Discovered >= mostDiscovered) {
			a.splitToken, cool = a.demand.Token, cool-1
			p.splitOrders = append(p.splitOrders, now)
		}
	}
}

// heat is since when the holder under one token has been short of CPU.
type heat struct {
	time  time.Time
	token int64
}

func (a *account) isToSplit() bool { return a.splitToken != 0 && a.splitToken == a.demand.Token }
