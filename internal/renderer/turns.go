package renderer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxJobBytes bounds a tenant's jobs in one renderer. Each carries its crawl's seeds and patterns.
const maxJobBytes = cacheBytes / 4

var errTooManyJobs = errors.New("too many of the tenant's pages are waiting")

// turns divides the browsers' time equally among tenants, and each tenant's among its crawls. A render
// runs until its page waits, and may be a hundred times as long as another. So a turn is charged when it
// begins, for as long as the last one took, and no tenant gets the last browser.
type turns struct {
	browsers   int
	spareBytes int64 // see room.go

	mu       sync.Mutex
	all      account    // the tenants' parent
	accounts *lru.Cache // by accountKey. They outlast their jobs, so that a debt does too
	waiting  []*turn    // oldest first
	paused   []*turn    // whose pages keep a browser
}

type accountKey struct{ tenant, crawl string }

// An account is a tenant's or a crawl's.
type account struct {
	used, last    time.Duration
	floor         time.Duration // what its child that last got a turn had used
	jobs, running int
	wanting       int   // the jobs that run, or wait for a turn
	bytes         int   // of the jobs
	kept          int64 // bytes, by its pages that wait in their browsers
}

// A turn is one call's claim on the browsers. It is given up while the call's page waits.
type turn struct {
	turns   *turns
	path    [3]*account     // all, the tenant's and the crawl's
	size    int             // of its job
	ctx     context.Context // of the call. It also ends if the page is evicted
	evict   context.CancelCauseFunc
	granted chan struct{}

	began           time.Time // zero unless it is running
	charged, worked time.Duration
	pausedAt        time.Time
	kept            int64
}

func newTurns(browsers int, spareBytes int64) *turns {
	return &turns{browsers: browsers, spareBytes: spareBytes, accounts: lru.New(cacheBytes)}
}

// begin returns in the job's turn, which must then be ended.
func (ts *turns) begin(ctx context.Context, job *wire.RenderJob) (*turn, error) {
	t := ts.join(job, proto.Size(job))
	if t == nil {
		return nil, errTooManyJobs
	}
	t.ctx, t.evict = context.WithCancelCause(ctx)
	if err := t.await(); err != nil {
		t.end()
		return nil, err
	}
	return t, nil
}

// await queues the turn, and returns when it is granted.
func (t *turn) await() error {
	ts := t.turns
	ts.mu.Lock()
	for i, a := range t.path[1:] {
		if a.wanting == 0 {
			a.used = max(a.used, t.path[i].floor) // Idleness earns no credit.
		}
		a.wanting++
	}
	ts.waiting = append(ts.waiting, t)
	ts.grant()
	ts.mu.Unlock()
	select {
	case <-t.granted:
		return nil
	case <-t.ctx.Done():
		return context.Cause(t.ctx)
	}
}

func (ts *turns) join(job *wire.RenderJob, size int) *turn {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	tenant := cmp.Or(job.Tenant, "/"+job.Crawl) // Each of the operator's crawls counts as one.
	t := &turn{turns: ts, size: size, path: [3]*account{&ts.all, ts.account(accountKey{tenant, ""}), ts.account(accountKey{tenant, job.Crawl})}, granted: make(chan struct{}, 1)}
	if t.path[1].bytes+size > maxJobBytes {
		return nil
	}
	for _, a := range t.path {
		a.jobs, a.bytes = a.jobs+1, a.bytes+size
	}
	return t
}

func (ts *turns) account(key accountKey) *account {
	a, ok := ts.accounts.Get(key).(*account)
	if !ok {
		a = &account{last: time.Second}
		ts.accounts.Put(key, a, 0)
	}
	return a
}

// end ends the call's claim, in whatever state that is.
func (t *turn) end() {
	t.evict(nil)
	ts := t.turns
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t.settle()
	t.keep(0)
	for _, a := range t.path {
		a.jobs, a.bytes = a.jobs-1, a.bytes-t.size
	}
	ts.grant()
}

// used returns for how long the turn has run so far.
func (t *turn) used() time.Duration {
	t.turns.mu.Lock()
	defer t.turns.mu.Unlock()
	if t.began.IsZero() {
		return t.worked
	}
	return t.worked + time.Since(t.began)
}

// settle takes a turn that is running or queued off the browsers, and charges what it has used. It needs ts.mu.
func (t *turn) settle() {
	ts := t.turns
	if i := slices.Index(ts.waiting, t); i >= 0 {
		ts.waiting = slices.Delete(ts.waiting, i, i+1)
	} else if t.began.IsZero() {
		return
	} else {
		took := time.Since(t.began)
		for _, a := range t.path {
			a.running, a.last, a.used = a.running-1, took, a.used-t.charged+took
		}
		t.began, t.worked = time.Time{}, t.worked+took
	}
	for _, a := range t.path[1:] {
		a.wanting--
	}
}

// grant gives out the browsers that are free.
func (ts *turns) grant() {
	for ts.all.running < ts.browsers {
		best := -1
		for i, t := range ts.waiting {
			if t.ctx.Err() == nil && t.path[1].running < max(1, ts.browsers-1) && (best < 0 || t.before(ts.waiting[best])) && ts.hasPlace(t) {
				best = i
			}
		}
		if best < 0 {
			return
		}
		t := ts.waiting[best]
		ts.waiting, t.charged, t.began = slices.Delete(ts.waiting, best, best+1), t.path[2].last, time.Now()
		t.keep(0)
		for i, a := range t.path {
			if i > 0 {
				t.path[i-1].floor = max(t.path[i-1].floor, a.used)
			}
			a.running, a.used = a.running+1, a.used+t.charged
		}
		ts.makeRoom()
		t.granted <- struct{}{}
	}
}

// before puts a crawl's pages that have a browser ahead of its others.
func (t *turn) before(other *turn) bool {
	switch {
	case t.path[1] != other.path[1]:
		return t.path[1].used < other.path[1].used
	case t.path[2] != other.path[2]:
		return t.path[2].used < other.path[2].used
	}
	return t.kept > 0 && other.kept == 0
}

func (ts *turns) hasJobs() bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.all.jobs > 0
}

// load returns how many jobs are running, and how many wait.
func (ts *turns) load() (running, waiting int) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.all.running, len(ts.waiting)
}
