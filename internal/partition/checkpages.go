package partition

// A check of cookies can be a page too, for a visitor who has those cookies: see redirects.go. So it returns to the frontier
// if it has answered with a page, or if a link leads to it. It stays a check until it is saved.
//
// A saved URL is never asked for again. So unless a seed has passed it, a linked check is saved last, when no
// other page can need it. Its own links may lead to such pages, so it is first asked for only to see those.

import (
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/wire"
)

const onlyChecks = "it only checks cookies for other pages"

// The values of crawl.WasCheck.
const (
	checkSavedAsPage = "1"
	checkSavedLast   = "last"
	checkSavedNow    = "now" // whatever it answers
)

func wasCheck(t *task) bool { return t.item.Details.Get(crawl.WasCheck) != "" }

// passedBySeed returns the second key under which such a check is listed.
func passedBySeed(check uint64) uint64 { return ^check }

// markChecks lets the links to those pass the frontier's seen-set.
func (s *redirects) markChecks(links crawl.Links) crawl.Links {
	if s.likely+len(s.parked) > 0 {
		s.noteLinked(links)
	}
	if len(s.checks) == 0 {
		return links
	}
	var marked crawl.LinksBuilder
	for link := range links.Each() {
		switch key := digest(string(link.URL)); {
		case link.Hop == crawl.HopRedirect:
		case s.listed[passedBySeed(key)]:
			link.Details = link.Details.With(crawl.WasCheck, checkSavedAsPage)
		case s.listed[key]:
			link.Details = link.Details.With(crawl.WasCheck, checkSavedLast)
		}
		marked.AddLink(link)
	}
	return marked.Links()
}

// noteLinked remembers the links to targets that may yet turn out to be checks.
func (s *redirects) noteLinked(links crawl.Links) {
	for link := range links.Each() {
		key := digest(string(link.URL))
		if to, ok := s.awaited[key]; ok && !to.linked && link.Hop != crawl.HopRedirect {
			to.linked = true
			s.awaited[key], s.changed = to, true
		}
	}
}

// keepForLast keeps a linked check back, and has it asked for without being saved.
func (p *chains) keepForLast(t *task) {
	if t.checkKey != 0 || t.item.Details.Get(crawl.WasCheck) != checkSavedLast {
		return
	}
	if len(p.redirects.last) == maxChecks {
		t.item.Details = t.item.Details.With(crawl.WasCheck, checkSavedNow)
		return
	}
	p.redirects.last = append(p.redirects.last, t.item)
	t.item, t.checkKey = frontier.Item{Entry: t.item.Entry}, passedBySeed(digest(t.item.URL))
}

// releaseChecks lets those be saved, once the crawl has nothing else left.
func (p *chains) releaseChecks(now time.Time) {
	last := p.redirects.last
	if len(last) == 0 || len(last) < p.redirects.items() || !p.onlyRedirectsAreLeft() || p.renders.Len() > 0 || p.frontier.CountPutOff() > 0 || p.othersWork() {
		return
	}
	for i := range last {
		last[i].Details = last[i].Details.With(crawl.WasCheck, checkSavedNow)
	}
	p.redirects.last = nil
	p.takeAllIn(now, last)
}

// checkAnswered queues a check that is where a page ends up once it has come back.
func (p *chains) checkAnswered(t *task, result *wire.Result) {
	if result.Redirect != nil || result.Status >= http.StatusBadRequest {
		return
	}
	for _, r := range p.redirects.waiting() {
		if r.awaits != t.checkKey {
			continue
		}
		var target crawl.LinksBuilder
		hop := crawl.Hop(t.item.Path[len(t.item.Path)-1])
		target.AddLink(crawl.Link{URL: []byte(t.item.URL), Hop: hop, Details: t.item.Details.With(crawl.WasCheck, checkSavedAsPage)})
		p.intake.addLinks(r.item.Entry, target.Links())
		r.broken = false
	}
}

func (s *redirects) removeCheck(key uint64) {
	s.checks = slices.DeleteFunc(s.checks, func(other uint64) bool { return other == key })
	delete(s.listed, key)
	s.changed = true
}
