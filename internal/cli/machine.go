package cli

// This file fits a node's defaults to its machine, or to its cgroup.

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/harborlight/fairshare/internal/sys/collector"
)

const (
	slotsPerCore  = 64
	memoryPerCore = 512 << 20

	// What a browser can take with a hostile page, and what its renderer takes beside.
	memoryPerBrowser, memoryOfRenderer = 1300 << 20, 512 << 20
)

// A machine is what one node may use.
type machine struct {
	cores       int
	memoryBytes int64
}

// thisMachine leaves a part of the memory for the page cache and for child processes.
func thisMachine() machine {
	m := machine{cores: runtime.GOMAXPROCS(0), memoryBytes: math.MaxInt64} // Go obeys the cgroup's limit on CPU itself.
	for _, limit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		if bytes, err := limit(); err == nil && bytes > 0 && bytes <= math.MaxInt64 {
			m.memoryBytes = min(m.memoryBytes, int64(bytes)/4*3)
		}
	}
	return m
}

func (m machine) workerMemory() int64 { return min(int64(m.cores)*memoryPerCore, m.memoryBytes) }

func (m machine) workerSlots(memoryBytes int64) int {
	return max(slotsPerCore, min(m.cores*slotsPerCore, int(memoryBytes/(memoryPerCore/slotsPerCore))))
}

func (m machine) browsers() int {
	return int(max(1, min(int64(m.cores)+1, (m.memoryBytes-memoryOfRenderer)/memoryPerBrowser)))
}

// spareOfRenderer is the memory that a renderer with so many browsers leaves.
func (m machine) spareOfRenderer(browsers int) int64 {
	return max(0, m.memoryBytes-memoryOfRenderer-int64(browsers)*memoryPerBrowser)
}

// tuneForCoordinator sets Go's runtime up for a small heap and many tiny calls, unless the
// environment says otherwise. With many cores, the scheduler wastes CPU looking for work. With
// too few, every call waits while the garbage collector takes two or three of them.
func tuneForCoordinator(ctx context.Context) {
	const cores = 8
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > cores {
		runtime.GOMAXPROCS(cores)
	}
	go collector.Pace{PercentOfScanned: 500, MostPercentOfLive: 300}.Keep(ctx)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(thisMachine().memoryBytes)
	}
}
