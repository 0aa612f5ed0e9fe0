package leader

import "time"

const (
	// A worker counts as warming for warmMemory after it last said so, which bridges
	// the gaps between its downloads.
	warmMemory = 2 * time.Second

	// standingPart of the budget is spread over all workers, so that one that begins
	// to warm need not wait for the leader.
	standingPart = 0.125
)

// A warmBudget divides a rate of reads from the store among the workers that are
// filling their caches. However many large crawls resume at once, the store then has
// room for commits and for small crawls. It is not safe for concurrent use.
type warmBudget struct {
	bytesPerSecond float64
	warming        map[string]time.Time // by lease: when it last said so
	swept          time.Time
}

// newWarmBudget returns a budget for the whole cluster.
func newWarmBudget(bytesPerSecond int64) *warmBudget {
	return &warmBudget{bytesPerSecond: float64(bytesPerSecond), warming: map[string]time.Time{}}
}

// report returns the bytes a second that one of so many workers may read. The rates
// add up to the budget at most, once each worker has reported since the last began to warm.
func (b *warmBudget) report(now time.Time, lease string, warming bool, workers int) int64 {
	if warming {
		b.warming[lease] = now
	}
	if now.Sub(b.swept) >= warmMemory/4 {
		b.swept = now
		for lease, heard := range b.warming {
			if now.Sub(heard) > warmMemory {
				delete(b.warming, lease)
			}
		}
	}
	part := standingPart / float64(max(workers, 1))
	if _, ok := b.warming[lease]; ok {
		part += (1 - standingPart) / float64(len(b.warming))
	}
	return int64(part * b.bytesPerSecond)
}
