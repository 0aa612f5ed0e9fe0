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
// cannot be interrupted, and may be a hundred times as long as another. So a turn is charged when it
// begins, for as long as the last one took, and no tenant gets the last browser.
type turns struct {
	browsers int

	mu       sync.Mutex
	all      account    // the tenants' parent
	accounts *lru.Cache // by accountKey. They outlast their jobs, so that a debt does too
	waiting  []*turn    // oldest first
}

type accountKey struct{ tenant, crawl string }

// An account is a tenant's or a crawl's.
type account struct {
	used, last    time.Duration
	floor         time.Duration // what its child that last got a turn had used
	jobs, running int
	bytes         int // of the jobs
}

type turn struct {
	path    [3]*account // all, the tenant's and the crawl's
	granted chan struct{}
	charged time.Duration
}

func newTurns(browsers int) *turns { return &turns{browsers: browsers, accounts: lru.New(cacheBytes)} }

// run calls work in the job's turn.
func (ts *turns) run(ctx context.Context, job *wire.RenderJob, work func()) error {
	size := proto.Size(job)
	t := ts.join(job, size)
	if t == nil {
		return errTooManyJobs
	}
	var began time.Time
	defer func() { ts.leave(t, size, began) }()
	select {
	case <-t.granted:
		began = time.Now()
		work()
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (ts *turns) join(job *wire.RenderJob, size int) *turn {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	tenant := cmp.Or(job.Tenant, "/"+job.Crawl) // Each of the operator's crawls counts as one.
	t := &turn{path: [3]*account{&ts.all, ts.account(accountKey{tenant, ""}), ts.account(accountKey{tenant, job.Crawl})}, granted: make(chan struct{})}
	if t.path[1].bytes+size > maxJobBytes {
		return nil
	}
	for i, a := range t.path {
		if i > 0 && a.jobs == 0 {
			a.used = max(a.used, t.path[i-1].floor) // Idleness earns no credit.
		}
		a.jobs, a.bytes = a.jobs+1, a.bytes+size
	}
	ts.waiting = append(ts.waiting, t)
	ts.grant()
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

// leave settles a turn. It has not begun if its caller gave up first.
func (ts *turns) leave(t *turn, size int, began time.Time) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	i := slices.Index(ts.waiting, t)
	if i >= 0 {
		ts.waiting = slices.Delete(ts.waiting, i, i+1)
	}
	for _, a := range t.path {
		a.jobs, a.bytes, a.used = a.jobs-1, a.bytes-size, a.used-t.charged
		if i < 0 {
			a.running--
		}
		if !began.IsZero() {
			a.last = time.Since(began)
			a.used += a.last
		}
	}
	ts.grant()
}

// grant gives out a browser if one is free. No call of join or leave can make room for more.
func (ts *turns) grant() {
	best := -1
	for i := 0; i < len(ts.waiting) && ts.all.running < ts.browsers; i++ {
		if t := ts.waiting[i]; t.path[1].running < max(1, ts.browsers-1) && (best < 0 || t.before(ts.waiting[best])) {
			best = i
		}
	}
	if best < 0 {
		return
	}
	t := ts.waiting[best]
	ts.waiting, t.charged = slices.Delete(ts.waiting, best, best+1), t.path[2].last
	for i, a := range t.path {
		if i > 0 {
			t.path[i-1].floor = max(t.path[i-1].floor, a.used)
		}
		a.running, a.used = a.running+1, a.used+t.charged
	}
	close(t.granted)
}

func (t *turn) before(other *turn) bool {
	if t.path[1] != other.path[1] {
		return t.path[1].used < other.path[1].used
	}
	return t.path[2].used < other.path[2].used
}

// load returns how many jobs are running, and how many wait.
func (ts *turns) load() (running, waiting int) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return ts.all.running, len(ts.waiting)
}
