package leader

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/monitor"
	"github.com/harborlight/fairshare/internal/share"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const planInterval = 500 * time.Millisecond

// DefaultWarmRate is in bytes a second, and lets a few workers warm at their full speed.
const DefaultWarmRate = 256 << 20

// shares is the leader's planner, and the last report of each worker.
type shares struct {
	mu      sync.Mutex
	planner *share.Planner
	warm    *warmBudget
	workers map[string]*reporter // by lease
	starts  []*rpc.Start         // not older than monitor.StartsLife, after the next standings
}

type reporter struct {
	record *wire.LeaseRecord
	usage  *wire.Usage // nil before its first report
}

func newShares(warmBytesPerSecond int64) *shares {
	return &shares{planner: share.NewPlanner(), warm: newWarmBudget(warmBytesPerSecond), workers: map[string]*reporter{}}
}

func (s *shares) join(record *wire.LeaseRecord) {
	lease := record.Lease
	if record.Barred { // it could not work as a borrower either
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
		for partition, ago := range usage.StartedAgo {
			s.starts = append(s.starts, &rpc.Start{Crawl: wire.PartitionID(partition).Crawl(), Worker: w.record.Lease.Name, At: time.Now().UnixNano() - ago})
		}
	}
	s.planner.Report(time.Now(), usage)
	grants := s.planner.Grants(usage.Lease)
	if grants != nil {
		grants.WarmBytesPerS = s.warm.report(time.Now(), usage.Lease, usage.Warming, len(s.workers))
	}
	return grants
}

func (s *shares) plan() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.planner.Plan(time.Now())
	return nil
}

func (s *shares) storeIsFull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.workers {
		if w.usage.GetStoreFull() {
			return true
		}
	}
	return false
}

func (s *shares) standings() *rpc.StandingsReply {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply := &rpc.StandingsReply{Loads: make(map[string]float64, len(s.workers)), StoreFull: map[string]bool{}}
	s.starts = slices.DeleteFunc(s.starts, func(start *rpc.Start) bool { return time.Since(time.Unix(0, start.At)) > monitor.StartsLife })
	reply.Starts, reply.Workers = slices.Clone(s.starts), make(map[string]*rpc.WorkerStanding, len(s.workers))
	for lease, w := range s.workers {
		reply.Loads[lease], reply.Workers[lease] = s.planner.Load(lease), summarize(w.usage)
		if w.usage.GetStoreFull() {
			reply.StoreFull[lease] = true
		}
	}
	for id, st := range s.planner.Standings() {
		reply.Crawls = append(reply.Crawls, &rpc.Standing{Crawl: id, Demand: st.Demand, Share: st.Share, InUse: st.InUse, Limit: string(st.Limit), WaitingFor: st.WaitingFor})
	}
	return reply
}

func summarize(usage *wire.Usage) *rpc.WorkerStanding {
	s := &rpc.WorkerStanding{
		InUse: usage.GetSteadyBusy(), CpuLoad: usage.GetCpuLoad(), MemoryLoad: usage.GetMemoryLoad(), StoreFailingMs: usage.GetStoreFailingMs(), WebFailingMs: usage.GetWebFailingMs(),
	}
	for _, flow := range usage.GetFlows() {
		s.InUse += flow.Busy
	}
	return s
}
