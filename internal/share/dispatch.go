package share

import (
	"math"
	"slices"
	"time"
)

const (
	// holdSeconds is how long a slot is kept for a flow that fetches one page at
	// a time, while it parses the last.
	holdSeconds = 0.005

	// A flow takes a slot beyond its rate only once that slot has been idle for
	// this part of the flow's latency. Otherwise a slow flow would collect the
	// slots that others put down for a moment. Delays below minPatience are not
	// worth a timer.
	patience    = 0.02
	minPatience = 0.002

	// Headroom is kept once slots come free less often than every briskTurnover,
	// and more of it beyond slowTurnover.
	briskTurnover = 0.005
	slowTurnover  = 0.05

	// promptMemory is how long after a prompt flow's request another is expected.
	promptMemory = 10.0

	// The clock is reviewed every reviewSeconds. It slips, by at most maxSlip of
	// the time, when even the best-served flow is more than slipSlack behind it.
	reviewSeconds = 1.0
	maxSlip       = 0.2
	slipSlack     = 1.0
)

// A hold keeps a free slot for a flow that is about to ask for it.
type hold struct {
	flow  *Flow
	until float64
}

// A candidate is a ready flow with its claim to the next slot.
type candidate struct {
	flow *Flow
	rank rank
	turn float64
}

type rank uint8

const (
	rankNone   rank = iota
	rankSpare       // beyond its rate
	rankDue         // within its rate
	rankPrompt      // within its rate, and unable to catch up later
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
	s.holds = slices.DeleteFunc(s.holds, func(h hold) bool {
		return h.until <= s.now || len(h.flow.waiting) > 0
	})
	headroom := s.headroom()
	for {
		chosen, blocked, wake := s.choose(headroom)
		if chosen.rank != rankNone {
			start = append(start, s.start(chosen))
			continue
		}
		if blocked.rank == rankNone {
			s.frontier = math.Inf(1) // Nobody waits, so nobody is behind.
			return start, nil, time.Time{}
		}
		victim, again := s.preempt(blocked)
		if victim != nil {
			abort = []*Request{victim}
		}
		wake = min(wake, again)
		for _, h := range s.holds {
			wake = min(wake, h.until)
		}
		// Round up, or the caller could come back a moment too soon for ever.
		return start, abort, s.origin.Add(time.Duration(wake*float64(time.Second)) + time.Microsecond)
	}
}

// choose finds the best flow that may have a slot now, the best that may not,
// and when patience alone would change the answer.
func (s *Slicer) choose(headroom int) (chosen, blocked candidate, wake float64) {
	wake = math.Inf(1)
	consider := func(f *Flow) {
		c := s.claim(f)
		at := s.slotAt(c, headroom)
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
	if len(s.urgent) > 0 {
		consider(s.urgent[0])
	}
	if len(s.hungry) > 0 {
		consider(s.hungry[0])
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
	case c.turn > s.clock():
		c.rank = rankSpare
	case f.prompt:
		c.rank = rankPrompt
	}
	return c
}

// slotAt returns from when a candidate may take one of the slots that are free.
func (s *Slicer) slotAt(c candidate, headroom int) float64 {
	reserved := 0
	if c.rank < rankFresh {
		reserved += len(s.holds)
	}
	if c.rank < rankPrompt {
		reserved += headroom
	}
	if len(s.freed) <= reserved {
		return math.Inf(1)
	}
	if delay := patience * c.flow.latency(s.now); c.rank == rankSpare && delay >= minPatience {
		return s.freed[reserved] + delay
	}
	return s.now
}

// start gives a slot to the oldest request of the candidate's flow.
func (s *Slicer) start(c candidate) *Request {
	f := c.flow
	r := f.waiting[0]
	r.state, r.since = running, s.now
	if len(f.running) == 0 {
		f.progressed = s.now
		s.active = append(s.active, f)
	}
	f.waiting, f.running = slices.Delete(f.waiting, 0, 1), append(f.running, r)
	f.fresh = max(f.fresh-1, 0)
	s.requeue(f)
	s.freed = s.freed[:len(s.freed)-1]
	if c.rank <= rankDue {
		s.frontier = max(s.frontier, c.turn)
	}
	return r
}

// turnover estimates the time from one slot coming free to the next.
func (s *Slicer) turnover() float64 {
	var perSecond float64
	for _, f := range s.active {
		perSecond += float64(len(f.running)) / f.latency(s.now)
	}
	return 1 / perSecond
}

// headroom returns how many free slots only prompt and fresh flows may take.
// Where slots come free all the time, going first is enough, and none is kept.
func (s *Slicer) headroom() int {
	turnover, slots := s.turnover(), 0
	switch {
	case turnover > slowTurnover && s.now-s.lastPrompt < promptMemory:
		slots = s.slots / 28
	case turnover > briskTurnover:
		slots = s.slots / 48
	}
	return max(slots, s.rested)
}

// holdFor keeps the slot that a flow has just freed, its last, if the flow is
// owed it and tends to be back sooner than another slot would come free.
func (s *Slicer) holdFor(f *Flow) {
	if len(f.waiting) > 0 || f.closed {
		return
	}
	f.idleSince = s.now
	if f.meanGap < min(holdSeconds, s.turnover()) && f.turn(s.now) <= s.clock() {
		s.holds = append(s.holds, hold{f, s.now + holdSeconds})
	}
}

// review does the Slicer's periodic work.
func (s *Slicer) review() {
	elapsed := s.now - s.reviewed
	if elapsed < reviewSeconds {
		return
	}
	if behind := s.clock() - s.frontier - slipSlack; behind > 0 && !math.IsInf(behind, 0) {
		s.slip += min(behind, maxSlip*elapsed)
	}
	s.reviewed, s.frontier = s.now, math.Inf(-1)
	s.abortBudget = min(float64(s.slots), s.abortBudget+elapsed*float64(s.slots)/abortRefillSeconds)
	for _, f := range s.flows {
		if s.grants[f.crawl] == nil {
			s.regrant(f)
		}
	}
}
