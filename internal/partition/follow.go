package partition

// This file takes a page's links into the crawl, whether they come from a fetch, a render or a second reading.

import (
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxAddedSeedBytes bounds the redirects that widen the scope: they are written into every
// checkpoint, and go to every borrower. Further targets go into the frontier, as those of a list do.
const maxAddedSeedBytes = 2 << 20

// follow takes the links in the text of a page that is being saved, and returns how many of them are new, or may be.
func (p *intake) follow(e crawl.Entry, result *wire.Result) int64 {
	added := p.addLinks(p.results.judge(e.InCharset(result.Charset), result, result.Links))
	p.noteUnfollowed(e, result)
	return added
}

// noteUnfollowed remembers what a page could add under a better rank or a wider scope.
func (p *intake) noteUnfollowed(e crawl.Entry, result *wire.Result) {
	p.frontier.LeaveOut(result.TooDeep)
	left := p.leftOut(e, result.Skips)
	if result.Status/100 == 3 && !hasTarget(result) {
		left.Outside = true // Its target has been taken only as an embed.
	}
	p.rereads.Saved(e, result.Task, left)
	p.noteWayToSitemaps(e)
}

// noteWayToSitemaps is for each way to a saved URL. The sitemaps in a robots.txt are links of the best page at its origin.
func (p *intake) noteWayToSitemaps(e crawl.Entry) {
	if mayImprove := e.IsSeed() || p.spec.Scope.MindsDepth(); mayImprove && p.permits.obeysRobots() && e.WantsSitemaps() && !e.IsPassed() {
		p.frontier.NoteFetched(e, weburl.Origin(e.URL)+robotsPath)
	}
}

// leftOut returns why a page, which has these skips, may have more links than were followed.
func (p *intake) leftOut(e crawl.Entry, skips map[string]int64) reread.LeftOut {
	limit := p.spec.Scope.MaxDepth
	return reread.LeftOut{
		Outside:  skips[string(crawl.SkipScope)] > 0 && (limit == nil || *limit > 0),
		Excluded: skips[string(crawl.SkipExcluded)] > 0,
		TooDeep:  skips[string(crawl.SkipDepth)] > 0 || limit != nil && int64(e.Depth) >= int64(*limit) || p.spec.Retry.WasCutShort(),
	}
}

// addLinks returns how many of a page's links are new, or may be.
func (p *intake) addLinks(from crawl.Entry, links crawl.Links) int64 {
	links, tiles := p.fitTiles(from, p.withoutAds(from, links))
	added := p.Admit(from, p.vetLinks(from, links))
	p.tiles += tileCount(min(tiles, added))
	if from.IsSeed() {
		p.rereads.Fill() // A target that is queued already should be fetched as the seed that it is.
	}
	return added
}

// vetLinks widens the scope by a seed's redirects, and returns the links that are for the frontier.
func (p *intake) vetLinks(from crawl.Entry, links crawl.Links) crawl.Links {
	links = filesLast(p.redirects.markChecks(links))
	isSeed, obeys := from.IsSeed(), p.permits.obeysRobots()
	if !isSeed && !obeys {
		return links
	}
	return links.Without(func(link crawl.Link) bool {
		if isSeed && link.Hop == crawl.HopRedirect {
			p.addSeed(from, string(link.URL))
		}
		return obeys && isRobotsFile(link.URL) && link.Details.Get(crawl.SavedIn) == ""
	})
}

// hasTarget reports whether the crawl goes on from a response to its target.
func hasTarget(result *wire.Result) bool {
	for link := range crawl.Links(result.Links).Each() {
		if link.Hop == crawl.HopRedirect {
			return true
		}
	}
	return false
}

// IsRobotsFile reports whether a URL is a robots.txt that the crawl obeys. That is archived by its lookup, and stays outside the crawl's counts.
func (t *Terms) IsRobotsFile(url string) bool {
	return t.Spec.Politeness.ReadsRobots() && isRobotsFile(url)
}

func isRobotsFile[URL string | []byte](url URL) bool {
	origin := len(url) - len(robotsPath)
	return origin > 0 && string(url[origin:]) == robotsPath && strings.Count(string(url), "/") == len("///")
}

// addSeed widens the scope by the URL to which a seed has moved.
func (p *intake) addSeed(seed crawl.Entry, url string) {
	if r := &p.spec.Retry; p.spec.IsRetry() && (!r.WasSeed(seed) || !r.HasScopeFor(seed) || p.addedSeedBytes+len(url) > maxAddedSeedBytes) {
		return // Its frontier keeps a scope only if it has had one from the start.
	}
	if p.terms.Scope.MovesToFolder(seed.URL, url) || p.terms.Scope.StaysOnPlatform(seed.URL, url) {
		return // The scope lets links stay in such a folder.
	}
	if p.terms.Scope.Listed() {
		p.frontier.Widen(url)
		return
	}
	if wider := p.terms.widen(url); wider != p.terms {
		p.addedSeeds, p.addedSeedBytes = append(p.addedSeeds, url), p.addedSeedBytes+len(url)
		p.changes.seeds = append(p.changes.seeds, url)
		p.terms = wider
		p.seedAdded()
		p.rereads.Outdate(*p.lastID)
	}
	if p.addedSeedBytes > maxAddedSeedBytes {
		p.terms = p.terms.withLists()
		p.frontier.KeepScope()
	}
}

// warnOfFolder is apart from addSeed, which sees the target of a held redirect twice.
func (p *intake) warnOfFolder(seed string, links crawl.Links) {
	for link := range links.Each() {
		if link.Hop == crawl.HopRedirect && p.terms.Scope.MovesToFolder(seed, string(link.URL)) {
			p.tally.warn(crawl.WarnSeedInFolder, 1, seed)
		}
	}
}

// seedAdded has the links brought back that lead into the scope's new part.
func (p *intake) seedAdded() {
	if seedsBringLinksBack(&p.spec) {
		p.rereads.SeedAdded(p.renders.Len() > 0)
	}
}

// seedsBringLinksBack reports whether a new seed can take in links that the crawl has left out. In a scope of pages, it takes in only itself.
func seedsBringLinksBack(spec *crawl.Spec) bool {
	return spec.Scope.Kind != crawl.ScopePage && !spec.IsRetry()
}
