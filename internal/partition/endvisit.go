package partition

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/wire"
)

// abortMargin is how long a site may take to notice that we hung up. The packet that
// tells it may be lost, and TCP repeats it after 200 ms, and after 400 more.
const abortMargin = 700 * time.Millisecond

// takeBack removes a task from its loan. It returns nil if it is not there.
func (p *lender) takeBack(l *loan, id int64) *task {
	t := l.tasks[id]
	if t == nil {
		return nil
	}
	delete(l.tasks, id)
	p.queue.lent--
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
	p.lender.endVisit(now, p.lender.local, end)
	p.departure.checkEnding(now)
	p.cfg.Wake()
}

func (p *lender) endVisit(now time.Time, l *loan, end *wire.VisitEnd) {
	v := l.visits[end.Visit]
	if v == nil {
		return
	}
	delete(l.visits, v.id)
	delete(p.queue.turns, v.turn)
	p.counts.SlotUs += end.SlotUs
	for _, saved := range end.InDoubt {
		if !*p.closed {
			p.tally.addOwnRecord(recordOfDoubt(capture.Provenance{Entry: EntryOf(saved), Lease: p.lease, SignedIn: p.terms.SignedIn}, now))
			p.tally.warn(crawl.WarnSurplusAnswer, 1, saved.Url)
		}
	}

	h := p.hosts.host(now, v.turn.Host)
	h.trouble.End(v.Visit)
	h.visits = slices.DeleteFunc(h.visits, func(other *visit) bool { return other == v })
	tried := min(int(end.Tried), len(v.tasks))
	p.budget.visitEnded(v, tried > 0 && (end.Failure == nil || tried > 1))
	unsent := tried
	if end.Failure != nil && !end.Failure.HasResult && !*p.closed {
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
			p.content.setAside(t.item.URL)
			p.queue.putBack(t)
		}
	}
	if unsent < len(v.tasks) && h.spare != nil { // It came after them.
		h.addPage(h.spare)
		h.spare = nil
	}
	if !*p.closed {
		p.triage.applyOutcomes(now, h, v, tried, end)
	}
	asked := int(end.Tried)+len(end.Answers) > 0 || end.Aborted || end.Failure != nil
	if f := end.Failure; f.GetUnsent() && (end.Tried == 0 || end.Tried == 1 && f.HasResult) {
		asked = false // The host needs no rest from a request that it never got.
	}
	p.hosts.hostChanged(now, h) // before the turn ends, so that the crawl keeps its place at a shared host

	var lastEnd time.Time
	if asked {
		lastEnd = now.Add(-time.Duration(end.QuietNs))
		p.queue.window.noteTurn(now, h)
	}
	if end.Address != "" {
		h.line = lineOf(end.Address)
		if v.turn.Scout && !*p.closed && p.hosts.turnAway(now, h) {
			p.table.End(now, v.turn, lastEnd)
			return
		}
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
	p.hosts.tellGate(now, h.name, end)
	v.noteRest(end, tried)
	p.table.End(now, v.turn, lastEnd)
}
