package frontier

import (
	"crypto/rand"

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
	recent []key // a direct-mapped cache
	passed int
	kept   crawl.LinksBuilder
}

// NewRepeats returns a Repeats that has passed nothing.
func NewRepeats() *Repeats {
	var s secret
	rand.Read(s[:])
	return &Repeats{hasher: newHasher(s), recent: make([]key, minRepeats)}
}

// Drop returns links without those that it has passed lately for a page of that depth. The caller must see
// to it that its results are added in order. Redirects always pass, since a seed's
// widens the scope even if its target is known. So do unchecked links, which the holder may refuse one time and admit the next.
func (r *Repeats) Drop(links crawl.Links, depth uint32) crawl.Links {
	if r.passed > 2*len(r.recent) && len(r.recent) < maxRepeats {
		r.recent = make([]key, 2*len(r.recent))
	}
	r.kept.Reset()
	for link := range links.Each() {
		if link.Unchecked {
			r.kept.AddLink(link)
			continue
		}
		fingerprint := r.hasher.sum(link.Key())
		fingerprint.hi ^= uint64(depth)
		if slot := &r.recent[fingerprint.lo&uint64(len(r.recent)-1)]; *slot != fingerprint || link.Hop == crawl.HopRedirect {
			*slot = fingerprint
			r.kept.AddLink(link)
			r.passed++
		}
	}
	return append(crawl.Links(nil), r.kept.Links()...)
}
