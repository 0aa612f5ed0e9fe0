package frontier

// A commit of a spilled frontier may repeat the front of the queue: the first pending URLs of the hosts in
// the window. The next holder then has work for many seconds before it has read any object, however slow the store is.
//
// Those hosts count as edited, so their records are in the log too until the next checkpoint, which has a front of its
// own. A front therefore stays true as URLs are done: what the records say is still pending of it, comes first.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
)

// frontBytes, as Item.bytes counts, are about 2,000 URLs, and take about 40 KB of a commit.
const frontBytes = 512 << 10

// A front is how the latest one stands.
type front struct {
	urls, done int    // flushed URLs that it had, and that have been done since
	logged     []byte // while the frontier is being opened
}

// A hostFront is the first of a host's pending URLs that lie in the queue tree, by number, and without a gap in any lane.
type hostFront struct {
	id    uint64
	items []*Item
}

// hold keeps a taken item for the front, as it is pending until it is done.
func (h *host) hold(item *Item) {
	i, _ := slices.BinarySearchFunc(h.inHand, item, byNumber)
	h.inHand = slices.Insert(h.inHand, i, item)
}

func byNumber(a, b *Item) int { return cmp.Compare(a.number, b.number) }

// takeFront returns what the commit should repeat, if it is a checkpoint or the last front is half done.
func (f *Frontier) takeFront(checkpoint bool) (hosts []hostFront) {
	if !f.spilled || !checkpoint && 2*f.front.done <= f.front.urls {
		return nil
	}
	f.front = front{}
	room := min(frontBytes, f.budget.windowBytes())
	depthBytes := room / int64(max(f.window.hosts, 1))
	for _, h := range f.hosts {
		if room <= 0 {
			break
		}
		if h.active && h.isReal() {
			items, bytes := h.first(f.young.first, depthBytes)
			hosts, room = append(hosts, hostFront{h.id, items}), room-max(bytes, itemBytes)
			f.front.urls += len(items)
			f.markEdited(h)
		}
	}
	return hosts
}

// first returns about so many bytes of h's first pending URLs below a number, as far as they are taken or ready.
// Each lane has its first, and the links get what the others leave.
func (h *host) first(below uint64, wantBytes int64) (items []*Item, bytes int64) {
	for _, id := range [...]laneID{targetLane, embedLane, linkLane} {
		before := len(items)
		for _, part := range [...][]*Item{h.inHand, h.lanes[id].ready} {
			for _, item := range part {
				if item.number >= below || bytes > wantBytes && len(items) > before {
					break
				}
				if item.lane == id {
					items, bytes = append(items, item), bytes+item.bytes()
				}
			}
		}
	}
	slices.SortFunc(items, byNumber)
	return items, bytes
}

// appendFront writes no bytes at all if the commit leaves the last front standing.
func appendFront(b []byte, hosts []hostFront) []byte {
	var body []byte
	previous := &crawl.Entry{}
	for _, h := range hosts {
		body = appendInt(binary.LittleEndian.AppendUint64(body, h.id), len(h.items))
		var number uint64
		for _, item := range h.items {
			body = appendEntry(appendInt(body, item.number-number), &item.Entry, previous, item.lane)
			number, previous = item.number, &item.Entry
		}
	}
	return appendBytes(b, body)
}

func (f *Frontier) replayFront(d *decoder) {
	if logged := d.bytes(); len(logged) > 0 {
		f.front.logged = logged
	}
}

// readFront returns what is still pending of the log's last front, and whether that agrees with the hosts' records.
func (f *Frontier) readFront() (hosts []hostFront, ok bool) {
	d, previous := decoder{rest: f.front.logged}, &crawl.Entry{}
	f.front.logged = nil
	for len(d.rest) > 0 {
		id := binary.LittleEndian.Uint64(d.fixed(8))
		h := f.hosts[id]
		if h == nil || !h.whole || !h.isReal() {
			return nil, false
		}
		var items []*Item
		var inLane [laneCount]int64
		var number uint64
		for n := d.length(); n > 0 && !d.bad; n-- {
			step := uint64(d.count())
			number += step
			entry, tag := d.entry(previous)
			item := &Item{Entry: entry, lane: laneID(tag), host: id, number: number}
			d.require(item.lane < laneCount && number < f.young.first && (step > 0 || len(items) == 0))
			if previous = &item.Entry; !d.bad && h.pending(queueKey(id, item.lane, number)) {
				items = append(items, item)
				inLane[item.lane]++
				d.require(inLane[item.lane] <= h.stored(item.lane))
			}
		}
		hosts = append(hosts, hostFront{id, items})
	}
	return hosts, !d.bad
}

// openFront brings the front's hosts into the window, as far as that has room.
func (f *Frontier) openFront(hosts []hostFront) {
	for _, next := range hosts {
		if h := f.hosts[next.id]; h.waits() && f.hasRoom() {
			f.activate(h)
			f.makeReady(h, next.items)
			f.supply(h)
		}
	}
}
