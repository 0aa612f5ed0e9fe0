package gate

import (
	"maps"
	"slices"
	"time"
)

// Surrender gives up every grant, ticket and turn, and takes no further ones from a gate before that epoch.
// It is for a lease that an earlier gate may have taken for ended. The tables keep their rests, and ask for their hosts again.
func (a *Agent) Surrender(now time.Time, leaderEpoch int64) {
	at := a.lock(now)
	defer a.mu.Unlock()
	a.resend()
	a.follow(at, leaderEpoch)
	for _, id := range slices.Sorted(maps.Keys(a.tables)) {
		for _, e := range a.tables[id].sorted() {
			e.exclusive = false
			e.stop()
			a.post(e)
			e.settle(at)
		}
	}
}
