package partition

// The root of a divided crawl grants each partition some pages of max_pages at a time, and a partition saves no page beyond its grants.
// A new crawl's parts begin with a few pages each, which the root counts as saved before: see Allowance.firstPages.
// When the root has none left to grant, each partition returns those that it is not about to use.

import (
	"math"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A partition asks for as many pages as it has saved in so many seconds, and for minWanted at least.
	grantSeconds, minWanted = 4, 256
	// shortFor is how long a partition is sparing once the root has said that pages are short. A page that it has
	// returned ends that shortage for a moment, and must go to a partition that can use the page.
	shortFor = 3 * time.Second
	// A turn that is to come within dueWithin is worth keeping a page for.
	dueWithin = time.Second
)

// A grant is what a holder has heard of its pages. What it has returned is in wire.PartState.
type grant struct {
	pages      int64 // in all, under the present version of max_pages
	shortUntil time.Time

	measured  time.Time
	saved     int64 // by then
	perSecond int64
}

// measure keeps perSecond up to date.
func (g *grant) measure(now time.Time, saved int64) {
	took := now.Sub(g.measured)
	if took < time.Second {
		return
	}
	if !g.measured.IsZero() {
		g.perSecond = int64(float64(saved-g.saved) / took.Seconds())
	}
	g.measured, g.saved = now, saved
}

// applyGrant must follow each change of the grant.
func (p *division) applyGrant() {
	p.allowance.ceiling = p.state.SavedBefore + p.grant.pages - p.state.Returned
}

// surplus returns how many granted pages the partition has beyond those that it should have. It is negative if it wants more.
func (p *division) surplus(now time.Time) int64 {
	granted, limited := p.allowance.pagesGranted(p.counts.Saved)
	if !limited || !p.run {
		return 0
	}
	p.grant.measure(now, p.counts.Saved)
	stats := p.frontier.Stats()
	promised := *p.reserved + int64(len(p.redirects.held))
	// The last counts what is in no queue, such as a check of cookies, and is lent only if there is room for a page.
	more := max(stats.Pending+stats.Unsieved-promised, int64(p.queue.tasks-p.queue.lent))
	switch turn := p.table.NextAt(now); {
	case !now.Before(p.grant.shortUntil):
		more = min(more, max(grantSeconds*p.grant.perSecond, minWanted))
	case turn.IsZero() || turn.After(now.Add(dueWithin)):
		more = 0
	default:
		more = min(more, p.grant.perSecond+1)
	}
	if now.Before(p.grant.shortUntil) {
		promised -= p.redirects.roomToLend(now)
	}
	return granted - promised - more
}

// returnSurplus gives up pages that other partitions lack. The root learns of that from the next commit.
func (p *division) returnSurplus(now time.Time) {
	p.grant.shortUntil = now.Add(shortFor)
	if pages := p.surplus(now); pages > 0 {
		p.state.Returned += pages
		p.applyGrant()
		p.changes.results++
		p.cfg.RequestCommit()
	}
}

// slotUse returns nil unless the crawl has max_slots. A partition wants none while it has no turn to come soon.
func (p *division) slotUse(now time.Time) *wire.SlotUse {
	limit := p.allowance.MaxSlots
	if limit == nil {
		return nil
	}
	use := &wire.SlotUse{Limit: int64(*limit), Allowed: int64(p.allowance.slots), Open: int64(len(p.queue.turns))}
	if use.Wanted = use.Open; *p.closed || !p.stopBy.IsZero() {
		return use
	}
	if granted, limited := p.allowance.pagesGranted(p.counts.Saved); limited && granted <= 0 {
		return use
	}
	if turn := p.table.NextAt(now); use.Open > 0 || !turn.IsZero() && turn.Before(now.Add(dueWithin)) {
		demand, _ := p.table.Demand(now)
		use.Wanted = max(use.Open, int64(math.Ceil(demand)), 1)
	}
	return use
}

// takeSlots follows an answer, and ends the visits if they are too many.
func (p *division) takeSlots(a *wire.PartAnswer) {
	if limit := p.allowance.MaxSlots; limit == nil || int64(*limit) != a.SlotsLimit {
		return
	}
	if p.allowance.slots = int(a.SlotsAllowed); len(p.queue.turns) > p.allowance.slots {
		p.lender.recallAll()
	}
}
