package partition

// A crawl that is signed in has only one visitor, its user. So the links that may switch that visitor's language or the
// like are asked for last, when they can change no other page. A link that is taken for one by mistake, and the pages behind it, may come after a true one.

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
)

// lastLinksPatience is how long they wait for hosts in trouble, and for renders.
const lastLinksPatience = time.Minute

type lastLinks struct {
	due    bool      // until all that was put off is back
	busyAt time.Time // some host had work then
}

// putOffSwitch reports whether a task has left for the end of the crawl.
func (p *Partition) putOffSwitch(t *task) bool {
	e := t.item.Entry
	if !p.terms.Session.SignsIn() || p.lastLinks.due || t.checkKey != 0 || e.Details.Get(crawl.Chain) != "" || e.Key() != e.URL || !p.maySwitch(t) {
		return false
	}
	if cookies.KeepsChoice(e.URL, e.Via) {
		return false
	}
	p.frontier.Stop(t.item) // A frame or a script may need its URL sooner.
	p.drop(t)
	return true
}

// mayBringBack reports whether the links that were put off may go on. The frontier does not tell why each was.
func (p *Partition) mayBringBack(now time.Time) bool {
	l := &p.lastLinks
	if !p.terms.Session.SignsIn() || p.frontier.CountPutOff() == 0 {
		*l = lastLinks{}
		return true
	}
	if l.busyAt.IsZero() || p.queue.inPhase[working] > 0 {
		l.busyAt = now
	}
	l.due = l.due || now.Sub(l.busyAt) > lastLinksPatience || p.renders.Len() == 0 && (p.onlyRedirectsAreLeft() || p.onlyOthersEmbedsAreLeft())
	return l.due
}

func (p *Partition) onlyOthersEmbedsAreLeft() bool {
	q := &p.queue
	return q.ownHosts == 0 && q.window.own() == 0 && q.inPhase[working] == 0 && q.inPhase[resting]+q.inPhase[overdue] > 0 && p.frontier.AllReported()
}
