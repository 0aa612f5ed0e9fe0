package witness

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

// repeats says how a call to the store that has failed is made again. The zero value does not.
type repeats struct {
	lanes  int // of tries that run side by side
	during time.Duration
}

func isAnswer(err error) bool {
	return err == nil || errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrFull)
}

// ask returns the store's first answer to a call. Its repeats stay within ctx, so they do nothing that one slow call could not.
func ask[T any](ctx context.Context, r repeats, call func(context.Context) (T, error)) (T, error) {
	began := time.Now()
	answer, failure := call(ctx)
	if isAnswer(failure) {
		return answer, failure
	}
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	var first sync.Once
	var lanes sync.WaitGroup
	for range r.lanes {
		lanes.Go(func() {
			for time.Since(began) < r.during && wait.Sleep(ctx, repeatPause+time.Since(began)/20) {
				if value, err := call(ctx); isAnswer(err) {
					first.Do(func() { answer, failure = value, err })
					answered()
					return
				}
			}
		})
	}
	lanes.Wait()
	return answer, failure
}

// do is ask for a call that returns nothing.
func (r repeats) do(ctx context.Context, call func(context.Context) error) error {
	_, err := ask(ctx, r, func(ctx context.Context) (struct{}, error) { return struct{}{}, call(ctx) })
	return err
}
