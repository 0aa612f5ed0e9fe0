package frontier

// If the window is full, most hosts at which new embeds and targets wait are outside it, and the sweep may take
// hours to come to them. So the sieve takes such URLs for the caller while they are young, if that has room.

import (
	"cmp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxRescued bounds the holes in a lane's record, since thousands of records may have so many.
const maxRescued = 512

// A rescue is the early URLs that the sieve has taken for the caller.
type rescue struct {
	room  int
	items []Item
	due   bool // embeds have been admitted since the last
}

// Rescued returns the URLs that the sieve has taken, as Take would. Until the next call, it takes at most room more.
func (f *Frontier) Rescued(room int) []Item {
	f.mu.Lock()
	defer f.mu.Unlock()
	items := f.rescue.items
	f.rescue.room, f.rescue.items = room, nil
	return items
}

// rescueStep is a step of the sieve.
func (f *Frontier) rescueStep(j *job) error {
	err := f.prepareRescue(j)
	if err == nil {
		f.locked(f.rescueEarly)
	}
	return err
}

// lastYoung returns the latest untaken URL of a lane, if that is young.
func (f *Frontier) lastYoung(h *host, id laneID) *Item {
	for _, items := range [...][]*Item{h.lanes[id].tail, h.lanes[id].ready} {
		if n := len(items); n > 0 && items[n-1].number >= f.young.first {
			return items[n-1]
		}
	}
	return nil
}

// prepareRescue reads the records that rescueEarly needs. Only the sieve calls it, so no flush can land meanwhile.
func (f *Frontier) prepareRescue(j *job) error {
	var ids []uint64
	f.locked(func() {
		if !f.isWindowFull() || f.rescue.room == 0 {
			return
		}
		for id, h := range f.hosts {
			if h.early() > 0 && !h.whole && len(ids) < f.rescue.room {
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
	if f.rescue.due = false; f.rescue.room == 0 || !f.isWindowFull() {
		return
	}
	for _, h := range f.hosts {
		if last := cmp.Or(f.lastYoung(h, embedLane), f.lastYoung(h, targetLane)); last != nil && h.whole {
			f.rescueAt(h, last)
		}
	}
}

// rescueAt lets a host into the window out of turn if other hosts' pages need more of it than the caller can hold.
func (f *Frontier) rescueAt(h *host, last *Item) {
	if h.name == "" {
		h.name = strings.Clone(weburl.Host(last.URL))
	}
	hasPlace := f.window.hosts < f.budget.windowHosts(f.cfg.Part)*17/16+1
	if h.postponed != nil {
		if hasPlace {
			f.bringIn(hostRecord{id: h.id})
		}
		return
	}
	room := min(f.rescue.room-len(f.rescue.items), maxRescued-int(h.taken-h.lanes[linkLane].taken))
	if room < 0 || f.takenBytes > f.budget.windowBytes()/2 {
		room = 0
	}
	switch {
	case h.active:
		if room > 0 {
			f.markChanged(h)
			items, _ := f.takeFrom(h, min(h.early(), room))
			f.rescue.items = append(f.rescue.items, items...)
		}
	case (room < h.early() || h.stored(embedLane) > 0) && h.servesOthers(last) && hasPlace:
		f.activate(h)
	default:
		for _, id := range [...]laneID{targetLane, embedLane} {
			for ; room > 0 && h.stored(id) == 0 && h.untakenIn(id) > 0; room-- {
				f.rescue.items = append(f.rescue.items, f.take(h, id))
				f.window.waiting--
			}
		}
	}
}

// servesOthers reports whether one of the host's URLs is an embed of another host's.
func (h *host) servesOthers(item *Item) bool {
	return item != nil && item.IsEmbed() && weburl.Host(item.Via) != h.name
}
