package crawl

import (
	"bytes"
	"fmt"
	"maps"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxHostBytes is the longest name that DNS allows. It bounds what an unchecked link can cost.
const maxHostBytes = 253

// MaxOutsideHosts is how many of the hosts out of scope a page reports, and a crawl remembers.
const MaxOutsideHosts = 16

// maxRecentSeeds bounds what each Widen copies.
const maxRecentSeeds = 128

// A Scope decides which of the URLs that a crawl finds belong to it. It never
// changes, so any number of goroutines may use it.
//
// The kinds host and domain look at the host name alone, whatever the scheme
// and the port. The kind prefix takes a seed up to the last slash of its path,
// in either scheme: sites move to https without becoming other sites.
type Scope struct {
	rules            ScopeRules
	include, exclude Patterns
	matcher          Matcher

	// What the kind keeps of each seed. Those that Widen added lately lie
	// apart, so that it need not copy them all.
	seeds, recent map[string]bool

	actions    urlwords.ActionRule // see SignedIn
	oneVisitor bool                // see ForOneVisitor
	oneUser    bool                // see ForOneUser
	nofollow   bool                // see ObeyingNofollow
	listed     bool                // see WithLists
	retry      *Retry              // see ForRetry
	page       string              // what the kind keeps of the page that was given to At
}

// NewScope returns the scope of a crawl with these seeds. CheckPatterns must have accepted the patterns.
func NewScope(rules ScopeRules, seeds []string) (*Scope, error) {
	switch rules.Kind {
	case ScopePage, ScopePrefix, ScopeHost, ScopeDomain, ScopeAny:
	default:
		return nil, fmt.Errorf("scope.kind: %q is not page, prefix, host, domain or any", rules.Kind)
	}
	s := &Scope{rules: rules, include: NewPatterns(rules.Include), exclude: NewPatterns(rules.Exclude), seeds: make(map[string]bool)}
	for i, seed := range seeds {
		url, err := ParseSeed(seed)
		if err != nil {
			return nil, fmt.Errorf("seeds[%d]: %w", i, err)
		}
		s.seeds[s.SeedKey(url)] = true
	}
	return s, nil
}

// Widen returns the scope with one more seed, which is normalised: the target
// of a seed's redirect. It returns s itself if that would change nothing.
func (s *Scope) Widen(seed string) *Scope {
	if s.covers([]byte(seed)) {
		return s
	}
	wider := *s
	wider.recent = map[string]bool{s.SeedKey(seed): true}
	maps.Copy(wider.recent, s.recent)
	if len(wider.recent) > maxRecentSeeds {
		maps.Copy(wider.recent, s.seeds)
		wider.seeds, wider.recent = wider.recent, nil
	}
	return &wider
}

// WithLists returns the scope of a crawl that has further seeds, in lists which are too long to keep
// here. Admit then lets the links pass that those might cover, and marks them as unchecked.
func (s *Scope) WithLists() *Scope {
	other := *s
	other.listed = true
	return &other
}

// ForRetry returns the scope of a retry, which must have been made from its GivenSeeds. Those lack the
// seeds of lists and the targets of redirects, so At also takes in all that a page would as a seed.
func (s *Scope) ForRetry(retry *Retry) *Scope {
	other := *s
	other.retry = retry
	return &other
}

// ObeyingNofollow returns the scope without the links of pages that ask crawlers not to follow them.
// Only whoever reads a page can know that, so Admit does not.
func (s *Scope) ObeyingNofollow() *Scope {
	other := *s
	other.nofollow = true
	return &other
}

// ObeysNofollow reports whether the scope was made by ObeyingNofollow.
func (s *Scope) ObeysNofollow() bool { return s.nofollow }

// Listed reports whether the scope was made by WithLists.
func (s *Scope) Listed() bool { return s.listed }

// At returns the scope for the links of one page, which leaves fewer of them unchecked. If some
// seed covers the page, it also covers all that the page would as a seed, which is most of its links.
func (s *Scope) At(page Entry) *Scope {
	if !s.listed && s.retry == nil || s.retry != nil && s.retry.IsGuest(page) {
		return s
	}
	linked := s.retry != nil || strings.HasSuffix(page.Path, string(HopLink))
	guessed := s.rules.TrySitemap && page.URL == GuessedSitemap(page.URL)
	if !page.IsSeed() && (!linked || guessed || s.matcher.Match(s.include, []byte(page.URL))) {
		return s // Something else than a seed may have let it in.
	}
	if !s.mayStandForASeed(page) {
		return s
	}
	other := *s
	other.page = s.SeedKey(page.URL)
	return &other
}

// GuessedSitemap returns the URL that try_sitemap adds for a seed, whether or not it is in scope.
func GuessedSitemap(seed string) string { return weburl.Origin(seed) + "/sitemap.xml" }

// SeedKey returns what the scope's kind keeps of a seed: its URL, folder or host, or nothing.
func (s *Scope) SeedKey(url string) string {
	host, hostAndPath, _ := weburl.Split([]byte(url))
	switch s.rules.Kind {
	case ScopePage:
		return url
	case ScopePrefix:
		return string(respell(s.bare(hostAndPath[:bytes.LastIndexByte(hostAndPath, '/')+1]), upperHex))
	case ScopeDomain:
		return s.domainOf(host)
	case ScopeAny:
		return ""
	}
	return string(s.bare(host))
}

// GoesByHost reports whether the scope's kind takes in all of a host's URLs or none.
func (s *Scope) GoesByHost() bool { return s.rules.Kind == ScopeHost || s.rules.Kind == ScopeDomain }

// CoversHost reports whether the scope's kind takes in the whole of a host, as one of the crawl's own.
func (s *Scope) CoversHost(host string) bool {
	return s.GoesByHost() && s.covers([]byte("http://"+host+"/"))
}

// Exclusions returns the patterns that narrow the scope.
func (s *Scope) Exclusions() Patterns { return s.exclude }

// HasPatterns reports whether Admit runs a user's patterns, which can take a second over one URL.
func (s *Scope) HasPatterns() bool { return len(s.rules.Include)+len(s.rules.Exclude) > 0 }

// MatchingWith returns the same scope, but its Admit runs the patterns with m.
func (s *Scope) MatchingWith(m Matcher) *Scope {
	other := *s
	other.matcher = m
	return &other
}

// Admit returns why a link of the page from is not to be followed. If it is, Admit returns "", and the link as it is to be passed on.
// One that it refuses is unchecked if it lies beyond max_depth, and the crawl's lists may cover it.
func (s *Scope) Admit(from Entry, link Link) (Link, Skip) {
	link, skip := s.judge(from, link)
	if skip == "" {
		link = withExpiry(from, link)
	}
	return link, skip
}

func (s *Scope) judge(from Entry, link Link) (Link, Skip) {
	if link.Hop == HopFile { // It is taken from a path, and has been judged a file before.
		link.Hop, link.Details = HopLink, link.Details.With(CalledFile, "1")
	}
	url, hop := link.URL, link.Hop
	switch {
	case len(url) > MaxURLBytes: // First, so that no pattern runs over a huge URL.
		return link, SkipLength
	case s.matcher.Match(s.exclude, url):
		return link, SkipExcluded
	case hop == HopRedirect && s.IsLeaf(from):
		return s.admitTargetOfFile(from, link)
	case s.reaches(from, url, hop):
		if skip := s.checkWay(from, link); skip != "" {
			return link, skip
		}
		return s.askLists(from, s.markStranger(from, link)), ""
	}
	if s.mayBeListed(from, url, hop) {
		switch s.checkWay(from, link) {
		case "":
			link.Unchecked = true
			return link, ""
		case SkipDepth:
			link.Unchecked = true
			return link, SkipScope
		}
	}
	if link, isFollowed := s.FromOutside(from, link); isFollowed {
		return link, s.checkWay(from, link)
	}
	return link, SkipScope
}

// mayBeListed reports whether a seed in the crawl's lists may cover a link.
func (s *Scope) mayBeListed(from Entry, url []byte, hop Hop) bool {
	return s.listed && !from.embeds(hop) && len(weburl.HostBytes(url)) <= maxHostBytes
}

// checkWay applies max_depth, and the rules for traps and actions.
func (s *Scope) checkWay(from Entry, link Link) Skip {
	url, hop := link.URL, link.Hop
	switch {
	case hop == HopLink && s.rules.MaxDepth != nil && int64(from.Depth) >= int64(*s.rules.MaxDepth):
		return SkipDepth
	case hop != HopLink && len(from.Path)-len(strings.TrimRight(from.Path, "RE")) >= maxHopsWithoutLink:
		return SkipHops
	case hop == HopLink && s.rules.SkipTraps && isKnownTrap(url):
		return SkipKnownTrap
	case s.isAction(from, link):
		return SkipAction
	case s.isSwitch(from, link):
		return SkipSwitch
	}
	if skip := checkPath(url); skip != "" && (s.rules.SkipTraps || s.rules.IsEarlier()) && !endsItsWay(from, url, hop) {
		return skip
	}
	return ""
}

func (s *Scope) reaches(from Entry, url []byte, hop Hop) bool {
	switch {
	case from.embeds(hop):
		return s.rules.Embeds
	case hop == HopRedirect && from.IsSeed() && (s.retry == nil || s.retry.WasSeed(from) || s.retry.WasEmbed(from)): // A retried link's is judged as a link's.
		return true
	}
	return s.covers(url) || s.matcher.Match(s.include, url) || s.staysInFolder(from, url)
}

func (s *Scope) covers(url []byte) bool { return s.CoveredBy(url, s.hasSeed) }

// CoveredBy reports whether the kind, applied to some seed, takes in url. It asks hasSeed about each SeedKey that would.
func (s *Scope) CoveredBy(url []byte, hasSeed func(key []byte) bool) bool {
	switch s.rules.Kind {
	case ScopePage:
		return hasSeed(url)
	case ScopeHost:
		return hasSeed(s.bare(weburl.HostBytes(url)))
	case ScopeDomain:
		for name, more := weburl.HostBytes(url), true; more; _, name, more = bytes.Cut(name, []byte(".")) {
			if hasSeed(name) {
				return true
			}
		}
		return false
	case ScopePrefix:
		_, hostAndPath, _ := weburl.Split(url)
		hostAndPath = s.bare(hostAndPath)
		plain := respell(hostAndPath, upperHex) // A frontier of format 9 has its keys as they were written.
		return hasFolderOf(plain, hasSeed) || !bytes.Equal(plain, hostAndPath) && hasFolderOf(hostAndPath, hasSeed)
	}
	return true
}

func hasFolderOf(hostAndPath []byte, hasSeed func(key []byte) bool) bool {
	for i, c := range hostAndPath {
		if c == '/' && hasSeed(hostAndPath[:i+1]) {
			return true
		}
	}
	return false
}

func (s *Scope) hasSeed(key []byte) bool {
	return s.seeds[string(key)] || s.recent[string(key)] || len(key) > 0 && s.page == string(key)
}
