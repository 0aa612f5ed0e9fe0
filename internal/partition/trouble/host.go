package trouble

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

// probeGap is how long a host that is likely dead rests for each host in trouble, so that a
// crawl with thousands of them does not spend its slots on probes.
const probeGap = 100 * time.Millisecond

// A Task is a pending URL, as its crawl keeps it.
type Task interface {
	comparable
	// Page returns its failures.
	Page() *Page
	// Control returns a URL for which a HEAD would show that the task's site is well, or "" if there is none.
	Control() string
	// FreshControl is the same for a [FreshTest].
	FreshControl() string
}

// A Host is what one crawl has concluded about one host. The zero value is a host that is well.
type Host[T Task] struct {
	// Retries are the pages that wait for another try, oldest first. The crawl adds and removes them.
	Retries []T

	outage  outage
	overdue bool
	givenUp crawl.Skip
	restEnd time.Time
	probing bool // a probe or a HEAD is open

	heads      heads
	passed     int       // failures that turned out to be the host's: one for each page, and MinTries for an outage
	limiting   bool      // its 503s are like 429s: see Passed
	answeredAt time.Time // its latest good answer under this holder
	quietUntil time.Time // a rate limit may still be used up by that answer
}

// Terms are what a host's rests depend on in its crawl.
type Terms struct {
	Patience time.Duration // host_patience_s
	Troubled int           // how many of the crawl's hosts are in trouble
}

// InTrouble reports whether the host is only probed.
func (h *Host[T]) InTrouble() bool { return h.outage.failures > 0 }

// NeverAnswered reports whether the host is in trouble at sites that have yet to give the crawl a good answer.
func (h *Host[T]) NeverAnswered() bool { return h.InTrouble() && !h.outage.hasAnswered() }

// Failures counts the failed requests since the host was last well.
func (h *Host[T]) Failures() int { return h.outage.failures }

// FirstFailedAt returns the time of the first of them under this holder.
func (h *Host[T]) FirstFailedAt() time.Time { return h.outage.firstAt }

// FailedAt returns the time of the latest.
func (h *Host[T]) FailedAt() time.Time { return h.outage.failedAt }

// Overdue reports whether the host's patience is used up.
func (h *Host[T]) Overdue() bool { return h.overdue }

// GivenUp returns why the host's URLs are being failed, or "".
func (h *Host[T]) GivenUp() crawl.Skip { return h.givenUp }

// HasHistory reports whether anything would be lost if the host were forgotten.
func (h *Host[T]) HasHistory() bool { return h.passed > 0 || !h.outage.failedAt.IsZero() }

// RestEnd is when the host may be asked again.
func (h *Host[T]) RestEnd() time.Time { return h.restEnd }

// LatestFailure returns the error of the latest failure during this trouble.
func (h *Host[T]) LatestFailure() string { return h.outage.detail }

// FailsAtRobots reports whether the latest failure was of a request for robots.txt.
func (h *Host[T]) FailsAtRobots() bool { return h.outage.robots }

// HasFailedAt reports whether an origin has failed during this trouble.
func (h *Host[T]) HasFailedAt(origin string) bool { return slices.Contains(h.outage.origins, origin) }

// Pause keeps the host's pages back until then at least.
func (h *Host[T]) Pause(until time.Time) {
	if until.After(h.restEnd) {
		h.restEnd = until
	}
}

// Excuse gives back the patience for a time in which we could not ask the host, as far as that has come after its latest failure.
func (h *Host[T]) Excuse(from, until time.Time) {
	if o := &h.outage; h.InTrouble() && !o.excused {
		o.charged -= min(until.Sub(from), until.Sub(o.failedAt))
	}
}

// EndRest lets the host be asked at once.
func (h *Host[T]) EndRest(now time.Time) { h.restEnd = now }

// Schedule sets the time of the next probe of a host in trouble. A host that has stayed in memory becomes overdue only by a
// failure under this holder, and there is a probe just as its patience ends.
func (h *Host[T]) Schedule(terms Terms) {
	o := &h.outage
	rest, left := o.rest(), o.patienceLeft(terms.Patience)
	h.overdue = left <= 0 && (len(o.origins) > 0 || o.resumed)
	if !o.excused && (h.overdue || o.standing == wire.HostStanding_STRANGER) {
		rest = max(rest, time.Duration(terms.Troubled)*probeGap)
	}
	o.deadline = time.Time{}
	if !o.excused && !h.overdue {
		rest, o.deadline = min(rest, left), o.failedAt.Add(left)
	}
	h.restEnd = o.failedAt.Add(rest)
}

func (h *Host[T]) recover() {
	if !h.outage.failedAt.IsZero() {
		h.outage = outage{}
		h.overdue, h.givenUp = false, ""
	}
}

// tries is how many tries a page gets here. One page that needed another may well be chance. But each
// further one earns a try, so a rate limit that lets one page through in each round loses none.
func (h *Host[T]) tries() int {
	if failpoint.On("no-control") {
		return MinTries
	}
	return min(MinTries+max(h.passed-1, 0), MaxTries)
}

func (h *Host[T]) hasOneTryLeft(p *Page) bool { return p.tries >= h.tries()-1 }

// Record returns what the crawl's next holder must know of the host.
func (h *Host[T]) Record(now time.Time) *wire.Trouble {
	o := &h.outage
	r := &wire.Trouble{
		Failures: int32(o.failures), FailedUnixMs: o.failedAt.UnixMilli(), Standing: o.standing, Excused: o.excused,
		LastedMs: o.lasted.Milliseconds(), ChargedMs: o.charged.Milliseconds(), Recovered: int32(h.passed), Limiting: h.limiting,
		Heads: int32(h.heads.doubts), HeadOutcome: int32(h.heads.latest), Status: h.heads.status,
		Blindness: int32(h.heads.blind), Lasting: h.heads.lasting,
	}
	if h.quietUntil.After(now) {
		r.LastTriesUnixMs, r.LastTriesInMs = h.quietUntil.UnixMilli(), h.quietUntil.Sub(now).Milliseconds()+1
	}
	return r
}

// Restore continues from an earlier holder's record. At most one rest has passed since, whatever
// the clocks say, so the time for which a crawl was suspended uses up no patience.
func (h *Host[T]) Restore(now time.Time, r *wire.Trouble, terms Terms) {
	h.outage = outage{
		failures: int(r.Failures), standing: r.Standing, excused: r.Excused, inherited: r.Excused,
		lasted: time.Duration(r.LastedMs) * time.Millisecond, charged: time.Duration(r.ChargedMs) * time.Millisecond,
	}
	h.passed, h.limiting = int(r.Recovered), r.Limiting
	h.heads = heads{doubts: int(r.Heads), latest: headOutcome(r.HeadOutcome), status: r.Status, blind: blindness(r.Blindness), lasting: r.Lasting}
	if r.LastTriesUnixMs != 0 {
		longest := cmp.Or(time.Duration(r.LastTriesInMs)*time.Millisecond, maxQuiet)
		h.quietUntil = now.Add(min(time.UnixMilli(r.LastTriesUnixMs).Sub(now), longest))
	}
	if !h.InTrouble() {
		return
	}
	rested := max(now.Sub(time.UnixMilli(r.FailedUnixMs)), 0)
	h.outage.failedAt = now.Add(-min(rested, h.outage.rest()))
	h.Schedule(terms)
	if r.Excused { // The last holder may have been the only one that reached no site.
		h.EndRest(now)
	}
}

// Resume continues from the note of a host that was postponed. Under the same holder, all the time since counts.
func (h *Host[T]) Resume(now time.Time, note *wire.PostponedHost, sameHolder bool, terms Terms) {
	if h.Restore(now, note.Trouble, terms); !h.InTrouble() {
		return
	}
	o := &h.outage
	o.resumed, o.robots = true, note.FailsAtRobots
	if sameHolder {
		o.failedAt = now.Add(-max(now.Sub(time.UnixMilli(note.Trouble.FailedUnixMs)), 0))
		o.firstAt, o.inherited = o.failedAt, false
	}
	if h.Schedule(terms); o.inherited {
		h.EndRest(now)
	}
	if note.RunsOut && sameHolder && !o.deadline.IsZero() && !now.Before(o.deadline) {
		h.overdue, h.restEnd, o.deadline = true, h.OverdueRestEnd(terms), time.Time{}
	}
}

// RunsOut reports whether a host has never answered, and has no probe left before the end of its patience. A
// crawl may have millions like that, and can spare them the probe at that end, since a last one is still to come.
func (h *Host[T]) RunsOut() bool {
	return h.NeverAnswered() && (h.overdue || h.restEnd.Equal(h.outage.deadline))
}

// OverdueRestEnd is when the host would next be probed if it were overdue.
func (h *Host[T]) OverdueRestEnd(terms Terms) time.Time {
	return h.outage.failedAt.Add(max(h.outage.rest(), time.Duration(terms.Troubled)*probeGap))
}
