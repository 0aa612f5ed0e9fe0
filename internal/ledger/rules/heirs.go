package rules

// A worker that stops releases all its partitions at once, each by a decision of its own. None of those decisions has landed
// when the others are made, so they must tell each other where they have put their partitions.

import (
	"sync"

	"github.com/harborlight/fairshare/internal/wire"
)

// Heirs has the hand-overs that one coordinator has decided, until their commits are answered. It is safe for concurrent use.
type Heirs struct {
	mu          sync.Mutex
	byPartition map[string]heir
}

type heir struct {
	lease   string
	giant   bool
	decided *Tx
}

// Forget is for a partition whose release has landed, or has been given up.
func (h *Heirs) Forget(partition string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.byPartition, partition)
}

// heirOf is successor, for which the partitions that are on their way to a worker count as that worker's.
func (s *Workers) heirOf(t *Tx, id string, head *wire.Head, holder *leaseState, asked string) *leaseState {
	h := t.env.Heirs
	if h == nil {
		return s.successor(t, head, holder, asked)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	count := func(n int) {
		for other, to := range h.byPartition {
			if l, held := s.leases[to.lease], s.holdings[to.lease]; l != nil && to.decided != t && (held == nil || held.crawls[other] == nil) {
				s.notePlaced(t, l, to.giant, n)
			}
		}
	}
	delete(h.byPartition, id)
	count(1)
	next := s.successor(t, head, holder, asked)
	if count(-1); next != nil {
		if h.byPartition == nil {
			h.byPartition = map[string]heir{}
		}
		h.byPartition[id] = heir{next.Lease.Id, isGiant(head), t}
	}
	return next
}
