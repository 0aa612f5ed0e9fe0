package frontier

// A page may embed a URL that was first met as a link: a picture that a sitemap names, or <a href=x.jpg><img src=x.jpg></a>.
// The URL must then go first, as any embed does. What happens depends on where its link is by then:
//
//   - A young link that still waits is withdrawn, and the embed takes its place.
//   - A flushed link cannot be found by its URL. So if it seems to lead to a file, the flush turns it into a ticket. A ticket
//     only keeps a place in the queue, and the seen-set sends embeds of its URL on to the next key (see unsaved.go).
//     When its turn comes the link goes to that key too, and whichever of the two came first is fetched.
//   - Any other link stays as it is: it is a seed, is taken or done, or is flushed and seems to be a page. The embed
//     is queued with the reason NowAnEmbed, and counts among PendingEmbeds until the caller has found its URL saved.
//     That is left out if the link is known to be saved, and to be no redirect.

import (
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A lateEmbed is the first embed of a URL that has been admitted as a page.
type lateEmbed struct {
	crawl.Entry
	fingerprint key
	why         Reason // to read the URL again, if its link stays
}

// admitLateEmbed takes the key that the embed gets if its link stays.
func (f *Frontier) admitLateEmbed(e *lateEmbed, k key) {
	link, fate := f.young.itemOf(e.fingerprint)
	if link == nil || !link.IsLink() || !f.hosts[link.host].isQueued(link) {
		var v verdict // The embed's own verdict may be older than the last flush.
		f.young.seen.eachRank(e.fingerprint, func(has crawl.Rank) { v = v.with(has, e.Rank(), false) })
		switch f.number(k, nil); {
		case v&wasStopped != 0:
			f.addOwn(toFollow, nextKey(e.Entry, false))
		case fate == Unknown:
			f.number(key{}, againItem(e.Entry, e.why))
		case e.why&Shallower != 0:
			f.number(key{}, againItem(e.Entry, Shallower))
		}
		return
	}
	if e.Details.Get(crawl.PutOff) == "" {
		f.ranks.uncounted++ // The link has been counted.
	}
	f.number(e.fingerprint.ranked(e.Rank()), &Item{Entry: e.Entry, host: link.host})
	f.withdraw(link)
	f.number(key{}, againItem(link.Entry, NowAPage))
}

// isQueued reports whether a young item is yet to be taken.
func (h *host) isQueued(item *Item) bool {
	l := &h.lanes[item.lane]
	_, isReady := slices.BinarySearchFunc(l.ready, item, byNumber)
	_, isInTail := slices.BinarySearchFunc(l.tail, item, byNumber)
	return isReady || isInTail
}

// withdraw removes a young link that is yet to be taken. Its host must have another URL to take.
func (f *Frontier) withdraw(link *Item) {
	h := f.hosts[link.host]
	l, pending := &h.lanes[link.lane], &h.pendingIn[link.lane]
	if i, isReady := slices.BinarySearchFunc(l.ready, link, byNumber); isReady {
		l.ready = slices.Delete(l.ready, i, i+1)
		f.chargeReady(l, -link.bytes())
		f.markChanged(h)
	} else {
		i, _ = slices.BinarySearchFunc(l.tail, link, byNumber)
		l.tail = slices.Delete(l.tail, i, i+1)
	}
	remove(&pending.holes, link.number) // An earlier holder may have taken it.
	h.count, pending.count, f.pending = h.count-1, pending.count-1, f.pending-1
	if !h.active {
		f.window.waiting--
	}
	if h.postponed != nil {
		f.countLatecomers(h)
	}
	f.finishYoung(link.number)
	f.markEdited(h)
}

// isLinkToFile reports whether an item is a ticket once it has been flushed.
func (i *Item) isLinkToFile() bool {
	return i.lane == linkLane && i.Again == 0 && i.IsLink() && crawl.MayBeEmbedded(i.URL, i.Details)
}

// ticketMarks returns the keys that mark the young links to files as tickets, for the step in which
// those become flushed. A link that is taken may be fetched as it is, and so gets no mark.
func (f *Frontier) ticketMarks() (marks []key) {
	for _, u := range f.young.urls {
		if u.item != nil && u.item.isLinkToFile() && f.hosts[u.item.host].isQueued(u.item) {
			fingerprint := u.key.ranked(u.item.Rank()) // That takes the rank out again.
			marks = append(marks, fingerprint.ranked(crawl.RankPutOff))
		}
	}
	return marks
}

// DoneForGood is Done for a URL whose fate may spare a reading.
func (f *Frontier) DoneForGood(item Item, fate Fate) {
	f.locked(func() {
		if f.done(item); item.number >= f.young.first {
			f.young.fates[item.number-f.young.first] = fate
		}
	})
}

// redeem reports whether an item that has just been taken is a ticket. If so, it sends its link to the front of the queue under the next key.
func (f *Frontier) redeem(item Item) bool {
	if item.number >= f.young.first || !item.isLinkToFile() {
		return false
	}
	e := nextKey(item.Entry, false)
	e.Details = e.Details.WithFlag(crawl.Due)
	f.addOwn(toFollow, e)
	f.done(item)
	return true
}
