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
	width     int // steps at once
	perCrawl  int // of those, for one crawl
	perTenant int // and for one tenant
	spare     int // further steps, each in the place of one that has overrun
	poller    *wait.Poller
	unpolled  atomic.Int64 // nanoseconds of turns since it last yielded to that

	mu       sync.Mutex
	running  int            // turns
	tenants  map[string]int // their turns, if those are bounded
	overruns int
	queues   []*Queue      // those with steps
	clock    time.Duration // what the crawl that ran last had used
}

// A Queue is one crawl's steps. The zero value is ready to use.
type Queue struct {
	// The queues of one tenant that wait together get as much as a single queue. Empty means no tenant.
	Tenant string
	Meter  *Meter // is charged for its steps; may be nil

	steps   []step
	running int
	used    time.Duration
	spent   atomic.Int64 // nanoseconds that its steps have run, without the credit that used forfeits
}

// A step waits for its turn. It is work for one of the scheduler's goroutines, or a seat whose own goroutine is to be woken.
type step struct {
	work    func(*Seat)
	granted chan struct{}
}

// Spent is how long the queue's steps have run.
func (q *Queue) Spent() time.Duration { return time.Duration(q.spent.Load()) }

// NewScheduler returns a scheduler that runs width steps at once, perCrawl of them from one
// queue, and up to spare more while others overrun. Between steps it yields to poller.
func NewScheduler(width, perCrawl, spare int, poller *wait.Poller) *Scheduler {
	return &Scheduler{width: width, perCrawl: perCrawl, spare: spare, poller: poller}
}

// NewPool returns a scheduler for turns that may be long. Unless it has only one place, no tenant gets all of them.
func NewPool(width, perCrawl int) *Scheduler {
	return &Scheduler{width: width, perCrawl: perCrawl, perTenant: max(1, width-1), tenants: map[string]int{}}
}

func (s *Scheduler) mayRun(q *Queue) bool {
	return q.running < s.perCrawl && (s.tenants == nil || s.tenants[q.Tenant] < s.perTenant)
}

func (s *Scheduler) countTurns(q *Queue, n int) {
	s.running, q.running = s.running+n, q.running+n
	if s.tenants != nil && q.Tenant != "" {
		s.tenants[q.Tenant] += n
	}
}

// Submit runs work in its turn. The caller bounds how much it submits.
func (s *Scheduler) Submit(q *Queue, work func()) { s.SubmitSeated(q, func(*Seat) { work() }) }

// SubmitSeated is Submit for work that may need more turns. It gets a seat that is taken, and need not leave it.
func (s *Scheduler) SubmitSeated(q *Queue, work func(*Seat)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(q, step{work: work})
	s.dispatch(nil)
}

func (s *Scheduler) add(q *Queue, next step) {
	if len(q.steps) == 0 {
		q.used = max(q.used, s.clock) // idleness earns no credit
		s.queues = append(s.queues, q)
	}
	q.steps = append(q.steps, next)
}

func (s *Scheduler) hasRoom() bool { return s.running < s.width+min(max(s.overruns, 0), s.spare) }

// overrun counts a step that runs too long, and with -1 its end. The two may come in either order.
func (s *Scheduler) overrun(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.overruns += n
	s.dispatch(nil)
}

// dispatch begins the turns for which there is room. It returns the first work in place of starting it, if there is a free seat to run it in.
func (s *Scheduler) dispatch(free *Seat) (work func(*Seat)) {
	for s.hasRoom() {
		best := -1
		for i, q := range s.queues {
			if s.mayRun(q) && (best < 0 || q.used < s.queues[best].used) {
				best = i
			}
		}
		if best < 0 {
			break
		}
		q := s.queues[best]
		next := q.steps[0]
		q.steps[0], q.steps = step{}, q.steps[1:]
		if len(q.steps) == 0 {
			s.queues = slices.Delete(s.queues, best, best+1)
		}
		s.countTurns(q, 1)
		s.clock = max(s.clock, q.used)
		switch {
		case next.granted != nil:
			close(next.granted)
		case free != nil && work == nil:
			free.queue, work = q, next.work
		default:
			go s.run(s.Seat(q), next.work)
		}
	}
	return work
}

func (s *Scheduler) run(seat *Seat, work func(*Seat)) {
	pprof.SetGoroutineLabels(context.Background()) // it is not the work of the crawl that started it
	GrowStack()
	for work != nil {
		seat.begin()
		if work(seat); !seat.taken {
			return
		}
		work = seat.end(nil, seat)
	}
}

// isFull reports whether no core is left to see to the network.
func (s *Scheduler) isFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.running >= s.width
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
	taken     bool
	began     time.Time
	watch     *time.Timer // for an overrun
}

// Seat returns a seat that is not taken. It can be taken and left many times.
func (s *Scheduler) Seat(q *Queue) *Seat { return &Seat{scheduler: s, queue: q} }

// Take waits for the queue's turn, unless the seat has one.
func (s *Seat) Take() { s.TakeOr(func() {}) }

// TakeOr is Take, but calls beforeWaiting if it must wait.
func (s *Seat) TakeOr(beforeWaiting func()) {
	if s.taken {
		return
	}
	granted := make(chan struct{})
	s.scheduler.mu.Lock()
	s.scheduler.add(s.queue, step{granted: granted})
	s.scheduler.dispatch(nil)
	s.scheduler.mu.Unlock()
	if !wait.Closed(granted) {
		beforeWaiting()
		<-granted
	}
	s.begin()
}

func (s *Seat) begin() {
	if s.taken, s.began = true, time.Now(); s.scheduler.spare > 0 {
		scheduler := s.scheduler
		s.watch = time.AfterFunc(overrunTime, func() { scheduler.overrun(1) })
	}
}

// Leave lets the next step run, if the seat is taken.
func (s *Seat) Leave() {
	if s.taken {
		s.end(nil, nil)
	}
}

// end charges for a turn, asks for another unless again is nil, and dispatches.
func (s *Seat) end(again chan struct{}, free *Seat) (next func(*Seat)) {
	scheduler, q, took := s.scheduler, s.queue, time.Since(s.began)
	if s.taken = false; s.watch != nil && !s.watch.Stop() {
		scheduler.overrun(-1)
	}
	q.Meter.Charge(took)
	if scheduler.isFull() {
		runtime.Gosched() // requests and replies come before the next page
		if scheduler.unpolled.Add(int64(took)) > int64(wait.PollInterval) {
			scheduler.unpolled.Store(0)
			scheduler.poller.Yield()
		}
	}
	scheduler.mu.Lock()
	defer scheduler.mu.Unlock()
	scheduler.countTurns(q, -1)
	q.used += took * time.Duration(1+scheduler.siblings(q))
	q.spent.Add(int64(took))
	if again != nil {
		scheduler.add(q, step{granted: again})
	}
	return scheduler.dispatch(free)
}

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
	switch took := time.Since(s.began); {
	case !s.taken:
	case took > TurnTime:
		again := make(chan struct{})
		s.end(again, nil)
		<-again
		s.begin()
	case took > wait.PollInterval && s.scheduler.isFull():
		s.scheduler.poller.Yield()
	}
}
