package partition

import (
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxFailedAtOnce bounds how many URLs one call gives up without a fetch, so that a
	// huge exclusion does not keep the partition locked.
	maxFailedAtOnce = 256

	// A crawl whose commits do not get through stops at these bounds.
	maxUncommittedBytes   = 32 << 20
	maxUncommittedResults = 500_000
	maxUnsealedSpans      = 50_000
	// While the spans of all a worker's crawls take too much memory, each stops at twice the number at which sealing is due.
	// Those in gaps do not count, since no sealing would end that wait.
	crowdedUnsealedSpans = 4000

	// Failures need no request, so a want of memory must stop the whole crawl, borrowers and all. A few do not.
	freeFailureBytes = 16 << 10

	// abortMargin is how long a site may take to notice that we hung up. The packet that
	// tells it may be lost, and TCP repeats it after 200 ms, and after 400 more.
	abortMargin = 700 * time.Millisecond
)

// A visit is one turn at a host, which is running on this worker or on a borrower.
type visit struct {
	id       int64
	began    time.Time
	loan     *loan
	turn     *gate.Turn
	tasks    []*task
	probe    bool      // it began while its host was in trouble
	fetching bool      // it began while its host was well
	gapEnd   time.Time // of the gap that it began, if any
	recalled bool
	cut      bool // by the gate, for another tenant's sake
}

func (v *visit) recall() {
	if !v.recalled {
		v.recalled = true
		v.loan.recalled = append(v.loan.recalled, v.id)
	}
}

func (p *Partition) recallAll() {
	for _, v := range p.queue.turns {
		v.recall()
	}
	p.cfg.Wake()
}

// Lend returns a visit to run on this worker, under the terms returned with it.
// If there is none, it says when to ask again; zero means after the next Wake.
func (p *Partition) Lend(now time.Time) (*wire.Visit, *Terms, time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	v, next := p.lend(now, p.local)
	return v, p.terms, next
}

// NextVisitAt is for a holder that has no room for a visit. It returns when there will be one to
// lend, which is not after now if there is one already. Zero means after the next Wake.
func (p *Partition) NextVisitAt(now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.mayLend() {
		return p.throttledUntil(now)
	}
	at := p.table.NextAt(now)
	if !at.IsZero() && !at.After(now) {
		p.embedWait.pause(now) // The crawl waits for a slot, and not for its hosts.
		p.embedWait.noHostReady = false
	}
	return at
}

func (p *Partition) mayLend() bool {
	return !p.closed && p.stopBy.IsZero() && p.version >= p.expected && p.throttled() == "" && p.pagesAllowed() > 0 && len(p.queue.turns) < p.maxVisits()
}

// throttledUntil is when to ask again, or zero. Nothing wakes a crawl when other frontiers have made room.
func (p *Partition) throttledUntil(now time.Time) time.Time {
	if !p.closed && p.throttled() == crawl.ByMemory {
		return now.Add(minRest / 2)
	}
	return time.Time{}
}

func (p *Partition) maxVisits() int {
	if p.cfg.MaxVisits == nil {
		return math.MaxInt
	}
	return p.cfg.MaxVisits()
}

// throttled names the budget that the crawl has used up, if any.
func (p *Partition) throttled() crawl.Bottleneck {
	switch {
	case p.changes.bytes > maxUncommittedBytes, p.changes.results > maxUncommittedResults:
		return crawl.ByStore
	case p.failureBytes > freeFailureBytes && p.cfg.HasMemory != nil && !p.cfg.HasMemory():
		return crawl.ByMemory
	case p.awaitsSealing:
		return crawl.BySealing
	case p.exclusions.rulesBytes > maxWaitingRulesBytes:
		return crawl.ByCPU
	default:
		return p.frontier.Stats().Throttled
	}
}

// pagesAllowed is how many pages the next visit may have under the crawl's limits.
func (p *Partition) pagesAllowed() int {
	room := p.frontierRoom()
	if limit := p.spec.Limits.MaxSlots; limit != nil {
		// Counting visits enforces the limit across workers with no further
		// protocol, provided that a visit does not rest: see visitSize.
		if len(p.queue.turns) >= *limit {
			return 0
		}
	}
	if limit := p.spec.Limits.MaxPages; limit != nil {
		left := *limit - p.counts.Saved - p.reserved
		// Spread the last pages over the visits, so that none is left to finish alone.
		// The first visits are short too, since it is not yet known how much room their pages' embeds need.
		room = min(left, max(1, left/int64(2*len(p.queue.turns)+2)), p.counts.Saved+1, room)
	}
	return int(max(0, room))
}

func (p *Partition) visitSize(h *host, turn *gate.Turn) int {
	if h.troubled() || h.gap > 0 || p.spec.Limits.MaxSlots != nil && turn.Delay > 0 {
		return 1
	}
	return min(turn.Requests, p.pagesAllowed())
}

func (p *Partition) lend(now time.Time, l *loan) (*wire.Visit, time.Time) {
	if !p.mayLend() {
		return nil, p.throttledUntil(now)
	}
	defer p.checkEnding(now) // URLs that failed here may have been the last
	defer func(known time.Time) {
		if first := p.queue.alarms.next(); !wait.Earliest(first, known).Equal(known) {
			p.cfg.Wake() // Tick must learn of that alarm.
		}
	}(p.queue.alarms.next())
	for failed := 0; failed < maxFailedAtOnce; failed++ {
		turn, next := p.table.Next(now)
		p.embedWait.noHostReady = turn == nil
		if turn == nil {
			return nil, next
		}
		h := p.host(now, turn.Host)
		if tasks := p.chooseTasks(now, h, turn, l == p.local, &failed); len(tasks) > 0 {
			return p.startVisit(now, l, turn, tasks), now
		}
		p.hostChanged(now, h)
		p.table.End(now, turn, time.Time{})
		if p.queue.tasks >= maxTasks || l != p.local && len(h.holderOnly) > 0 {
			return nil, now.Add(time.Second)
		}
	}
	return nil, now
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

type verdict int

const (
	allowed verdict = iota
	givenUp
	postponed // not in this turn
	lookingUp // not until its robots.txt is known
)

// check decides whether t may join a visit that has so many tasks already.
func (p *Partition) check(now time.Time, t *task, turn *gate.Turn, chosen int) verdict {
	if v := p.checkLimits(t, chosen); v != allowed {
		return v
	}
	if v := p.checkExcluded(now, t); v != allowed {
		return v
	}
	if p.obeysRobots() && !t.allowed {
		if v := p.checkRobots(now, t); v != allowed {
			t.awaited = v == postponed
			return v
		}
	}
	if delay := t.host.crawlDelay; delay > 0 {
		p.table.SetCrawlDelay(now, t.host.name, delay) // it forgets hosts that were idle
		if turn.Delay < delay {
			return postponed
		}
	}
	return allowed
}

func (p *Partition) startVisit(now time.Time, l *loan, turn *gate.Turn, tasks []*task) *wire.Visit {
	h := tasks[0].host
	p.lastID++
	v := &visit{id: p.lastID, began: now, loan: l, turn: turn, tasks: tasks, probe: h.troubled() && tasks[0].lookup == nil, fetching: !h.troubled()}
	l.visits[v.id], p.queue.turns[turn] = v, v
	if tasks[0].lookup == nil {
		h.visits = append(h.visits, v)
	} else {
		p.replaceLookup(h)
	}
	lent := &wire.Visit{Id: v.id, DelayNs: int64(turn.Delay), Locate: turn.Locate, Cookies: p.cookies.For(h.name), Tasks: make([]*wire.Task, len(tasks))}
	p.table.Prolong(turn, slices.MaxFunc(tasks, func(a, b *task) int { return a.cuts - b.cuts }).cuts)
	for i, t := range tasks {
		p.promote(t)
		p.lastID++
		via, charset := t.item.Parent()
		lent.Tasks[i] = &wire.Task{
			Id: p.lastID, Url: t.item.URL, Via: via, Charset: charset, Path: t.item.Path, Depth: t.item.Depth, Seed: t.item.Seed,
			Robots: t.lookup != nil, LastTry: v.isLastTry(t), Retry: t.failures() > 0, Aborts: t.aborts, Postponed: t.postponed,
			TimeoutNs: int64(p.timeout(now, t)), Sitemaps: t.lookup.wantsSitemaps(), WithHeaders: p.trusted.cover(t.item.URL), Repeated: t.repeated,
		}
		l.tasks[p.lastID] = t
		p.queue.lent++
		p.depths.noteLent(t)
		if t.lookup == nil {
			p.reserved++
			h.lent++
		} else if len(lent.Cookies) > 0 {
			t.lookup.cookies = true
		}
		if t.retrying = t.mayBeBad() && !lent.Tasks[i].LastTry; t.retrying {
			h.retrying++
		}
	}
	h.probing, p.exclusions.steps = h.probing || v.probe, stepsPerVisit
	h.inOutage = p.webDown()
	p.visitBegan(now, v)
	if h.gap > 0 {
		v.gapEnd = now.Add(h.gap)
		h.waitUntil(v.gapEnd)
		p.cfg.Wake() // Tick must learn of the host's alarm.
	}
	p.hostChanged(now, h)
	return lent
}

// isLastTry reports whether t's response is to be saved even if it shows trouble. When a host's
// patience is over, part of a page is better than none.
func (v *visit) isLastTry(t *task) bool {
	if v.probe {
		return t.broken && t.host.overdue
	}
	return t.host.isLastTry(t) && t.host.answeredSince(t) && (!t.host.limiting || t.faulted)
}

// taskID is the id of the visit's i-th task. They follow the visit's own.
func (v *visit) taskID(i int) int64 { return v.id + 1 + int64(i) }

// takeBack removes a task from its loan. It returns nil if it is not there.
func (p *Partition) takeBack(l *loan, id int64) *task {
	t := l.tasks[id]
	if t == nil {
		return nil
	}
	delete(l.tasks, id)
	p.queue.lent--
	p.depths.noteReturned(t)
	if t.lookup == nil {
		p.reserved--
		t.host.lent--
	}
	if t.retrying {
		t.host.retrying--
	}
	return t
}

// EndVisit ends a visit that ran on this worker.
func (p *Partition) EndVisit(now time.Time, end *wire.VisitEnd) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endVisit(now, p.local, end)
	p.checkEnding(now)
	p.cfg.Wake()
}

func (p *Partition) endVisit(now time.Time, l *loan, end *wire.VisitEnd) {
	v := l.visits[end.Visit]
	if v == nil {
		return
	}
	delete(l.visits, v.id)
	delete(p.queue.turns, v.turn)

	h := p.host(now, v.turn.Host)
	h.probing = h.probing && !v.probe
	h.visits = slices.DeleteFunc(h.visits, func(other *visit) bool { return other == v })
	tried := min(int(end.Tried), len(v.tasks))
	p.visitEnded(v, tried)
	unsent := tried
	if end.Failure != nil && !end.Failure.HasResult && !p.closed {
		unsent++
	}
	for i := unsent; i < len(v.tasks); i++ {
		if t := p.takeBack(l, v.taskID(i)); t != nil {
			if i == tried && end.Aborted {
				t.aborts++
				if v.cut {
					t.cuts++
				}
			}
			p.queue.putBack(t)
		}
	}
	if unsent < len(v.tasks) && h.control != nil { // It came after them.
		h.addPage(h.control)
		h.control = nil
	}
	if !p.closed {
		p.applyOutcomes(now, h, v, tried, end.Failure)
	}
	asked := end.Tried > 0 || end.Aborted || end.Failure != nil
	if end.Tried == 1 && end.Failure.GetUnsent() {
		asked = false // The host needs no rest from a request that it never got.
	}
	// A visit that only looked the host up must cost no gap. The gate would forget the address during a long one.
	if !asked && h.notBefore.After(now) && h.notBefore.Equal(v.gapEnd) {
		h.notBefore = now
	}
	p.hostChanged(now, h) // before the turn ends, so that the crawl keeps its place at a shared host

	var lastEnd time.Time
	if asked {
		lastEnd = now.Add(-time.Duration(end.QuietNs))
	}
	if end.RetryAfterNs > 0 {
		p.table.RetryAfter(now, h.name, lastEnd.Add(time.Duration(end.RetryAfterNs)))
	}
	if end.Aborted {
		lastEnd = lastEnd.Add(abortMargin)
	}
	if end.LatencyNs > 0 {
		p.table.Observe(now, h.name, time.Duration(end.LatencyNs))
	}
	p.tellGate(now, h.name, end)
	p.table.End(now, v.turn, lastEnd)
}
