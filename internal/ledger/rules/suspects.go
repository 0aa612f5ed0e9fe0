package rules

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// With trialStrikes a crawl runs in a cell, for firstTrial. Each further strike
	// doubles that, so one that kills seldom is caught too.
	trialStrikes = 2
	firstTrial   = 5 * time.Minute
	maxDoublings = 8
	// A cell that dies without evidence may have been killed by an operator, so a pause takes several.
	killedCells = 3
	// Strikes are forgotten this long after the last one, or after its trial.
	strikeMemory = time.Hour
)

// trialEnd returns when the crawl may run among others again.
func trialEnd(s *wire.Suspicion) time.Time {
	end := time.Unix(0, s.GetAt())
	if beyond := s.GetStrikes() - trialStrikes; beyond >= 0 {
		end = end.Add(firstTrial << min(beyond, maxDoublings))
	}
	return end
}

// Accuse gives a strike to each crawl that the evidence of a death points at. Only the death
// of its cell, reported by a worker that outlived it, pauses a crawl. It reports false if it has left some to another decision.
func (t *Tx) Accuse(request *wire.AccuseRequest) (done bool) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(request.Crawls))) { // etcd refuses to write a key twice
		if t.Full() {
			return false
		}
		if c := t.crawl(id); c != nil && !c.state().Ended() && c.record.Suspicion.GetDeath() != request.Death {
			t.strike(c, request)
		}
	}
	return true
}

func (t *Tx) strike(c *crawlState, request *wire.AccuseRequest) {
	record, head := proto.CloneOf(c.record), copyHead(c.head)
	s := &wire.Suspicion{Strikes: 1, At: t.env.Now.UnixNano(), Death: request.Death}
	if old := record.Suspicion; t.env.Now.Sub(trialEnd(old)) <= strikeMemory {
		s.Strikes, s.CellsKilled = old.Strikes+1, old.CellsKilled
	}
	if request.Alone {
		s.Strikes, head.Losses = max(s.Strikes, trialStrikes), nil
	}
	if request.Unexplained {
		s.CellsKilled++
	}
	record.Suspicion = s
	switch {
	case request.Alone && c.state() == crawl.Running:
		head.Holder = ""
		t.fence(head)
		if !request.Unexplained || s.CellsKilled >= killedCells {
			record.State, record.Reason = string(crawl.Paused), crawl.ReasonCrashed
		}
	case s.Strikes >= trialStrikes && t.leases[head.Holder].cell() == nil:
		t.fence(head) // its holder starts afresh, which ends its loans too
	}
	t.putCrawl(c.id, record, head)
}

// cell returns nil for a worker's own lease, and for none.
func (l *leaseState) cell() *wire.Cell {
	if l == nil {
		return nil
	}
	return l.Lease.Cell
}

// enterCell moves a partition to the new lease of the cell that its holder started.
func (t *Tx) enterCell(lease *wire.Lease) {
	if c := t.crawl(lease.Cell.Crawl); c != nil && c.head.Holder != "" && c.head.Token == lease.Cell.Token {
		head := copyHead(c.head)
		head.Holder = lease.Id
		t.fence(head)
		t.put(keyHead+c.id, head)
	}
}
