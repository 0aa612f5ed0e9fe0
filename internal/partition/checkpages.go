package partition

// A check of cookies can be a page too, for a visitor who has those cookies: see redirects.go. So it returns to the frontier
// if it has answered with a page, or if a link leads to it and a seed has passed it. It stays a check until it is saved.
// A link to any other check is not followed, since other pages still need that, and a saved URL is never asked for again.

import (
	"net/http"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const onlyChecks = "it only checks cookies for other pages"

func wasCheck(t *task) bool { return t.item.Details.Get(crawl.WasCheck) != "" }

// passedBySeed returns the second key under which such a check is listed.
func passedBySeed(check uint64) uint64 { return ^check }

// markChecks lets the links to those pass the frontier's seen-set.
func (s *redirects) markChecks(links crawl.Links) crawl.Links {
	if len(s.checks) == 0 {
		return links
	}
	var marked crawl.LinksBuilder
	for link := range links.Each() {
		if link.Hop != crawl.HopRedirect && slices.Contains(s.checks, passedBySeed(digest(string(link.URL)))) {
			link.Details = link.Details.With(crawl.WasCheck, "1")
		}
		marked.AddLink(link)
	}
	return marked.Links()
}

// checkAnswered queues a check that is where a page ends up once it has come back.
func (p *Partition) checkAnswered(t *task, result *wire.Result) {
	if result.Redirect != nil || result.Status >= http.StatusBadRequest {
		return
	}
	for _, r := range p.redirects.held {
		if r.awaits != t.checkKey {
			continue
		}
		var target crawl.LinksBuilder
		hop := crawl.Hop(t.item.Path[len(t.item.Path)-1])
		target.AddLink(crawl.Link{URL: []byte(t.item.URL), Hop: hop, Details: t.item.Details.With(crawl.WasCheck, "1")})
		p.addLinks(r.item.Entry, target.Links())
		r.broken = false
	}
}

func (s *redirects) removeCheck(key uint64) {
	s.checks = slices.DeleteFunc(s.checks, func(other uint64) bool { return other == key })
	s.changed = true
}
