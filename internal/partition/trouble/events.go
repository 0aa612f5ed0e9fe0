package trouble

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// The last try of a page that a rate limit may have refused follows a time without good answers, within these bounds.
	minQuiet = 3 * time.Second
	maxQuiet = time.Minute

	// So many pages that fail together may well be bad ones. More are likelier to mean a rate limit.
	fewPages = 5

	// stumpPatience is for how long a host must have been in trouble before a body that lacks most of its length
	// is taken for its answer. A server that is down may send the same stump for every page.
	stumpPatience = 30 * time.Second
)

// A Visit is one or more requests in a row.
type Visit struct {
	Began time.Time
	Probe bool          // it began while the host was in trouble
	gap   time.Duration // that the gate keeps between the host's requests
	alone bool          // no other may begin until it has ended
	late  bool          // it began after lastingTrouble
	test  Test
}

// A Failure is a request that got no good answer.
type Failure struct {
	*wire.Failure
	Terms
	Origin   string            // of the page for whose sake it was made
	Standing wire.HostStanding // of that origin
	Robots   bool              // it asked for the page's robots.txt
	Excused  bool              // we may have had no route to the web
	Resumed  bool              // the crawl has saved nothing since it was taken over
	OneLeft  bool              // the host has exactly one page, the spare or not, that was never asked for
	Cramped  bool              // the crawl has no memory for more retries
}

// Begin notes that a visit for pages begins.
func (h *Host[T]) Begin(now time.Time, gap time.Duration) Visit {
	h.probing = h.probing || h.InTrouble()
	return Visit{Began: now, Probe: h.InTrouble(), gap: gap, alone: h.InTrouble(), late: h.heads.lasting}
}

// End notes that a visit is over, whether or not it made a request.
func (h *Host[T]) End(v Visit) { h.probing = h.probing && !v.alone }

// Probing reports whether a request is open that will show how the host is.
func (h *Host[T]) Probing() bool { return h.probing }

// Brief tells a task of the visit which responses are to be saved although they show trouble.
func (h *Host[T]) Brief(v Visit, p *Page, task *wire.Task) {
	task.Retry, task.Failures, task.Postponed = p.Failed(), int32(p.asked), p.postponed
	if v.Probe {
		task.LastTry = p.broke != nil && h.overdue // By now, part of a page is better than none.
	} else {
		task.LastTry = p.vouched && h.hasOneTryLeft(p) && !h.isLimit(p.cause)
	}
	if isMostlyThere(p.broke) || h.outage.lasted >= stumpPatience {
		task.Broke = p.broke
	}
}

// Served notes a visit's good answers for pages, of which the first was for p. It returns the pages whose records have changed.
func (h *Host[T]) Served(now time.Time, v Visit, p *Page, answers []wire.Answer) (changed []T) {
	if v.Probe && (p.Failed() || h.outage.isBeyondBadPages(v.gap > 0)) {
		h.passed += MinTries // The host was down, and now it is back.
	}
	if v.Probe || !h.InTrouble() { // An older visit says nothing new of the trouble, and so calls for no further test.
		h.heads.noteServedPage()
	}
	fromSite := slices.ContainsFunc(answers, func(a wire.Answer) bool { return !mayBeCached(a) })
	for _, t := range h.Retries {
		if other := t.Page(); other.addControls(v.Began, len(answers), fromSite || other.cause != upstream) {
			changed = append(changed, t)
		}
	}
	h.answered(now, v.gap, v.Probe)
	return changed
}

func (h *Host[T]) answered(now time.Time, gap time.Duration, endsTrouble bool) {
	if gap > 0 {
		// A limit that has just let a request through may take as long for the next. The gap may not have
		// found a slow limit yet, so each failure that has passed doubles the shortest such wait.
		took, least := now.Sub(cmp.Or(h.answeredAt, now)), wait.Backoff(h.passed, minQuiet, maxQuiet/2)
		if h.InTrouble() {
			took = max(took, h.outage.lasted+now.Sub(h.outage.failedAt))
		}
		h.quietUntil = now.Add(min(max(took, least, time.Duration(h.tries())*gap), maxQuiet))
	}
	h.answeredAt = now
	if endsTrouble || !h.InTrouble() {
		h.recover()
	}
}

// Passed notes that a page has been saved whole although it had failed. It reports whether the host is known to limit
// its rate with 503, as it is once it has served a page that it had refused so as often as a bad one.
func (h *Host[T]) Passed(p *Page) (limiting bool) {
	h.passed++
	if h.tries() == MinTries { // That has earned no try yet, but the host may be flapping.
		for _, t := range h.Retries {
			if other := t.Page(); h.hasOneTryLeft(other) {
				other.awaits = max(other.awaits, lastControls)
			}
		}
	}
	h.limiting = h.limiting || p.tries >= MinTries && p.cause == overload
	return h.limiting
}

// SharesLimit notes that another host limits its rate with 503. If failures have passed here too, this one is taken to be alike.
func (h *Host[T]) SharesLimit() { h.limiting = h.limiting || h.passed > 0 }

// RobotsServed notes a good answer for robots.txt. The file ends only trouble of its own, since it says nothing of the host's pages.
func (h *Host[T]) RobotsServed(now time.Time, probe bool) {
	ends := probe && (h.outage.robots || !h.outage.hasAnswered())
	if ends {
		h.passed += MinTries // No bad page can explain that trouble.
	}
	h.answered(now, 0, ends)
}

// IgnoreRobots ends trouble that was robots.txt's alone, and reports whether there was any.
func (h *Host[T]) IgnoreRobots(now time.Time) bool {
	if !h.outage.robots {
		return false
	}
	h.recover()
	h.EndRest(now)
	return true
}

// HostFailed begins or continues the host's trouble.
func (h *Host[T]) HostFailed(now time.Time, f *Failure) {
	if !h.InTrouble() {
		h.outage.found = f.Resumed
	}
	h.outage.add(now, f)
	h.Schedule(f.Terms)
	// A name that vanishes after its site has answered is more likely a passing fault of DNS.
	if f.Kind == wire.Failure_NO_SUCH_NAME && h.outage.standing <= wire.HostStanding_SILENT_SEED && !h.outage.excused {
		h.GiveUp(crawl.FailHost)
	}
}

// A Verdict is what follows from a page's failure.
type Verdict int

const (
	// Retry means that the failure is taken for the page's own. The page waits, and its host goes on.
	Retry Verdict = iota
	// Rest means that it may be the host's. Both wait.
	Rest
	// Fail means that it was the page's last try.
	Fail
)

// Failed notes a failed request for a page, or for the robots.txt that it waited for. Its response has not been saved.
func (h *Host[T]) Failed(now time.Time, v Visit, p *Page, f *Failure) Verdict {
	// A site that closes an idle connection as the first request arrives looks like a page that hangs up.
	// The second request, which has a new connection, tells them apart: if it is answered, the first was no try.
	if p.cause == dropped && f.Status != 0 {
		p.tries = 0
	}
	blamed := !isBlameless(p, f)
	own := blamed && !v.Probe && p.Failed() && p.vouched
	if failpoint.On("no-control") {
		own = p.Failed()
	}
	if own && h.isFinal(now, p, f) {
		return Fail
	}
	// A 429 that follows another kind of failure is as much the host's as one at the first request.
	if causeOf(f) == refusal && p.isSuspect() {
		own = false
	}
	if !p.Failed() {
		h.heads.doubts++
	}
	// Other failures count only so that the last try is next when the host's last new page has been served.
	counts := own || blamed && (p.tries == 0 || f.OneLeft)
	spent := p.tries
	if h.causeOf(f) == refusal {
		p.refusals++
		p.refusedAt = cmp.Or(p.refusedAt, now)
	} else if counts && !h.hasOneTryLeft(p) {
		p.tries++
	}
	h.heads.noteFailure(f.Status, p.tries > spent || h.outage.rest() >= cacheLifetime)
	// A host that sends most of a body is up. The next try will show whether the page always ends there.
	mayEndThere := p.broke == nil && isMostlyThere(f.Broke)
	p.fail(now, f, h.causeOf(f))
	if mayEndThere {
		p.Defer(p.due)
	} else if p.isSuspect() && h.hasOneTryLeft(p) {
		p.awaits = lastControls + min(h.passed, 1)
	}
	if own || mayEndThere && !v.Probe {
		return Retry
	}
	if h.HostFailed(now, f); !f.Robots && h.outage.charged+h.outage.rest() >= lastingTrouble {
		h.heads.noteLasting()
	}
	return Rest
}

// RefusesManyAgain reports whether p is one of more pages that have failed again than are likely to be bad, at a
// host whose failures pass. They would use up their tries if that were a rate limit and nothing slowed the crawl.
func (h *Host[T]) RefusesManyAgain(p *Page) bool {
	again := 0
	for _, t := range h.Retries {
		if other := t.Page(); other.tries+other.refusals > 1 {
			again++
		}
	}
	return again >= fewPages && h.tries() > MinTries && p.tries+p.refusals <= MinTries
}

// isLimit reports whether such a failure is that of a host which is known to limit its rate with 503.
func (h *Host[T]) isLimit(c cause) bool { return h.limiting && (c == overload || c == refusal) }

func (h *Host[T]) causeOf(f *Failure) cause {
	if c := causeOf(f); !h.isLimit(c) {
		return c
	}
	return refusal
}

// isBlameless reports whether a failure cannot be the page's fault: a site that has answered takes no connection,
// or asks to be left alone. That works only once, since a page might always ask.
func isBlameless(p *Page, f *Failure) bool {
	unreachable := f.Kind == wire.Failure_UNREACHABLE && f.Standing == wire.HostStanding_ANSWERED
	postpones := f.RetryAfter && !p.postponed
	return unreachable || postpones || f.Excused
}

// isFinal reports whether a failure of the page's own ends it. If its last try has a response, the worker saves that instead.
func (h *Host[T]) isFinal(now time.Time, p *Page, f *Failure) bool {
	if h.causeOf(f) != refusal {
		return h.hasOneTryLeft(p) && (f.Status == 0 || f.Robots)
	}
	// A page that is always refused must make room at last, at a host that serves others.
	outOfRoom := len(h.Retries)+1 >= maxRefused || f.Cramped
	return outOfRoom && p.refusals >= MaxTries && now.Sub(p.refusedAt) > f.Patience
}
