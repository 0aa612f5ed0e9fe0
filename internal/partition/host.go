package partition

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// maxHostRetries is how many of a host's URLs may wait for a retry before it gets no new ones.
const maxHostRetries = 64

// A host is the crawl's work at one host name. It is known only while there is some.
type host struct {
	name       string
	ready      int     // URLs that the frontier can give at once
	pages      []*task // in hand and never failed; they go before the frontier's
	holderOnly []*task // likewise, but never lent to a borrower; see maxLostLoans
	retries    []*task // failed, oldest first
	lookups    []*task
	tasks      int // alive, wherever they are
	lent       int // pages on loans

	thirdParty bool         // it is another site's, and the crawl wants only embeds of it
	blocked    bool         // its pages wait for a robots.txt
	unchecked  bool         // they wait for CheckExclusions
	rules      *robotsEntry // against which that is to match them too, if any

	crawlDelay  time.Duration // the longest among its origins
	delayOrigin string        // that asks for it

	hostHealth
	notBefore  time.Time // the end of its rest or gap
	quietUntil time.Time // a rate limit may still be used up by its latest good answer
	probing    bool      // a visit that began during the trouble is running
	inOutage   bool      // the web was down when its latest visit began
	answerID   int64     // the latest visit that got a good answer
	vouchedFor bool      // an earlier holder got one after every failure of its own
	failure    failures  // during this trouble
	overdue    bool
	givenUp    crawl.Skip // why its URLs are being failed, if they are

	// Only hostChanged changes these.
	phase   phase
	own     bool       // counted in queue.ownHosts
	busy    bool       // counted in queue.busyHosts
	aside   bool       // taken out of the frontier's window while it rests
	loading bool       // the frontier has URLs for it, but none is ready yet
	embeds  int64      // counted in embedReserve.waiting
	held    bool       // those on loans might reach a limit, so its other pages wait for their results
	limit   crawl.Skip // the limit that has stopped its links, if any
	alarm   alarm

	holdsLastTries bool
}

// failures describe what has gone wrong at a host since it was last well.
type failures struct {
	origins   []string  // whose URLs are given up if the host is
	detail    string    // of the latest
	lastProbe time.Time // when it was granted the probe after which it may be given up
	count     int       // under this holder
	robots    int       // what count was when a request for robots.txt last failed
}

// A phase says what a host means for the end of the crawl.
type phase int

const (
	noWork phase = iota
	working
	resting
	overdue
	phases
)

// waitUntil keeps the host's pages back until then at least.
func (h *host) waitUntil(then time.Time) {
	if then.After(h.notBefore) {
		h.notBefore = then
	}
}

// answeredSince reports whether the host has answered another request since t failed. Only
// then can a further failure be t's own, so only then is it tried again.
func (h *host) answeredSince(t *task) bool { return h.answerID > t.failedID }

// failedInARow counts the pages that have failed since the host's latest good answer.
func (h *host) failedInARow() (n int) {
	for _, t := range h.retries {
		if !h.answeredSince(t) {
			n++
		}
	}
	return n
}

// failedAgain counts the waiting pages that have failed more than once.
func (h *host) failedAgain() (n int) {
	for _, t := range h.retries {
		if t.tries > 1 {
			n++
		}
	}
	return n
}

func (h *host) mayRetry(now time.Time, t *task) bool {
	return !t.due.After(now) && h.answeredSince(t) && !(h.holdsLastTries && h.isLastTry(t))
}

// dueRetries counts the retries that may be made now.
func (h *host) dueRetries(now time.Time) (n int) {
	for _, t := range h.retries {
		if h.mayRetry(now, t) {
			n++
		}
	}
	return n
}

func (h *host) hasMoreThanLastTries() bool {
	return h.ready+len(h.pages)+len(h.holderOnly) > 0 || slices.ContainsFunc(h.retries, func(t *task) bool { return !h.isLastTry(t) })
}

// lastTriesAt is when the host's last tries may be made, if they are all that it has and wait only for
// the time to pass. A new holder that began that wait again might never see its end. It is zero
// at a host with the usual tries, where the wait is short, and a second one may save a page.
func (h *host) lastTriesAt() (at time.Time) {
	if h.gap == 0 || h.tries() == minTries || h.troubled() || h.failedInARow() > 0 || h.hasMoreThanLastTries() {
		return at
	}
	for _, t := range h.retries {
		at = slices.MaxFunc([]time.Time{at, t.due, h.quietUntil}, time.Time.Compare)
	}
	return at
}

// takesNew reports whether the host may have more of the frontier's URLs.
func (h *host) takesNew() bool {
	return len(h.retries) < maxHostRetries || !h.answeredSince(h.retries[0])
}

// needsRobotsProbe reports whether retries wait for a good answer from the host, and no
// other page is left that could get one.
func (h *host) needsRobotsProbe(now time.Time) bool {
	return h.tasks == len(h.retries) && h.ready == 0 && !h.loading && h.failedInARow() > 0 && h.dueRetries(now) == 0
}

// waiting is how many requests could be lent now.
func (h *host) waiting(now time.Time) int {
	switch {
	case h.blocked, h.unchecked, h.held, h.givenUp != "", now.Before(h.notBefore):
		return len(h.lookups)
	case h.troubled():
		if h.probing || h.loading && len(h.pages) == 0 || h.ready+len(h.pages)+len(h.holderOnly)+len(h.retries) == 0 {
			return len(h.lookups)
		}
		return max(len(h.lookups), 1)
	case h.needsRobotsProbe(now):
		return 1
	}
	waiting := len(h.lookups) + len(h.holderOnly) + len(h.pages) + h.dueRetries(now)
	if h.takesNew() && h.limit == "" { // otherwise dropLinks finds the embeds among them
		waiting += h.ready
	}
	return waiting
}

// nextChange is when waiting may change by itself, or zero if never.
func (h *host) nextChange(now time.Time) (next time.Time) {
	if now.Before(h.notBefore) {
		return h.notBefore
	}
	if h.holdsLastTries {
		next = now.Add(minRest) // Nothing tells it when other hosts run out of work.
		if h.quietUntil.After(now) {
			next = wait.Earliest(next, h.quietUntil)
		}
	}
	for _, t := range h.retries {
		if t.due.After(now) && (next.IsZero() || t.due.Before(next)) {
			next = t.due
		}
	}
	return next
}

// takeRetry removes the first retry that may be made now, if there is one.
func (h *host) takeRetry(now time.Time) *task {
	i := slices.IndexFunc(h.retries, func(t *task) bool { return h.mayRetry(now, t) })
	if i < 0 {
		return nil
	}
	return takeAt(&h.retries, i)
}

func takeAt(tasks *[]*task, i int) *task {
	t := (*tasks)[i]
	if i == 0 {
		(*tasks)[0], *tasks = nil, (*tasks)[1:]
	} else {
		*tasks = slices.Delete(*tasks, i, i+1)
	}
	return t
}
