package share

import (
	"math"
	"slices"
	"time"
)

const (
	// The clock is reviewed every reviewSeconds. It slips when even the best-served
	// flow is more than slipSlack behind it: by at most maxSlip of the time if hungry
	// flows have all the slots, and less the fewer they are to bear the loss.
	reviewSeconds = 1.0
	maxSlip       = 0.2
	slipSlack     = 1.0
)

// A candidate is a ready flow with its claim to the next slot.
type candidate struct {
	flow *Flow
	rank rank
	turn float64 // orders those of one rank
}

type rank uint8

const (
	rankNone   rank = iota
	rankSpare       // beyond its rate
	rankDue         // within its rate
	rankAhead       // within its rate, and prompt but content, or quick and falling behind
	rankPrompt      // within its rate, and prompt or about to lose credit
	rankFresh       // a new crawl's first requests
)

func (c candidate) outranks(other candidate) bool {
	if c.rank != other.rank {
		return c.rank > other.rank
	}
	if c.rank == rankFresh && c.flow.fresh != other.flow.fresh {
		return c.flow.fresh > other.flow.fresh
	}
	return c.turn < other.turn
}

// Step returns the requests that now hold a slot, and those that the caller
// should cut short. An aborted request keeps its slot until it is released.
// Unless next is zero, Step has to be called again by then.
func (s *Slicer) Step(now time.Time) (start, abort []*Request, next time.Time) {
	s.advance(now)
	s.review()
	s.noteIdle()
	for {
		chosen, blocked, wake := s.choose(s.reserve())
		if chosen.rank != rankNone {
			start = append(start, s.start(chosen))
			continue
		}
		if blocked.rank == rankNone {
			s.frontier = math.Inf(1) // Nobody waits, so nobody is behind.
			return start, nil, time.Time{}
		}
		s.withheld = max(0, len(s.freed)-s.rested)
		victim, again := s.preempt(blocked)
		if victim != nil {
			abort = []*Request{victim}
		}
		wake = min(wake, again)
		// Round up, or the caller could come back a moment too soon for ever.
		return start, abort, s.origin.Add(time.Duration(wake*float64(time.Second)) + time.Microsecond)
	}
}

// choose finds the best flow that may have a slot now, the best that may not,
// and when patience alone would change the answer.
func (s *Slicer) choose(reserve reserve) (chosen, blocked candidate, wake float64) {
	wake = math.Inf(1)
	consider := func(f *Flow) {
		c := s.claim(f)
		at := s.slotAt(c, reserve)
		best := &chosen
		if at > s.now {
			best, wake = &blocked, min(wake, at)
		}
		if c.outranks(*best) {
			*best = c
		}
	}
	for _, f := range s.active {
		if f.ready() {
			consider(f)
		}
	}
	for _, queue := range &s.queues {
		if len(queue) > 0 {
			consider(queue[0])
		}
	}
	// A slow flow may need several free slots before it can take one. They would never add
	// up if a quick flow, which fits in any gap, took each as a spare.
	if f := chosen.flow; chosen.rank == rankSpare && blocked.rank > rankSpare && float64(len(f.running)) >= f.rate+1 {
		chosen = candidate{}
	}
	return chosen, blocked, wake
}

// claim ranks a ready flow.
func (s *Slicer) claim(f *Flow) candidate {
	f.settle(s.now, s.clock())
	if f.fresh > 0 {
		return candidate{f, rankFresh, f.waiting[0].since}
	}
	c := candidate{f, rankDue, f.turn(s.now)}
	switch {
	case c.turn > s.clock(), f.sluggish(s.now) && float64(len(f.running)) >= f.rate-min(0.03*f.rate, 0.25):
		c.rank = rankSpare
	case f.sluggish(s.now) && f.inStep(s.now):
		c.rank = rankSpare
	case f.prompt && s.content(f):
		c.rank = rankAhead
	case f.prompt:
		c.rank, c.turn = rankPrompt, s.deadline(f)
	case s.behind(f) && float64(len(f.running)) < f.rate:
		// It is about to lose credit, and so can no more afford to wait than they.
		c.rank, c.turn = rankPrompt, max(f.waiting[0].since, f.served)+refillSeconds-s.lateness(f)
	case f.rate >= 1 && !f.sluggish(s.now) && s.clock()-c.turn > slipSlack:
		// Its share has to hold in 30 seconds, so slow flows must wait to be repaid.
		c.rank = rankAhead
	}
	return c
}

// deadline is when the wait of a prompt flow's oldest request begins to hurt. A small flow
// keeps its slot unless another has lost clearly more. A large one would never yield any.
func (s *Slicer) deadline(f *Flow) float64 {
	r := f.waiting[0]
	if r.kept && len(f.running) < youthSlots && s.overdraft <= f.overdraft()+clearOverdraft {
		return math.Inf(-1)
	}
	return r.due + s.allowance(f)
}

func (s *Slicer) anyReady() bool {
	return slices.ContainsFunc(s.active, (*Flow).ready) || slices.ContainsFunc(s.queues[:], func(q flowHeap) bool { return len(q) > 0 })
}

// behind reports whether a flow is near its limit on credit.
func (s *Slicer) behind(f *Flow) bool { return s.lateness(f) > 0 }

// lateness is how far a flow is into the last part of its credit.
func (s *Slicer) lateness(f *Flow) float64 { return s.clock() - f.paid - 0.7*f.maxCredit() }

// start gives a slot to the oldest request of the candidate's flow.
func (s *Slicer) start(c candidate) *Request {
	f := c.flow
	r := f.waiting[0]
	s.bookWait(f, r)
	if !f.urgent() {
		s.frontier = max(s.frontier, f.turn(s.now))
	}
	f.delayed += s.now - r.since
	r.state, r.since, f.served = running, s.now, s.now
	if len(f.running) == 0 {
		f.progressed = s.now
		s.active = append(s.active, f)
	}
	f.waiting, f.running = slices.Delete(f.waiting, 0, 1), append(f.running, r)
	if !f.starving() {
		f.shortSince = s.now
	}
	f.fresh = max(f.fresh-1, 0)
	s.requeue(f)
	s.freed = s.freed[:len(s.freed)-1]
	return r
}

// review does the Slicer's periodic work.
func (s *Slicer) review() {
	elapsed := s.now - s.reviewed
	if elapsed < reviewSeconds {
		return
	}
	whole, fractional := s.hungryGrants()
	slip := min(s.lag(), maxSlip*elapsed*(whole+fractional)/float64(s.slots))
	s.slip += slip
	s.reviewed, s.frontier, s.overdraft, s.slowest = s.now, math.Inf(-1), 0, 0
	s.abortBudget = min(float64(s.slots), s.abortBudget+elapsed*float64(s.slots)/abortRefillSeconds)
	s.splits = s.splits[:0]
	for _, f := range s.flows {
		// Prompt flows are not asked to go short, nor fractional ones where there
		// are enough others to do so.
		if f.prompt || f.granted < 1 && whole > fractional {
			f.paid -= slip
		}
		if f.prompt {
			s.overdraft = max(s.overdraft, f.overdraft())
		} else {
			s.slowest = max(s.slowest, f.meanLatency)
		}
		if f.prompt && f.split {
			s.splits = append(s.splits, f)
		}
		s.regrant(f) // It may have fallen behind while it waited, and so belong in another heap.
	}
}

// lag returns by how much more than slipSlack all hungry flows are behind.
func (s *Slicer) lag() float64 {
	frontier := s.frontier
	for _, f := range s.active {
		// A flow of whole slots may go a long time between turns without being behind.
		if f.settle(s.now, s.clock()); !f.urgent() && f.granted >= 1 {
			frontier = max(frontier, f.paid)
		}
	}
	if math.IsInf(frontier, 0) {
		return 0
	}
	return max(0, s.clock()-frontier-slipSlack)
}

// hungryGrants sums the grants of hungry flows: those of a slot or more, and the others.
func (s *Slicer) hungryGrants() (whole, fractional float64) {
	for _, f := range s.flows {
		switch {
		case f.prompt:
		case f.granted >= 1:
			whole += f.granted
		default:
			fractional += f.granted
		}
	}
	return whole, fractional
}
