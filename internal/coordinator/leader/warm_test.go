package leader

import (
	"strconv"
	"testing"
	"time"
)

func TestWarmingWorkersShareOneBudget(t *testing.T) {
	const budget, workers = 100 << 20, 50
	b, now := newWarmBudget(budget), time.Unix(1e9, 0)
	for _, warming := range []int{1, 30, 3, 50, 2} {
		var sum, least int64
		for range 8 { // rounds of reports, enough to forget those that have stopped
			now, sum, least = now.Add(500*time.Millisecond), 0, budget
			for w := range workers {
				rate := b.report(now, strconv.Itoa(w), w < warming, workers)
				if sum += rate; w < warming {
					least = min(least, rate)
				}
			}
		}
		if sum > budget || least*int64(warming) < budget*8/10 {
			t.Errorf("with %d warming, all may read %d bytes a second, and one of them %d", warming, sum, least)
		}
	}
}
