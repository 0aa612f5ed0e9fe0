package frontier

// A URL that has been admitted is never fetched again, but its saved page may have to be read again. Such items wait in two queues
// of their own, which are stored, spilled and loaded like those of hosts. They are in no count of URLs, take no
// host's place in the window, and are not reported by Changed.

import (
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A Reason says why a page is to be read again. Several may hold at once. They are stored.
type Reason uint8

// The reasons to read a page again.
const (
	NowAPage   Reason = 1 << iota // it had only been embedded
	NowASeed                      // it had only been linked or embedded
	Shallower                     // than by any way before
	NewRoutes                     // a seed names routes in it
	WiderScope                    // the crawl may now want links that it had left out
	putOff                        // it is not saved yet, and is to be fetched again: see unsaved.go
	AddedAgain                    // a user has added it as a seed, and so wants it fetched if it has failed without a response
	NowAnEmbed                    // it had only been linked. If it redirects, its target is an embed too

	setAside = putOff | NowASeed // it is a seed that is excluded: see excludedseeds.go
)

// isToFetch is true of the items whose URLs have yet to be requested.
func (why Reason) isToFetch() bool { return why == 0 || why == putOff }

// A Fate is what is known of a URL that is done.
type Fate uint8

// The fates.
const (
	Unknown      Fate = iota
	NoRedirect        // it is saved, so an embed of it adds nothing
	LeadsNowhere      // it is saved whole and cannot have links, so no link to it adds anything either
)

// Spares reports whether a URL with this fate need not be read again for that reason.
func (f Fate) Spares(why Reason) bool {
	return f == NoRedirect && why == NowAnEmbed || f == LeadsNowhere && why&^(NowAPage|NowAnEmbed|Shallower) == 0
}

// The ids of the queues. The odds that a host's id is one of them are as low as that it is another host's.
const (
	againQueue     = 1
	shallowerQueue = 2
	putOffQueue    = 3
	setAsideQueue  = 4
)

func (h *host) isReal() bool { return h.id < againQueue || h.id > setAsideQueue }

func againItem(e crawl.Entry, why Reason) *Item {
	item := &Item{Entry: e, Again: why, host: againQueue}
	switch why {
	case Shallower:
		item.host = shallowerQueue
	case putOff:
		item.host = putOffQueue
	case setAside:
		item.host = setAsideQueue
	}
	return item
}

// count adds to the counts that an item is in until it is done.
func (f *Frontier) count(item *Item, n int64) {
	switch item.Again {
	case 0:
		f.pending += n
	case Shallower:
		f.ranks.shallower += n
	case putOff:
		f.ranks.putOff += n
	case setAside:
		f.ranks.seeds.queued += n
	default:
		f.ranks.again += n
	}
	if item.Again&NowAnEmbed != 0 {
		f.ranks.embedded += n
	}
	f.outside.count(item, n)
}

// items counts all that are not done.
func (f *Frontier) items() int64 {
	return f.pending + f.ranks.again + f.ranks.shallower + f.ranks.putOff + f.ranks.seeds.queued
}

// TakeAgain returns up to n items that are to be read again. Their URLs may still be pending. Those that are only
// shallower stay queued unless they are asked for, since they change nothing before some page lies at max_depth.
func (f *Frontier) TakeAgain(n int, shallower bool) (items []Item) {
	f.locked(func() {
		items, _ = f.takeFrom(f.hosts[againQueue], n)
		if shallower {
			more, _ := f.takeFrom(f.hosts[shallowerQueue], n-len(items))
			items = append(items, more...)
		}
		for i := range items {
			toFetch, fate := f.young.itemOf(f.hasher.fingerprint([]byte(items[i].Key())))
			items[i].Awaits, items[i].Fate = toFetch != nil && toFetch.Again == 0, fate
		}
	})
	return items
}

// Requeue moves an item from TakeAgain to the end of its queue.
func (f *Frontier) Requeue(item Item) {
	f.locked(func() {
		f.queueAgain(item.Entry, item.Again)
		f.done(item)
	})
}

func (f *Frontier) queueAgain(e crawl.Entry, why Reason) {
	if f.spilled {
		f.tellSieve(requeued+linkKind(why), e)
	} else {
		f.number(key{}, againItem(e, why))
	}
}

// ReadAgain queues saved pages with the reason WiderScope, each under the best ranks that it has had. It passes over those of other parts.
func (f *Frontier) ReadAgain(pages ...crawl.Entry) {
	f.locked(func() {
		for _, page := range pages {
			if !f.hasher.isOwn(f.cfg.Part, page.URL) {
				continue
			}
			if f.spilled {
				f.tellSieve(toReadAgain, page)
				continue
			}
			var has []crawl.Rank
			f.young.seen.eachRank(f.hasher.fingerprint([]byte(page.Key())), func(r crawl.Rank) { has = append(has, r) })
			for _, a := range readings(page, has, f.ranks.mindDepth) {
				f.admit(a)
			}
		}
	})
}

// AddAgain is Add for a page that has been read before, whose links that are out of scope have been counted.
func (f *Frontier) AddAgain(from crawl.Entry, links crawl.Links) {
	f.locked(func() { f.add(foundAgain, from, links) })
}

// Pass queues entries that a retry only reads, unless they have been queued by as good a way.
func (f *Frontier) Pass(entries []crawl.Entry) {
	f.locked(func() {
		for _, e := range entries {
			f.addOwn(toFollow, e)
		}
	})
}

// NoteFetched gives a page's rank to a URL that is fetched for it without being queued, as a robots.txt is. A better rank has that read again too.
func (f *Frontier) NoteFetched(page crawl.Entry, url string) {
	if page.IsLinkedFile() { // The crawl wants no more of its site than of an embed's.
		page = page.AtRank(page.RankOf(crawl.HopEmbed))
	}
	var link crawl.LinksBuilder
	link.Add([]byte(url), crawl.HopEmbed)
	f.locked(func() { f.add(fetchedApart, page, link.Links()) })
}

// readings returns one for each of a page's ranks that no other covers. There are two at most.
func readings(page crawl.Entry, has []crawl.Rank, mindDepth bool) (all []admission) {
	slices.Sort(has)
	if i := slices.IndexFunc(has, crawl.Rank.IsPage); i > 0 && !has[i].IsMark() {
		all = append(all, admission{item: againItem(page.AtRank(has[i]), WiderScope)})
	}
	if len(has) > 0 && (all == nil || mindDepth) {
		all = append(all, admission{item: againItem(page.AtRank(has[0]), WiderScope)})
	}
	return all
}

// waitingQueues returns those that have items, but whose records have yet to be read.
func (f *Frontier) waitingQueues() (ids []uint64) {
	waits := func(h *host) bool { return h == nil || !h.whole || h.waits() }
	if f.ranks.again > 0 && waits(f.hosts[againQueue]) {
		ids = append(ids, againQueue)
	}
	if f.ranks.shallower > 0 && waits(f.hosts[shallowerQueue]) {
		ids = append(ids, shallowerQueue)
	}
	if f.ranks.putOff > 0 && waits(f.hosts[putOffQueue]) {
		ids = append(ids, putOffQueue)
	}
	if s := f.ranks.seeds; s.toReview > 0 && s.queued > 0 && waits(f.hosts[setAsideQueue]) {
		ids = append(ids, setAsideQueue)
	}
	return ids
}

// openQueues is a step of the sweep out of turn, since its lap can take hours.
func (f *Frontier) openQueues(j *job, ids []uint64) error {
	records, err := readRecords(j, ids)
	f.locked(func() {
		for _, r := range records {
			f.bringIn(r)
		}
	})
	return err
}
