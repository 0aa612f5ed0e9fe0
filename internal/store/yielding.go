package store

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// A call that takes this much longer than 1.25 times what is usual may have stood in a queue.
	// The factor is small because a node that begins in a flood has never seen the store idle.
	queueing = 50 * time.Millisecond
	// If a quarter of the calls are slow for this long, which is longer than any recovery, sparing the store has
	// not helped. It is uneven, or has become slower. Such calls then count as usual for a while, so that the work keeps up.
	learnAfter, learnedFor = 90 * time.Second, 15 * time.Minute
	learnCalls             = 20 // at least
	maxWindow              = 64
)

// Yielding is the way to a store for work that can wait. S3 knows no priorities, so the
// only way to let urgent requests go first is not to send the others. Reads and deletes
// come in thousands. Each that meets a queue halves the number that may be open, down
// to one, and each that does not raises it a little.
type Yielding struct {
	Store

	mu             sync.Mutex
	until          time.Time
	open           int
	reserve        int
	extra          float64        // calls that may be open, beyond one and the reserve
	reads, deletes latency        // a delete may always take much longer than a read
	since          time.Time      // when both began to count their calls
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
	y.end(kind, time.Since(began), err)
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

func (y *Yielding) end(kind *latency, took time.Duration, err error) {
	y.mu.Lock()
	defer y.mu.Unlock()
	now := time.Now()
	if now.Sub(y.since) >= learnAfter {
		uneven := y.reads.isUneven() || y.deletes.isUneven()
		y.reads.learn(now, uneven)
		y.deletes.learn(now, uneven)
		y.since = now
	}
	if kind.isSlow(now, took, err == nil) {
		y.extra /= 2
	} else if y.open > int(y.extra)+y.reserve { // a window that is not used proves nothing
		y.extra = min(y.extra+1/(1+y.extra), maxWindow-1)
	}
	y.open--
	y.ended.Fire()
}

// A latency is what is known of how long one kind of call takes.
type latency struct {
	quickest     time.Duration // zero until a call has succeeded
	learned      time.Duration // what is usual in its place
	learnedUntil time.Time

	calls, slow       int // that have succeeded since the count began
	allTime, slowTime time.Duration
}

func (l *latency) isUneven() bool { return l.slow >= learnCalls && 4*l.slow >= l.calls }

// learn ends a count. If either kind of call has shown the store to be uneven, both have been spared in vain.
// Otherwise one quick call of the other kind would have the work wait all over again.
func (l *latency) learn(now time.Time, storeIsUneven bool) {
	if l.isUneven() {
		l.learned, l.learnedUntil = l.slowTime/time.Duration(l.slow), now.Add(learnedFor)
	} else if storeIsUneven && l.calls >= learnCalls && !now.Before(l.learnedUntil) {
		l.learned, l.learnedUntil = l.allTime/time.Duration(l.calls), now.Add(learnedFor)
	}
	l.calls, l.slow, l.allTime, l.slowTime = 0, 0, 0, 0
}

// isSlow takes in a call, and reports whether it seems to have stood in a queue.
func (l *latency) isSlow(now time.Time, took time.Duration, succeeded bool) bool {
	if succeeded && (l.quickest == 0 || took < l.quickest) {
		l.quickest = max(took, 1)
	}
	usual := l.quickest
	if now.Before(l.learnedUntil) {
		usual = l.learned
	}
	slow := took > usual+usual/4+queueing
	if succeeded {
		if l.calls, l.allTime = l.calls+1, l.allTime+took; slow {
			l.slow, l.slowTime = l.slow+1, l.slowTime+took
		}
	}
	return slow
}
