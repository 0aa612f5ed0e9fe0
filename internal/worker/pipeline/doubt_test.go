package pipeline

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/share/memory"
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
		c.Reserve(size)
		if c.chargeUnread(waiting, 0); !c.ShouldFlush() {
			t.Error("once they are pages, it does not ask")
		}
	})
}

func TestResponsesThatWaitForTheCPUKeepConnectionsShort(t *testing.T) {
	withRig(t, ample(t), nil, func(t *testing.T, r *rig) {
		c := r.crawl("a")
		waiting := &response{memory: c.Reserve(0)}
		for size, want := range map[int64]bool{0: false, memory.MaxPagesBytes/2 + 1: true} {
			if c.chargeUnread(waiting, size); c.endsDoubtEarly() != want || c.ShouldFlush() || !c.HasMemory() {
				t.Errorf("with %d bytes, it ends them: %v, and asks for a commit: %v", size, c.endsDoubtEarly(), c.ShouldFlush())
			}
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
