package capture

import (
	"net/http"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/consent"
	"github.com/harborlight/fairshare/internal/web/links"
)

// asksConsent reports whether a seed, the target of a page's redirect, or a page that lacks the consent seems to be only a notice that asks for consent.
// A notice that a script draws shows only by its URL, such as /consent?back=/news.
func asksConsent(p Provenance, status int, doc links.Document) bool {
	from := p.Entry
	isShown := status/100 == 2 || status == http.StatusForbidden || status == http.StatusUnavailableForLegalReasons
	if !isShown || !from.IsSeed() && !from.IsTargetOfPage() && !p.LacksConsent || !strings.Contains(strings.ToLower(doc.ContentType), "html") {
		return false
	}
	address, _, _ := strings.Cut(from.URL, "?")
	return crawl.NamesWayBack(from.URL, from.Via) && consent.SpeaksOfPrivacy(address) && !consent.SpeaksOfPrivacy(from.Via) || consent.IsNotice(doc.Body)
}
