package crawl

import "github.com/harborlight/fairshare/internal/crawl/urlwords"

// SignsOut reports whether a link is left out because its label says that it signs out, whatever its URL is.
func (s *Scope) SignsOut(url []byte, label func() []byte) bool {
	return s.actions.SignedIn && !s.rules.IsEarlier() && urlwords.LabelSignsOut(url, label())
}

// DetailsByLabel returns those that a link has because of its label.
func DetailsByLabel(url []byte, label func() []byte) (details Details) {
	if urlwords.MayNameVote(url) && urlwords.LabelNamesRecord(url, label()) {
		return details.With(NoAction, "1")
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
	rule.Records = !s.actions.SignedIn && (link.Details.Get(NoAction) != "" || hop == HopRedirect && from.Details.Get(NoAction) != "")
	return rule.Matches(url) && !s.matcher.Match(s.include, url)
}
