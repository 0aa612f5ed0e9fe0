package pipeline

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/sys/wait"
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

func TestOnlyPagesThatCanBeStoredAskForAnEarlyCommit(t *testing.T) {
	const size = 3 << 20
	cfg := ample(t)
	cfg.Memory = memory.NewTree(4 * size)
	withRig(t, cfg, nil, func(t *testing.T, r *rig) {
		c := r.crawl("a")
		waiting := &response{memory: c.Reserve(0)}
		if c.chargeUnread(waiting, size); c.HasMemory() || c.ShouldFlush() {
			t.Errorf("while its responses wait, it has memory: %v, and asks: %v", c.HasMemory(), c.ShouldFlush())
		}
		resumed := c.resumed.Next()
		c.Reserve(size)
		if c.chargeUnread(waiting, 0); !c.ShouldFlush() || !wait.Closed(resumed) {
			t.Errorf("once they are pages, it asks: %v, and its visits are woken: %v", c.ShouldFlush(), wait.Closed(resumed))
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
