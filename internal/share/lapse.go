package share

// A crawl whose holder fails soon seems to want nothing: its hosts rest, or it leaves its slots unused, or it is not
// reported at all. It would thus gain no lag, and lose the one that it had. So a crawl that is hungry before such a fault,
// and again soon after, is taken to have been hungry all along.

import (
	"maps"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A lapse is the time since a crawl was last hungry. It outlasts the crawl's account.
type lapse struct {
	began  time.Time
	due    float64 // slots, then
	lag    float64 // then, less the slot-seconds that it has used since
	faulty bool    // its holder has been seen to fail, or the leader has changed
}

// adoptLapses has a new leader begin a lapse for each crawl that the last one granted slots, since its holder may be loading it again.
func (p *Planner) adoptLapses(now time.Time) {
	for _, w := range p.workers {
		for _, u := range w.usage.GetFlows() {
			if u.Granted > 0 {
				p.lapses[u.Crawl] = lapse{now, p.lapses[u.Crawl].due + u.Granted, u.LagS, true}
			}
		}
	}
}

// reviewLapses adds to the lags what crawls have missed in the lapses that end with this plan.
func (p *Planner) reviewLapses(now, lastPlan time.Time, elapsed float64) {
	maps.DeleteFunc(p.lapses, func(_ string, l lapse) bool { return now.Sub(l.began) > settleTime })
	for _, a := range p.accounts {
		id := a.demand.Crawl
		l, known := p.lapses[id]
		l.lag -= a.inUse * elapsed
		switch {
		case a.hungry():
			if lapsed := l.began.Before(lastPlan) || a.since.After(lastPlan); lapsed && l.faulty {
				a.lag = max(a.lag, l.lag+min(l.due, a.due)*now.Sub(l.began).Seconds())
			}
			p.lapses[id] = lapse{now, a.due, a.lag, a.holderFails(now)}
		case known:
			l.faulty = l.faulty || a.holderFails(now)
			p.lapses[id] = l
		}
	}
}

// holderFails reports whether the crawl has no holder, or one that is silent, or lacks the web or the store.
func (a *account) holderFails(now time.Time) bool {
	w := a.holder
	return w == nil || now.Sub(w.heard) > silenceTime || w.usage.WebFailingMs > 0 || a.demand.Limit == string(crawl.ByStore)
}
