package coordinator

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/share"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	planInterval = 500 * time.Millisecond
	// storePatience is how long a worker's uploads may fail before it loses its
	// partitions. Ceph stalls for less when it loses a machine.
	storePatience = 10 * time.Second
)

// shares is the leader's planner, and the last report of each worker.
type shares struct {
	mu      sync.Mutex
	planner *share.Planner
	workers map[string]*reporter // by lease
}

type reporter struct {
	record *wire.LeaseRecord
	usage  *wire.Usage // nil before its first report

	excused time.Time // when the uploads of most others last failed too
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
		s.workers[lease.Id] = &reporter{}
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
		w.usage = usage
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
	reply := &rpc.StandingsReply{Crawls: map[string]*rpc.Standing{}, Loads: make(map[string]float64, len(s.workers))}
	for lease, w := range s.workers {
		reply.Loads[lease] = s.planner.Load(lease)
		for _, demand := range w.usage.GetDemands() {
			if st, ok := s.planner.Standing(demand.Crawl); ok {
				reply.Crawls[demand.Crawl] = &rpc.Standing{Demand: st.Demand, Share: st.Share, InUse: st.InUse, Limit: st.Limit}
			}
		}
	}
	return reply
}

type verdict struct {
	lease  *wire.Lease
	barred bool
}

// verdicts returns the workers whose bar should change. One is barred while its
// uploads keep failing and those of most others work: if the store itself is
// down, moving partitions would only throw away what they have fetched. Time
// before the others recovered does not count, as one of them has to be the last.
func (s *shares) verdicts() (verdicts []verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	failingFor := func(w *reporter) time.Duration { return time.Duration(w.usage.StoreFailingMs) * time.Millisecond }
	others, working := -1, 0
	for _, w := range s.workers {
		if w.usage != nil {
			others++
			if failingFor(w) < storePatience/4 {
				working++
			}
		}
	}
	for _, w := range s.workers {
		if w.usage == nil {
			continue
		}
		failing, alone := failingFor(w), others > 0 && 2*working > others
		if !alone {
			w.excused = time.Now()
		}
		if !w.record.Barred {
			failing = min(failing, time.Since(w.excused))
		}
		if barred := alone && failing >= storePatience; barred != w.record.Barred {
			verdicts = append(verdicts, verdict{w.record.Lease, barred})
		}
	}
	return verdicts
}
