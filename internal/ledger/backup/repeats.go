package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// repeatPause is the least time between two tries in one lane. It grows while they fail.
const repeatPause = 10 * time.Millisecond

// hedgeAfter is how long a small call may take before it counts as slow.
const hedgeAfter = 150 * time.Millisecond

// repeats says how a call to the store that has failed is made again. The zero value does not.
type repeats struct {
	lanes  int // of tries that run side by side
	during time.Duration
	hedges bool // they also begin if the call is merely slow
}

func isAnswer(err error) bool {
	return err == nil || errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrFull)
}

// ask returns the store's first answer to a call. Its repeats stay within ctx, so they do nothing that one slow call could not.
func ask[T any](ctx context.Context, r repeats, call func(context.Context) (T, error)) (T, error) {
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	var answer T
	var failure error
	var first sync.Once
	try := func() error {
		value, err := call(ctx)
		if isAnswer(err) {
			first.Do(func() { answer, failure = value, err })
			answered()
		}
		return err
	}
	began, doubted := time.Now(), wait.NewSignal()
	var hedgeAt time.Time
	if r.hedges {
		hedgeAt = began.Add(hedgeAfter)
	}
	var lanes sync.WaitGroup
	lanes.Go(func() {
		if !doubted.Await(ctx, hedgeAt) {
			return
		}
		for range r.lanes {
			lanes.Go(func() {
				for time.Since(began) < r.during && wait.Sleep(ctx, repeatPause+time.Since(began)/20) && !isAnswer(try()) {
				}
			})
		}
	})
	err := try()
	doubted.Raise()
	lanes.Wait()
	first.Do(func() { failure = err })
	return answer, failure
}

// do is ask for a call that returns nothing.
func (r repeats) do(ctx context.Context, call func(context.Context) error) error {
	_, err := ask(ctx, r, func(ctx context.Context) (struct{}, error) { return struct{}{}, call(ctx) })
	return err
}
