package coordinator

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wire"
)

var errNotLeader = status.Error(codes.Unavailable, "this coordinator does not lead")

// withStatus tells a worker whether trying again can help.
func withStatus[T any](reply *T, err error) (*T, error) {
	switch {
	case err == nil:
		return reply, nil
	case errors.Is(err, ledger.ErrMalformed):
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return nil, status.Error(codes.Unavailable, err.Error())
}

// ledgerService is rpc.LedgerServer.
type ledgerService struct{ *Coordinator }

func (s ledgerService) Renew(ctx context.Context, request *wire.RenewRequest) (*wire.RenewReply, error) {
	reply, err := s.ledger.Renew(ctx, request)
	if err == nil {
		reply.GenerationMs = s.parts.Upkeep.CollectEvery.Milliseconds()
	}
	return withStatus(reply, err)
}

func (s ledgerService) Leave(ctx context.Context, request *wire.LeaveRequest) (*wire.LeaveReply, error) {
	return withStatus(s.ledger.Leave(ctx, request))
}

func (s ledgerService) Watch(ctx context.Context, request *wire.WatchRequest) (*wire.WatchReply, error) {
	return withStatus(s.ledger.Watch(ctx, request))
}

func (s ledgerService) Commit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	return withStatus(s.ledger.Commit(ctx, request))
}

func (s ledgerService) Accuse(ctx context.Context, request *wire.AccuseRequest) (*wire.AccuseReply, error) {
	return withStatus(&wire.AccuseReply{}, s.ledger.Accuse(ctx, request))
}

func (s ledgerService) Seal(ctx context.Context, request *wire.SealRequest) (*wire.SealReply, error) {
	return withStatus(s.ledger.Seal(ctx, request))
}

func (s ledgerService) Settle(ctx context.Context, request *wire.SettleRequest) (*wire.SettleReply, error) {
	return withStatus(&wire.SettleReply{}, s.ledger.Settle(ctx, request))
}

func (s ledgerService) Identify(context.Context, *wire.IdentifyRequest) (*wire.IdentifyReply, error) {
	cluster, err := s.identity()
	return withStatus(&wire.IdentifyReply{Cluster: cluster}, err)
}

func (s ledgerService) Hold(ctx context.Context, request *wire.HoldRequest) (*wire.HoldReply, error) {
	if address, _ := s.ledger.Leader(); address != "" && address != s.parts.Address {
		return rpc.NewLeaderClient(s.parts.Network.Conn(address)).Hold(ctx, request)
	}
	return leaderService{s.Coordinator}.Hold(ctx, request)
}

// leaderService is rpc.LeaderServer.
type leaderService struct{ c *Coordinator }

// leaderFor returns the leader, once it knows of the caller's lease.
func (s leaderService) leaderFor(ctx context.Context, lease string) (*leader, error) {
	l := s.c.leader.Load()
	if l == nil {
		return nil, errNotLeader
	}
	return withStatus(l, l.meet(ctx, lease))
}

func (s leaderService) Report(ctx context.Context, usage *wire.Usage) (*wire.Grants, error) {
	l, err := s.leaderFor(ctx, usage.Lease)
	if err != nil {
		return nil, err
	}
	grants := l.shares.report(usage)
	if grants == nil {
		return nil, status.Error(codes.Unavailable, "the leader has no plan yet")
	}
	grants.Epoch, grants.YieldMs = l.term.Epoch, l.background.Left().Milliseconds()
	return grants, nil
}

func (s leaderService) Gate(ctx context.Context, request *wire.GateRequest) (*wire.GateReply, error) {
	l, err := s.leaderFor(ctx, request.Lease)
	if err != nil {
		return nil, err
	}
	return l.gate.handle(request), nil
}

func (s leaderService) AwaitGate(ctx context.Context, request *rpc.AwaitGateRequest) (*rpc.AwaitGateReply, error) {
	l, err := s.leaderFor(ctx, request.Lease)
	if err != nil {
		return nil, err
	}
	orders, err := l.gate.await(ctx, request.Lease)
	return withStatus(&rpc.AwaitGateReply{Orders: orders}, err)
}

func (s leaderService) Hold(ctx context.Context, request *wire.HoldRequest) (*wire.HoldReply, error) {
	l := s.c.leader.Load()
	if l == nil {
		return nil, errNotLeader
	}
	return withStatus(&wire.HoldReply{}, l.gate.embargo(ctx, request.Holds))
}

func (s leaderService) Work(ctx context.Context, request *wire.WorkRequest) (*wire.WorkReply, error) {
	l, err := s.leaderFor(ctx, request.Lease)
	if err != nil {
		return nil, err
	}
	return &wire.WorkReply{Job: l.upkeep.Work(ctx, request)}, nil
}

func (s leaderService) Standings(context.Context, *rpc.StandingsRequest) (*rpc.StandingsReply, error) {
	if s.c.leader.Load() == nil {
		return nil, errNotLeader
	}
	if standings := s.c.standings.Load(); standings != nil {
		return standings, nil
	}
	return &rpc.StandingsReply{}, nil
}
