package frontier

import (
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// What things cost in memory, with their places in maps and slices.
const (
	itemBytes       = 128 // without its strings
	youngURLBytes   = 56  // a fingerprint in the map and in the list
	hostBytes       = 256
	callerHostBytes = 1024 // what the partition and the gate keep of a host that is in the window, or has URLs taken
	editBytes       = 96   // what an edited record counts towards a flush
	maxDepthBytes   = 512 << 10
	maxUnseenHosts  = 2 * maxWindowHosts // changes not yet reported, beyond which the window stands still
)

// A host is in memory while it is in the window, has URLs taken, or differs
// from the hosts tree.
//
// Its pending URLs are, in order: those taken, those ready, those that lie
// only in the queue tree, and the tail, which is young.
type host struct {
	record
	id   uint64
	name string // known once a URL has been ready

	taken      int64
	afterTaken uint64  // every pending URL from this number on is still to be taken, except those in early
	inHand     []*Item // those taken, by number
	ready      []*Item
	readyBytes int64
	tail       []*Item
	embeds     []uint64 // the numbers of the young embeds among ready and tail, rising
	early      []uint64 // of those that were taken before their turn and are not done, rising

	domainID uint64 // known once it has been charged
	domainState
	place
	edited      uint64 // the epoch of the last change to its record
	uncommitted bool   // in delta.hosts
}

// A place is where a host stands with the window.
type place struct {
	entered time.Time
	active  bool // in the window: its record is whole, and it has URLs to take
	served  bool // since it entered
	low     bool // in window.low
	changed bool // in window.changed
}

func (h *host) untaken() int64 { return h.count - h.taken }
func (h *host) stored() int64  { return h.untaken() - int64(len(h.ready)+len(h.tail)) }

// waits reports whether the host should be brought into the window.
func (h *host) waits() bool { return !h.active && h.postponed == nil && h.untaken() > 0 }

// loadFrom is the number from which ready continues.
func (h *host) loadFrom() uint64 {
	if len(h.ready) == 0 {
		return h.afterTaken
	}
	return h.ready[len(h.ready)-1].number + 1
}

// The window is the hosts whose URLs can be taken.
type window struct {
	hosts      int
	readyBytes int64
	waiting    int64 // untaken URLs of the hosts outside, except those that postponed counts
	postponed  tally
	recall     Recall
	inHand     int     // hosts with URLs taken, which may have left the window
	low        []*host // to be loaded
	loading    bool    // some that were
	changed    []*host // to be reported

	unreadDomains []uint64
	readDomains   []string // to be reported
}

// minHostsInHand are enough to keep a worker's slots busy.
const minHostsInHand = 128

// hasRoom reports whether a spilled frontier may bring another host into its window.
func (f *Frontier) hasRoom() bool { return f.hasRoomBelow(f.budget.windowHosts()) }

// A host leaves the window when its last URL is taken, but the caller keeps it for several turns more, so those count too.
func (f *Frontier) hasRoomBelow(limit int) bool {
	inHand := f.window.inHand - f.window.recall.Held
	full := inHand >= max(limit, minHostsInHand) || inHand >= minHostsInHand && f.takenBytes > f.budget.windowBytes()
	return f.window.hosts < limit && !full
}

// isWindowFull reports whether hosts wait for a place in the window, and it has few to give.
func (f *Frontier) isWindowFull() bool {
	return f.spilled && (f.window.waiting > 0 || f.postponedAreDue()) && !f.hasRoomBelow(f.budget.windowHosts()*7/8)
}

// Queued returns how many of a host's URLs are still to be taken, ready or not. It knows
// only of hosts that are in the window, or have URLs taken.
func (f *Frontier) Queued(host string) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h := f.hosts[f.hasher.hostID([]byte(host))]; h != nil && h.postponed == nil {
		return h.untaken()
	}
	return 0
}

// InWindow is Queued, but zero for a host that has left the window.
func (f *Frontier) InWindow(host string) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if h := f.hosts[f.hasher.hostID([]byte(host))]; h != nil && h.active {
		return h.untaken()
	}
	return 0
}

// Readmit undoes the withdrawal of a host that has URLs taken, for which the caller cannot wait a lap. Changed will name it.
func (f *Frontier) Readmit(host string) {
	f.locked(func() {
		if h := f.hosts[f.hasher.hostID([]byte(host))]; h != nil && h.taken > 0 && h.waits() {
			f.activate(h)
		}
	})
}

// AllReported reports whether Changed has named every host that has URLs and is not postponed, and no more are to come.
func (f *Frontier) AllReported() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	loading := len(f.window.low) > 0 || f.window.loading
	return !loading && f.window.waiting == 0 && len(f.window.changed) == 0 && f.unsieved() == 0 && f.lists.unread() == nil
}

// depthBytes is how much of each host's queue the window has room for.
func (f *Frontier) depthBytes() int64 {
	hosts := int64(max(f.window.hosts, 1))
	useful := max(readAheadBytes, hosts*windowHostBytes)
	return min(min(f.budget.windowBytes(), useful)/hosts, maxDepthBytes)
}

func (f *Frontier) host(id uint64) *host {
	h := f.hosts[id]
	if h == nil {
		h = &host{id: id}
		f.hosts[id] = h
	}
	return h
}

// markEdited notes that the next commit and the next flush need h's record.
func (f *Frontier) markEdited(h *host) {
	if h.edited <= f.flushedEpoch {
		f.editedHosts++
	}
	h.edited = f.epoch
	if !h.uncommitted {
		h.uncommitted, f.delta.hosts = true, append(f.delta.hosts, h)
	}
}

// enqueue puts a young URL at the end of its host's queue.
func (f *Frontier) enqueue(item *Item) {
	h := f.host(item.host)
	h.record = h.then(record{count: 1, next: item.number})
	h.appendYoung(item)
	f.markEdited(h)
	if h.active {
		f.supply(h)
		return
	}
	if h.postponed != nil {
		f.window.waiting++
		f.countLatecomers(h)
		return
	}
	// The sweep brings h in if it has to wait its turn, or if its record must be read.
	first := f.window.waiting == 0 && (h.whole || len(f.trees[hostsTree]) == 0)
	f.window.waiting++
	if first && (!f.spilled || f.hasRoom()) {
		f.activate(h)
	}
}

// activate brings h into the window. Its record must count all its URLs.
func (f *Frontier) activate(h *host) {
	h.whole, h.active, h.served, h.entered = true, true, false, time.Now()
	if h.isReal() {
		f.window.hosts++
	}
	f.window.waiting -= h.untaken()
	f.supply(h)
}

// supply makes an active host's tail ready if nothing lies before it, and
// otherwise asks the loader for more in good time.
func (f *Frontier) supply(h *host) {
	if h.stored() == 0 {
		f.makeReady(h, h.tail)
		clear(h.tail)
		h.tail = h.tail[:0]
	} else if !h.low && h.readyBytes <= f.depthBytes()/2 {
		h.low, f.window.low = true, append(f.window.low, h)
	}
}

func (f *Frontier) makeReady(h *host, items []*Item) {
	if len(items) == 0 {
		return
	}
	if h.name == "" {
		h.name = strings.Clone(weburl.Host(items[0].URL))
	}
	h.ready = append(h.ready, items...)
	for _, item := range items {
		f.chargeReady(h, item.bytes())
	}
	f.markChanged(h)
}

func (f *Frontier) chargeReady(h *host, bytes int64) {
	h.readyBytes += bytes
	f.window.readyBytes += bytes
}

func (f *Frontier) markChanged(h *host) {
	if !h.changed && h.isReal() {
		h.changed, f.window.changed = true, append(f.window.changed, h)
	}
}

// shorten gives back all but the first keep of h's ready URLs.
func (f *Frontier) shorten(h *host, keep int) {
	if keep == len(h.ready) {
		return
	}
	var young []*Item
	for _, item := range h.ready[keep:] {
		f.chargeReady(h, -item.bytes())
		if item.number >= f.young.first {
			young = append(young, item)
		}
	}
	h.ready, h.tail = append([]*Item(nil), h.ready[:keep]...), append(young, h.tail...)
	f.markChanged(h)
}

// trim gives back the flushed URLs that h holds beyond its depth.
func (f *Frontier) trim(h *host, depthBytes int64) {
	if h.readyBytes <= depthBytes+depthBytes/4 {
		return
	}
	keep := 0
	for bytes := int64(0); bytes <= depthBytes; keep++ {
		bytes += h.ready[keep].bytes()
	}
	if keep < len(h.ready) && h.ready[keep].number < f.young.first {
		f.shorten(h, keep)
	}
}

// deactivate takes h out of the window.
func (f *Frontier) deactivate(h *host) {
	f.shorten(h, 0)
	h.active, h.ready = false, nil
	if h.isReal() {
		f.window.hosts--
	}
	f.window.waiting += h.untaken()
	f.forget(h)
}

// forget drops h from memory if nothing is lost by that.
func (f *Frontier) forget(h *host) {
	if !h.active && !h.pinned && h.taken == 0 && h.edited <= f.flushedEpoch {
		delete(f.hosts, h.id)
	}
}

// take removes the first of h's ready URLs.
func (f *Frontier) take(h *host) Item {
	item := h.ready[0]
	h.ready[0], h.ready = nil, h.ready[1:]
	f.chargeReady(h, -item.bytes())
	h.pass(item.number) // The record changes in form only, so this is not an edit.
	f.countTaken(h, item)
	return *item
}

func (f *Frontier) countTaken(h *host, item *Item) {
	if h.taken == 0 {
		f.window.inHand++
	}
	h.taken++
	h.hold(item)
	if h.isReal() {
		f.taken++
	}
	f.takenBytes += item.bytes()
	h.served = true
}
