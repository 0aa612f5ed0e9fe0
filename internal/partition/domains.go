package partition

// The hosts of a registered domain share its limits. While those might be reached by the pages that are on loan, or the
// domain's usage is still being read, a host's links wait in the domain's line. A crawl without such limits has no domains in memory.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
)

// A host that is let out of the line may not use its room, as when it must fetch robots.txt first. The next goes after domainReview.
const domainReview = 100 * time.Millisecond

// A domain is known only while one of its hosts is.
type domain struct {
	name    string
	usage   frontier.Domain
	known   bool // its usage, as of the last review. If that changed within checkRoom, a host would be held in no line
	line    frontier.Line
	hosts   int
	lent    int     // pages of them all
	waiting []*host // oldest first. Some may have left the line since
}

// A membership is a host's part in its domain.
type membership struct {
	domain         *domain // nil while the crawl has had no limits for domains
	lentInDomain   int
	waitsForDomain bool
}

type domains struct {
	byName map[string]*domain
	due    map[*domain]time.Time // when those in their lines may find room
}

func limitsDomains(l crawl.Limits) bool {
	return l.MaxPagesPerDomain != nil || l.MaxBytesPerDomain != nil
}

// domainOf returns a host's domain, with the host's loans counted.
func (p *budget) domainOf(h *host) *domain {
	all := &p.queue.domains
	if h.domain == nil {
		name := crawl.RegisteredDomain(h.name)
		if all.byName[name] == nil {
			d := &domain{name: name, usage: p.frontier.OpenDomain(name), line: lineOf("domain " + name)}
			_, d.known = p.frontier.UsedBy(d.usage)
			all.byName[name] = d
		}
		h.domain = all.byName[name]
		h.domain.hosts++
	}
	all.countLent(h, h.lent)
	return h.domain
}

func (all *domains) countLent(h *host, lent int) {
	d := h.domain
	if lent < h.lentInDomain && len(d.waiting) > 0 {
		all.due[d] = time.Time{}
	}
	d.lent, h.lentInDomain = d.lent+lent-h.lentInDomain, lent
}

// roomIn is roomAt for the limits of a domain.
func (p *budget) roomIn(d *domain) (room int64, reached crawl.Skip) {
	limits := &p.allowance.Limits
	if !limitsDomains(*limits) {
		return plenty, ""
	}
	if !d.known {
		return 0, ""
	}
	used, _ := p.frontier.UsedBy(d.usage)
	b := quota{limits.MaxPagesPerDomain, limits.MaxBytesPerDomain, crawl.FailDomainPages, crawl.FailDomainBytes}
	return b.room(used, p.redirects.pagesIn[d.name], d.lent, limits.MaxBodyBytes)
}

// waitForDomain puts a host in its domain's line if that has no room, and otherwise takes it out. It reports which.
func (p *budget) waitForDomain(h *host) bool {
	if h.domain == nil {
		return false
	}
	room, reached := p.roomIn(p.domainOf(h))
	waits := room <= 0 && reached == ""
	if waits && !h.waitsForDomain {
		h.domain.waiting = append(h.domain.waiting, h)
	}
	h.waitsForDomain = waits
	return waits
}

// reviewDomains lets hosts out of their domains' lines. It returns when to look again, or zero.
func (p *budget) reviewDomains(now time.Time) time.Time {
	all := &p.queue.domains
	if len(all.byName) == 0 {
		return time.Time{}
	}
	for _, name := range p.frontier.ReadDomains() {
		if d := all.byName[name]; d != nil {
			_, d.known = p.frontier.UsedBy(d.usage)
			all.due[d] = now
		}
	}
	for d, at := range all.due {
		if at.After(now) {
			continue
		}
		room, reached := p.roomIn(d)
		all.due[d] = now.Add(domainReview)
		if room <= 0 && reached == "" {
			delete(all.due, d)
		}
		for len(d.waiting) > 0 && (room > 0 || reached != "") {
			h := d.waiting[0]
			if d.waiting[0], d.waiting = nil, d.waiting[1:]; h.waitsForDomain {
				h.waitsForDomain, room = false, room-1
				p.hosts.hostChanged(now, h)
			}
		}
		if len(d.waiting) == 0 {
			delete(all.due, d)
		}
	}
	if len(all.due) == 0 {
		return time.Time{}
	}
	return now.Add(domainReview)
}

// leaveDomain is for a host that is being forgotten.
func (p *budget) leaveDomain(h *host) {
	all, d := &p.queue.domains, h.domain
	if d == nil {
		return
	}
	if h.limit != "" && p.queue.window.turns != nil { // It has needed no turn, so its line moves quickly.
		p.queue.window.turns[d.line]++
	}
	all.countLent(h, 0)
	h.membership = membership{}
	if d.hosts--; d.hosts == 0 {
		p.frontier.ReleaseDomain(d.usage)
		delete(all.byName, d.name)
		delete(all.due, d)
	} else if len(d.waiting) > 2*d.hosts {
		d.waiting = slices.DeleteFunc(d.waiting, func(h *host) bool { return !h.waitsForDomain })
	}
}
