package novelty

// A site can draw a new picture for each page of an endless calendar, and a gallery can have pages without a word of their own.
//
// The two differ if the picture is only a preview, such as og:image, which the page does not show. A preview never makes its page
// fresh. Its file counts as a find like any other, since a script may show it, except on a calendar's barren page.
//
// They look the same if the page shows the picture. Such pages lose no link, and the Verdict says when they may be a trap.

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// maxPreviews of a page are known as such. Any further ones count as finds.
const maxPreviews = 16

// Preview takes the place of Link for an embed that the page does not show.
func (s *Sketcher) Preview(url []byte) {
	s.sums.embeds += uint32(xxh3.Hash(url))
	if s.previews.len() < maxPreviews {
		s.previews = s.previews.with(uint32(xxh3.Hash(url)))
	}
}

// noteShown takes an embed that the page shows. A preview of the same URL stands before it, in the page's head, and is none after all.
func (s *Sketcher) noteShown(url []byte) {
	for i := s.previews.len() - 1; i >= 0; i-- {
		if s.previews.at(i) == uint32(xxh3.Hash(url)) {
			s.previews = slices.Delete(s.previews, 4*i, 4*i+4)
		}
	}
}

// markPreviews remembers those of a calendar's barren page.
func (t *Tracker) markPreviews(p *page) {
	if p.own.grade != barren || p.own.basis == byNothing {
		return
	}
	for i := range p.previews.len() {
		t.marks.add(p.key(previewKey, uint64(p.previews.at(i))))
	}
}

// isCalendarsPreview reports whether a file is one of those, or is where one has redirected.
func (t *Tracker) isCalendarsPreview(p *page) bool {
	isMarked := func(url string) bool { return t.marks.has(p.key(previewKey, uint64(uint32(xxh3.HashString(url))))) }
	return p.parent.basis != byNothing && (isMarked(p.Entry.URL) || p.Entry.IsTarget() && isMarked(p.Entry.Via))
}

// noteWordlessFile takes a file with new bytes. If it is an embed, and its site's latest page had no new words, the next such page counts.
func (t *Tracker) noteWordlessFile(p *page) {
	if p.Entry.IsEmbed() && t.scores.get(p.key(wordlessKey, 0)) > 0 {
		t.addScore(p.key(wordlessFilesKey, 0), 1, maxEvidence)
	}
}

// countWordless counts a site's pages in a row that have brought new pictures and no new words. It reports whether they may be a
// trap: they are more than a pager's allowance, and they lead on from each other, unlike those to which one index links.
func (t *Tracker) countWordless(p *page) (mayBeTrap bool) {
	if p.flags&(isUnread|isShell) != 0 || p.Entry.IsEmbed() {
		return false
	}
	pages, firstDepth, files := p.key(wordlessKey, 0), p.key(wordlessDepthKey, 0), p.key(wordlessFilesKey, 0)
	switch count := t.scores.get(pages); {
	case p.hasNewWords:
		t.addScore(pages, -count, knownShapes.allowance)
	case count == 0:
		t.scores.put(pages, 1)
		t.scores.put(firstDepth, int(p.Entry.Depth))
	case t.scores.get(files) > 0:
		t.addScore(files, -1, maxEvidence)
		t.addScore(pages, 1, knownShapes.allowance)
		return count == knownShapes.allowance && int(p.Entry.Depth) > t.scores.get(firstDepth)+nearRun
	}
	return false
}
