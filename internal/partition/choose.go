package partition

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/gate"
)

func (p *Partition) visitSize(h *host, turn *gate.Turn) int {
	if h.troubled() || h.gap > 0 || p.spec.Limits.MaxSlots != nil && turn.Delay > 0 {
		return 1
	}
	return min(turn.Requests, p.pagesAllowed())
}

// chooseTasks chooses the tasks of a turn, and gives up those on the way that the
// crawl may not fetch.
func (p *Partition) chooseTasks(now time.Time, h *host, turn *gate.Turn, local bool, failed *int) []*task {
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
		verdict := p.check(now, t, turn, len(tasks))
		if verdict == allowed && t.failures()+t.lost == 0 && t.due.IsZero() && (h.control != nil || h.wantsControl(now)) {
			// Each page takes the place of the one before, so that they keep their order.
			if t, h.control = h.control, t; t == nil {
				continue
			}
			verdict = p.check(now, t, turn, len(tasks))
		}
		switch verdict {
		case allowed:
			tasks = append(tasks, t)
		case givenUp:
			*failed++
			if p.throttled() != "" {
				*failed = maxFailedAtOnce
			}
		case postponed:
			h.pages = slices.Insert(h.pages, 0, t)
			size = 0
		}
	}
	for len(tasks) == 0 && len(h.lookups) > 0 {
		if t := takeAt(&h.lookups, 0); !p.cancelIfNeedless(now, t) {
			tasks = []*task{t}
		}
	}
	return tasks
}

// nextPage takes the host's next page, and more from the frontier if it must. It returns nil if there is none.
func (p *Partition) nextPage(now time.Time, h *host, local bool, more int) *task {
	switch {
	case len(h.pages) > 0 && h.pages[0].awaited:
		return takeAt(&h.pages, 0)
	case p.retriesExcluded(h):
		return takeAt(&h.retries, 0) // It fails without a request, so it needs no probe.
	case h.troubled():
		return p.chooseProbe(now, h, local)
	case local && len(h.holderOnly) > 0:
		return takeAt(&h.holderOnly, 0)
	}
	if t := h.takeRetry(now); t != nil {
		return t
	}
	switch {
	case !h.takesNew():
	case len(h.pages) == 0:
		p.takeFromFrontier(now, h, more)
	case !h.pages[0].item.IsEmbed():
		p.takeFromFrontier(now, h, min(more, p.frontier.Embeds(h.name)))
	}
	if len(h.pages) == 0 {
		return nil
	}
	return takeAt(&h.pages, 0)
}
