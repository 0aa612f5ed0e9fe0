package novelty

// This file tells numbered folders that never end from those of a catalogue, where both print their paths and so have new numbers.
// A filter offers all that its parent did but itself. So does a timetable from each stop to each other, but only for a level or two.

import (
	"bytes"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
)

// After endlessRepeats such levels in a row, the numbers in a URL stop counting.
const endlessRepeats = 3

// compareOffers sets the page's repeats.
func (t *Tracker) compareOffers(p *page) {
	offer := p.offer()
	if offer == 0 {
		return
	}
	key := func(url string, offer uint64) uint64 {
		return p.key(offerKey, mix(xxh3.HashString(strings.TrimSuffix(url, "/")), offer))
	}
	if name := nameBelow([]byte(p.Entry.URL), p.Entry.Via); name != 0 && t.marks.has(key(p.Entry.Via, offer+name)) {
		p.own.repeats = p.parent.repeats + 1
	}
	t.marks.keep(key(p.Entry.URL, offer))
}

// offer returns the sum of the different names below the page that it links to.
func (p *page) offer() (sum uint64) {
	var names []uint64
	for link := range p.Links.Each() {
		if name := nameBelow(link.URL, p.Entry.URL); name != 0 && link.Hop == crawl.HopLink {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		sum += name
	}
	return sum
}

// nameBelow returns a hash of what a link adds to the path of a page, if that has a number, and otherwise zero.
func nameBelow(link []byte, page string) uint64 {
	page = strings.TrimSuffix(page, "/")
	if len(link) <= len(page) || link[len(page)] != '/' || string(link[:len(page)]) != page {
		return 0
	}
	name := bytes.TrimSuffix(link[len(page):], []byte("/"))
	if !bytes.ContainsAny(name, digits) || bytes.IndexByte(name, '?') >= 0 {
		return 0
	}
	return xxh3.Hash(name)
}
