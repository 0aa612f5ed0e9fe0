package rendering

// This file knows the pages that may be walls, and those behind walls. See crawl.BehindNotice.

import (
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// behindMark ends the Url of a page behind a notice, since the notice may wait for a render under the same URL. No route looks so.
const behindMark = "#behind-notice"

// IsBehindNotice reports whether a page was fetched with the crawl's consent to a notice.
func IsBehindNotice(page *wire.RenderPage) bool { return strings.HasSuffix(page.Url, behindMark) }

// Address returns the URL that a browser shows for a page.
func Address(page *wire.RenderPage) string { return strings.TrimSuffix(page.Url, behindMark) }

// TurnedAway returns the URL whose redirect has led to a page, or "".
func TurnedAway(page *wire.RenderPage) string {
	if strings.HasSuffix(page.Path, string(crawl.HopRedirect)) || Document(page).IsEmbed() {
		return page.Via
	}
	return ""
}

// mayBeWall reports whether a page reads like a notice, or names the way back to a page that has redirected to it.
// Such a page is rendered even if it has no script, or lies out of scope.
func mayBeWall(e crawl.Entry, result *wire.Result) bool {
	mayLeadOn := result.Status/100 == 2 && (result.Scripts != 0 || len(result.Links) > 0)
	return result.AsksConsent || mayLeadOn && e.IsTargetOfPage() && crawl.NamesWayBack(e.URL, e.Via)
}
