// Package wait holds the ways of waiting that every loop needs. Throughout, the
// zero time means never.
package wait

import (
	"context"
	"time"
)

// Sleep pauses for d, or until ctx ends. It reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Backoff returns the pause after so many earlier failures in a row: first after none,
// and then twice as long each time, up to longest.
func Backoff(earlierFailures int, first, longest time.Duration) time.Duration {
	if first > longest>>earlierFailures {
		return longest
	}
	return first << earlierFailures
}

// Until returns a channel that delivers at t.
func Until(t time.Time) <-chan time.Time {
	if t.IsZero() {
		return nil
	}
	return time.After(time.Until(t))
}

// Earliest returns the sooner of two times.
func Earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// Every calls step at an interval, until it fails or ctx ends.
func Every(ctx context.Context, interval time.Duration, step func() error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if err := step(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
