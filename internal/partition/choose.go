package partition

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/trouble"
)

// Bad pages come in runs, so each probe is taken from twice as far down the host's queue.
// The pages in between wait in memory, so that stops once the crawl has maxSkipped in hand.
const maxSkipped = 4096

// A page's embeds at its own host wait until its visit has ended, so a cancel leaves that visit's pages without them. Where a host
// has served embeds, a visit therefore has only so many pages. A crawl without a delay keeps its long visits, which it needs for speed.
const maxPagesBeforeEmbeds = 8

func (p *lender) visitSize(h *host, turn *gate.Turn) int {
	if h.trouble.InTrouble() || p.allowance.MaxSlots != nil && turn.Delay > 0 {
		return 1
	}
	return min(turn.Requests, p.pagesAllowed())
}

// chooseTasks chooses the tasks of a turn, and gives up those on the way that the
// crawl may not fetch.
func (p *lender) chooseTasks(now time.Time, h *host, turn *gate.Turn, local bool, failed *int) []*task {
	var tasks []*task
	for size := p.visitSize(h, turn); len(tasks) < size && len(h.lookups) == 0 && h.waiting(now) > 0 && *failed < maxFailedAtOnce; {
		t := p.nextPage(now, h, local, size-len(tasks))
		if t == nil {
			break
		}
		if len(tasks) > 0 && tasks[0].item.IsSeed() && !t.item.IsSeed() { // It may turn out to be that seed's target.
			h.pages = slices.Insert(h.pages, 0, t)
			break
		}
		if len(tasks) >= maxPagesBeforeEmbeds && turn.Delay > 0 && h.answers.named > 0 && t.isPage() && tasks[len(tasks)-maxPagesBeforeEmbeds].isPage() {
			h.pages = slices.Insert(h.pages, 0, t)
			break
		}
		alone := p.terms.MayChange(t.item.Entry) // See failOpenPosts.
		if alone && len(tasks) > 0 {
			h.pages = slices.Insert(h.pages, 0, t)
			break
		} else if alone {
			size = 1
		}
		verdict := p.permits.check(now, t, turn, len(tasks))
		mayBeSpare := verdict == allowed && !alone && t.lost == 0 && t.failures.IsNew() && !(turn.EmbedsOnly && h.spare != nil && h.spare.isPage())
		if mayBeSpare && (h.spare != nil || h.wantsSpare(now)) {
			p.content.setAside(t.item.URL)
			// Each page takes the place of the one before, so that they keep their order.
			if t, h.spare = h.spare, t; t == nil {
				continue
			}
			verdict = p.permits.check(now, t, turn, len(tasks))
		}
		switch verdict {
		case allowed:
			tasks = append(tasks, t)
		case givenUp:
			*failed++
			if p.commitLog.throttled() != "" {
				*failed = maxFailedAtOnce
			}
		case postponed:
			h.pages = slices.Insert(h.pages, 0, t)
			size = 0
		}
	}
	for len(tasks) == 0 && len(h.lookups) > 0 {
		if t := takeAt(&h.lookups, 0); !p.permits.cancelIfNeedless(now, t) {
			tasks = []*task{t}
		}
	}
	return tasks
}

// nextPage takes the host's next page, and more from the frontier if it must. It returns nil if there is none.
func (p *lender) nextPage(now time.Time, h *host, local bool, more int) *task {
	switch plan := h.plan(now); {
	case len(h.pages) > 0 && h.pages[0].awaited:
		return takeAt(&h.pages, 0)
	case p.triage.retriesExcluded(h):
		return takeAt(&h.trouble.Retries, 0) // It fails without a request, so it needs no probe.
	case plan.Test != trouble.NoTest:
		return nil
	case plan.Retry >= 0:
		return takeAt(&h.trouble.Retries, plan.Retry)
	case h.trouble.InTrouble():
		return p.chooseProbe(now, h, local)
	case local && len(h.holderOnly) > 0:
		return takeAt(&h.holderOnly, 0)
	}
	switch {
	case !h.takesNew():
	case len(h.pages) == 0:
		p.hosts.takeFromFrontier(now, h, more)
	case !h.pages[0].item.IsEmbed():
		p.hosts.takeFromFrontier(now, h, min(more, p.frontier.Embeds(h.name)))
	}
	if len(h.pages) == 0 {
		return nil
	}
	return takeAt(&h.pages, 0)
}

// chooseProbe returns a new page with which to probe a host, or nil if there is none.
func (p *lender) chooseProbe(now time.Time, h *host, local bool) *task {
	ahead := 1
	if p.hosts.mayTakeAhead() {
		ahead = min(1<<min(h.trouble.Failures()-1, 12), maxSkipped/4)
	}
	p.hosts.takeFromFrontier(now, h, ahead)
	switch {
	case len(h.pages) > 1 && h.ready == 0: // The very last page is the likeliest to lie beyond the run, and so the best control.
		return takeAt(&h.pages, len(h.pages)-2)
	case len(h.pages) > 0:
		return takeAt(&h.pages, len(h.pages)-1)
	case len(h.holderOnly) > 0 && local:
		return takeAt(&h.holderOnly, 0)
	}
	return nil
}
