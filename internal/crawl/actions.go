package crawl

import (
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// SignsOut reports whether a link is left out because its label says that it signs out, whatever its URL is.
func (s *Scope) SignsOut(url []byte, label func() []byte) bool {
	return s.actions.SignedIn && !s.rules.IsEarlier() && urlwords.LabelSignsOut(url, label())
}

// DetailsByLabel returns those that a link has because of its label.
func DetailsByLabel(url []byte, label func() []byte) (details Details) {
	if urlwords.MayNameVote(url) && urlwords.LabelNamesRecord(url, label()) {
		return details.WithFlag(NoAction)
	}
	return ""
}

// SignedIn returns the scope of a crawl that has its user's credentials.
func (s *Scope) SignedIn() *Scope {
	other := *s
	other.actions.SignedIn = true
	return &other
}

// isAction reports whether a URL is left out as an action. A pattern in scope.include lets it in.
func (s *Scope) isAction(from Entry, link Link) bool {
	url, hop := link.URL, link.Hop
	if s.rules.IsEarlier() || from.embeds(hop) && !s.actions.SignedIn || hop == HopRedirect && from.IsSeed() {
		return false
	}
	// A picture can act in the user's name too, but one that is only named so must not be lost.
	rule := urlwords.ActionRule{SignedIn: s.actions.SignedIn && !from.embeds(hop)}
	rule.Records = !s.actions.SignedIn && (link.Details.Has(NoAction) || hop == HopRedirect && from.Details.Has(NoAction))
	return rule.Matches(url) && !s.matcher.Match(s.include, url)
}

// ForOneUser returns the scope of a crawl that is its user's browser. It leaves out the links that
// would switch the language or the like, for the rest of the crawl and for the user's account.
func (s *Scope) ForOneUser() *Scope {
	other := *s
	other.oneUser, other.oneVisitor = true, true
	return &other
}

// ForOneVisitor returns the scope of a crawl whose pages all share their cookies. It leaves out the
// translations that only hreflang names, since one of those could put all later pages into its language.
func (s *Scope) ForOneVisitor() *Scope {
	other := *s
	other.oneVisitor = true
	return &other
}

// DetailsOfTranslation returns those of a link that a page names with hreflang.
func (s *Scope) DetailsOfTranslation() (details Details) {
	if s.oneVisitor {
		return details.WithFlag(Translation)
	}
	return ""
}

// isSwitch reports whether a link is left out as a switch, or as the answer to a notice. A pattern in scope.include lets it in.
func (s *Scope) isSwitch(from Entry, link Link) bool {
	if link.Hop == HopRedirect {
		return s.redirectsToSwitch(from, link.URL)
	} else if !s.oneVisitor || link.Hop != HopLink || string(link.URL) == from.URL {
		return false
	}
	return (link.Details.Has(Translation) || s.oneUser && (urlwords.IsSwitch(string(link.URL), from.URL) || urlwords.GivesConsent(string(link.URL)))) && !s.matcher.Match(s.include, link.URL)
}

// IsOwnSwitch reports whether a frame or a redirect is left out because it leads to a switch at its own host.
// Another host's player or map is often told the page's language, and that changes no account.
func (s *Scope) IsOwnSwitch(from Entry, url []byte) bool {
	return s.oneUser && weburl.Host(string(url)) == weburl.Host(from.URL) && !IsNamedLikeAFile(url) &&
		urlwords.IsSwitch(string(url), from.URL) && !s.matcher.Match(s.include, url)
}

// redirectsToSwitch is false where a site seems to name the language that its user already has: in a seed's redirect,
// in a redirect from /a to /a?lang=en, and in a parameter that the linking page has too.
func (s *Scope) redirectsToSwitch(from Entry, url []byte) bool {
	if from.IsSeed() || !s.IsOwnSwitch(from, url) {
		return false
	}
	return pathWithoutSlash(string(url)) != pathWithoutSlash(from.URL) && urlwords.IsSwitch(string(url), from.Via)
}

func pathWithoutSlash(url string) string {
	path, _, _ := strings.Cut(weburl.RequestURI(url), "?")
	return strings.TrimSuffix(path, "/")
}
