package cli

import "testing"

func TestDefaultsFollowTheMachine(t *testing.T) {
	const mib = 1 << 20
	for m, want := range map[machine]struct {
		memory          int64
		slots, browsers int
	}{
		{1, 64_000 * mib}:  {512 * mib, 64, 2},
		{32, 96_000 * mib}: {16_384 * mib, 2048, 33},
		{32, 6144 * mib}:   {6144 * mib, 768, 4},
		{4, 192 * mib}:     {192 * mib, 64, 1},
	} {
		if memory := m.workerMemory(); memory != want.memory || m.workerSlots(memory) != want.slots || m.browsers() != want.browsers {
			t.Errorf("%+v: %d MiB, %d slots and %d browsers, want %+v", m, memory/mib, m.workerSlots(memory), m.browsers(), want)
		}
	}
}
