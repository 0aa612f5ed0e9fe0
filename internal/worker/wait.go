package worker

import (
	"context"
	"math/rand/v2"
	"time"
)

// A signal wakes one goroutine. Signals that pile up count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// await returns when s is raised or at a time, where zero means never. It
// reports false if ctx ends first.
func (s signal) await(ctx context.Context, until time.Time) bool {
	select {
	case <-s:
	case <-after(until):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// after delivers at a time, where zero means never.
func after(t time.Time) <-chan time.Time {
	if t.IsZero() {
		return nil
	}
	return time.After(time.Until(t))
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	return signal(nil).await(ctx, time.Now().Add(d))
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// earliest returns the sooner of two times, where zero means never.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// persist repeats attempt until it succeeds, its error is final, or ctx ends.
// The pauses grow and are scattered, so that an outage does not end in a storm.
func persist(ctx context.Context, final func(error) bool, attempt func() error) error {
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := attempt()
		if err == nil || final != nil && final(err) {
			return err
		}
		if !sleep(ctx, pause/2+rand.N(pause)) {
			return ctx.Err()
		}
	}
}
