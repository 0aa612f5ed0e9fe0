package pipeline

import (
	"slices"
	"sync"
	"testing"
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
