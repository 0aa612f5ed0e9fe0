package worker

import (
	"context"
	"errors"
	"runtime"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/frontier"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// minCommitGap keeps a crawl that is always in a hurry from flooding the ledger.
const minCommitGap = 20 * time.Millisecond

// errLetGo is why a holding ends when nothing is wrong with the crawl.
var errLetGo = errors.New("the partition is no longer held here")

// A holding drives one partition under one token: it feeds the partition's
// visits to the flow, and commits.
type holding struct {
	tenure *tenure
	flow   *flow
	token  int64
	began  time.Time
	stop   context.CancelCauseFunc
	urgent signal

	partition atomic.Pointer[partition.Partition] // nil until it is loaded
	delivered atomic.Int64                        // bytes of records that the next cut will take
	found     atomic.Int64                        // and of links
	busy      atomic.Int64                        // nanoseconds spent on borrowers
	expected  atomic.Int64                        // the highest version of the assignment that is known to exist; written under mu
	obeyed    atomic.Int64                        // the version that visits follow
	reported  time.Duration                       // of all its work for the CPU; belongs to the caller of demand

	mu         sync.Mutex
	assignment *wire.Assignment // the latest
	successor  *string          // set when the partition should be handed over
}

func newHolding(t *tenure, a *wire.Assignment) *holding {
	h := &holding{tenure: t, token: a.Head.Token, began: time.Now(), urgent: newSignal(), assignment: a}
	ctx, stop := context.WithCancelCause(t.ctx)
	h.stop = stop
	h.flow = newFlow(ctx, t, a.Crawl, 1, h, t.permit)
	h.flow.unstarted = a.Head.GetPosition().GetSequence() == 0
	if !h.flow.unstarted {
		h.flow.takeover = &takeover{Store: t.store, log: h.flow.log.With("discovered", a.Head.Position.Discovered), began: time.Now()}
	}
	return h
}

func (h *holding) orders() (*wire.Assignment, *string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.assignment, h.successor
}

func (h *holding) update(a *wire.Assignment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.assignment = a
	h.flow.wake.raise()
}

// expect keeps the crawl from making requests until its assignment has that version.
func (h *holding) expect(version int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.expected.Store(max(h.expected.Load(), version))
	h.flow.wake.raise()
}

func (h *holding) handOver(successor string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.successor = &successor
	h.flow.wake.raise()
}

// informed is false from the moment that the worker learns of an order until feed has carried
// it out. On a starved worker that can take seconds, which the renewed lease must not cover.
func (h *holding) informed() bool {
	return h.flow.ctx.Err() == nil && h.expected.Load() <= h.obeyed.Load()
}

// heed tells the partition of the orders that feed may not have got round to.
func (h *holding) heed(p *partition.Partition) {
	if h.flow.ctx.Err() != nil {
		p.Close()
	} else if !h.informed() {
		p.Expect(h.expected.Load())
	}
}

// uploading sets no limit. If only this worker cannot reach the store, the leader moves the partition.
func (h *holding) uploading(time.Duration) func() { return func() {} }

func (h *holding) crashed(err error) { h.stop(err) }

func (h *holding) run() {
	ctx := h.flow.ctx
	pprof.SetGoroutineLabels(ctx)
	var committer sync.WaitGroup
	h.serve(ctx, &committer)
	h.stop(errLetGo)
	if p := h.partition.Load(); p != nil {
		p.Close()
	}
	h.flow.close()
	committer.Wait()
	if cause := context.Cause(ctx); h.tenure.ctx.Err() == nil && !errors.Is(cause, errLetGo) {
		h.giveUp(cause)
	}
	h.free()
}

// serve returns when the holding is over, for a reason left in ctx.
func (h *holding) serve(ctx context.Context, committer *sync.WaitGroup) {
	defer contain(h.crashed)
	a := h.sitOut(ctx)
	p, err := h.load(ctx, a)
	if err != nil {
		h.stop(err)
		return
	}
	h.partition.Store(p)
	committer.Go(func() { h.commit(ctx, p) })
	h.stop(h.feed(ctx, p, a))
}

func keepsLosingHolders(a *wire.Assignment) bool { return a.Head.GetLosses().GetPoints() > 1 }

// sitOut waits while the crawl is in quarantine, unless it is to be released, and returns
// the latest assignment. The partition stays unopened, so it wants no hosts and no slots.
func (h *holding) sitOut(ctx context.Context) *wire.Assignment {
	a, successor := h.orders()
	// Should the crawl kill this worker, the ledger must know that the worker lived to take it.
	for keepsLosingHolders(a) && h.tenure.renewedAt.Load().Before(h.began) && wait.Sleep(ctx, ordersPoll) {
	}
	length := time.Duration(a.QuarantineMs) * time.Millisecond
	if length > 0 {
		h.flow.log.Warn("keeping a crawl in quarantine, as its holders keep dying", "for", length)
	}
	for until := h.began.Add(length); a.Run && successor == nil && time.Now().Before(until) && h.flow.wake.await(ctx, until); {
		a, successor = h.orders()
	}
	return a
}

func (h *holding) load(ctx context.Context, a *wire.Assignment) (p *partition.Partition, err error) {
	t := h.tenure
	cfg := partition.Config{
		Store: t.store, Pool: t.pool, Robots: t.robots, Agent: t.agent, NewName: t.newName,
		Wake: h.flow.wake.raise, Urge: h.urgent.raise,
	}
	if h.flow.takeover != nil {
		cfg.Store = h.flow.takeover
	}
	err = persist(ctx, partition.Damaged, func() error {
		if p, err = partition.Open(ctx, cfg, a, time.Now); err != nil && ctx.Err() == nil {
			h.flow.log.Warn("cannot load the partition", "error", err)
		}
		return err
	})
	return p, err
}

// feed keeps the flow supplied with visits until ctx ends or the partition fails.
func (h *holding) feed(ctx context.Context, p *partition.Partition, applied *wire.Assignment) error {
	f := h.flow
	h.tenure.slots.setWeight(f.slots, p.Terms().Spec.Weight)
	defer h.tenure.slots.standBy(f.slots, false) // a borrowing may go on with the same flow
	for leaving := false; ; {
		a, successor := h.orders()
		if a != applied {
			weight := p.Terms().Spec.Weight
			if err := p.Update(time.Now(), a); err != nil {
				return err
			}
			if p.Terms().Spec.Weight > weight {
				h.tenure.reportNow.raise()
			}
			h.tenure.slots.setWeight(f.slots, p.Terms().Spec.Weight)
			applied = a
		}
		h.heed(p)
		if successor != nil && !leaving {
			p.HandOver(time.Now(), *successor)
			leaving = true
		}
		chores, err := p.Tend(time.Now())
		if err != nil {
			return err
		}
		if chores.Closed {
			f.abortAll()
		}
		f.recall(chores.Recalled)
		h.obeyed.Store(applied.Version)
		if !f.wake.await(ctx, wait.Earliest(chores.Next, h.startVisits(p))) {
			return nil
		}
	}
}

// startVisits returns when to try again if nothing wakes the flow before.
func (h *holding) startVisits(p *partition.Partition) time.Time {
	h.tenure.slots.standBy(h.flow.slots, p.InLine())
	for h.flow.hungry() && h.tenure.permit.left() > 0 && h.informed() {
		now := time.Now()
		v, terms, next := p.Lend(now)
		if v == nil {
			if next.Equal(now) {
				runtime.Gosched() // it is weeding, and has more to do
			} else if !next.IsZero() {
				h.tenure.slots.announce(h.flow.slots, next)
			}
			return next
		}
		h.flow.start(v, terms)
	}
	return time.Time{}
}

func (h *holding) endVisit(end *wire.VisitEnd) { h.partition.Load().EndVisit(time.Now(), end) }

func (h *holding) deliver(c captured) {
	h.partition.Load().Deliver(time.Now(), c.result, c.records, c.spans)
	h.delivered.Add(int64(len(c.records)))
	h.found.Add(c.found())
	if h.flow.pressed() {
		h.urgent.raise()
	}
}

func (h *holding) exchange(request *wire.ExchangeRequest) (reply *wire.ExchangeReply) {
	reply = &wire.ExchangeReply{Gone: true}
	pprof.SetGoroutineLabels(h.flow.ctx)
	defer pprof.SetGoroutineLabels(h.tenure.ctx)
	defer contain(h.crashed)
	start := time.Now()
	defer func() { h.busy.Add(int64(time.Since(start))) }()
	p, lendable := h.partition.Load(), h.tenure.lendable(start)
	h.heed(p) // after the lease was read, since a renewal's orders are noted before its time
	if reply = p.Exchange(start, request, lendable); len(reply.Visits) > 0 {
		h.flow.takeover.fetching()
	}
	return reply
}

// commit makes the partition's commits, one at a time, and ends the holding with the last.
func (h *holding) commit(ctx context.Context, p *partition.Partition) {
	defer contain(h.crashed)
	defer h.tenure.repacker.forget(p)
	for h.urgent.await(ctx, h.tenure.shipper.rounds.next(time.Now())) {
		start := time.Now()
		held, found := h.delivered.Swap(0), h.found.Swap(0)
		if cut := p.Cut(start); cut != nil {
			if err := h.commitCut(ctx, p, cut); err != nil {
				h.stop(err)
			}
		}
		h.flow.release(held, found)
		wait.Sleep(ctx, minCommitGap-time.Since(start))
	}
}

func (h *holding) commitCut(ctx context.Context, p *partition.Partition, cut *partition.Cut) error {
	final := func(err error) bool {
		return partition.Damaged(err) || errors.Is(err, frontier.ErrLost) || errors.Is(err, frontier.ErrPanic)
	}
	if err := persist(ctx, final, func() error { return cut.Prepare(ctx) }); err != nil {
		return err
	}
	result, err := h.tenure.shipper.ship(ctx, h.flow.crawl, cut.Size(), cut.Write)
	if err != nil {
		return errLetGo
	}
	if result.TooOld {
		h.tenure.headStart.Store(headStart)
	}
	if result.Rejected && !cut.Ends() {
		h.flow.log.Warn("commit rejected", "token", h.token, "why", result.Why)
	}
	if result.Rejected || cut.Ends() {
		return errLetGo
	}
	p.Committed(time.Now(), cut, result.SealedBytes)
	if section := cut.Section(); section != nil {
		h.tenure.repacker.keep(time.Now(), p, *section, result.SealedBytes)
	}
	return nil
}

// giveUp pauses a crawl whose state is broken. What it has committed stays as it is.
// If only uncommitted work is lost, the next holder carries on without that.
func (h *holding) giveUp(cause error) {
	a, _ := h.orders()
	commit := &wire.Commit{Crawl: a.Crawl, Token: h.token, Version: a.Version, Ending: wire.Ending_PAUSE, Reason: crawl.ReasonPanic}
	if partition.Damaged(cause) {
		commit.Reason = crawl.ReasonDamaged
	}
	if errors.Is(cause, frontier.ErrLost) {
		commit.Ending, commit.Reason = wire.Ending_RELEASE, ""
	}
	result, err := h.tenure.shipper.ship(h.tenure.ctx, a.Crawl, 0, func(*pack.Writer) *wire.Commit { return commit })
	if err == nil && !result.Rejected && commit.Ending == wire.Ending_PAUSE {
		h.flow.log.Error("pausing the crawl", "reason", commit.Reason, "error", cause)
		return
	}
	// A holder that was replaced without knowing it finds its objects collected, which
	// is no damage. If there is any, the next holder finds out for itself.
	h.flow.log.Warn("giving up the partition", "error", cause)
}

// free waits for borrowers to stop, since until then their hosts are in use, and
// lets go of the partition.
func (h *holding) free() {
	p := h.partition.Load()
	if p == nil {
		return
	}
	defer contain(func(err error) { h.flow.log.Error("cannot free the partition", "error", err) })
	for {
		chores, _ := p.Tend(time.Now()) // a closed partition has no errors
		if chores.Visits == 0 || chores.Next.IsZero() || !h.flow.wake.await(h.tenure.ctx, chores.Next) {
			break
		}
	}
	p.Free(time.Now())
}

// demand returns nil unless the partition is open.
func (h *holding) demand(now time.Time, period time.Duration) (d *wire.Demand) {
	p := h.partition.Load()
	if p == nil {
		return nil
	}
	defer contain(h.crashed)
	if d = p.Demand(now); d == nil {
		return nil
	}
	why := crawl.Bottleneck(d.Limit)
	if why == crawl.ByDisk {
		h.tenure.diskHealth.doubt.raise()
	}
	if h.tenure.cfg.Cell != nil {
		d.Slots, why = min(d.Slots, float64(h.tenure.cfg.Slots)), crawl.ByTrial
	}
	spent := time.Duration(h.busy.Load()) + h.flow.cpu.Spent() + p.BackgroundTime()
	d.CpuLoad = min(1, float64(spent-h.reported)/float64(period)/float64(runtime.GOMAXPROCS(0)))
	h.reported = spent
	if h.tenure.disk.Delays(h.flow.crawl) {
		why = crawl.ByDisk
	} else if h.flow.outrunsCPU() {
		why = crawl.ByCPU
	} else if !h.flow.account.MayFetch() {
		why = crawl.ByMemory
		if failing, _ := h.tenure.store.failing(); failing > time.Second {
			why = crawl.ByStore
		}
	}
	d.Limit = string(why)
	return d
}
