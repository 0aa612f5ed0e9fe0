package share

// This file finds the machines that are always late, such as a virtual machine whose host is overbooked. Such a machine has
// idle time, and fewer slots would not shorten its waits. A giant makes up for those with more requests at once, but a polite
// crawl loses them at every request. So its workers keep their slots for loans, and their crawls move away.

import "math"

const (
	// A machine is sluggish once its workers' usual wait for the CPU is over sluggishWait seconds, and sluggishFactor times
	// that of most workers. It stays so until the wait is under half of that.
	sluggishWait, sluggishFactor = 0.02, 4

	// The usual wait is a mean over usualSeconds, in which no wait counts for more than longestUsualWait. So it takes ten seconds of waits.
	usualSeconds, longestUsualWait = 20.0, 0.05
)

// findSluggish judges workers together if they share cores, since the kernel makes the busiest of those wait longest.
func (p *Planner) findSluggish(elapsed float64) {
	machines := map[string][]*worker{}
	var heard []*worker
	for _, w := range p.workers {
		if w.usage != nil {
			w.usualWait += (min(w.usage.CpuWaitS, longestUsualWait) - w.usualWait) * -math.Expm1(-elapsed/usualSeconds)
			machines[w.usage.Cores], heard = append(machines[w.usage.Cores], w), append(heard, w)
		}
	}
	if len(heard) == 0 {
		return
	}
	waits := map[string]float64{}
	for name, workers := range machines {
		waits[name] = median(workers, func(w *worker) float64 { return w.usualWait })
	}
	wait := func(w *worker) float64 { return waits[w.usage.Cores] }
	limit := max(sluggishWait, sluggishFactor*median(heard, wait))
	for _, w := range heard {
		w.sluggish = wait(w) > limit || w.sluggish && wait(w) > limit/2
	}
}
