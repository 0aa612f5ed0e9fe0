package share

// Most crawls of a large cluster have one or two connections, get all that they ask for, and change in nothing that
// matters to a plan. Such a crawl is steady. Its holder's reports only name it, its grant is not sent again, and a plan only
// sets its slots aside. It is described and planned again as soon as either side doubts that, and every few seconds anyway.
// This file is the leader's side, and digest.go the worker's.

import (
	"slices"
	"time"
)

const (
	// Steady crawls are described often enough to make describedPerSecond of all crawls, so a small cluster describes them in every report.
	describedPerSecond = 2000
	longestSteady      = 5 * time.Second

	// A crawl that wants more than steadySlots is never steady.
	steadySlots = 2
)

// steadyFor is how long a crawl may go without being described.
func (p *Planner) steadyFor() time.Duration {
	if d := time.Duration(len(p.all)) * time.Second / p.describedPerSecond; d > silenceTime/2 {
		return min(d, longestSteady)
	}
	return 0
}

// markSteady follows a plan, and marks the accounts to which another would do the same.
func (p *Planner) markSteady(now time.Time) {
	for _, a := range p.accounts {
		_, wasHungry := p.lapses[a.demand.Crawl]
		a.steady = !wasHungry && a.want <= steadySlots && a.whole == "" && len(a.bookings) == 1 && a.unmet < negligible &&
			a.homeLimit == 0 && a.successor == nil && !a.isToSplit() && !a.overstated && a.withinAt.Equal(now) && now.Sub(a.since) >= reactionTime
		a.metAt = a.want / a.weight()
	}
}

// isSteady also asks whether the crawl's holder, its tenant and the cluster still had room for it in the last plan.
func (p *Planner) isSteady(now time.Time, a *account) bool {
	w := a.holder
	return a.steady && w != nil && a.metAt <= p.level && w.withheld == 0 && (a.tenant == nil || !a.tenant.full) &&
		w.asked <= w.slots() && !w.blind && !w.shedding && now.Sub(w.heard) <= silenceTime
}

// setSteadyAside chooses the accounts of the next plan, and forgets those that have ended.
// The others keep their bookings, whose sums their holders and tenants have less to give.
func (p *Planner) setSteadyAside(now time.Time) {
	for _, w := range p.workers {
		w.steady, w.steadySlots = w.steady[:0], 0
	}
	for _, t := range p.tenants {
		t.steady, t.steadySlots = 0, 0
	}
	p.accounts = p.accounts[:0]
	p.all = slices.DeleteFunc(p.all, func(a *account) bool {
		switch w := a.holder; {
		case w == nil && now.Sub(a.seen) > orphanTime:
			delete(p.byCrawl, a.demand.Crawl)
			return true
		case a.named && !a.unplanned && p.isSteady(now, a):
			w.steady, w.steadySlots = append(w.steady, a.bookings[0]), w.steadySlots+a.target
			a.withinAt, a.fitted = now, now
			if t := a.tenant; t != nil {
				t.steady, t.steadySlots = t.steady+1, t.steadySlots+a.target
			}
		default:
			p.accounts, a.unplanned, a.grantSent = append(p.accounts, a), false, false
		}
		return false
	})
}
