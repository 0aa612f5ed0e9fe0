package coordinator

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/share"
	"github.com/harborlight/fairshare/internal/wire"
)

const planInterval = 500 * time.Millisecond

// shares is the leader's planner, and the last report of each worker.
type shares struct {
	mu      sync.Mutex
	planner *share.Planner
	workers map[string]*reporter // by lease
}

type reporter struct {
	record *wire.LeaseRecord
	usage  *wire.Usage // nil before its first report
	heard  time.Time   // its last report, or its joining

	// When a failure of either kind could last have been the cluster's, not its own.
	storeExcused, touchExcused time.Time
}

func newShares() *shares {
	return &shares{planner: share.NewPlanner(), workers: map[string]*reporter{}}
}

func (s *shares) join(record *wire.LeaseRecord) {
	lease := record.Lease
	if record.Barred { // it could not store what it borrowed, either
		lease = proto.CloneOf(lease)
		lease.Draining = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.planner.Join(lease)
	if s.workers[lease.Id] == nil {
		now := time.Now()
		s.workers[lease.Id] = &reporter{heard: now, storeExcused: now, touchExcused: now}
	}
	s.workers[lease.Id].record = record
}

func (s *shares) leave(lease string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.planner.Leave(lease)
	delete(s.workers, lease)
}

// report returns the worker's grants, or nil while there is no plan.
func (s *shares) report(usage *wire.Usage) *wire.Grants {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.workers[usage.Lease]; w != nil {
		w.usage, w.heard = usage, time.Now()
	}
	s.planner.Report(time.Now(), usage)
	return s.planner.Grants(usage.Lease)
}

func (s *shares) plan() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.planner.Plan(time.Now())
	return nil
}

func (s *shares) standings() *rpc.StandingsReply {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply := &rpc.StandingsReply{Crawls: map[string]*rpc.Standing{}, Loads: make(map[string]float64, len(s.workers)), StoreFull: map[string]bool{}}
	for lease, w := range s.workers {
		reply.Loads[lease] = s.planner.Load(lease)
		if w.usage.GetStoreFull() {
			reply.StoreFull[lease] = true
		}
		for _, demand := range w.usage.GetDemands() {
			if st, ok := s.planner.Standing(demand.Crawl); ok {
				reply.Crawls[demand.Crawl] = &rpc.Standing{Demand: st.Demand, Share: st.Share, InUse: st.InUse, Limit: st.Limit}
			}
		}
	}
	return reply
}
