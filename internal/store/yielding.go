package store

import (
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// A call that takes this much longer than 1.25 times what is usual may have stood in a queue.
	// The factor is small because a node that begins in a flood has never seen the store idle.
	queueing = 50 * time.Millisecond
	// A node that meets slow calls cannot tell the other nodes' queue from a store that is uneven, or has become slower.
	// So in the last lullTime of every round, by the wall clock, all such nodes make one call at a time. What calls take in
	// two lulls running is usual, so that the work keeps up. A round is longer than any recovery.
	roundTime, lullTime = 45 * time.Second, 4 * time.Second
	drainTime           = time.Second // of a lull, in which the queue empties and clocks may differ
	learnedFor          = 15 * time.Minute
	maxWindow           = 64
)

// Yielding is the way to a store for work that can wait. S3 knows no priorities, so the
// only way to let urgent requests go first is not to send the others. Reads and deletes
// come in thousands. Each that meets a queue halves the number that may be open, down
// to one, and each that does not raises it a little. Calls go in the order in which they came, so no work starves other work.
type Yielding struct {
	Store

	makeLine sync.Once
	line     *semaphore.Weighted // held by the call that is next

	mu             sync.Mutex
	until          time.Time
	open           int
	reserve        int
	fills          int64          // how often a call has filled the window
	extra          float64        // calls that may be open, beyond one and the reserve
	reads, deletes latency        // a delete may always take much longer than a read
	doubted        time.Time      // when a call was last much slower than the quickest
	ended          wait.Broadcast // some call has ended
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
	err = y.do(ctx, &y.reads, func() (err error) {
		body, err = y.Store.Get(ctx, name, offset, length)
		return err
	})
	return body, err
}

// Delete implements Store.
func (y *Yielding) Delete(ctx context.Context, name string) error {
	return y.do(ctx, &y.deletes, func() error { return y.Store.Delete(ctx, name) })
}

func (y *Yielding) do(ctx context.Context, kind *latency, call func() error) error {
	fills, err := y.awaitTurn(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	err = call()
	y.end(kind, began, fills, err)
	return err
}

// awaitTurn opens a call once those that came before it have been opened. It returns y.fills as that was before.
func (y *Yielding) awaitTurn(ctx context.Context) (fills int64, _ error) {
	y.makeLine.Do(func() { y.line = semaphore.NewWeighted(1) })
	if err := y.line.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer y.line.Release(1)
	for {
		fills, pause, ended := y.admit()
		if pause == nil && ended == nil {
			return fills, nil
		}
		select {
		case <-pause:
		case <-ended:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// admit opens a call, or says what to wait for.
func (y *Yielding) admit() (fills int64, pause <-chan time.Time, ended <-chan struct{}) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if left := time.Until(y.until); left > 0 {
		return 0, time.After(left), nil
	}
	window := int(y.extra) + y.reserve
	if now := time.Now(); intoLull(now) >= 0 && now.Sub(y.doubted) < roundTime {
		window = y.reserve
	}
	if y.open > window {
		return 0, nil, y.ended.Next()
	}
	fills = y.fills
	if y.open++; y.open > int(y.extra)+y.reserve {
		y.fills++
	}
	return fills, nil, nil
}

// intoLull is how long the lull has lasted. It is negative between two.
func intoLull(t time.Time) time.Duration {
	return t.Sub(t.Truncate(roundTime)) - (roundTime - lullTime)
}

func (y *Yielding) end(kind *latency, began time.Time, fills int64, err error) {
	y.mu.Lock()
	defer y.mu.Unlock()
	now := time.Now()
	took := now.Sub(began)
	if err == nil {
		kind.add(began, took)
	}
	if queued(took, kind.quickest) {
		y.doubted = now
	}
	if queued(took, kind.usual(now)) {
		y.extra /= 2
	} else if y.fills > fills { // a window that was never full during the call proves nothing
		y.extra = min(y.extra+1/(1+y.extra), maxWindow-1)
	}
	y.open--
	y.ended.Fire()
}

func queued(took, usual time.Duration) bool { return took > usual+usual/4+queueing }

// A latency is what is known of how long one kind of call takes.
type latency struct {
	quickest      time.Duration // zero until a call has succeeded
	last, earlier lull
}

// A lull is the calls that were made in one.
type lull struct {
	round        time.Time
	sum, squares float64 // of their seconds
}

// typical weighs each call by its length, so that an uneven store's quick calls do not hide its slow ones.
func (l lull) typical() time.Duration { return time.Duration(l.squares / l.sum * float64(time.Second)) }

func (l *latency) add(began time.Time, took time.Duration) {
	took = max(took, 1)
	if l.quickest == 0 || took < l.quickest {
		l.quickest = took
	}
	if intoLull(began) < drainTime {
		return
	}
	if round := began.Truncate(roundTime); round.After(l.last.round) {
		l.earlier, l.last = l.last, lull{round: round}
	}
	l.last.sum, l.last.squares = l.last.sum+took.Seconds(), l.last.squares+took.Seconds()*took.Seconds()
}

func (l *latency) usual(now time.Time) time.Duration {
	if now.Sub(l.earlier.round) > learnedFor {
		return l.quickest
	}
	return min(l.earlier.typical(), l.last.typical())
}
