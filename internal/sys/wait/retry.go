package wait

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
)

// Retry repeats attempt until it succeeds, its error is final, or ctx ends. If final is nil,
// no error is. The pauses grow and are scattered, so that an outage does not end in a storm.
func Retry(ctx context.Context, final func(error) bool, attempt func() error) error {
	return RetryEvery(ctx, time.Second, final, attempt)
}

// RetryEvery is Retry with pauses that grow to this mean. None is over half as long again.
func RetryEvery(ctx context.Context, mean time.Duration, final func(error) bool, attempt func() error) error {
	for failures := 0; ; failures++ {
		err := attempt()
		if err == nil || final != nil && final(err) {
			return err
		}
		pause := Backoff(failures, 20*time.Millisecond, mean)
		if failpoint.On("no-backoff") {
			pause = time.Millisecond
		}
		if !Sleep(ctx, pause/2+rand.N(pause)) {
			return ctx.Err()
		}
	}
}
