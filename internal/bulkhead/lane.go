package bulkhead

import (
	"context"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// turnTime is how long slow work runs before it waits for its next turn.
	// Shorter turns cost more, since each finds the processor's caches cold.
	turnTime = 4 * time.Millisecond
	// A step that has run for overrunTime no longer keeps other crawls' steps waiting.
	// It may be in a pattern that cannot be interrupted, or waiting for its crawl's lock.
	overrunTime = 25 * time.Millisecond
)

// A Lane divides the CPU for compressing and parsing, or the memory for doing so
// to large pages. The next step is always one of the crawl that has used the lane
// least, so costly pages delay their own crawl and hardly any other.
type Lane struct {
	width    int // steps at once
	perCrawl int // of those, for one crawl
	spare    int // further steps, each in the place of one that has overrun
	poller   *Poller

	mu       sync.Mutex
	running  int // goroutines
	overruns int
	queues   []*Queue      // those with steps
	clock    time.Duration // what the crawl that ran last had used
}

// A Queue is one crawl's steps. The zero value is ready to use.
type Queue struct {
	steps   []func()
	running int
	used    time.Duration
	spent   atomic.Int64 // nanoseconds that its steps have run, without the credit that used forfeits
}

// Spent is how long the queue's steps have run.
func (q *Queue) Spent() time.Duration { return time.Duration(q.spent.Load()) }

// NewLane returns a lane that runs width steps at once, perCrawl of them from one
// queue, and up to spare more while others overrun. Between steps it yields to poller.
func NewLane(width, perCrawl, spare int, poller *Poller) *Lane {
	return &Lane{width: width, perCrawl: perCrawl, spare: spare, poller: poller}
}

// Submit runs step in its turn. The caller bounds how many it submits.
func (l *Lane) Submit(q *Queue, step func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(q.steps) == 0 {
		q.used = max(q.used, l.clock) // idleness earns no credit
		l.queues = append(l.queues, q)
	}
	q.steps = append(q.steps, step)
	if q.running < l.perCrawl {
		l.addRunner()
	}
}

func (l *Lane) room() int { return l.width + min(l.overruns, l.spare) - l.running }

func (l *Lane) addRunner() {
	if l.room() > 0 {
		l.running++
		go l.run()
	}
}

// overrun counts a step that runs too long, and with -1 its end. The two may come in either order.
func (l *Lane) overrun(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.overruns += n
	l.addRunner()
}

func (l *Lane) run() {
	pprof.SetGoroutineLabels(context.Background()) // it is not the work of the crawl that started it
	began := time.Now()
	for q, step := l.next(nil, 0); step != nil; {
		start := time.Now()
		watch := time.AfterFunc(overrunTime, func() { l.overrun(1) })
		step()
		if !watch.Stop() {
			l.overrun(-1)
		}
		took := time.Since(start)
		runtime.Gosched() // requests and replies come before the next page
		if time.Since(began) > pollInterval {
			l.poller.Yield()
		}
		q, step = l.next(q, took)
	}
}

// next charges for the step that has ended, and picks another. Without one, the
// caller must return.
func (l *Lane) next(last *Queue, took time.Duration) (*Queue, func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if last != nil {
		last.running--
		last.used += took
		last.spent.Add(int64(took))
	}
	best := -1
	for i, q := range l.queues {
		if q.running < l.perCrawl && (best < 0 || q.used < l.queues[best].used) {
			best = i
		}
	}
	if best < 0 || l.room() < 0 && l.running > l.width {
		l.running--
		return nil, nil
	}
	q := l.queues[best]
	step := q.steps[0]
	if q.steps[0], q.steps = nil, q.steps[1:]; len(q.steps) == 0 {
		l.queues = slices.Delete(l.queues, best, best+1)
	}
	q.running++
	l.clock = max(l.clock, q.used)
	return q, step
}

// A Turn is a place in a lane for work that has a goroutine of its own.
type Turn struct {
	lane  *Lane
	queue *Queue
	began time.Time
	over  chan struct{}
}

// Turn returns a turn that has not begun. It can be begun and ended many times.
func (l *Lane) Turn(q *Queue) *Turn { return &Turn{lane: l, queue: q} }

// Begin waits for the queue's turn.
func (t *Turn) Begin() {
	granted, over := make(chan struct{}), make(chan struct{})
	t.lane.Submit(t.queue, func() {
		close(granted)
		<-over
	})
	<-granted
	t.began, t.over = time.Now(), over
}

// End lets the next step run.
func (t *Turn) End() { close(t.over) }

// Yield lets the network go first, and other crawls too if the turn has lasted long enough.
func (t *Turn) Yield() {
	t.lane.poller.Yield()
	if time.Since(t.began) > turnTime {
		t.End()
		t.Begin()
	}
}
