package main

import (
	"cmp"
	"slices"
)

// A real ledger answers 503 when its cores are taken, and many tests expect no fault. So tests on a real clock
// leave room for each other's bursts: each counts as most of a core or more, and as twice its mean.
// That also leaves room for Ceph, whose CPU no test's cost includes.
const (
	leastRealCores = 0.75
	realHeadroom   = 2
)

// coresFor says how many cores a test is given.
func coresFor(t test, c cost) float64 {
	if t.in.isSimulated() {
		return 1
	}
	return max(leastRealCores, realHeadroom*c.cpu/c.wall)
}

// runQueue runs all tests, the longest first. The running tests never need more than the cores that there are,
// unless one runs alone.
func runQueue(tests []test, costs costTable, cores func() int, run func(test) result) (results []result) {
	slices.SortStableFunc(tests, func(a, b test) int { return cmp.Compare(costs.of(b).wall, costs.of(a).wall) })
	ended, running, taken := make(chan result), 0, 0.0
	await := func() {
		r := <-ended
		results = append(results, r)
		running--
		taken -= coresFor(r.test, costs.of(r.test))
	}
	for _, t := range tests {
		need := coresFor(t, costs.of(t))
		for running > 0 && taken+need > float64(cores())+1e-6 {
			await()
		}
		running++
		taken += need
		go func() { ended <- run(t) }()
	}
	for running > 0 {
		await()
	}
	return results
}
