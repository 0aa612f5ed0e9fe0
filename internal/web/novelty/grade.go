package novelty

// This file decides how much one page has that is new.

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	// A chain of pages that differ only in a number looks the same whether it ends or not. It is followed this far.
	maxNumberedRun = 10_000
	// New names of a kind of embed count as new pictures until so many in a row have had known bytes.
	repeatedFiles = 4
	// A block's numbers belong to the whole site, as a counter's do, once pages of so many shapes have had it.
	commonShapes = 3
	// A site's hosts whose front pages have only known text may outnumber its later pages with new words by so many.
	maxBareHosts = 1000
)

// grade fills in the page's own trail.
func (t *Tracker) grade(p *page) {
	shape := p.key(shapeKey, p.at.shape)
	knownShape := t.knowsShape(shape)
	if p.hasNewShape = !knownShape; p.hasNewShape {
		t.marks.keep(shape)
		t.countFigures(p)
	}
	if p.Entry.IsSeed() {
		t.noteCounters(p)
	}
	newWords, rearranged := t.addText(p)
	p.hasNewWords = newWords
	newPictures, newHost := t.addPictures(p), t.addHost(p, newWords)
	items, dry := t.continueChain(p, newWords)
	if p.flags&isUnread != 0 {
		return
	}
	isNumbered := t.addNumbers(p, dry, rearranged) || items > 0 && p.own.basis == byNothing
	if newWords || newPictures || newHost {
		p.own.basis = byNothing
		return
	}
	p.own.family, p.own.run, p.own.grade = p.parent.family, p.parent.run+1, barren
	if p.parent.grade != barren {
		p.own.family, p.own.run = uint32(p.at.section), 1
	}
	p.own.source = p.source
	if items == 0 {
		p.own.length = p.parent.length + 1
	}
	if !p.isErrorPage() && (isNumbered && knownShape && p.own.length <= maxNumberedRun || !dry && t.isNewTable(p)) {
		p.own.grade, p.own.md5s = numbered, p.flags>>md5sShift
	}
}

// isErrorPage reports whether the page says that it is one, or is its parent once more in a deeper folder.
func (p *page) isErrorPage() bool {
	return !p.isServed() || p.source == p.parent.source && p.at.depth > p.via.depth
}

// addText reports whether a block is new, and whether one is new only in how it joins known words.
func (t *Tracker) addText(p *page) (isNew, rearranged bool) {
	t.marks.warm(p)
	newBlock := false
	for i, n := 0, p.marks.len(); i < n; i++ {
		mark := p.marks.at(i)
		unseen := t.marks.add(p.key(textKey, uint64(mark)))
		if unseen {
			p.newMarks++
		}
		switch {
		case mark&isPart != 0:
			isNew = isNew || newBlock && unseen
		case i+1 < n && p.marks.at(i+1)&isPart != 0:
			newBlock, rearranged = unseen, rearranged || unseen
		default:
			isNew = isNew || unseen
		}
	}
	return isNew, rearranged
}

func (t *Tracker) addPictures(p *page) (isNew bool) {
	for kind, name := range p.pictures.pairs() {
		if t.marks.add(p.key(pictureKey, uint64(name))) && t.scores.get(p.key(embedKindKey, uint64(kind))) < repeatedFiles {
			isNew = true
		}
	}
	return isNew && p.isServed()
}

// addNumbers reports whether the page has a number that is new and may mean something. It also sets the page's basis.
func (t *Tracker) addNumbers(p *page, dry, rearranged bool) bool {
	dated := t.hasDateInURL(p)
	isView := dated || p.at.queryNumbers > 2 && !p.at.hasLargeNumberBeyond(&p.via) // Its small numbers only select among the same things.
	newID := t.addEcho(p, isView) && !dry
	dated = t.addDates(p) && !newID || dated
	if p.own.basis == byNothing && (dated || p.parent.basis == byDates && !newID) {
		p.own.basis = byDates
	}
	newFigures := t.addFigures(p, dated || isView || dry || p.at.tokens != 0)
	if slices.Equal(p.at.numbers, p.via.numbers) && p.at.tokens == p.via.tokens {
		return false // The link has changed only words, and those are known.
	}
	return newID || newFigures || p.flags&isShell != 0 || rearranged && !dated && p.at.hasLargeNumberBeyond(&p.via)
}

// hasDateInURL reports whether the page's URL seems to be one of a calendar. An id may
// happen to look like a year, but then others of its shape have not.
func (t *Tracker) hasDateInURL(p *page) bool {
	if calendar := p.key(dateKey, p.at.shape); p.at.dates == 0 && len(p.at.numbers) > 1 {
		if p.parent.basis == byOtherDates || p.at.turnsYear(&p.via) || t.scores.get(calendar) > 0 {
			t.scores.put(calendar, 1) // A mark could collide, and would then cost the site all its pages of this shape.
			p.own.basis = byOtherDates
			return true
		}
	}
	undated := p.key(undatedKey, mix(p.at.shape, uint64(len(p.at.numbers))))
	if p.at.dates == 0 && len(p.at.numbers) > 0 {
		t.marks.add(undated)
	}
	return p.at.dates != 0 && !t.marks.has(undated)
}

// addEcho reports whether the numbers of its URL that the page shows are new.
func (t *Tracker) addEcho(p *page, onlyLarge bool) bool {
	var echo uint64
	for i, n := range p.at.numbers {
		isLarge := n > maxSmall && p.at.dates&(1<<i) == 0 && p.own.basis != byOtherDates
		if p.echoed&(1<<slices.Index(p.at.numbers, n)) != 0 && (isLarge || !onlyLarge) {
			echo = mix(echo, n)
		}
	}
	// A second list of the same things has the same numbers of pages, and a second catalogue has other words.
	place := p.at.folders
	if p.at.parameters <= 1 {
		place = p.at.shape
	} else if p.own.content == p.parent.content {
		place = mix(place, uint64(p.own.content))
	}
	if echo == 0 {
		return false
	}
	// Each of a site's hosts may number its own pages. Only a mirror has the same words under the same number.
	number := p.key(numberKey, mix(place, echo))
	newOnHost, newWithWords := t.marks.add(mix(number, p.host())), t.marks.add(mix(number, uint64(p.template)))
	return newOnHost && newWithWords
}

// addHost reports whether the page is the first of its host, and has a choice of text that no other such page has had.
// The front pages of a publisher's local papers may all draw on the same stories, but so may those of a trap that makes up hosts.
func (t *Tracker) addHost(p *page, newWords bool) bool {
	bare := p.key(bareHostsKey, 0)
	if newWords && t.scores.get(bare) > 0 {
		t.addScore(bare, -1, maxBareHosts)
	}
	madeUp := p.at.hostTokens != 0 && p.at.hostTokens != p.via.hostTokens
	if p.flags&isUnread != 0 || !p.isServed() || p.at.tokens != 0 || madeUp {
		return false
	}
	isNew := t.marks.keep(p.key(hostKey, p.host())) && t.marks.keep(p.key(hostKey, uint64(p.template)))
	if !isNew || newWords || p.Entry.IsSeed() {
		return isNew
	}
	t.addScore(bare, 1, maxBareHosts)
	return t.scores.get(bare) < maxBareHosts
}

func (p *page) host() uint64 { return hostOf(p.Entry.URL) }

func hostOf(url string) uint64 { return xxh3.HashString(strings.TrimPrefix(weburl.Host(url), "www.")) }

// addDates reports whether the page shows a date that is new. It is none if its block has had other numbers at this shape.
func (t *Tracker) addDates(p *page) (isNew bool) {
	for block, numbers := range p.figures.pairs() {
		switch undated := p.key(undatedKey, mix(p.at.shape, uint64(block))); numbers & figureClass {
		case ordinaryFigure:
			t.marks.add(undated)
		case dateFigure:
			isNew = !t.marks.has(undated) && t.marks.add(p.key(dateKey, mix(uint64(block), uint64(numbers)))) || isNew
		}
	}
	return isNew
}

// addFigures reports whether the page has a new number, or has known words with known numbers in a new way. If it is
// wary, it takes only numbers that can be neither a part of a date, nor random, nor in a block that all the site's pages have.
func (t *Tracker) addFigures(p *page, wary bool) (isNew bool) {
	var all uint64
	for block, numbers := range p.figures.pairs() {
		if !wary || numbers&figureClass == ordinaryFigure && t.scores.get(p.key(numberKey, uint64(block))) < commonShapes {
			figure := mix(uint64(block), uint64(numbers))
			isNew = t.marks.add(p.key(numberKey, mix(p.at.folders, figure))) || isNew
			all += figure
		}
	}
	template := p.key(numberKey, uint64(p.template))
	if wary {
		template = ^template
	}
	knownWords := all != 0 && !t.marks.add(template)
	return all != 0 && t.marks.add(mix(template, all)) && (knownWords || p.at.hasLargeNumberBeyond(&p.via)) || isNew
}

// countFigures notes the blocks with numbers on the first page of a shape.
func (t *Tracker) countFigures(p *page) {
	for block := range p.figures.pairs() {
		key := p.key(numberKey, uint64(block))
		if block != 0 && t.marks.add(mix(key, p.at.shape)) && !t.marks.add(key) { // Most come once, and need no count.
			t.scores.put(key, min(max(t.scores.get(key), 1)+1, commonShapes))
		}
	}
}
