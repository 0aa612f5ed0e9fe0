package site

// Format 14 had no rule for one page. It stored a single page's rule under its URL, which stood for all URLs that begin so,
// or under its domain if it was a front page. This file tells those rules from the ones that were meant to be wide.

import (
	"iter"
	"net/url"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/wire"
)

func isUnsettled(r *wire.WatchRule) bool { return r.Site != "" && r.Match == wire.WatchRule_UNSETTLED }

// HasUnsettled reports whether a collection's watch still has rules of format 14.
func HasUnsettled(watch []*wire.WatchRule) bool { return slices.ContainsFunc(watch, isUnsettled) }

// Settled returns a collection's watch without such rules. A rule becomes that of one page if that page was the only site to show it.
func Settled(watch []*wire.WatchRule, sites iter.Seq[Site]) []*wire.WatchRule {
	shownBy := map[string][]Pages{}
	for _, r := range watch {
		shownBy[r.Site] = nil
	}
	for s := range sites {
		pages := s.Pages()
		stored := pages.Site
		if parsed, err := url.Parse(stored); err == nil && pages.Exact && parsed.RequestURI() == "/" {
			stored = strings.TrimPrefix(parsed.Host, "www.")
		}
		if others, hasRule := shownBy[stored]; hasRule {
			shownBy[stored] = append(others, pages)
		}
	}
	settled := slices.Clone(watch)
	for i, r := range watch {
		if !isUnsettled(r) {
			continue
		}
		pages := Pages{Site: r.Site}
		if all := shownBy[r.Site]; len(all) > 0 && !slices.ContainsFunc(all, func(p Pages) bool { return !p.Exact }) {
			pages = all[0] // Several differ only in their scheme or "www.", and are one page to a rule.
		}
		settled[i] = pages.Rule(r.Within, r.Ignore)
	}
	return settled
}
