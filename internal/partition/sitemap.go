package partition

import "github.com/harborlight/fairshare/internal/crawl"

// trySitemap queues the usual place of a seed's sitemap, if the user has asked for that. It
// lies outside a scope of one folder, but may name pages within it. Exclusions apply when it is lent.
func (p *intake) trySitemap(seed crawl.Entry) {
	rules := p.spec.Scope
	followsLinks := rules.Kind != crawl.ScopePage && (rules.MaxDepth == nil || *rules.MaxDepth > 0)
	if !rules.TrySitemap || !followsLinks || p.spec.IsRetry() {
		return
	}
	var link crawl.LinksBuilder
	link.Add([]byte(crawl.GuessedSitemap(seed.URL)), crawl.HopLink)
	p.Admit(seed, link.Links())
}
