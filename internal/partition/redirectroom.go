package partition

// A held redirect takes room within the limits on pages. But one that may come back is not worth saving before its target has been
// asked, since it would stand for its page for good. So it lends its room to one request at a time, and if that
// room is then gone, or a limit stops its target, it is itself a link beyond the limit.

import "github.com/harborlight/fairshare/internal/crawl"

// heldPages counts held redirects by whether they may well come back.
type heldPages struct{ likely, unlikely int64 }

// heldByPlace has those that the limits of each host, and of each domain, must leave room for.
type heldByPlace struct{ pagesAt, pagesIn map[string]heldPages }

// leave returns how much of some room is left for requests.
func (h heldPages) leave(room int64) int64 {
	room -= h.unlikely
	return max(room-h.likely, min(room, 1))
}

func (s *redirects) pages() heldPages {
	return heldPages{likely: int64(s.likely), unlikely: int64(len(s.held) - s.likely)}
}

// stopAt tells the redirects that wait for a target that a limit has stopped it.
func (s *redirects) stopAt(key uint64, why crawl.Skip) {
	if !s.isAwaited(key) {
		return
	}
	for _, r := range s.held {
		if r.awaits == key {
			r.beyond = why
		}
	}
}

// lacksRoom drops a redirect that is beyond a limit, or holds it until the pages on loan show whether it is. It reports whether it did either.
func (p *Partition) lacksRoom(t *task, r *heldRedirect) bool {
	if r.unlikely || t.checkKey != 0 || len(r.result.Redirect.Records) == 0 {
		return false
	}
	limits, h, waits := p.spec.Limits, t.host, false
	check := func(limit *int64, used int64, held heldPages, lent int64, why crawl.Skip) {
		if room := *limit - used - held.unlikely; room <= 0 && why != "" {
			r.beyond = why
		} else if room <= lent {
			waits = true
		}
	}
	if limits.MaxPages != nil { // The crawl ends there, and what it has not saved stays pending.
		check(limits.MaxPages, p.counts.Saved, p.redirects.pages(), p.pagesOnLoan(), "")
	}
	if limits.MaxPagesPerHost != nil && !p.isEmbed(t.item.Entry) {
		check(limits.MaxPagesPerHost, p.frontier.Used(h.name).Pages, p.redirects.pagesAt[h.name], int64(h.lent), crawl.FailHostPages)
	}
	if limits.MaxPagesPerDomain != nil && !p.isEmbed(t.item.Entry) {
		d := p.domainOf(h)
		used, _ := p.frontier.UsedBy(d.usage)
		check(limits.MaxPagesPerDomain, used.Pages, p.redirects.pagesIn[d.name], int64(d.lent), crawl.FailDomainPages)
	}
	switch {
	case r.beyond != "":
		p.dropLink(t, r.beyond)
	case waits:
		p.redirects.keep(r)
		p.redirects.cramped = true
		p.drop(t)
	}
	return r.beyond != "" || waits
}
