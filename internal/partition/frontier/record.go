package frontier

import (
	"math"
	"slices"
	"time"
)

// A record says which of a host's URLs are pending: the holes, and all from
// next on that are not skipped. Its size follows the URLs that are out at one time, however long
// one of them stays out.
//
// A URL can be admitted without reading its host's record. That makes a record
// that is not whole: it only adds its count to the one before. So can usage be charged: see domains.go.
type record struct {
	whole   bool
	count   int64
	next    uint64
	holes   []uint64 // rising, and below next
	skipped []uint64 // rising; see early.go
	used    Usage

	postponed *postponement // nil unless it is whole
	note      string        // likewise; it stays until the caller has been told that the host is back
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
)

// then returns the record that results if newer follows r.
func (r record) then(newer record) record {
	if newer.whole {
		return newer
	}
	if r.count == 0 {
		r.next, r.skipped = newer.next, nil
	}
	r.count += newer.count
	r.used = r.used.plus(newer.used)
	return r
}

// firstPending returns the lowest number from n on that is pending if the host has it.
func (r record) firstPending(n uint64) uint64 {
	if i, _ := slices.BinarySearch(r.holes, n); i < len(r.holes) {
		return r.holes[i]
	}
	n = max(n, r.next)
	for i, _ := slices.BinarySearch(r.skipped, n); i < len(r.skipped) && r.skipped[i] == n; i++ {
		n++
	}
	return n
}

func (r record) pending(n uint64) bool { return r.count > 0 && r.firstPending(n) == n }

func (r record) clone() record {
	r.holes, r.skipped = slices.Clone(r.holes), slices.Clone(r.skipped)
	return r
}

func appendRecord(b []byte, r record) []byte {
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
	b = appendInt(appendInt(appendInt(b, r.count), r.next), len(r.holes))
	above := r.next
	for _, hole := range slices.Backward(r.holes) {
		b, above = appendInt(b, above-hole), hole
	}
	return b
}

func (d *decoder) postponement() *postponement {
	p := &postponement{}
	p.Class, p.sinceMS = Class(d.upTo(Classes-1)), int64(d.uint())
	p.Wait, p.Line = time.Duration(d.count())*time.Millisecond, Line(d.uint())
	p.terms, p.urls = d.uint32(), d.count()
	return p
}

func (d *decoder) record() (r record) {
	form := d.upTo(withNote)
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
	r.count, r.next = d.count(), uint64(d.count())
	r.holes = make([]uint64, d.length())
	above := r.next
	for i := range slices.Backward(r.holes) {
		gap := uint64(d.upTo(int64(above)))
		d.require(gap > 0)
		above -= gap
		r.holes[i] = above
	}
	d.require(int64(len(r.holes)) <= r.count)
	d.require(r.postponed == nil || r.whole && 0 < r.postponed.urls && r.postponed.urls <= r.count)
	return r
}
