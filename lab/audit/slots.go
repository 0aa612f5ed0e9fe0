package audit

import (
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/lab/record"
)

// Sites cannot tell one worker's requests from another's, so slots are checked for the
// cluster as a whole. That is exact on a cluster of one worker.

// SlotUse says how far the cluster went beyond its slots, in multiples of them.
type SlotUse struct {
	Most   float64 `json:"most"`    // open at any moment
	Mean5m float64 `json:"mean_5m"` // in the fullest five minutes; 0 if the run was shorter
	// Worker5m is the same for the fullest worker, by its own reports.
	Worker5m float64 `json:"worker_5m"`
}

const longWindow = 5 * time.Minute

// slotCeiling is the most requests that the contract lets a worker have open.
func slotCeiling(slots int) int { return slots + int(math.Ceil(2*math.Sqrt(float64(slots)))) }

// mostMean is the most that a worker may have open on average in five minutes. A request that is
// open at a window's edge is paid for in the next window, which counts for more on a small worker.
func mostMean(slots int) float64 { return 1.02*float64(slots) + 0.1 }

// checkSlots holds the requests to the workers of the cluster at its largest.
func (a *auditor) checkSlots(r *Report) {
	var largest record.Capacity
	for _, c := range a.Capacity {
		if c.Slots > largest.Slots {
			largest = c
		}
	}
	if len(largest.Workers) == 0 {
		return
	}
	var mayOpen, mayAverage float64
	for _, w := range largest.Workers {
		mayOpen, mayAverage = mayOpen+float64(slotCeiling(w.Slots)), mayAverage+mostMean(w.Slots)
	}
	open, at := a.mostOpen()
	if open > mayOpen {
		a.breach(Slots, "%.0f requests were open at %v, above the ceiling of %.0f", open, at, mayOpen)
	}
	mean := fullestMean(a.delivered(), tickOf(longWindow))
	if mean > mayAverage {
		a.breach(Slots, "%.1f requests were open on average for five minutes, on %d slots", mean, largest.Slots)
	}
	r.Slots = SlotUse{open / float64(largest.Slots), mean / float64(largest.Slots), a.fullestWorker()}
}

func (a *auditor) mostOpen() (most float64, at time.Duration) {
	var starts, ends []time.Duration
	for _, s := range a.stories {
		for _, span := range s.spans() {
			starts, ends = append(starts, span.start), append(ends, max(span.start, span.end))
		}
	}
	slices.Sort(starts)
	slices.Sort(ends)
	var ended int
	for i, start := range starts {
		for ended < i && ends[ended] <= start {
			ended++
		}
		if open := float64(i + 1 - ended); open > most {
			most, at = open, start
		}
	}
	return most, at
}

// delivered returns the mean number of open requests in each tick of the run.
func (a *auditor) delivered() []float64 {
	slots := make([]float64, tickOf(a.End)+1)
	for _, s := range a.stories {
		for i, got := range s.usage.got {
			if n := s.usage.first + i; n >= 0 && n < len(slots) {
				slots[n] += float64(got)
			}
		}
	}
	return slots
}

// fullestMean returns the largest mean of so many values in a row.
func fullestMean(values []float64, length int) (most float64) {
	var sum float64
	for i, v := range values {
		sum += v
		if i >= length {
			sum -= values[i-length]
		}
		if i+1 >= length {
			most = max(most, sum/float64(length))
		}
	}
	return most
}

// fullestWorker takes each answer about the cluster to stand for one tick, which is how often they are asked for.
func (a *auditor) fullestWorker() (most float64) {
	loads := map[string][]float64{}
	for _, c := range a.Capacity {
		for _, w := range c.Workers {
			loads[w.Name] = append(loads[w.Name], w.InUse/float64(max(w.Slots, 1)))
		}
	}
	for _, load := range loads {
		most = max(most, fullestMean(load, tickOf(longWindow)))
	}
	return most
}
