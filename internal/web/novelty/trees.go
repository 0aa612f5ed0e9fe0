package novelty

// Filters and relative links can offer the same numbered folders on every level, and so can a real tree. The two send the same
// pages until the tree's leaves, to which a crawl comes last. So a few links are scouts, which go ahead of the queue, each by a way
// of its own to that way's end. Only if those ways are very long, and nothing new has shown on any, does the tree lose links.

import (
	"bytes"
	"path"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	// A tree's root has level 1. From suspectLevel on, its pages send scouts, and may lose links.
	suspectLevel = 3
	// A tree is a trap once deadScouts of its scouts have ended at endlessLevel or below. The others may have been lost.
	scouts, deadScouts, endlessLevel = 32, 24, 9
	// A tree with fewer folders than this on a level ends by itself, and may have files in only a few.
	endlessWidth = 50_000
)

// numberedPart returns the name that a link adds to the URL of a folder, if that has a digit.
func numberedPart(link crawl.Link, folder string) []byte {
	if name := partOf(link.URL, folder); link.Hop == crawl.HopLink && bytes.ContainsAny(name, digits) {
		return name
	}
	return nil
}

// placeInTree fills in that part of the page's trail.
func (p *page) placeInTree() {
	url := p.Entry.URL
	if p.parent.level == 0 && !strings.HasSuffix(url, "/") {
		return
	}
	folders := uint64(0)
	for link := range p.Links.Each() {
		if name := numberedPart(link, url); name != nil {
			folders++
			p.own.names += uint32(xxh3.Hash(name))
		}
	}
	isAlike := p.own.names == p.parent.names || p.own.names == p.parent.names-uint32(xxh3.HashString(path.Base(url)))
	switch isBelow := p.parent.level > 0 && partOf([]byte(url), p.Entry.Via) != nil; {
	case isBelow && (isAlike || p.parent.level >= suspectLevel):
		p.own.tree, p.own.level = p.parent.tree, p.parent.level+1
		p.own.width = uint32(min(uint64(p.parent.width)*folders, endlessWidth))
	case p.own.names != 0:
		p.own.tree, p.own.level = uint32(xxh3.HashString(url)), 1
		p.own.width = uint32(min(folders, endlessWidth))
	}
}

// noteFind takes a page or a file that is new. The tree that has led to it is then real for good.
func (t *Tracker) noteFind(p *page) {
	if p.parent.level >= suspectLevel {
		t.scores.put(p.key(deadScoutsKey, uint64(p.parent.tree)), isReal)
	}
}

// isReal is stored in place of the count of dead scouts, so that neither is forgotten without the other.
const isReal = deadScouts + 1

// scoutTree takes the links that a page is to keep, and returns them without those that its tree has lost, or with a scout among them.
func (t *Tracker) scoutTree(p *page, links crawl.Links) (_ crawl.Links, dropped int64) {
	isFirstOfLevel := p.hasNewShape && p.parent.level > 0 && bytes.ContainsAny(partOf([]byte(p.Entry.URL), p.Entry.Via), digits)
	if p.own.grade == fresh && !isFirstOfLevel { // That one may be new only in the length of the path that it prints.
		t.noteFind(p)
	}
	if p.placeInTree(); p.own.level < suspectLevel {
		return links, 0
	}
	sent, dead := p.key(scoutsKey, uint64(p.own.tree)), p.key(deadScoutsKey, uint64(p.own.tree))
	switch isScout := p.Entry.IsScout(); {
	case t.scores.get(dead) == isReal:
	case t.scores.get(dead) == deadScouts:
		return t.pruneTree(p, links)
	case p.own.names == 0:
		if isScout && p.own.level >= endlessLevel && p.parent.width == endlessWidth && p.own.grade != fresh && !p.hasNewLink && p.flags&isShell == 0 {
			t.addScore(dead, 1, deadScouts)
		}
	case isScout, t.scores.get(sent) < scouts:
		var goesOn bool
		if links, goesOn = withScout(links, p.Entry.URL); goesOn && !isScout {
			t.addScore(sent, 1, scouts)
		} else if !goesOn && isScout { // Its family has lost those links, so another takes its place.
			t.addScore(sent, -1, scouts)
		}
	}
	return links, dropped
}

// pruneTree takes the folders below it from a page whose tree is a trap.
func (t *Tracker) pruneTree(p *page, links crawl.Links) (_ crawl.Links, dropped int64) {
	if p.own.level >= suspectLevel && p.own.grade != fresh && t.scores.get(p.key(deadScoutsKey, uint64(p.own.tree))) == deadScouts {
		links = links.Without(func(link crawl.Link) bool {
			isLost := numberedPart(link, p.Entry.URL) != nil && bytes.HasSuffix(link.URL, []byte("/"))
			if isLost {
				dropped++
			}
			return isLost
		})
	}
	return links, dropped
}

// withScout draws one of the numbered folders below a page, and reports whether there was any.
func withScout(links crawl.Links, folder string) (crawl.Links, bool) {
	url, best := "", uint64(0)
	for link := range links.Each() {
		if lot := xxh3.Hash(link.URL); numberedPart(link, folder) != nil && lot >= best {
			url, best = string(link.URL), lot
		}
	}
	var marked crawl.LinksBuilder
	for link := range links.Each() {
		if string(link.URL) == url {
			link.Details = link.Details.WithFlag(crawl.Scout)
		}
		marked.AddLink(link)
	}
	return marked.Links(), url != ""
}
