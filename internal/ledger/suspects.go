package ledger

import (
	"context"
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

// Accuse gives a strike to each crawl that the evidence of a death points at. An
// expired lease alone accuses nobody, and only a death in a cell pauses a crawl.
func (l *Ledger) Accuse(ctx context.Context, request *wire.AccuseRequest) error {
	return l.update(ctx, l.control, func(t *tx) error {
		for _, id := range request.Crawls {
			if c := t.crawl(id); c != nil && !c.state().Ended() && c.record.Suspicion.GetDeath() != request.Death {
				t.strike(c, request)
			}
		}
		return nil
	})
}

func (t *tx) strike(c *crawlState, request *wire.AccuseRequest) {
	record, head := proto.CloneOf(c.record), copyHead(c.head)
	strikes, end := record.Suspicion.GetStrikes(), trialEnd(record.Suspicion)
	if t.now.Sub(end) > strikeMemory {
		strikes = 0
	}
	record.Suspicion = &wire.Suspicion{Strikes: strikes + 1, At: t.now.UnixNano(), Death: request.Death}
	switch {
	case request.Alone && c.state() == crawl.Running:
		record.State, record.Reason = string(crawl.Paused), crawl.ReasonCrashed
		head.Holder = ""
		head.Token++
	case strikes+1 >= trialStrikes && t.leases[head.Holder].cell() == nil:
		head.Token++ // its holder starts afresh, which ends its loans too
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
func (t *tx) enterCell(lease *wire.Lease) {
	if c := t.crawl(lease.Cell.Crawl); c != nil && c.head.Holder != "" && c.head.Token == lease.Cell.Token {
		head := copyHead(c.head)
		head.Holder = lease.Id
		head.Token++
		t.put(keyHead+c.id, head)
	}
}
