package partition

import (
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxAddedSeedBytes bounds the redirects that widen the scope: they are written into every
// checkpoint, and go to every borrower. Further targets go into the frontier, as those of a list do.
const maxAddedSeedBytes = 2 << 20

func (p *Partition) save(t *task, result *wire.Result) {
	links := crawl.Links(result.Links)
	redirects := p.followSeed(t, links)
	if t.item.IsSeed() && !redirects {
		p.history.noteAnswer(seedKey(weburl.Origin(t.item.URL)))
	}
	p.warnOfResponse(t.item.Entry, result, redirects)
	p.renders.Offer(t.item.Entry, result, p.seedRoutes.Of(t.item.Entry))
	if p.obeysRobots() {
		links = withoutRobotsFiles(links)
	}
	links = p.holdBack(t.item.Entry, links)
	from, links := p.judge(t.item.InCharset(result.Charset), result, links)
	p.chargeLimits(t, result, p.frontier.Add(from, links))
	p.settle(t)
	p.counts.Saved++
	p.countSkips(result.Skips)
	p.counts.Outside = countOutside(p.counts.Outside, result.Outside)
	if p.resumed {
		p.resumed = false
		p.cfg.RequestCommit() // recovery ends with this page's commit
	}
}

// followSeed makes seeds of a seed's targets, and reports whether there are any.
func (p *Partition) followSeed(t *task, links crawl.Links) (redirects bool) {
	if t.item.IsSeed() {
		for url, hop := range links.All() {
			if hop == crawl.HopRedirect {
				p.addSeed(t.item.URL, string(url))
				if len(p.lists) == 0 && !p.spec.IsRetry() { // Lists have too many, and their seeds are fetched before any link.
					p.history.noteAnswer(targetKey(string(url)))
				}
				redirects = true
			}
		}
	}
	return redirects
}

// addSeed widens the scope by the URL to which a seed has moved.
func (p *Partition) addSeed(seed, url string) {
	if p.spec.IsRetry() {
		return // Its seeds do not decide its scope.
	}
	if p.terms.Scope.MovesToFolder(seed, url) {
		p.warn(crawl.WarnSeedInFolder, 1, seed)
		if !p.terms.Scope.Listed() {
			return // The scope lets links stay in such a folder.
		}
	}
	if p.terms.Scope.Listed() {
		p.frontier.Widen(url)
		return
	}
	if wider := p.terms.widen(url); wider != p.terms {
		p.addedSeeds, p.addedSeedBytes = append(p.addedSeeds, url), p.addedSeedBytes+len(url)
		p.changes.seeds = append(p.changes.seeds, url)
		p.terms = wider
	}
	if p.addedSeedBytes > maxAddedSeedBytes {
		p.terms = p.terms.withLists()
		p.frontier.KeepScope()
	}
}

// targetKey is the name under which history remembers that a seed has redirected to a URL.
func targetKey(url string) string { return url + " target" }

// promote makes t a seed if it is a seed's target, although the crawl had found it in another way before.
func (p *Partition) promote(t *task) {
	if t.lookup == nil && !t.item.IsSeed() && p.history.hasAnswered(targetKey(t.item.URL)) {
		t.item.Path, t.item.Depth = string(crawl.HopRedirect), 0
	}
}
