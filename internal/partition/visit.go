package partition

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/wire"
)

// A visit is one turn at a host, which is running on this worker or on a borrower.
type visit struct {
	trouble.Visit
	id       int64
	loan     *loan
	turn     *gate.Turn
	tasks    []*task
	test     *hostTest // in place of any tasks
	fetching bool      // it began while its host was well
	inOutage bool      // it began while the web was down
	recalled bool
	cut      bool // by the gate, for another crawl's sake
}

func (v *visit) recall() {
	if !v.recalled {
		v.recalled = true
		v.loan.recalled = append(v.loan.recalled, v.id)
	}
}

// noteAnswer tells the turn that the task was lent in, unless that has ended.
func (t *task) noteAnswer(now time.Time) {
	if i := slices.IndexFunc(t.host.visits, func(v *visit) bool { return slices.Contains(v.tasks, t) }); i >= 0 {
		t.host.visits[i].turn.Answered(now)
	}
}

func (p *lender) recallAll() {
	for _, v := range p.queue.turns {
		v.recall()
	}
	p.cfg.Wake()
}

// newVisit puts a visit without requests on a loan.
func (p *lender) newVisit(now time.Time, l *loan, turn *gate.Turn, h *host) (*visit, *wire.Visit) {
	p.lastID++
	v := &visit{id: p.lastID, loan: l, turn: turn, fetching: !h.trouble.InTrouble(), inOutage: p.budget.webDown()}
	l.visits[v.id], p.queue.turns[turn] = v, v
	p.exclusions.steps = stepsPerVisit
	p.budget.visitBegan(now, v)
	return v, &wire.Visit{Id: v.id, DelayNs: int64(turn.Delay), EmbedDelayNs: int64(turn.EmbedDelay), Locate: turn.Locate, Scout: turn.Scout, Cookies: p.jars.cookiesAt(h)}
}

func (p *lender) startVisit(now time.Time, l *loan, turn *gate.Turn, tasks []*task) *wire.Visit {
	h := tasks[0].host
	v, lent := p.newVisit(now, l, turn, h)
	v.tasks, lent.Tasks, lent.ByteRoom = tasks, make([]*wire.Task, len(tasks)), p.budget.byteRoom()
	if tasks[0].lookup == nil {
		v.Visit = h.trouble.Begin(now, h.gap)
		h.visits = append(h.visits, v)
	}
	p.table.Prolong(turn, slices.MaxFunc(tasks, func(a, b *task) int { return a.cuts - b.cuts }).cuts)
	for i, t := range tasks {
		if t.lookup == nil {
			t.item.Entry = p.rereads.BestWay(t.item.Entry)
		}
		p.lastID++
		lent.Tasks[i] = &wire.Task{
			Id: p.lastID, Url: t.item.URL, Details: []byte(t.item.Details), Via: t.item.Via, Path: t.item.Path, Depth: t.item.Depth, Seed: t.item.Seed,
			Robots: t.lookup != nil, Aborts: t.aborts,
			TimeoutNs: int64(p.triage.timeout(now, t)), Sitemaps: t.lookup.wantsSitemaps(), Unsaved: t.checkKey != 0,
		}
		h.trouble.Brief(v.Visit, t.Page(), lent.Tasks[i])
		l.tasks[p.lastID] = t
		p.queue.lent++
		if t.lookup == nil {
			p.reserved++
			h.lent++
		}
		if t.retrying = h.trouble.MayNeedSpare(t.Page()) && !lent.Tasks[i].LastTry; t.retrying {
			h.retrying++
		}
	}
	p.jars.lendCookies(now, tasks, lent)
	p.hosts.hostChanged(now, h)
	return lent
}

// taskID is the id of the visit's i-th task. They follow the visit's own.
func (v *visit) taskID(i int) int64 { return v.id + 1 + int64(i) }

// EntryOf returns the entry that a task is to fetch.
func EntryOf(task *wire.Task) crawl.Entry {
	return crawl.Entry{URL: task.Url, Details: crawl.Details(task.Details), Via: task.Via, Path: task.Path, Depth: task.Depth, Seed: task.Seed}
}

// TaskOf is the inverse of EntryOf.
func TaskOf(e crawl.Entry) *wire.Task {
	return &wire.Task{Url: e.URL, Details: []byte(e.Details), Via: e.Via, Path: e.Path, Depth: e.Depth, Seed: e.Seed}
}
