package crawl

import (
	"net/url"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// BehindNotice is the Apart of a page that is asked for again, by a visitor who has agreed to the site's notice.
// It is another request than the one that got the notice, so the archive has both. Replay prefers this one.
const BehindNotice = ByScript + "-consent"

// IsBehindNotice reports whether the request's Apart is BehindNotice.
func (d Details) IsBehindNotice() bool { return d.Get(Apart) == BehindNotice }

// IsPassive reports whether a crawl or schedule is from before format 12. It keeps its behaviour, and so agrees to no wall and sends no form.
func (s *Spec) IsPassive() bool { return s.Scope.LinkedFiles == "" }

// NamesWayBack reports whether a URL's query names the page that has led to it, as /consent?back=/news does for /news.
func NamesWayBack(notice, page string) bool {
	_, query, _ := strings.Cut(notice, "?")
	for pair := range strings.SplitSeq(query, "&") {
		_, value, _ := strings.Cut(pair, "=")
		if value, _ = url.PathUnescape(value); strings.Contains(value, "/") {
			if named, err := weburl.Resolve(page, value); err == nil && named == page {
				return true
			}
		}
	}
	return false
}

// IsTargetOfPage reports whether a page's redirect has led to e. If e lies out of scope, it is fetched as an embed.
func (e Entry) IsTargetOfPage() bool {
	return e.Details.Get(Chain) != "" && e.Path != "" && !Entry{Path: e.Path[:len(e.Path)-1]}.IsEmbed()
}
