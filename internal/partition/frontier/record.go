package frontier

import (
	"math"
	"slices"
	"time"
)

// A record says which of a host's URLs are pending. Its size follows the URLs that are out
// at one time, however long one of them stays out.
//
// A URL can be admitted without reading its host's record. That makes a record
// that is not whole: it only adds its count to the one before. So can usage be charged: see domains.go.
type record struct {
	whole     bool
	count     int64 // in all lanes
	pendingIn [laneCount]numbers
	skipped   []uint64 // rising; done before their turn, which only formats before 11 allowed
	used      Usage

	postponed *postponement // nil unless it is whole
	note      string        // likewise; it stays until the caller has been told that the host is back
}

// numbers are the pending URLs of a lane: the holes, and all from next on that are not skipped.
type numbers struct {
	count int64
	next  uint64
	holes []uint64 // rising, and below next
}

// Usage is how much a crawl has saved of one host.
type Usage struct{ Pages, Bytes int64 }

func (u Usage) plus(o Usage) Usage { return Usage{u.Pages + o.Pages, u.Bytes + o.Bytes} }

// An encoded record begins with one of these, or with zero if it is not whole.
const (
	wholeRecord     = 1
	recordWithUsage = 2
	recordWithSkips = 3 // and usage
	addedUsage      = 4 // it is not whole

	// These come before one of the others.
	withPostponement = 5
	withNote         = 6
	withLanes        = 7 // other than that of the links
)

// then returns the record that results if newer follows r.
func (r record) then(newer record) record {
	if newer.whole {
		return newer
	}
	for id, p := range newer.pendingIn {
		r.add(laneID(id), p.next, p.count)
	}
	r.used = r.used.plus(newer.used)
	return r
}

// add puts so many URLs at the end of a lane.
func (r *record) add(lane laneID, first uint64, count int64) {
	p := &r.pendingIn[lane]
	if p.count == 0 {
		p.next = first
	}
	r.count, p.count = r.count+count, p.count+count
}

// firstPending returns the lowest number from n on that is pending if the lane has it.
func (r *record) firstPending(lane laneID, n uint64) uint64 {
	p := &r.pendingIn[lane]
	if i, _ := slices.BinarySearch(p.holes, n); i < len(p.holes) {
		return p.holes[i]
	}
	n = max(n, p.next)
	for i, _ := slices.BinarySearch(r.skipped, n); i < len(r.skipped) && r.skipped[i] == n; i++ {
		n++
	}
	return n
}

// pending takes a key of the queue tree.
func (r *record) pending(k key) bool {
	return k.lane() < laneCount && r.pendingIn[k.lane()].count > 0 && r.firstPending(k.lane(), k.number()) == k.number()
}

func (r record) clone() record {
	for id := range laneCount {
		r.pendingIn[id].holes = slices.Clone(r.pendingIn[id].holes)
	}
	r.skipped = slices.Clone(r.skipped)
	return r
}

func appendRecord(b []byte, r record) []byte {
	if embeds, targets := r.pendingIn[embedLane], r.pendingIn[targetLane]; embeds.count+targets.count > 0 {
		b = appendNumbers(appendNumbers(append(b, withLanes), embeds), targets)
	}
	if r.note != "" {
		b = appendBytes(append(b, withNote), r.note)
	}
	if p := r.postponed; p != nil {
		b = append(b, withPostponement, byte(p.Class))
		b = appendInt(appendInt(appendInt(b, p.sinceMS), (p.Wait+time.Millisecond-1).Milliseconds()), uint64(p.Line))
		b = appendInt(appendInt(b, p.terms), p.urls)
	}
	switch {
	case !r.whole && r.used != Usage{}:
		b = appendInt(appendInt(append(b, addedUsage), r.used.Pages), r.used.Bytes)
	case len(r.skipped) > 0:
		b = appendInt(appendInt(appendInt(append(b, recordWithSkips), r.used.Pages), r.used.Bytes), len(r.skipped))
		below := uint64(0)
		for _, n := range r.skipped {
			b, below = appendInt(b, n-below), n
		}
	case r.used != Usage{}:
		b = appendInt(appendInt(append(b, recordWithUsage), r.used.Pages), r.used.Bytes)
	default:
		b = appendBool(b, r.whole)
	}
	links := r.pendingIn[linkLane]
	links.count = r.count
	return appendNumbers(b, links)
}

func appendNumbers(b []byte, p numbers) []byte {
	b = appendInt(appendInt(appendInt(b, p.count), p.next), len(p.holes))
	above := p.next
	for _, hole := range slices.Backward(p.holes) {
		b, above = appendInt(b, above-hole), hole
	}
	return b
}

func (d *decoder) numbers() (p numbers) {
	p.count, p.next = d.count(), uint64(d.count())
	p.holes = make([]uint64, d.length())
	above := p.next
	for i := range slices.Backward(p.holes) {
		gap := uint64(d.upTo(int64(above)))
		d.require(gap > 0)
		above -= gap
		p.holes[i] = above
	}
	d.require(int64(len(p.holes)) <= p.count)
	return p
}

func (d *decoder) postponement() *postponement {
	p := &postponement{}
	p.Class, p.sinceMS = Class(d.upTo(Classes-1)), int64(d.uint())
	p.Wait, p.Line = time.Duration(d.count())*time.Millisecond, Line(d.uint())
	p.terms, p.urls = d.uint32(), d.count()
	return p
}

func (d *decoder) record() (r record) {
	form := d.upTo(withLanes)
	if form == withLanes {
		r.pendingIn[embedLane], r.pendingIn[targetLane], form = d.numbers(), d.numbers(), d.upTo(withNote)
	}
	if form == withNote {
		r.note, form = string(d.bytes()), d.upTo(withPostponement)
	}
	if form == withPostponement {
		r.postponed, form = d.postponement(), d.upTo(recordWithSkips)
	}
	r.whole = form >= wholeRecord && form != addedUsage
	if form >= recordWithUsage {
		r.used = Usage{Pages: d.count(), Bytes: d.upTo(math.MaxInt64)}
	}
	if form == recordWithSkips {
		r.skipped = make([]uint64, d.length())
		below := uint64(0)
		for i := range r.skipped {
			below += uint64(d.count())
			r.skipped[i] = below
		}
	}
	links := d.numbers()
	r.count = links.count
	links.count -= r.pendingIn[embedLane].count + r.pendingIn[targetLane].count
	r.pendingIn[linkLane] = links
	d.require(int64(len(links.holes)) <= links.count)
	d.require(r.postponed == nil || r.whole && 0 < r.postponed.urls && r.postponed.urls <= r.count)
	return r
}
