package frontier

// A host that cannot be fetched for now can be postponed. It then keeps no URL in hand and leaves memory: its record
// in the hosts tree says what it waits for, and holds a note of the caller's. The sweep passes it by until it is due.
// All of that is committed, so a new holder does not have to find out again.

import (
	"slices"
	"time"
)

// A Class is a number under which the caller has postponed hosts counted. It is stored.
type Class uint8

// Classes is how many there are.
const Classes = 4

// A Line names something for which hosts take turns, such as an address. Zero is none.
type Line uint64

// LinePlaces is how many hosts a line takes if the caller has not said otherwise.
const LinePlaces = 16

// reviewLines is how soon the sweep looks again at hosts whose line was full.
const reviewLines = 250 * time.Millisecond

// A Postponement says what a host waits for.
type Postponement struct {
	Class Class
	Wait  time.Duration // that must pass
	Line  Line          // that must have a place
}

// A postponement is one in a host's record. It is never changed in place.
type postponement struct {
	Postponement
	sinceMS int64  // Unix time
	terms   uint32 // see Recall
	urls    int64  // those of the host's that are in the tally. Any others were admitted while it was not in memory
}

// A Recall says which postponed hosts are due.
type Recall struct {
	Now   time.Time
	Terms uint32        // stands for the settings under which hosts wait. All that were postponed under others are due
	All   [Classes]bool // whatever they wait for
	// Places says how many more hosts each line takes. The frontier keeps the map, and counts down in it.
	Places map[Line]int
	// Held is how many hosts have no URLs taken but such as wait for other hosts. They need no place in the window.
	Held int
}

// dueAt returns when a host is due, or should be looked at again.
func (r *Recall) dueAt(p *postponement) time.Time {
	since := time.UnixMilli(p.sinceMS)
	if r.Now.IsZero() {
		return never
	}
	if r.All[p.Class] || p.terms != r.Terms {
		return r.Now
	}
	// One that seems to have been postponed in the future waits no longer, whatever the clocks say.
	if end := since.Add(p.Wait); !since.After(r.Now) && end.After(r.Now) {
		return end
	}
	if places, known := r.Places[p.Line]; known && places <= 0 {
		return r.Now.Add(reviewLines)
	}
	return r.Now
}

func (r *Recall) takePlace(line Line) {
	if line == 0 || r.Places == nil {
		return
	}
	if _, known := r.Places[line]; !known {
		r.Places[line] = LinePlaces
	}
	r.Places[line]--
}

// A tally counts what is postponed. Every commit holds it.
type tally struct {
	hosts [Classes]int64
	urls  int64
}

// Recall tells the frontier the time, and which hosts to bring back. None comes back before the first call, and
// it should be repeated several times a second for as long as any is postponed.
func (f *Frontier) Recall(r Recall) {
	f.locked(func() {
		if old := f.window.recall; r.Terms != old.Terms || r.All != old.All || old.Now.IsZero() {
			f.sweep.lookAgain(time.Time{})
		}
		f.window.recall = r
	})
}

// Postpone gives back the items, which must be all that are taken of the host, and keeps the host out of the window. Its note
// comes back with it: see Changed. Postpone changes nothing and reports false if the frontier is small, or has other URLs taken there.
func (f *Frontier) Postpone(host string, items []Item, p Postponement, note []byte) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	h := f.hosts[f.hasher.hostID([]byte(host))]
	if !f.spilled || h == nil || !h.whole || h.count == 0 || h.postponed != nil || h.taken != int64(len(items)) {
		return false
	}
	defer f.afterChange()
	f.markEdited(h) // This keeps it in memory for now.
	if h.active {
		f.deactivate(h)
	}
	f.window.waiting -= h.untaken()
	f.giveBack(h, items)

	recall := &f.window.recall
	h.postponed = &postponement{Postponement: p, sinceMS: recall.Now.UnixMilli(), terms: recall.Terms, urls: h.count}
	h.note = string(note)
	f.noteBytes += int64(len(note))
	f.window.postponed.hosts[p.Class]++
	f.window.postponed.urls += h.count
	f.sweep.lookAgain(recall.dueAt(h.postponed))
	return true
}

// giveBack leaves a host outside the window as Open would, with nothing taken.
func (f *Frontier) giveBack(h *host, items []Item) {
	var young []*Item
	for id := range laneCount {
		young = append(young, h.lanes[id].tail...)
	}
	for _, item := range items {
		f.takenBytes -= int64(item.takenBytes)
		if item.number >= f.young.first {
			young = append(young, f.young.urls[item.number-f.young.first].item)
		}
	}
	slices.SortFunc(young, byNumber)
	h.lanes = [laneCount]lane{}
	for _, item := range young {
		h.appendYoung(item)
	}
	if h.taken > 0 {
		f.window.inHand--
	}
	f.taken -= h.taken
	h.taken, h.inHand = 0, nil
}

// countLatecomers moves the URLs that a postponed host has been given since from those that wait to the tally.
func (f *Frontier) countLatecomers(h *host) {
	p := *h.postponed
	late := h.count - p.urls
	if late == 0 {
		return
	}
	f.window.waiting -= late
	f.window.postponed.urls += late
	p.urls, h.postponed = h.count, &p
	f.markEdited(h)
}

// endPostponement makes a host one that waits for the window.
func (f *Frontier) endPostponement(h *host) {
	p := h.postponed
	f.window.recall.takePlace(p.Line)
	f.window.postponed.hosts[p.Class]--
	f.window.postponed.urls -= p.urls
	f.window.waiting += p.urls
	h.postponed = nil
	f.markEdited(h)
}

// takeNote removes the note of a host that has come back. The caller's next commit must hold what it needs of that.
func (f *Frontier) takeNote(h *host) (note string) {
	if h.note != "" && h.active {
		note, h.note = h.note, ""
		f.markEdited(h)
	}
	return note
}

func appendTally(b []byte, t tally) []byte {
	for _, n := range t.hosts {
		b = appendInt(b, n)
	}
	return appendInt(b, t.urls)
}

func (d *decoder) tally() (t tally) {
	for i := range t.hosts {
		t.hosts[i] = d.count()
	}
	t.urls = d.count()
	return t
}
