package leader

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/coordinator/fixity"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// Config is what a Service needs.
type Config struct {
	Address string   // where other nodes reach this coordinator
	Others  []string // likewise, of the other coordinators
	Network rpc.Network
	Ledger  *ledger.Ledger
	Store   store.Store
	// CheckStore returns nil if the store answers and is this cluster's.
	CheckStore func(context.Context) error
	// HandOver asks the coordinator at one of Others to lead. It may be nil.
	HandOver func(ctx context.Context, address string)
	// CountChanges makes the events about changed pages, until its context ends. It may be nil.
	CountChanges func(context.Context, *ledger.Term) error
	MaxWidth     int   // zero: gate.DefaultMaxWidth
	WarmRate     int64 // zero: DefaultWarmRate

	Dialer *fetch.Dialer // to webhooks
	Upkeep upkeep.Policy
	Fixity fixity.Options
	Log    *slog.Logger
}

// A Service answers the calls for the leader while its coordinator leads, and refuses them otherwise.
type Service struct {
	cfg     Config
	current atomic.Pointer[leader] // nil unless it leads
	// background is upkeep's store. Workers' sealing yields whenever the leader's does.
	background *store.Yielding
	checked    *store.Yielding // fixity's, so that upkeep never waits behind that
	collector  *upkeep.Collector
}

// New returns a Service that is yet to Run.
func New(cfg Config) *Service {
	background := &store.Yielding{Store: cfg.Store}
	collector := upkeep.NewCollector(upkeep.Config{Ledger: cfg.Ledger, Store: background, CheckStore: cfg.CheckStore, Log: cfg.Log})
	return &Service{cfg: cfg, background: background, checked: &store.Yielding{Store: cfg.Store}, collector: collector}
}

// Leads reports whether this coordinator is serving a term.
func (s *Service) Leads() bool { return s.current.Load() != nil }

var errNotLeader = status.Error(codes.Unavailable, "this coordinator does not lead")

// orUnavailable tells a worker to try again after any error.
func orUnavailable[T any](reply *T, err error) (*T, error) {
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return reply, nil
}

// leaderFor returns the leader, once it knows of the caller's lease.
func (s *Service) leaderFor(ctx context.Context, lease string) (*leader, error) {
	l := s.current.Load()
	if l == nil {
		return nil, errNotLeader
	}
	return orUnavailable(l, l.ensureJoined(ctx, lease))
}

// Report implements rpc.LeaderServer.
func (s *Service) Report(ctx context.Context, usage *wire.Usage) (*wire.Grants, error) {
	l, err := s.leaderFor(ctx, usage.Lease)
	if err != nil {
		return nil, err
	}
	site, failedHost := l.health.Hear(time.Now(), usage)
	grants := l.shares.report(usage)
	if grants == nil {
		return nil, status.Error(codes.Unavailable, "the leader has no plan yet")
	}
	grants.Epoch, grants.YieldMs = l.term.Epoch, s.background.Left().Milliseconds()
	grants.Answered, grants.FailedHost = site, failedHost
	grants.CutFromStore = l.health.CutFromStore(time.Now(), usage.Lease)
	grants.TryStore = l.health.MustTryStore()
	for _, r := range l.renderers.live(0) {
		grants.Renderers = append(grants.Renderers, r.Address)
	}
	grants.HasRenderers = len(grants.Renderers) > 0 || ledger.View(l.term.Ledger, (*rules.Workers).HasRenderers)
	return grants, nil
}

// Gate implements rpc.LeaderServer.
func (s *Service) Gate(ctx context.Context, request *wire.GateRequest) (*wire.GateReply, error) {
	l, err := s.leaderFor(ctx, request.Lease)
	if err != nil {
		return nil, err
	}
	reply, err := l.gate.handle(ctx, request)
	if errors.Is(err, errTooLate) {
		return nil, err
	}
	return orUnavailable(reply, err)
}

// AwaitGate implements rpc.LeaderServer.
func (s *Service) AwaitGate(ctx context.Context, request *rpc.AwaitGateRequest) (*rpc.AwaitGateReply, error) {
	l, err := s.leaderFor(ctx, request.Lease)
	if err != nil {
		return nil, err
	}
	orders, err := l.gate.await(ctx, request.Lease)
	return orUnavailable(&rpc.AwaitGateReply{Orders: orders}, err)
}

// AwaitPolicy implements rpc.LeaderServer.
func (s *Service) AwaitPolicy(ctx context.Context, request *rpc.AwaitPolicyRequest) (*rpc.AwaitPolicyReply, error) {
	l := s.current.Load()
	if l == nil {
		return nil, errNotLeader
	}
	partitions, err := l.gate.awaitPolicy(ctx, request.Name)
	return orUnavailable(&rpc.AwaitPolicyReply{Partitions: partitions}, err)
}

// Hold implements rpc.LeaderServer.
func (s *Service) Hold(ctx context.Context, request *wire.HoldRequest) (*wire.HoldReply, error) {
	l := s.current.Load()
	if l == nil {
		return nil, errNotLeader
	}
	if len(request.Holds) == 0 { // A worker is trying its way here.
		return &wire.HoldReply{}, nil
	}
	return orUnavailable(&wire.HoldReply{}, l.gate.retryAfter(ctx, request.Holds))
}

// Work implements rpc.LeaderServer.
func (s *Service) Work(ctx context.Context, request *wire.WorkRequest) (*wire.WorkReply, error) {
	l, err := s.leaderFor(ctx, request.Lease)
	if err != nil {
		return nil, err
	}
	return &wire.WorkReply{Job: l.upkeep.Work(ctx, request)}, nil
}

// SearchWork implements rpc.LeaderServer.
func (s *Service) SearchWork(ctx context.Context, request *wire.SearchWorkRequest) (*wire.SearchWorkReply, error) {
	l, err := s.leaderFor(ctx, request.Lease)
	if err != nil {
		return nil, err
	}
	job, err := l.upkeep.Search.Work(ctx, request)
	return orUnavailable(&wire.SearchWorkReply{Job: job}, err)
}

// RefreshStandings sums up the latest plan and reports, or returns nil unless this coordinator
// leads. That takes the planner's lock, so other coordinators are given the same result.
func (s *Service) RefreshStandings() *rpc.StandingsReply {
	l := s.current.Load()
	if l == nil {
		return nil
	}
	standings := l.shares.standings()
	standings.AtAddresses = l.gate.positions()
	standings.Renderers = l.renderers.live(timing.RenewEvery) // People see a renderer only once workers have heard of it.
	l.standings.Store(standings)
	return standings
}

// Standings implements rpc.LeaderServer.
func (s *Service) Standings(context.Context, *rpc.StandingsRequest) (*rpc.StandingsReply, error) {
	l := s.current.Load()
	if l == nil || l.standings.Load() == nil {
		return nil, errNotLeader
	}
	return l.standings.Load(), nil
}
