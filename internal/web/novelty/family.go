package novelty

// This file keeps the accounts of families, and decides which links they lose.

import (
	"bytes"
	"iter"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A rule says when a family loses a new link: it has spent its allowance of them, and the link's
// kind has lately led to so many more barren pages than others.
type rule struct {
	account             uint64
	allowance, evidence int
}

var (
	// Filters and relative links make ever more shapes of URL, by few kinds of link. A site has one account for those.
	newShapes = rule{account: newShapesKey, allowance: 60, evidence: 1}
	// A page with few such links may as well be a doorway to real pages, and can do little harm.
	fewNewShapes = rule{account: newShapesKey, allowance: 60, evidence: 6}
	// Pagers and tokens make ever more URLs of one shape.
	knownShapes = rule{account: spentKey, allowance: 150, evidence: 16}
	// Volumes and their issues may look all alike until the files in the last are reached, and so do filters that are named by their ids.
	numberedFolders = rule{account: foldersKey, allowance: maxSpent, evidence: 16}
	// A calendar may be empty for long and still have events. Its days are followed for two years, and its months for twenty more.
	calendarViews = rule{account: spentKey, allowance: 750, evidence: 8}
	calendarSteps = rule{account: stepsKey, allowance: 240, evidence: 8}
)

const (
	narrowLinks = 3
	// Folders that are named by numbers, as volumes and their issues are, have an allowance of their own for so many levels.
	maxNumberedLevels = 4
	digits            = "0123456789"
	// These bound the counts, so that a few finds undo them.
	maxEvidence, maxSpent = 20, 1000
	// A find pays back findLinks. One that lay behind more than nearRun barren pages
	// pays for going as far again, with a calendar's days in both directions.
	findLinks, nearRun, linksPerStep = 4, 3, 64
)

func (p *page) accountKey(account uint64, family uint32) uint64 {
	if account == newShapesKey {
		family = 0
	}
	return p.key(account, uint64(family))
}

// kindOf names the kind of a link from one page to another. Numbers are stepped through in all
// of a site's sections, for different ends, so each section has kinds of its own for that.
func kindOf(from, to *address) uint32 {
	kind := to.kindFrom(from)
	if len(to.numbers) > 0 || to.tokens != 0 {
		kind = mix(kind, to.section)
	}
	return uint32(kind)
}

func (t *Tracker) addScore(key uint64, change, most int) {
	if score := t.scores.get(key); min(score+change, most) != score {
		t.scores.put(key, min(score+change, most))
	}
}

// settle records what the link to a page has led to.
func (t *Tracker) settle(p *page) {
	kind := kindOf(&p.via, &p.at)
	key := p.key(linkKindKey, uint64(kind))
	if p.own.grade != fresh {
		p.own.kind = kind
	}
	if p.Entry.IsEmbed() {
		t.settleEmbed(p, p.own.grade != barren)
	}
	switch {
	case p.own.grade == barren:
		t.blame(p)
	case p.own.grade == fresh || t.scores.get(key) <= 1:
		t.scores.put(key, 0)
		t.reward(p, findLinks+linksPerStep*max(0, int(p.parent.run)-nearRun), maxEvidence)
	default: // Among barren pages a number may be chance, so it must come often to count.
		t.addScore(key, -2, maxEvidence)
		t.reward(p, 1, 2)
	}
}

// blame counts a barren page against the kind of link that led to it.
func (t *Tracker) blame(p *page) {
	key := p.key(linkKindKey, uint64(p.own.kind))
	isFirst := t.scores.get(key) == 0
	for use, distance := range p.distances() {
		if least := p.key(use, uint64(p.own.kind)); isFirst || distance < t.scores.get(least) {
			t.scores.put(least, distance)
		}
	}
	if isFirst && p.own.run > nearRun {
		t.addScore(p.accountKey(untriedKey, p.own.family), 1, maxEvidence)
	}
	t.addScore(key, 1, maxEvidence)
	t.addScore(p.key(shapeKey, p.at.shape), 1, 1)
}

// knowsShape reports whether a page of a shape has been saved. New shapes have the strictest rule, so to forget one can cost
// pages. Each link therefore renews its shape's mark, and a barren page's shape is kept in the table that has the evidence against it.
func (t *Tracker) knowsShape(key uint64) bool {
	if !t.marks.has(key) && t.scores.get(key) == 0 {
		return false
	}
	t.marks.add(key)
	return true
}

// distances yields how far the page lies from a page that was not barren, and from a seed.
func (p *page) distances() iter.Seq2[uint64, int] {
	return func(yield func(uint64, int) bool) {
		_ = yield(leastRunKey, int(p.own.run)) && yield(leastDepthKey, int(p.Entry.Depth))
	}
}

// evidence returns what speaks against a kind of link on a page.
func (t *Tracker) evidence(p *page, kind uint32) int {
	count := t.scores.get(p.key(linkKindKey, uint64(kind)))
	// A trap may make up words, so a kind that has nothing against it is as good as the family's other untried kinds have been.
	if count == 0 && p.own.run > nearRun && t.scores.get(p.accountKey(untriedKey, p.own.family)) == maxEvidence {
		return maxEvidence
	}
	if count == 0 {
		return 0
	}
	// Barren pages that all lie further out than this one may be the next level of an index, whose real pages are yet to come.
	for use, distance := range p.distances() {
		if distance < t.scores.get(p.key(use, uint64(kind))) {
			return 0
		}
	}
	return count
}

// reward pays links back to the family in which a page was found, and takes evidence from the kind of link that led to its parent.
func (t *Tracker) reward(p *page, links, evidence int) {
	if p.parent.grade != barren {
		return
	}
	family := p.parent.family
	t.addScore(p.accountKey(spentKey, family), -links, maxSpent)
	t.addScore(p.accountKey(stepsKey, family), -links, maxSpent)
	t.addScore(p.accountKey(foldersKey, family), -links, maxSpent)
	t.addScore(p.accountKey(newShapesKey, family), -min(links, findLinks), maxSpent)
	t.addScore(p.accountKey(untriedKey, family), -evidence, maxEvidence)
	t.addScore(p.key(linkKindKey, uint64(p.parent.kind)), -evidence, maxEvidence)
}

func (t *Tracker) settleEmbed(p *page, isNew bool) {
	change := 1
	if isNew {
		change = -repeatedFiles
	}
	t.addScore(p.key(embedKindKey, uint64(embedKind([]byte(p.Entry.URL)))), change, repeatedFiles)
}

// judgeFile counts a file with new bytes as a find of the page that led to it.
func (t *Tracker) judgeFile(p *page) {
	isNew := p.isServed() && t.marks.add(p.key(fileKey, uint64(p.identity)))
	if p.Entry.IsEmbed() {
		t.settleEmbed(p, isNew)
	}
	if isNew && !t.isCalendarsPreview(p) {
		t.noteWordlessFile(p)
		t.noteFind(p)
		t.reward(p, findLinks, maxEvidence)
	}
}

// sift returns the links to follow, and counts the others that may be a loss.
func (t *Tracker) sift(p *page) (_ crawl.Links, dropped int64) {
	edition := t.editionOf(p)
	if p.own.grade == fresh {
		return p.Links, 0
	}
	p.isNarrow = t.isNarrow(p)
	kept := p.Links.Without(func(link crawl.Link) bool {
		// A saved page gets its embeds. An error page that came in place of a picture would only lead to more of itself.
		if link.Hop != crawl.HopLink && !(link.Hop == crawl.HopEmbed && p.Entry.IsEmbed()) {
			return false
		}
		key := p.key(linkKey, xxh3.Hash(link.URL))
		if !t.marks.has(key) && !isInEdition(link.URL, edition) && !t.admit(p, link.URL) {
			if saved, _ := t.savedAs(string(link.URL)); saved.url != string(link.URL) && !isTwin(link.URL, p.Entry.URL, edition) {
				dropped++
			}
			return true
		}
		t.marks.add(key)
		return false
	})
	return kept, dropped
}

func (t *Tracker) isNarrow(p *page) bool {
	unseen := 0
	for link := range p.Links.Each() {
		if link.Hop == crawl.HopLink && !t.marks.has(p.key(linkKey, xxh3.Hash(link.URL))) {
			p.hasNewLink = true
			if unseen++; unseen > narrowLinks {
				return false
			}
		}
	}
	return true
}

// admit decides on a link that the family has not had before, and charges for it.
func (t *Tracker) admit(p *page, url []byte) bool {
	if t.scores.get(p.key(bareHostsKey, 0)) == maxBareHosts && !t.marks.has(p.key(hostKey, hostOf(string(url)))) {
		return t.charge(p, newShapes, maxEvidence)
	}
	shape := t.shaper.shapeOf(url)
	known := t.knowsShape(p.key(shapeKey, shape))
	if known && p.own.grade == numbered {
		return true
	}
	link := &t.link
	link.parse(url)
	// If a shape without numbers is known, so is its only URL.
	if known && len(link.numbers) == 0 && link.tokens == 0 {
		return true
	}
	evidence := t.evidence(p, kindOf(&p.at, link))
	part := partOf(url, p.Entry.URL)
	isNumberedPart := !p.isErrorPage() && p.own.length <= maxNumberedLevels && bytes.ContainsAny(part, digits)
	switch {
	case p.isErrorPage() && p.own.run > 1:
		return t.charge(p, newShapes, maxEvidence)
	case p.own.basis != byNothing && (known || len(link.words) <= len(p.at.words) && link.depth <= p.at.depth):
		return t.charge(p, calendarViews, evidence) || link.isStepFrom(&p.at) && t.charge(p, calendarSteps, evidence)
	case isNumberedPart && len(bytes.Trim(part, digits)) == 0:
		return t.charge(p, numberedFolders, evidence)
	case known, isNumberedPart, len(link.numbers) > 0 && t.marks.has(p.key(linkedShapeKey, shape)): // A shape is new only once, however many links have it.
		return t.charge(p, knownShapes, evidence)
	}
	r := newShapes
	if p.isNarrow {
		r = fewNewShapes
	}
	admitted := t.charge(p, r, evidence)
	if admitted && link.parameters == 0 && len(link.numbers) > 0 {
		t.marks.keep(p.key(linkedShapeKey, shape))
	}
	return admitted
}

// partOf returns the name that a link adds to the URL of a folder, if that is all that it adds.
func partOf(link []byte, folder string) []byte {
	name, ok := bytes.CutPrefix(link, []byte(folder))
	if name = bytes.TrimSuffix(name, []byte("/")); !ok || !strings.HasSuffix(folder, "/") || bytes.ContainsAny(name, "/?") {
		return nil
	}
	return name
}

func (t *Tracker) charge(p *page, r rule, evidence int) bool {
	account := p.accountKey(r.account, p.own.family)
	if evidence >= r.evidence && t.scores.get(account) >= r.allowance {
		return false
	}
	t.addScore(account, 1, maxSpent)
	return true
}
