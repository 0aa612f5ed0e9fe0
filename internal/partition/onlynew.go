package partition

import (
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// noteNeeds has what a page relies on committed no later than the page.
func (p *results) noteNeeds(more []*wire.Need) {
	needs := archive.Needs(p.counts.Needs).With(more...)
	if p.counts.Needs = needs; needs.IsFull() && p.terms.Needs == nil {
		full := *p.terms
		full.Version, full.Needs = full.Version+1, needs
		p.terms = &full
	}
}

// takeFromCollection takes the part of a result that comes from the crawl's collection.
func (p *results) takeFromCollection(result *wire.Result) {
	if p.noteNeeds(result.Needs); result.SearchesOn {
		p.backlog.notes.miss()
	}
	p.backlog.notes.skip(result.Skipped)
	for _, left := range result.Leftovers {
		page := EntryOf(left.Page).InCharset(left.Found.Charset)
		p.counts.Mends = p.counts.Mends || left.Found.Scripts != 0 || hasEmbed(page, left.Found.Links)
		p.intake.addLinks(page, p.carryover.holdBacklog(page, left.Found.Links))
		p.renders.OfferAgain(page, left.Found, nil, true)
	}
}

func hasEmbed(page crawl.Entry, links crawl.Links) bool {
	for link := range links.Each() {
		if page.Follow(link).IsEmbed() {
			return true
		}
	}
	return false
}
