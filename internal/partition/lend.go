package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxFailedAtOnce bounds how many URLs one call gives up without a fetch, so that a
// huge exclusion does not keep the partition locked.
const maxFailedAtOnce = 256

// Lend returns a visit to run on this worker, under the terms returned with it.
// If there is none, it says when to ask again; zero means after the next Wake.
func (p *Partition) Lend(now time.Time) (*wire.Visit, *Terms, time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	v, next := p.lender.lend(now, p.lender.local)
	return v, p.terms, next
}

// NextVisitAt is for a holder that has no room for a visit. It returns when there will be one to
// lend, which is not after now if there is one already. Zero means after the next Wake.
func (p *Partition) NextVisitAt(now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.lender.mayLend() {
		return p.commitLog.throttledUntil(now)
	}
	at := p.table.NextAt(now)
	if !at.IsZero() && !at.After(now) {
		p.budget.embedWait.pause(now) // The crawl waits for a slot, and not for its hosts.
		p.budget.embedWait.noHostReady = false
		p.hosts.queue.noteShortage(now)
	}
	return at
}

func (p *lender) mayLend() bool {
	current := p.version >= p.expected || failpoint.On("stale-holder")
	return !*p.closed && p.stopBy.IsZero() && current && p.commitLog.throttled() == "" && p.pagesAllowed() > 0
}

// pagesAllowed is how many pages the next visit may have under the crawl's limits.
func (p *lender) pagesAllowed() int {
	if p.redirects.behind || p.budget.awaitsOthersBytes() {
		return 0
	}
	room := p.budget.frontierRoom()
	if p.allowance.MaxSlots != nil {
		// Counting visits enforces the limit across workers with no further
		// protocol, provided that a visit does not rest: see visitSize.
		if len(p.queue.turns) >= p.allowance.slots {
			return 0
		}
	}
	if unsaved, limited := p.allowance.pagesGranted(p.counts.Saved); limited {
		left := p.redirects.pages().leave(unsaved) - p.pagesOnLoan()
		// Spread the last pages over the visits, so that none is left to finish alone.
		// The first visits are short too, since it is not yet known how much room their pages' embeds need.
		room = min(left, max(1, left/int64(2*len(p.queue.turns)+2)), p.counts.Saved+1, room)
	}
	return int(max(0, room))
}

// pagesOnLoan count against max_pages as if they were saved.
func (p *lender) pagesOnLoan() int64 {
	if failpoint.On("unreserved-pages") {
		return 0
	}
	return p.reserved
}

func (p *lender) lend(now time.Time, l *loan) (*wire.Visit, time.Time) {
	if !p.mayLend() {
		return nil, p.commitLog.throttledUntil(now)
	}
	defer p.departure.checkEnding(now) // URLs that failed here may have been the last
	defer func(known time.Time) {
		if first := p.queue.alarms.next(); !wait.Earliest(first, known).Equal(known) {
			p.cfg.Wake() // Tick must learn of that alarm.
		}
	}(p.queue.alarms.next())
	for failed := 0; failed < maxFailedAtOnce; failed++ {
		turn, next := p.table.Next(now)
		p.embedWait.noHostReady = turn == nil
		if turn == nil {
			return nil, next
		}
		h := p.hosts.host(now, turn.Host)
		if turn.Provisional && l != p.local {
			p.hosts.hostChanged(now, h)
			p.table.End(now, turn, time.Time{})
			return nil, now.Add(gate.LapseAfter)
		}
		p.queue.putOffProbe(now, h)
		tasks := p.chooseTasks(now, h, turn, l == p.local, &failed)
		if h.pageNext = turn.EmbedsOnly && len(tasks) == 0 && len(h.pages) > 0 && h.pages[0].isPage(); len(tasks) > 0 {
			return p.startVisit(now, l, turn, tasks), now
		}
		if test := p.triage.chooseTest(now, h, turn); test != nil {
			return p.triage.startTest(now, l, turn, h, test), now
		}
		p.hosts.hostChanged(now, h)
		p.table.End(now, turn, time.Time{})
		if p.queue.tasks >= maxTasks || l != p.local && len(h.holderOnly) > 0 {
			return nil, now.Add(time.Second)
		}
	}
	return nil, now
}
