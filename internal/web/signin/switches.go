package signin

// A link that switches the language would do so for its user's account, and for every later run. So a stranger tries it first.

import (
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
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
func IsNoSwitch(e crawl.Entry, status int, target string, set cookies.List) (isPage bool, witness string) {
	if !Switches(e) || e.Details.Get(crawl.Witness)+e.Details.Get(crawl.Compared) != "" {
		return false, ""
	}
	sendsBack := target != "" && cookies.SwitchesBack(e.URL, e.Via, target)
	if cookies.MayBePage(e.URL, e.Via) && !sendsBack {
		return true, ""
	}
	isOwn := pathOf(e.URL) == pathOf(e.Via) && (!sendsBack || pathOf(target) != pathOf(e.URL))
	switch {
	case !isOwn && !(sendsBack && cookies.MayTurnAway(e.URL, e.Via, target) && pathOf(target) == "/"), slices.ContainsFunc(set, cookies.NotesChoice):
		return false, ""
	case !slices.ContainsFunc(set, cookies.IsSitesOwnID):
		return true, ""
	case cookies.ChoosesCurrency(e.URL), target != "" && weburl.Origin(target) != weburl.Origin(e.URL):
		return false, ""
	case target != "":
		return false, cookies.Witness(target)
	case status/100 == 2:
		return false, cookies.Witness(e.URL)
	}
	return false, cookies.Witness(weburl.Origin(e.URL) + "/")
}

func pathOf(url string) string {
	path, _, _ := strings.Cut(weburl.RequestURI(url), "?")
	return path
}
