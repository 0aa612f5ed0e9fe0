package crawl

// A link that states its own expiry must be fetched before that time. So it goes ahead of its host's other links, as embeds do.

import (
	"bytes"
	"strconv"
	"time"

	"github.com/harborlight/fairshare/internal/crawl/expiry"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
)

// Expires is set in a request that goes ahead for that reason. It has the time in Unix seconds.
// Its number is no ASCII character, so that MayExpire seldom meets it by chance.
const Expires Detail = 222

// MayExpire quickly reports false for most links of which none is marked with Expires.
func (l Links) MayExpire() bool { return bytes.IndexByte(l, byte(Expires)) >= 0 }

// withExpiry marks a link that states its expiry. Of pages that do so, only every other in a row goes ahead,
// so that an endless series of them cannot keep the rest of their site waiting.
func withExpiry(from Entry, link Link) Link {
	if end, expires := expiry.Of(link.URL); expires && (link.Hop != HopLink || !from.Expires() || urlwords.LooksLikeFile(link.URL)) {
		link.Details = link.Details.With(Expires, strconv.FormatInt(end.Unix(), 10))
	}
	return link
}

// Expiry returns the time at which the link expires, and whether it is marked with one.
func (l Link) Expiry() (time.Time, bool) {
	value := l.Details.Get(Expires)
	if value == "" {
		return time.Time{}, false
	}
	seconds, _ := strconv.ParseInt(value, 10, 64) // Only withExpiry writes it.
	return time.Unix(seconds, 0), true
}

// Expires reports whether e goes ahead because it states its expiry.
func (e Entry) Expires() bool { return e.Details.Get(Expires) != "" }

// IsExpiringFile reports whether e is such a link, and leads to a file. It is fetched at the pace of embeds,
// since one page may name more files than the delay between pages would let through in time.
func (e Entry) IsExpiringFile() bool {
	return e.Expires() && (e.IsLinkedFile() || urlwords.LooksLikeFile([]byte(e.URL)))
}

// MayHaveExpired reports whether a URL states its expiry, and has got a status by which sites refuse a signature that has run out.
func MayHaveExpired(url string, status int) bool {
	switch status {
	case 400, 401, 403, 410: // Google's is Bad Request, and nginx's Gone
		_, expires := expiry.Of([]byte(url))
		return expires
	}
	return false
}
