package frontier

// The seen-set admits a URL once. This file has the ways back for one that has left the queue unsaved. It
// returns under another key (crawl.PutOff, crawl.Spared), so that it is stored like any new URL.

import (
	"strconv"

	"github.com/harborlight/fairshare/internal/crawl"
)

// PutOff moves a taken item to a queue in which it takes no memory, until BringBack. It stays among the discovered.
func (f *Frontier) PutOff(item Item) {
	f.locked(func() {
		f.queueAgain(item.Entry, putOff)
		f.done(item)
	})
}

// CountPutOff returns how many items wait for BringBack. They are not among the pending.
func (f *Frontier) CountPutOff() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ranks.putOff
}

// FirstPutOff returns the URL of the first such item, if that is in memory.
func (f *Frontier) FirstPutOff() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h := f.hosts[putOffQueue]; h != nil && len(h.ready) > 0 {
		return h.ready[0].URL
	}
	return ""
}

// BringBack moves up to n of the items that were put off to the ends of their hosts' queues.
func (f *Frontier) BringBack(n int) {
	f.locked(func() {
		items, _ := f.takeFrom(f.hosts[putOffQueue], n)
		for _, item := range items {
			e := item.Entry
			times, _ := strconv.Atoi(e.Details.Get(crawl.PutOff))
			e.Details = e.Details.With(crawl.PutOff, strconv.Itoa(times+1))
			f.addOwn(toFollow, e)
			f.done(item)
		}
	})
}

// Dropped notes a link that a rule has stopped which spares embeds. Its URL is queued again as an embed,
// once, if any page has embedded it or ever does.
func (f *Frontier) Dropped(e crawl.Entry) {
	e.Details = e.Details.With(crawl.PutOff, "")
	f.locked(func() { f.addOwn(dropped, e) })
}

// FetchAgain queues a seed with the reason AddedAgain, whose URL has gone wrong. It does so once for all that were added together.
func (f *Frontier) FetchAgain(e crawl.Entry) {
	e.Details = e.Details.With(crawl.Spared, "seed "+e.Details.Get(crawl.AddedAt)).With(crawl.AddedAt, "")
	f.locked(func() { f.addOwn(toFollow, e) })
}

// addOwn adds an entry that is no page's link.
func (f *Frontier) addOwn(kind linkKind, e crawl.Entry) {
	if f.spilled {
		f.tellSieve(kind, e)
	} else {
		f.admitNow(ownLink(kind, &e))
	}
}

// spare returns the admission of a URL that is both dropped and embedded, by the second of the two.
func (h *hasher) spare(l link) admission {
	e := l.entry()
	if l.kind == dropped { // The seen-set does not say which page embeds it.
		e = e.AtRank(e.RankOf(crawl.HopEmbed))
	}
	e.Details = e.Details.With(crawl.Spared, "1")
	return admission{
		mark: h.fingerprintOf(l).ranked(l.rank()),
		key:  h.fingerprint([]byte(e.Key())).ranked(e.Rank()), item: &Item{Entry: e, host: h.hostOf(l.URL)},
	}
}
