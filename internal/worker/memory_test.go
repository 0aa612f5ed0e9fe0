package worker

import (
	"strings"
	"testing"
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
