package partition

// A few bytes of a descriptor can name thousands of tiles, and a site can name any number of descriptors. So tiles are
// counted as they enter the frontier, and a queued tile is given up once a limit on bytes or time is reached.

import (
	"bytes"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A tileCount is how many tiles a crawl has queued. It is committed together with the descriptors that named them.
type tileCount int64

// fit returns the links without the tiles that would take the count past most. It also returns how many tiles it has kept, and which it has cut.
func (c tileCount) fit(links crawl.Links, most int64) (_ crawl.Links, kept int64, cut leftout.Tally) {
	if !bytes.Contains(links, []byte(crawl.DetailsOfTile)) {
		return links, 0, nil
	}
	var fitting crawl.LinksBuilder
	for link := range links.Each() {
		if link.Details.IsTile() {
			if int64(c)+kept >= most {
				cut.Count(weburl.HostBytes(link.URL), string(crawl.SkipTiles), 1)
				continue
			}
			kept++
		}
		fitting.AddLink(link)
	}
	return fitting.Links(), kept, cut
}

// maxTiles is how many this partition may have queued.
func (p *intake) maxTiles() int64 {
	return p.spec.MaxTiles(countSeeds(len(p.spec.Seeds), p.lists)) - p.others.GetTiles()
}

// fitTiles returns a descriptor's links without the tiles that the crawl has no room for, and how many tiles remain.
func (p *intake) fitTiles(from crawl.Entry, links crawl.Links) (crawl.Links, int64) {
	links, kept, cut := p.tiles.fit(links, p.maxTiles())
	if n := cut.Sum(string(crawl.SkipTiles)); n > 0 {
		p.counts.Skips[string(crawl.SkipTiles)] += n
		p.tally.warn(crawl.WarnTilesLimit, n, from.URL)
		p.noteLeftOut(cut, "")
	}
	return links, kept
}

// stopsTiles reports whether a limit on bytes or time is reached at a host. Those on pages stop no tile.
func (p *intake) stopsTiles(h *host) bool {
	limits := &p.allowance.Limits
	if most := limits.MaxBytesPerDomain; most != nil {
		if used, _ := p.frontier.UsedBy(p.budget.domainOf(h).usage); used.Bytes >= *most {
			return true
		}
	}
	return p.limits.reached != "" || limits.MaxBytesPerHost != nil && p.frontier.Used(h.name).Bytes >= *limits.MaxBytesPerHost
}
