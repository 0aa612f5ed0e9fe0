package partition

// Thousands of parked domains can redirect their robots.txt to one host, and would fill the frontier's window
// while they wait for their turns there. So only a few wait in memory. The others go back into the frontier,
// and begin their lookups again when there is room.

import (
	"time"

	"github.com/harborlight/fairshare/internal/partition/frontier"
)

// maxWaitingLookups may wait at one host.
const maxWaitingLookups = 32

// postpone ends a lookup that has been redirected to a host at which too many wait, and reports whether it did.
func (p *Partition) postpone(now time.Time, l *lookup, targetName string) bool {
	h, target := l.host, p.queue.hosts[targetName]
	if target == nil || target == h || len(target.lookups) < maxWaitingLookups || h.tasks != len(h.pages)+1 || h.trouble.InTrouble() || h.unchecked {
		return false
	}
	tasks := append(h.pages[:len(h.pages):len(h.pages)], l.waiting)
	items := make([]frontier.Item, len(tasks))
	for i, t := range tasks {
		if t.checkKey != 0 { // It is not from the frontier.
			return false
		}
		items[i] = t.item
	}
	ticket, ok := p.frontier.Postpone(items)
	if !ok {
		return false
	}
	for _, t := range tasks {
		p.drop(t)
	}
	h.pages, h.ready, h.blocked, h.blockedBy = nil, 0, false, nil
	target.postponed = append(target.postponed, ticket)
	p.hostChanged(now, h)
	return true
}

// recallPostponed makes use of the room at a host. Those that it recalls take a while to arrive.
func (p *Partition) recallPostponed(now time.Time, h *host) {
	if len(h.postponed) == 0 || len(h.lookups) > maxWaitingLookups/2 || now.Before(h.recallAt) {
		return
	}
	p.recall(h, maxWaitingLookups/2)
	h.recallAt = now.Add(reviewEvery)
}

// replaceLookup follows a lookup that has had its turn, so that a quick host is kept busy.
func (p *Partition) replaceLookup(h *host) {
	if len(h.lookups) < maxWaitingLookups/2 {
		p.recall(h, 1)
	}
}

func (p *Partition) recall(h *host, n int) {
	n = min(n, len(h.postponed))
	for _, ticket := range h.postponed[:n] {
		p.frontier.Recall(ticket)
	}
	h.postponed = h.postponed[n:]
}
