package trouble

import (
	"cmp"
	"time"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A page gets MinTries. At a host whose failures tend to pass, it gets up to MaxTries.
	MinTries = 3
	MaxTries = 10

	// FirstRetry is how long after its first try a page has its second.
	FirstRetry = 2 * time.Second
	// OwnRetry is how long it waits after the first trouble of a worker's own.
	OwnRetry = 5 * time.Second
	// maxRefusedWait allows for hosts that count requests by the minute.
	maxRefusedWait = time.Minute

	// A try waits for one control, but the last for lastControls. With even numbers, a host could flap in step.
	lastControls = 2
	// A control that comes later than this after a failure leaves time for the host to have come back in between.
	beside = 2 * time.Second
)

// A cause is a kind of failure. The numbers are stored.
type cause uint8

const (
	unknown  cause = iota // an error that may be the page's or the host's
	overload              // a 503 without Retry-After, which may also be a rate limit
	refusal               // a 429
	upstream              // a gateway's error, or no connection, or no robots.txt. Pages that were served show nothing about those
	dropped               // perhaps only the closing of an idle connection
)

func causeOf(f *Failure) cause {
	switch {
	case f.Status == 429:
		return refusal
	case f.Kind == wire.Failure_DROPPED:
		return dropped
	case f.Robots, f.Kind == wire.Failure_UNREACHABLE, isGatewayError(f.Status):
		return upstream
	case f.Kind == wire.Failure_OVERLOADED:
		return overload
	}
	return unknown
}

// isGatewayError reports whether a status says that a proxy cannot reach the server behind it. 520 to 530 are Cloudflare's.
func isGatewayError(status int32) bool {
	switch status {
	case 502, 504:
		return true
	}
	return 520 <= status && status <= 530
}

// A Page is what is known of one URL's failures. The zero value has had none.
type Page struct {
	tries      int // failures that count against it
	refusals   int // with 429
	asked      int // all failed requests
	cause      cause
	slow       bool        // its latest failure took long
	unreadable bool        // its latest answer was
	postponed  bool        // it has had a Retry-After
	broke      *wire.Break // where its latest response broke off, if that was good otherwise

	awaits  int  // controls that its next try should wait for
	vouched bool // a control since its latest failure shows that the cause was not the host's

	failedAt  time.Time
	refusedAt time.Time // the first under this holder
	due       time.Time // of its next try
}

// Failed reports whether a failure has been counted.
func (p *Page) Failed() bool { return p.tries+p.refusals > 0 }

// MayBeAtFault reports whether the page's latest request has reached its site, so that another page might fare better.
func (p *Page) MayBeAtFault() bool { return p.cause != upstream }

// IsNew reports whether the page has never had to wait for another try.
func (p *Page) IsNew() bool { return p.due.IsZero() }

// Due returns the earliest time for its next try.
func (p *Page) Due() time.Time { return p.due }

// Defer makes the page wait after trouble of our own, which costs it no try and needs no control.
func (p *Page) Defer(until time.Time) {
	p.due = until
	p.awaits, p.vouched = 0, true
}

// isSuspect reports whether the page may be bad: it has failed, and its host has not owned up to that.
func (p *Page) isSuspect() bool { return p.tries > 0 && p.cause != refusal }

// isControlled reports whether the page has had all the controls that its next try should wait for.
func (p *Page) isControlled() bool { return p.vouched && p.awaits == 0 }

// isOwedTries reports whether the page should be asked for again before its host is given up. Pages that hang would make that too slow.
func (p *Page) isOwedTries() bool { return p.isSuspect() && p.asked < MinTries && !p.slow }

// addControls notes good answers to requests that began at the given time, and reports whether that was news.
func (p *Page) addControls(began time.Time, n int, vouching bool) bool {
	if began.Before(p.failedAt) || p.isControlled() {
		return false
	}
	if began.Sub(p.failedAt) > beside {
		p.doubtControls()
	}
	p.awaits = max(p.awaits-n, 0)
	p.vouched = p.vouched || vouching
	return true
}

// doubtControls makes a last try that has had none of its controls wait for one more.
func (p *Page) doubtControls() {
	if p.awaits == lastControls && !p.vouched {
		p.awaits++
	}
}

// fail notes a failure that has been counted already, and sets the time of the next try.
func (p *Page) fail(now time.Time, f *Failure, c cause) {
	p.asked++
	p.cause = c
	p.slow = time.Duration(f.ElapsedNs) > FirstRetry
	p.postponed = p.postponed || f.RetryAfter
	p.broke, p.unreadable = f.Broke, f.Unreadable && !f.Robots
	p.awaits, p.vouched = 1, false
	if failpoint.On("no-control") {
		p.awaits, p.vouched = 0, true
	}
	p.failedAt, p.due = now, now.Add(p.backoff())
}

func (p *Page) backoff() time.Duration {
	earlier := max(p.tries+p.refusals-1, 0)
	if p.cause == refusal {
		return wait.Backoff(earlier, 2*FirstRetry, maxRefusedWait)
	}
	// Even waits could keep in step with a site that flaps.
	uneven := time.Duration(max(p.tries-MinTries+1, 0)) * 700 * time.Millisecond
	return wait.Backoff(earlier, FirstRetry, 2*FirstRetry) + uneven
}

// probeAt is when the page may be its host's probe. It does not wait for all of its backoff, since the host may be back before that.
func (p *Page) probeAt() time.Time {
	refusedFor := p.failedAt.Sub(cmp.Or(p.refusedAt, p.failedAt))
	return wait.Earliest(p.due, p.failedAt.Add(max(FirstRetry, refusedFor/2)))
}

// isMostlyThere reports whether a body that broke off may well be all that its site has to send.
func isMostlyThere(b *wire.Break) bool { return b.GetGot() > 0 && b.Missing <= b.Got }

// Record returns what the crawl's next holder must know of the page.
func (p *Page) Record() *wire.Tries {
	return &wire.Tries{
		Spent: int32(p.tries), Refusals: int32(p.refusals), Asked: int32(p.asked), Cause: int32(p.cause), DueUnixMs: p.due.UnixMilli(),
		Controlled: p.vouched, Awaits: int32(p.awaits), BrokeAfter: p.broke.GetGot(), BrokeBefore: p.broke.GetMissing(),
	}
}

// RestorePage is the inverse of Record. The page waits for no longer than its failures call for, whatever the clocks say.
func RestorePage(now time.Time, r *wire.Tries) Page {
	p := Page{
		tries: int(r.Spent), refusals: int(r.Refusals), asked: int(max(r.Asked, r.Spent)), cause: cause(r.Cause),
		awaits: int(r.Awaits), vouched: r.Controlled,
		failedAt: now,
	}
	longest := max(p.backoff(), wait.Backoff(int(max(r.Unrecorded-1, 0)), OwnRetry, MaxRest))
	p.due = now.Add(min(time.UnixMilli(r.DueUnixMs).Sub(now), longest))
	p.doubtControls() // Much time may have passed.
	if r.BrokeAfter+r.BrokeBefore > 0 {
		p.broke = &wire.Break{Got: r.BrokeAfter, Missing: r.BrokeBefore}
	}
	return p
}
