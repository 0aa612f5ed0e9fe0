package partition

// This file joins the partition to its reread.Queue.

import (
	"maps"
	"strconv"
	"time"

	archiveindex "github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/frontier"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/web/novelty"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Rereading is a job that reads the crawl's archive. It must end in End.
type Rereading struct {
	*reread.Job
	Terms *Terms

	p *intake
}

// reviewRereads returns the job to start, if one is due, and otherwise when to look again.
func (p *intake) reviewRereads(now time.Time) (*Rereading, time.Time) {
	stats := p.frontier.Stats()
	if p.rereads.Idle(stats) || !p.stopBy.IsZero() {
		return nil, time.Time{}
	}
	if uncommitted := stats.Dirty || p.rereads.Changed(); uncommitted && stats.Exhausted {
		p.cfg.RequestCommit() // Only what is committed can be read, and the crawl has nothing else to do.
	}
	if stats.Throttled != "" { // Its links need room like any others.
		return nil, now.Add(time.Second)
	}
	excluded := func(url string) bool { excluded, _ := p.permits.seemsExcluded(url); return excluded }
	job, next := p.rereads.Next(now, reread.Progress{Settled: p.counts.Saved + p.counts.Failed, Rendering: p.renders.Awaits, Excluded: excluded})
	if job == nil {
		return nil, next
	}
	return &Rereading{Job: job, Terms: p.terms, p: p}, next
}

func (r *Rereading) locked(step func(*intake)) {
	r.p.mu.Lock()
	defer r.p.mu.Unlock()
	if !*r.p.closed {
		step(r.p)
		r.p.cfg.Wake()
	}
}

// Read takes what was found in one of the job's pages.
func (r *Rereading) Read(page int, result *wire.Result) {
	r.locked(func(p *intake) {
		if why := p.rereads.Found(page); why != 0 {
			p.applyReading(r.Pages[page], why, result)
		}
	})
}

// FetchAgain says that one of the job's pages has failed without a response, and which seed had led to it. It reports whether the page will
// be fetched again, because a user has added it since. Nothing more is then to be said of it. A response that is saved stands, even if it is an error.
func (r *Rereading) FetchAgain(page int, seed int64) bool {
	if !r.Pages[page].WasAddedAfter(seed) {
		return false
	}
	r.locked(func(p *intake) {
		if p.rereads.Found(page) != 0 {
			p.rereads.ReviewFor(r.Pages[page])
			p.admitToRefetch(r.Pages[page], strconv.FormatInt(seed, 10))
		}
	})
	return true
}

// noteShallower keeps the depth of a better way to a URL that has gone wrong, since its record has only the first.
func (p *intake) noteShallower(e crawl.Entry, why frontier.Reason) {
	if !p.spec.Scope.MindsDepth() || why&(frontier.Shallower|frontier.NowASeed|frontier.NowAPage) == 0 {
		return
	}
	if p.counts.Shallower == nil {
		p.counts.Shallower = map[uint64]uint32{}
	}
	crawl.NoteShallower(p.counts.Shallower, crawl.RetryKey(e.URL), e.Depth)
}

// shallowerWays returns wire.Position.Shallower.
func (p *intake) shallowerWays() map[uint64]uint32 {
	ways := map[uint64]uint32{crawl.UnreadRetryKeys: 0}
	maps.Copy(ways, p.counts.Shallower)
	if !p.rereads.LeavesUnread(p.frontier.Stats()) {
		delete(ways, crawl.UnreadRetryKeys)
	}
	return ways
}

// Surveyed takes what a retry's survey has found at a place that is one of the job's pages.
func (r *Rereading) Surveyed(page int, next []crawl.Entry) {
	r.locked(func(p *intake) {
		if p.rereads.Found(page) != 0 {
			p.admitToRead(next)
		}
	})
}

func wentWrong(result *wire.Result) bool {
	return crawl.IsWorthARetry(int(result.Status)) || result.Truncated || novelty.Sketch(result.Sketch).IsChallenge()
}

// Failed says that the archive has only a record of why one of the job's pages was given up.
func (r *Rereading) Failed(page int, why crawl.Skip, detail string) {
	r.locked(func(p *intake) {
		e, reason := r.Pages[page], p.rereads.Found(page)
		p.noteShallower(e, reason)
		if routes := e.Routes(); reason&frontier.NewRoutes != 0 { // They came too late for the record, so no retry will know of them.
			p.tally.warn(crawl.WarnNotRendered, int64(len(routes)), e.URL+archiveindex.Printable(routes[0], ""))
		}
		switch {
		case reason&frontier.NowASeed == 0:
		case why == crawl.FailRobots && detail == "":
			p.tally.warnBlocked(e)
		default:
			p.tally.warnFailed(e)
		}
	})
}

// Listed takes the pages that lie between the job's From and an offset.
func (r *Rereading) Listed(now time.Time, pages []crawl.Entry, end int64) {
	for i := range pages {
		pages[i].Depth += r.Terms.Spec.Retry.DepthOf(pages[i].Seed)
	}
	r.locked(func(p *intake) { p.rereads.Listed(now, pages, end) })
}

// End ends the job. Unless it has an error, the archive lacks the pages of which nothing was said.
func (r *Rereading) End(now time.Time, err error) {
	r.locked(func(p *intake) {
		if Damaged(err) {
			p.rereads.EndDamaged(now)
		} else {
			p.rereads.End(now, err == nil)
		}
	})
}

// applyReading is the part of saving a page that depends on its rank or on the scope. The page is in all counts already.
func (p *intake) applyReading(e crawl.Entry, why frontier.Reason, result *wire.Result) {
	if p.terms.IsRobotsFile(e.URL) {
		p.admitAgain(e, p.vetLinks(e, result.Links))
		return
	}
	if wentWrong(result) {
		p.noteShallower(e, why)
	}
	p.results.takeFromCollection(result)
	from, links := p.results.judgeAgain(e.InCharset(result.Charset), result)
	links, _, _ = p.tiles.fit(links, p.maxTiles()) // The first reading has counted them.
	p.admitAgain(from, p.vetLinks(e, links))
	p.noteUnfollowed(e, result)
	if e.IsPassed() {
		p.renders.OfferAgain(e, result, nil, true)
		return
	}
	if why&frontier.NowASeed != 0 {
		p.tally.warnOfStatus(e, int(result.Status), hasTarget(result))
	}
	if e.IsSeed() && !hasTarget(result) {
		p.trySitemap(e)
	}
	if why&frontier.NowAPage != 0 {
		p.renders.Offer(e, result, p.seedRoutes.Of(e))
		return
	}
	mayFindMore := why&(frontier.NowASeed|frontier.Shallower) != 0 || why == frontier.WiderScope && p.rereads.LeftByScripts()
	p.renders.OfferAgain(e, result, p.seedRoutes.Of(e), mayFindMore)
}

// reviewScope must follow each assignment, and is told whether the crawl had seed lists before that.
func (p *intake) reviewScope(wasListed bool) {
	p.frontier.MindDepth(p.spec.Scope.MindsDepth())
	if p.rereads.LiftsExclusion(p.spec.Scope) {
		p.frontier.BeginSeedReview()
		if n := p.counts.Skips[string(crawl.FailExcluded)] - p.frontier.CountSetAside(); n > 0 {
			p.tally.warn(crawl.WarnStillExcluded, 0, "").Count = n
		}
	}
	if p.rereads.SetRules(p.spec.Scope, p.renders.Len() > 0) || p.terms.Scope.Listed() != wasListed {
		p.rereads.Outdate(*p.lastID)
	}
}

// takeSweep returns what a commit has to hold of the queue, given what the frontier has judged since the last one.
func (p *intake) takeSweep(c *frontier.PendingCommit) *wire.Sweep {
	p.rereads.Note(reread.LeftOut{Outside: c.LeftOutside})
	if c.Widened {
		p.seedAdded()
	}
	return p.rereads.Take(p.committed.GetSequence()+1, c.Checkpoint)
}
