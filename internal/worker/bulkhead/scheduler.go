package bulkhead

import (
	"context"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// TurnTime is how long slow work runs before it waits for its next turn.
	// Shorter turns cost more, since each finds the processor's caches cold.
	TurnTime = 4 * time.Millisecond
	// A step that has run for overrunTime no longer keeps other crawls' steps waiting.
	// It may be in a pattern that cannot be interrupted, or waiting for its crawl's lock.
	overrunTime = 25 * time.Millisecond
)

// A Scheduler divides the CPU for compressing and parsing, or the memory for doing so
// to large pages. The next step is always one of the crawl that has used the scheduler
// least, so costly pages delay their own crawl and hardly any other.
type Scheduler struct {
	width    int // steps at once
	perCrawl int // of those, for one crawl
	spare    int // further steps, each in the place of one that has overrun
	poller   *wait.Poller

	mu       sync.Mutex
	running  int // goroutines
	overruns int
	queues   []*Queue      // those with steps
	clock    time.Duration // what the crawl that ran last had used
}

// A Queue is one crawl's steps. The zero value is ready to use.
type Queue struct {
	// The queues of one tenant that wait together get as much as a single queue. Empty means no tenant.
	Tenant string

	steps   []func()
	running int
	used    time.Duration
	spent   atomic.Int64 // nanoseconds that its steps have run, without the credit that used forfeits
}

// Spent is how long the queue's steps have run.
func (q *Queue) Spent() time.Duration { return time.Duration(q.spent.Load()) }

// NewScheduler returns a scheduler that runs width steps at once, perCrawl of them from one
// queue, and up to spare more while others overrun. Between steps it yields to poller.
func NewScheduler(width, perCrawl, spare int, poller *wait.Poller) *Scheduler {
	return &Scheduler{width: width, perCrawl: perCrawl, spare: spare, poller: poller}
}

// Submit runs step in its turn. The caller bounds how many it submits.
func (s *Scheduler) Submit(q *Queue, step func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(q.steps) == 0 {
		q.used = max(q.used, s.clock) // idleness earns no credit
		s.queues = append(s.queues, q)
	}
	q.steps = append(q.steps, step)
	if q.running < s.perCrawl {
		s.addRunner()
	}
}

func (s *Scheduler) room() int { return s.width + min(s.overruns, s.spare) - s.running }

func (s *Scheduler) addRunner() {
	if s.room() > 0 {
		s.running++
		go s.run()
	}
}

// overrun counts a step that runs too long, and with -1 its end. The two may come in either order.
func (s *Scheduler) overrun(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.overruns += n
	s.addRunner()
}

func (s *Scheduler) run() {
	pprof.SetGoroutineLabels(context.Background()) // it is not the work of the crawl that started it
	began := time.Now()
	for q, step := s.next(nil, 0); step != nil; {
		start := time.Now()
		watch := time.AfterFunc(overrunTime, func() { s.overrun(1) })
		step()
		if !watch.Stop() {
			s.overrun(-1)
		}
		took := time.Since(start)
		runtime.Gosched() // requests and replies come before the next page
		if time.Since(began) > wait.PollInterval {
			s.poller.Yield()
		}
		q, step = s.next(q, took)
	}
}

// next charges for the step that has ended, and picks another. Without one, the
// caller must return.
func (s *Scheduler) next(last *Queue, took time.Duration) (*Queue, func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last != nil {
		last.running--
		last.used += took * time.Duration(1+s.siblings(last))
		last.spent.Add(int64(took))
	}
	best := -1
	for i, q := range s.queues {
		if q.running < s.perCrawl && (best < 0 || q.used < s.queues[best].used) {
			best = i
		}
	}
	if best < 0 || s.room() < 0 && s.running > s.width {
		s.running--
		return nil, nil
	}
	q := s.queues[best]
	step := q.steps[0]
	q.steps[0], q.steps = nil, q.steps[1:]
	if len(q.steps) == 0 {
		s.queues = slices.Delete(s.queues, best, best+1)
	}
	q.running++
	s.clock = max(s.clock, q.used)
	return q, step
}

// siblings counts the other queues of q's tenant that are waiting.
func (s *Scheduler) siblings(q *Queue) (n int) {
	for _, other := range s.queues {
		if q.Tenant != "" && other.Tenant == q.Tenant && other != q {
			n++
		}
	}
	return n
}

// A Seat lets work that has a goroutine of its own take turns with the scheduler's steps.
type Seat struct {
	scheduler *Scheduler
	queue     *Queue
	began     time.Time
	over      chan struct{}
}

// Seat returns a seat that is not taken. It can be taken and left many times.
func (s *Scheduler) Seat(q *Queue) *Seat { return &Seat{scheduler: s, queue: q} }

// Take waits for the queue's turn.
func (s *Seat) Take() {
	granted, over := make(chan struct{}), make(chan struct{})
	s.scheduler.Submit(s.queue, func() {
		close(granted)
		<-over
	})
	<-granted
	s.began, s.over = time.Now(), over
}

// Leave lets the next step run.
func (s *Seat) Leave() { close(s.over) }

// Pay charges for work that was done without the seat, because it also waits for the store. It returns in the queue's next turn.
func (s *Seat) Pay(took time.Duration) {
	s.scheduler.mu.Lock()
	s.queue.used += took * time.Duration(1+s.scheduler.siblings(s.queue))
	s.scheduler.mu.Unlock()
	s.Take()
	s.Leave()
}

// Yield lets the network go first, and other crawls too if the turn has lasted long enough.
func (s *Seat) Yield() {
	s.scheduler.poller.Yield()
	if time.Since(s.began) > TurnTime {
		s.Leave()
		s.Take()
	}
}
