package worker

import (
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestWorkerRefusesMemoryThatItCouldNotKeepTo(t *testing.T) {
	if err := (Config{Slots: 64, MemoryBytes: 128 << 20}).Check(); err == nil || !strings.Contains(err.Error(), "148 MiB") {
		t.Errorf("64 slots in 128 MiB: %v", err)
	}
	for _, cfg := range []Config{{Slots: 24, MemoryBytes: 128 << 20}, {Slots: 64, MemoryBytes: 148 << 20}, {Slots: 512, MemoryBytes: 512 << 20}} {
		pools := divisible(cfg.MemoryBytes, cfg.reservedBytes()) / 100 * (frontierPercent + budgetPercent + robotsPercent + repackPercent)
		if err := cfg.Check(); err != nil || pools+cfg.reservedBytes() > cfg.MemoryBytes {
			t.Errorf("%d slots in %d MiB, with pools of %d MiB: %v", cfg.Slots, cfg.MemoryBytes>>20, pools>>20, err)
		}
	}
}

func TestCrawlThatOutrunsTheCPUStopsEarlyAndComesBackWithoutABurst(t *testing.T) {
	withTenure(t, [3]time.Duration{}, func(t *testing.T, tenure *tenure, _ *storetest.Store) {
		f := newFlow(t.Context(), tenure, "bombs", 2, nil, tenure.permit)
		tenure.slots.apply(&wire.Grants{Level: 1.4, Grants: []*wire.Grant{{Crawl: "bombs", Weight: 2}}})
		bomb, waiting := countOf(4<<20), 0
		for ; f.mayFetch(); waiting++ {
			f.beginCapture(bomb)
		}
		f.finishCapture(bomb)
		if waiting != 6 || !f.mayFetch() || f.claimsLeft() != 3 {
			t.Errorf("it stopped at %d bombs, and came back with %d requests", waiting, f.claimsLeft())
		}
		if time.Sleep(outrunMemory); f.claimsLeft() < 64 {
			t.Errorf("having kept up for a while, it is still held to %d requests", f.claimsLeft())
		}
	})
}
