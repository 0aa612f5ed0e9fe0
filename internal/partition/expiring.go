package partition

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	// A URL that lasts longer than expiresSoon holds no page back.
	expiresSoon = 2 * time.Hour
	// A site whose pages are held back is looked at again so often.
	expiryPoll = 200 * time.Millisecond
	// A page that awaits its render for longer than renderPatience holds no page back. That render may itself be waiting for one.
	renderPatience = 30 * time.Second
	// A site's pages wait for renders for so long after one has found a URL that is this near to its end.
	rendersLead = 10 * time.Minute
	// These bound signingSites. A site that finds no room is not held back.
	maxSigningSites, maxSignedHosts, signingSiteBytes = 256, 4, 1024 + crawl.MaxURLBytes
)

// signingSites are the hosts whose pages have lately named URLs that expire soon, by their names.
//
// Each such page starts a clock. If pages came faster than their files can be fetched, the files would queue until their time ran out.
// So such a site gets one page in each visit, and none while its files wait at another host. At its own host they go first anyway.
// If that host is another partition's, the files wait while they are in the mail, and then for as long as that partition says.
// If only a browser finds the URLs, the site also gets no page while its last page awaits its render.
// Only the holder's memory has this, and a new holder learns it again from the site's next page.
type signingSites map[string]*signingSite

type signingSite struct {
	until time.Time // when the last of its URLs expires
	hosts []string  // others, at which those URLs lie

	rendersUntil time.Time // how long its pages wait for renders
	lastPage     string
	lastAt       time.Time
	hasNamed     bool  // such URLs, since its pages were last checked
	sentIn       int64 // the commit whose mail has the last of them, in a divided crawl
}

// note takes the links of a page that has been answered.
func (s *signingSites) note(now time.Time, page crawl.Entry, links crawl.Links) {
	s.noteLinks(now, page, links, false)
	if len(*s) == 0 || page.IsEmbed() || page.Expires() {
		return
	}
	if site := (*s)[weburl.Host(page.URL)]; site != nil && now.Before(site.rendersUntil) {
		site.lastPage, site.lastAt = page.URL, now
	}
}

// noteLinks also takes those that a page's render has found.
func (s *signingSites) noteLinks(now time.Time, page crawl.Entry, links crawl.Links, byScript bool) {
	if !links.MayExpire() {
		return
	}
	name := weburl.Host(page.URL)
	for link := range links.Each() {
		end, expires := link.Expiry()
		isLate := byScript && end.Sub(now).Abs() < rendersLead
		if !expires || !isLate && (!end.After(now) || end.Sub(now) > expiresSoon) {
			continue
		}
		site := s.add(now, name)
		if site == nil {
			return
		}
		if isLate {
			site.rendersUntil, end = now.Add(rendersLead), now.Add(rendersLead)
		}
		if site.hasNamed = true; end.After(site.until) {
			site.until = end
		}
		if host := string(weburl.HostBytes(link.URL)); host != name && len(site.hosts) < maxSignedHosts && !slices.Contains(site.hosts, host) {
			site.hosts = append(site.hosts, host)
		}
	}
}

// add returns a site's record, or nil if there is no room for it.
func (s *signingSites) add(now time.Time, name string) *signingSite {
	if *s == nil {
		*s = signingSites{}
	}
	if len(*s) == maxSigningSites && (*s)[name] == nil {
		maps.DeleteFunc(*s, func(_ string, site *signingSite) bool { return !now.Before(site.until) })
	}
	if len(*s) < maxSigningSites && (*s)[name] == nil {
		(*s)[strings.Clone(name)] = new(signingSite)
	}
	return (*s)[name]
}

// checkExpiring postpones a page of a signing site, if the visit has a request already or the site's files wait elsewhere.
// Requests that go first are never postponed, so two sites cannot wait for each other.
func (p *results) checkExpiring(now time.Time, t *task, chosen int) verdict {
	site := p.signing[t.host.name]
	if site == nil || !now.Before(site.until) || t.goesFirst() || t.item.IsScout() || !t.failures.IsNew() {
		return allowed
	}
	if site.hasNamed {
		site.hasNamed, site.sentIn = false, p.committed.GetSequence()+2 // One commit may be on its way.
	}
	hasFilesWaiting := func(name string) bool {
		if p.post.Has("http://" + name + "/") {
			return p.hasFilesWaiting(p.queue.hosts[name])
		}
		return p.hasMailOutUpTo(site.sentIn) || slices.Contains(p.others.GetExpiringAt(), digest(name))
	}
	if slices.ContainsFunc(site.hosts, hasFilesWaiting) || now.Sub(site.lastAt) < renderPatience && p.renders.Awaits(site.lastPage) {
		t.host.trouble.Pause(now.Add(expiryPoll))
		return postponed
	}
	if chosen > 0 {
		return postponed
	}
	return allowed
}

// hasFilesWaiting reports whether a host, which may be nil, is working through URLs that go before its links.
func (p *results) hasFilesWaiting(h *host) bool {
	if h == nil || h.trouble.InTrouble() || h.trouble.GivenUp() != "" || h.held || h.limit != "" {
		return false
	}
	return len(h.pages) > 0 && h.pages[0].goesFirst() || p.frontier.Embeds(h.name) > 0
}

// expiringHosts returns wire.PartStatus.ExpiringAt. Sites must not wait for a partition that waits for the pages which theirs has been granted.
func (p *results) expiringHosts() (digests []uint64) {
	maps.DeleteFunc(p.queue.expiring, func(name string, _ bool) bool { return !p.hasFilesWaiting(p.queue.hosts[name]) })
	if left, limited := p.allowance.pagesGranted(p.counts.Saved); limited && left <= 0 {
		return nil
	}
	for name := range p.queue.expiring {
		digests = append(digests, digest(name))
	}
	return digests
}
