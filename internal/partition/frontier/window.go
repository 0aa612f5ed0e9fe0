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
	hostBytes       = 640
	callerHostBytes = 1024 // what the partition and the gate keep of a host that is in the window, or has URLs taken
	editBytes       = 96   // what an edited record counts towards a flush
	maxDepthBytes   = 512 << 10
	maxUnseenHosts  = 2 * maxWindowHosts // changes not yet reported, beyond which the window stands still
)

// A host is in memory while it is in the window, has URLs taken, or differs
// from the hosts tree.
type host struct {
	record
	id   uint64
	name string // known once a URL has been ready

	taken  int64   // in all lanes
	inHand []*Item // those taken, by number
	lanes  [laneCount]lane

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

// waits reports whether the host should be brought into the window.
func (h *host) waits() bool { return !h.active && h.postponed == nil && h.untaken() > 0 }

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
	newEmbeds  int64   // admitted by the sieve or found by Open, whose hosts may be yet to be reported

	unreadDomains []uint64
	readDomains   []string // to be reported
}

// minHostsInHand are enough to keep a worker's slots busy.
const minHostsInHand = 128

// hasRoom reports whether a spilled frontier may bring another host into its window.
func (f *Frontier) hasRoom() bool { return f.hasRoomBelow(f.budget.windowHosts(f.cfg.Part)) }

// A host leaves the window when its last URL is taken, but the caller keeps it for several turns more, so those count too.
func (f *Frontier) hasRoomBelow(limit int) bool {
	inHand := f.window.inHand - f.window.recall.Held
	full := inHand >= max(limit, minHostsInHand) || inHand >= minHostsInHand && f.takenBytes > f.budget.windowBytes()
	return f.window.hosts < limit && !full
}

// isWindowFull reports whether hosts wait for a place in the window, and it has few to give.
func (f *Frontier) isWindowFull() bool {
	return f.spilled && (f.window.waiting > 0 || f.postponedAreDue()) && !f.hasRoomBelow(f.budget.windowHosts(f.cfg.Part)*7/8)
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
	return f.window.isLoaded() && len(f.window.changed)+len(f.rescue.items) == 0 && f.unsieved() == 0 && f.lists.unread() == nil
}

func (w *window) isLoaded() bool { return len(w.low) == 0 && !w.loading && w.waiting == 0 }

// laneDepth divides a host's depth among the lanes that have URLs to take.
func (h *host) laneDepth(depthBytes int64) int64 {
	var used int64
	for id := range laneCount {
		used += min(h.untakenIn(id), 1)
	}
	return depthBytes / max(used, 1)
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
	h.add(item.lane, item.number, 1)
	h.appendYoung(item)
	f.markEdited(h)
	if h.active {
		if f.supply(h); item.lane != linkLane && h.name != "" {
			f.markChanged(h) // Embeds has changed, even if no more is ready.
		}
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
	} else if entered := h.entered; f.mayResume(h) {
		f.activate(h)
		h.entered = entered
	}
}

// mayResume reports whether a host that has run out of URLs may go on with its stay, now that their links have come. Otherwise each lap would
// fetch one level of its pages, and pay again for its address, its robots.txt and its claim. Only a divided crawl is fast enough for the gate to mind that.
func (f *Frontier) mayResume(h *host) bool {
	limit := f.budget.windowHosts(f.cfg.Part)
	return f.cfg.Part != nil && h.whole && h.served && h.isReal() && f.window.hosts < limit+limit/8 && time.Since(h.entered) < servedStay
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

// supply makes each of an active host's tails ready if nothing lies before it, and
// otherwise asks the loader for more in good time.
func (f *Frontier) supply(h *host) {
	for id := range laneCount {
		if l := &h.lanes[id]; h.stored(id) == 0 {
			f.makeReady(h, l.tail)
			clear(l.tail)
			l.tail = l.tail[:0]
		} else if l.readyBytes <= h.laneDepth(f.depthBytes())/2 {
			if l.low = true; !h.low {
				h.low, f.window.low = true, append(f.window.low, h)
			}
		}
	}
}

func (f *Frontier) makeReady(h *host, items []*Item) {
	if len(items) == 0 {
		return
	}
	if h.name == "" {
		h.name = strings.Clone(weburl.Host(items[0].URL))
	}
	for _, item := range items {
		l := &h.lanes[item.lane]
		l.ready = append(l.ready, item)
		f.chargeReady(l, item.bytes())
	}
	f.markChanged(h)
}

func (f *Frontier) chargeReady(l *lane, bytes int64) {
	l.readyBytes += bytes
	f.window.readyBytes += bytes
}

func (f *Frontier) markChanged(h *host) {
	if !h.changed && h.isReal() {
		h.changed, f.window.changed = true, append(f.window.changed, h)
	}
}

// shorten gives back all but the first keep of a lane's ready URLs.
func (f *Frontier) shorten(h *host, l *lane, keep int) {
	if keep == len(l.ready) {
		return
	}
	var young []*Item
	for _, item := range l.ready[keep:] {
		f.chargeReady(l, -item.bytes())
		if item.number >= f.young.first {
			young = append(young, item)
		}
	}
	l.ready, l.tail = append([]*Item(nil), l.ready[:keep]...), append(young, l.tail...)
	f.markChanged(h)
}

// trim gives back the flushed URLs that h holds beyond its depth.
func (f *Frontier) trim(h *host, depthBytes int64) {
	depthBytes = h.laneDepth(depthBytes)
	for id := range laneCount {
		l, keep := &h.lanes[id], 0
		if l.readyBytes <= depthBytes+depthBytes/4 {
			continue
		}
		for bytes := int64(0); bytes <= depthBytes; keep++ {
			bytes += l.ready[keep].bytes()
		}
		if keep < len(l.ready) && l.ready[keep].number < f.young.first {
			f.shorten(h, l, keep)
		}
	}
}

// deactivate takes h out of the window.
func (f *Frontier) deactivate(h *host) {
	for id := range laneCount {
		f.shorten(h, &h.lanes[id], 0)
		h.lanes[id].ready = nil
	}
	if h.active = false; h.early() > 0 && h.name != "" {
		f.markChanged(h) // The caller may be waiting for them to be loaded.
	}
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

// take removes the first untaken URL of a lane, which must be in memory.
func (f *Frontier) take(h *host, id laneID) Item {
	l := &h.lanes[id]
	from := &l.tail
	if len(l.ready) > 0 {
		from = &l.ready
		f.chargeReady(l, -l.ready[0].bytes())
	}
	item := (*from)[0]
	(*from)[0], *from = nil, (*from)[1:]
	h.pass(item) // The record changes in form only, so this is not an edit.
	f.countTaken(h, item)
	taken := *item
	taken.takenBytes, taken.embed, taken.seed = int32(item.bytes()), item.countsAsEmbed(), item.IsSeed()
	return taken
}

func (f *Frontier) countTaken(h *host, item *Item) {
	if h.taken == 0 {
		f.window.inHand++
	}
	h.taken++
	h.lanes[item.lane].taken++
	h.hold(item)
	if h.isReal() {
		f.taken++
	}
	f.takenBytes += item.bytes()
	h.served = true
}
