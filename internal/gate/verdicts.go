package gate

// This file applies to the widths of hosts and addresses what their answers have shown.

import (
	"math"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A WidthChange explains to the operator why crawls at a server go slower, or faster again.
type WidthChange struct {
	Server   string // a host, or "address/" and an address
	From, To int
	Reason   Reason
	Tenant   string  // if only its part has changed
	Slowdown float64 // how many times as long the answers took; zero if times were not the reason
}

// A Reason says why a width has changed.
type Reason string

// The first four narrow it.
const (
	Refused    Reason = "refused"
	Slow       Reason = "slow"
	Strained   Reason = "strained"
	Trial      Reason = "trial"
	TrialOver  Reason = "trial-over"
	DidNotHelp Reason = "did-not-help"
	Growing    Reason = "growing"
	Recovered  Reason = "recovered"
)

type action int

const (
	nothing action = iota
	narrow
	beginTrial
	endTrial
	report
)

// A verdict is what slowness or strain makes of an answer.
type verdict struct {
	do     action
	reason Reason
	excess float64
	alone  bool // only the answers to one tenant are slow
	tenant string
	tried  bool // a trial has shown it
}

// A commons is a widened host or a crowded address.
type commons interface {
	// load is how many connections crawls have there, or want.
	load(now instant) int
	isShared() bool
	narrowTenant(now instant, tenant string) (from, to int)
}

func (a *address) load(instant) int { return max(a.asked, a.occupied) }

func (h *host) load(now instant) (connections int) {
	for _, c := range h.busy {
		connections += c.out()
	}
	for _, r := range h.rests {
		if now < r.at+max(r.own, r.held) {
			connections += r.count
		}
	}
	return max(connections, h.users)
}

// hearAnswers passes on to a host's width, and to its address's, how the host has answered.
func (g *Gate) hearAnswers(c *claim, r *wire.GateReport) {
	h := c.host
	w := h.width
	if g.policy(h.name).Widen {
		w = g.width(h.name, 1, "")
	}
	if r.OverloadedAgo > 0 {
		seen := g.now - time.Duration(r.OverloadedAgo)
		if w != nil {
			g.refuse(w, seen)
		}
		g.overloadedAtAddress(h, seen)
	} else if r.FirstByte > 0 {
		h.setServing(true)
	}
	if r.FirstByte > 0 {
		a := newAnswer(g.now, time.Duration(r.FirstByte), r.FirstByteOf, c.tenant())
		if w != nil {
			g.observeAtHost(w, c, a)
		}
		g.observeAtAddress(h, a)
	}
}

// observeAtHost takes one answer a second for each of a crawl's sites, so that no fast crawl sets what is usual for the others.
// Crawls ask for different files, so one that has had a few is compared with itself.
func (g *Gate) observeAtHost(w *width, c *claim, a answer) {
	if w.answered, w.answers = true, w.answers+1; g.now < c.sampledAt+growEvery/time.Duration(max(c.spread, 1)) {
		return
	}
	c.sampledAt = g.now
	if w.connections == 1 { // If it is slow now, that is not our doing.
		w.usuals[a.kind].learn(g.now, a.took)
		return
	}
	if c.usuals == nil {
		c.usuals = &usuals{}
	}
	u := &w.usuals[a.kind]
	g.observe(w, c.host, a, &c.usuals[a.kind], u)
	if u.isKnown() && math.Abs(u.took-u.noted) > clearly/2 { // The next gate would judge by the old time.
		g.unsavedWidths[w] = struct{}{}
	}
}

// observeAtAddress takes one answer a second from each host, so that no single site, however
// fast it is crawled, can make its neighbours' server look slow.
func (g *Gate) observeAtAddress(h *host, a answer) {
	if h.location == nil || !g.isWatched(h.address) || g.now < h.sampledAt+growEvery {
		return
	}
	if h.sampledAt = g.now; h.usuals == nil {
		h.usuals = &usuals{}
	}
	w := g.widthOf(h.address)
	w.answered, w.answers = true, w.answers+1
	g.observe(w, h.address, a, &h.usuals[a.kind])
}

// observe compares an answer with the first that is known of what may be usual for it.
func (g *Gate) observe(w *width, at commons, a answer, sources ...*usual) {
	isFirst := sources[0].answers == 0
	w.slowness.review(g.now, a)
	for _, u := range sources {
		if u.isKnown() {
			g.apply(w, at, w.slowness.hear(g.now, a, a.took-u.took))
			break
		}
	}
	isLearning := w.slowness.isLearning()
	if isLearning {
		for _, u := range sources {
			u.learn(g.now, a.took)
		}
	}
	// A server that is slow by itself may be so unevenly, which can fool a trial. It gets none until it has its connections back.
	isExcused := g.now < w.slowness.futileUntil && w.halvedFrom > 0
	if isLearning && !isExcused || w.strain.phase >= easing {
		g.apply(w, at, w.strain.hear(g.now, a, isFirst, w.connections))
	} else {
		w.strain.yield(g.now, 0)
	}
}

func (g *Gate) apply(w *width, at commons, v verdict) {
	if v.do == nothing {
		return
	}
	change := WidthChange{Server: w.name, From: w.inForce(g.now), Reason: v.reason, Slowdown: math.Exp(v.excess)}
	switch v.do {
	case beginTrial:
		w.onTrial, w.trialUntil, change.Reason = w.half(at.load(g.now)), g.now+holdOff, Trial
	case endTrial:
		w.trialUntil, change = 0, WidthChange{Server: w.name, From: w.onTrial, Reason: TrialOver}
	case narrow:
		if v.alone = v.alone && at.isShared(); v.alone {
			g.narrowAlone(at, v.tenant, change)
		} else {
			g.halve(w, w.half(at.load(g.now)), g.now, change)
			w.strain.narrowed(g.now, v)
		}
		if v.reason == Slow {
			w.slowness.narrowed(g.now, v)
		}
		return
	case report:
		if v.alone {
			change.Tenant = v.tenant
		}
		g.unsavedWidths[w] = struct{}{}
	}
	change.To = w.inForce(g.now)
	g.Changed(change)
}

func (g *Gate) narrowAlone(at commons, tenant string, change WidthChange) {
	if change.From, change.To = at.narrowTenant(g.now, tenant); change.To > 0 {
		change.Tenant = tenant
		g.Changed(change)
	}
}
