package frontier

// A young embed is taken early: before the older URLs of its host, so that a page is complete soon after
// it is saved. The target of a redirect counts as one here, so that a chain is soon known, and so does a scout. It keeps its number and its place in every commit, so a crash only queues it again.
//
// If it is done while still young, it never reaches the queue tree, and leaves no trace in its host's
// record. If a flush has begun meanwhile, the record must skip it until the queue has passed it.
// A flush ends the privilege of the embeds that are still waiting, unless it carries them (carry.go) or rescues them (rescue.go).

import (
	"cmp"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

// maxEarly bounds a host's URLs that are taken early or skipped, and so the size of its record.
const maxEarly = 4096

// Embeds returns how many embeds Take would give before any other URL of the host.
func (f *Frontier) Embeds(host string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h := f.hosts[f.hasher.hostID([]byte(host))]; h != nil && h.active {
		return h.earlyEmbeds()
	}
	return 0
}

func (h *host) earlyEmbeds() int {
	return max(0, min(len(h.embeds), maxEarly-len(h.early)-len(h.skipped)))
}

// appendYoung puts a young URL at the end of h's queue.
func (h *host) appendYoung(item *Item) {
	h.tail = append(h.tail, item)
	if h.isReal() && goesEarly(item.Entry) {
		h.embeds = append(h.embeds, item.number)
	}
}

func goesEarly(e crawl.Entry) bool {
	return e.Path != "" && crawl.Hop(e.Path[len(e.Path)-1]) != crawl.HopLink || e.IsScout()
}

// takeNext removes h's oldest young embed, or else its first ready URL.
func (f *Frontier) takeNext(h *host) Item {
	if h.earlyEmbeds() == 0 || len(h.ready) > 0 && h.ready[0].number == h.embeds[0] {
		return f.take(h)
	}
	number := h.embeds[0]
	h.embeds = h.embeds[1:]
	return f.takeEarly(h, number)
}

func (f *Frontier) takeEarly(h *host, number uint64) Item {
	item := removeNumber(&h.ready, number)
	if item != nil {
		f.chargeReady(h, -item.bytes())
	} else {
		item = removeNumber(&h.tail, number)
	}
	i, _ := slices.BinarySearch(h.early, number)
	h.early = slices.Insert(h.early, i, number)
	f.countTaken(h, item)
	return *item
}

func removeNumber(items *[]*Item, number uint64) *Item {
	i, found := slices.BinarySearchFunc(*items, number, func(item *Item, n uint64) int { return cmp.Compare(item.number, n) })
	if !found {
		return nil
	}
	item := (*items)[i]
	*items = slices.Delete(*items, i, i+1)
	return item
}

// pass moves h's record past a URL that is taken in its turn. Those that were taken early
// and are passed with it become ordinary holes.
func (h *host) pass(number uint64) {
	if len(h.embeds) > 0 && h.embeds[0] == number {
		h.embeds = h.embeds[1:]
	}
	passed, _ := slices.BinarySearch(h.early, number)
	for _, n := range append(h.early[:passed:passed], number) {
		if n >= h.next {
			h.next, h.holes = n+1, append(h.holes, n)
		}
	}
	skipped, _ := slices.BinarySearch(h.skipped, h.next)
	h.afterTaken, h.early, h.skipped = number+1, h.early[passed:], h.skipped[skipped:]
}

// release removes a taken URL from h's record. It reports false if the URL is not taken.
func (f *Frontier) release(h *host, number uint64) bool {
	if !remove(&h.early, number) {
		return number < h.afterTaken && remove(&h.holes, number)
	}
	if !remove(&h.holes, number) && number < f.flushBelow {
		i, _ := slices.BinarySearch(h.skipped, number)
		h.skipped = slices.Insert(h.skipped, i, number)
	}
	return true
}

func remove(rising *[]uint64, number uint64) bool {
	i, found := slices.BinarySearch(*rising, number)
	if found {
		*rising = slices.Delete(*rising, i, i+1)
	}
	return found
}

// untakenRecord is h's record without the URLs that were taken early, for the loader.
func (h *host) untakenRecord() record {
	r := h.clone()
	r.holes = slices.DeleteFunc(r.holes, func(n uint64) bool { return slices.Contains(h.early, n) })
	r.skipped = append(r.skipped, h.early...)
	slices.Sort(r.skipped)
	return r
}
