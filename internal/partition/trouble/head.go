package trouble

// This file decides when a HEAD is worth a request, and what its answer shows.

import (
	"slices"
	"time"
)

const (
	// A host that serves only HEADs is not well after all. It gets no more than maxHeads of those until it serves a page.
	maxHeads = 12
	// While new pages fail one after another, one probe in headEvery is a HEAD.
	headEvery = 4
	// cacheLifetime is the rest after which a HEAD that showed nothing is worth repeating.
	cacheLifetime = time.Minute
)

// A Test is a request that is made only to see how a host is.
type Test uint8

const (
	// NoTest is a request for a page.
	NoTest Test = iota
	// HeadTest is a HEAD for the control of a page that has failed.
	HeadTest
	// RobotsTest asks for robots.txt again, where a HEAD shows nothing. An answer shows nothing either, but no bad page can explain a failure.
	RobotsTest
)

// A headOutcome is what the latest HEAD has shown. The numbers are stored.
type headOutcome uint8

const (
	headUnknown headOutcome = iota
	headServed
	headBlind  // It was refused, or a cache may have answered it.
	headFailed // It failed as the pages do.
)

// heads is what is known of a host's answers to HEAD.
type heads struct {
	latest      headOutcome
	served      int   // since the host last served a page
	askedRobots bool  // since the latest try
	status      int32 // of the host's latest failure at a page
}

func (h *heads) mayAsk() bool { return h.latest <= headServed && h.served < maxHeads }

// reconsider allows another HEAD after one that has not helped.
func (h *heads) reconsider() {
	if h.latest != headServed {
		h.latest = headUnknown
	}
}

func (h *heads) noteServedPage() {
	h.served = 0
	if h.latest == headFailed {
		h.latest = headUnknown
	}
}

// wantsHead reports whether a HEAD would bring a page nearer to its next try.
func (h *Host[T]) wantsHead(t T) bool {
	p := t.Page()
	lacks := p.isSuspect() && !p.isControlled()
	return lacks && h.heads.mayAsk() && t.Control() != ""
}

// headAt is when a page's next HEAD is due. The first comes right after its failure, and the second right before its
// next try. Only a rate limit must not be used up just then.
func headAt(p *Page) time.Time {
	if !p.vouched || p.cause == overload {
		return p.failedAt
	}
	return p.due
}

// dueTest returns the index of a page for whose sake a test is due, or -1.
func (h *Host[T]) dueTest(now time.Time, s Supply) (int, Test) {
	if i := slices.IndexFunc(h.Retries, func(t T) bool { return !headAt(t.Page()).After(now) && h.wantsHead(t) }); i >= 0 {
		return i, HeadTest
	}
	// Without a spare no last try can follow, and once tries have been earned there is nothing more to learn.
	if !s.Spare || h.heads.askedRobots || h.tries() > MinTries {
		return -1, NoTest
	}
	return slices.IndexFunc(h.Retries, func(t T) bool { return t.Page().isSuspect() && !t.Page().vouched }), RobotsTest
}

// BeginTest notes that a visit for a test begins.
func (h *Host[T]) BeginTest(now time.Time, gap time.Duration) Visit {
	h.probing = true
	return Visit{Began: now, Probe: h.InTrouble(), gap: gap, alone: true}
}

// RobotsTested notes the outcome of a RobotsTest.
func (h *Host[T]) RobotsTested(failed bool) {
	h.heads.askedRobots = true
	if failed {
		h.passed += MinTries
	}
}

// HeadServed notes that the site itself has served a HEAD for url. It returns the pages whose records have changed.
func (h *Host[T]) HeadServed(now time.Time, v Visit, url string) (changed []T) {
	h.heads.served++
	h.heads.latest = headBlind
	for _, t := range h.Retries {
		if p := t.Page(); p.isSuspect() && t.Control() == url && p.addControls(v.Began, 1, p.cause != upstream) {
			changed = append(changed, t)
			if p.vouched {
				h.heads.latest = headServed
			}
		}
	}
	h.answered(now, v.gap, v.Probe && h.heads.latest == headServed)
	return changed
}

// HeadShowedNothing notes a HEAD that was refused, or that a cache may have answered.
func (h *Host[T]) HeadShowedNothing() { h.heads.latest = headBlind }

// HeadFailed notes a HEAD that got no good answer. Some servers fail at every HEAD, so that shows
// trouble only if it failed as the pages do, or in a way that speaks of the host.
func (h *Host[T]) HeadFailed(now time.Time, f *Failure) {
	if causeOf(f) == unknown && f.Status != h.heads.status {
		h.HeadShowedNothing()
		return
	}
	h.heads.latest = headFailed
	if h.tries() == MinTries || !h.InTrouble() { // One long outage is no reason for ever more tries.
		h.passed += MinTries
	}
	h.HostFailed(now, f)
}
