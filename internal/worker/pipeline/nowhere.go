package pipeline

import (
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// warnIfItLeadsNowhere is for a seed that links only to other sites, as a notice of a move does.
// If the crawl's seed lists may have those, it leaves the last word to the frontier.
func warnIfItLeadsNowhere(spec *crawl.Spec, page crawl.Entry, result *wire.Result) {
	if !page.IsSeed() || spec.IsRetry() || spec.Scope.Kind == crawl.ScopePage {
		return
	}
	for why := range result.Skips {
		if why != string(crawl.SkipScope) && why != string(crawl.SkipScheme) {
			return // It has links in scope, which something else has left out.
		}
	}
	leaves, isUnsure := len(result.Outside) > 0, false
	for _, links := range []crawl.Links{result.Links, result.TooDeep} {
		for link := range links.Each() {
			if page.MayLose(link) {
				leaves, isUnsure = leaves || string(weburl.HostBytes(link.URL)) != weburl.Host(page.URL), true
			} else if link.Hop != crawl.HopEmbed {
				return
			}
		}
	}
	switch {
	case leaves && isUnsure:
		result.Links, result.TooDeep = crawl.Links(result.Links).AsOnlyWaysOut(page.URL), crawl.Links(result.TooDeep).AsOnlyWaysOut(page.URL)
	case leaves:
		result.Warnings = append(result.Warnings, string(crawl.WarnSeedLeadsNowhere))
	}
}
