package share

import (
	"container/heap"
	"math"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A Slicer hands out one worker's slots. Call Step after every change, and at
// the time that it names. It is not safe for concurrent use.
//
// It is deficit round robin in slot-time, for many slots and unknown costs.
// Each flow earns slot-time at the rate of its grant and pays while its
// requests run; a free slot goes to the flow whose turn came earliest.
type Slicer struct {
	slots  int
	origin time.Time
	now    float64 // seconds since origin

	// The clock that flows earn by is now-slip. It slips while the grants cannot
	// all be met, so that flows fall short alike, and none loses its place by
	// reaching the limit on credit.
	slip     float64
	frontier float64 // the latest turn that a hungry flow was served at since reviewed
	reviewed float64

	flows       []*Flow
	totalWeight int
	grants      map[string]*wire.Grant
	level, toll float64
	rested      int
	reported    float64

	// Turns move while requests run, so the flows that hold slots, of which there
	// are few, are searched. The many that only wait are in the heaps.
	active []*Flow
	queues [tiers]flowHeap

	freed []float64 // freed[i] is since when more than i slots have been free

	expected  []*Flow // those with connections that are expected back
	splits    []*Flow // the prompt ones that were split when last reviewed
	overdraft float64 // the largest of a prompt flow when last reviewed
	slowest   float64 // the largest latency of a hungry flow, likewise

	idle     float64 // the part of the slots that was lately kept from waiting requests
	headroom float64 // free slots that slow flows must leave
	stepped  float64
	withheld int // free slots that the last Step kept from waiting requests

	abortBudget  float64
	nextAbort    float64
	nextEviction float64 // when to look for a squatter again
}

// NewSlicer returns a Slicer that never runs more than slots requests at once.
func NewSlicer(slots int) *Slicer {
	s := &Slicer{
		slots:       slots,
		frontier:    math.Inf(-1),
		freed:       make([]float64, slots),
		abortBudget: float64(slots),
	}
	for i := range s.freed {
		s.freed[i] = math.Inf(-1)
	}
	return s
}

// Open starts an account for a crawl. Without a grant the crawl is taken for a
// newcomer held here, and is served at once on the strength of its weight.
func (s *Slicer) Open(now time.Time, crawl string, weight int) *Flow {
	s.advance(now)
	f := &Flow{
		crawl: crawl, weight: max(weight, 1), rate: minRate,
		paid: s.clock(), opened: s.now, settled: s.now, meanLatency: firstLatency, punctuality: 1,
	}
	s.flows = append(s.flows, f)
	s.totalWeight += f.weight
	s.regrant(f)
	if f.borrowed {
		f.paid -= slipSlack / 2 // The loan was owed from the plan on, and took that long to get here.
	} else {
		f.fresh = freshRequests
		f.paid -= f.maxCredit() / 2
	}
	return f
}

// Close ends an account. Its waiting requests never start; those that run keep
// their slots until they are released.
func (s *Slicer) Close(now time.Time, f *Flow) {
	if f.closed {
		return
	}
	s.settle(now, f)
	for _, r := range f.waiting {
		r.state = released
	}
	f.closed, f.waiting = true, nil
	s.flows = without(s.flows, f)
	s.totalWeight -= f.weight
	s.requeue(f)
}

// SetWeight changes the weight that a flow is served by until a grant takes it into account.
func (s *Slicer) SetWeight(now time.Time, f *Flow, weight int) {
	if f.closed {
		return
	}
	s.advance(now)
	raised := weight > f.weight
	s.totalWeight += max(weight, 1) - f.weight
	f.weight = max(weight, 1)
	s.regrant(f)
	if raised { // It is owed more at once, so it must not queue behind others' credit.
		f.paid = min(f.paid, s.clock()-slipSlack)
		s.requeue(f)
	}
}

// Apply replaces the standing grants, also for flows that are opened later.
// Nil leaves them as they are.
func (s *Slicer) Apply(now time.Time, grants *wire.Grants) {
	if grants == nil {
		return
	}
	s.advance(now)
	s.level, s.toll, s.rested = grants.Level, grants.Toll, min(int(grants.RestedSlots), s.slots-1)
	s.grants = make(map[string]*wire.Grant, len(grants.Grants))
	for _, g := range grants.Grants {
		s.grants[g.Crawl] = g
	}
	for _, f := range s.flows {
		s.regrant(f)
	}
}

// Request joins the flow's queue for a slot. Every request must be released.
func (s *Slicer) Request(now time.Time, f *Flow, options Options) *Request {
	s.settle(now, f)
	r := &Request{Options: options, flow: f, since: s.now}
	if f.closed {
		r.state = released
		return r
	}
	if f.borrowed && s.grants[f.crawl] == nil {
		f.borrowed = false // It asks for more without a loan, so it has moved here.
		s.regrant(f)
	}
	f.rest = options.Rest.Seconds()
	f.arrive(s.now, r)
	if len(f.waiting) == 0 && s.now-f.served > refillSeconds {
		f.shortSince = s.now
	}
	f.waiting = append(f.waiting, r)
	s.requeue(f)
	return r
}

// Release withdraws a waiting request, or frees the slot of a running one.
// Releasing a request again does nothing.
func (s *Slicer) Release(now time.Time, r *Request) {
	f := r.flow
	s.settle(now, f)
	switch r.state {
	case waiting:
		f.waiting, f.served = without(f.waiting, r), s.now
	case running, aborted:
		f.finish(s.now, s.clock(), r)
		s.freed = append(s.freed, s.now)
		if r.state == aborted {
			s.nextAbort = s.now
		}
		if len(f.running) == 0 {
			s.active = without(s.active, f)
		}
		if r.state == running {
			s.expect(f)
		}
	}
	r.state = released
	s.requeue(f)
}

// Usage reports what the flows got since the last call.
func (s *Slicer) Usage(now time.Time) []*wire.FlowUsage {
	s.advance(now)
	elapsed := max(s.now-s.reported, 1e-9)
	s.reported = s.now
	var usage []*wire.FlowUsage
	for _, f := range s.flows {
		f.settle(s.now, s.clock())
		if f.busyMeter > 0 || f.waitMeter > 0 || f.borrowed {
			usage = append(usage, &wire.FlowUsage{
				Crawl: f.crawl, Busy: max(f.busyMeter, 0) / elapsed, Waiting: f.waitMeter / elapsed, Granted: f.granted,
				ExcessWait: f.overdraft() / forgiveSeconds,
			})
		}
		f.busyMeter, f.waitMeter = 0, 0
	}
	return usage
}

func (s *Slicer) clock() float64 { return s.now - s.slip }

// advance moves to now, but never backwards: callers may read the time before
// they take their lock.
func (s *Slicer) advance(now time.Time) {
	if s.origin.IsZero() {
		s.origin = now
	}
	s.now = max(s.now, now.Sub(s.origin).Seconds())
}

func (s *Slicer) settle(now time.Time, f *Flow) {
	s.advance(now)
	f.settle(s.now, s.clock())
}

// regrant sets a flow's rate from the standing grants.
func (s *Slicer) regrant(f *Flow) {
	f.settle(s.now, s.clock())
	switch g := s.grants[f.crawl]; {
	case g != nil:
		if f.prompt && g.Ceiling == 0 {
			// Its credit was for bursts, and would put it ahead of its equals.
			f.paid = max(f.paid, s.clock())
		}
		f.granted, f.prompt, f.borrowed = g.Slots, g.Ceiling > 0, g.Borrowed
		f.held = math.Abs(g.Ceiling-g.Slots) < negligible
		f.split = g.Borrowed || g.MaxRequests > 0
		if f.finished == 0 && g.LatencyS > 0 {
			f.meanLatency = g.LatencyS
		}
		f.setRate(s.clock(), s.reweigh(f, g))
	case f.borrowed: // The loan is over, and what still runs has no claim to its slot.
		f.granted, f.prompt = 0, false
		f.setRate(s.clock(), 0)
	default:
		f.granted, f.prompt = 0, true
		f.setRate(s.clock(), s.newcomerRate(f))
	}
	s.requeue(f)
}

// reweigh returns the rate that a grant gives. If the crawl's weight has been raised
// since, it anticipates the leader's answer, which takes a second to get everywhere.
func (s *Slicer) reweigh(f *Flow, g *wire.Grant) float64 {
	rate := max(g.Slots, g.Ceiling)
	if g.Weight == 0 || f.prompt {
		return rate
	}
	return max(rate, min(rate*float64(f.weight)/float64(g.Weight), 0.75*float64(s.slots)))
}

// newcomerRate guesses the share of a crawl that the leader has not heard of.
// However heavy it is, it must not take over the worker that it landed on.
func (s *Slicer) newcomerRate(f *Flow) float64 {
	if s.level > 0 {
		return min(float64(f.weight)*s.level, max(1, float64(s.slots)/4))
	}
	return float64(s.slots*f.weight) / float64(s.totalWeight)
}

// requeue puts a flow where Step will find it, after any change to it.
func (s *Slicer) requeue(f *Flow) {
	if f.queue != nil {
		heap.Remove(f.queue, f.queueIndex)
	}
	if !f.ready() || len(f.running) > 0 {
		return
	}
	c := s.claim(f)
	f.queueTurn = c.turn
	if !f.urgent() && c.rank != rankPrompt {
		f.queueTurn = f.turn(s.now)
	}
	heap.Push(&s.queues[tierOf(c)], f)
}

// A tier is a heap of flows to which the same rules apply, so that the first
// being held back never hides another that could start.
type tier int

const (
	tierUrgent tier = iota
	tierStandby
	tierSlowPrompt
	tierOverdrawn
	tierBehind
	tierQuick
	tierSlow
	tierSluggish
	tiers
)

func tierOf(c candidate) tier {
	switch f := c.flow; {
	case c.rank == rankFresh:
		return tierUrgent
	case f.prompt && c.rank != rankPrompt:
		return tierOverdrawn
	case f.prompt && f.standby:
		return tierStandby
	case f.prompt && f.meanLatency <= slowSeconds:
		return tierUrgent
	case f.prompt:
		return tierSlowPrompt
	case c.rank == rankPrompt:
		return tierBehind
	case f.meanLatency <= slowSeconds:
		return tierQuick
	case f.meanLatency <= sluggishSeconds:
		return tierSlow
	}
	return tierSluggish
}
