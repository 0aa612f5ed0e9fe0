package partition

import (
	"fmt"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store/pack"
)

// ErrEncrypted means that the coordinators could not decrypt the crawl's headers. Without them it would save other pages than its user sees.
var ErrEncrypted = fmt.Errorf("%w: the crawl's headers are encrypted with an earlier secret of the cluster", pack.ErrDamaged)

// lacksHeaders reports whether a page went without the headers that were meant for it: its
// host is a seed's but for www, or it came by http. A redirect at a seed's host loses nothing.
func (p *jars) lacksHeaders(e crawl.Entry, status int32) bool {
	trust := p.terms.Trust
	if len(p.spec.Headers) == 0 || e.IsEmbed() || trust.Covers(e.URL) {
		return false
	} else if trust.HasSeedAt(e.URL) {
		return status/100 != 3
	}
	bare := strings.TrimPrefix(weburl.Host(e.URL), "www.")
	return trust.HasSeedAt("https://"+bare+"/") || trust.HasSeedAt("https://www."+bare+"/")
}
