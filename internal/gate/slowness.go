package gate

// This file notices that a server takes twice as long as usual. It compares each site only with itself, and each kind of
// answer only with its own. Even one needless halving costs crawls their shares, so the slowness must last, and most answers must show it.

import (
	"maps"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// What is usual is known after so many answers, not counting the first. That is often a front page from a cache.
	usualAfter = 3
	// usualMemory is how soon a lasting change becomes what is usual.
	usualMemory = 3 * time.Minute

	// Answers are judged in rounds of at least so long and so many. A single stall makes only one or two of them slow.
	roundLasts, roundAnswers = time.Second, 6
	// A verdict needs at least so long and so many after the first slow round.
	slowFor, slowAnswers = 4 * time.Second, 16
	// A halving is judged by as many, over at least checkFor.
	checkFor = 3 * time.Second
	// Over longSlow, one round's answers are enough for either. A server that is very slow gives few.
	longSlow = 10 * time.Second
	// futileFor is how long a halving that did not help is not repeated.
	futileFor = 10 * time.Minute
)

// usual is how long a site takes for one kind of answer.
type usual struct {
	took    float64
	answers int // including the first
	at      instant
	noted   float64 // took, as the ledger has it
}

type usuals [answerKinds]usual

// encode is for the ledger.
func (all *usuals) encode() (times []*wire.UsualTime) {
	for kind, u := range all {
		if u.isKnown() {
			all[kind].noted = u.took
			times = append(times, &wire.UsualTime{Kind: int32(kind), Took: u.took, Answers: int64(u.answers)})
		}
	}
	return times
}

func (all *usuals) decode(now instant, times []*wire.UsualTime) {
	for _, t := range times {
		if t.Kind >= 0 && int(t.Kind) < len(all) {
			all[t.Kind] = usual{t.Took, int(t.Answers), now, t.Took}
		}
	}
}

func (u *usual) isKnown() bool { return u.answers > usualAfter }

// learn keeps the mean of all answers so far, which fades with time. So a thousand answers a second do not wipe it out.
func (u *usual) learn(now instant, took float64) {
	if u.answers > 0 {
		fading := min(float64(now-u.at)/float64(usualMemory), 1.0/8)
		u.took += (took - u.took) * max(1/float64(u.answers), fading)
	}
	u.answers, u.at = u.answers+1, now
}

type slownessPhase int

const (
	calm       slownessPhase = iota
	suspecting               // a round was slow, and none has been well since
	checking                 // whether the halving has made the answers quicker
	sparing                  // it has, or they were quicker by chance. Then the slowness may return while the width is still halved
)

// slowness follows how a server's answers compare with what is usual for their sites.
type slowness struct {
	phase slownessPhase
	since instant
	heard scores // in this phase, unless it is calm

	round      score
	roundBegan instant
	heardAt    instant // of the latest answer that could be compared

	verdict   verdict // that is being checked
	quickest  float64 // since then
	nextAfter instant // no new suspicion begins before

	futileUntil instant            // for the whole server
	futileAlone map[string]instant // by tenant
}

// isLearning reports whether answers may change what is usual. Otherwise slowness would hide itself.
func (s *slowness) isLearning() bool { return s.phase == calm || s.phase == sparing }

// review must see every answer, also one that cannot be compared. It ends a phase whose sites are no longer asked.
// That goes by when the request was sent, since a server that takes minutes is silent for as long.
func (s *slowness) review(now instant, a answer) {
	if a.sentAt >= s.heardAt+holdOff || s.phase == sparing && now >= s.since+holdOff {
		s.enter(now, calm)
	}
}

// suffice reports whether so many answers, over so long, allow a verdict.
func suffice(answers int, lasted, least time.Duration) bool {
	return answers >= slowAnswers && lasted >= least || answers >= roundAnswers && lasted >= longSlow
}

// hear takes in an answer that exceeded what is usual by so much.
func (s *slowness) hear(now instant, a answer, excess float64) verdict {
	s.heardAt = now
	if s.phase >= checking {
		return s.check(now, a, excess)
	}
	if now < max(s.nextAfter, s.futileUntil, s.futileAlone[a.tenant]) {
		return verdict{}
	}
	if s.round.answers == 0 {
		s.roundBegan = now
	}
	if s.round.add(excess); s.phase == suspecting {
		s.heard.add(a.tenant, excess)
	}
	if s.round.answers < roundAnswers || now < s.roundBegan+roundLasts && a.sentAt > now-slowFor { // The next burst of such answers is far off.
		return verdict{}
	}
	return s.endRound(now)
}

func (s *slowness) enter(now instant, phase slownessPhase) {
	s.phase, s.since, s.heard, s.round = phase, now, scores{}, score{}
}

func (s *slowness) endRound(now instant) verdict {
	round := s.round
	s.round = score{}
	switch {
	case s.phase == calm && round.hasDoubled():
		s.enter(now, suspecting)
		return verdict{}
	case s.phase == calm:
		return verdict{}
	case round.mean() < clearly:
	case !suffice(s.heard.answers, now-s.since, slowFor):
		return verdict{}
	case s.heard.hasDoubled():
		return s.heard.blame(Slow, clearly)
	}
	s.enter(now, calm)
	return verdict{}
}

// narrowed is told what has been made of its verdict.
func (s *slowness) narrowed(now instant, v verdict) {
	s.enter(now, checking)
	if s.verdict, s.quickest = v, v.excess; !v.alone {
		s.nextAfter = now + holdOff
	}
}

// halved is told of a halving that had another reason. The answers before it say nothing of the new width.
func (s *slowness) halved(now instant) {
	s.enter(now, calm)
	s.nextAfter = max(s.nextAfter, now+halveEvery)
}

func (s *slowness) check(now instant, a answer, excess float64) verdict {
	v := s.verdict
	if a.sentAt < s.since+halveEvery || v.alone && a.tenant != v.tenant {
		return verdict{}
	}
	if s.round.answers == 0 {
		s.roundBegan = now
	}
	if s.round.add(excess); !suffice(s.round.answers, now-s.roundBegan, checkFor) {
		return verdict{}
	}
	after := s.round
	if s.round = (score{}); s.hasHelped(after) {
		if s.phase, s.quickest = sparing, min(s.quickest, after.mean()); v.alone { // The others' answers must be watched meanwhile.
			s.enter(now, calm)
		}
		return verdict{}
	}
	s.enter(now, calm)
	if v.alone {
		if s.futileAlone == nil {
			s.futileAlone = map[string]instant{}
		}
		maps.DeleteFunc(s.futileAlone, func(_ string, until instant) bool { return until <= now })
		s.futileAlone[v.tenant] = now + futileFor
	} else {
		s.futileUntil = now + futileFor
	}
	v.do, v.reason, v.excess = report, DidNotHelp, after.mean()
	return v
}

// hasHelped judges a halving by some later answers. If our requests still queue at the server, half as many
// wait half as long, or less. And they wait no longer later, since the width stays the same.
func (s *slowness) hasHelped(after score) bool {
	gain := s.verdict.excess - after.mean()
	if after.hasDoubled() {
		return gain >= doubled && after.mean() < s.quickest+clearly
	}
	return gain >= clearly || s.phase == sparing
}
