package capture

import (
	"bytes"
	"hash/maphash"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
)

// One page's encoded links take at most maxLinksBytes, in which a million ordinary
// ones fit. Nor may a long base URL make them swell far beyond the page itself.
const (
	maxLinksBytes  = 16 << 20
	maxSwelling    = 4
	freeLinksBytes = 1 << 20

	linksPerPause = 256
	// A page of this size usually has dozens of links.
	manyLinksBytes = 16 << 10
)

// A collector gathers the links of one page that are in scope.
type collector struct {
	from     crawl.Entry
	scope    *crawl.Scope        // nil admits all
	redact   func(string) string // nil unless the crawl is signed in
	maxBytes int
	builder  crawl.LinksBuilder
	files    crawl.LinksBuilder // They go last, so that a URL which the page also embeds is fetched as an embed.
	found    Found

	proceed func() bool
	count   int
	stopped bool

	// recent holds hashes of admitted links, to drop most of a page's repeats;
	// the frontier drops the rest. Each page has a seed of its own, so the table
	// never needs clearing and no site can aim for a collision.
	recent [4096]uint64
	seed   maphash.Seed
}

func (c *collector) begin(from crawl.Entry, scope *crawl.Scope, pageBytes int, proceed func() bool) {
	c.from, c.scope, c.seed = from, scope, maphash.MakeSeed()
	c.maxBytes = min(freeLinksBytes+maxSwelling*pageBytes, maxLinksBytes)
	c.proceed, c.count, c.stopped = proceed, 0, false
	if pageBytes >= manyLinksBytes {
		clear(c.recent[:]) // This brings it into the processor's cache in one sweep. Otherwise each link waits for memory.
	}
}

func (c *collector) add(url []byte, hop crawl.Hop) { c.addWith(url, hop, "") }

func (c *collector) addWith(url []byte, hop crawl.Hop, details crawl.Details) {
	c.count++
	if c.count%linksPerPause == 0 && !c.stopped {
		c.stopped = !c.proceed()
	}
	if c.redact != nil && !c.stopped && len(url) <= crawl.MaxURLBytes {
		url = []byte(c.redact(string(url)))
	}
	if c.stopped || string(url) == c.from.URL || hop == crawl.HopEmbed && urlwords.IsBeacon(url) {
		return
	}
	hash := maphash.Bytes(c.seed, url) + uint64(hop)
	slot := &c.recent[hash%uint64(len(c.recent))]
	if *slot == hash {
		return
	}
	link := crawl.Link{URL: url, Hop: hop, Details: details}
	var skip crawl.Skip
	if len(url) > crawl.MaxURLBytes {
		skip = crawl.SkipLength
	} else if c.scope != nil {
		link, skip = c.scope.Admit(c.from, link)
	}
	if skip == "" && len(c.builder.Links())+len(c.files.Links())+len(url) > c.maxBytes-8 {
		skip, link.Unchecked = crawl.SkipPageLinks, false
	}
	switch {
	case skip != "":
		c.found.refuse(c.scope, c.from, link, skip)
		return
	case link.IsLinkedFile():
		c.files.AddLink(link)
	default:
		c.builder.AddLink(link)
	}
	*slot = hash
}

func (c *collector) end() Found {
	found := c.found
	for link := range c.files.Links().Each() {
		c.builder.AddLink(link)
	}
	c.files = crawl.LinksBuilder{}
	found.Links = c.builder.Links()
	switch {
	case len(found.Links) == 0:
		found.Links = nil
	case len(found.Links) > 1<<20: // Too large to copy, or to keep.
		c.builder = crawl.LinksBuilder{}
	default:
		found.Links = bytes.Clone(found.Links)
	}
	c.builder.Reset()
	c.from, c.scope, c.found, c.proceed, c.redact = crawl.Entry{}, nil, Found{}, nil, nil
	return found
}
