package partition

import "github.com/harborlight/fairshare/internal/crawl"

// Crawls and schedules from before format 7 end no trap by its content, so this file still suspects traps for them.

// trapLead is by how many pages one pattern of URLs must outnumber all others before it is suspected.
const trapLead = 500

// A trapVote finds the pattern that most of a crawl's latest pages have, and were found on. It is
// Boyer and Moore's majority vote, which needs no table that a site could fill.
// A new holder begins the vote again.
type trapVote struct {
	pattern string
	lead    int
}

// watchForTrap counts a saved page in the vote, and warns of it if its pattern is far ahead.
func (p *intake) watchForTrap(e crawl.Entry) {
	if !p.spec.Scope.IsEarlier() || e.IsSeed() || e.IsEmbed() {
		return
	}
	s, pattern := &p.content.vote, crawl.TrapPattern(e.URL)
	switch {
	case pattern == "" || len(pattern) > maxExampleBytes || s.lead > 0 && pattern != s.pattern || pattern != crawl.TrapPattern(e.Via):
		s.lead = max(s.lead-1, 0)
	case s.lead < trapLead:
		s.pattern = pattern
		s.lead++
	default:
		if w := p.tally.warn(crawl.WarnTrapSuspected, 1, e.URL); w.Exclude != pattern {
			w.Example, w.Exclude = example(e.URL), pattern
		}
	}
}
