package rpc

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A connection that carries no call for between one and two of these is closed.
// Workers come and go under new addresses, so the pool would otherwise only grow.
const idleSweep = 30 * time.Second

// Pool is the real Network: at most one connection to each address.
type Pool struct {
	security *Security

	mu      sync.Mutex
	conns   map[string]*pooled // nil once closed
	sweeper *time.Timer
}

type pooled struct {
	conn  *lines
	calls int  // in flight
	used  bool // since the last sweep
}

// NewPool returns a pool without connections.
func NewPool(security *Security) *Pool {
	p := &Pool{security: security, conns: map[string]*pooled{}}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sweeper = time.AfterFunc(idleSweep, p.sweep)
	return p
}

// Conn implements Network. The result may be kept: it outlives idle connections.
func (p *Pool) Conn(address string) grpc.ClientConnInterface { return poolConn{p, address} }

// Close ends every connection and call. Later calls fail.
func (p *Pool) Close() {
	p.mu.Lock()
	conns := p.conns
	p.conns = nil
	p.sweeper.Stop()
	p.mu.Unlock()
	for _, c := range conns {
		c.conn.Close()
	}
}

func (p *Pool) sweep() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return
	}
	for address, c := range p.conns {
		if !c.used && c.calls == 0 {
			delete(p.conns, address)
			go c.conn.Close() // may wait for a dead peer
		}
		c.used = false
	}
	p.sweeper.Reset(idleSweep)
}

func (p *Pool) acquire(address string) (*pooled, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conns == nil {
		return nil, status.Error(codes.Canceled, "the connection pool is closed")
	}
	c, ok := p.conns[address]
	if !ok {
		conn, err := p.security.dial(address)
		if err != nil {
			return nil, status.Errorf(codes.Unavailable, "dial %s: %v", address, err)
		}
		c = &pooled{conn: newLines(conn)}
		p.conns[address] = c
	}
	c.calls++
	return c, nil
}

func (p *Pool) release(c *pooled) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c.calls--
	c.used = true
}

type poolConn struct {
	pool    *Pool
	address string
}

func (pc poolConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	c, err := pc.pool.acquire(pc.address)
	if err != nil {
		return err
	}
	defer pc.pool.release(c)
	return c.conn.Invoke(ctx, method, request, reply, options...)
}

// NewStream keeps its connection until ctx ends, which the caller must bring about.
func (pc poolConn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	c, err := pc.pool.acquire(pc.address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { pc.pool.release(c) })
	return c.conn.NewStream(ctx, desc, method, options...)
}
