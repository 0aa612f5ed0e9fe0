package gate

// Slowness is blind where sites are asked for only a page or two, or have been strained by us since we first asked them.
// Growth must not run on there. So this file watches the answers of all sites together while a width grows. If they double,
// we may be the cause, or slower sites may have come. No comparison can tell those apart, but a trial of a few seconds can:
// the server is strained only if it is quicker at half the width, and slower again at the whole.

import "time"

const (
	// A stretch has so many answers in at least so long. At a server that gives few, it has fewer after longer.
	stretchAnswers, stretchLasts = 24, 2 * time.Second
	fewAnswers, fewLast          = 8, 6 * time.Second
	// A request that is sent so long after a change of the width meets the new one.
	settlesIn = time.Second
	// longestTrial ends one that gets too few answers.
	longestTrial = 12 * time.Second
	// provenFor is how long a server that a trial has found strained is halved without another.
	provenFor = 10 * time.Minute
	// typicalAnswers of each sort say how it differs from the others.
	typicalAnswers = 32
)

type strainPhase int

const (
	watching strainPhase = iota
	doubting             // one stretch has doubled, which a stall can do
	easing               // the width is halved
	pressing             // it is whole again
)

// strain follows whether a server's answers depend on its width.
type strain struct {
	phase strainPhase
	since instant
	heard scores // in this stretch; by tenant only during a trial

	// Otherwise a turn from front pages to others, or from pictures to pages, would set off a trial.
	typical [2][answerKinds]typical // sites' first answers of each kind, and their later ones

	level, lowest float64 // of the latest stretch, and the one that a doubling is counted from
	hasLevel      bool
	quickAt       int // the width at which the level was last near the lowest

	eased       scores
	again       bool // a trial is due at the halved width, which may strain it too
	provenUntil instant
	nextAfter   instant // no trial begins before
}

type typical struct {
	took    float64
	answers int
}

// hear takes in an answer at a width. isFirst says that its site had given none of its kind.
func (s *strain) hear(now instant, a answer, isFirst bool, width int) verdict {
	t := &s.typical[0][a.kind]
	if !isFirst {
		t = &s.typical[1][a.kind]
	}
	if t.answers < typicalAnswers {
		t.answers++
		t.took += (a.took - s.level - t.took) / float64(t.answers)
	}
	switch {
	case now >= s.since+longestTrial && s.phase == easing:
		s.giveUp(now)
		return verdict{do: endTrial}
	case now >= s.since+holdOff:
		s.enter(now, watching)
	}
	if s.phase < easing {
		s.heard.score.add(a.took - t.took)
	} else if a.sentAt >= s.since+settlesIn {
		s.heard.add(a.tenant, a.took-t.took)
	}
	lasted := now - s.since
	if s.phase >= easing {
		lasted -= settlesIn
	}
	if n := s.heard.answers; n >= stretchAnswers && lasted >= stretchLasts || n >= fewAnswers && lasted >= fewLast {
		return s.endStretch(now, width)
	}
	return verdict{}
}

func (s *strain) enter(now instant, phase strainPhase) {
	s.phase, s.since, s.heard = phase, now, scores{}
}

// giveUp ends a trial that has shown nothing.
func (s *strain) giveUp(now instant) {
	s.enter(now, watching)
	s.nextAfter = now + holdOff
}

// yield leaves the server to others' verdicts for a while.
func (s *strain) yield(now instant, d time.Duration) {
	s.enter(now, watching)
	s.nextAfter = max(s.nextAfter, now+d)
}

func (s *strain) endStretch(now instant, width int) verdict {
	heard := s.heard
	switch s.phase {
	case easing:
		if heard.mean() > s.level-clearly { // The sites have changed, or the server is slow by itself.
			s.enter(now, watching)
			s.hasLevel = false
		} else {
			s.enter(now, pressing)
			s.eased = heard
		}
		return verdict{do: endTrial}
	case pressing:
		s.giveUp(now)
		return s.conclude(heard)
	}
	wasDoubting := s.phase == doubting
	s.enter(now, watching)
	s.level = heard.mean()
	switch over := s.level - s.lowest; {
	case !s.hasLevel:
		s.hasLevel, s.lowest, s.quickAt = true, s.level, width
	case s.again && now >= s.nextAfter && width > 1:
		s.again, s.phase = false, easing
		return verdict{do: beginTrial, excess: over}
	case over < clearly:
		s.lowest, s.quickAt = s.lowest+min(over, 0)/2, width
	case over < doubled || now < s.nextAfter:
	case width <= s.quickAt: // Growth cannot be the cause.
		s.lowest, s.quickAt = s.level, width
	case !wasDoubting:
		s.phase = doubting
		return verdict{do: pauseGrowth}
	case now < s.provenUntil:
		return verdict{do: narrow, reason: Strained, excess: over}
	default:
		s.phase = easing
		return verdict{do: beginTrial, excess: over}
	}
	return verdict{}
}

// narrowed is told that its verdict has halved the whole server.
func (s *strain) narrowed(now instant, v verdict) {
	if v.tried {
		s.again, s.provenUntil = true, now+provenFor
	}
}

func (s *strain) conclude(pressed scores) verdict {
	eased := s.eased
	if s.eased = (scores{}); pressed.mean() < eased.mean()+clearly { // It was slow only for a moment.
		return verdict{}
	}
	v := verdict{do: narrow, reason: Strained, excess: pressed.mean() - eased.mean(), tried: true}
	worst := pressed.worst(eased.mean())
	if others := pressed.without(worst); others.answers == 0 || others.mean() < eased.without(worst).mean()+clearly/2 {
		v.alone, v.tenant = true, worst
	}
	s.lowest = min(s.lowest, eased.mean())
	return v
}
