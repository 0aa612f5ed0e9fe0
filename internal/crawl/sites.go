package crawl

// This file says where a site ends when that is not at its host's name: it has a second name
// with www, or it has moved into one folder of a platform.

import (
	"bytes"
	"net/netip"
	"strings"

	"golang.org/x/net/publicsuffix"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// The values of ScopeRules.WWW.
const (
	WWWTogether = "together"
	WWWApart    = "apart"
)

// IsEarlier reports whether the rules were stored before they had the field WWW. Such a crawl keeps the two names apart,
// follows actions, takes in all of a host that a seed moves to, and has no trap rules but those for URLs.
func (r *ScopeRules) IsEarlier() bool { return r.WWW == "" }

// JudgesContent reports whether the crawl ends traps by what their pages hold.
func (s *Scope) JudgesContent() bool { return s.rules.SkipTraps && !s.rules.IsEarlier() }

// bare cuts the www from a text that begins with a host's name, unless the scope keeps the two names apart.
func (s *Scope) bare(text []byte) []byte {
	rest, ok := bytes.CutPrefix(text, []byte("www."))
	if !ok || s.rules.WWW != WWWTogether {
		return text
	}
	return rest
}

// domainOf is bare for the kind domain, in which www.gov.uk must not stand for all under gov.uk.
func (s *Scope) domainOf(host []byte) string {
	name := string(s.bare(host))
	if suffix, _ := publicsuffix.PublicSuffix(name); suffix == name {
		return string(host)
	}
	return name
}

// RegisteredDomain returns the name under a public suffix to which a host belongs, such as example.co.uk
// or someone.github.io. An address, and a name that is a suffix itself, is a domain of its own.
func RegisteredDomain(host string) string {
	host = strings.TrimSuffix(host, ".")
	if _, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return host
	}
	if domain, err := publicsuffix.EffectiveTLDPlusOne(host); err == nil {
		return domain
	}
	return host
}

// MovesToFolder reports whether a seed's redirect leads into what looks like one member's folder on another's host.
func (s *Scope) MovesToFolder(seed, target string) bool {
	if !s.hasFolders() || s.covers([]byte(target)) || len(urlwords.MemberFolder([]byte(target))) == 0 {
		return false
	}
	before, after := strings.TrimPrefix(weburl.Host(seed), "www."), strings.TrimPrefix(weburl.Host(target), "www.")
	if before == after {
		return !s.covers([]byte(seed)) && !s.listed // It had moved already.
	}
	name, _, _ := strings.Cut(before, ".")
	return !strings.HasPrefix(after, name+".") && !strings.HasSuffix(after, "."+before)
}

func (s *Scope) hasFolders() bool {
	return !s.rules.IsEarlier() && (s.rules.Kind == ScopeHost || s.rules.Kind == ScopeDomain)
}

// staysInFolder reports whether a link stays in the folder that a seed has moved to. That needs no list of such
// folders: a page that neither a seed nor a pattern covers, and that is no embed, can have come in no other way.
func (s *Scope) staysInFolder(from Entry, url []byte) bool {
	if !s.hasFolders() || from.IsEmbed() || weburl.Host(from.URL) != string(weburl.HostBytes(url)) {
		return false
	}
	page := []byte(from.URL)
	folder := urlwords.MemberFolder(page)
	return (s.retry == nil || !s.retry.IsGuest(from)) && len(folder) > 0 && bytes.Equal(folder, urlwords.MemberFolder(url)) && !s.matcher.Match(s.include, page)
}

// StaysOnPlatform reports whether a seed's redirect leads to a member's folder on the same host. It has no need to
// widen the scope: either that has the host, or the seed has come there by a move into a folder.
func (s *Scope) StaysOnPlatform(seed, target string) bool {
	return s.hasFolders() && s.SeedKey(seed) == s.SeedKey(target) && len(urlwords.MemberFolder([]byte(target))) > 0
}

// mayStandForASeed is false of a page that may be in the crawl only because a seed has moved to its folder, and if the scope needs no such help.
func (s *Scope) mayStandForASeed(page Entry) bool {
	if s.retry != nil {
		return !s.retry.HasScopeFor(page)
	}
	return page.Path == "" || !s.hasFolders() || len(urlwords.MemberFolder([]byte(page.URL))) == 0
}
