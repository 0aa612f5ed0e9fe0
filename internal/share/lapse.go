package share

// A crawl whose holder fails soon seems to want nothing: its hosts rest, or it leaves its slots unused, or it is not
// reported at all. It would thus gain no lag, and lose the one that it had. So a crawl that is hungry before such a fault,
// and again soon after, is taken to have been hungry all along. Meanwhile its slots go only to crawls that can soon give them back.

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// longestLapse outlasts an outage of the store, and the takeover that has waited for it.
const longestLapse = time.Minute

// A lapse is the time since a crawl was last hungry. It outlasts the crawl's account.
type lapse struct {
	began   time.Time
	holder  *worker // then
	latency float64 // seconds, then
	due     float64 // slots, then
	served  float64 // the Planner's, then
	lag     float64 // then, less the slot-seconds that it has used since
	faulty  bool    // it has been seen to stall, or the leader has changed
}

// adoptLapses has a new leader begin a lapse for each crawl that the last one granted slots, since its holder may be loading it again.
func (p *Planner) adoptLapses(now time.Time) {
	for _, w := range p.workers {
		for _, u := range w.usage.GetFlows() {
			if wasBooked(u) {
				p.lapses[u.Crawl] = lapse{began: now, due: p.lapses[u.Crawl].due + u.Granted, lag: u.LagS, faulty: true}
			}
		}
	}
}

// noteLoading tells a crawl that is changing holders from one that has ended.
func (p *Planner) noteLoading(crawl string, w *worker) {
	if l, known := p.lapses[crawl]; known && l.holder != w {
		l.faulty = true
		p.lapses[crawl] = l
	}
}

// reviewLapses adds to the lags what crawls have missed in the lapses that end with this plan.
func (p *Planner) reviewLapses(now, lastPlan time.Time, elapsed float64) {
	maps.DeleteFunc(p.lapses, func(_ string, l lapse) bool { return now.Sub(l.began) > longestLapse })
	repaid, steady := map[*tenant]float64{}, map[*tenant][]*account{}
	for _, a := range p.accounts {
		id := a.demand.Crawl
		l, known := p.lapses[id]
		if !known && a.demand.Token > 1 && now.Sub(p.firstReport) < orphanTime { // All who knew its lag were lost with the last leader.
			l, known = lapse{began: p.firstReport, faulty: true}, true
		}
		l.lag -= a.inUse * elapsed
		l.faulty = l.faulty || known && a.holder != l.holder
		switch {
		case a.hungry():
			if lapsed := l.began.Before(lastPlan) || a.since.After(lastPlan); lapsed && l.faulty {
				missed := max(0, l.lag+a.due/max(p.level, negligible)*(p.served-l.served)-a.lag)
				a.lag, a.struck = a.lag+missed, true
				repaid[a.tenant] += missed
			} else if a.capped && !lapsed {
				steady[a.tenant] = append(steady[a.tenant], a)
			}
			p.lapses[id] = lapse{now, a.holder, a.latency(), a.due, p.served, a.lag, a.stalls(now)}
		case known:
			l.faulty = l.faulty || a.stalls(now)
			p.lapses[id] = l
		}
	}
	for t, accounts := range steady {
		debit(accounts, repaid[t])
	}
}

// debit takes slot-seconds from the lags, by their shares. What a crawl leaves of its tenant's total goes to that tenant's other crawls, so those repay it.
func debit(accounts []*account, slotSeconds float64) {
	shares := negligible
	for _, a := range accounts {
		shares += a.share
	}
	for _, a := range accounts {
		a.lag -= slotSeconds * a.share / shares
	}
}

// stalls reports whether the crawl has no holder, or one that is silent or lacks the web or the store, or
// whether it has work for its share and does not get on with it. Its own sites and pages are no such reason.
func (a *account) stalls(now time.Time) bool {
	w, limit := a.holder, crawl.Bottleneck(a.demand.Limit)
	cannotSave := limit == crawl.ByStore || limit == crawl.ByParts
	return w == nil || now.Sub(w.heard) > silenceTime || w.usage.WebFailingMs > 0 || cannotSave ||
		a.overstated && a.demand.Slots > a.worth && limit != crawl.ByCPU && limit != crawl.ByHost
}

// holdSlowCrawlsBack keeps their shares from rising far by what others leave in a lapse. They would keep
// those slots for long after the others are back. Each account has the vessel of the same index.
func (p *Planner) holdSlowCrawlsBack(vessels []vessel, capacity float64) {
	var left float64
	for id, l := range p.lapses {
		if a := p.byCrawl[id]; a == nil && (l.faulty || p.planned.Sub(l.began) < reactionTime) {
			left += math.Floor(l.due) // Whole numbers have one sum in any order, so plans can be repeated.
		} else if a != nil && (l.faulty || a.stalls(p.planned)) {
			left += math.Floor(max(0, l.due-a.want))
		}
	}
	if left == 0 {
		return
	}
	firm := slices.Clone(vessels)
	level := p.levelWithinTotals(firm, max(capacity-left, 0))
	for i, a := range p.accounts {
		if a.slow() {
			vessels[i].want = min(a.want, max(slowRaise*firm[i].at(level), a.share, p.lapses[a.demand.Crawl].due-a.padding()))
		}
	}
}
