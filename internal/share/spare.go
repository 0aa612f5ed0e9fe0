package share

// This file decides who need not bear a shortage of CPU. Those crawls get slots beyond the offer, which then falls for the others.

import "slices"

const (
	// However little is offered, a crawl may make a request every longestGap seconds.
	longestGap = 10.0

	// Crawls of one connection may together have sparedPart of the offer beyond their shares.
	sparedPart = 0.03

	// A tenant is light if its crawls, with their full shares, would take less than lightPart of the CPU that the heaviest tenant's take.
	lightPart = 0.25
)

// noteFullShares works out what each account would be owed if nothing were withheld. It has the vessel of the same index.
func (p *Planner) noteFullShares(vessels []vessel, offered float64) {
	if p.withheld == 0 {
		return
	}
	for _, w := range p.workers {
		offered += w.withheld * w.slots()
	}
	vessels = slices.Clone(vessels)
	level := p.levelWithinTotals(vessels, offered)
	for i, a := range p.accounts {
		a.fullShare = vessels[i].at(level)
	}
}

// spare raises some shares that a shortage has cut, and the offers with them. A crawl of one connection is spared as far as
// the others can bear that, since it would cost more CPU by lasting longer. And no crawl is left to stand still.
// The weights bound every raise: no crawl gets more than it would be owed if nothing were withheld.
func (p *Planner) spare() {
	if p.withheld == 0 {
		return
	}
	upTo := func(a *account, slots float64) float64 {
		return max(0, min(slots, a.fullShare)-a.share)
	}
	var short []*account
	budget, needed := 0.0, negligible
	for _, a := range p.accounts {
		if a.isShortOfCPU() {
			short, budget = append(short, a), budget+sparedPart*a.share
			if a.want <= 1 {
				needed += upTo(a, 1)
			}
		}
	}
	isLight := lightTenants(short)
	for _, a := range short {
		raise := upTo(a, a.latency()/longestGap)
		switch small := a.want <= 1; {
		case small && (a.holder.crowded || isLight(a)):
			raise = upTo(a, 1)
		case small:
			raise = max(raise, upTo(a, 1)*min(1, budget/needed))
		case a.holder.wary && isLight(a): // It is others' small crawls that are behind, and the worker keeps those from delaying it.
			raise = upTo(a, a.want)
		}
		a.share, *a.holder.offered = a.share+raise, *a.holder.offered+raise
	}
}

// lightTenants returns a test for the crawls whose tenants are no cause of the shortage.
func lightTenants(accounts []*account) func(*account) bool {
	cores, atFullShares := map[string]float64{}, map[string]float64{}
	var heaviest float64
	for _, a := range accounts {
		tenant := a.demand.Owner.GetTenant()
		cores[tenant] += a.cores
		atFullShares[tenant] += a.cores * max(1, a.fullShare/max(a.slotsUsed, negligible))
		heaviest = max(heaviest, cores[tenant])
	}
	return func(a *account) bool { return atFullShares[a.demand.Owner.GetTenant()] < lightPart*heaviest }
}
