package partition

// This file counts what a crawl leaves undone, so that no ending is silent about it.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/wire"
)

// unfinished returns wire.Position.Unfinished. Every commit has it, since a crawl can be cancelled while it has no holder.
func (p *carryover) unfinished() (all []*wire.Warning) {
	embeds := min(p.frontier.PendingEmbeds(), p.pending()) + p.frontier.Stats().UnsievedEmbeds
	if embeds == 0 && p.rereads.MayFindEmbeds() {
		embeds = 1
	}
	if embeds > 0 {
		all = append(all, &wire.Warning{Code: string(crawl.WarnEmbedsLeft), Count: embeds, Example: example(p.frontier.SomeEmbed())})
	}
	unrendered := p.renders.Unrendered()
	for _, code := range slices.Sorted(maps.Keys(unrendered)) {
		all = append(all, &wire.Warning{Code: string(code), Count: unrendered[code].Count, Example: example(unrendered[code].Example)})
	}
	return all
}

// finish returns the conclusion for the commit that finishes the crawl.
func (p *carryover) finish() *wire.Conclusion {
	c := p.conclude()
	// Readers tell positions apart by their sequence, and the last must have what is unfinished as it is now.
	if len(c.Warnings)+len(c.Skips)+len(p.committed.GetUnfinished())+len(p.unfinished()) > 0 {
		p.changes.results++
	}
	return c
}

// conclude counts the links that limits have left out. It is for the crawl's finish: until then
// the links that are put off may return, and a shorter way may turn up to any URL that max_depth has left out.
func (p *carryover) conclude() *wire.Conclusion {
	c := &wire.Conclusion{Skips: map[string]int64{}}
	warn := func(code crawl.WarningCode, count int64, url string) {
		c.Warnings = append(c.Warnings, &wire.Warning{Code: string(code), Count: count, Example: example(url)})
	}
	if count, url := p.frontier.LeftOut(); count > 0 && p.spec.Scope.MaxDepth != nil {
		warn(crawl.WarnDepthLimit, count, url)
	}
	if n, why := p.stoppedLinks(), string(p.limits.reached); n > 0 && why != "" {
		if last := p.redirects.last; len(last) > 0 {
			p.limits.example = cmp.Or(p.limits.example, last[0].URL)
		}
		skips := p.counts.Skips // An earlier format has counted those that it dropped.
		c.Skips[why] = skips[why] + n
		warn(crawl.WarnCrawlLimit, skips[string(crawl.StopBytes)]+skips[string(crawl.StopSeconds)]+n, cmp.Or(p.limits.example, p.frontier.FirstPutOff()))
	}
	p.concludeBacklog(c)
	return c
}

// pending returns how many URLs the crawl has discovered, and neither saved nor given up.
func (p *carryover) pending() int64 {
	return max(p.chains.discovered(p.frontier.Stats().Discovered)-p.counts.Saved-p.counts.Failed, 0)
}

// stoppedLinks counts what max_bytes or max_seconds keeps from being fetched: the links that are put off, but
// for those that have since been saved as embeds, and the seeds that lie unread in lists. Added seeds are such a list.
func (p *carryover) stoppedLinks() int64 {
	return min(p.frontier.CountPutOff()+int64(len(p.redirects.last)), p.pending()) + p.expectedOf(frontier.UnreadSeeds(p.lists, p.frontier.SeedsRead()))
}
