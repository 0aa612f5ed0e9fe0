// Package link provides a listener that can be cut off and mended, as a network link can.
// It needs no privileges and no firewall.
package link

import (
	"context"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Listener keeps its address while it is cut off. Accept waits meanwhile.
type Listener struct {
	address  net.Addr
	accepted chan net.Conn
	closed   chan struct{}
	close    func()

	mu   sync.Mutex
	stop func() // ends what is listening now, and its connections
}

// Listen uses a loopback address that other programs leave alone, so that nobody takes the
// port while the link is cut.
func Listen() (*Listener, error) {
	socket, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		return nil, err
	}
	l := &Listener{address: socket.Addr(), accepted: make(chan net.Conn), closed: make(chan struct{})}
	l.close = sync.OnceFunc(func() { close(l.closed) })
	l.serve(socket)
	return l, nil
}

func (l *Listener) serve(socket net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	l.stop = func() { cancel(); socket.Close() }
	go func() {
		for ctx.Err() == nil {
			conn, err := socket.Accept()
			if err != nil {
				continue
			}
			context.AfterFunc(ctx, func() { reset(conn) })
			select {
			case l.accepted <- conn:
			case <-ctx.Done():
			}
		}
	}()
}

// Cut resets every connection. New ones are refused, or get no answer at all if silent is set.
func (l *Listener) Cut(silent bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stop()
	if !silent {
		return nil
	}
	stop, err := BlackHole(l.address.String())
	if err == nil {
		l.stop = stop
	}
	return err
}

// Mend undoes Cut.
func (l *Listener) Mend() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stop()
	socket, err := net.Listen("tcp", l.address.String())
	if err == nil {
		l.serve(socket)
	}
	return err
}

// Accept returns the next connection, which is a *net.TCPConn.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Addr is where the listener can be reached while it is not cut off.
func (l *Listener) Addr() net.Addr { return l.address }

// Close cuts the link for good.
func (l *Listener) Close() error {
	l.close()
	return l.Cut(false)
}

// reset ends a TCP connection with an error at the other end.
func reset(conn net.Conn) {
	conn.(*net.TCPConn).SetLinger(0)
	conn.Close()
}

// BlackHole makes attempts to connect to address time out. It listens there with a queue
// that is full, so that the kernel drops their packets.
func BlackHole(address string) (stop func(), err error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(sharePort)
	}}
	socket, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	if err := control(socket, func(fd uintptr) { unix.Listen(int(fd), 0) }); err != nil {
		return nil, err
	}
	// The filler waits in vain if another client has filled the queue first.
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		filler, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			context.AfterFunc(ctx, func() { filler.Close() })
		}
	}()
	return func() { cancel(); socket.Close() }, nil
}

// ListenOnAllOfLoopback accepts connections to any address in 127.0.0.0/8, and to no other.
// A BlackHole can take over one of those addresses.
func ListenOnAllOfLoopback() (net.Listener, error) {
	socket, err := net.Listen("tcp4", "0.0.0.0:0")
	if err != nil {
		return nil, err
	}
	// The port is shared only after it was chosen, or it might be that of another run.
	return loopbackOnly{socket}, control(socket, sharePort)
}

type loopbackOnly struct{ net.Listener }

func (l loopbackOnly) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || conn.LocalAddr().(*net.TCPAddr).IP.IsLoopback() {
			return conn, err
		}
		conn.Close()
	}
}

func sharePort(fd uintptr) { unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }

func control(socket net.Listener, do func(fd uintptr)) error {
	raw, err := socket.(*net.TCPListener).SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(do)
}
