package crawl

import (
	"iter"
	"maps"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// Trust says where a user has sent a crawl, and so where its secrets may go. It is made of
// the seeds as they were given, and never changes: no redirect, frame or script can add to it.
//
// Each map has true for a name that is trusted over plain http too.
type Trust struct {
	hosts   map[string]bool // of the seeds; true if any of a host's is http
	bare    map[string]bool // the same without www; true if all are http
	domains map[string]bool // the hosts and the names above them, up to the registered ones; likewise
	isWide  bool            // the user has asked for the seeds' subdomains too
}

// NewTrust takes the seeds that the user gave, normalised.
func NewTrust(rules ScopeRules, seeds []string) *Trust {
	t := &Trust{hosts: map[string]bool{}, bare: map[string]bool{}, domains: map[string]bool{}, isWide: rules.Kind == ScopeDomain}
	for _, seed := range seeds {
		t.hosts[weburl.Host(seed)] = t.hosts[weburl.Host(seed)] || !isSecure(seed)
	}
	for host, plain := range t.hosts {
		note := func(names map[string]bool, name string) {
			others, known := names[name]
			names[name] = plain && (others || !known)
		}
		note(t.bare, withoutWWW(host))
		for _, name := range namesAbove(host) {
			note(t.domains, name)
		}
	}
	return t
}

func isSecure(url string) bool { return strings.HasPrefix(url, "https:") }

// withoutWWW leaves a name such as www.gov.uk, which must not stand for all under gov.uk.
func withoutWWW(host string) string {
	if host == RegisteredDomain(host) {
		return host
	}
	return strings.TrimPrefix(host, "www.")
}

// namesAbove returns a host, and the names above it up to its registered domain.
func namesAbove(host string) []string {
	names := []string{host}
	for site := RegisteredDomain(host); len(strings.TrimSuffix(host, ".")) > len(site); names = append(names, host) {
		_, host, _ = strings.Cut(host, ".")
	}
	return names
}

func allows(names map[string]bool, name, url string) bool {
	plain, known := names[name]
	return plain || known && isSecure(url)
}

// Hosts yields those of the seeds, and whether each is trusted over plain http.
func (t *Trust) Hosts() iter.Seq2[string, bool] { return maps.All(t.hosts) }

// HasSeedAt reports whether a URL has the host of a seed, whatever its scheme.
func (t *Trust) HasSeedAt(url string) bool {
	_, known := t.hosts[weburl.Host(url)]
	return known
}

// HasSeedUnder reports whether a domain is a seed's host, or lies above one.
func (t *Trust) HasSeedUnder(domain string) bool {
	_, known := t.domains[domain]
	return known
}

// Covers reports whether a URL has the very host of a seed, and is no less secure. Only there do headers and passwords go.
func (t *Trust) Covers(url string) bool { return allows(t.hosts, weburl.Host(url), url) }

// IsHome is Covers, but also takes a host's other name, with or without www, and its subdomains if the scope is the domain.
func (t *Trust) IsHome(url string) bool {
	if t.HasSeedAt(url) {
		return t.Covers(url)
	}
	return allows(t.bare, withoutWWW(weburl.Host(url)), url) || t.isWide && t.IsBelowHome(url)
}

// IsBelowHome is IsHome as if the scope were the domain.
func (t *Trust) IsBelowHome(url string) bool { return t.nearestAllows(t.bare, url) }

// IsNearHome reports whether a URL has the registered domain of a seed, and is no less secure than the seeds nearest to it.
func (t *Trust) IsNearHome(url string) bool { return t.nearestAllows(t.domains, url) }

func (t *Trust) nearestAllows(names map[string]bool, url string) bool {
	if t.HasSeedAt(url) {
		return t.Covers(url)
	}
	for _, name := range namesAbove(weburl.Host(url)) {
		if _, known := names[name]; known {
			return allows(names, name, url)
		}
	}
	return false
}
