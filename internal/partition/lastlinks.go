package partition

// A link that may switch the language or the like can need the very visitor who asks for the other pages: the user of a crawl that
// is signed in, or the seed's (switches.go). It is then asked for last, when it can change no other page but those behind it.

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
)

// lastLinksPatience is how long they wait for hosts in trouble, and for renders.
const lastLinksPatience = time.Minute

// lastLinks wait in the frontier's queue for all that is put off, which does not tell why each was. So that comes back in
// rounds. If a round has other pages, or those of an earlier holder, its last links are put off once more.
type lastLinks struct {
	waiting   int64     // for the next round
	left      int64     // the items of this round that are not back yet
	due       bool      // this round has only last links
	impatient bool      // it began although other pages were left
	busyAt    time.Time // some host had work then
}

func (p *Partition) isLastLink(now time.Time, t *task) bool {
	e := t.item.Entry
	if t.checkKey != 0 || e.Details == "" && !p.terms.Session.SignsIn() {
		return false
	}
	if e.Details = e.Details.With(crawl.PutOff, ""); e.Key() != e.URL {
		return false
	}
	isRedirected := e.Details.Get(crawl.Chain) != ""
	if p.terms.Session.SignsIn() {
		return !isRedirected && p.maySwitch(t) && !cookies.KeepsChoice(e.URL, e.Via)
	}
	return p.needsSeedsIDs(t) && !wantsPreview(t) && p.choosesAnew(t) && p.hasSeedsIDs(now, t)
}

// putOffSwitch reports whether a task has left for the end of the crawl.
func (p *Partition) putOffSwitch(now time.Time, t *task) bool {
	p.boundPreviews(t)
	l := &p.lastLinks
	isDue := l.due && t.item.Details.Get(crawl.PutOff) != "" && !(l.impatient && t.host.trouble.InTrouble() && t.failures.IsNew())
	if isDue || !p.isLastLink(now, t) {
		return false
	}
	l.waiting++
	p.frontier.Stop(t.item) // A frame or a script may need its URL sooner.
	p.drop(t)
	p.redirects.forget(digest(t.item.URL))
	return true
}

// holdLastLinks takes a page that has been answered. If they had given up waiting for such pages, they wait again.
func (p *Partition) holdLastLinks(t *task) {
	if l := &p.lastLinks; l.impatient && t.isPage() && !p.maySwitch(t) && !cookies.MaySwitch(t.item.Via) {
		l.due, l.impatient = false, false
	}
}

// mayBringBack reports whether what was put off may go on, and begins a round if it is time.
func (p *Partition) mayBringBack(now time.Time) bool {
	l := &p.lastLinks
	if l.waiting == 0 || p.queue.inPhase[working] > 0 {
		l.busyAt = now
	}
	if p.limits.reached != "" {
		l.due, l.busyAt = false, now
		return true
	}
	if l.waiting == 0 || l.left > 0 {
		return true
	}
	isOver := p.renders.Len() == 0 && p.arrears.bytes == 0 && (p.onlyRedirectsAreLeft() || p.onlyOthersEmbedsAreLeft())
	if !isOver && now.Sub(l.busyAt) <= lastLinksPatience {
		return false
	}
	all := p.frontier.CountPutOff()
	*l = lastLinks{left: all, due: l.waiting >= all, impatient: !isOver, busyAt: now}
	return true
}

// bringBackSome lets up to n items go on, but none of the next round.
func (p *Partition) bringBackSome(n int) {
	l := &p.lastLinks
	if l.left > 0 {
		n = int(min(int64(n), l.left))
	}
	l.left = min(max(l.left-int64(p.frontier.BringBack(n)), 0), p.frontier.CountPutOff())
	p.cfg.Wake()
}

func (p *Partition) onlyOthersEmbedsAreLeft() bool {
	q := &p.queue
	return q.ownHosts == 0 && q.window.own() == 0 && q.inPhase[working] == 0 && q.inPhase[resting]+q.inPhase[overdue] > 0 && p.frontier.AllReported()
}
