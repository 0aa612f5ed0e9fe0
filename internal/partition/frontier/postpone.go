package frontier

// A host that must wait for long, but is in no trouble, can be postponed. Unlike one that is set aside it keeps no URL
// in hand, and may leave memory: only its id and its count stay, and the sweep passes it by until it is recalled.

import "slices"

const postponedBytes = 64 // for each host, with what the caller keeps

// A Ticket recalls a host that was postponed.
type Ticket uint64

// Postpone gives back the items, which must be all that are taken of one host, and keeps that host out of the
// window. It changes nothing and reports false if the frontier is small, or has no room. Like taking, this is volatile.
func (f *Frontier) Postpone(items []Item) (_ Ticket, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	h := f.hosts[items[0].host]
	if !f.spilled || h.aside || h.taken != int64(len(items)) || len(h.early) > 0 || int64(len(f.window.postponed))*postponedBytes > int64(f.budget)/4 {
		return 0, false
	}
	if h.active {
		f.deactivate(h)
	}
	f.window.waiting -= h.untaken()
	var numbers []uint64
	for _, item := range items {
		f.takenBytes -= int64(item.takenBytes)
		if item.number >= f.young.first {
			numbers = append(numbers, item.number)
		}
	}
	slices.Sort(numbers)
	later := h.tail
	h.tail, h.embeds = nil, nil
	for _, n := range numbers {
		h.appendYoung(f.young.urls[n-f.young.first].item)
	}
	for _, item := range later {
		h.appendYoung(item)
	}
	f.taken -= h.taken
	f.window.inHand--
	h.taken, h.inHand, h.afterTaken, h.postponed = 0, nil, 0, true
	if f.window.postponed == nil {
		f.window.postponed = map[uint64]int64{}
	}
	f.window.postponed[h.id] = h.count
	f.forget(h)
	f.afterChange()
	return Ticket(h.id), true
}

// Recall lets a postponed host into the window again, when the sweep next comes to it.
func (f *Frontier) Recall(ticket Ticket) {
	f.locked(func() {
		id := uint64(ticket)
		f.window.waiting += f.window.postponed[id]
		delete(f.window.postponed, id)
		if h := f.hosts[id]; h != nil {
			h.postponed = false
		}
		f.sweep.emptyLaps = 0
	})
}
