package frontier

// A flush would put the early URLs that are still waiting behind their hosts' whole queues. If the window is full, most of those hosts
// are outside the window too, and the sweep may take hours to come to them. So a flush first takes such URLs for the caller, if that has room.

import (
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxEarlyIfWindowFull takes the place of maxEarly then, since thousands of records may have so many.
const maxEarlyIfWindowFull = 512

// A rescue is the early URLs that flushes have taken for the caller.
type rescue struct {
	room  int
	items []Item
}

// Rescued returns the URLs that flushes have taken, as Take would. Until the next call, they take at most room more.
func (f *Frontier) Rescued(room int) []Item {
	f.mu.Lock()
	defer f.mu.Unlock()
	items := f.rescue.items
	f.rescue = rescue{room: room}
	return items
}

// prepareRescue reads the records that rescueEarly needs. Only a flush calls it, so no other can land meanwhile.
func (f *Frontier) prepareRescue(j *job) error {
	var ids []uint64
	f.locked(func() {
		if !f.isWindowFull() || f.rescue.room == 0 {
			return
		}
		for id, h := range f.hosts {
			if len(h.embeds) > 0 && !h.whole && len(ids) < f.rescue.room {
				ids = append(ids, id)
			}
		}
		j.reading = f.trees
	})
	slices.Sort(ids)
	if len(ids) == 0 {
		return nil
	}
	records, err := readRecords(j, ids)
	f.locked(func() {
		for _, r := range records {
			f.complete(r)
		}
	})
	return err
}

func (f *Frontier) rescueEarly() {
	if f.rescue.room == 0 {
		return
	}
	windowFull := f.isWindowFull()
	for _, h := range f.hosts {
		room := f.rescue.room - len(f.rescue.items)
		switch {
		case len(h.embeds) == 0 || !h.whole:
		case windowFull:
			f.rescueInCrowd(h, room)
		case h.active && h.name != "" && room > 0 && h.orderMatters():
			f.rescueFromWindow(h, min(h.earlyEmbeds(), room))
		}
	}
}

func (f *Frontier) rescueFromWindow(h *host, n int) {
	f.markChanged(h)
	items, _ := f.takeFrom(h, n)
	f.rescue.items = append(f.rescue.items, items...)
}

// rescueInCrowd lets a host into the window out of turn if other hosts' pages need more of it than the caller can hold.
func (f *Frontier) rescueInCrowd(h *host, room int) {
	last := f.young.urls[h.embeds[len(h.embeds)-1]-f.young.first].item
	if h.name == "" {
		h.name = strings.Clone(weburl.Host(last.URL))
	}
	hasPlace := f.window.hosts < f.budget.windowHosts()*17/16+1
	if h.postponed != nil {
		if hasPlace {
			f.bringIn(hostRecord{id: h.id})
		}
		return
	}
	n := min(h.earlyEmbeds(), room, maxEarlyIfWindowFull-len(h.early)-len(h.skipped))
	if f.takenBytes > f.budget.windowBytes()/2 {
		n = 0
	}
	switch {
	case !h.active && n < len(h.embeds) && h.servesOthers(last) && hasPlace:
		f.activate(h)
	case n <= 0:
	case h.active:
		f.rescueFromWindow(h, n)
	default:
		for range n {
			item := f.takeNext(h)
			item.takenBytes = int32(item.bytes())
			f.rescue.items = append(f.rescue.items, item)
		}
		f.window.waiting -= int64(n)
	}
}

// servesOthers reports whether one of the host's URLs is an embed of another host's.
func (h *host) servesOthers(item *Item) bool {
	return item.IsEmbed() && weburl.Host(item.Via) != h.name
}
