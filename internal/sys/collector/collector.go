// Package collector has Go's garbage collector run as often as is cheap. By itself that lets the heap grow by a multiple of all
// that is live. But its work lies in the pointers, and records, seeds and snapshots have none.
package collector

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const slackBytes, leastPercent = 24 << 20, 25

// A Pace says how far the heap may grow between collections.
type Pace struct {
	PercentOfScanned, MostPercentOfLive int
}

// Keep keeps to the pace until ctx ends, unless the environment says otherwise.
func (p Pace) Keep(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for last, goesOn := 0, os.Getenv("GOGC") == ""; goesOn; goesOn = wait.Sleep(ctx, time.Second) {
		metrics.Read(heap)
		if percent := p.percent(heap[0].Value.Uint64(), heap[1].Value.Uint64()); percent != last { // Each change stops the world.
			debug.SetGCPercent(percent)
			last = percent
		}
	}
}

func (p Pace) percent(scanned, live uint64) int {
	return min(max(int(uint64(p.PercentOfScanned)*(scanned+slackBytes)/max(live, 1<<20)), leastPercent), p.MostPercentOfLive) / 5 * 5
}
