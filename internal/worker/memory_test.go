package worker

import (
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/share/memory"
)

func TestWorkerRefusesMemoryThatItCouldNotKeepTo(t *testing.T) {
	if err := (Config{Slots: 64, MemoryBytes: 128 << 20}).Check(); err == nil || !strings.Contains(err.Error(), "148 MiB") {
		t.Errorf("64 slots in 128 MiB: %v", err)
	}
	for _, cfg := range []Config{{Slots: 16, MemoryBytes: 128 << 20}, {Slots: 64, MemoryBytes: 148 << 20}, {Slots: 512, MemoryBytes: 512 << 20}} {
		pools := divisible(cfg.MemoryBytes, cfg.reservedBytes()) / 100 * accountedPercent
		if err := cfg.Check(); err != nil || pools+cfg.reservedBytes() > cfg.MemoryBytes {
			t.Errorf("%d slots in %d MiB, with pools of %d MiB: %v", cfg.Slots, cfg.MemoryBytes>>20, pools>>20, err)
		}
	}
}

func TestCrawlsAndTheHeapLeaveAChildProcessItsMemory(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	synctest.Test(t, func(t *testing.T) {
		const heap, child = 1 << 40, 128 << 20
		var resident atomic.Int64
		tree := memory.NewTree(512 << 20)
		go makeRoomFor(t.Context(), resident.Load, tree, heap)
		var frontiers []*memory.Charge
		for range 4 {
			frontiers = append(frontiers, tree.Open("library", nil).Charge(memory.Elastic, 0))
		}
		allowedBeside := func(bytes int64) (sum int64) {
			resident.Store(bytes)
			time.Sleep(time.Second)
			for range 2 { // The first asks change what the others get.
				sum = 0
				for _, f := range frontiers {
					sum += f.Ask(memory.Request{Want: heap})
				}
				tree.Divide()
			}
			return sum
		}
		alone, beside := allowedBeside(0), allowedBeside(child)
		if limit := debug.SetMemoryLimit(-1); limit != heap-child || alone-beside < child*9/10 {
			t.Errorf("the heap may have %d bytes, and crawls %d in place of %d", limit, beside, alone)
		}
		if again := allowedBeside(0); again < alone*9/10 || debug.SetMemoryLimit(-1) != heap {
			t.Errorf("afterwards crawls get %d bytes in place of %d", again, alone)
		}
	})
}
