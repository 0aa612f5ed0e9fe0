package upkeep

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	planInterval = 500 * time.Millisecond
	// Most running crawls are many minutes from their next file. So a survey of all looks at only rootsPerSecond, but comes
	// at least every maxSurveyInterval. The plans between two surveys look at the crawls that have stopped or are busy.
	rootsPerSecond, maxSurveyInterval = 2000, 10 * time.Second
	// sealSpans bounds the list of spans that each checkpoint repeats, and the
	// store requests that a download costs.
	sealSpans = 2000
	// A fast crawl is not repacked, and its entries keep alive every pack that it shares. So after
	// about earlyAge a file is sealed even if it has reached only 1/earlyFraction of its size.
	earlyAge, earlyFraction = 2 * time.Minute, 10
	// A crawl whose job has failed waits for its next, twice as long each time.
	firstPause, longestPause = time.Second, time.Minute
	maxShrunk                = 12
	// maxFilesAhead jobs may run beside the one for a crawl's next file.
	maxFilesAhead = 15
	// failureMemory is how long the upload of a job that failed may be expected to land.
	failureMemory = 10 * time.Minute
)

// jobs decides which crawls need sealing or settling, and lets the least busy
// workers do it. A crawl has one such job at a time, and beside it one that merges
// its files. That only saves work: the ledger takes the first result and turns the others down.
//
// If a crawl is several files behind, idle workers make the later files meanwhile, in jobs that are ahead. The ledger takes
// files only in order, and the crawl's next jobs begin when all these have ended.
type jobs struct {
	cfg Config

	// These belong to plan.
	nextSurvey time.Time
	busy       map[string]bool // the crawls that have had a job since the last survey, or may soon

	mu      sync.Mutex
	crawls  map[task]*backlog
	due     []*backlog // the longest waiting first
	running map[runner]*backlog
	idle    []*waiter            // empty unless due is
	failed  map[string]time.Time // by crawl: when a job last did
	barred  map[string]bool      // by lease
}

// A runner is one of the goroutines with which a worker does jobs.
type runner struct {
	lease  string
	number int32
}

// A waiter is a runner whose call for a job is open.
type waiter struct {
	runner
	load float64
	job  chan *wire.Job
}

// A task names a backlog.
type task struct {
	crawl   string
	merging bool
}

// A backlog is one crawl, or a part of one, whose log is still needed, and what the leader has noticed about its sealing.
type backlog struct {
	ledger.Root
	merge             []*wire.SealedFile // what is to be merged, if that is its task
	unsealedSince     time.Time          // when this term first saw what is unsealed now
	earlyAge          time.Duration      // scattered, so that crawls which start together are not sealed together
	seen, dueSince    time.Time
	running           int       // jobs
	failure, failedAt string    // the first among those, and its lease
	notBefore         time.Time // no plan that began before this may give it a job
	failures          int       // of its latest jobs, in a row
	shrunk            int       // how often its files are halved. A large one is read while it is uploaded, which stalls if the reads are many and slow

	// Whoever looks a URL up holds all unsealed entries in memory, and long URLs make those far larger than their
	// records. So a mark is set after each file's worth of entries, and what lies before the last but one is due.
	mark   *wire.Position
	sealTo int64
}

func newJobs(cfg Config) *jobs {
	return &jobs{cfg: cfg, busy: map[string]bool{}, crawls: map[task]*backlog{}, running: map[runner]*backlog{}, failed: map[string]time.Time{}}
}

func (j *jobs) failedLately(crawl string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return !j.failed[crawl].IsZero()
}

// plan looks at the ledger, gives out jobs, and drops the logs that nothing needs any more.
func (j *jobs) plan(ctx context.Context) error {
	began := time.Now()
	isSurvey := !began.Before(j.nextSurvey)
	roots, err := ledger.Read(ctx, j.cfg.Ledger, ledger.Latest, func(s *rules.State) ([]ledger.Root, error) {
		if isSurvey {
			return s.Storage.Roots(), nil
		}
		return s.Storage.SomeRoots(j.busy), nil
	})
	if err != nil {
		return err
	}
	if isSurvey {
		j.nextSurvey = began.Add(min(time.Duration(len(roots))*time.Second/rootsPerSecond, maxSurveyInterval))
		clear(j.busy)
		defer j.forgetUnseen(began)
	}
	// Nobody would delete the files of a crawl that a restore has lost.
	roots = slices.DeleteFunc(roots, func(root ledger.Root) bool { return !root.BackedUp })
	leases, _ := ledger.View2(j.cfg.Ledger, (*rules.Workers).Leases)
	j.releaseLost(leases)
	return j.cfg.Term.DropLogs(ctx, j.review(began, roots))
}

// forgetUnseen drops the backlogs that the survey of a time has not come across.
func (j *jobs) forgetUnseen(survey time.Time) {
	j.mu.Lock()
	defer j.mu.Unlock()
	maps.DeleteFunc(j.crawls, func(_ task, c *backlog) bool { return c.seen.Before(survey) })
}

// releaseLost ends the jobs of workers that have gone or are barred. The latter have no crawls, and so would get every job.
func (j *jobs) releaseLost(leases []*wire.LeaseRecord) {
	live, barred := make(map[string]bool, len(leases)), map[string]bool{}
	for _, record := range leases {
		if record.Barred {
			barred[record.Lease.Id] = true
		} else {
			live[record.Lease.Id] = true
		}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.barred = barred
	j.idle = slices.DeleteFunc(j.idle, func(w *waiter) bool { return !live[w.lease] })
	for r := range j.running {
		if !live[r.lease] {
			j.endLocked(r, "its worker has gone, or is barred")
		}
	}
}

// review gives out the jobs that are due, and returns the crawls that need their logs no more.
func (j *jobs) review(now time.Time, roots []ledger.Root) (done []string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.due = nil
	consider := func(root ledger.Root, merge []*wire.SealedFile) {
		key := task{root.Crawl, merge != nil}
		c := j.crawls[key]
		if c == nil {
			c = new(backlog)
			j.crawls[key] = c
		}
		c.merge, c.seen = merge, now
		c.observe(now, root)
		wanted := c.needsJob(now, j.cfg.Policy) || len(c.Head.Gaps) > 0
		if wanted || c.running > 0 || c.unsealed() >= j.cfg.SealBytes/earlyFraction {
			j.busy[root.Crawl] = true
		}
		if c.running > 0 || !now.After(c.notBefore) || !wanted {
			c.dueSince = time.Time{}
			return
		}
		c.dueSince = cmp.Or(c.dueSince, now)
		j.due = append(j.due, c)
	}
	for _, root := range roots {
		complete := root.State.Ended() && pack.AllSealed(root.Head)
		if !complete {
			consider(root, nil)
		}
		for _, part := range root.Parts {
			// Once the root has let go, it has adopted all that it will.
			if !complete && root.Head.Holder == "" && root.State != crawl.Running && len(part.Position.GetLog()) > 0 {
				consider(ledger.Root{Crawl: part.Partition, State: root.State, Head: part, Record: root.Record}, nil)
			}
		}
		if merge := archive.NextMerge(root.Files, complete); merge != nil {
			consider(root, merge)
		} else if complete {
			done = append(done, root.Crawl)
		}
	}
	maps.DeleteFunc(j.failed, func(_ string, at time.Time) bool { return now.Sub(at) > failureMemory })

	slices.SortFunc(j.due, func(a, b *backlog) int { return a.dueSince.Compare(b.dueSince) })
	slices.SortStableFunc(j.idle, func(a, b *waiter) int { return cmp.Compare(a.load, b.load) })
	var started []*wire.Job
	for len(j.due) > 0 && len(j.idle) > 0 {
		job := j.startLocked(j.idle[0].runner)
		j.idle[0].job <- job
		j.idle, started = j.idle[1:], append(started, job)
	}
	j.startAheadLocked(started)
	return done
}

// startAheadLocked gives the crawls of some new jobs further ones, in turns. It leaves half of the idle runners to other crawls.
func (j *jobs) startAheadLocked(started []*wire.Job) {
	spared := len(j.idle) / 2
	for ahead := int32(1); ahead <= maxFilesAhead; ahead++ {
		for _, first := range started {
			c := j.crawls[task{crawl: first.Crawl}]
			if len(j.idle) > spared && first.Merge == nil && int64(ahead) < c.filesAtOnce(first) {
				w, job := j.idle[0], proto.CloneOf(first)
				j.endLocked(w.runner, "")
				job.FilesAhead, j.running[w.runner], j.idle = ahead, c, j.idle[1:]
				c.running++
				w.job <- job
			}
		}
	}
}

// filesAtOnce is about how many full files a job's head has unsealed. It is zero if they must be sealed one by one:
// after a failure, and while each file carries on the digests of the whole WARC, which spares its downloads from reading it twice.
func (c *backlog) filesAtOnce(job *wire.Job) int64 {
	if job.Gap != nil || job.Digests != nil || c.Head.SealedBytes == 0 || c.failures > 0 || c.unsealed() == 0 {
		return 0
	}
	p := c.Head.Position
	entryBytes := float64(p.EntryBytes) * float64(c.unsealed()) / float64(p.ArchiveBytes)
	return max(c.unsealed()/max(job.FileBytes, 1), int64(entryBytes/archive.MaxEntryBytes))
}

func (c *backlog) observe(now time.Time, root ledger.Root) {
	if c.Head == nil || c.unsealed() == 0 || c.Head.SealedBytes != root.Head.SealedBytes {
		c.unsealedSince, c.earlyAge = now, earlyAge/2+rand.N(earlyAge)
	}
	if p := root.Head.Position; c.mark == nil || p.EntryBytes-c.mark.EntryBytes >= archive.MaxEntryBytes {
		c.sealTo, c.mark = c.mark.GetArchiveBytes(), p
	}
	c.Root = root
}

func (c *backlog) unsealed() int64 { return archive.BytesToSeal(&wire.Job{Head: c.Head}) }

// needsJob leaves gaps aside. They are tried only while there is nothing else to do.
func (c *backlog) needsJob(now time.Time, p Policy) bool {
	head := c.Head
	if c.merge != nil {
		return true
	}
	if head.Holder == "" && c.State != crawl.Running {
		return c.unsealed() > 0 || head.SettledSequence != head.Position.Sequence
	}
	size, age := c.unsealed(), now.Sub(c.unsealedSince)
	return size > 0 && (size >= p.SealBytes || age >= p.SealAge || head.Position.Spans-head.SealedSpans >= sealSpans ||
		head.SealedBytes < c.sealTo || size >= p.SealBytes/earlyFraction && age >= c.earlyAge)
}

func (j *jobs) startLocked(r runner) *wire.Job {
	j.endLocked(r, "") // in case two of its calls have overlapped
	c := j.due[0]
	j.due = j.due[1:]
	c.running, j.running[r] = c.running+1, c
	job := &wire.Job{Crawl: c.Crawl, Head: c.Head, FileBytes: max(j.cfg.SealBytes>>c.shrunk, min(j.cfg.SealBytes, archive.SafeFileBytes)), Epoch: j.cfg.Term.Epoch, Merge: c.merge,
		Created: c.Record.Created, Info: c.Record.Info}
	if gaps := c.Head.Gaps; len(gaps) > 0 && !c.needsJob(time.Now(), j.cfg.Policy) {
		job.Gap = gaps[rand.N(len(gaps))] // at random, so that one which stays damaged holds up no other
	}
	start := c.Head.SealedBytes
	if job.Gap != nil {
		start = job.Gap.Start
	}
	if i := slices.IndexFunc(c.Files, func(f *wire.SealedFile) bool { return f.Start+f.Length == start }); i >= 0 {
		job.Digests = c.Files[i].Digests
	}
	return job
}

func (j *jobs) endLocked(r runner, failure string) {
	c := j.running[r]
	if c == nil {
		return
	}
	delete(j.running, r)
	if c.running--; failure != "" && c.failure == "" {
		c.failure, c.failedAt = failure, r.lease
	}
	if c.running > 0 { // Jobs that began together count as one.
		return
	}
	failure, c.failure, c.notBefore = c.failure, "", time.Now()
	if failure == "" {
		c.failures, c.shrunk = 0, max(0, c.shrunk-1)
		return
	}
	pause := wait.Backoff(c.failures, firstPause, longestPause)
	if c.failures++; c.failures > 1 && c.needsJob(time.Now(), j.cfg.Policy) { // a gap fails for its damage
		c.shrunk = min(c.shrunk+4, maxShrunk)
	}
	c.notBefore, j.failed[c.Crawl] = time.Now().Add(pause), time.Now()
	j.cfg.Log.Warn("sealing failed, and will be tried again", "crawl", c.Crawl, "lease", c.failedAt, "after", pause, "error", failure)
}

// take ends a runner's last job, and waits a while for its next.
func (j *jobs) take(ctx context.Context, request *wire.WorkRequest) *wire.Job {
	w := &waiter{runner: runner{request.Lease, request.Runner}, load: request.CpuLoad, job: make(chan *wire.Job, 1)}
	j.mu.Lock()
	j.endLocked(w.runner, request.Failure)
	switch {
	case j.barred[w.lease]:
	case len(j.due) > 0:
		w.job <- j.startLocked(w.runner)
	default:
		j.idle = append(j.idle, w)
	}
	j.mu.Unlock()

	select {
	case job := <-w.job:
		return job
	case <-time.After(timing.LongPollWait):
	case <-ctx.Done():
	}
	// A job that arrives too late ends with the runner's next call.
	j.mu.Lock()
	defer j.mu.Unlock()
	j.idle = slices.DeleteFunc(j.idle, func(other *waiter) bool { return other == w })
	return nil
}
