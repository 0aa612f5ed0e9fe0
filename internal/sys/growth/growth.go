// Package growth lets tests see how much memory and work something takes. They must not run in parallel with others.
package growth

import "runtime"

// Allocated returns the bytes that work allocates, whether or not it keeps them.
func Allocated(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}
