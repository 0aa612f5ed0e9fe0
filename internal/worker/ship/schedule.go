package ship

import (
	"math/rand/v2"
	"time"
)

const (
	// The commit interval grows to intervalPerLatency times what the ledger takes to answer
	// a commit, or to what the ledger advises, but for those reasons not beyond maxInterval.
	intervalPerLatency = 10
	maxInterval        = 5 * time.Second
)

// A schedule says when a worker's crawls commit. Doing so together is what lets them share a pack.
//
// A commit costs the ledger the same however many pages it holds, so a ledger that
// is slow, or has very many crawls, gets fewer. That also leaves gaps for a user's
// change to a crawl, which is decided again whenever a commit gets in before it.
type schedule struct {
	origin   time.Time
	interval time.Duration // as configured; the one in use is a multiple of it

	lastAnswer time.Time
	latencies  [2]time.Duration // of the last commit, and of the one before
}

// newSchedule picks a random origin, so that workers which start together do not commit together.
func newSchedule(now time.Time, interval time.Duration) schedule {
	return schedule{origin: now.Add(-rand.N(max(maxInterval, interval))), interval: interval}
}

// answered notes how long a commit took. Commits that overlap count as one, so an
// election, which holds up all that are open, is not taken for overload.
func (s *schedule) answered(sent, now time.Time) {
	if !sent.Before(s.lastAnswer) {
		s.lastAnswer, s.latencies = now, [2]time.Duration{now.Sub(sent), s.latencies[0]}
	}
}

// next returns the first moment to commit after now.
func (s *schedule) next(now time.Time, advised time.Duration) time.Time {
	wanted := advised
	// Old latencies are forgotten, since a worker that only borrows never measures new ones.
	if now.Sub(s.lastAnswer) < 2*maxInterval {
		wanted = max(wanted, intervalPerLatency*min(s.latencies[0], s.latencies[1]))
	}
	interval := max(s.interval, min(wanted, maxInterval).Truncate(s.interval))
	return s.origin.Add(now.Sub(s.origin).Truncate(interval) + interval)
}
