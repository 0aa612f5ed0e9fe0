// Package rpc carries the calls between nodes: gRPC under mutual TLS, on streams that stay open (lines.go).
//
// There is nothing to set up. Every node derives the same key from the workers'
// token, and talks only to peers that prove they have it. That token comes from the
// cluster's secret, which only coordinators and the operator have, and which alone
// gives the key to the ledger's own ports.
//
// Code that makes calls takes a Network, and code that serves them a
// grpc.ServiceRegistrar, so that package rpctest can stand in for the wire.
package rpc

import (
	"fmt"
	"log/slog"
	"math"
	"net"
	"runtime/debug"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/sys/lobby"
)

// MaxMessageBytes bounds a request and a reply.
const MaxMessageBytes = 64 << 20

const (
	// A peer that has sent nothing for pingAfter is pinged, and dropped if it
	// does not answer in pingTimeout. gRPC also makes pingTimeout the limit on
	// unacknowledged TCP data, which is what ends a busy connection across a cut.
	pingAfter   = 10 * time.Second // the least that gRPC allows a client
	pingTimeout = 5 * time.Second

	// TLS has buffers of its own, so gRPC needs none for reading. The one for
	// writing is pooled, and held only during a write.
	readBufferBytes  = 0
	writeBufferBytes = 32 << 10

	// A fixed window spares the pings with which gRPC would estimate one. It
	// reserves no memory.
	windowBytes = 4 << 20
)

// Network gives connections to other nodes. A connection is cheap to ask for,
// is made when first used, and mends itself.
type Network interface {
	Conn(address string) grpc.ClientConnInterface
}

// NewServer returns a server that admits only this cluster's nodes. A handler
// that panics fails its call with codes.Internal.
func (s *Security) NewServer() *Server {
	strangers := lobby.New(maxStrangers, 16)
	server := grpc.NewServer(
		grpc.Creds(waryCredentials{credentials.NewTLS(lobby.PaceHandshakes(s.TLS(), handshakesPerSecond)), strangers}),
		grpc.ConnectionTimeout(10*time.Second),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.MaxSendMsgSize(MaxMessageBytes),
		grpc.ReadBufferSize(readBufferBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingAfter, Timeout: pingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingAfter / 2, PermitWithoutStream: true}),
		grpc.ForceServerCodecV2(newLineCodec()),
		grpc.StreamInterceptor(containPanic),
	)
	return &Server{server, strangers}
}

func containPanic(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("handler panicked", "method", info.FullMethod, "panic", cause, "stack", string(debug.Stack()))
			err = status.Errorf(codes.Internal, "%s panicked: %v", info.FullMethod, cause)
		}
	}()
	return handler(server, stream)
}

// dial returns a connection to a node, without waiting for it. While the node
// refuses connections, calls fail at once with codes.Unavailable.
func (s *Security) dial(address string) (*grpc.ClientConn, error) {
	// Passthrough resolves the name at each attempt. gRPC's own resolver would
	// keep a moved node's old address for 30 s.
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(credentials.NewTLS(s.TLS())),
		grpc.WithAuthority(s.ServerName()),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageBytes), grpc.MaxCallSendMsgSize(MaxMessageBytes)),
		grpc.WithReadBufferSize(readBufferBytes),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingAfter, Timeout: pingTimeout, PermitWithoutStream: true}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 300 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
	)
}

// NodeAddress returns where the coordinator with the given API address serves
// calls from other nodes.
func NodeAddress(apiAddress string) (string, error) { return OffsetPort(apiAddress, 1) }

// OffsetPort returns the address that lies offset ports above another.
func OffsetPort(address string, offset int) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	n, err := strconv.Atoi(port)
	if err != nil || n < 1 || n+offset > math.MaxUint16 {
		return "", fmt.Errorf("address %s: want a port from 1 to %d", address, math.MaxUint16-offset)
	}
	return net.JoinHostPort(host, strconv.Itoa(n+offset)), nil
}
