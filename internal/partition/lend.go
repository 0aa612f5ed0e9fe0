package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxWeeded bounds how many URLs one call gives up without a fetch, so that a
	// huge exclusion does not keep the partition locked.
	maxWeeded = 256

	// A crawl whose commits do not get through stops at these bounds.
	maxUncommittedBytes   = 32 << 20
	maxUncommittedResults = 500_000
	maxUnsealedSpans      = 50_000

	// abortMargin is how long a site may take to notice that we hung up. The packet that
	// tells it may be lost, and TCP repeats it after 200 ms, and after 400 more.
	abortMargin = 700 * time.Millisecond
)

// A visit is a turn at a host that is running on some loan.
type visit struct {
	id       int64
	loan     *loan
	turn     *gate.Turn
	tasks    []int64
	recalled bool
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

// InLine reports whether the crawl waits for a turn at a host that others want too.
func (p *Partition) InLine() bool { return p.table.InLine() }

// throttled names the budget that the crawl has used up, if any.
func (p *Partition) throttled() crawl.Bottleneck {
	switch {
	case p.changes.bytes > maxUncommittedBytes, p.changes.results > maxUncommittedResults:
		return crawl.ByStore
	case p.unsealed > maxUnsealedSpans:
		return crawl.BySealing
	default:
		return p.frontier.Stats().Throttled
	}
}

// room is how many pages the next visit may have under the crawl's limits.
func (p *Partition) room() int {
	const plenty = 1 << 20
	room := int64(plenty)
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
		room = min(left, max(1, left/int64(2*len(p.queue.turns)+2)), plenty)
	}
	return int(max(0, room))
}

func (p *Partition) visitSize(turn *gate.Turn) int {
	if p.spec.Limits.MaxSlots != nil && turn.Delay > 0 {
		return 1
	}
	return min(turn.Requests, p.room())
}

func (p *Partition) lend(now time.Time, l *loan) (*wire.Visit, time.Time) {
	if p.closed || !p.stopBy.IsZero() || p.version < p.expected || p.throttled() != "" || p.room() == 0 {
		return nil, time.Time{}
	}
	defer p.review(now) // weeding may have emptied the frontier
	for weeded := 0; weeded < maxWeeded; weeded++ {
		turn, next := p.table.Next(now)
		if turn == nil {
			return nil, next
		}
		h := p.queue.host(turn.Host)
		tasks := p.fill(now, h, turn, l == p.local, &weeded)
		p.announce(now, h)
		if len(tasks) > 0 {
			return p.start(l, turn, tasks), now
		}
		p.table.End(now, turn, time.Time{})
		if p.queue.tasks >= maxTasks || l != p.local && len(h.kept) > 0 {
			return nil, now.Add(retryBackoff)
		}
	}
	return nil, now
}

// fill chooses the tasks of a turn, and gives up those on the way that the
// crawl may not fetch.
func (p *Partition) fill(now time.Time, h *host, turn *gate.Turn, local bool, weeded *int) []*task {
	var tasks []*task
	for size := p.visitSize(turn); len(tasks) < size && len(h.lookups) == 0 && *weeded < maxWeeded; {
		t := p.nextPage(h, local, size-len(tasks))
		if t == nil {
			break
		}
		switch p.vet(now, t, turn) {
		case allowed:
			tasks = append(tasks, t)
		case givenUp:
			*weeded++
		case postponed:
			h.pages = append([]*task{t}, h.pages...)
			size = 0
		}
	}
	for len(tasks) == 0 && len(h.lookups) > 0 {
		t := h.lookups[0]
		if h.lookups = h.lookups[1:]; !p.callOff(now, t) {
			tasks = []*task{t}
		}
	}
	return tasks
}

// nextPage takes the host's next page, and more from the frontier if it must.
func (p *Partition) nextPage(h *host, local bool, more int) *task {
	if h.blocked {
		return nil
	}
	if local && len(h.kept) > 0 {
		t := h.kept[0]
		h.kept[0], h.kept = nil, h.kept[1:]
		return t
	}
	if len(h.pages) == 0 && h.ready > 0 && h.retrying < maxHostRetries && p.queue.tasks < maxTasks {
		items, ready := p.frontier.Take(h.name, more)
		h.ready = ready
		for _, item := range items {
			h.pages = append(h.pages, p.queue.newTask(h, item))
		}
	}
	if len(h.pages) == 0 {
		return nil
	}
	t := h.pages[0]
	h.pages[0], h.pages = nil, h.pages[1:]
	return t
}

type verdict int

const (
	allowed verdict = iota
	givenUp
	postponed // not in this turn
)

func (p *Partition) vet(now time.Time, t *task, turn *gate.Turn) verdict {
	if p.terms.Scope.Excludes(t.item.URL) {
		p.fail(now, t, crawl.FailExcluded, "")
		return givenUp
	}
	if p.spec.Politeness.Robots == crawl.RobotsObey && !t.vetted {
		if v := p.vetRobots(now, t); v != allowed {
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

func (p *Partition) start(l *loan, turn *gate.Turn, tasks []*task) *wire.Visit {
	p.lastID++
	v := &visit{id: p.lastID, loan: l, turn: turn, tasks: make([]int64, len(tasks))}
	l.visits[v.id], p.queue.turns[turn] = v, v
	lent := &wire.Visit{Id: v.id, DelayNs: int64(turn.Delay), Tasks: make([]*wire.Task, len(tasks))}
	for i, t := range tasks {
		p.lastID++
		v.tasks[i], lent.Tasks[i] = p.lastID, t.encode(p.lastID)
		l.tasks[p.lastID] = t
		p.queue.lent++
		if t.lookup == nil {
			p.reserved++
		}
	}
	return lent
}

// takeBack removes a task from its loan. It returns nil if it is not there.
func (p *Partition) takeBack(l *loan, id int64) *task {
	t := l.tasks[id]
	if t == nil {
		return nil
	}
	delete(l.tasks, id)
	p.queue.lent--
	if t.lookup == nil {
		p.reserved--
	}
	return t
}

// EndVisit ends a visit that ran on this worker.
func (p *Partition) EndVisit(now time.Time, end *wire.VisitEnd) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.endVisit(now, p.local, end)
	p.review(now)
	p.cfg.Wake()
}

func (p *Partition) endVisit(now time.Time, l *loan, end *wire.VisitEnd) {
	v := l.visits[end.Visit]
	if v == nil {
		return
	}
	delete(l.visits, v.id)
	delete(p.queue.turns, v.turn)

	h := p.queue.host(v.turn.Host)
	for i, id := range v.tasks[min(int(end.Tried), len(v.tasks)):] {
		if t := p.takeBack(l, id); t != nil {
			if i == 0 && end.Aborted {
				t.aborts++
			}
			p.queue.putBack(t)
		}
	}
	p.announce(now, h) // before the turn ends, so that the crawl keeps its place at a shared host

	var lastEnd time.Time
	if end.Tried > 0 || end.Aborted {
		lastEnd = now.Add(-time.Duration(end.QuietNs))
	}
	if end.RetryAfterNs > 0 {
		p.table.Embargo(now, h.name, lastEnd.Add(time.Duration(end.RetryAfterNs)))
	}
	if end.Aborted {
		lastEnd = lastEnd.Add(abortMargin)
	}
	if end.LatencyNs > 0 {
		p.table.Observe(now, h.name, time.Duration(end.LatencyNs))
	}
	p.table.End(now, v.turn, lastEnd)
}
