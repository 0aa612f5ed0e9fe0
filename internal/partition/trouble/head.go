package trouble

// This file decides when a HEAD is worth a request, and what its answer shows.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A host that serves only HEADs is not well after all. They are believed until so many have been served, and new pages
	// have failed, since its last page. That is below maxRetries, so in an outage of a large site no page comes to its last try.
	maxDoubts = maxRetries - 4
	// While new pages fail one after another, one probe in headEvery is a HEAD.
	headEvery = 4
	// cacheLifetime is the rest after which a HEAD that showed nothing is worth repeating.
	cacheLifetime = time.Minute
	// After lastingTrouble a crawl makes do with weaker controls: a FreshTest, and an unreadable answer.
	// Those would take a part of a site that is being restarted for bad pages, so they must not come at once.
	lastingTrouble = time.Minute
)

// A Test is a request that is made only to see how a host is. The numbers are stored.
type Test uint8

const (
	// NoTest is a request for a page.
	NoTest Test = iota
	// HeadTest is a HEAD for the control of a page that has failed.
	HeadTest
	// RobotsTest asks for robots.txt again. An answer shows nothing, but no bad page can explain a failure. So it
	// finds trouble where HEADs are refused, and where they are served from a copy that does not say so.
	RobotsTest
	// FreshTest is a HEAD with a query that no cache has seen. It follows a HeadTest that a cache may have answered.
	FreshTest
	// PathTest is a HEAD for a path that nobody has seen, and must agree with a FreshTest. Neither does alone: a
	// cache may ignore queries, and a gateway may know by itself that it lacks a file.
	PathTest
)

// A headOutcome is what the latest HEAD has shown. The numbers are stored.
type headOutcome uint8

const (
	headUnknown headOutcome = iota
	headServed
	headBlind    // It was refused, or a cache may have answered it.
	headFailed   // It failed as the pages do.
	robotsFailed // A RobotsTest has failed, so no HEAD is believed until one is served.
)

// A blindness is why a HEAD has shown nothing. The numbers are stored.
type blindness uint8

const (
	notBlind    blindness = iota
	byCache               // a FreshTest may do better
	byCachesKey           // a FreshTest has been served, so a PathTest is next
	byRefusal             // or nothing passes the cache
	byGarbling            // and an unreadable answer has been a control since
)

// heads is what is known of a host's answers to HEAD.
type heads struct {
	latest      headOutcome
	doubts      int   // see maxDoubts
	askedRobots bool  // lately
	status      int32 // of the host's latest failure at a page

	// These are since its last page.
	blind   blindness // of the latest that has shown nothing, unless a test has failed since
	lasting bool      // it has had lastingTrouble
}

func (h *heads) mayAsk() bool { return h.latest <= headServed && h.doubts < maxDoubts }

// noteFailure allows another test after one that has not helped. One that showed nothing is repeated only if anew is set.
func (h *heads) noteFailure(status int32, anew bool) {
	h.status = status
	switch {
	case h.latest == headServed:
	case h.latest == robotsFailed:
		h.askedRobots = false
	case h.latest == headFailed, anew:
		h.latest, h.askedRobots = headUnknown, false
	}
}

// noteLasting allows the first FreshTest, without the rest that a HEAD which showed nothing calls for.
func (h *heads) noteLasting() {
	if !h.lasting && h.latest == headBlind {
		h.latest = headUnknown
	}
	h.lasting = true
}

func (h *heads) wantFresh() bool { return h.lasting && (h.blind == byCache || h.blind == byCachesKey) }

// wantAnyAnswer reports whether an unreadable answer would do as a control.
func (h *heads) wantAnyAnswer() bool { return h.lasting && h.blind != notBlind && h.doubts < maxDoubts }

func (h *heads) noteServedPage() {
	h.doubts, h.askedRobots, h.blind, h.lasting = 0, false, notBlind, false
	if h.latest != headServed {
		h.latest = headUnknown
	}
}

// needConfirming reports whether only HEADs have shown the host to be well since its last page, and robots.txt is yet to agree.
func (h *heads) needConfirming() bool {
	return h.latest == headServed && h.doubts > 0 && !h.askedRobots
}

// wantsHead reports whether a HEAD would bring a page nearer to its next try.
func (h *Host[T]) wantsHead(t T) bool {
	p := t.Page()
	if h.overdue && p.refusals > 0 {
		return false // A HEAD would renew the host's patience, and the last try might be refused again.
	}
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
		if h.heads.wantFresh() && h.Retries[i].FreshControl() != "" {
			if h.heads.blind == byCachesKey {
				return i, PathTest
			}
			return i, FreshTest
		}
		return i, HeadTest
	}
	// Where HEADs show nothing, a last try can follow only the spare. Once tries have been earned there is nothing more to learn.
	inPlaceOfHead := h.heads.latest == robotsFailed || s.Spare && h.tries() == MinTries
	return slices.IndexFunc(h.Retries, func(t T) bool {
		p := t.Page()
		if p.vouched {
			return h.hasOneTryLeft(p) && h.heads.needConfirming()
		}
		return p.isSuspect() && inPlaceOfHead && !h.heads.askedRobots
	}), RobotsTest
}

// BeginTest notes that a visit for a test begins.
func (h *Host[T]) BeginTest(now time.Time, test Test, gap time.Duration) Visit {
	h.probing = true
	return Visit{Began: now, Probe: h.InTrouble(), gap: gap, alone: true, test: test}
}

// RobotsTestPassed notes a RobotsTest that got a good answer, or that the crawl does not make.
func (h *Host[T]) RobotsTestPassed() {
	h.heads.askedRobots = true
	if h.heads.latest == robotsFailed {
		h.heads.latest = headUnknown
	}
}

// RobotsTestFailed notes one that got none.
func (h *Host[T]) RobotsTestFailed(now time.Time, f *Failure) {
	h.heads.latest, h.heads.askedRobots, h.heads.blind = robotsFailed, true, notBlind
	h.passed = max(h.passed, MinTries)
	h.HostFailed(now, f)
}

// HeadServed notes that the site itself has served a HEAD for url. It returns the pages whose records have changed.
func (h *Host[T]) HeadServed(now time.Time, v Visit, url string) (changed []T) {
	if v.test == FreshTest {
		h.heads.latest, h.heads.blind = headUnknown, byCachesKey
		return nil
	}
	h.heads.doubts++
	h.heads.latest = headBlind
	origin := weburl.Origin(url)
	for _, t := range h.Retries {
		p, sameSite := t.Page(), isAtOrigin(t.Control(), origin)
		if sameSite && p.isSuspect() && p.addControls(v.Began, 1, p.cause != upstream || v.test == PathTest) {
			changed = append(changed, t)
			if p.vouched {
				h.heads.latest = headServed
			}
		}
	}
	if h.heads.latest == headBlind {
		h.HeadMayBeCached(v.test)
	}
	h.answered(now, v.gap, v.Probe && h.heads.latest == headServed)
	return changed
}

// TakeAsControl follows Failed. Where HEADs show nothing, an unreadable answer is the only sign that the host is up. At a site that
// gives those, so is hanging up, or such a page might be left without any control. It returns the pages whose records have changed.
func (h *Host[T]) TakeAsControl(now time.Time, v Visit, p *Page, f *Failure) (changed []T) {
	hungUp := f.Status == 0 && !p.slow && (f.Kind == wire.Failure_TROUBLE || f.Kind == wire.Failure_DROPPED)
	isAnswer := f.Unreadable || hungUp && h.heads.blind == byGarbling
	if !isAnswer || f.Robots || f.Excused || !v.late || !h.heads.wantAnyAnswer() {
		return nil
	}
	h.heads.blind = byGarbling
	p.Defer(p.due)
	for _, t := range h.Retries {
		if other := t.Page(); other.isSuspect() && other.addControls(v.Began, 1, other.cause != upstream) {
			changed = append(changed, t)
		}
	}
	h.answered(now, v.gap, true)
	h.EndRest(now)
	return changed
}

func isAtOrigin(url, origin string) bool { return url != "" && weburl.Origin(url) == origin }

// HeadShowedNothing notes a HEAD that was refused, or that the crawl may not send.
func (h *Host[T]) HeadShowedNothing() {
	h.heads.latest, h.heads.blind = headBlind, max(h.heads.blind, byRefusal)
}

// HeadMayBeCached notes one that was served, but perhaps not by the site.
func (h *Host[T]) HeadMayBeCached(test Test) {
	if h.HeadShowedNothing(); test == HeadTest {
		h.heads.blind = byCache
	}
}

// HeadFailed notes a HEAD that got no good answer. Some servers fail at every HEAD, so that shows
// trouble only if it failed as the pages do, or in a way that speaks of the host.
func (h *Host[T]) HeadFailed(now time.Time, f *Failure) {
	if causeOf(f) == unknown && f.Status != h.heads.status {
		h.HeadShowedNothing()
		return
	}
	h.heads.latest, h.heads.blind = headFailed, notBlind
	h.passed += MinTries
	h.HostFailed(now, f)
}
