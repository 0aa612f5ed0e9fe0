package partition

// This file gives up the hosts whose patience is over, once the crawl has nothing else to do.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// concludeEvery is how often a crawl that has only overdue hosts looks whether it can go on with them.
const concludeEvery = 100 * time.Millisecond

// timeout bounds a task's fetch, unless it is zero. An embed's host that has never answered gets only its patience for
// robots.txt, since those that hang would keep the crawl's slots. One that may only be slow gets its time at the end.
// Any other last probe that follows at once is short, since the whole crawl is waiting for it.
func (p *triage) timeout(now time.Time, t *task) time.Duration {
	switch l, h := t.lookup, &t.host.trouble; {
	case l == nil || p.history.hasAnswered(l.origin):
	case l.page.IsEmbed() && h.AwaitsSlowAnswer():
	case h.Overdue() && now.Sub(h.FailedAt()) < timing.WebDownWithin:
		return timing.WebDownWithin - trouble.MinRest
	case l.page.IsEmbed():
		return trouble.StrangerPatience
	}
	return 0
}

// onlyOverdueAreLeft reports whether hosts may be given up, unless the frontier has others that it has yet to report.
func (p *triage) onlyOverdueAreLeft() bool {
	q := p.queue
	return q.inPhase[working]+q.inPhase[resting] == 0 && q.window.unfinished() == 0 && !p.othersWork() && !p.budget.webDown()
}

// reviewOverdue gives up overdue hosts if the crawl has nothing else to do. Otherwise it lets them be probed.
// It returns when to look again, or zero.
func (p *triage) reviewOverdue(now time.Time) time.Time {
	q := p.queue
	if len(q.overdue) == 0 || !p.stopBy.IsZero() {
		return time.Time{}
	}
	if p.budget.webDown() {
		q.webDownAt = now
	}
	if !p.onlyOverdueAreLeft() {
		for len(q.overdue) > 0 && !q.overdue.next().After(now) {
			p.hosts.hostChanged(now, q.overdue[0])
		}
		return now.Add(reviewEvery) // Nothing says when the web is back.
	}
	if !p.frontier.AllReported() {
		p.frontier.Hurry()
		return now.Add(concludeEvery)
	}
	for len(q.overdue) > 0 {
		if !p.concludeOverdue(now, q.overdue[0]) {
			return now.Add(concludeEvery)
		}
	}
	return time.Time{}
}

// concludeOverdue gives a host its last probe, or gives it up after that. The holder must have reached the web just
// before that probe and again after it, since a short cut of our own route can go unnoticed. It reports false if it must wait.
func (p *triage) concludeOverdue(now time.Time, h *host) bool {
	q := p.queue
	reachedSince := func(then time.Time) bool { return p.cfg.WebReachedSince == nil || p.cfg.WebReachedSince(then, h.name) }
	ending := h.trouble.Ending(trouble.Surroundings{
		HasNew: h.newPages() > 0 || h.loading, HasSaved: p.counts.Saved+p.others.GetSaved() > 0, AnsweredAt: q.answeredAt, WebDownAt: q.webDownAt,
	})
	switch {
	case now.Before(ending.NotBefore):
		return false
	case ending.NeedsProbe:
		if !reachedSince(now.Add(-trouble.MinRest / 2)) {
			return false
		}
		h.trouble.GrantLastProbe(now)
		p.hosts.hostChanged(now, h)
	case now.Before(q.troubledAt.Add(timing.WebDownWithin)), !reachedSince(h.trouble.FailedAt()):
		return false
	default:
		p.carryover.leaveBacklog(h.name, h.trouble.HasFailedAt)
		p.giveUp(now, h, crawl.FailHost)
	}
	return true
}

// giveUp has refresh fail the host's URLs, a few at a time.
func (p *triage) giveUp(now time.Time, h *host, why crawl.Skip) {
	h.trouble.GiveUp(why)
	if why == crawl.FailEmbedWait {
		p.permits.cancelLookups(now, h)
	}
	p.hosts.hostChanged(now, h)
}

// abandonURLs fails some of the URLs of a host that was given up, and returns how many.
// It ends at a URL that the reason does not cover, which gets its own chance.
func (p *triage) abandonURLs(now time.Time, h *host) (abandoned int) {
	p.hosts.takeFromFrontier(now, h, maxFailedAtOnce)
	left := 0
	for _, list := range h.lists() {
		*list = slices.DeleteFunc(*list, func(t *task) bool {
			if !h.abandons(t.item.Entry) {
				return false
			}
			abandoned++
			p.backlog.rounds.close(weburl.Origin(t.item.URL))
			p.tally.fail(now, t, h.trouble.GivenUp(), h.trouble.LatestFailure())
			return true
		})
		left += len(*list)
	}
	if left > 0 {
		h.trouble.Reopen(now)
	}
	return abandoned
}

// abandons reports whether the reason for which the host was given up covers a URL.
// Trouble covers only the schemes and ports that have failed.
func (h *host) abandons(e crawl.Entry) bool {
	if h.trouble.GivenUp() == crawl.FailEmbedWait {
		return e.IsEmbed()
	}
	return h.trouble.HasFailedAt(weburl.Origin(e.URL))
}
