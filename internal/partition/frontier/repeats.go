package frontier

import (
	"github.com/harborlight/fairshare/internal/crawl"
)

// A Repeats remembers between minRepeats and maxRepeats links, in 16 bytes each.
const (
	minRepeats = 1 << 9
	maxRepeats = 1 << 14
)

// Repeats lets a borrower leave out the links that it has just sent to the holder. The pages
// of one visit share a site, and with it their menus. Links may be forgotten, but
// one that is dropped did pass before. It is not safe for concurrent use.
type Repeats struct {
	hasher *hasher
	recent recentLinks
	passed int
	kept   crawl.LinksBuilder
}

// NewRepeats returns a Repeats that has passed nothing.
func NewRepeats() *Repeats {
	return &Repeats{hasher: newKeying().newHasher(), recent: make([]key, minRepeats)}
}

// Drop returns the links of a page, without those that have lately passed by as good a way. The caller
// must see to it that its results are added in order.
func (r *Repeats) Drop(links crawl.Links, depth uint32) crawl.Links {
	if r.passed > 2*len(r.recent) && len(r.recent) < maxRepeats {
		r.recent = make([]key, 2*len(r.recent))
	}
	r.kept.Reset()
	repeats := r.check(links, crawl.Entry{Depth: depth})
	for link := range links.Each() {
		if alwaysPasses(link) {
			r.kept.AddLink(link)
			continue
		}
		if !repeats[0] {
			r.kept.AddLink(link)
			r.passed++
		}
		repeats = repeats[1:]
	}
	return append(crawl.Links(nil), r.kept.Links()...)
}

// check says of each link that may be dropped whether it is a repeat. It looks many up at a time, so that the waits for memory overlap.
func (r *Repeats) check(links crawl.Links, from crawl.Entry) []bool {
	const together = 64
	ways, repeats := make([]probe, 0, together), make([]bool, 0, together)
	lookUp := func() {
		first := len(repeats)
		for _, way := range ways {
			repeats = append(repeats, r.recent.holds(way.key, way.rank))
		}
		for i, way := range ways {
			repeats[first+i] = repeats[first+i] || r.recent.repeats(way.key, way.rank, true)
		}
		ways = ways[:0]
	}
	for link := range links.Each() {
		if alwaysPasses(link) {
			continue
		}
		if ways = append(ways, probe{key: r.hasher.sum(link.Key()), rank: from.RankOf(link.Hop)}); len(ways) == together {
			lookUp()
		}
	}
	lookUp()
	return repeats
}

// alwaysPasses reports whether a link may matter although it has just passed. A redirect can widen the scope
// or bring routes, and an unchecked link may be out of scope one time and in scope the next.
func alwaysPasses(link crawl.Link) bool { return link.Unchecked || link.Hop == crawl.HopRedirect }
