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
	// These bound signingSites. A site that finds no room is not held back.
	maxSigningSites, maxSignedHosts, signingSiteBytes = 256, 4, 1024
)

// signingSites are the hosts whose pages have lately named URLs that expire soon, by their names.
//
// Each such page starts a clock. If pages came faster than their files can be fetched, the files would queue until their time ran out.
// So such a site gets one page in each visit, and none while its files wait at another host. At its own host they go first anyway.
// Only the holder's memory has this, and a new holder learns it again from the site's next page.
type signingSites map[string]*signingSite

type signingSite struct {
	until time.Time // when the last of its URLs expires
	hosts []string  // others, at which those URLs lie
}

// note takes the links of a page.
func (s *signingSites) note(now time.Time, page crawl.Entry, links crawl.Links) {
	if !links.MayExpire() {
		return
	}
	name := weburl.Host(page.URL)
	for link := range links.Each() {
		end, expires := link.Expiry()
		if !expires || !end.After(now) || end.Sub(now) > expiresSoon {
			continue
		}
		site := s.add(now, name)
		if site == nil {
			return
		}
		if end.After(site.until) {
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
	hasFilesWaiting := func(name string) bool {
		h := p.queue.hosts[name]
		if h == nil || h.trouble.InTrouble() || h.trouble.GivenUp() != "" || h.held || h.limit != "" {
			return false
		}
		return len(h.pages) > 0 && h.pages[0].goesFirst() || p.frontier.Embeds(name) > 0
	}
	if slices.ContainsFunc(site.hosts, hasFilesWaiting) {
		t.host.trouble.Pause(now.Add(expiryPoll))
		return postponed
	}
	if chosen > 0 {
		return postponed
	}
	return allowed
}
