// Package indexing is the leader's part in the search indexes of collections. It works out which jobs they need (agenda.go),
// gives those to workers (this file), and deletes the segments that the ledger no longer names (garbage.go).
// The leader reads no page and merges nothing.
//
// Everything here is soft state. A job that is lost with its worker or its leader is found again, as a gap in the index.
package indexing

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// mostJobs run in the whole cluster, apart from each tenant's first. So years of archives are indexed without swamping the store.
	mostJobs = 32
	// A tenant has so many of a worker's three runners at most. So its slow PDFs leave one to other tenants.
	mostJobsOnWorker = 2
	// A merge of more than longBytes goes only to a worker's first runner, which leaves the others free for crawls that have just ended.
	longBytes = 32 << 20
	// cacheBytes hold the lists of members and of portions.
	cacheBytes = 64 << 20
	// commitTimeout bounds the tries at entering a segment in the ledger.
	commitTimeout = time.Minute
)

// Config is what a Dispatcher needs.
type Config struct {
	Ledger *ledger.Ledger
	Term   *ledger.Term
	Store  store.Store
	// CheckStore returns nil if the store answers and is this cluster's.
	CheckStore  func(context.Context) error
	StoreIsFull func() bool   // may be nil
	Grace       time.Duration // for which searches may go on reading a segment that has been replaced
	Log         *slog.Logger
}

// A Dispatcher gives out the jobs of one term. The tenant with the fewest running jobs goes first, and of its jobs the newest crawl.
// Its invariant is that no runner is idle while there is a task that it may take.
type Dispatcher struct {
	cfg      Config
	index    *archive.Index
	garbage  *garbage
	planning contain.Tasks

	mu       sync.Mutex
	ctx      context.Context    // of the term; nil until Plan has been called
	seen     int64              // the revision up to which changes are in agendas
	agendas  map[string]*agenda // by the collection's id, while it may need work
	planners map[string]bool    // the tenants one of whose agendas is being made
	served   map[string]int64   // by tenant: the serial of its last job
	serial   int64
	running  map[runner]*task
	idle     map[runner]*waiter // Each of thousands calls every few seconds, so no call may search them.
	arrivals int64
}

// A runner is one of the goroutines with which a worker does jobs.
type runner struct {
	lease  string
	number int32
}

// A waiter is a runner whose call for a job is open.
type waiter struct {
	runner
	arrival int64
	load    float64
	job     chan *wire.SearchJob
}

// New returns a Dispatcher, whose Plan and Collect must be called again and again.
func New(cfg Config) *Dispatcher {
	return &Dispatcher{
		cfg: cfg, index: archive.NewIndex(cfg.Store, cacheBytes), garbage: newGarbage(cfg),
		agendas: map[string]*agenda{}, planners: map[string]bool{}, served: map[string]int64{}, running: map[runner]*task{},
		idle: map[runner]*waiter{},
	}
}

// Wait returns once the work that Plan has set going has stopped.
func (d *Dispatcher) Wait() {
	d.mu.Lock()
	d.ctx = nil
	d.mu.Unlock()
	d.planning.Wait()
}

// Collect drops the segments that are not wanted, and deletes some that have been dropped.
func (d *Dispatcher) Collect(ctx context.Context) (failure error) {
	for collection, segments := range ledger.Ask(d.cfg.Ledger, (*rules.Segments).Unwanted, d.cfg.Ledger.StoreCapacity()) {
		failure = errors.Join(failure, d.replace(ctx, collection, segments, nil))
	}
	return errors.Join(failure, d.garbage.collect(ctx))
}

func (d *Dispatcher) replace(ctx context.Context, collection string, before []*wire.Segment, after *wire.Segment) error {
	return d.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Segments.Replace(t, collection, before, after) })
}

// Work ends a runner's last job, and waits a few seconds for its next. That is nil if none turns up.
func (d *Dispatcher) Work(ctx context.Context, request *wire.SearchWorkRequest) (*wire.SearchJob, error) {
	w := &waiter{runner: runner{request.Lease, request.Runner}, load: request.CpuLoad, job: make(chan *wire.SearchJob, 1)}
	d.mu.Lock()
	t := d.running[w.runner]
	switch {
	case request.Reading != nil && t == nil:
		d.mu.Unlock()
		return nil, errors.New("the job is of an earlier term")
	case request.Reading != nil:
		t.reading = *request.Reading
		d.mu.Unlock()
		return nil, nil
	case t != nil && d.ctx != nil:
		delete(d.running, w.runner)
		term := d.ctx
		d.planning.Go(func() { d.finish(term, t, request) })
	case request.Made != nil:
		d.garbage.suspect(request.Made)
	}
	delete(d.idle, w.runner)
	if request.Leaving {
		d.mu.Unlock()
		return nil, nil
	}
	d.arrivals++
	d.idle[w.runner], w.arrival = w, d.arrivals
	d.dispatchLocked()
	d.mu.Unlock()

	select {
	case job := <-w.job:
		return job, nil
	case <-time.After(timing.LongPollWait):
	case <-ctx.Done():
	}
	// A job that arrives too late ends with the runner's next call.
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.idle[w.runner] == w {
		delete(d.idle, w.runner)
	}
	return nil, nil
}

// finish enters the result of a task in the ledger.
func (d *Dispatcher) finish(term context.Context, t *task, report *wire.SearchWorkRequest) {
	ctx, cancel := context.WithTimeout(term, commitTimeout)
	defer cancel()
	id, made := t.agenda.collection.Id, report.Made
	var err error
	switch {
	case report.Damaged != "":
		err = ledger.DropSegment(ctx, d.cfg.Ledger, id, report.Damaged)
	case report.Failure != "":
		err = errors.New(report.Failure)
	case made.GetName() != t.Name: // The runner has left, or never got the job.
	default:
		isFinal := func(err error) bool { return !errors.Is(err, ledger.ErrUnavailable) }
		err = wait.Retry(ctx, isFinal, func() error {
			if t.Portion == nil {
				return contain.Do(func() error { return d.replace(ctx, id, t.inputs(), made) })
			}
			return d.cfg.Term.Update(ctx, func(s *rules.State, tx *rules.Tx) { s.Segments.Add(tx, id, made) })
		})
	}
	d.garbage.end(t.Name, made)

	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil && term.Err() == nil {
		pause := t.agenda.noteFailure(t, report.FailedAt)
		d.cfg.Log.Info("cannot index a collection for search for now", "tenant", t.Tenant, "collection", t.agenda.collection.Name, "crawl", t.Portion.GetCrawl(), "after", pause, "error", err)
	} else if made != nil {
		t.agenda.noteSuccess(t)
	}
	t.agenda.end(t)
	d.planLocked()
}

// releaseLostLocked ends the jobs of workers that have gone. It leaves none waiting that is barred, and so has lost the store.
func (d *Dispatcher) releaseLostLocked(leases []*wire.LeaseRecord) {
	barred := make(map[string]bool, len(leases))
	for _, record := range leases {
		barred[record.Lease.Id] = record.Barred
	}
	maps.DeleteFunc(d.idle, func(r runner, _ *waiter) bool { isBarred, lives := barred[r.lease]; return isBarred || !lives })
	for r, t := range d.running {
		if isBarred, lives := barred[r.lease]; isBarred || !lives {
			delete(d.running, r)
			d.garbage.end(t.Name, nil)
			if t.agenda.end(t); !lives {
				t.agenda.noteDeath(t)
			}
		}
	}
}

// dispatchLocked gives tasks to the least busy of the idle runners.
func (d *Dispatcher) dispatchLocked() {
	var ready []*agenda
	for _, a := range d.agendas {
		if len(a.due) > 0 {
			ready = append(ready, a)
		}
	}
	if len(ready) == 0 {
		return
	}
	type share struct{ lease, tenant string }
	jobs, onWorker := map[string]int{}, map[share]int{}
	for r, t := range d.running {
		jobs[t.Tenant]++
		onWorker[share{r.lease, t.Tenant}]++
	}
	if d.nextLocked(ready, jobs, true, func(string) bool { return true }) == nil {
		return
	}
	byLoad := func(a, b *waiter) int {
		return cmp.Or(cmp.Compare(a.load, b.load), cmp.Compare(b.number, a.number), cmp.Compare(a.arrival, b.arrival))
	}
	hasNone := map[bool]bool{} // by whether a runner takes long jobs
	for _, w := range slices.SortedFunc(maps.Values(d.idle), byLoad) {
		takesLong := w.number == 0
		if hasNone[takesLong] {
			continue
		}
		isLimited := false
		t := d.nextLocked(ready, jobs, takesLong, func(tenant string) bool {
			hasRoom := onWorker[share{w.lease, tenant}] < mostJobsOnWorker
			isLimited = isLimited || !hasRoom
			return hasRoom
		})
		if hasNone[takesLong] = t == nil && !isLimited; t == nil {
			continue
		}
		t.agenda.start(t)
		d.serial++
		t.Name, d.running[w.runner], d.served[t.Tenant] = d.garbage.begin(t.agenda.collection.Id), t, d.serial
		jobs[t.Tenant]++
		onWorker[share{w.lease, t.Tenant}]++
		w.job <- t.SearchJob
		delete(d.idle, w.runner)
	}
}

// nextLocked returns the task whose turn it is, given how many jobs each tenant has running.
func (d *Dispatcher) nextLocked(ready []*agenda, jobs map[string]int, takesLong bool, hasRoom func(tenant string) bool) (next *task) {
	for _, a := range ready {
		i := slices.IndexFunc(a.due, func(t *task) bool { return takesLong || !t.isLong })
		if i < 0 || len(d.running) >= mostJobs && jobs[a.collection.Tenant] > 0 || !hasRoom(a.collection.Tenant) {
			continue
		}
		if t := a.due[i]; next == nil || cmp.Or(
			cmp.Compare(jobs[t.Tenant], jobs[next.Tenant]), cmp.Compare(d.served[t.Tenant], d.served[next.Tenant]), cmp.Compare(next.urgency(), t.urgency()),
		) < 0 {
			next = t
		}
	}
	return next
}
