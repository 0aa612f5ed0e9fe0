package frontier

import "slices"

// A record says which of a host's URLs are pending: the holes, and all from
// next on. Its size follows the URLs that are out at one time, however long
// one of them stays out.
//
// A URL can be admitted without reading its host's record. That makes a record
// that is not whole: it only adds its count to the one before.
type record struct {
	whole bool
	count int64
	next  uint64
	holes []uint64 // rising, and below next
}

// then returns the record that results if newer follows r.
func (r record) then(newer record) record {
	if newer.whole {
		return newer
	}
	if r.count == 0 {
		r.next = newer.next
	}
	r.count += newer.count
	return r
}

// firstPending returns the lowest number from n on that is pending if the host has it.
func (r record) firstPending(n uint64) uint64 {
	if n >= r.next {
		return n
	}
	if i, _ := slices.BinarySearch(r.holes, n); i < len(r.holes) {
		return r.holes[i]
	}
	return r.next
}

func (r record) pending(n uint64) bool { return r.count > 0 && r.firstPending(n) == n }

func (r record) clone() record {
	r.holes = slices.Clone(r.holes)
	return r
}

func appendRecord(b []byte, r record) []byte {
	b = appendInt(appendInt(appendInt(appendBool(b, r.whole), r.count), r.next), len(r.holes))
	above := r.next
	for _, hole := range slices.Backward(r.holes) {
		b, above = appendInt(b, above-hole), hole
	}
	return b
}

func (d *decoder) record() record {
	r := record{whole: d.bool(), count: d.count(), next: uint64(d.count())}
	r.holes = make([]uint64, d.length())
	above := r.next
	for i := range slices.Backward(r.holes) {
		gap := uint64(d.upTo(int64(above)))
		d.require(gap > 0)
		above -= gap
		r.holes[i] = above
	}
	d.require(int64(len(r.holes)) <= r.count)
	return r
}
