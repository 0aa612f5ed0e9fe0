package capture

import (
	"bytes"
	"hash/maphash"

	"github.com/harborlight/fairshare/internal/crawl"
)

// maxLinksBytes bounds one page's encoded links. A million ordinary ones fit.
const maxLinksBytes = 32 << 20

// A collector gathers the links of one page that are in scope.
type collector struct {
	from    crawl.Entry
	scope   *crawl.Scope
	builder crawl.LinksBuilder
	skips   map[crawl.Skip]int64

	// recent holds hashes of admitted links, to drop most of a page's repeats;
	// the frontier drops the rest. Each page has a seed of its own, so the table
	// never needs clearing and no site can aim for a collision.
	recent [4096]uint64
	seed   maphash.Seed
}

func (c *collector) begin(from crawl.Entry, scope *crawl.Scope) {
	c.from, c.scope, c.seed = from, scope, maphash.MakeSeed()
}

func (c *collector) add(url []byte, hop crawl.Hop) {
	if string(url) == c.from.URL {
		return
	}
	hash := maphash.Bytes(c.seed, url) + uint64(hop)
	slot := &c.recent[hash%uint64(len(c.recent))]
	if *slot == hash {
		return
	}
	skip := c.scope.Check(c.from, url, hop)
	if skip == "" && len(c.builder.Links())+len(url) > maxLinksBytes-8 {
		skip = crawl.SkipPageLinks
	}
	if skip == "" {
		*slot = hash
		c.builder.Add(url, hop)
		return
	}
	if c.skips == nil {
		c.skips = make(map[crawl.Skip]int64)
	}
	c.skips[skip]++
}

func (c *collector) end() Found {
	found := Found{Links: c.builder.Links(), Skips: c.skips}
	switch {
	case len(found.Links) == 0:
		found.Links = nil
	case len(found.Links) > 1<<20: // Too large to copy, or to keep.
		c.builder = crawl.LinksBuilder{}
	default:
		found.Links = bytes.Clone(found.Links)
	}
	c.builder.Reset()
	c.from, c.scope, c.skips = crawl.Entry{}, nil, nil
	return found
}
