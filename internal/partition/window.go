package partition

// A large crawl has only a window of its hosts in memory, and those that cannot be fetched now must not keep out those
// that can. So while others wait for a place, they may have only a part of it, whatever they wait for. Beyond that, those
// that have the longest to wait are postponed. This file chooses them, and postpone.go sees them off and back.

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/partition/frontier"
)

const (
	// Hosts that must wait may have one in waitersPart of the window's places. Probes may have as much of the crawl's visits while it is short of slots.
	waitersPart = 4
	// A shorter wait than minWait is not worth leaving for.
	minWait = 2 * time.Second
	// A host that has had no turn for stuckAfter, and cannot tell when it will, is postponed for stuckWait.
	stuckAfter, stuckWait = 10 * time.Second, 30 * time.Second

	// A review takes time for each host, so a large window has them more rarely, and more rarely still while no host waits.
	windowReview, windowReviewPerHost = 100 * time.Millisecond, 30 * time.Microsecond
	// The hosts of a tenant's other crawls add up to maxSiblingPause, or many small windows would cost far more than one large one.
	maxSiblingPause = time.Second

	// Hosts in trouble wait in probeLine. The other lines are digests of what their hosts wait for.
	probeLine frontier.Line = 1
)

// The classes of postponed hosts. The numbers are stored.
const (
	classWell frontier.Class = iota
	classResting
	classThirdParty
	classOverdue
)

func (h *host) class() frontier.Class {
	switch {
	case h.phase == overdue:
		return classOverdue
	case h.thirdParty:
		return classThirdParty
	case h.phase == resting:
		return classResting
	}
	return classWell
}

// A stay is a host's time in the window.
type stay struct {
	arrived   time.Time
	idleSince time.Time     // its latest request ended then, or it arrived
	line      frontier.Line // that of its address, once that is known
	returned  bool          // it has been postponed before
	tried     []uint64      // the digests of the URLs that had failed by then
}

// A window is what the partition keeps between its reviews.
type window struct {
	reviewAt  time.Time
	postponed [frontier.Classes]int64 // hosts, as of the last refresh
	full      bool                    // likewise
	recallAll [frontier.Classes]bool

	// Turns are counted by line, for this second and the last, while there are reviews.
	turns, earlierTurns map[frontier.Line]int
	countedSince        time.Time
	// standing counts the hosts in each line of a divided crawl: those of the last review, and those that have joined since.
	standing map[frontier.Line]int

	terms uint32 // zero if they have changed
}

// unfinished counts the postponed hosts whose patience is not over.
func (w *window) unfinished() int64 { return w.own() + w.postponed[classThirdParty] }

// own counts those of them that are not third parties.
func (w *window) own() int64 { return w.postponed[classWell] + w.postponed[classResting] }

func (w *window) troubled() int64 { return w.postponed[classResting] + w.postponed[classOverdue] }

func lineOf(name string) frontier.Line { return frontier.Line(digest(name)) }

// noteTurn follows a visit that has made a request.
func (w *window) noteTurn(now time.Time, h *host) {
	h.idleSince = now
	if w.turns != nil {
		w.turns[h.line]++
		if h.domain != nil && h.domain.hosts > 1 {
			w.turns[h.domain.line]++
		}
		if len(h.lookups) > 0 {
			w.turns[lineOf(h.name)]++
		}
	}
}

// moves reports whether a line has lately had turns. Those at its front then stay, and so finish before others begin.
func (w *window) moves(line frontier.Line) bool {
	return line != 0 && w.places(line) > frontier.LinePlaces
}

// places is how many hosts may wait in a line: enough for a second or two.
func (w *window) places(line frontier.Line) int {
	return frontier.LinePlaces + w.turns[line] + w.earlierTurns[line]
}

// A waiter is a host that cannot be fetched now.
type waiter struct {
	*host
	frontier.Postponement
	expected time.Duration // until its next turn
	lookup   *task         // its request for robots.txt, if that waits for a turn
}

// isWorthLeaving is true sooner of a host that has never answered, since its next rests are likely to be longer.
func (w waiter) isWorthLeaving() bool {
	return w.Wait >= minWait || w.Wait > 0 && w.trouble.NeverAnswered()
}

// reviewWindow postpones hosts if others need their places, and says which are to come back. It returns when to look again, or zero.
func (p *hosts) reviewWindow(now time.Time) time.Time {
	q, w, stats := &p.queue, &p.queue.window, p.frontier.Stats()
	w.postponed, w.full = stats.Postponed, stats.WindowFull
	handsFull := q.tasks > maxTasks/2
	if !stats.WindowFull && !handsFull && w.postponed == [frontier.Classes]int64{} {
		w.turns, w.earlierTurns, w.standing = nil, nil, nil
		return time.Time{}
	}
	if now.Before(w.reviewAt) {
		return w.reviewAt
	}
	if w.turns == nil || now.Sub(w.countedSince) >= time.Second {
		w.turns, w.earlierTurns, w.countedSince = map[frontier.Line]int{}, w.turns, now
	}
	w.recallAll[classOverdue] = p.triage.onlyOverdueAreLeft() && (w.recallAll[classOverdue] || p.frontier.AllReported())
	w.recallAll[classThirdParty] = p.budget.embedWaitIsOver()

	waiters, lines, probes := p.findWaiters(now)
	if p.isDivided() {
		w.standing = make(map[frontier.Line]int, len(lines))
		for line, all := range lines {
			w.standing[line] = len(all)
		}
	}
	pause := time.Duration(len(q.hosts)) * windowReviewPerHost
	if len(waiters) == 0 && w.postponed == [frontier.Classes]int64{} {
		pause *= 4
	}
	w.reviewAt = now.Add(windowReview + pause + min(time.Duration(p.table.SiblingHosts())*windowReviewPerHost, maxSiblingPause))
	keep := max(stats.Places/waitersPart, 2)
	mostProbes := keep
	if p.isShortOfSlots(now) {
		mostProbes = min(mostProbes, max(len(q.turns)/waitersPart, frontier.LinePlaces))
	}
	places := w.freePlaces(lines, stats.Places/2-len(q.hosts))
	places[probeLine] = mostProbes - probes
	p.frontier.Recall(frontier.Recall{
		Now: now, Terms: p.waitingTerms(), All: w.recallAll, Places: places, Held: p.redirects.items(),
	})
	if handsFull || stats.HandFull {
		keep = 0
	}
	if stats.WindowFull || handsFull {
		p.makeRoom(now, waiters, keep, mostProbes)
		w.postponed = p.frontier.Stats().Postponed
	}
	return w.reviewAt
}

// turnAway postpones a host whose address has just been found, if others wait for the window and the part has its share of that line.
// All parts of a crawl meet the same crowded addresses. The host would only wait there, and cost the gate nearly as much as one that is served.
func (p *hosts) turnAway(now time.Time, h *host) bool {
	w := &p.queue.window
	if w.standing == nil || !w.full || h.returned || h.trouble.InTrouble() || w.recallAll[h.class()] {
		return false
	}
	leaving := waiter{host: h, Postponement: frontier.Postponement{Line: h.line}}
	if len(h.lookups) == 1 && h.lookups[0].lookup.host == h {
		leaving.lookup = h.lookups[0]
	}
	places := w.places(h.line) - frontier.LinePlaces + p.frontierPart().LinePlaces()
	if w.standing[h.line] >= places && (!h.blocked || leaving.lookup != nil) && p.postpone(now, leaving) {
		return true
	}
	w.standing[h.line]++
	return false
}

// isShortOfSlots reports whether hosts that are well may be waiting for nothing else.
func (p *hosts) isShortOfSlots(now time.Time) bool {
	at := p.table.NextAt(now)
	return p.queue.busyHosts > 0 && !at.IsZero() && !at.After(now)
}

// findWaiters also returns the hosts that stand in each line, and how many hosts in trouble are being probed or are about to be.
func (p *hosts) findWaiters(now time.Time) (waiters []waiter, lines map[frontier.Line][]waiter, probes int) {
	lines = map[frontier.Line][]waiter{}
	for _, h := range p.queue.hosts {
		var own *task
		for _, t := range h.lookups {
			if t.lookup.host == h {
				own = t
			} else { // Thousands of parked domains can redirect their robots.txt to one host.
				lines[lineOf(h.name)] = append(lines[lineOf(h.name)], waiter{host: t.lookup.host, lookup: t})
			}
		}
		if h.phase == noWork || h.blocked && own == nil {
			if h.trouble.InTrouble() {
				probes++
			}
			continue
		}
		w, queued := p.waitAt(now, h)
		if w.lookup = own; w.isWorthLeaving() {
			waiters = append(waiters, w)
			continue
		}
		if h.trouble.InTrouble() {
			probes++
		}
		if queued {
			lines[w.Line] = append(lines[w.Line], w)
		}
	}
	for line, all := range lines {
		places := p.queue.window.places(line)
		if len(all) <= places {
			continue
		}
		slices.SortFunc(all, func(a, b waiter) int { return a.arrived.Compare(b.arrived) })
		for i, w := range all[places:] {
			w.Line, w.expected = line, minWait*time.Duration(places+i)/time.Duration(places)
			waiters = append(waiters, w)
		}
	}
	return waiters, lines, probes
}

// waitAt says for how long a host must wait, as far as that is known. If it need not, it reports whether it stands in a line.
func (p *hosts) waitAt(now time.Time, h *host) (w waiter, inLine bool) {
	w.host, w.Line = h, h.line
	if h.lent > 0 || h.trouble.Probing() {
		return w, false
	}
	gate, plan := p.table.WaitAt(now, h.name), h.plan(now)
	wants := len(h.lookups)+plan.Requests > 0
	w.Wait = gate.Until.Sub(now)
	if !wants && (h.trouble.InTrouble() || h.newPages() == 0) {
		w.Wait = max(w.Wait, plan.Change.Sub(now))
	}
	stuck := gate.Queued && !p.queue.window.moves(h.line) || !wants && !h.held
	if w.Wait < minWait && stuck && now.Sub(h.idleSince) >= stuckAfter {
		w.Wait = stuckWait
	}
	if w.expected = w.Wait; w.isWorthLeaving() && h.trouble.InTrouble() {
		w.Line = probeLine
	}
	if w.Wait == 0 && h.held && h.waitsForDomain && h.domain.hosts > 1 {
		w.Line = h.domain.line
		return w, true
	}
	return w, wants && w.Wait == 0 && h.line != 0
}

// freePlaces says how many more hosts each line takes. Room that the window has to spare is divided among them.
func (w *window) freePlaces(lines map[frontier.Line][]waiter, spare int) map[frontier.Line]int {
	free, long := make(map[frontier.Line]int, len(lines)), 1
	for _, all := range lines {
		if len(all) >= frontier.LinePlaces/2 {
			long++
		}
	}
	for line, all := range lines {
		free[line] = w.places(line) + max(spare, 0)/long - len(all)
	}
	for line := range w.earlierTurns {
		if _, known := free[line]; !known && line != 0 {
			free[line] = w.places(line)
		}
	}
	return free
}

// makeRoom postpones waiters if there are more than keep, or more in trouble than may be probed. It then leaves half as many.
func (p *hosts) makeRoom(now time.Time, waiters []waiter, keep, keepTroubled int) {
	waiters = slices.DeleteFunc(waiters, func(w waiter) bool { return p.queue.window.recallAll[w.class()] })
	slices.SortFunc(waiters, func(a, b waiter) int {
		return cmp.Or(cmp.Compare(b.expected, a.expected), b.arrived.Compare(a.arrived))
	})
	var troubled int
	for _, w := range waiters {
		if w.Line == probeLine {
			troubled++
		}
	}
	surplus := func(n, most int) int {
		if n <= most {
			return 0
		}
		return n - most/2
	}
	all, troubled := surplus(len(waiters), keep), surplus(troubled, keepTroubled)
	for _, w := range waiters {
		if isTroubled := w.Line == probeLine; (all > 0 || isTroubled && troubled > 0) && p.postpone(now, w) {
			if all--; isTroubled {
				troubled--
			}
		}
	}
}

// waitingTerms stands for the settings that decide how long hosts wait, and whether their URLs are wanted at all.
func (p *hosts) waitingTerms() uint32 {
	if w := &p.queue.window; w.terms == 0 {
		terms, _ := json.Marshal([]any{p.allowance.Limits, p.spec.Politeness, p.spec.Scope, p.limits.reached}) // They came as JSON.
		w.terms = uint32(digest(string(terms))) | 1
	}
	return p.queue.window.terms
}
