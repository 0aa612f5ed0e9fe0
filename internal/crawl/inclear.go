package crawl

import (
	"fmt"
	"slices"
)

// maxClearBytes bounds the names in Spec.InClear, since they lie in the ledger.
const maxClearBytes = 8 << 10

// moreNames is the last entry of a Spec.InClear that is cut short.
const moreNames = "and %d more"

// MergeInClear returns the names of two lists as a Spec.InClear. If the names are too many, the last entry says how many more there are at least.
func MergeInClear(a, b []string) (names []string) {
	total := 0
	for _, list := range [][]string{a, b} {
		if last, more := len(list)-1, 0; last >= 0 {
			if _, err := fmt.Sscanf(list[last], moreNames, &more); err == nil {
				list, total = list[:last], max(total, last+more)
			}
		}
		names = append(names, list...)
	}
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	total = max(total, len(names))
	room := maxClearBytes
	for i, name := range names {
		if room -= len(name) + len(`"",`); room < 0 {
			names = names[:i]
			break
		}
	}
	if total > len(names) {
		return append(names, fmt.Sprintf(moreNames, total-len(names)))
	}
	return names
}
