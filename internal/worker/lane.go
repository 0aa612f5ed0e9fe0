package worker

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
	turnTime = 2 * time.Millisecond
	// A job that has run for overrunTime no longer keeps other crawls' jobs waiting.
	// It may be in a pattern that cannot be interrupted, or waiting for its crawl's lock.
	overrunTime = 25 * time.Millisecond
	maxOverruns = 4
)

// A lane divides the CPU for compressing and parsing, or the memory for doing so
// to large pages. The next job is always one of the crawl that has used the lane
// least, so costly pages delay their own crawl and hardly any other.
type lane struct {
	width    int // jobs at once
	perCrawl int // of those, for one crawl
	spare    int // further jobs, each in the place of one that has overrun

	mu       sync.Mutex
	running  int // goroutines
	overruns int
	queues   []*laneQueue  // those with jobs
	clock    time.Duration // what the crawl that ran last had used
}

// A laneQueue is one flow's jobs. The zero value is ready to use.
type laneQueue struct {
	jobs    []func()
	running int
	used    time.Duration
	spent   atomic.Int64 // nanoseconds that its jobs have run, without the credit that used forfeits
}

func newLane(width, perCrawl, spare int) *lane {
	return &lane{width: width, perCrawl: perCrawl, spare: spare}
}

// submit runs job in its turn. The flow bounds how many it submits.
func (l *lane) submit(q *laneQueue, job func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(q.jobs) == 0 {
		q.used = max(q.used, l.clock) // idleness earns no credit
		l.queues = append(l.queues, q)
	}
	q.jobs = append(q.jobs, job)
	if q.running < l.perCrawl {
		l.addRunner()
	}
}

func (l *lane) room() int { return l.width + min(l.overruns, l.spare) - l.running }

func (l *lane) addRunner() {
	if l.room() > 0 {
		l.running++
		go l.run()
	}
}

// overrun counts a job that runs too long, and with -1 its end. The two may come in either order.
func (l *lane) overrun(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.overruns += n
	l.addRunner()
}

func (l *lane) run() {
	pprof.SetGoroutineLabels(context.Background()) // it is not the work of the crawl that started it
	for q, job := l.next(nil, 0); job != nil; {
		start := time.Now()
		watch := time.AfterFunc(overrunTime, func() { l.overrun(1) })
		job()
		if !watch.Stop() {
			l.overrun(-1)
		}
		took := time.Since(start)
		runtime.Gosched() // requests and replies come before the next page
		q, job = l.next(q, took)
	}
}

// next charges for the job that has ended, and picks another. Without one, the
// caller must return.
func (l *lane) next(last *laneQueue, took time.Duration) (*laneQueue, func()) {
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
	job := q.jobs[0]
	if q.jobs[0], q.jobs = nil, q.jobs[1:]; len(q.jobs) == 0 {
		l.queues = slices.Delete(l.queues, best, best+1)
	}
	q.running++
	l.clock = max(l.clock, q.used)
	return q, job
}

// A turn is a place in a lane for work that has a goroutine of its own.
type turn struct {
	lane  *lane
	queue *laneQueue
	began time.Time
	over  chan struct{}
}

func (t *turn) begin() {
	granted, over := make(chan struct{}), make(chan struct{})
	t.lane.submit(t.queue, func() {
		close(granted)
		<-over
	})
	<-granted
	t.began, t.over = time.Now(), over
}

func (t *turn) end() { close(t.over) }

// yield lets others go first if the turn has lasted long enough.
func (t *turn) yield() {
	if time.Since(t.began) > turnTime {
		t.end()
		t.begin()
	}
}
