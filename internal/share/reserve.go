package share

import (
	"math"
	"slices"
)

// Going first is worth little to a prompt flow if no slot comes free. So the
// Slicer leaves slots idle on purpose, in three ways, within a budget.
const (
	// A hold keeps a slot for a flow that is expected back, from shortly before
	// until holdSeconds after. It is skipped if waiting for the next slot would
	// cost the flow less than tolerableWait of its time.
	holdSeconds   = 0.005
	tolerableWait = 0.02

	// Headroom serves those that cannot be foreseen. It is kept once slots come
	// free less often than every briskTurnover, and more of it where requests are
	// slow and a prompt flow has asked within promptMemory.
	briskTurnover = 0.005
	promptMemory  = 10.0

	// A request of under briefSeconds is as good as a free slot.
	briefSeconds = 0.045

	// A smaller worker could afford a slot too seldom for that to help quick flows.
	minHeadroomSlots = 16

	// Patience: a flow takes a slot beyond its rate only once that slot has been
	// idle for this part of the flow's latency. Otherwise a slow flow would
	// collect the slots that others put down for a moment. Delays below
	// minPatience are not worth a timer.
	patience    = 0.02
	minPatience = 0.002

	// Holds and headroom shrink as the worker nears leaving maxIdle of its slots
	// idle while requests wait. It can save up idleSeconds of that allowance.
	maxIdle     = 0.025
	idleSeconds = 20.0
)

type hold struct {
	flow        *Flow
	from, until float64
	parsing     bool // the flow is not resting, only finding its next page
}

// A survey describes the slots that a quick prompt flow can hope for: those
// that its like do not hold.
type survey struct {
	running, brief, sluggish int
	turnover                 float64 // the time from one of them coming free to the next
	nextEnd                  float64 // when the first of them is expected to
}

func (s *Slicer) survey() survey {
	v := survey{nextEnd: math.Inf(1)}
	var perSecond float64
	for _, f := range s.active {
		if f.urgent() && f.latency(s.now) <= slowSeconds {
			continue
		}
		v.running += len(f.running)
		perSecond += float64(len(f.running)) / f.latency(s.now)
		if end := f.running[0].since + 1.2*f.meanLatency; end > s.now {
			v.nextEnd = min(v.nextEnd, end)
		}
		if f.sluggish(s.now) {
			v.sluggish += len(f.running)
		} else if f.latency(s.now) < briefSeconds {
			v.brief += len(f.running)
		}
	}
	v.turnover = 1 / perSecond
	return v
}

// A reserve is the number of free slots that flows of each kind must leave.
type reserve struct{ prompt, quick, others int }

func (s *Slicer) reserve() reserve {
	s.holds = slices.DeleteFunc(s.holds, func(h hold) bool {
		return h.until <= s.now || h.flow.idleSince < 0 || h.flow.closed
	})
	v := s.survey()
	var parsing, resting int
	for _, h := range s.holds {
		if h.parsing {
			parsing++
		} else if h.from <= s.now && v.nextEnd > h.until && s.idleBudget > -0.5 {
			resting++
		}
	}
	// Resting flows can take turns at a few slots.
	resting = min(resting, 2+s.slots/16)
	quick, others := s.headroom(v)
	// Brief requests may run in the headroom, so they count towards it. Otherwise
	// it would never fill, and everyone else would wait for ever.
	quick, others = max(max(quick, resting)-v.brief, s.rested), others-v.brief
	return reserve{prompt: parsing, quick: parsing + quick, others: parsing + max(quick, others)}
}

// headroom returns how many free slots must be left for prompt and fresh flows:
// by a quick flow within its rate, which will soon be done, and by any other.
func (s *Slicer) headroom(v survey) (quick, others int) {
	if v.turnover > briskTurnover {
		quick = s.slots / 64
	}
	if s.now-s.lastPrompt < promptMemory {
		if s.slots >= minHeadroomSlots {
			quick = max(quick, int(s.pressure))
		}
		if v.turnover*float64(v.running) > slowSeconds {
			others = s.maxHeadroom()
		}
	}
	afford := func(slots int) int { return int(math.Ceil(float64(slots) * s.idleBudget)) }
	return afford(quick), afford(others)
}

func (s *Slicer) maxHeadroom() int { return 1 + s.slots/8 }

// notePromptWait adapts the headroom so that few prompt requests are late, and
// those not by much.
func (s *Slicer) notePromptWait(f *Flow) {
	change := -0.004
	if late := s.now - max(f.deadline(), f.waiting[0].since+2*briskTurnover); late > 0 {
		change = min(0.05+2*late, 1)
	}
	before := s.pressure
	s.pressure = max(0, min(s.pressure+change, float64(s.maxHeadroom())))
	// The first slot does most of the good. Once it is needed, keep it for a
	// while, and do not spend its budget on more.
	if s.pressure >= 1 && (before < 1 || s.idleBudget < 0.25 && s.pressure >= 2) {
		s.pressure = 1.9
	}
}

// holdFor expects a flow that has just freed its last slot to be back after the
// same gap as before.
func (s *Slicer) holdFor(f *Flow) {
	if len(f.waiting) > 0 || f.closed {
		return
	}
	f.idleSince = s.now
	gap := f.rest()
	parsing := min(f.gaps[0], f.gaps[1]) < holdSeconds
	if f.turn(s.now) > s.clock() || !parsing && (!f.prompt || gap == 0) || len(s.holds) >= s.slots {
		return
	}
	// Slots come free in bunches, so the wait can be well above the mean.
	if lead := 2*s.survey().turnover - tolerableWait*(gap+f.meanLatency); lead > 0 {
		s.holds = append(s.holds, hold{f, s.now + gap - lead, s.now + gap + holdSeconds, parsing})
	}
}

// idleAllowance is maxIdle in slots. A slot that is there only part of the time
// is of much less use, so it is raised to a good one where the hungry flows,
// which pay for it, can bear that.
func (s *Slicer) idleAllowance() float64 {
	const bearable = 0.036
	return max(maxIdle*float64(s.slots), min(1.1, bearable*s.hungryGranted))
}

// chargeIdle books the slots left idle since the last Step.
func (s *Slicer) chargeIdle() {
	rate := (1 - float64(s.withheld)/s.idleAllowance()) / idleSeconds
	s.idleBudget = max(-1, min(1, s.idleBudget+rate*(s.now-s.stepped)))
	s.stepped, s.withheld = s.now, 0
}
