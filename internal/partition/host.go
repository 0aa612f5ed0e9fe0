package partition

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/robotstxt"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// maxHostRetries is how many of a host's URLs may wait for a retry before it gets no new ones.
	// Those that have only been refused can wait for long, and have a wider bound.
	maxHostRetries = 64
	maxHostRefused = 1024

	// maxKeptBack is how long a host's last page waits for a visit on another connection. Few visits take longer.
	maxKeptBack = 4 * time.Second
)

// A host is the crawl's work at one host name. It is known only while there is some.
type host struct {
	name       string
	ready      int      // URLs that the frontier can give at once
	pages      []*task  // in hand and never failed; they go before the frontier's
	holderOnly []*task  // likewise, but never lent to a borrower; see maxLostLoans
	retries    []*task  // failed, oldest first
	control    *task    // a page that is kept back: see wantsControl
	visits     []*visit // for pages, running, oldest first
	lookups    []*task
	postponed  []frontier.Ticket // hosts whose lookups found no room here: see parking.go
	recallAt   time.Time         // when more of them may come
	tasks      int               // alive, wherever they are
	lent       int               // pages on loans
	retrying   int               // those of them that will need a control if they fail

	thirdParty bool             // it is another site's, and the crawl wants only embeds of it
	announced  bool             // the gate has been told of that
	blocked    bool             // its pages wait for a robots.txt
	blockedBy  *task            // the page for which that was asked for, if any
	unchecked  bool             // they wait for CheckExclusions
	rules      *robotstxt.Entry // against which that is to match them too, if any

	crawlDelay  time.Duration // the longest among its origins
	delayOrigin string        // that asks for it

	hostHealth
	notBefore  time.Time // the end of its rest or gap
	answeredAt time.Time // its latest good answer under this holder
	quietUntil time.Time // a rate limit may still be used up by its latest good answer
	probing    bool      // a visit that began during the trouble is running
	inOutage   bool      // the web was down when its latest visit began
	answerID   int64     // the latest visit in which it served a page
	failure    failures  // during this trouble
	overdue    bool
	givenUp    crawl.Skip // why its URLs are being failed, if they are

	// Only hostChanged changes these.
	phase   phase
	own     bool       // counted in queue.ownHosts
	busy    bool       // counted in queue.busyHosts
	putOff  bool       // counted in queue.putOffHosts
	aside   bool       // taken out of the frontier's window while it rests
	loading bool       // the frontier has URLs for it, but none is ready yet
	embeds  int64      // counted in embedReserve.waiting
	held    bool       // those on loans might reach a limit, so its other pages wait for their results
	limit   crawl.Skip // the limit that has stopped its links, if any
	cramped bool       // it has many retries, and the crawl has no memory for more
	alarm   alarm

	holdsLastTries bool
}

// failures describe what has gone wrong at a host since it was last well.
type failures struct {
	origins   []string  // whose URLs are given up if the host is
	detail    string    // of the latest
	lastProbe time.Time // when it was granted the probe after which it may be given up
	robots    bool      // the latest was of a request for robots.txt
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

// answeredSince reports whether the host has served another page since t failed. Only
// then can a further failure be t's own.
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
		if t.failures() > 1 {
			n++
		}
	}
	return n
}

// newPages is how many pages that have never failed can be had at once, apart from the control.
func (h *host) newPages() int { return h.ready + len(h.pages) + len(h.holderOnly) }

// mayRetry reports whether t may be asked for again now. That waits until the host has served another
// page, if any is left. The control is kept for the last try.
func (h *host) mayRetry(now time.Time, t *task) bool {
	switch {
	case t.due.After(now):
		return false
	case t.refusals >= minTries && h.newPages() > 0 && len(h.retries) < maxHostRefused && !h.cramped:
		return false // Pages that are always refused must not take all of the host's turns.
	case h.answeredSince(t):
		return !(h.holdsLastTries && h.isLastTry(t))
	}
	return h.newPages()+h.lent == 0 && !h.loading && (h.control == nil || !h.isLastTry(t))
}

// wantsControl reports whether one new page should be kept back. A last try needs another page to have been
// served just before it, and a quick crawl would otherwise have none left by then.
func (h *host) wantsControl(now time.Time) bool {
	if h.troubled() || h.givenUp != "" || h.limit != "" || h.held {
		return false
	}
	return h.retrying > 0 || now.Before(h.lastPageAt()) || slices.ContainsFunc(h.retries, func(t *task) bool {
		return t.mayBeBad() && (!h.isLastTry(t) || t.due.After(now))
	})
}

// lastPageAt is until when the host's last new page waits for the pages on its other connections, which may yet fail.
func (h *host) lastPageAt() time.Time {
	if len(h.visits) == 0 || h.newPages() > 0 {
		return time.Time{}
	}
	return h.visits[len(h.visits)-1].began.Add(maxKeptBack)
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
	return h.newPages() > 0 || h.control != nil || slices.ContainsFunc(h.retries, func(t *task) bool { return !h.isLastTry(t) })
}

// takesNew reports whether the host may have more of the frontier's URLs.
func (h *host) takesNew() bool {
	if len(h.retries) == 0 || len(h.retries) < maxHostRetries && !h.cramped || !h.answeredSince(h.retries[0]) {
		return true
	}
	notRefused := 0
	for _, t := range h.retries {
		if t.refusals < minTries {
			notRefused++
		}
	}
	return notRefused < maxHostRetries && len(h.retries) < maxHostRefused && !h.cramped
}

// waiting is how many requests could be lent now.
func (h *host) waiting(now time.Time) int {
	switch {
	case h.blocked, h.unchecked, h.held, h.givenUp != "", now.Before(h.notBefore):
		return len(h.lookups)
	case h.troubled():
		if h.probing || h.loading && len(h.pages) == 0 || h.newPages()+len(h.retries) == 0 {
			return len(h.lookups)
		}
		return max(len(h.lookups), 1)
	}
	waiting := len(h.lookups) + len(h.holderOnly) + len(h.pages) + h.dueRetries(now)
	if h.takesNew() && h.limit == "" { // otherwise dropLinks finds the embeds among them
		waiting += h.ready
	}
	return waiting
}

// isPutOff reports whether a host that counts as well has nothing to do but wait, because of its failures.
func (h *host) isPutOff(now time.Time) bool {
	if h.phase != working || len(h.visits) > 0 || h.blocked || h.unchecked || h.held {
		return false
	}
	return (len(h.retries) > 0 || h.gap > 0 && now.Before(h.notBefore)) && h.waiting(now) == 0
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
	if at := h.lastPageAt(); h.control != nil && at.After(now) {
		next = wait.Earliest(next, at)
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
