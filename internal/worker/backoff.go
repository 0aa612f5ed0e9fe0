package worker

import (
	"sync"
	"time"
)

const (
	// For each further grant's worth of requests that lapses have wasted, a borrower rests
	// for backoffStep, and for no more than maxBackoffSteps of them.
	backoffStep     = 4 * time.Second
	maxBackoffSteps = 4
)

// waste weighs the requests that a lapsed permit cut short against those that have
// finished since. On an overloaded cluster loans lapse every few seconds, so slow
// requests never finish, and beginning them again only adds to the load.
type waste struct {
	mu       sync.Mutex
	requests float64
}

func (w *waste) add(requests float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.requests = max(0, w.requests+requests)
}

// backoff is how long to begin nothing after a lapse. The loss of one grant's worth
// costs no rest, so that a single fault slows nobody.
func (w *waste) backoff(grant float64) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	grant = max(grant, 1)
	w.requests = min(w.requests, (1+maxBackoffSteps)*grant)
	return time.Duration(max(0, w.requests/grant-1) * float64(backoffStep))
}
