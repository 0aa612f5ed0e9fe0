package share

import (
	"math"
	"time"
)

const (
	// A Brake holds its worker's mean wait for a CPU at about bearableWait. The rare long
	// waits, which cost a loan or a lease, are many times the mean.
	bearableWait = 25 * time.Millisecond
	// It engages only at a multiple of that, so that a machine which is merely busy costs no crawl its share.
	// It lets go below another, once no crawl comes near the limit.
	starvedWait, calmWait = 4, 0.25
	// Each reading multiplies the limit by this power of bearableWait over the mean wait. So the limit
	// changes little near its aim, and doubles in about a second once there is CPU to spare.
	brakeGain = 0.1
	// A crawl may always have so many visits. Fewer would save little, since the calls that it needs stay.
	leastVisits = 8
)

// A Brake makes a worker begin fewer visits while its machine is short of CPU.
//
// Slots do not bound the CPU that a cluster asks for. If that is more than there is, the kernel starves
// the busiest processes first, which are the holders of giants. Their loans lapse, every request on
// them is aborted, and making those again takes more CPU still. Longer deadlines do not help, as the
// queues grow to fill them. So work is held back where it has cost nothing yet: before it begins.
//
// The limit is the same for each crawl, so it cuts those that have most, and no others. The zero value has none.
type Brake struct {
	wait  float64 // the mean of the last few readings, as a multiple of bearableWait
	limit float64 // zero while there is none
}

// Read takes how long the worker has just waited for a CPU, and the most visits that any of its crawls
// has. It returns the most that each may have from now on. Call it about twice a second.
func (b *Brake) Read(waited time.Duration, busiest int) (maxVisits int) {
	waited = min(waited, silenceTime/2) // One long freeze says little about the time after it.
	b.wait += (float64(waited)/float64(bearableWait) - b.wait) / 4
	most := float64(max(busiest, leastVisits))
	if b.limit == 0 && b.wait > starvedWait {
		b.limit = most
	}
	limit := b.limit * math.Pow(b.wait+negligible, -brakeGain)
	if limit == 0 || limit > 2*most && b.wait < calmWait {
		b.limit = 0
		return math.MaxInt32
	}
	// Visits take time to begin and to end, and the limit must not run away from them meanwhile.
	b.limit = min(max(limit, min(b.limit, most/2), leastVisits), 2*most)
	return int(b.limit)
}
