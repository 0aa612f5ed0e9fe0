package coordinator

import (
	"context"

	"google.golang.org/grpc"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// leaderRelay passes on the calls of a worker that reaches this coordinator, but not the leader.
type leaderRelay struct {
	rpc.UnimplementedLeaderServer
	c *Coordinator
}

func relay[Request, Reply any](ctx context.Context, c *Coordinator, request Request,
	remote func(rpc.LeaderClient, context.Context, Request, ...grpc.CallOption) (Reply, error), local func(context.Context, Request) (Reply, error),
) (Reply, error) {
	if address, _ := ledger.View2(c.ledger, (*rules.Workers).Leader); address != "" && address != c.parts.Address {
		return remote(rpc.NewLeaderClient(c.parts.Network.Conn(address)), ctx, request)
	}
	return local(ctx, request)
}

func (r leaderRelay) Report(ctx context.Context, usage *wire.Usage) (*wire.Grants, error) {
	return relay(ctx, r.c, usage, rpc.LeaderClient.Report, r.c.leader.Report)
}

func (r leaderRelay) Gate(ctx context.Context, request *wire.GateRequest) (*wire.GateReply, error) {
	return relay(ctx, r.c, request, rpc.LeaderClient.Gate, r.c.leader.Gate)
}

func (r leaderRelay) AwaitGate(ctx context.Context, request *rpc.AwaitGateRequest) (*rpc.AwaitGateReply, error) {
	return relay(ctx, r.c, request, rpc.LeaderClient.AwaitGate, r.c.leader.AwaitGate)
}

func (r leaderRelay) Hold(ctx context.Context, request *wire.HoldRequest) (*wire.HoldReply, error) {
	return relay(ctx, r.c, request, rpc.LeaderClient.Hold, r.c.leader.Hold)
}

func (r leaderRelay) Work(ctx context.Context, request *wire.WorkRequest) (*wire.WorkReply, error) {
	return relay(ctx, r.c, request, rpc.LeaderClient.Work, r.c.leader.Work)
}
