package worker

import (
	"context"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	reportInterval = 500 * time.Millisecond
	minReportGap   = 100 * time.Millisecond // over less, use cannot be measured
	leaderTimeout  = time.Second
	awaitTimeout   = 7 * time.Second // the leader answers after five
	leaderRetry    = 50 * time.Millisecond
	// leaderPatience is a little less than the leader's, which then ends the lease.
	leaderPatience = 4 * time.Second
)

// leader is what a worker knows of who leads.
type leader struct {
	parent  context.Context
	changed func()

	mu      sync.Mutex
	current *term
}

// A term is one leader's time in office.
type term struct {
	address string // empty if there is no leader
	epoch   int64
	ctx     context.Context // ends when the worker hears of another
	end     context.CancelFunc
}

func newLeader(parent context.Context, changed func()) *leader {
	l := &leader{parent: parent, changed: changed, current: &term{}}
	l.current.ctx, l.current.end = context.WithCancel(parent)
	return l
}

func (l *leader) term() *term {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current
}

func (l *leader) learn(address string, epoch int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if epoch < l.current.epoch || epoch == l.current.epoch && (address == l.current.address || address == "") {
		return
	}
	l.current.end()
	l.current = &term{address: address, epoch: epoch}
	l.current.ctx, l.current.end = context.WithCancel(l.parent)
	l.changed()
}

// callLeader makes one attempt, and reports whether it succeeded.
func (t *tenure) callLeader(timeout time.Duration, attempt func(context.Context, rpc.LeaderClient, *term) error) bool {
	current := t.leader.term()
	if current.address == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(current.ctx, timeout)
	defer cancel()
	return attempt(ctx, rpc.NewLeaderClient(t.network.Conn(current.address)), current) == nil
}

// speakToGate carries the agent's messages.
func (t *tenure) speakToGate() {
	for t.ctx.Err() == nil {
		select {
		case <-t.gateNews:
		case <-wait.Until(t.agent.Tick(time.Now())):
			continue
		case <-t.ctx.Done():
			return
		}
		ok := t.callLeader(leaderTimeout, func(ctx context.Context, c rpc.LeaderClient, current *term) error {
			reply, err := c.Gate(ctx, t.agent.Request(time.Now(), current.epoch))
			if err == nil {
				t.agent.Deliver(time.Now(), reply)
			}
			return err
		})
		if ok {
			t.gateHeard.raise()
		} else if wait.Sleep(t.ctx, leaderRetry) {
			t.gateNews.raise()
		}
	}
}

// listenToGate waits for the gate to have orders, which speakToGate then fetches.
func (t *tenure) listenToGate() {
	for t.ctx.Err() == nil {
		var reply *rpc.AwaitGateReply
		ok := t.callLeader(awaitTimeout, func(ctx context.Context, c rpc.LeaderClient, _ *term) (err error) {
			reply, err = c.AwaitGate(ctx, &rpc.AwaitGateRequest{Lease: t.lease})
			return err
		})
		if !ok {
			wait.Sleep(t.ctx, 2*leaderRetry)
		} else if reply.Orders {
			select {
			case <-t.gateHeard: // of an earlier call
			default:
			}
			t.gateNews.raise()
			t.gateHeard.await(t.ctx, time.Time{})
		}
	}
}

// report tells the leader of demand and use, and applies its grants. Without a
// leader the last grants stand.
func (t *tenure) report() {
	var grants *wire.Grants
	var unanswered time.Time
	last, lastCPU, downloads := time.Now(), cpuTime(), t.pool.Downloads()
	t.reportNow.raise() // Until the leader has heard from it, a worker is lent nothing.
	for wait.Sleep(t.ctx, minReportGap-time.Since(last)) && t.reportNow.await(t.ctx, last.Add(reportInterval)) {
		now, cpu := time.Now(), cpuTime()
		usage := t.usage(now, now.Sub(last), cpu-lastCPU)
		last, lastCPU = now, cpu
		begun := t.pool.Downloads()
		usage.Warming, downloads = begun > downloads || t.pool.Warming() > 0, begun
		t.cpuLoad.Store(new(usage.CpuLoad))
		unanswered = wait.Earliest(unanswered, now)
		usage.UnansweredMs = now.Sub(unanswered).Milliseconds()
		t.callLeader(leaderTimeout, func(ctx context.Context, c rpc.LeaderClient, current *term) error {
			reply, err := c.Report(ctx, usage)
			if err == nil && reply.Epoch >= current.epoch {
				grants, unanswered = reply, time.Time{}
				t.slots.apply(grants)
				t.move(grants.Moves)
				t.background.Yield(time.Duration(grants.YieldMs) * time.Millisecond)
				t.pool.SetWarmRate(grants.WarmBytesPerS)
			}
			return err
		})
		t.borrow(grants.GetGrants())
		if unanswered.IsZero() || time.Since(unanswered) > leaderPatience {
			t.outOfTouch.Store(!unanswered.IsZero())
		}
	}
}

func (t *tenure) usage(now time.Time, period, cpu time.Duration) *wire.Usage {
	failing, _ := t.store.failing()
	usage := &wire.Usage{
		Lease:          t.lease,
		CpuLoad:        cpu.Seconds() / period.Seconds() / float64(runtime.GOMAXPROCS(0)),
		MemoryLoad:     t.pool.Load(),
		StoreFailingMs: failing.Milliseconds(),
		DiskFailingMs:  t.diskHealth.failing().Milliseconds(),
		StartedAgo:     t.starts.take(),
		StoreFull:      t.store.full(),
	}
	for _, h := range t.allHoldings() {
		if d := h.demand(now, period); d != nil {
			usage.Demands = append(usage.Demands, d)
		}
	}
	usage.Flows = t.slots.usage()
	return usage
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
