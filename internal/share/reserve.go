package share

import "math"

const (
	// Requests that begin together end together. Where slots come free often enough
	// on average, the last is not filled unless another comes free within maxDrought,
	// or the worker already leaves maxIdle of its slots idle.
	maxDrought = 0.15
	maxIdle    = 0.025

	// An idle slot is a lesser evil than an abort. So each abort for a small crawl makes
	// slow flows leave headroomPerAbort more slots free, for about headroomSeconds.
	headroomPerAbort = 0.5
	headroomSeconds  = 10.0

	// idleSeconds is the time over which idle slots are averaged.
	idleSeconds = 5.0

	// Patience: a flow takes a slot beyond its rate only once that slot has been
	// idle for this part of the flow's latency. Otherwise a slow flow would
	// collect the slots that others put down for a moment. Delays below
	// minPatience are not worth a timer.
	patience    = 0.02
	minPatience = 0.002
)

// A reserve is what must be left of the free slots, since going first is worth
// little to a prompt flow or a newcomer if no slot comes free.
type reserve struct {
	forecast
	lastFrom float64 // when the last of them may be filled for long
	unfilled int     // of the grants of split prompt flows
}

func (s *Slicer) reserve() reserve {
	if len(s.freed) == 0 || !s.anyReady() {
		return reserve{}
	}
	r := reserve{forecast: s.forecast(), unfilled: s.unfilled()}
	if len(s.freed) == 1 && s.idle < maxIdle {
		r.lastFrom = s.droughtEnds()
	}
	return r
}

// unfilled counts the slots that split prompt flows are granted, and have no request for
// just now. No forecast can tell when their next visits come. If such slots went as spares,
// those visits would wait, and each would keep a connection from the other workers too.
func (s *Slicer) unfilled() (slots int) {
	for _, f := range s.splits {
		if !f.closed && !f.ready() {
			slots += max(0, int(f.granted)-len(f.running))
		}
	}
	return min(slots, 1+s.slots/8)
}

// droughtEnds returns from when the next slot to come free is near enough.
func (s *Slicer) droughtEnds() float64 {
	var perSecond float64
	next := math.Inf(1)
	for _, f := range s.active {
		next = min(next, f.end(s.now, f.running[0]))
		if !f.urgent() || s.content(f) { // the others will want their slots again
			perSecond += float64(len(f.running)) / f.latency(s.now)
		}
	}
	if perSecond*maxDrought <= 1 {
		return 0
	}
	return next - max(maxDrought, 1.5/perSecond)
}

// slotAt returns from when a candidate may take one of the slots that are free.
func (s *Slicer) slotAt(c candidate, reserve reserve) float64 {
	switch {
	case len(s.freed) == 0:
		return math.Inf(1)
	case c.rank == rankFresh:
		return s.now
	}
	f, latency := c.flow, c.flow.latency(s.now)
	until, leave := s.now+latency, max(s.rested, reserve.tickets)
	if c.rank == rankPrompt {
		// It gives way only to those that need a slot sooner.
		if until, leave = min(until, c.turn), s.rested; f.prompt {
			leave = 0
		}
	}
	if c.rank < rankPrompt && latency > slowSeconds {
		leave = max(leave, int(s.headroom))
	}
	if c.rank == rankSpare && !f.prompt && latency > maxDrought {
		leave = max(leave, reserve.unfilled)
	}
	free := len(s.freed)
	if !f.prompt {
		free -= reserve.standby
	} else if until := s.sparesStandby(c); free <= reserve.standby && until > s.now {
		return until
	}
	beyondRate := c.rank == rankSpare && float64(len(f.running)+1) > f.rate
	switch {
	case free <= leave || !reserve.spares(free, until):
		return reserve.expires
	case c.rank < rankPrompt && latency > maxDrought && reserve.lastFrom > s.now:
		return reserve.lastFrom
	case beyondRate && patience*latency >= minPatience:
		return s.freed[leave] + patience*latency
	}
	return s.now
}

// sparesStandby returns until when a prompt candidate leaves the slot that is kept for shared
// hosts. Polite crawls would otherwise sit in it for much of the time, though they can afford to wait.
func (s *Slicer) sparesStandby(c candidate) float64 {
	if f := c.flow; c.rank == rankPrompt && !f.standby && !s.young(f) && f.meanLatency > maxDrought {
		return c.turn
	}
	return s.now
}

// noteIdle books the slots that were kept from waiting requests since the last Step.
func (s *Slicer) noteIdle() {
	elapsed := s.now - s.stepped
	s.idle += (float64(s.withheld)/float64(s.slots) - s.idle) * elapsed / (elapsed + idleSeconds)
	s.headroom *= headroomSeconds / (headroomSeconds + elapsed)
	s.stepped, s.withheld = s.now, 0
}
