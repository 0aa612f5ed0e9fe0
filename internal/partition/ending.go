package partition

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/wire"
)

// How long open requests may go on once the partition is to leave its holder. A suspension
// must stop them soon. A hand-over waits longer, so that no page is fetched twice.
const (
	suspendGrace  = time.Second
	handOverGrace = 8 * time.Second
)

// sieveGrace is how much longer a suspended crawl is held while its links are counted.
const sieveGrace = 5 * time.Second

// ending says how the partition should leave its holder, if it should. Only the root finishes or pauses a
// divided crawl. There FINISH means that the partition is to stay and do nothing, until mail or a change gives it more to do.
func (p *departure) ending() (wire.Ending, string) {
	stats, limits := p.frontier.Stats(), &p.allowance
	switch {
	case !p.run, p.handOver.leaving && (stats.Unsieved > 0 || p.isDivided()): // the next holder counts those links, and then checks the limits
		return wire.Ending_RELEASE, ""
	case limits.hasAllPages(p.counts.Saved):
		return wire.Ending_FINISH, crawl.ReasonMaxPages
	case p.hasNothingToFetch(stats) && p.allAreIdle(stats):
		return wire.Ending_FINISH, p.budget.finishReason()
	case p.overFrontier:
		return wire.Ending_FINISH, crawl.ReasonMaxFrontier
	case limits.MaxFrontier != nil && !p.isDivided() && stats.Pending-int64(len(p.redirects.awaited)) > *limits.MaxFrontier: // as shown: see discovered
		return wire.Ending_PAUSE, crawl.ReasonMaxFrontier
	case p.handOver.leaving:
		return wire.Ending_RELEASE, ""
	}
	return wire.Ending_KEEP, ""
}

func (p *departure) allAreIdle(stats frontier.Stats) bool {
	return !slices.ContainsFunc(p.durables, func(part durable) bool { return !part.Idle(stats) })
}

// hasNothingToFetch also holds if a limit has left only checks that were kept for last.
func (p *departure) hasNothingToFetch(stats frontier.Stats) bool {
	last := len(p.redirects.last)
	return stats.Exhausted || p.limits.reached != "" && !stats.Reviewing && last == p.redirects.items() && p.chains.onlyRedirectsAreLeft()
}

// checkEnding begins to stop the visits if the partition should leave its holder, or lets them
// go on if it no longer should. It reports whether the last commit may be made now.
func (p *departure) checkEnding(now time.Time) (stopped bool) {
	if p.closed {
		return false
	}
	p.carryover.reviewWatchBacklog(now)
	p.chains.reviewRedirects(now)
	p.reviewHandOver(now)
	if len(p.queue.comparing) > 0 && (!p.run || p.handOver.leaving) {
		p.results.saveNewcomers(now)
	}
	ending, _ := p.ending()
	unsieved := p.hurrySieve(ending)
	if ending == wire.Ending_KEEP {
		if !p.stopBy.IsZero() {
			p.stopBy = time.Time{}
			p.cfg.Wake()
		}
		return false
	}
	if p.stopBy.IsZero() {
		p.stopBy = now.Add(suspendGrace)
		if p.handOver.leaving {
			p.stopBy = now.Add(handOverGrace)
		}
		p.lender.recallAll()
	}
	if ending == wire.Ending_FINISH && p.isDivided() {
		return false
	}
	stopped = ending == wire.Ending_FINISH || p.queue.lent == 0 || !now.Before(p.stopBy)
	if (unsieved || !p.run && p.awaitsMail(now)) && !p.handOver.leaving {
		// Nobody will check the remaining links after this commit, so wait until they are
		// counted. Only a suspension or a cancel has a deadline for that, since its user is waiting.
		stopped = !p.run && !now.Before(p.stopBy.Add(sieveGrace))
	}
	if stopped {
		p.cfg.RequestCommit()
	}
	return stopped
}

// hurrySieve reports whether links are unsieved, and hurries them if the crawl is
// ending, or if they could take it past max_frontier. Those that wait behind
// unread seeds are not worth waiting for, as that can take minutes.
func (p *departure) hurrySieve(ending wire.Ending) (unsieved bool) {
	stats := p.frontier.Stats()
	if stats.Unsieved > 0 && (ending != wire.Ending_KEEP && !p.handOver.leaving || p.budget.frontierRoom() == 0) {
		p.frontier.Hurry()
	}
	return stats.Unsieved > 0 && (!stats.Unread || ending == wire.Ending_FINISH && p.budget.hurryEmbeds())
}

// listedURLs returns how many different seeds the unread lists have at least. A crawl that stops need not read them to say so.
func (p *departure) listedURLs() (n int64) {
	if p.isDivided() {
		return 0 // It cannot tell how many are its own.
	}
	for _, list := range p.lists {
		if p.frontier.SeedsRead() < list.First+list.Seeds {
			n = max(n, list.Distinct-p.spec.Retry.Listed) // Lists may overlap.
		}
	}
	return n
}
