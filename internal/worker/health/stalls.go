package health

// This file notices when the whole process has stood still, as on a machine that was paused.

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

type stalls struct {
	mu    sync.Mutex
	seen  time.Time // zero unless run is running
	total time.Duration
}

// look returns the sum of all stalls. Whoever wakes first after one counts it.
func (s *stalls) look(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if gap := now.Sub(s.seen); !s.seen.IsZero() && gap > 0 {
		if s.seen = now; gap > timing.WellBelow {
			s.total += gap
		}
	}
	return s.total
}

func (s *stalls) setSeen(at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen = at
}

func (s *stalls) run(ctx context.Context) {
	s.setSeen(time.Now())
	defer s.setSeen(time.Time{})
	for wait.Sleep(ctx, timing.RenewEvery) {
		s.look(time.Now())
	}
}

// Stalled returns for how long the worker has stood still in all.
func (m *Monitor) Stalled() time.Duration { return m.stalls.look(time.Now()) }
