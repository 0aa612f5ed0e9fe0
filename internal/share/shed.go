package share

import (
	"math"
	"slices"
)

const (
	// Where slots are to spare, a giant's fetching leaves its holder above
	// shedCPU, and comes back below half of that.
	shedCPU = 0.6

	shedSeconds   = 4.0  // to give up all its slots there
	regainSeconds = 40.0 // to take them back
)

// shed moves the fetching of giants off holders that are short of CPU. Only the
// holder can sieve and commit, but any worker can fetch and parse, which is most of
// what a page costs. While slots are short that may leave some idle, so then a holder
// has to be nearly out of CPU.
func (p *Planner) shed(elapsed float64) {
	high, low := shedCPU, shedCPU/2
	if p.level > 0 {
		high, low = hotCPU, coolCPU
	}
	elsewhere := slices.ContainsFunc(p.workers, func(w *worker) bool { return w.mayBorrow() && w.usage.CpuLoad < low })
	for _, a := range p.accounts {
		cpu, slots := a.holder.usage.GetCpuLoad(), a.holder.slots()
		switch {
		case cpu > high && a.demand.CpuLoad > giantCPU && elsewhere && !a.pinned():
			// Slots that it does not book are no relief.
			a.shed = min(max(a.shed, slots-a.home.booked)+slots*elapsed/shedSeconds, slots-1)
		case cpu < low || a.unmet > 0.1*a.target:
			a.shed = max(a.shed-slots*elapsed/regainSeconds, 0)
		}
	}
}

// homeLimit is the most slots that the crawl may use on its holder.
func (a *account) homeLimit() float64 {
	if a.shed == 0 {
		return math.Inf(1)
	}
	return a.holder.slots() - a.shed
}
