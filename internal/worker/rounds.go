package worker

import (
	"sync"
	"time"
)

const (
	// A round lasts at least roundsPerAnswer times as long as the ledger takes to
	// answer a commit, but no longer than longestRound for that reason.
	roundsPerAnswer = 10
	longestRound    = 5 * time.Second
)

// rounds says when the crawls commit, unless one is in a hurry. Doing so together
// is what lets them share a pack.
//
// A commit costs the ledger the same however many pages it holds, so a ledger that
// is slow gets fewer. That also leaves gaps for a user's change to a crawl, which
// must be decided again whenever a commit gets in before it.
type rounds struct {
	origin   time.Time
	interval time.Duration

	mu         sync.Mutex
	lastAnswer time.Time
	took       [2]time.Duration // the last commit, and the one before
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
	stretched := min(roundsPerAnswer*min(r.took[0], r.took[1]), longestRound)
	if now.Sub(r.lastAnswer) > 2*longestRound {
		stretched = 0 // a worker that only borrows would never learn better
	}
	length := max(r.interval, stretched.Truncate(r.interval))
	return r.origin.Add(now.Sub(r.origin).Truncate(length) + length)
}
