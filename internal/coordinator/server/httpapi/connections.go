package httpapi

// This file bounds the API's connections. One is a stranger's until a call on it has shown a valid
// token or link, and from then on its tenant's. Each kind has a lobby, so neither crowds out the other.

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/lobby"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	maxStrangers = 4096
	maxCallers   = 16384

	handshakesPerSecond = 2000

	// A field takes over 100 bytes of memory however short it is, so a head is bounded in both.
	maxHeadBytes = 16 << 10
	maxHeadLines = 128

	// net/http reads ahead into a buffer of this size, and may so have the next head before its lines are
	// counted. It gets only readAheadBytes at a time. Larger reads are of a body, and end with that.
	httpBufferBytes = 4 << 10
	readAheadBytes  = 1500 // about one packet

	// A client that is still sending has lingerTime to read its answer. No more than lingerBytes are read meanwhile, since nobody pays for them.
	lingerTime, lingerBytes = 5 * time.Second, 256 << 10
)

// Serve answers calls until ctx ends or the listener fails. It uses TLS unless secure is nil. It speaks
// only HTTP/1, since with HTTP/2 one connection could hold hundreds of calls.
func Serve(ctx context.Context, listener net.Listener, secure *tls.Config, handler http.Handler, log *slog.Logger) error {
	// Over a quarter of the process's files is left to the ledger, the store and the workers.
	// Callers are strangers at first, and a burst of them must reach their tenant's limiter, which answers each.
	callers := lobby.New(maxCallers, 2)
	return serve(ctx, &apiListener{listener, secure, lobby.New(maxStrangers, 8).LeadingTo(callers), callers}, handshakesPerSecond, handler, log)
}

// ServeStrangers is Serve for a port at which nobody shows a token.
func ServeStrangers(ctx context.Context, listener net.Listener, secure *tls.Config, handler http.Handler, log *slog.Logger) error {
	all := lobby.New(maxStrangers, 16)
	return serve(ctx, &apiListener{smallBuffers{listener}, secure, all, all}, handshakesPerSecond/4, handler, log)
}

// smallBuffers bounds the kernel's memory for answers that are never read.
type smallBuffers struct{ net.Listener }

func (l smallBuffers) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if tcp, ok := socket.(*net.TCPConn); ok {
		_ = tcp.SetWriteBuffer(128 << 10) // It fails only if the client has gone.
	}
	return socket, err
}

func serve(ctx context.Context, listener *apiListener, handshakesPerSecond int, handler http.Handler, log *slog.Logger) error {
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c := connOf(r)
			c.answering.Store(true)
			c.hasBody.Store(r.ContentLength != 0)
			if secured, ok := c.Conn.(*tls.Conn); ok {
				r.TLS = new(secured.ConnectionState())
			}
			fields := 0
			for _, values := range r.Header {
				fields += len(values)
			}
			if fields > maxHeadLines {
				w.Header().Set("Connection", "close")
				WriteProblem(w, newProblem(http.StatusRequestHeaderFieldsTooLarge, "the request has too many header fields"))
				return
			}
			defer reportPanic()
			tcp, ok := c.socket.(*net.TCPConn)
			if !ok || r.ProtoAtLeast(1, 1) {
				handler.ServeHTTP(w, r)
				return
			}
			// In HTTP/1.0 a plain close ends a body, so until that is whole, any close is a reset, even by a crash.
			_ = tcp.SetLinger(0) // It fails only if the client has gone.
			c.unfinished.Store(true)
			handler.ServeHTTP(w, r)
			c.unfinished.Store(false)
			_ = tcp.SetLinger(-1)
		}),
		ConnContext: func(base context.Context, c net.Conn) context.Context {
			c.(*conn).serving = ctx
			return context.WithValue(base, connKey{}, c)
		},
		ConnState:         func(c net.Conn, state http.ConnState) { c.(*conn).follow(state) },
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    maxHeadBytes,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	// Open calls are cut rather than awaited. Clients must cope with a crash
	// anyway, and a download could last for hours.
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if listener.secure != nil {
		listener.secure = lobby.PaceHandshakes(listener.secure, handshakesPerSecond)
	}
	return server.Serve(listener)
}

// reportPanic warns the operator of a handler's panic. Then it has the server cut the answer, of which a part may have been sent.
func reportPanic() {
	if cause := recover(); cause != nil {
		if cause != http.ErrAbortHandler {
			_ = contain.Report(cause)
		}
		panic(http.ErrAbortHandler)
	}
}

type apiListener struct {
	net.Listener
	secure             *tls.Config
	strangers, callers *lobby.Lobby
}

func (l *apiListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.strangers.EnterStranger(socket)
	if l.secure != nil {
		return &conn{Conn: tls.Server(socket, l.secure), socket: socket, listener: l}, nil
	}
	return &conn{Conn: socket, socket: socket, listener: l}, nil
}

// A conn counts the lines of each head as they arrive, for which net/http has no bound.
type conn struct {
	net.Conn
	socket   net.Conn // beneath any TLS, so closing it never blocks
	listener *apiListener
	serving  context.Context // ends with the server

	inCall    atomic.Bool
	answering atomic.Bool // the call has reached the handler, so what is written may be anything, such as an archive
	vouched   atomic.Bool // the call has shown a valid token or link
	lines     atomic.Int64

	unfinished atomic.Bool // an answer in HTTP/1.0
	hasBody    atomic.Bool // of the last call
}

type connKey struct{}

// connOf returns nil for a request that did not come through Serve.
func connOf(r *http.Request) *conn {
	c, _ := r.Context().Value(connKey{}).(*conn)
	return c
}

func (c *conn) follow(state http.ConnState) {
	c.inCall.Store(state == http.StateActive) // which begins once the head is read
	c.answering.Store(false)
	c.vouched.Store(false)
	c.lines.Store(0)
	if state == http.StateClosed {
		c.listener.strangers.Leave(c.socket)
		c.listener.callers.Leave(c.socket)
	}
}

// Read fails only when a head needs more. The lines that came with its end may be the body's.
func (c *conn) Read(p []byte) (int, error) {
	if len(p) <= httpBufferBytes {
		p = p[:min(len(p), readAheadBytes)]
	}
	if c.inCall.Load() {
		return c.Conn.Read(p)
	}
	if c.lines.Load() > maxHeadLines {
		return 0, errors.New("the request has too many header fields")
	}
	n, err := c.Conn.Read(p)
	c.lines.Add(int64(bytes.Count(p[:n], []byte("\n"))))
	return n, err
}

// Write replaces the plain text with which net/http refuses a head of too many bytes, since every error of the API is a problem.
func (c *conn) Write(p []byte) (int, error) {
	const status = "HTTP/1.1 431 Request Header Fields Too Large\r\n"
	if !bytes.HasPrefix(p, []byte(status+"Content-Type: text/plain")) || c.answering.Load() {
		return c.Conn.Write(p)
	}
	problem, _ := json.Marshal(newProblem(http.StatusRequestHeaderFieldsTooLarge, fmt.Sprintf("the request's URL and header fields may have %d bytes", maxHeadBytes)))
	_, err := fmt.Fprintf(c.Conn, "%sContent-Type: %s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", status, ProblemType, len(problem), problem)
	return len(p), err
}

// Close sends no goodbye of TLS after a part of an answer, since that would end its body as if it were whole.
func (c *conn) Close() error {
	if c.unfinished.Load() {
		return c.socket.Close()
	}
	if c.hasBody.Load() && c.serving.Err() == nil {
		c.linger()
	}
	return c.Conn.Close()
}

// linger closes in stages, as RFC 9112, section 9.6, asks. A close with unread bytes is a reset, which a proxy
// takes for a failure of this coordinator. net/http lingers too, but not if the client has asked for the close, as nginx does.
func (c *conn) linger() {
	until := time.Now().Add(lingerTime)
	if c.CloseWrite() != nil || c.SetReadDeadline(until) != nil {
		return
	}
	if _, err := io.CopyN(io.Discard, c.socket, lingerBytes); err == nil {
		wait.Sleep(c.serving, time.Until(until))
	}
}

// CloseWrite is how net/http lets a client that is still sending read its refusal.
func (c *conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// belongsTo notes who has called. Whoever has only a link is a party apart from the link's tenant.
func (c *conn) belongsTo(caller Caller) {
	if c == nil {
		return
	}
	c.vouched.Store(true)
	party := caller.Tenant
	if caller.ByLink {
		party += "/link"
	}
	c.listener.strangers.Leave(c.socket)
	c.listener.callers.Enter(c.socket, party)
}

// hungUp reports whether the client has closed the connection, without waiting for net/http to read that far.
// A cut or a proxy can hide that, so a client that has waited for longer than some patience counts as gone too.
func (c *conn) hungUp(patience time.Duration) (closed bool) {
	if c == nil {
		return false
	}
	if socket, ok := c.socket.(syscall.Conn); ok {
		raw, err := socket.SyscallConn()
		if err != nil || raw.Control(func(fd uintptr) { closed = peerHasClosed(fd) || peerSilence(fd) > patience }) != nil {
			return true
		}
	}
	return closed
}

// cut ends a call, even one that waits for its client.
func (c *conn) cut() {
	if c != nil {
		c.socket.Close()
	}
}
