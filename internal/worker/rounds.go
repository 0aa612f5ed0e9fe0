package worker

import (
	"sync"
	"time"
)

const (
	// A round lasts at least roundsPerAnswer times as long as the ledger takes to
	// answer a commit, and as long as it advises, but no longer than longestRound for
	// those reasons.
	roundsPerAnswer = 10
	longestRound    = 5 * time.Second
)

// rounds says when the crawls commit, unless one is in a hurry. Doing so together
// is what lets them share a pack.
//
// A commit costs the ledger the same however many pages it holds, so a ledger that
// is slow, or has very many crawls, gets fewer. That also leaves gaps for a user's
// change to a crawl, which is decided again whenever a commit gets in before it.
type rounds struct {
	origin   time.Time
	interval time.Duration

	mu         sync.Mutex
	advised    time.Duration
	lastAnswer time.Time
	took       [2]time.Duration // the last commit, and the one before
}

func (r *rounds) advise(length time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.advised = length
}

// answered notes how long a commit took. Commits that overlap count as one, so an
// election, which holds up all that are open, is not taken for overload.
func (r *rounds) answered(sent, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !sent.Before(r.lastAnswer) {
		r.lastAnswer, r.took = now, [2]time.Duration{now.Sub(sent), r.took[0]}
	}
}

// next returns the first round after now.
func (r *rounds) next(now time.Time) time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	wanted := r.advised
	if now.Sub(r.lastAnswer) < 2*longestRound { // or a worker that only borrows would never learn better
		wanted = max(wanted, roundsPerAnswer*min(r.took[0], r.took[1]))
	}
	length := max(r.interval, min(wanted, longestRound).Truncate(r.interval))
	return r.origin.Add(now.Sub(r.origin).Truncate(length) + length)
}
