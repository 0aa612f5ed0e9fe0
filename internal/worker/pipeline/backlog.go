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
	largestUnits     = maxBacklog / 6

	// A crawl is behind while its responses wait longer than lateAfter for their turns. Each of its visits then waits for the
	// last response before the next request. Otherwise hundreds of polite crawls would each fill a backlog, and with those the
	// worker's memory, and all would stand still until that had been worked off.
	lateAfter = 250 * time.Millisecond

	// cpuBoundFor is how long a crawl counts as limited by the CPU after its backlog was full.
	cpuBoundFor = 2 * time.Second
)

// A backlog counts one crawl's responses that are fetched and not yet delivered.
type backlog struct {
	units    atomic.Int32
	heldBack atomic.Bool               // a visit has been told to wait because the crawl is behind
	caughtUp atomic.Pointer[time.Time] // when it last stopped being full
	lateAt   atomic.Pointer[time.Time] // when the latest response had its turn, if that was late
}

func backlogUnits(responseBytes int64) int32 {
	return int32(min(1+responseBytes/backlogUnitBytes, largestUnits))
}

func (b *backlog) add(units int32) { b.units.Add(units) }

// noteWait takes the time for which a response has waited for its first turn.
func (b *backlog) noteWait(waited time.Duration) {
	if waited > lateAfter {
		b.lateAt.Store(new(time.Now()))
	} else {
		b.lateAt.Store(nil)
	}
}

func (b *backlog) isBehind() bool {
	at := b.lateAt.Load()
	return at != nil && time.Since(*at) < cpuBoundFor
}

// remove reports whether the backlog may have stopped the crawl until now.
func (b *backlog) remove(units int32) bool {
	left := b.units.Add(-units)
	if left >= maxBacklog || left+units < maxBacklog && !b.heldBack.Swap(false) {
		return false
	}
	b.caughtUp.Store(new(time.Now()))
	return true
}

func (b *backlog) full() bool { return b.units.Load() >= maxBacklog }

// holdsBack reports whether a crawl with so many visits must wait before its next request.
func (b *backlog) holdsBack(visits func() int) bool {
	if b.lateAt.Load() == nil {
		return b.full()
	}
	most := int32(min(largestUnits*max(visits()-1, 0), maxBacklog-1))
	if b.units.Load() <= most {
		return false
	}
	b.heldBack.Store(true)
	return b.units.Load() > most // A removal may have come before the mark.
}

func (b *backlog) recentlyFull() bool {
	at := b.caughtUp.Load()
	return b.full() || at != nil && time.Since(*at) < cpuBoundFor
}
