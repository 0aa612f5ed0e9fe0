package crawl

import (
	"bytes"
	"fmt"
	"maps"
	"strings"

	"github.com/harborlight/fairshare/internal/weburl"
)

// The trap rules. A URL beyond any of these is out of scope.
const (
	MaxURLBytes        = 2048
	maxSegments        = 20
	maxSegmentRepeats  = 3
	maxHopsWithoutLink = 20
)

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
	include, exclude []pattern
	yield            func() // see Paced

	// What the kind keeps of each seed. Those that Widen added lately lie
	// apart, so that it need not copy them all.
	seeds, recent map[string]bool
}

// NewScope compiles rules for a crawl with these seeds.
func NewScope(rules ScopeRules, seeds []string) (*Scope, error) {
	switch rules.Kind {
	case ScopePage, ScopePrefix, ScopeHost, ScopeDomain, ScopeAny:
	default:
		return nil, fmt.Errorf("scope.kind: %q is not page, prefix, host, domain or any", rules.Kind)
	}
	s := &Scope{rules: rules, seeds: make(map[string]bool)}
	var err error
	if s.include, err = compilePatterns("scope.include", rules.Include); err != nil {
		return nil, err
	}
	if s.exclude, err = compilePatterns("scope.exclude", rules.Exclude); err != nil {
		return nil, err
	}
	for i, seed := range seeds {
		url, err := weburl.Normalize(seed)
		if err != nil {
			return nil, fmt.Errorf("seeds[%d]: %w", i, err)
		}
		s.seeds[s.seedKey(url)] = true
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
	wider.recent = map[string]bool{s.seedKey(seed): true}
	maps.Copy(wider.recent, s.recent)
	if len(wider.recent) > maxRecentSeeds {
		maps.Copy(wider.recent, s.seeds)
		wider.seeds, wider.recent = wider.recent, nil
	}
	return &wider
}

func (s *Scope) seedKey(url string) string {
	host, hostAndPath, _ := weburl.Split([]byte(url))
	switch s.rules.Kind {
	case ScopePage:
		return url
	case ScopePrefix:
		return string(hostAndPath[:bytes.LastIndexByte(hostAndPath, '/')+1])
	case ScopeAny:
		return ""
	}
	return string(host)
}

// Excludes reports whether an exclude pattern matches url.
func (s *Scope) Excludes(url string) bool {
	for _, pattern := range s.exclude {
		if pattern.MatchString(url) {
			return true
		}
	}
	return false
}

// Check returns why the normalised url, found on from, is not to be fetched,
// or "" if it is.
func (s *Scope) Check(from Entry, url []byte, hop Hop) Skip {
	switch {
	case len(url) > MaxURLBytes: // First, so that no pattern runs over a huge URL.
		return SkipLength
	case s.matchesAny(s.exclude, url):
		return SkipExcluded
	case !s.reaches(from, url, hop):
		return SkipScope
	case hop == HopLink && int64(from.Depth) >= int64(s.rules.MaxDepth):
		return SkipDepth
	case hop != HopLink && len(from.Path)-len(strings.TrimRight(from.Path, "RE")) >= maxHopsWithoutLink:
		return SkipHops
	}
	return checkPath(url)
}

func (s *Scope) reaches(from Entry, url []byte, hop Hop) bool {
	switch {
	case hop == HopEmbed, hop == HopRedirect && from.IsEmbed():
		return s.rules.Embeds
	case hop == HopRedirect && from.IsSeed():
		return true
	}
	return s.covers(url) || s.matchesAny(s.include, url)
}

// covers reports whether the kind, applied to some seed, takes in url.
func (s *Scope) covers(url []byte) bool {
	switch s.rules.Kind {
	case ScopePage:
		return s.hasSeed(url)
	case ScopeHost:
		return s.hasSeed(weburl.HostBytes(url))
	case ScopeDomain:
		for name, more := weburl.HostBytes(url), true; more; _, name, more = bytes.Cut(name, []byte(".")) {
			if s.hasSeed(name) {
				return true
			}
		}
		return false
	case ScopePrefix:
		_, hostAndPath, _ := weburl.Split(url)
		for i, c := range hostAndPath {
			if c == '/' && s.hasSeed(hostAndPath[:i+1]) {
				return true
			}
		}
		return false
	}
	return true
}

func (s *Scope) hasSeed(key []byte) bool { return s.seeds[string(key)] || s.recent[string(key)] }

// checkPath applies the trap rules for path segments. A trailing slash begins no segment.
func checkPath(url []byte) Skip {
	slash := []byte("/")
	if bytes.Count(url, slash) <= len("//")+maxSegmentRepeats {
		return ""
	}
	_, _, path := weburl.Split(url)
	path = bytes.TrimSuffix(path, slash)
	count := bytes.Count(path, slash)
	if count > maxSegments {
		return SkipSegments
	}
	var segments [maxSegments][]byte
	_, path, _ = bytes.Cut(path, slash)
	for i := range count {
		segments[i], path, _ = bytes.Cut(path, slash)
		times := 1
		for _, earlier := range segments[:i] {
			if bytes.Equal(earlier, segments[i]) {
				times++
			}
		}
		if times > maxSegmentRepeats {
			return SkipRepeats
		}
	}
	return ""
}
