package worker

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// A lane divides the CPU for compressing and parsing. The next job is always one
// of the crawl that has used the lane least, so costly pages delay their own
// crawl and hardly any other.
type lane struct {
	width    int // jobs at once
	perCrawl int // of those, for one crawl

	mu      sync.Mutex
	running int
	queues  []*laneQueue  // those with jobs
	clock   time.Duration // what the crawl that ran last had used
}

// A laneQueue is one flow's jobs. The zero value is ready to use.
type laneQueue struct {
	jobs    []func()
	running int
	used    time.Duration
}

func newLane(width, perCrawl int) *lane { return &lane{width: width, perCrawl: perCrawl} }

// submit runs job in its turn. The flow bounds how many it submits.
func (l *lane) submit(q *laneQueue, job func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(q.jobs) == 0 {
		q.used = max(q.used, l.clock) // idleness earns no credit
		l.queues = append(l.queues, q)
	}
	q.jobs = append(q.jobs, job)
	if l.running < l.width && q.running < l.perCrawl {
		l.running++
		go l.run()
	}
}

func (l *lane) run() {
	for q, job := l.next(nil, 0); job != nil; {
		start := time.Now()
		job()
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
	}
	best := -1
	for i, q := range l.queues {
		if q.running < l.perCrawl && (best < 0 || q.used < l.queues[best].used) {
			best = i
		}
	}
	if best < 0 {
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
