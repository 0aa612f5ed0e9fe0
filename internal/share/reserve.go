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

	// Patience: a flow takes a slot beyond its rate only once that slot has been
	// idle for this part of the flow's latency. Otherwise a slow flow would
	// collect the slots that others put down for a moment. Delays below
	// minPatience are not worth a timer.
	patience    = 0.02
	minPatience = 0.002

	// Holds and headroom shrink as the worker nears leaving maxIdle of its slots
	// idle while requests wait. It can save up idleSeconds of that allowance.
	maxIdle     = 0.03
	idleSeconds = 20.0
)

type hold struct {
	flow        *Flow
	from, until float64
	parsing     bool // the flow is not resting, only finding its next page
}

// A survey describes the slots that hungry flows hold, which are those that a
// prompt flow can hope for.
type survey struct {
	running, slow int
	turnover      float64 // the time from one of them coming free to the next
}

func (s *Slicer) survey() survey {
	var v survey
	var perSecond float64
	for _, f := range s.active {
		if f.urgent() {
			continue
		}
		v.running += len(f.running)
		perSecond += float64(len(f.running)) / f.latency(s.now)
		if f.slowAndHungry(s.now) {
			v.slow += len(f.running)
		}
	}
	v.turnover = 1 / perSecond
	return v
}

// A reserve is the number of free slots that flows of each kind must leave.
type reserve struct{ prompt, hungry int }

func (s *Slicer) reserve() reserve {
	s.holds = slices.DeleteFunc(s.holds, func(h hold) bool {
		return h.until <= s.now || h.flow.idleSince < 0 || h.flow.closed
	})
	var parsing, resting int
	for _, h := range s.holds {
		if h.parsing {
			parsing++
		} else if h.from <= s.now && s.idleBudget > -0.5 {
			resting++
		}
	}
	// Resting flows can take turns at a few slots.
	resting = min(resting, 1+s.slots/16)
	return reserve{prompt: parsing, hungry: parsing + max(resting, s.headroom(), s.rested)}
}

// headroom returns how many free slots only prompt and fresh flows may take.
func (s *Slicer) headroom() int {
	v, slots := s.survey(), 0
	switch {
	case v.turnover*float64(v.running) > slowSeconds && s.now-s.lastPrompt < promptMemory:
		slots = 1 + s.slots/8
	case v.turnover > briskTurnover:
		slots = s.slots / 48
	}
	return int(math.Ceil(float64(slots) * s.idleBudget))
}

// holdFor expects a flow that has just freed its last slot to be back after the
// same gap as before.
func (s *Slicer) holdFor(f *Flow) {
	if len(f.waiting) > 0 || f.closed {
		return
	}
	f.idleSince = s.now
	gap := f.gap()
	parsing := gap < holdSeconds
	if f.turn(s.now) > s.clock() || !parsing && !f.prompt || len(s.holds) >= s.slots {
		return
	}
	// Slots come free in bunches, so the wait can be well above the mean.
	if lead := 2*s.survey().turnover - tolerableWait*(gap+f.meanLatency); lead > 0 {
		s.holds = append(s.holds, hold{f, s.now + gap - lead, s.now + gap + holdSeconds, parsing})
	}
}

// chargeIdle books the slots left idle since the last Step.
func (s *Slicer) chargeIdle() {
	rate := (1 - float64(s.withheld)/(maxIdle*float64(s.slots))) / idleSeconds
	s.idleBudget = max(-1, min(1, s.idleBudget+rate*(s.now-s.stepped)))
	s.stepped, s.withheld = s.now, 0
}
