package store

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

// Yielding is the way to a store for work that can wait. S3 knows no priorities, so the
// only way to let urgent requests go first is not to send the others. Reads and deletes
// are held back, as they come in thousands.
type Yielding struct {
	Store
	until atomic.Pointer[time.Time]
}

// Yield holds calls back for d from now, in place of any earlier wish.
func (y *Yielding) Yield(d time.Duration) { y.until.Store(new(time.Now().Add(d))) }

// Left returns for how much longer calls are held back.
func (y *Yielding) Left() time.Duration {
	if until := y.until.Load(); until != nil {
		return max(0, time.Until(*until))
	}
	return 0
}

// await leaves it to the call to notice that ctx has ended.
func (y *Yielding) await(ctx context.Context) {
	if left := y.Left(); left > 0 {
		select {
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
}

// Get implements Store.
func (y *Yielding) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	y.await(ctx)
	return y.Store.Get(ctx, name, offset, length)
}

// Delete implements Store.
func (y *Yielding) Delete(ctx context.Context, name string) error {
	y.await(ctx)
	return y.Store.Delete(ctx, name)
}
