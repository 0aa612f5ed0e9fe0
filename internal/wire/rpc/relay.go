package rpc

import (
	"context"
	"strings"

	"google.golang.org/grpc"
)

// relayService is the Leader service under another name. Any coordinator serves it, by passing
// each call on to the leader's own service, so no call is passed on twice.
const relayService = "fairshare.LeaderRelay"

// RegisterLeaderRelay serves the calls that are made through [NewLeaderRelayClient].
func RegisterLeaderRelay(services grpc.ServiceRegistrar, relay LeaderServer) {
	description := Leader_ServiceDesc
	description.ServiceName = relayService
	services.RegisterService(&description, relay)
}

// NewLeaderRelayClient calls the leader by way of the coordinator at the other end of conn.
func NewLeaderRelayClient(conn grpc.ClientConnInterface) LeaderClient {
	return NewLeaderClient(relayConn{conn})
}

type relayConn struct{ grpc.ClientConnInterface }

func (c relayConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return c.ClientConnInterface.Invoke(ctx, strings.Replace(method, Leader_ServiceDesc.ServiceName, relayService, 1), request, reply, options...)
}
