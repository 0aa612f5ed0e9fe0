package upkeep

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	planInterval = 500 * time.Millisecond
	// sealSpans bounds the list of spans that each checkpoint repeats, and the
	// store requests that a download costs.
	sealSpans = 2000
	// A fast crawl is not repacked, and keeps alive every pack that it shares. So after
	// about promptAge a file is sealed even if it has only one in promptPart of its size.
	promptAge, promptPart = 2 * time.Minute, 10
	// workWait is the longest that a runner waits for a job.
	workWait = 5 * time.Second
	// A crawl whose job has failed rests, twice as long each time.
	minRest, maxRest = time.Second, time.Minute
	// failureMemory is how long the upload of a job that failed may be expected to land.
	failureMemory = 10 * time.Minute
)

// jobs decides which crawls need sealing or settling, and lets the least busy
// workers do it. It gives out one job for a crawl at a time, but only to save
// work: the ledger takes the first result and turns the others down.
type jobs struct {
	cfg Config

	mu      sync.Mutex
	crawls  map[string]*tended
	due     []*tended // the longest waiting first
	running map[runner]*tended
	idle    []*waiter            // empty unless due is
	failed  map[string]time.Time // by crawl: when a job last did
}

type runner struct {
	lease  string
	number int32
}

type waiter struct {
	runner
	load float64
	job  chan *wire.Job
}

// tended is what the leader has noticed about one root.
type tended struct {
	ledger.Root
	unsealedSince time.Time     // when this term first saw what is unsealed now
	promptAge     time.Duration // scattered, so that crawls which start together are not sealed together
	dueSince      time.Time
	running       bool
	restUntil     time.Time // no plan that began before this may give it a job
	rest          time.Duration
}

func newJobs(cfg Config) *jobs {
	return &jobs{cfg: cfg, crawls: map[string]*tended{}, running: map[runner]*tended{}, failed: map[string]time.Time{}}
}

func (j *jobs) failedLately(crawl string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return !j.failed[crawl].IsZero()
}

func (j *jobs) plan(ctx context.Context) error {
	began := time.Now()
	roots, _, err := j.cfg.Ledger.Roots(ctx)
	if err != nil {
		return err
	}
	leases, _ := j.cfg.Ledger.Leases()
	j.releaseLost(leases)
	return j.cfg.Term.DropLogs(ctx, j.review(began, roots))
}

// releaseLost ends the jobs of workers that have gone.
func (j *jobs) releaseLost(leases []*wire.LeaseRecord) {
	live := make(map[string]bool, len(leases))
	for _, record := range leases {
		live[record.Lease.Id] = true
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.idle = slices.DeleteFunc(j.idle, func(w *waiter) bool { return !live[w.lease] })
	for r := range j.running {
		if !live[r.lease] {
			j.endLocked(r, "its worker's lease has ended")
		}
	}
}

// review gives out the jobs that are due, and returns the crawls that need their logs no more.
func (j *jobs) review(now time.Time, roots []ledger.Root) (done []string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	crawls := make(map[string]*tended, len(roots))
	j.due = nil
	for _, root := range roots {
		c := j.crawls[root.Crawl]
		if c == nil {
			c = new(tended)
		}
		crawls[root.Crawl] = c
		c.observe(now, root)
		switch {
		case root.State.Ended() && c.unsealed() == 0:
			done = append(done, root.Crawl)
		case c.running || !now.After(c.restUntil) || !c.needsJob(now, j.cfg.Policy):
			c.dueSince = time.Time{}
		default:
			c.dueSince = cmp.Or(c.dueSince, now)
			j.due = append(j.due, c)
		}
	}
	j.crawls = crawls
	maps.DeleteFunc(j.failed, func(_ string, at time.Time) bool { return now.Sub(at) > failureMemory })

	slices.SortFunc(j.due, func(a, b *tended) int { return a.dueSince.Compare(b.dueSince) })
	slices.SortStableFunc(j.idle, func(a, b *waiter) int { return cmp.Compare(a.load, b.load) })
	for len(j.due) > 0 && len(j.idle) > 0 {
		j.idle[0].job <- j.startLocked(j.idle[0].runner)
		j.idle = j.idle[1:]
	}
	return done
}

func (c *tended) observe(now time.Time, root ledger.Root) {
	if c.Head == nil || c.unsealed() == 0 || c.Head.SealedBytes != root.Head.SealedBytes {
		c.unsealedSince, c.promptAge = now, promptAge/2+rand.N(promptAge)
	}
	c.Root = root
}

func (c *tended) unsealed() int64 { return c.Head.Position.ArchiveBytes - c.Head.SealedBytes }

func (c *tended) needsJob(now time.Time, p Policy) bool {
	head := c.Head
	if head.Holder == "" && c.State != crawl.Running {
		return c.unsealed() > 0 || head.SettledSequence != head.Position.Sequence
	}
	size, age := c.unsealed(), now.Sub(c.unsealedSince)
	return size > 0 && (size >= p.SealBytes || age >= p.SealAge || head.Position.Spans-head.SealedSpans >= sealSpans ||
		size >= p.SealBytes/promptPart && age >= c.promptAge)
}

func (j *jobs) startLocked(r runner) *wire.Job {
	j.endLocked(r, "") // in case two of its calls have overlapped
	c := j.due[0]
	j.due = j.due[1:]
	c.running, j.running[r] = true, c
	return &wire.Job{Crawl: c.Crawl, Head: c.Head, FileBytes: j.cfg.SealBytes}
}

func (j *jobs) endLocked(r runner, failure string) {
	c := j.running[r]
	if c == nil {
		return
	}
	delete(j.running, r)
	if failure == "" {
		c.rest = 0
	} else {
		c.rest, j.failed[c.Crawl] = min(max(2*c.rest, minRest), maxRest), time.Now()
		j.cfg.Log.Warn("sealing failed, and will be tried again", "crawl", c.Crawl, "lease", r.lease, "after", c.rest, "error", failure)
	}
	c.running, c.restUntil = false, time.Now().Add(c.rest)
}

func (j *jobs) take(ctx context.Context, request *wire.WorkRequest) *wire.Job {
	w := &waiter{runner: runner{request.Lease, request.Runner}, load: request.CpuLoad, job: make(chan *wire.Job, 1)}
	j.mu.Lock()
	j.endLocked(w.runner, request.Failure)
	if len(j.due) > 0 {
		w.job <- j.startLocked(w.runner)
	} else {
		j.idle = append(j.idle, w)
	}
	j.mu.Unlock()

	select {
	case job := <-w.job:
		return job
	case <-time.After(workWait):
	case <-ctx.Done():
	}
	// A job that arrives too late ends with the runner's next call.
	j.mu.Lock()
	defer j.mu.Unlock()
	j.idle = slices.DeleteFunc(j.idle, func(other *waiter) bool { return other == w })
	return nil
}
