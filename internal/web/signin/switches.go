package signin

// A link that switches the language would do so for its user's account, and for every later run. So a stranger tries it first.

import (
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// Switches reports whether a request gets nothing of the session, since it may change its user's language or the like, or is to find that out.
func Switches(e crawl.Entry) bool {
	verdict := cookies.Verdict(e.Details.Get(crawl.Compared))
	if e.Details.Get(crawl.NoSwitch) != "" || verdict == cookies.Alike || verdict == cookies.Unseen && cookies.MayBePage(e.URL, e.Via) {
		return false
	}
	return e.Details.Get(crawl.Witness) != "" || strings.HasSuffix(e.Path, string(crawl.HopLink)) && e.Via != "" && cookies.OnlySwitches(e.URL, e.Via)
}

// IsNoSwitch takes the stranger's answer to such a link, and the target of its redirect, or "". It reports whether that is a page's, which is then
// asked for with the session. If that depends on whether the site has noted anything of the stranger, it returns the witness that will show it.
func (s *Session) IsNoSwitch(e crawl.Entry, status int, target string, set cookies.List) (isPage bool, witness string) {
	if !Switches(e) || e.Details.Get(crawl.Witness)+e.Details.Get(crawl.Compared) != "" {
		return false, ""
	}
	sendsBack := target != "" && cookies.SwitchesBack(e.URL, e.Via, target)
	isID := func(c *wire.Cookie) bool { return s.siteOf(e.URL).credentials[c.Name] || cookies.IsSitesOwnID(c) }
	notes, knows := slices.ContainsFunc(set, cookies.NotesChoice), slices.ContainsFunc(set, isID)
	switch {
	case !cookies.MayBePage(e.URL, e.Via):
		turnsAway := target != "" && !sendsBack || status/100 == 4
		return pathOf(e.URL) == pathOf(e.Via) && turnsAway && !notes && !knows, ""
	case !sendsBack:
		return true, ""
	case notes, !cookies.MayTurnAway(e.URL, e.Via, target), pathOf(target) != "/":
		return false, ""
	case !knows, weburl.Origin(target) != weburl.Origin(e.URL):
		return true, ""
	}
	return false, cookies.Witness(target, "")
}

func pathOf(url string) string {
	path, _, _ := strings.Cut(weburl.RequestURI(url), "?")
	return path
}
