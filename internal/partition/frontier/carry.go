package frontier

// A flush would put the early URLs that are still waiting behind all their hosts' links. So it leaves them out, and they
// stay young under new numbers. A commit therefore has them as it has any young URL.
// Those that have been taken early are carried too, or their marks would soon use up maxEarly.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// Each try of a failing flush would cost memory for the numbers, and hosts in a crowd do not stay in the window.
func (f *Frontier) mayCarry() bool { return f.flushBelow <= f.young.first && !f.isWindowFull() }

// withdrawEarly takes such URLs out of the frontier, up to half of what may be young. carry must follow under the same lock.
func (f *Frontier) withdrawEarly() (items []*Item) {
	if !f.mayCarry() {
		return nil
	}
	var hosts []*host
	for _, h := range f.hosts {
		if len(h.embeds) > 0 && h.postponed == nil && h.orderMatters() {
			hosts = append(hosts, h)
		}
	}
	slices.SortFunc(hosts, func(a, b *host) int { return cmp.Or(len(a.embeds)-len(b.embeds), cmp.Compare(a.id, b.id)) })
	room := f.budget.youngBytes() / 2
	for _, h := range hosts {
		n := 0
		for room -= editBytes; n < len(h.embeds); n++ {
			if room -= youngURLBytes + f.young.urls[h.embeds[n]-f.young.first].item.bytes(); room < 0 {
				return append(items, f.withdraw(h, n)...)
			}
		}
		items = append(items, f.withdraw(h, n)...)
	}
	return items
}

// orderMatters is false of a host at which only embeds are known to wait.
func (h *host) orderMatters() bool {
	isOther := func(item *Item) bool { return !strings.HasSuffix(item.Path, string(crawl.HopEmbed)) }
	return !h.whole || len(h.ready) == 0 && h.stored() > 0 || slices.ContainsFunc(h.ready, isOther) || slices.ContainsFunc(h.tail, isOther)
}

// withdraw removes the first n of h's young embeds, as if they were done.
func (f *Frontier) withdraw(h *host, n int) (items []*Item) {
	numbers := h.embeds[:n]
	goes := func(item *Item) bool {
		_, found := slices.BinarySearch(numbers, item.number)
		return found
	}
	for _, item := range h.ready {
		if goes(item) {
			f.chargeReady(h, -item.bytes())
		}
	}
	h.ready, h.tail, h.embeds = slices.DeleteFunc(h.ready, goes), slices.DeleteFunc(h.tail, goes), h.embeds[n:]
	for _, number := range numbers {
		items = append(items, new(*f.young.urls[number-f.young.first].item)) // A commit may be reading the old one.
		remove(&h.holes, number)                                             // An earlier holder may have taken it.
		f.finishYoung(number)
		f.markEdited(h)
	}
	h.count, f.pending = h.count-int64(n), f.pending-int64(n)
	if !h.active {
		f.window.waiting -= int64(n)
	}
	return items
}

// withdrawTaken is withdrawEarly for URLs that have been taken early, up to another quarter. carryTaken must follow.
func (f *Frontier) withdrawTaken() (items []*Item) {
	if !f.mayCarry() {
		return nil
	}
	room := f.budget.youngBytes() / 4
	for _, h := range f.hosts {
		for _, number := range slices.Clone(h.early) {
			if !h.active || number < f.young.first {
				continue
			}
			item := *f.young.urls[number-f.young.first].item
			if room -= editBytes + youngURLBytes + item.bytes(); room < 0 {
				return items
			}
			items = append(items, new(item))
			item.takenBytes = int32(item.bytes())
			f.done(item)
		}
	}
	return items
}

// carryTaken queues withdrawn URLs and takes them again. The caller goes on using their old numbers.
func (f *Frontier) carryTaken(items []*Item) {
	callers := make(map[uint64]uint64, len(f.renumbered))
	for given, now := range f.renumbered {
		callers[now] = given
	}
	for _, item := range items {
		given, again := callers[item.number]
		if !again {
			given = item.number
		}
		f.carry(item)
		h := f.hosts[item.host]
		h.embeds = h.embeds[:len(h.embeds)-1]
		f.takeEarly(h, item.number)
		if f.renumbered == nil {
			f.renumbered = map[uint64]uint64{}
		}
		f.renumbered[given] = item.number
	}
}

// handIn returns the present number of an item that the caller gives up.
func (f *Frontier) handIn(item Item) uint64 {
	if now, ok := f.renumbered[item.number]; ok {
		delete(f.renumbered, item.number)
		return now
	}
	return item.number
}

// carry queues withdrawn URLs again.
func (f *Frontier) carry(items ...*Item) {
	for _, item := range items {
		if item.Details.Get(crawl.PutOff) == "" { // Otherwise number sees to it.
			f.ranks.uncounted++
		}
		f.number(key{}, item)
	}
}

// dropFlushed leaves only the carried URLs young.
func (f *Frontier) dropFlushed() {
	carried := f.young.urls[f.flushBelow-f.young.first:]
	f.young = young{first: f.flushBelow}
	for _, u := range carried {
		f.young.add(u)
	}
	for _, h := range f.hosts {
		embed, _ := slices.BinarySearch(h.embeds, f.flushBelow)
		tail, _ := slices.BinarySearchFunc(h.tail, &Item{number: f.flushBelow}, byNumber)
		h.embeds, h.tail = append([]uint64(nil), h.embeds[embed:]...), append([]*Item(nil), h.tail[tail:]...)
		if !h.whole && len(h.tail) > 0 { // Its record adds to the one that has just been flushed.
			h.count, h.next = int64(len(h.tail)), h.tail[0].number
		}
	}
}
