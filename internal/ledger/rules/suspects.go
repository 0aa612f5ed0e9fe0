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
func (s *Workers) Accuse(t *Tx, request *wire.AccuseRequest) (done bool) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(request.Crawls))) { // etcd refuses to write a key twice
		if t.Full() {
			return false
		} else if t.writes(keyHead + wire.PartitionID(id).Crawl()) { // One death is one strike, however many parts it points at.
			continue
		}
		if c := s.crawls.partition(t, id); c != nil && !c.state().Ended() && c.record.Suspicion.GetDeath() != request.Death {
			s.strike(t, c, request)
		}
	}
	return true
}

func (s *Workers) strike(t *Tx, c *crawlState, request *wire.AccuseRequest) {
	record, head := proto.CloneOf(c.record), copyHead(c.head)
	suspicion := &wire.Suspicion{Strikes: 1, At: t.env.Now.UnixNano(), Death: request.Death}
	if old := record.Suspicion; t.env.Now.Sub(trialEnd(old)) <= strikeMemory {
		suspicion.Strikes, suspicion.CellsKilled = old.Strikes+1, old.CellsKilled
	}
	if request.Alone {
		suspicion.Strikes, head.Losses = max(suspicion.Strikes, trialStrikes), nil
	}
	if request.Unexplained {
		suspicion.CellsKilled++
	}
	record.Suspicion = suspicion
	switch {
	case request.Alone && c.state() == crawl.Running:
		head.Holder = ""
		s.backup.fence(head)
		if !request.Unexplained || suspicion.CellsKilled >= killedCells {
			record.State, record.Reason = string(crawl.Paused), crawl.ReasonCrashed
		}
	case suspicion.Strikes >= trialStrikes && s.leases[head.Holder].cell() == nil:
		s.backup.fence(head) // its holder starts afresh, which ends its loans too
	}
	s.crawls.putPartition(t, c, record, head)
}

// cell returns nil for a worker's own lease, and for none.
func (l *leaseState) cell() *wire.Cell {
	if l == nil {
		return nil
	}
	return l.Lease.Cell
}

// enterCell moves a partition to the new lease of the cell that its holder started.
func (s *Workers) enterCell(t *Tx, lease *wire.Lease) {
	if c := s.crawls.partition(t, lease.Cell.Crawl); c != nil && c.head.Holder != "" && c.head.Token == lease.Cell.Token {
		head := copyHead(c.head)
		head.Holder = lease.Id
		s.backup.fence(head)
		t.put(keyHead+c.id, head)
	}
}
