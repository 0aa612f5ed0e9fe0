package rpc

// This file bounds what a connection can take before its handshake has shown that it comes from a node.

import (
	"errors"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/harborlight/fairshare/internal/sys/lobby"
)

const (
	// All of a large cluster's workers may call at once. One that is ousted calls again.
	maxStrangers, handshakesPerSecond = 1024, 500
	// A node's side of a handshake has about 3 KiB. TLS would keep a certificate of up to 256 KiB.
	maxHandshakeBytes = 16 << 10
)

// A Server serves the calls of other nodes.
type Server struct {
	*grpc.Server
	strangers *lobby.Lobby
}

// Serve returns when the server has stopped, or the listener has failed.
func (s *Server) Serve(listener net.Listener) error {
	return s.Server.Serve(countingListener{listener, s.strangers})
}

// A countingListener does not wrap its connections, since gRPC sets options only on a *net.TCPConn.
type countingListener struct {
	net.Listener
	strangers *lobby.Lobby
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.strangers.EnterStranger(conn)
	}
	return conn, err
}

type waryCredentials struct {
	credentials.TransportCredentials
	strangers *lobby.Lobby
}

func (c waryCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	defer c.strangers.Leave(conn)
	bounded := &handshakeConn{Conn: conn}
	defer func() { bounded.over = true }()
	return c.TransportCredentials.ServerHandshake(bounded)
}

type handshakeConn struct {
	net.Conn
	read int
	over bool
}

func (c *handshakeConn) Read(p []byte) (int, error) {
	if c.over {
		return c.Conn.Read(p)
	}
	if c.read > maxHandshakeBytes {
		return 0, errors.New("the handshake is too long for a node's")
	}
	n, err := c.Conn.Read(p)
	c.read += n
	return n, err
}
