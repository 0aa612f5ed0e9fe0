package novelty

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
)

// This file tells a pager that has run dry from a catalogue. The pages of both may differ only in
// their numbers, but a pager's have listed things before.

const (
	// A chain may be a pager if its first pagerSteps pages have shown listedItems items between them.
	pagerSteps, listedItems = 8, 3
	// surelyListed stands for listedItems on a single page.
	surelyListed = 100
	// A chain that has never listed anything is taken for a pager after barePages, if its URLs call it one.
	barePages = 1000
)

// continueChain fills in the page's place in its chain. It returns how many new items the page lists, and whether
// it only repeats an earlier page of a pager. Items show as new links or words, or as links that later pages lack.
func (t *Tracker) continueChain(p *page, newWords bool) (items uint32, dry bool) {
	own, parent := &p.own, &p.parent
	isChained := p.at.isNear(&p.via) || p.at.isSecondPage(&p.via)
	if !isChained && p.flags&isUnread != 0 {
		return 0, false
	}
	for link := range p.Links.Each() {
		if link.Hop == crawl.HopLink && !differOnlyInDigits(link.URL, p.Entry.URL) {
			own.fewest++
		}
	}
	if !isChained {
		return 0, false
	}
	own.steps, own.fewest, own.listed = min(parent.steps+1, pagerSteps), min(parent.fewest, own.fewest), parent.listed
	note := func(items uint32) {
		if items >= listedItems {
			own.listed = surelyListed
		} else if own.listed < listedItems {
			own.listed += items
		}
	}
	note(parent.fewest - own.fewest)
	if (newWords || p.flags&isUnread != 0) && (parent.steps == pagerSteps || own.listed == surelyListed) {
		return 0, false
	}
	items, listing := t.addItems(p)
	if parent.steps < pagerSteps && (parent.steps > 0 || p.at.namesPager()) { // At the first step, the site's menu passes for items.
		note(items)
	}
	if newWords {
		note(1)
	}
	own.content = p.template + listing
	repeats := own.listed == surelyListed && !t.marks.add(p.key(itemKey, mix(p.at.shape, uint64(own.content))))
	mayBePager := own.listed >= listedItems || parent.length >= barePages && p.at.namesPager()
	return items, repeats || mayBePager && own.content == parent.content
}

// addItems counts the page's links to other shapes that no chain has had, and returns a hash of all such links.
func (t *Tracker) addItems(p *page) (items, listing uint32) {
	for link := range p.Links.Each() {
		if link.Hop != crawl.HopLink || t.shaper.shapeOf(link.URL) == p.at.shape || differOnlyInDigits(link.URL, p.Entry.URL) {
			continue
		}
		if t.link.parse(link.URL); t.link.tokens != 0 || isViewOf(&t.link, &p.at) {
			continue
		}
		hash := xxh3.Hash(link.URL)
		if listing += uint32(hash); t.marks.add(p.key(itemKey, hash)) {
			items++
		}
	}
	return items, listing
}

// differOnlyInDigits is a quick way to see that two URLs have one shape.
func differOnlyInDigits(a []byte, b string) bool {
	i := crawl.SharedPrefix(a, b)
	j := i
	for i < len(a) || j < len(b) {
		switch {
		case i < len(a) && j < len(b) && a[i] == b[j]:
			i, j = i+1, j+1
		case i < len(a) && classes[a[i]] == digit:
			i++
		case j < len(b) && classes[b[j]] == digit:
			j++
		default:
			return false
		}
	}
	return true
}

// isViewOf reports whether a link only adds a choice to its page's URL, or has all of that in it, as one to a form for signing in has.
func isViewOf(link, page *address) bool {
	if link.folders == page.folders {
		return !link.hasLargeNumberBeyond(page)
	}
	lacks := func(word uint64) bool { return !slices.Contains(link.words, word) }
	return len(page.numbers) > 0 && slices.Equal(link.numbers, page.numbers) && !slices.ContainsFunc(page.words, lacks)
}
