package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// clockCommit is how much of a wait for embeds, or of max_seconds, a change of holder may forget.
const clockCommit = 5 * time.Second

// An embedWait measures for how long a crawl has had nothing left but embeds at other sites'
// hosts, and could not fetch them: it was in line, or the hosts were slow to allow it or in trouble.
// It begins anew with each embed that is served, and the crawl's own delay does not count.
type embedWait struct {
	waited      time.Duration
	committed   time.Duration
	since       time.Time // when waited was last brought up to date; zero unless it is growing
	noHostReady bool      // the latest attempt to lend found no host ready
}

func (w *embedWait) pause(now time.Time) {
	if !w.since.IsZero() {
		w.waited, w.since = w.waited+now.Sub(w.since), time.Time{}
	}
}

// isThirdParty reports whether a host that has just become known is another site's. The
// crawl finds out otherwise if it comes to queue a URL there that is no embed.
func (p *budget) isThirdParty(name string) bool {
	if p.terms.Scope.CoversHost(name) || p.frontier.Used(name).Pages > 0 {
		return false
	}
	first, ok := p.frontier.Peek(name)
	return !ok || first.IsEmbed() && !p.history.hasAnswered(seedKey(weburl.Origin(first.URL)))
}

// reviewEmbeds gives up the embeds that are left once embed_wait_s is over.
// It returns when to look again, or zero.
func (p *budget) reviewEmbeds(now time.Time) time.Time {
	q, w, limit := p.queue, &p.embedWait, p.allowance.EmbedWaitS
	w.pause(now)
	hasOwn := q.ownHosts > 0 || q.window.own() > 0 || p.others.GetOwn()
	if hasOwn {
		w.waited = 0
	}
	if (w.waited - w.committed).Abs() > clockCommit {
		w.committed = w.waited
		p.changes.results++
	}
	// Hosts whose links are held back may be waiting for renders, which is no wait for another site.
	if limit == nil || hasOwn || len(q.hosts)+int(q.window.postponed[classThirdParty]) <= q.inPhase[noWork]+len(q.reserve.held) {
		return time.Time{}
	}
	if !w.noHostReady || q.fetching > 0 || !p.stopBy.IsZero() || p.inOutage() {
		return now.Add(reviewEvery)
	}
	w.since = now
	if p.embedWaitIsOver() && p.frontier.AllReported() {
		for _, h := range q.hosts {
			if h.thirdParty && h.trouble.GivenUp() == "" {
				p.triage.giveUp(now, h, crawl.FailEmbedWait)
			}
		}
	}
	return now.Add(reviewEvery)
}

func (p *budget) embedWaitIsOver() bool {
	limit := p.allowance.EmbedWaitS
	return limit != nil && p.embedWait.waited > time.Duration(*limit)*time.Second
}

// visitBegan and visitEnded keep the crawl's own requests and politeness out of the wait.
// A probe is part of a host's trouble, and so counts.
func (p *budget) visitBegan(now time.Time, v *visit) {
	if v.fetching {
		p.queue.fetching++
		p.embedWait.pause(now)
	}
}

func (p *budget) visitEnded(v *visit, served bool) {
	if !v.fetching {
		return
	}
	p.queue.fetching--
	if served {
		p.embedWait.waited = -p.spec.Politeness.Delay()
	}
}
