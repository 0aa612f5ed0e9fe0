package frontier

// A host's queue has three lanes, each of which is stored, loaded and taken in the order of its numbers. No link is given out
// while another lane has a URL, wherever that lies. So a page is complete soon after it is saved, and a chain of redirects is soon known.

import (
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A laneID is stored.
type laneID uint8

const (
	linkLane   laneID = iota // also has seeds, what is to be read again, and all that was flushed before format 11
	embedLane                // without the targets of their redirects
	targetLane               // of redirects; also has scouts, links that expire, and those whose tickets have been redeemed
	laneCount
)

// laneShift puts the lane above the number in a key of the queue tree.
const laneShift = 62

func queueKey(host uint64, lane laneID, number uint64) key {
	return key{host, uint64(lane)<<laneShift | number}
}

func (k key) lane() laneID   { return laneID(k.lo >> laneShift) }
func (k key) number() uint64 { return k.lo & (1<<laneShift - 1) }

func laneOf(item *Item) laneID {
	switch {
	case item.Again != 0:
	case strings.HasSuffix(item.Path, string(crawl.HopEmbed)):
		return embedLane
	case strings.HasSuffix(item.Path, string(crawl.HopRedirect)), item.IsScout(), item.Expires(), item.Details.Has(crawl.Due):
		return targetLane
	}
	return linkLane
}

// countsAsEmbed reports whether the item is among PendingEmbeds until it is done.
func (i *Item) countsAsEmbed() bool { return i.lane != linkLane && i.IsEmbed() }

// A lane is what memory holds of one. Its pending URLs are, in order: those taken, those
// ready, those that lie only in the queue tree, and the tail, which is young.
type lane struct {
	taken      int64
	afterTaken uint64 // every pending URL from this number on is still to be taken
	ready      []*Item
	readyBytes int64
	tail       []*Item
	low        bool // it is to be loaded
}

// loadFrom is the number from which ready continues.
func (l *lane) loadFrom() uint64 {
	if len(l.ready) == 0 {
		return l.afterTaken
	}
	return l.ready[len(l.ready)-1].number + 1
}

func (h *host) untakenIn(id laneID) int64 { return h.pendingIn[id].count - h.lanes[id].taken }

func (h *host) stored(id laneID) int64 {
	return h.untakenIn(id) - int64(len(h.lanes[id].ready)+len(h.lanes[id].tail))
}

// early is how many URLs are to be taken before any link.
func (h *host) early() int { return int(h.untaken() - h.untakenIn(linkLane)) }

// takeable is how many URLs can be taken without loading any.
func (h *host) takeable() int {
	n := len(h.lanes[embedLane].ready) + len(h.lanes[targetLane].ready)
	if n == h.early() {
		n += len(h.lanes[linkLane].ready)
	}
	return n
}

// nextLane is for a host with a takeable URL. Embeds and targets go by age, but no target
// waits for embeds that have been flushed: there may be millions, and its redirect is held meanwhile.
func (f *Frontier) nextLane(h *host) laneID {
	embeds, targets := h.lanes[embedLane].ready, h.lanes[targetLane].ready
	switch {
	case len(embeds) > 0 && (len(targets) == 0 || f.young.first <= embeds[0].number && embeds[0].number < targets[0].number):
		return embedLane
	case len(targets) > 0:
		return targetLane
	}
	return linkLane
}

func (h *host) oldestReady() (oldest *Item) {
	for id := range laneCount {
		if ready := h.lanes[id].ready; len(ready) > 0 && (oldest == nil || ready[0].number < oldest.number) {
			oldest = ready[0]
		}
	}
	return oldest
}

// Embeds returns how many URLs of a host in the window go before its links, ready or not.
func (f *Frontier) Embeds(host string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h := f.hosts[f.hasher.hostID([]byte(host))]; h != nil && h.active {
		return h.early()
	}
	return 0
}

// PendingEmbeds returns how many are admitted and not Done, with those that may wait as links (see embedded.go).
func (f *Frontier) PendingEmbeds() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.embeds + f.ranks.embedded
}

// SomeEmbed returns the URL of one of those, if any is in memory.
func (f *Frontier) SomeEmbed() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h := f.hosts[againQueue]; h != nil && f.embeds == 0 {
		for _, item := range slices.Concat(h.inHand, h.lanes[linkLane].ready) {
			if item.Again&NowAnEmbed != 0 {
				return item.URL
			}
		}
	}
	for _, h := range f.hosts {
		embeds, targets := &h.lanes[embedLane], &h.lanes[targetLane]
		for _, items := range [...][]*Item{h.inHand, embeds.ready, embeds.tail, targets.ready, targets.tail} {
			if i := slices.IndexFunc(items, (*Item).countsAsEmbed); i >= 0 {
				return items[i].URL
			}
		}
	}
	return ""
}

// UnreportedEmbeds returns how many embeds are on their way to Changed or Rescued. Some may turn out not to be new.
func (f *Frontier) UnreportedEmbeds() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return int64(f.backlog.embeds+len(f.rescue.items)) + f.window.newEmbeds
}

// appendYoung puts a young URL at the end of its lane.
func (h *host) appendYoung(item *Item) {
	l := &h.lanes[item.lane]
	l.tail = append(l.tail, item)
}

// pass moves h's record past a URL that is taken.
func (h *host) pass(item *Item) {
	if p := &h.pendingIn[item.lane]; item.number >= p.next {
		p.next, p.holes = item.number+1, append(p.holes, item.number)
	}
	skipped, _ := slices.BinarySearch(h.skipped, h.pendingIn[linkLane].next)
	h.lanes[item.lane].afterTaken, h.skipped = item.number+1, h.skipped[skipped:]
}

// release removes a taken URL from h. It reports false if the URL is not taken.
func (h *host) release(item *Item) bool {
	l, p := &h.lanes[item.lane], &h.pendingIn[item.lane]
	if item.number >= l.afterTaken || !remove(&p.holes, item.number) {
		return false
	}
	h.count, p.count, h.taken, l.taken = h.count-1, p.count-1, h.taken-1, l.taken-1
	if i, found := slices.BinarySearchFunc(h.inHand, item, byNumber); found {
		h.inHand = slices.Delete(h.inHand, i, i+1)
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

// upgradeLanes is for a record from before format 11, which has all its young URLs in the lane of the links.
func (h *host) upgradeLanes() {
	links := &h.pendingIn[linkLane]
	for id := embedLane; id < laneCount; id++ {
		if tail := h.lanes[id].tail; len(tail) > 0 && h.pendingIn[id].count == 0 {
			h.pendingIn[id] = numbers{count: int64(len(tail)), next: tail[0].number}
			links.count -= int64(len(tail))
			for _, item := range tail {
				remove(&links.holes, item.number)
			}
		}
	}
}
