package worker

import (
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
	"github.com/harborlight/fairshare/internal/worker/hold"
	"github.com/harborlight/fairshare/internal/worker/session"
)

const minReportGap = timing.RenewEvery / 5 // over less, use cannot be measured

// A worker may soon be late for its short lease if it waits so long for a CPU, on cores that have so little idle time.
const strainingWait, strainingIdle = 25 * time.Millisecond, 0.2

// It may be late for the long one if it waits so long, on cores that are full, or that the leader has found short.
const starvingWait, starvingIdle = 2 * strainingWait, 0.05

// reports is what the other goroutines of a session share with the one that reports to the leader.
type reports struct {
	due wait.Signal // the next report should not wait for its interval

	mu      sync.Mutex
	cpuLoad float64              // as last reported
	starts  map[string]time.Time // the first requests of new crawls, since the last report
}

func newReports() *reports {
	r := &reports{due: wait.NewSignal(), starts: map[string]time.Time{}}
	r.due.Raise() // until the leader has heard from it, a worker is lent nothing
	return r
}

func (r *reports) noteStart(crawl string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.starts[crawl] = time.Now()
}

func (r *reports) lastCPULoad() float64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.cpuLoad
}

// complete moves the starts into a report. They are only statistics, and are lost if it fails.
func (r *reports) complete(usage *wire.Usage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cpuLoad = usage.CpuLoad
	usage.StartedAgo = make(map[string]int64, len(r.starts))
	for crawl, at := range r.starts {
		usage.StartedAgo[crawl] = int64(time.Since(at))
	}
	clear(r.starts)
}

// keepReporting tells the leader of demand and use, and carries out its grants, until the
// session ends. While there is no leader, the last grants stand.
func (w *Worker) keepReporting(s *session.Session, crawls *hold.Crawls, caches *sharedCaches, r *reports) {
	var grants []*wire.Grant
	ctx, last := s.Context(), w.readCounters()
	for r.due.Await(ctx, last.at.Add(timing.RenewEvery)) && wait.Sleep(ctx, minReportGap-time.Since(last.at)) {
		w.resources.Memory.Divide()
		caches.fit()
		now := w.readCounters()
		usage := w.usage(crawls, last, now)
		w.resources.Slots.NoteDemands(usage.Demands)
		r.complete(usage)
		last = now
		w.health.Report(usage)
		w.cpu.report(usage)
		usage.Behind = w.resources.Slots.Behind()
		if usage.CpuWaitS > strainingWait.Seconds() && usage.CpuIdle < strainingIdle {
			s.Strain()
		}
		usage.Withheld = w.grants.Load().GetWithheld()
		if usage.CpuWaitS > starvingWait.Seconds() && (usage.CpuIdle < starvingIdle || usage.Withheld > 0) {
			s.Starve()
		}
		reply := s.Report(usage)
		w.health.Heard(reply)
		if reply != nil {
			grants = reply.Grants
			w.resources.Slots.Apply(reply)
			w.grants.Store(reply)
			crawls.Move(reply.Moves)
			if reply.CutFromStore && w.health.Store.Failing() >= timing.SilentAfter {
				crawls.AbandonTakeovers()
			}
			w.backgroundStore.Yield(time.Duration(reply.YieldMs) * time.Millisecond)
			w.frontiers.SetWarmRate(reply.WarmBytesPerS)
		}
		crawls.Borrow(grants)
	}
}

// counters are totals since the process began. A report covers the time between two readings.
type counters struct {
	at        time.Time
	cpu       time.Duration
	downloads int64 // of frontiers from the store
}

func (w *Worker) readCounters() counters {
	return counters{time.Now(), cpuTime(), w.frontiers.Downloads()}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (w *Worker) usage(crawls *hold.Crawls, from, to counters) *wire.Usage {
	period := to.at.Sub(from.at)
	return &wire.Usage{
		CpuLoad:    (to.cpu - from.cpu).Seconds() / period.Seconds() / float64(runtime.GOMAXPROCS(0)),
		MemoryLoad: w.resources.Memory.Load(),
		Warming:    to.downloads > from.downloads || w.frontiers.Warming() > 0,
		Unreached:  crawls.Unreached(),
		Demands:    crawls.Demands(to.at, period),
		Flows:      w.resources.Slots.Usage(),
	}
}
