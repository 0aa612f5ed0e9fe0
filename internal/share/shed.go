package share

import "math"

const (
	// Where slots are to spare, a giant's fetching leaves its holder above
	// shedCPU, and comes back below half of that.
	shedCPU = 0.6

	// The work goes to this many borrowers at least, or the one that got it all would
	// be the next to run hot.
	shedBorrowers = 6

	// A crawl that cannot place this part of its target takes its slots back.
	maxUnmet = 0.08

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
	var cool float64
	for _, w := range p.workers {
		if w.mayBorrow() && w.usage.CpuLoad < high {
			cool++
		}
	}
	for _, a := range p.accounts {
		cpu, slots := a.holder.usage.GetCpuLoad(), a.holder.slots()
		switch {
		case a.unmet > maxUnmet*a.target:
			a.shed, a.spread = max(a.shed-a.unmet, 0), 1
		case cpu > high && a.demand.CpuLoad > giantCPU && cool > 0 && !a.pinned():
			if a.shed == 0 {
				a.spread = min(cool, shedBorrowers)
			}
			// Slots that it does not book are no relief.
			a.shed = min(max(a.shed, slots-a.home.booked)+slots*elapsed/shedSeconds, slots-1)
		case cpu < low:
			a.shed = max(a.shed-slots*elapsed/regainSeconds, 0)
		}
	}
}

// limit is the most slots that the part may book.
func (pt *part) limit() float64 {
	switch a := pt.account; {
	case a.shed == 0 || a.pinned():
		return math.Inf(1)
	case pt == a.home:
		return a.holder.slots() - a.shed
	default:
		return max(2, a.target/a.spread)
	}
}
