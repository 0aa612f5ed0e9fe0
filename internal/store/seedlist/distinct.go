package seedlist

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A distinct has up to maxDigests, in 8 MiB. It takes no more once it knows of maxDistinct URLs.
const maxDistinct, maxDigests = 500_000, 1 << 20

// A distinct counts the URLs that a frontier would make of some seeds. It never counts too many.
type distinct struct {
	digests []uint64
	full    bool
}

func (d *distinct) add(seed string) {
	if d.full {
		return
	}
	if d.digests = append(d.digests, xxh3.HashString(crawl.SeedEntry(seed, 0).URL)); len(d.digests) == maxDigests {
		d.full = d.count() >= maxDistinct
	}
}

func (d *distinct) count() int64 {
	slices.Sort(d.digests)
	d.digests = slices.Compact(d.digests)
	return int64(len(d.digests))
}
