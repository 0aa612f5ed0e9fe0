package trouble

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// maxRetries is how many of a host's pages may wait for a retry before it gets no new ones.
	// Those that have only been refused can wait for long, and have a wider bound.
	maxRetries = 64
	maxRefused = 1024

	// maxSpared is for how long a host in trouble is not probed with its last new page.
	maxSpared = 15 * time.Second
)

// Supply is what a crawl has for a host beside the pages that have failed.
type Supply struct {
	New     int  // pages that were never asked for and can be had at once, apart from the spare
	Spare   bool // one more is kept back: see NeedsSpare
	Loading bool // more are about to be had
	Lent    bool // some are being fetched
	Cramped bool // the crawl has no memory for more retries
	Busy    bool // the crawl has other work, so last tries can wait at no cost
}

// A Plan says what a host may be asked for now.
type Plan struct {
	Requests int       // how many requests could be made
	Retry    int       // the index in Retries of the page that is next, or -1 for a new one
	Test     Test      // what is asked for in that page's place, if anything
	Change   time.Time // when the plan may change by itself; zero if never
}

// Plan returns what is to be done.
func (h *Host[T]) Plan(now time.Time, s Supply) Plan {
	switch {
	case now.Before(h.restEnd):
		return Plan{Retry: -1, Change: h.restEnd}
	case h.givenUp != "", h.probing:
		return Plan{Retry: -1}
	case h.InTrouble():
		return h.planProbe(now, s)
	}
	plan := Plan{Retry: -1}
	for i, t := range h.Retries {
		at, ok := h.retryAt(t, s)
		switch {
		case at.After(now):
			plan.Change = wait.Earliest(plan.Change, at)
		case !ok:
			plan.Change = wait.Earliest(plan.Change, now.Add(MinRest)) // Nothing tells a host when others run out of work.
		default:
			plan.Requests++
			// Last tries go last, since each of the others that is served may earn them more.
			if plan.Retry < 0 || h.hasOneTryLeft(h.Retries[plan.Retry].Page()) && !h.hasOneTryLeft(t.Page()) {
				plan.Retry = i
			}
		}
	}
	if h.TakesNew(s) {
		plan.Requests += s.New
	}
	if plan.Requests == 0 && !s.Loading && !s.Lent {
		if i, test := h.dueTest(now, s); i >= 0 {
			return Plan{Requests: 1, Retry: i, Test: test, Change: plan.Change}
		}
	}
	return plan
}

// retryAt returns the earliest time for a page's next try at a well host, and false if it waits for more than time.
func (h *Host[T]) retryAt(t T, s Supply) (time.Time, bool) {
	p := t.Page()
	switch last := h.hasOneTryLeft(p); {
	case p.refusals >= MinTries && s.New > 0 && h.hasRoomForRefused(s):
		return p.due, false // Pages that are always refused must not take all of the host's turns.
	case !p.isControlled() && h.expectsControl(t, s):
		return p.due, false
	case !last || !p.vouched || !h.TakesNew(s):
		return p.due, true
	case h.heads.needConfirming(), s.Busy: // Meanwhile the trouble may pass, or show itself.
		return p.due, false
	case p.cause == overload:
		// Under a rate limit last tries go one at a time, since each that is served earns the others more.
		return slices.MaxFunc([]time.Time{p.due, h.quietUntil}, time.Time.Compare), !s.Lent
	}
	return p.due, true
}

// expectsControl reports whether another control can be had for a page. The spare is kept for the last try.
func (h *Host[T]) expectsControl(t T, s Supply) bool {
	if s.New > 0 || s.Loading || s.Lent {
		return true
	}
	return s.Spare && h.hasOneTryLeft(t.Page()) || h.wantsHead(t)
}

func (h *Host[T]) hasRoomForRefused(s Supply) bool { return len(h.Retries) < maxRefused && !s.Cramped }

// TakesNew reports whether the host may be asked for new pages. Those that have failed must not pile up, unless they need one as a control.
func (h *Host[T]) TakesNew(s Supply) bool {
	if len(h.Retries) == 0 || len(h.Retries) < maxRetries && !s.Cramped {
		return true
	}
	if !h.Retries[0].Page().isControlled() {
		return true
	}
	notRefused := 0
	for _, t := range h.Retries {
		if t.Page().refusals < MinTries {
			notRefused++
		}
	}
	return notRefused < maxRetries && h.hasRoomForRefused(s)
}

// HasEarlyTries reports whether a page is sure to have a try that is not its last. If that is served, the others get more.
func (h *Host[T]) HasEarlyTries() bool {
	return slices.ContainsFunc(h.Retries, func(t T) bool {
		p := t.Page()
		return p.isSuspect() && p.vouched && !h.hasOneTryLeft(p)
	})
}

// NeedsSpare reports whether one new page should be kept back as the control for a last try. A quick
// crawl would otherwise have none left by then, and a HEAD may show nothing.
func (h *Host[T]) NeedsSpare(now time.Time) bool {
	if h.overdue || h.givenUp != "" || h.outage.lasted > maxSpared {
		return false
	}
	if h.InTrouble() && (h.outage.robots || !h.outage.hasAnswered()) {
		return false
	}
	return slices.ContainsFunc(h.Retries, func(t T) bool {
		p := t.Page()
		if p.cause == overload && h.InTrouble() && len(h.Retries) > 1 {
			return false // A slow rate limit would refuse them all until the spare, and again after it.
		}
		return h.MayNeedSpare(p) && (!h.hasOneTryLeft(p) || p.due.After(now))
	})
}

// MayNeedSpare reports whether only a new page is sure to be a control for p.
func (h *Host[T]) MayNeedSpare(p *Page) bool {
	return p.isSuspect() && (h.heads.latest != headServed || p.cause == upstream)
}

// planProbe chooses the one request that a host in trouble gets. A new page is best, since no request is wasted if it is served.
func (h *Host[T]) planProbe(now time.Time, s Supply) Plan {
	if s.New == 0 && s.Loading {
		return Plan{Retry: -1}
	}
	if s.New == 0 || h.outage.failures%headEvery == 0 || h.heads.wantFresh() && h.heads.latest == headUnknown {
		if i, test := h.dueTest(now, s); i >= 0 {
			return Plan{Requests: 1, Retry: i, Test: test}
		}
	}
	if i := slices.IndexFunc(h.Retries, func(t T) bool { return t.Page().unreadable }); i >= 0 && h.heads.wantAnyAnswer() {
		return Plan{Requests: 1, Retry: i}
	}
	// Dead hosts may be so many that their probes must not bring more pages into memory.
	takesNew := s.New > 0 && (h.outage.hasAnswered() || !s.Cramped)
	if takesNew || len(h.Retries) == 0 {
		return Plan{Requests: min(s.New, 1), Retry: -1}
	}
	if h.overdue {
		if i := h.owedTry(); i >= 0 {
			return Plan{Requests: 1, Retry: i}
		}
	}
	if s.Spare {
		return h.planSparingProbe(now)
	}
	next := slices.MinFunc(h.Retries, compareAsProbes)
	at := wait.Earliest(next.Page().probeAt(), h.outage.deadline)
	if at.After(now) && h.outage.hasAnswered() && !h.overdue {
		return Plan{Retry: -1, Change: at}
	}
	return Plan{Requests: 1, Retry: slices.Index(h.Retries, next)}
}

// planSparingProbe brings the pages for which the spare is kept to their last tries.
func (h *Host[T]) planSparingProbe(now time.Time) Plan {
	plan := Plan{Retry: -1}
	for i, t := range h.Retries {
		switch p := t.Page(); {
		case p.due.After(now):
			plan.Change = wait.Earliest(plan.Change, p.due)
		case p.isSuspect() && !h.hasOneTryLeft(p):
			return Plan{Requests: 1, Retry: i}
		}
	}
	return plan
}

// compareAsProbes puts first the pages that have not failed during this trouble, and of those the ones that have failed
// least. The others take turns. A new holder comes to the same order, so a bad page does not remain the only probe.
func compareAsProbes[T Task](a, b T) int {
	rank := func(p *Page) int {
		if p.vouched {
			return p.tries
		}
		return math.MaxInt
	}
	p, q := a.Page(), b.Page()
	return cmp.Or(cmp.Compare(rank(p), rank(q)), p.due.Compare(q.due))
}
