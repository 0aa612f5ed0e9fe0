package pipeline

import (
	"slices"
	"sync"
	"testing"
	"time"
)

func TestPagesThatStandTogetherAreDeliveredInTheirOrder(t *testing.T) {
	withRig(t, ample(t), html(""), func(t *testing.T, r *rig) {
		var mu sync.Mutex
		var got []int
		c := r.crawl("a")
		for n := range 5000 {
			c.submitInOrder(func() {
				mu.Lock()
				defer mu.Unlock()
				got = append(got, n)
			})
		}
		if c.finish(); len(got) != 5000 || !slices.IsSorted(got) {
			t.Errorf("%d are delivered; in order: %v", len(got), slices.IsSorted(got))
		}
	})
}

func TestConnectingIsNotChargedWithinATenthOfEachRequest(t *testing.T) {
	for connecting, want := range map[time.Duration]time.Duration{0: 0, 12 * time.Millisecond: 12 * time.Millisecond, time.Hour: connectOverhead} {
		v, free := &visit{connecting: connecting}, time.Duration(0)
		for range 32 {
			overhead := v.takeOverhead(20 * time.Millisecond)
			if free += overhead - requestOverhead; overhead > 2*time.Millisecond {
				t.Errorf("%v of 20 ms are free", overhead)
			}
		}
		if free != want {
			t.Errorf("%v of %v are free", free, connecting)
		}
	}
}
