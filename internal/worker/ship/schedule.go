package ship

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// The commit interval grows to so many times what the ledger takes to answer a commit, or the store
	// to take a pack, or to what the ledger advises, but for those reasons not beyond maxInterval.
	intervalPerCommit = 10
	intervalPerUpload = 5
	maxInterval       = 5 * time.Second
	// While uploads take longer than this, no crawl's hurry earns it a pack between two others.
	slowUpload = 300 * time.Millisecond
	// A hand-over does, for about as long as a drain may take.
	rushTime = 3 * maxInterval
)

// A schedule says when a worker's crawls commit. Doing so together is what lets them share a pack.
//
// A commit costs the ledger the same however many pages it holds, so a ledger that
// is slow, or has very many crawls, gets fewer. That also leaves gaps for a user's
// change to a crawl, which is decided again whenever a commit gets in before it.
// A store that has more requests than it can serve gets fewer too, or its queue would grow until they time out.
type schedule struct {
	origin   time.Time
	interval time.Duration // as configured; the one in use is a multiple of it

	commits, uploads latency
	uploading        []time.Time // when each open upload began
	lastUpload       time.Time
	rushedAt         time.Time
}

// newSchedule picks a random origin, so that workers which start together do not commit together.
func newSchedule(now time.Time, interval time.Duration) schedule {
	return schedule{origin: now.Add(-rand.N(max(maxInterval, interval))), interval: interval}
}

// next returns the first moment to commit after now.
func (s *schedule) next(now time.Time, advised time.Duration) time.Time {
	wanted := max(advised, intervalPerCommit*s.commits.lasting(now), intervalPerUpload*s.uploads.lasting(now))
	interval := max(s.interval, min(wanted, maxInterval).Truncate(s.interval))
	return s.origin.Add(now.Sub(s.origin).Truncate(interval) + interval)
}

func (s *schedule) beginUpload(sent time.Time) {
	s.uploading, s.lastUpload = append(s.uploading, sent), sent
}

func (s *schedule) endUpload(sent, now time.Time) {
	i := slices.Index(s.uploading, sent)
	s.uploading = slices.Delete(s.uploading, i, i+1)
	s.uploads.answered(sent, now)
}

// holdBack returns how long a new pack must stay open for the store's sake.
func (s *schedule) holdBack(now time.Time) time.Duration {
	took, waited := s.uploads.lasting(now), time.Duration(0)
	for _, sent := range s.uploading {
		waited = max(waited, now.Sub(sent))
	}
	if max(took, waited) <= slowUpload || now.Sub(s.rushedAt) < rushTime {
		return 0
	}
	apart := min(max(s.interval, intervalPerUpload*took), maxInterval)
	return apart - max(now.Sub(s.lastUpload), 0)
}

// A latency is how long the last two calls of one kind took.
type latency struct {
	lastAnswer time.Time
	took       [2]time.Duration
}

// answered counts calls that overlap as one, so an election, which holds up all that are open, is not taken for overload.
func (l *latency) answered(sent, now time.Time) {
	if !sent.Before(l.lastAnswer) {
		l.lastAnswer, l.took = now, [2]time.Duration{now.Sub(sent), l.took[0]}
	}
}

// lasting forgets old calls, since a worker that only borrows makes no new commits.
func (l *latency) lasting(now time.Time) time.Duration {
	if now.Sub(l.lastAnswer) >= 2*maxInterval {
		return 0
	}
	return min(l.took[0], l.took[1])
}
