//go:build linux

package main

import "testing"

func TestAPartialAnswerNeedsAStoreInTrouble(t *testing.T) {
	for name, c := range map[string]struct {
		fault       string
		sent, takes float64
		held        bool
	}{
		"the store hangs":        {"store-hangs", 105, 1, true},
		"it has just returned":   {"store-hangs", 120, 1, true},
		"before its trouble":     {"store-hangs", 90, 5, false},
		"long after its trouble": {"store-hangs", 130, 5, false},
		"a worker's trouble":     {"cut-worker-from-store", 105, 5, false},
		"a frozen coordinator":   {"freeze-coordinator", 105, 5, true},
		"without waiting for it": {"freeze-coordinator", 105, 1, false},
	} {
		j := &judge{History: &History{Faults: []*Fault{{Name: c.fault, T0: 100, T1: 110}}}, checked: map[int]int{}, breaches: map[int][]string{}}
		if j.judgePartial(&Call{T0: c.sent, T1: c.sent + c.takes}); len(j.breaches[78]) == 0 != c.held {
			t.Errorf("%s: the breaches are %q", name, j.breaches[78])
		}
	}
}
