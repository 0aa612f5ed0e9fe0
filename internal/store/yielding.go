package store

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// A call that takes this much longer than 1.25 times the quickest has stood in a queue.
	// The factor is small because a node that begins in a flood has never seen the store idle.
	queueing  = 50 * time.Millisecond
	maxWindow = 64
)

// Yielding is the way to a store for work that can wait. S3 knows no priorities, so the
// only way to let urgent requests go first is not to send the others. Reads and deletes
// come in thousands. Each that meets a queue halves the number that may be open, down
// to one, and each that does not raises it a little.
type Yielding struct {
	Store

	mu       sync.Mutex
	until    time.Time
	open     int
	reserve  int
	extra    float64        // calls that may be open, beyond one and the reserve
	quickest time.Duration  // zero until a call has succeeded
	ended    wait.Broadcast // some call has ended
}

// Yield holds all calls back for d from now, in place of any earlier wish.
func (y *Yielding) Yield(d time.Duration) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.until = time.Now().Add(d)
}

// Reserve lets n more calls be open whatever the queue. It is for a node that must
// keep up alone with what many others write.
func (y *Yielding) Reserve(n int) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.reserve = n
}

// Left returns for how much longer all calls are held back.
func (y *Yielding) Left() time.Duration {
	y.mu.Lock()
	defer y.mu.Unlock()
	return max(0, time.Until(y.until))
}

// Get implements Store. Only the wait for the first byte counts.
func (y *Yielding) Get(ctx context.Context, name string, offset, length int64) (body io.ReadCloser, err error) {
	err = y.do(ctx, func() (err error) {
		body, err = y.Store.Get(ctx, name, offset, length)
		return err
	})
	return body, err
}

// Delete implements Store.
func (y *Yielding) Delete(ctx context.Context, name string) error {
	return y.do(ctx, func() error { return y.Store.Delete(ctx, name) })
}

func (y *Yielding) do(ctx context.Context, call func() error) error {
	for {
		pause, ended, admitted := y.admit()
		if admitted {
			break
		}
		select {
		case <-pause:
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	began := time.Now()
	err := call()
	y.end(time.Since(began), err)
	return err
}

// admit opens a call, or says what to wait for.
func (y *Yielding) admit() (pause <-chan time.Time, ended <-chan struct{}, admitted bool) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if left := time.Until(y.until); left > 0 {
		return time.After(left), nil, false
	}
	if y.open <= int(y.extra)+y.reserve {
		y.open++
		return nil, nil, true
	}
	return nil, y.ended.Next(), false
}

func (y *Yielding) end(took time.Duration, err error) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if err == nil && (y.quickest == 0 || took < y.quickest) {
		y.quickest = max(took, 1)
	}
	if took > y.quickest+y.quickest/4+queueing {
		y.extra /= 2
	} else if y.open > int(y.extra)+y.reserve { // a window that is not used proves nothing
		y.extra = min(y.extra+1/(1+y.extra), maxWindow-1)
	}
	y.open--
	y.ended.Fire()
}
