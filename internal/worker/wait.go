package worker

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harborlight/fairshare/internal/wait"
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
	case <-wait.Until(until):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// persist repeats attempt until it succeeds, its error is final, or ctx ends.
// The pauses grow and are scattered, so that an outage does not end in a storm.
func persist(ctx context.Context, final func(error) bool, attempt func() error) error {
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		err := attempt()
		if err == nil || final != nil && final(err) {
			return err
		}
		if !wait.Sleep(ctx, pause/2+rand.N(pause)) {
			return ctx.Err()
		}
	}
}
