// Package jury has the rules by which workers ride out a restart of the coordinators: they go on fetching without a renewal.
//
// A worker cannot tell by itself whether the ledger is gone, or is about to end its lease. So the ledger names a few workers
// as a jury, and each renewal says who they are. A juror vouches for whoever asks while most coordinators turn its own beats away.
// That condition only keeps rides rare. Sites are safe by these rules, even if jurors vouch while the ledger works:
//
//  1. A worker rides only on the word of [ToRide] jurors, for timing.ShortTTL from its asking, and for at most timing.RideFor from its last renewal.
//  2. A permit that has stopped stays so until a renewal.
//  3. The ledger ends a lease, or confirms a stop that the holder has not, only once [ToEnd] jurors have not vouched for timing.ShortTTL,
//     or once timing.RideFor has passed. One of those is among any that could keep the ride going, so the permit has stopped.
//  4. A juror that has restarted may have vouched until then.
//  5. Workers hear of a jury only once the store has it, so that no restore loses it.
//  6. The ledger also asks the former jury, for timing.RideFor after a change.
//  7. Old disks may pass for good ones, and lack a rider's hosts. So after a restart the gate grants nothing while a lease is unheard
//     that has been renewed since, or that the jury may have kept going until the restart.
//  8. A worker whose ride has ended gives up its hosts when a restarted ledger renews its lease.
//
// The worker's side is worker/session/ride.go, and the ledger's is ledger/rides.go. See journal/286-a-jury-of-workers.md.
package jury

import (
	"maps"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/wire/timing"
)

// The sizes of a jury that is not empty.
const (
	Smallest = 2
	Largest  = 8
)

// ToEnd is how many of a jury the ledger needs. It is at most half, so that the loss of one rack of two delays no recovery.
func ToEnd(size int) int { return size / 2 }

// ToRide is how many of a jury a worker needs.
func ToRide(size int) int { return size - ToEnd(size) + 1 }

// Anybody stands for all leases in [Memory.Quiet].
const Anybody = ""

// A Memory is when one process last prolonged each lease's permit, by answering a beat or by vouching. It is safe for concurrent use.
type Memory struct {
	mu     sync.Mutex
	forgot time.Time // it may have prolonged any until then, as an earlier process
	last   map[string]time.Time
}

// NewMemory returns that of a process which begins now.
func NewMemory(now time.Time) *Memory { return &Memory{forgot: now, last: map[string]time.Time{}} }

// Note must be called before the answer is sent.
func (m *Memory) Note(now time.Time, lease string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, name := range []string{lease, Anybody} {
		if now.After(m.last[name]) { // Callers may overtake each other.
			m.last[name] = now
		}
	}
	if now.Sub(m.forgot) > 4*timing.LeaseTTL {
		m.forgot = now.Add(-timing.LeaseTTL)
		maps.DeleteFunc(m.last, func(_ string, at time.Time) bool { return at.Before(m.forgot) })
	}
}

// Quiet returns for how long the process is sure not to have prolonged each lease's permit.
func (m *Memory) Quiet(now time.Time, leases []string) []time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	quiet := make([]time.Duration, len(leases))
	for i, lease := range leases {
		quiet[i] = min(now.Sub(m.forgot), now.Sub(m.last[lease]))
	}
	return quiet
}
