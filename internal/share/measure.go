package share

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	// smoothingSeconds is the time over which measured use is averaged.
	smoothingSeconds = 2.0

	// doubtTime is how long a crawl's use must contradict its demand, or a loan
	// lie unused, before the plan changes. It covers the way of a grant to the
	// worker and of a report back.
	doubtTime = 3 * time.Second

	// maxTrust is how many times its reported demand a crawl can come to be given.
	maxTrust = 4.0

	// shunTime is how long a crawl prefers any other borrower to one that could not serve it.
	shunTime = 30 * time.Second

	// A worker is short of CPU above hotCPU, and has enough again below coolCPU.
	hotCPU  = 0.9
	coolCPU = 0.75
)

// measure reads the workers' reports into the accounts.
func (p *Planner) measure(now time.Time, elapsed float64) {
	for _, a := range p.accounts {
		a.inUse = 0
		for pt := range a.parts {
			pt.busy, pt.waiting = 0, 0
		}
	}
	smoothing := min(1, elapsed/smoothingSeconds)
	for _, w := range p.workers {
		var busy float64
		w.lapsed = 0
		for _, u := range w.usage.GetFlows() {
			busy += u.Busy
			if a := p.byCrawl[u.Crawl]; a != nil {
				a.inUse += u.Busy
				if pt := a.partOn(w); pt != nil {
					pt.busy, pt.waiting, pt.excessWait = u.Busy, u.Waiting, u.ExcessWait
				} else {
					w.lapsed += u.Busy
				}
			}
		}
		w.busy += (busy - w.busy) * smoothing
	}
	var short int
	for _, a := range p.accounts {
		if a.share < a.want {
			short++
		}
	}
	for _, a := range p.accounts {
		// Taking unused slots from a crawl only slows its recovery unless another wants them.
		rivalled := short > 1 || short == 1 && a.share >= a.want
		a.busy += (a.inUse - a.busy) * smoothing
		a.slack += (a.unused() - a.slack) * smoothing
		a.dropUnusedLoans(now)
		a.lacksConnections = a.isDrained()
		a.reviseWant(now, elapsed, rivalled)
		if rivalled && a.overBudget() {
			a.want = min(a.want, a.busy+0.02) // It is prompt, so its ceiling leaves it room to recover.
		}
	}
	for _, w := range p.workers {
		w.reviseOverhead(elapsed)
		w.rest(elapsed)
	}
}

func (a *account) partOn(w *worker) *part {
	for pt := range a.parts {
		if pt.worker == w {
			return pt
		}
	}
	return nil
}

// unused returns the granted slots for which the crawl had no request. A borrower that
// gets none at all while they queue at the holder is cut off, which says nothing of demand.
func (a *account) unused() float64 {
	var slots float64
	for pt := range a.parts {
		if pt.waiting < 0.3 && (pt.busy > 0 || a.home.waiting < 0.7) {
			slots += max(0, pt.booked-pt.busy)
		}
	}
	return min(slots, a.share-a.inUse)
}

// overBudget reports whether the crawl has used up a budget of its holder. While slots
// are short it is owed little more than it uses: what is booked for it and lies idle
// goes to whoever happens to be near, and not by weight.
func (a *account) overBudget() bool {
	return bottleneck(a.demand) == crawl.ByCPU || bottleneck(a.demand) == crawl.ByMemory
}

// isDrained reports whether connections queue at the crawl's smallest borrower
// while another worker has slots for them.
func (a *account) isDrained() bool {
	if len(a.loans) == 0 {
		return false
	}
	last := a.loans[len(a.loans)-1]
	if last.waiting < 0.3 && !a.lacksConnections {
		return false
	}
	for pt := range a.parts {
		if pt != last && pt.waiting < 0.3 && pt.busy < pt.granted-0.5-pt.burst() {
			return true
		}
	}
	return false
}

// backlogged reports whether the crawl had requests waiting wherever it may.
func (a *account) backlogged() bool {
	for pt := range a.parts {
		if pt.waiting < 0.7 && pt.maxRequests() == 0 {
			return false
		}
	}
	return true
}

// reviseWant corrects the reported demand, which is an estimate, by what the
// crawl does with its slots. Small demands are believed: they are too bursty to
// measure, and the slicers absorb their errors.
func (a *account) reviseWant(now time.Time, elapsed float64, rivalled bool) {
	tooMuch, plenty := 0.15*a.share, a.want+1
	if a.trust != 1 {
		// A want that is only our guess is given up more readily. On workers that it
		// fills, a crawl cannot show that it would use more, so a backlog has to do.
		tooMuch, plenty = 0.08*a.share, 0.9*a.want
	}
	under := (rivalled || stalled(a.demand)) && a.share >= 2 && a.slack > tooMuch
	over := a.share >= max(a.want, 1) && (a.busy > max(2, 1.1*a.want) || a.busy > plenty && a.backlogged())
	a.doubt += elapsed
	doubt := a.doubt - 2*a.demand.LatencyS // A slow crawl's use swings slowly.
	switch {
	case !under && !over || now.Sub(a.since) < doubtTime || a.demand.Slots <= 0:
		a.doubt = 0
	case over && doubt >= doubtTime.Seconds()/2:
		// It may be owed these slots, so give them ever faster, but stop to check
		// at the demand that it reports.
		limit := maxTrust
		if a.trust < 1 {
			limit = 1
		}
		if now.Sub(a.raised).Seconds() > 2*(doubtTime.Seconds()+2*a.demand.LatencyS) {
			a.growth = 1.1
		}
		a.trust = min(limit, a.growth*max(a.inUse, a.want)/a.demand.Slots)
		a.doubt, a.raised, a.growth = 0, now, min(a.growth*a.growth, 8)
	case under && doubt >= doubtTime.Seconds():
		a.trust = min(a.trust, max(1, a.busy, a.inUse)/a.demand.Slots)
		a.doubt, a.slack = 0, 0
	}
	if a.trust > 1 && (bottleneck(a.demand) == crawl.ByMaxSlots || a.busy < a.demand.Slots) {
		a.trust = 1
	}
	// One NaN would spread to every share.
	if a.want = a.steadyDemand() * a.trust; !(a.want > 0) {
		a.want = 0
	}
}

// steadyDemand believes a sharp fall only when it is reported twice. One report may
// catch a host between two URLs, and its worker would seem to have room for a move.
func (a *account) steadyDemand() float64 {
	if a.demand.Slots < 0.9*a.earlier {
		return a.earlier
	}
	return a.demand.Slots
}

// dropUnusedLoans ends loans that lie idle while the crawl runs, or queues, elsewhere.
// Such a borrower cannot reach the holder, or has no CPU or memory to spare.
func (a *account) dropUnusedLoans(now time.Time) {
	if len(a.loans)+len(a.shuns) == 0 {
		return
	}
	a.shuns = slices.DeleteFunc(a.shuns, func(s shun) bool { return now.After(s.until) })
	queues := false
	for pt := range a.parts {
		queues = queues || pt.waiting > 0.5 && pt.worker != a.holder
	}
	queues = queues || len(a.loans) == 1 && a.home.waiting > 0.5
	a.loans = slices.DeleteFunc(a.loans, func(pt *part) bool {
		dead := pt.busy == 0 && pt.booked >= 1 && a.inUse > 0
		if pt.waiting > 0.1 || !dead && (!queues || pt.busy >= pt.booked/4) {
			pt.usedAt = now
		}
		if now.Sub(pt.usedAt) < doubtTime {
			return false
		}
		a.shuns = append(a.shuns, shun{pt.worker, now.Add(shunTime)})
		return true
	})
}

// reviseOverhead follows what the worker's crawls lack of their grants, or lose by waiting.
// Left unbooked, that would fall on the few that happen to be there.
func (w *worker) reviseOverhead(elapsed float64) {
	const (
		followSeconds, maxOverhead = 5, 0.25
		// It takes several slots of room to spare prompt crawls one slot's worth of waiting.
		waitGain = 6
	)
	lack := -w.overhead
	yields := slices.ContainsFunc(w.parts, (*part).makesWay)
	if yields {
		lack = -w.lapsed
	}
	for _, pt := range w.parts {
		due := pt.granted
		if pt.account.pushed() {
			due = pt.booked
		}
		// A crawl of few connections does not wait while they rest, and lacks its grant all the same.
		if pt.makesWay() && (pt.waiting > 0.2 || pt.busy > pt.granted || pt.account.pinned()) {
			lack += due - pt.busy
		}
		if yields && !pt.account.steered() {
			lack += waitGain * pt.excessWait * pt.busy
		}
	}
	w.overhead = max(0, min(w.overhead+lack*elapsed/followSeconds, maxOverhead*w.slots()))
}

// makesWay reports whether the part would be smaller if its worker had less room.
func (pt *part) makesWay() bool {
	return pt.account.steered() || !pt.account.homebound() && pt.waiting > 0.5
}

// rest takes slots off a holder whose CPU is what starves its borrowers. A page
// that it lends costs it a fraction of one that it fetches.
func (w *worker) rest(elapsed float64) {
	const fullSwingSeconds = 10
	step := w.slots() * elapsed / fullSwingSeconds
	switch cpu := w.usage.GetCpuLoad(); {
	case cpu > hotCPU && slices.ContainsFunc(w.held, (*account).starvesBorrowers):
		w.rested = min(w.rested+step, w.slots()-1)
	case cpu < coolCPU:
		w.rested = max(w.rested-step/4, 0)
	}
}

// starvesBorrowers reports whether the crawl has demand left, and borrowers
// with CPU to spare that go short of more slots than its holder has given up.
func (a *account) starvesBorrowers() bool {
	if a.busy > 0.85*a.demand.Slots {
		return false
	}
	var short float64
	for _, pt := range a.loans {
		if pt.worker.usage.GetCpuLoad() < coolCPU && pt.waiting < 0.2 {
			short += pt.booked
		}
	}
	return short > max(a.home.booked, a.holder.rested)
}
