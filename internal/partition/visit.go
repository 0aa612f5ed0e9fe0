package partition

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/wire"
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
		lent.Tasks[i] = &wire.Task{
			Id: p.lastID, Url: t.item.URL, Details: []byte(t.item.Details), Via: t.item.Via, Path: t.item.Path, Depth: t.item.Depth, Seed: t.item.Seed,
			Robots: t.lookup != nil, LastTry: v.isLastTry(t), Retry: t.failures() > 0, Aborts: t.aborts, Postponed: t.postponed,
			TimeoutNs: int64(p.timeout(now, t)), Sitemaps: t.lookup.wantsSitemaps(), WithHeaders: p.trusted.cover(t.item.URL), Repeated: t.repeated,
		}
		l.tasks[p.lastID] = t
		p.queue.lent++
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

// EntryOf returns the entry that a task is to fetch.
func EntryOf(task *wire.Task) crawl.Entry {
	return crawl.Entry{URL: task.Url, Details: crawl.Details(task.Details), Via: task.Via, Path: task.Path, Depth: task.Depth, Seed: task.Seed}
}
