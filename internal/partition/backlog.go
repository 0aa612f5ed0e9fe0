package partition

// A watch takes up its collection's backlog in rounds (backlogrounds.go). The links of a round wait outside the frontier, so that they
// count against no limit and are in the way of nothing new. They enter it when the crawl has nothing else to do, as many as
// its limits have room for. The others stay in the backlog. remains.go has what the backlog learns of the crawl when it has ended.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// backlogPatience is how long the backlog waits for hosts in trouble, and for renders.
const backlogPatience = time.Minute

const (
	// maxHeldBytes bounds what each checkpoint has of them.
	maxHeldBytes  = 8 << 20
	heldPageBytes = 160 // beside its URL and its links
)

// A watchBacklog holds those links. The log has them as they were when they last grew, since to admit one twice does no harm.
type watchBacklog struct {
	rounds backlogRounds
	notes  backlogNotes

	hosts   []string // in the order in which they came
	pages   map[string][]*wire.HeldPage
	bytes   int
	changed bool // in a way that a new holder must know of

	waited     time.Duration // for pages that have failed, and for renders
	waitsSince time.Time
}

func sizeOfHeld(page *wire.HeldPage) int { return heldPageBytes + len(page.Url) + len(page.Links) }

func held(page crawl.Entry, links crawl.Links) *wire.HeldPage {
	return &wire.HeldPage{Url: page.URL, Path: page.Path, Depth: page.Depth, Seed: page.Seed, Links: links}
}

// firstLinkOf stands for them all, since they have one origin.
func firstLinkOf(page *wire.HeldPage) string {
	for link := range crawl.Links(page.Links).Each() {
		return string(link.URL)
	}
	return ""
}

func entryOfHeld(page *wire.HeldPage) crawl.Entry {
	return crawl.Entry{URL: page.Url, Path: page.Path, Depth: page.Depth, Seed: page.Seed}
}

func (a *watchBacklog) size() int {
	return a.bytes + a.notes.bytes + a.notes.skippedBytes + a.rounds.size()
}

func (a *watchBacklog) all() (pages []*wire.HeldPage) {
	for _, host := range a.hosts {
		pages = append(pages, a.pages[host]...)
	}
	return pages
}

// take returns what a commit has to hold.
func (a *watchBacklog) take(checkpoint bool) *wire.HeldLinks {
	if !a.changed && (!checkpoint || a.bytes == 0) {
		return nil
	}
	a.changed = false
	return &wire.HeldLinks{Pages: a.all()}
}

// holdBacklog keeps those of a page's links that are marked as crawl.Backlog, and returns the others.
func (p *carryover) holdBacklog(page crawl.Entry, links crawl.Links) crawl.Links {
	a, byOrigin := &p.backlog, map[string]*crawl.LinksBuilder{}
	var origins []string
	links = links.Without(func(link crawl.Link) bool {
		if link.Details.Get(crawl.Backlog) == "" {
			return false
		}
		e := page.Follow(link)
		origin := weburl.Origin(e.URL)
		if byOrigin[origin] == nil {
			byOrigin[origin], origins = new(crawl.LinksBuilder), append(origins, origin)
		}
		link.Details = e.Details.With(crawl.LinkedFile, link.Details.Get(crawl.LinkedFile)) // A held page has none to hand down.
		byOrigin[origin].AddLink(link)
		return true
	})
	for _, origin := range origins {
		kept := held(page, byOrigin[origin].Links())
		host := weburl.Host(firstLinkOf(kept))
		if a.bytes+sizeOfHeld(kept) > maxHeldBytes {
			a.notes.drop(kept)
			continue
		}
		if _, listed := a.pages[host]; !listed {
			a.hosts = append(a.hosts, host)
		}
		a.pages[host], a.bytes, a.changed = append(a.pages[host], kept), a.bytes+sizeOfHeld(kept), true
	}
	return links
}

// restoreBacklog also admits the links that a log of format 6 kept waiting for shallower pages.
func (p *carryover) restoreBacklog(log []*wire.LogEntry) {
	var latest *wire.HeldLinks
	for _, entry := range log {
		if entry.Held != nil {
			latest = entry.Held
		}
	}
	p.backlog.pages = map[string][]*wire.HeldPage{}
	p.backlog.notes.restore(p.log.position, log)
	for _, page := range latest.GetPages() {
		if others := p.holdBacklog(entryOfHeld(page), page.Links); len(others) > 0 {
			p.intake.Admit(entryOfHeld(page), others)
		}
	}
	p.backlog.changed = false
}

// leaveBacklog leaves those at some of a host's origins to the next run.
func (p *carryover) leaveBacklog(host string, leaves func(origin string) bool) {
	a := &p.backlog
	if len(a.pages[host]) == 0 {
		return
	}
	a.pages[host] = slices.DeleteFunc(a.pages[host], func(page *wire.HeldPage) bool {
		if !leaves(weburl.Origin(firstLinkOf(page))) {
			return false
		}
		a.bytes, a.changed = a.bytes-sizeOfHeld(page), true
		a.notes.drop(page)
		p.counts.Skips[string(crawl.SkipBacklog)] += countLinks(page.Links)
		p.changes.results++
		return true
	})
}

// stopBacklog is leaveBacklog for a host that has reached its own limit, or its domain's.
func (p *carryover) stopBacklog(host string, reached crawl.Skip) {
	code := crawl.WarnHostLimit
	if reached == crawl.FailDomainPages || reached == crawl.FailDomainBytes {
		code = crawl.WarnDomainLimit
	}
	for _, page := range p.backlog.pages[host] {
		for link := range crawl.Links(page.Links).Each() {
			p.tally.warn(code, 1, string(link.URL))
		}
	}
	p.leaveBacklog(host, func(string) bool { return true })
	p.backlog.rounds.close(host)
}

// concludeBacklog leaves them all to the next run, unless the finish is taken back.
func (p *carryover) concludeBacklog(c *wire.Conclusion) {
	left := p.backlog.rounds.left
	for _, page := range p.backlog.all() {
		left += countLinks(page.Links)
	}
	if why := string(crawl.SkipBacklog); left > 0 {
		c.Skips[why] = p.counts.Skips[why] + left
	}
	// The leader corrects this count when it stores the backlog, but users may look before that.
	if over := p.frontier.Stats().Pending + p.frontier.CountPutOff() - backlogs.MaxURLs; over > 0 && p.spec.Collection != "" {
		c.Warnings = append(c.Warnings, &wire.Warning{Code: string(crawl.WarnBacklogFull), Count: over})
	}
}

func countLinks(links crawl.Links) (n int64) {
	for range links.Each() {
		n++
	}
	return n
}

// awaitsBacklog reports whether the crawl has some of its backlog still to take up. At a limit that is only the embeds.
func (p *carryover) awaitsBacklog() bool {
	r := &p.backlog.rounds
	if r.running || p.takesUpBacklog() && r.scope == nil {
		return true
	}
	return p.limits.reached == "" && (p.backlog.bytes > 0 || p.needsRound())
}

// reviewWatchBacklog admits some if it is time. They wait for a while for pages that have failed, since those may yet lead to
// news. If that would waste a short run, they go on one at a time, so that such news finds hardly any before it.
func (p *carryover) reviewWatchBacklog(now time.Time) {
	a, q := &p.backlog, p.queue
	if !p.awaitsBacklog() {
		return
	}
	if !a.waitsSince.IsZero() {
		a.waited, a.waitsSince = a.waited+now.Sub(a.waitsSince), time.Time{}
	}
	if !p.run || p.handOver.leaving || p.limits.reached != "" || q.inPhase[working] > q.putOffHosts || p.frontier.CountPutOff() > 0 {
		return
	}
	if !p.frontier.AllReported() && !p.chains.onlyRedirectsAreLeft() {
		return
	}
	a.waitsSince = now
	seconds := p.allowance.MaxSeconds
	switch {
	case a.waited > backlogPatience:
		p.admitBacklog(now, plenty)
	case p.renders.Len() > 0 || !p.rereads.Idle(p.frontier.Stats()):
	case p.chains.onlyRedirectsAreLeft() || p.chains.onlyOthersEmbedsAreLeft():
		p.admitBacklog(now, plenty)
	case seconds != nil && a.waited.Seconds() >= float64(*seconds)/4:
		p.admitBacklog(now, 1)
	}
}

// roomForBacklog is how many max_frontier has room for.
func (p *carryover) roomForBacklog() int64 {
	room, pending := p.budget.frontierRoom(), p.frontier.Stats().Pending
	if p.chains.onlyRedirectsAreLeft() {
		pending = 0
	}
	if limit := p.allowance.MaxFrontier; limit != nil {
		room = min(room, *limit-pending)
	}
	return room
}

// admitBacklog admits up to so many at each host that has no other new pages. If there is none to admit, it asks for another round.
func (p *carryover) admitBacklog(now time.Time, each int64) {
	a, room, inDomain := &p.backlog, p.roomForBacklog(), map[string]int64{}
	if left, limited := p.allowance.pagesLeft(p.counts.Saved); limited { // Hosts do not share this room, or a dead one could take it all.
		each = min(each, left)
	}
	seen, roomBefore := 0, room
	for ; seen < len(a.hosts) && room > 0; seen++ {
		name := a.hosts[seen]
		if h := p.queue.hosts[name]; h != nil && h.newPages() > 0 {
			continue
		}
		h, site := p.hosts.host(now, name), name
		if limitsDomains(p.allowance.Limits) {
			site = crawl.RegisteredDomain(name)
		}
		own, reached := p.budget.roomAt(h)
		if p.hosts.hostChanged(now, h); reached != "" {
			p.stopBacklog(name, reached)
		}
		n := p.admitBacklogAt(name, min(each, room, max(own/2, 1)-inDomain[site])) // Redirects need room too.
		room, inDomain[site] = room-n, inDomain[site]+n
	}
	left := slices.DeleteFunc(slices.Clone(a.hosts[:seen]), func(name string) bool {
		isDone := len(a.pages[name]) == 0
		if isDone {
			delete(a.pages, name)
		}
		return isDone
	})
	a.hosts = a.hosts[seen-len(left):]
	copy(a.hosts, left)
	if !a.rounds.running && !a.rounds.due && p.needsRound() && room == roomBefore {
		a.rounds.due = true
		p.cfg.Wake()
	}
}

// admitBacklogAt returns how many it has admitted, whether or not the frontier knew them.
func (p *carryover) admitBacklogAt(host string, most int64) (n int64) {
	a := &p.backlog
	for n < most && len(a.pages[host]) > 0 {
		page := a.pages[host][0]
		var first, rest crawl.LinksBuilder
		for link := range crawl.Links(page.Links).Each() {
			if n < most {
				first.AddLink(link)
				n++
			} else {
				rest.AddLink(link)
			}
		}
		p.intake.addLinks(entryOfHeld(page), first.Links())
		if a.bytes -= sizeOfHeld(page); len(rest.Links()) == 0 {
			a.pages[host][0], a.pages[host] = nil, a.pages[host][1:]
		} else { // A commit may be reading the old one.
			a.pages[host][0] = held(entryOfHeld(page), rest.Links())
			a.bytes += sizeOfHeld(a.pages[host][0])
		}
		p.cfg.Wake()
	}
	return n
}
