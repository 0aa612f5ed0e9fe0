package pipeline

import (
	"sync/atomic"
	"time"
)

const (
	// A crawl stops fetching while maxBacklog of its responses wait for the CPU: fetching
	// seconds ahead of the CPU only takes slots and memory from others. A large response
	// counts once more for each backlogUnitBytes, but it takes six to fill the backlog.
	maxBacklog       = 48
	backlogUnitBytes = 96 << 10

	// cpuBoundFor is how long a crawl counts as limited by the CPU after its backlog was full.
	cpuBoundFor = 2 * time.Second
)

// A backlog counts one crawl's responses that are fetched and not yet delivered.
type backlog struct {
	units    atomic.Int32
	caughtUp atomic.Pointer[time.Time] // when it last stopped being full
}

func backlogUnits(responseBytes int64) int32 {
	return int32(min(1+responseBytes/backlogUnitBytes, maxBacklog/6))
}

func (b *backlog) add(units int32) { b.units.Add(units) }

// remove reports whether the backlog was full until now.
func (b *backlog) remove(units int32) bool {
	left := b.units.Add(-units)
	if left >= maxBacklog || left+units < maxBacklog {
		return false
	}
	b.caughtUp.Store(new(time.Now()))
	return true
}

func (b *backlog) full() bool { return b.units.Load() >= maxBacklog }

func (b *backlog) recentlyFull() bool {
	at := b.caughtUp.Load()
	return b.full() || at != nil && time.Since(*at) < cpuBoundFor
}
