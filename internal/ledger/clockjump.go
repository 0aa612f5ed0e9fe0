package ledger

// A clock that jumps ahead would make runs early, and delete runs that are not old yet. So the leader does neither
// while its clock is ahead of the time that has really passed, until that has lasted long enough to be a correction.

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

// A step of more than clockStep is believed once it has lasted for clockProbation.
const clockStep, clockProbation = 2 * time.Second, 10 * time.Minute

// A steadyClock compares the wall clock with the monotonic one.
type steadyClock struct {
	reading  atomic.Pointer[func() time.Duration] // of how far it has been stepped since the process began
	believed atomic.Int64                         // likewise

	odd      time.Duration // a reading that is not believed yet
	oddSince time.Time
}

func (c *steadyClock) follow(ctx context.Context, log *slog.Logger) {
	began := time.Now()
	c.reading.CompareAndSwap(nil, new(func() time.Duration {
		now := time.Now()
		return now.Round(0).Sub(began) - now.Sub(began) // Round drops the monotonic reading.
	}))
	for wait.Sleep(ctx, time.Second) {
		switch stepped := (*c.reading.Load())(); {
		case (stepped - time.Duration(c.believed.Load())).Abs() <= clockStep:
			c.odd, c.oddSince = stepped, time.Time{}
		case c.oddSince.IsZero() || (stepped-c.odd).Abs() > clockStep:
			c.odd, c.oddSince = stepped, time.Now()
			log.Warn("this machine's clock has jumped; while it is ahead, schedules wait for up to ten minutes", "by", (stepped - time.Duration(c.believed.Load())).Round(time.Second))
		case time.Since(c.oddSince) >= clockProbation:
			c.believed.Store(int64(stepped))
		}
	}
}

func (c *steadyClock) isAhead() bool {
	reading := c.reading.Load()
	return reading != nil && (*reading)()-time.Duration(c.believed.Load()) > clockStep
}
