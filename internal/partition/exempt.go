package partition

// Some rules stop links and exempt embeds: most limits, and robots.txt if it binds links alone. The seen-set admits a URL
// once, so a link that is stopped must not use up the one admission of a picture that it leads to.

import (
	"github.com/harborlight/fairshare/internal/crawl"
)

// isEmbed reports whether those rules exempt a URL. A retry's guests were embeds, unless a pattern may have let them in.
func (p *budget) isEmbed(e crawl.Entry) bool {
	r := &p.spec.Retry
	return e.IsEmbed() || r.WasEmbed(e) && (r.Scoped > 0 || len(p.spec.Scope.Include) == 0)
}

// exemptAsEmbed has the URL of a link that was stopped fetched after all, if any page embeds it. That costs a key.
func (p *budget) exemptAsEmbed(e crawl.Entry) {
	if !e.IsEmbed() {
		p.frontier.Dropped(e)
	}
}

// wasForbidden is true of a link that format 7 has queued beside an embed of its URL. It must not be fetched whatever the rules have become.
func wasForbidden(t *task) bool { return t.item.Details.Has(crawl.Forbidden) }
