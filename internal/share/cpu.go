package share

// This file divides CPU like slots. Workers that have to wait for a CPU offer fewer slots, and those are divided by weight as ever.
//
// Slots do not bound the CPU that a cluster asks for. If that is more than there is, the kernel starves the busiest
// processes first, which are the holders of giants. Their loans lapse, and making those requests again takes more CPU
// still. So work is held back before it begins. The holders starve for work that their neighbours begin, so all the
// workers that share cores offer less together. See journal/78-cpu-as-slots.md and journal/481-polite-crawls-on-full-cores.md.

import (
	"math"
	"slices"
	"time"
)

const (
	// bearableWait is the mean wait for a CPU, in seconds, above which fewer slots are offered. The rare long waits,
	// which cost a loan or a lease, are many times the mean. It grows as the offer falls, since fewer slots may not shorten it.
	bearableWait = 0.025

	// Waits on cores that are idle for ampleIdle of the time are pauses, such as the host of a virtual machine causes.
	// Fewer slots would not shorten those. The work that a pause has held up fills the cores for less than shortSeconds.
	ampleIdle, shortSeconds = 0.08, 4.0

	// Workers have taken on too much if over bearableBehind of their small crawls are behind: see [Slicer.Behind].
	// A worker that keeps its own core busy does not wait for it, so only this shows that shortage.
	bearableBehind = 0.1

	// Workers that use less than leastPart of their cores are crowded by other programs. They bear mildWait, and their small crawls
	// are spared. Their giants are not: the kernel may give the workers no more than that part, and giants would choke them.
	leastPart, mildWait = 0.1, 2 * bearableWait

	// A worker that waits for loneWait, and loneFactor times as long as its neighbours, for loneSeconds, is short of CPU by itself, as under a quota.
	loneWait, loneFactor, loneSeconds = 0.15, 6, 4.0

	// The offer grows twice as fast after easeSeconds of ample idle time, three times after twice that, and so on.
	easeSeconds = 3.0

	// For waryTime after small crawls have been behind, the offer grows by only probePace in a request's time, unless the cores are
	// mostly idle. Their use follows a rise at once, and would be far past what the cores can bear before that showed.
	waryTime, probePace = 20 * time.Second, 0.08

	// A crawl is costly if its responses take costlyFrom times the usual CPU, over about costRequests of them.
	costlyFrom, costRequests = 4, 50

	// mostWithheld leaves every crawl something.
	mostWithheld = 1 - 1.0/128
)

// offerSlots decides how many slots each worker offers.
func (p *Planner) offerSlots(now time.Time, elapsed float64) {
	var slotSeconds, shares float64
	for _, a := range p.accounts {
		slotSeconds, shares = slotSeconds+a.share*a.latency(), shares+a.share
	}
	// A request costs most of its CPU when it ends, so a change of the offer shows only then.
	step := elapsed / (slotSeconds/max(shares, negligible) + reactionTime.Seconds())
	sharing := map[string][]*worker{}
	for _, w := range p.workers {
		if w.offer = w.slots(); w.usage == nil {
			continue
		}
		if w.ease += elapsed; w.usage.CpuIdle < ampleIdle || w.usage.CpuWaitS > loneWait || w.usage.Behind > 0 {
			w.ease = 0
		}
		if w.usage.Behind > 0 {
			w.waryUntil = now.Add(waryTime)
		}
		if w.full += elapsed; w.usage.CpuIdle >= ampleIdle && w.usage.Behind < bearableBehind {
			w.full = 0
		}
		if w.lone > loneSeconds && (w.withheld > 0 || w.usage.CpuWaitS > loneWait) {
			withhold([]*worker{w}, pressure{wait: w.usage.CpuWaitS * bearableWait / loneWait, idle: w.usage.CpuIdle}, step)
		} else {
			sharing[w.usage.Cores] = append(sharing[w.usage.Cores], w)
		}
	}
	for _, workers := range sharing {
		shared := pressureOn(now, workers)
		withhold(workers, shared, step)
		for _, w := range workers {
			if w.lone += elapsed; w.usage.CpuWaitS < max(loneWait, loneFactor*shared.wait) {
				w.lone = 0
			}
		}
	}
	p.findStarved()
	p.weighCosts()
}

// A pressure says how short of CPU some workers are.
type pressure struct {
	wait   float64 // seconds, as far as they count
	idle   float64 // the part of the cores' time
	behind float64 // the part of their small crawls
	wary   bool    // some have lately been behind
	brief  bool    // the cores have had time to spare until just now
	part   float64 // of the cores' time, what the workers use; 0 if that is unknown, or does not matter
}

// pressureOn takes workers that share cores.
func pressureOn(now time.Time, workers []*worker) (p pressure) {
	lenders := slices.DeleteFunc(slices.Clone(workers), func(w *worker) bool { return !w.lends() })
	if len(lenders) < 3 { // One sick worker cannot move the median of three.
		lenders = workers
	}
	p.idle = median(workers, func(w *worker) float64 { return w.usage.CpuIdle })
	p.wait = median(lenders, func(w *worker) float64 { return w.usage.CpuWaitS }) * max(0, 1-p.idle/ampleIdle)
	p.behind = median(workers, func(w *worker) float64 { return w.usage.Behind })
	p.brief = median(workers, func(w *worker) float64 { return w.full }) <= shortSeconds
	for _, w := range workers {
		p.part, p.wary = p.part+w.usage.CpuPart, p.wary || now.Before(w.waryUntil)
	}
	return p
}

func (p pressure) isCrowded() bool { return p.idle < ampleIdle && 0 < p.part && p.part < leastPart }

// pace is the part by which an offer that is bearable grows in a request's time.
func (p pressure) pace() float64 {
	if p.wary {
		return probePace + 2*p.idle*p.idle
	}
	return 0.25 + 2*p.idle
}

// weighCosts has a costly crawl served by its CPU and not by its slots, or all others would lose slots for its sake.
func (p *Planner) weighCosts() {
	var slots, withheld float64
	var costs []float64
	for _, w := range p.workers {
		slots, withheld = slots+w.slots(), withheld+w.withheld*w.slots()
	}
	p.withheld = withheld / max(slots, 1)
	for _, a := range p.accounts {
		if p.withheld > 0 && a.want > 1 && a.cost() > 0 {
			costs = append(costs, a.cost())
		}
	}
	slices.Sort(costs)
	for _, a := range p.accounts {
		if a.favor = 1; a.isShortOfCPU() && len(costs) > 0 && a.cost() > 0 {
			ratio := a.cost() / costs[(len(costs)-1)/2]
			a.favor = min(1, max(math.Pow(costlyFrom/ratio, 3), 1/ratio)) // It falls to 1/ratio by twice costlyFrom.
		}
	}
}

func (a *account) isShortOfCPU() bool { return a.holder != nil && a.holder.offered != nil }

// cost is the CPU that one of the crawl's responses takes, or 0 if that is not known yet.
func (a *account) cost() float64 {
	if a.requests < costRequests/2 {
		return 0
	}
	return a.cpuSeconds / a.requests
}

// findStarved marks the workers that still wait long though they offer little, while most have CPU to spare. Their crawls are better off there.
func (p *Planner) findStarved() {
	short := 0
	for _, w := range p.workers {
		if w.withheld > 0 {
			short++
		}
	}
	for _, w := range p.workers {
		w.starved = 2*short < len(p.workers) && w.withheld > 0.5 && (w.starved || w.usage.CpuWaitS > loneWait)
	}
}

func median(workers []*worker, of func(*worker) float64) float64 {
	values := make([]float64, len(workers))
	for i, w := range workers {
		values[i] = of(w)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func (w *worker) lends() bool {
	return slices.ContainsFunc(w.held, func(a *account) bool { return len(a.bookings) > 2 })
}

// withhold changes the offer of workers that share cores, by a step of so many requests' time.
func withhold(workers []*worker, p pressure, step float64) {
	var slots, offered, used float64
	for _, w := range workers {
		slots, offered = slots+w.slots(), offered+(1-w.withheld)*w.slots()
		used += w.usage.SteadyBusy
		for _, u := range w.usage.Flows {
			used += u.Busy
		}
	}
	excess := max(p.wait/bearableWait*math.Cbrt(offered/slots), math.Cbrt(p.behind/bearableBehind))
	switch {
	case p.brief && offered == slots:
	case excess <= 1:
		ease := median(workers, func(w *worker) float64 { return w.ease })
		offered *= math.Exp(min((1-excess)*p.pace()*(1+ease/easeSeconds)*step, 0.25))
	case p.isCrowded() && p.wait < mildWait && p.behind == 0:
		offered *= math.Exp(min((1-p.part/leastPart)*step, 0.25))
	default:
		// Slots that lie idle cost nothing, and those in use take time to come free.
		next := min(offered*math.Pow(min(excess, 8), -step/2), max(1.1*used, 0.8*offered))
		offered = max(next, min(offered, 0.7*used))
	}
	withheld := min(1-offered/slots, mostWithheld)
	if !(withheld > negligible) {
		withheld = 0
	}
	var together *float64
	if withheld > 0 {
		together = new((1 - withheld) * slots)
	}
	for _, w := range workers {
		w.withheld, w.offer, w.offered = withheld, (1-withheld)*w.slots(), together
		w.crowded, w.wary = p.isCrowded(), p.wary
	}
}

// free is the slots that can still be booked on the worker. A loan costs its holder CPU however small it is,
// so workers that share cores do not each offer less: some lie idle, and the others stay full.
func (w *worker) free() float64 {
	if w.offered == nil {
		return w.room
	}
	return min(w.room, *w.offered)
}
