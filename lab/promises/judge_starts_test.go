//go:build linux

package main

import "testing"

func TestAStartsClockWaitsOnlyForARestoreFromASlowStore(t *testing.T) {
	for name, c := range map[string]struct {
		fault                      string
		slowUntil, submitted, want float64
	}{
		"a slow store":             {"empty-disks", 30, 13, 16},
		"slow for one request":     {"old-majority", 13, 13, 14},
		"a store that is not slow": {"empty-disks", 5, 13, 0},
		"a submission afterwards":  {"empty-disks", 30, 16, 0},
		"a submission before":      {"empty-disks", 30, 9, 0},
		"a restart on their disks": {"bad-bit", 30, 13, 0},
	} {
		j := &judge{History: &History{
			Setup:  &Setup{CoordinatorIPs: []string{"a", "b", "c"}},
			Faults: []*Fault{{Name: c.fault, T0: 10, T1: 20}},
			Changes: []*Change{
				{T: 1, Kind: "store", Mode: "slow"}, {T: c.slowUntil, Kind: "store"},
				{T: 11, Kind: "start", Node: "a"}, {T: 12, Kind: "start", Node: "b"}, {T: 15, Kind: "start", Node: "c"},
			},
		}}
		if got := j.restoreEnd(c.submitted); got != c.want {
			t.Errorf("%s: the clock begins at %v, not %v", name, got, c.want)
		}
	}
}

func TestAPoolAllowsOneLateStartInAHundred(t *testing.T) {
	for late, held := range map[int]bool{20: true, 30: false} {
		j, starts := &judge{checked: map[int]int{}, breaches: map[int][]string{}}, make([]start, 2500)
		for i := range late {
			starts[i].wait = startWithin + 0.1
		}
		if j.checkPooled(starts); len(j.breaches[8]) == 0 != held {
			t.Errorf("with %d late starts, the breaches are %q", late, j.breaches[8])
		}
	}
}
