package seedlist

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// A distinct has up to maxDigests, in 8 MiB. It takes no more once it knows of maxDistinct texts.
const maxDistinct, maxDigests = 500_000, 1 << 20

// A distinct counts different texts. It never counts too many.
type distinct struct {
	digests []uint64
	full    bool
}

// add calls text only while it may count.
func (d *distinct) add(text func() string) {
	if d.full {
		return
	}
	if d.digests = append(d.digests, xxh3.HashString(text())); len(d.digests) == maxDigests {
		d.full = d.count() >= maxDistinct
	}
}

func (d *distinct) count() int64 {
	slices.Sort(d.digests)
	d.digests = slices.Compact(d.digests)
	return int64(len(d.digests))
}
