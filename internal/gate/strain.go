package gate

// Slowness is blind where sites are asked for only a page or two, or have been strained by us since we first asked them.
// Growth must not run on there. So this file watches the answers of all sites together while a width grows. If they double,
// we may be the cause, or slower sites may have come. No comparison can tell those apart, but a trial of a few seconds can:
// the server is strained only if it is quicker at half the width, and slower again at the whole.

import (
	"slices"
	"time"
)

const (
	// A stretch has so many answers in at least so long. At a server that gives few, it has fewer after longer.
	stretchAnswers, stretchLasts = 24, 2 * time.Second
	fewAnswers, fewLast          = 8, 6 * time.Second
	// A request that is sent so long after a change of the width meets the new one.
	settlesIn = time.Second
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
	phase            strainPhase
	since            instant
	heard            score    // in this stretch
	doubted          scores   // the same over the lowest level, while it is doubting
	samples, earlier []answer // of this stretch and the last, unless it is only watching

	// Otherwise a turn from front pages to others, or from pictures to pages, would set off a trial.
	typical [2][answerKinds]typical // sites' first answers of each kind, and their later ones

	level, lowest float64 // of the latest stretch, and the one that a doubling is counted from
	hasLevel      bool
	quickAt       int // the width at which the level was last near the lowest

	again       bool // a trial is due at the halved width, which may strain it too
	provenUntil instant
	nextAfter   instant // no trial begins before
}

// typical is a mean.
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
	if was := s.phase; a.sentAt >= s.since+holdOff || was == easing && now >= s.since+holdOff { // Too few answers have come to tell.
		if s.enter(now, watching); was == easing {
			return verdict{do: endTrial}
		}
	}
	lasted := now - s.since
	if s.phase >= easing {
		if lasted -= settlesIn; a.sentAt < s.since+settlesIn {
			return verdict{}
		}
	}
	if s.heard.add(a.took - t.took); s.phase != watching {
		s.samples = append(s.samples, a)
	}
	if s.phase == doubting {
		s.doubted.add(a.tenant, a.took-t.took-s.lowest)
	}
	if n := s.heard.answers; n >= stretchAnswers && lasted >= stretchLasts || n >= fewAnswers && lasted >= fewLast {
		return s.endStretch(now, width)
	}
	return verdict{}
}

func (s *strain) enter(now instant, phase strainPhase) {
	s.phase, s.since, s.heard, s.doubted, s.samples, s.earlier = phase, now, score{}, scores{}, nil, s.samples
	if phase == watching {
		s.earlier = nil
	}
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
	heard, samples := s.heard, s.samples
	switch s.phase {
	case easing:
		if _, queued := wereQueued(s.earlier, samples); !queued { // The sites have changed, or the server is slow by itself.
			s.enter(now, watching)
			s.hasLevel = false
		} else {
			s.enter(now, pressing)
		}
		return verdict{do: endTrial}
	case pressing:
		after, queued := wereQueued(samples, s.earlier)
		if s.giveUp(now); !queued { // It was slow only for a moment.
			return verdict{}
		}
		s.lowest = min(s.lowest, heard.mean()-after.mean())
		v := after.blame(Strained, clearly/2)
		v.tried = true
		return v
	}
	wasDoubting, doubted := s.phase == doubting, s.doubted
	s.enter(now, watching)
	s.level = heard.mean()
	over := s.level - s.lowest
	switch {
	case !s.hasLevel:
		s.hasLevel, s.lowest, s.quickAt = true, s.level, width
		return verdict{}
	case s.again:
	case over < clearly:
		s.lowest, s.quickAt = s.lowest+min(over, 0)/2, width
		return verdict{}
	case over < doubled || now < s.nextAfter:
		return verdict{}
	case width <= s.quickAt: // Growth cannot be the cause.
		s.lowest, s.quickAt = s.level, width
		return verdict{}
	case wasDoubting && now < s.provenUntil:
		if v := doubted.blame(Strained, clearly); !v.alone || len(doubted.byTenant) == 1 { // Otherwise one tenant may have come with slower sites.
			return v
		}
	}
	if !wasDoubting {
		s.phase = doubting
		return verdict{}
	}
	s.again, s.phase, s.earlier = false, easing, samples
	return verdict{do: beginTrial, excess: over}
}

// narrowed is told that its verdict has halved the whole server.
func (s *strain) narrowed(now instant, v verdict) {
	if v.tried {
		s.again, s.provenUntil = true, now+provenFor
	}
}

// wereQueued reports whether nearly all answers at the whole width were clearly slower than the middle one of their kind at half of it.
// A queue at the server delays them all. Means would not do, since a narrow width goes mostly to the crawls
// that are first in line, whose sites may be the quicker ones. But those stay as quick at any width.
func wereQueued(whole, half []answer) (over scores, queued bool) {
	var times [answerKinds][]float64
	for _, a := range half {
		times[a.kind] = append(times[a.kind], a.took)
	}
	for _, t := range times {
		slices.Sort(t)
	}
	quick := 0
	for _, a := range whole {
		if t := times[a.kind]; len(t) > 0 {
			excess := a.took - t[len(t)/2]
			if over.add(a.tenant, excess); excess < clearly {
				quick++
			}
		}
	}
	return over, over.answers >= fewAnswers && 8*quick <= over.answers
}
