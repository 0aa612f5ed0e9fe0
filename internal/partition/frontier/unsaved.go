package frontier

// The seen-set admits a URL once. This file has the ways back for one that has left the queue unsaved. It
// returns under another key (crawl.PutOff, crawl.Spared), so that it is stored like any new URL.

import (
	"cmp"
	"strconv"
	"strings"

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
	if h := f.hosts[putOffQueue]; h != nil && h.oldestReady() != nil {
		return h.oldestReady().URL
	}
	return ""
}

// BringBack moves up to n of the items that were put off to the ends of their hosts' queues, and returns how many.
func (f *Frontier) BringBack(n int) (moved int) {
	f.locked(func() {
		items, _ := f.takeFrom(f.hosts[putOffQueue], n)
		for _, item := range items {
			f.addOwn(toFollow, nextKey(item.Entry, false))
			f.done(item)
		}
		moved = len(items)
	})
	return moved
}

// Dropped notes a link that a rule has failed which exempts embeds. Its URL is queued again,
// once, if any page has embedded it or ever does, or if a user adds it as a seed.
func (f *Frontier) Dropped(e crawl.Entry) { f.locked(func() { f.mark(dropped, e) }) }

// Stop is PutOff for a link whose URL is to be fetched meanwhile if any page embeds it. The link then has it read again as a page.
func (f *Frontier) Stop(item Item) {
	f.locked(func() {
		f.queueAgain(item.Entry, putOff)
		f.mark(stopped, item.Entry)
		f.done(item)
	})
}

// mark sends an embed on from each of the keys that a link has had.
func (f *Frontier) mark(kind linkKind, e crawl.Entry) {
	for n := range keyNumber(e) + 1 {
		f.addOwn(kind, underKey(e, n, false))
	}
}

const fetchedAgain = "seed "

// FetchAgain queues a seed with the reason AddedAgain, whose URL has failed without a response.
// It does so once for each name of a failure, however often the URL is added.
func (f *Frontier) FetchAgain(e crawl.Entry, failure string) {
	e.Details = e.Details.With(crawl.Spared, fetchedAgain+failure).With(crawl.AddedAt, "")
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

// nextKey returns an entry that has left the queue as it comes back. A link that returns and an embed of its URL meet under that key.
func nextKey(e crawl.Entry, countsAnew bool) crawl.Entry {
	return underKey(e, keyNumber(e)+1, countsAnew)
}

// keyNumber returns how often an entry has come back.
func keyNumber(e crawl.Entry) int {
	n, _ := strconv.Atoi(cmp.Or(e.Details.Get(crawl.PutOff), e.Details.Get(crawl.Spared))) // Zero stands for none.
	return n
}

func underKey(e crawl.Entry, n int, countsAnew bool) crawl.Entry {
	if e.Details = e.Details.With(crawl.PutOff, "").WithoutFlag(crawl.Due); !strings.HasPrefix(e.Details.Get(crawl.Spared), fetchedAgain) {
		e.Details = e.Details.With(crawl.Spared, "")
	}
	switch {
	case n == 0:
	case countsAnew && e.Details.Get(crawl.Spared) == "":
		e.Details = e.Details.With(crawl.Spared, strconv.Itoa(n))
	default:
		e.Details = e.Details.With(crawl.PutOff, strconv.Itoa(n))
	}
	return e
}
