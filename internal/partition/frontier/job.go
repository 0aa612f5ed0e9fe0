package frontier

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// Background work rests for half as long as it computed, after every slice.
	slice = 2 * time.Millisecond
	// A sieve that has fallen behind sets its crawl's pace, and rests only this often.
	longSlice = 8 * time.Millisecond

	minBackoff = 50 * time.Millisecond
	maxBackoff = 2 * time.Second

	idle = time.Hour // a wait that only a call of wake is expected to end
)

// A Meter is charged for the turns of a frontier's jobs, and may delay the next.
type Meter interface {
	Wait(context.Context)
	Charge(time.Duration)
}

// A job is one goroutine's background work for a frontier. The jobs of a pool
// take turns to compute, a slice each in order of arrival, and wait for the
// store side by side.
type job struct {
	f    *Frontier
	pool *Pool
	ctx  context.Context
	bulk bool // it reads so much that it keeps to the pool's rate, and downloads whole objects unless piecewise

	piecewise       bool
	downloadedBytes int64
	files           map[string]openFile // by object
	began           time.Time           // of this turn
	carried         time.Duration       // what earlier turns used of this slice
	busy            time.Duration       // all its turns together
	wakes           wait.Signal

	// Guarded by the frontier's lock.
	reading *trees           // commits keep these alive, even if a merge has replaced them
	trouble crawl.Bottleneck // why its last step failed
}

func (f *Frontier) newJob(ctx context.Context, bulk bool) *job {
	return &job{f: f, pool: f.cfg.Pool, ctx: ctx, bulk: bulk, files: map[string]openFile{}, wakes: wait.NewSignal()}
}

// wake makes the job look for work.
func (j *job) wake() { j.wakes.Raise() }

func (j *job) slice() time.Duration {
	if j.f.behind.Load() == j {
		return longSlice
	}
	return slice
}

func (j *job) beginTurn() {
	if cpu := j.f.cfg.CPU; cpu != nil {
		cpu.Wait(j.ctx)
	}
	j.carried = <-j.pool.turn
	j.began = time.Now()
}

func (j *job) endTurn() {
	elapsed := time.Since(j.began)
	j.busy += elapsed
	j.f.backgroundNanos.Add(int64(elapsed))
	if cpu := j.f.cfg.CPU; cpu != nil {
		cpu.Charge(elapsed)
	}
	used := j.carried + elapsed
	if length := j.slice(); used >= length {
		time.Sleep(min(used/(length/slice)/2, slice))
		used = 0
	}
	j.pool.turn <- used
}

// pace ends the turn if its slice is used up. Call it at least every
// millisecond, and never under the frontier's lock.
func (j *job) pace() {
	start := time.Now()
	j.pool.yield()
	j.began = j.began.Add(time.Since(start)) // that time was others'
	if j.carried+time.Since(j.began) >= j.slice() {
		j.endTurn()
		j.beginTurn()
	}
}

// wait gives up the turn for a call that blocks.
func (j *job) wait(call func(context.Context) error) error {
	j.endTurn()
	defer j.beginTurn()
	return call(j.ctx)
}

func (j *job) sleep(d time.Duration) error {
	return j.wait(func(ctx context.Context) error {
		wait.Sleep(ctx, d)
		return ctx.Err()
	})
}

// computed is how long the job has had the turn, this one included.
func (j *job) computed() time.Duration { return j.busy + time.Since(j.began) }

// acquire takes a place in a semaphore.
func (j *job) acquire(s *semaphore.Weighted) error {
	return j.wait(func(ctx context.Context) error { return s.Acquire(ctx, 1) })
}

// A step does one piece of work, if any is due, and says how long to wait
// before the next. A step that fails has changed nothing, or left a state from
// which it can be repeated.
type step func(*job) (wait time.Duration, err error)

// ErrPanic means that background work panicked, which trying again would only repeat.
var ErrPanic = errors.New("frontier panicked")

// do runs a step in the job's turn, and contains a panic.
func (j *job) do(s step) (wait time.Duration, err error) {
	j.beginTurn()
	defer func() {
		j.closeFiles()
		j.endTurn()
	}()
	defer contain(&err)
	return s(j)
}

// contain, when deferred, turns a panic into an error.
func contain(err *error) {
	if r := recover(); r != nil {
		*err = fmt.Errorf("%w: %v\n%s", ErrPanic, r, debug.Stack())
	}
}

// loop repeats a step until the frontier is closed or has failed.
func (j *job) loop(s step) {
	for failures := 0; j.ctx.Err() == nil; {
		pause, err := j.do(s)
		if j.ctx.Err() != nil {
			return
		}
		if changed := j.report(err); changed || pause == 0 {
			j.f.cfg.Wake()
		}
		if err != nil {
			wait.Sleep(j.ctx, wait.Backoff(failures, minBackoff, maxBackoff))
			failures++
		} else {
			j.wakes.Await(j.ctx, time.Now().Add(pause))
			failures = 0
		}
	}
}

// report records how a step ended, and returns whether Stats will show it.
func (j *job) report(err error) (changed bool) {
	f := j.f
	f.mu.Lock()
	defer f.mu.Unlock()
	before := j.trouble
	j.reading, j.trouble = nil, ""
	switch {
	case err == nil:
	case errors.Is(err, ErrDamaged), errors.Is(err, ErrLost), errors.Is(err, ErrPanic):
		f.fail(err)
		return true
	case errors.Is(err, errDisk):
		j.trouble = crawl.ByDisk
	default:
		j.trouble = crawl.ByStore
	}
	return j.trouble != before
}

// fail ends the frontier's background work, and keeps the first reason.
func (f *Frontier) fail(err error) {
	if f.err == nil {
		f.err = err
	}
	if f.spilled {
		f.stop()
	}
}
