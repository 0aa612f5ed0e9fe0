package share

import "math"

// Going first is worth little to a request that nobody foresaw if no slot comes
// free. So the Slicer leaves some idle on purpose, within a budget.
const (
	// tolerableWait is the part of its time that a flow is not hurt by waiting.
	tolerableWait = 0.02

	// Requests that begin together end together. Where slots come free often enough
	// on average, the last is not filled unless another comes free within maxDrought.
	maxDrought = 0.15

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

	// Headroom shrinks as the worker nears leaving maxIdle of its slots
	// idle while requests wait. It can save up idleSeconds of that allowance.
	maxIdle     = 0.025
	idleSeconds = 20.0
)

// A survey describes the slots that a quick prompt flow can hope for: those
// that its like do not hold.
type survey struct {
	running, brief, sluggish int
	turnover                 float64 // the time from one of them coming free to the next
	nextEnd                  float64 // when the first slot of all is expected to
}

func (s *Slicer) survey() survey {
	v := survey{nextEnd: math.Inf(1)}
	var perSecond float64
	for _, f := range s.active {
		v.nextEnd = min(v.nextEnd, f.end(s.now, f.running[0]))
		if f.urgent() && f.latency(s.now) <= slowSeconds && !s.content(f) {
			continue
		}
		v.running += len(f.running)
		perSecond += float64(len(f.running)) / f.latency(s.now)
		if f.sluggish(s.now) {
			v.sluggish += len(f.running)
		} else if f.latency(s.now) < briefSeconds {
			v.brief += len(f.running)
		}
	}
	v.turnover = 1 / perSecond
	return v
}

// A reserve is what flows must leave of the free slots.
type reserve struct {
	quick, others int     // headroom, by kind of flow
	lastFrom      float64 // when the last free slot may be filled for long
	forecast
}

func (s *Slicer) reserve() reserve {
	v := s.survey()
	quick, others := s.headroom(v)
	// Brief requests may run in the headroom, so they count towards it. Otherwise
	// it would never fill, and everyone else would wait for ever.
	c := s.forecast()
	quick = max(max(quick, min(c.tickets, s.maxHeadroom()))-v.brief, s.rested)
	r := reserve{quick: quick, others: max(quick, others-v.brief), forecast: c}
	if v.turnover < maxDrought && s.idleBudget > 0 {
		r.lastFrom = v.nextEnd - max(maxDrought, 1.5*v.turnover)
	}
	return r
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
	if late := s.now - max(s.deadline(f), f.waiting[0].since+2*briskTurnover); late > 0 {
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
	s.idle += (float64(s.withheld)/float64(s.slots) - s.idle) * (s.now - s.stepped) / (s.now - s.stepped + idleSeconds/4)
	s.stepped, s.withheld = s.now, 0
}
