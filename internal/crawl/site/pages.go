package site

import (
	"net/url"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// Pages names some pages, as a rule of a collection's watch does.
type Pages struct {
	Site  string
	Exact bool // Site is the URL of one page
}

// PagesOf returns those to which a rule applies.
func PagesOf(r *wire.WatchRule) Pages { return Pages{r.Site, r.Match == wire.WatchRule_EXACT} }

// Rule returns a rule for them.
func (p Pages) Rule(within string, ignore []string) *wire.WatchRule {
	r := &wire.WatchRule{Site: p.Site, Match: wire.WatchRule_WIDE, Within: within, Ignore: ignore}
	if p.Exact {
		r.Match = wire.WatchRule_EXACT
	}
	return r
}

// Pages returns a site's own: its URL, its folder or its domain. Several sites can have the same.
func (s Site) Pages() Pages {
	seed, _ := crawl.ParseSeed(s.URL)
	parsed, err := url.Parse(seed)
	if err != nil || s.Scope.Kind == crawl.ScopePage {
		return Pages{seed, s.Scope.Kind == crawl.ScopePage}
	}
	path := parsed.EscapedPath()
	if folder := path[:strings.LastIndexByte(path, '/')+1]; s.Scope.Kind == crawl.ScopePrefix && folder != "/" {
		return Pages{Site: parsed.Scheme + "://" + parsed.Host + folder}
	}
	return Pages{Site: strings.TrimPrefix(parsed.Host, "www.")}
}
