package member

import (
	"sync"
	"time"
)

// silences remembers which guards let calls run out of time. Bootstrapping takes several surveys, and each would wait for them anew.
type silences struct {
	mu       sync.Mutex
	answered map[string]time.Time // by address: when it last answered or refused
	until    map[string]time.Time
}

// note takes the outcome of a call. A silence holds for as long as the next calls need to renew it.
func (s *silences) note(address string, began, now time.Time, timedOut bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until == nil {
		s.answered, s.until = map[string]time.Time{}, map[string]time.Time{}
	}
	if !timedOut {
		s.answered[address], s.until[address] = now, time.Time{}
	} else if began.After(s.answered[address]) {
		s.until[address] = now.Add(2 * min(now.Sub(began), statusTimeout))
	}
}

func (s *silences) holds(address string, now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Before(s.until[address])
}
