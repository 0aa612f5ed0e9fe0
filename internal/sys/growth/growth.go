// Package growth lets tests see how much memory and work something takes. They must not run in parallel with others.
package growth

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
)

// Allocated returns the bytes that work allocates, whether or not it keeps them.
func Allocated(work func()) int {
	allocated := Meter()
	work()
	return allocated()
}

// Meter returns a function that gives the bytes allocated since. Under the race detector it gives zero: that drops a
// random quarter of what is put into a sync.Pool, so a bound would fail by chance. Only the usual build checks bounds.
func Meter() func() int {
	if detectsRaces() {
		return func() int { return 0 }
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	return func() int {
		runtime.ReadMemStats(&after)
		return int(after.TotalAlloc - before.TotalAlloc)
	}
}

var detectsRaces = sync.OnceValue(func() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
})
