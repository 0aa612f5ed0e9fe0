package member

// Guards talk JSON over HTTPS, under the same mutual TLS as all nodes. Not gRPC,
// since an offer is followed by a database of any size.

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
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/lobby"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	statusPath  = "/guard/1/status"
	admitPath   = "/guard/1/admit"
	promotePath = "/guard/1/promote"
	offerPath   = "/guard/1/offer"
	beginPath   = "/guard/1/begin"
	waivePath   = "/guard/1/waive"
	restorePath = "/guard/1/restore"
	storePath   = "/guard/1/store"
	syncPath    = "/guard/1/sync"

	statusTimeout = time.Second
)

// listen opens the ports for raft and for the guard, and returns what closes them.
func (m *Member) listen(security *rpc.Security) (func(), error) {
	raftAddress, raftErr := rpc.OffsetPort(m.cfg.Listen, raftPort)
	guardAddress, guardErr := rpc.OffsetPort(m.cfg.Listen, guardPort)
	if err := errors.Join(raftErr, guardErr); err != nil {
		return nil, err
	}
	raftSocket, err := net.Listen("tcp", raftAddress)
	if err != nil {
		return nil, err
	}
	guardListener, err := net.Listen("tcp", guardAddress)
	if err != nil {
		raftSocket.Close()
		return nil, err
	}
	serve := func(listener net.Listener, handler http.Handler) *http.Server {
		server := &http.Server{
			Handler: handler, ConnContext: withConn, ConnState: boundStrangers(), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute,
			ErrorLog: slog.NewLogLogger(m.cfg.Log.Handler(), slog.LevelDebug),
		}
		go server.Serve(tls.NewListener(listener, lobby.PaceHandshakes(security.TLS(), 500)))
		return server
	}
	raft, guard := serve(raftListener{raftSocket}, http.HandlerFunc(m.serveRaft)), serve(guardListener, m.guardHandler())
	return func() {
		raft.Close()
		guard.Close()
		raftSocket.Close() // in case Serve has not begun
		guardListener.Close()
	}, nil
}

// boundStrangers counts a connection until it has begun a call, which it can only after its handshake.
func boundStrangers() func(net.Conn, http.ConnState) {
	strangers := lobby.New(128, 64)
	return func(conn net.Conn, state http.ConnState) {
		if socket := conn.(*tls.Conn).NetConn(); state == http.StateNew {
			strangers.EnterStranger(socket)
		} else {
			strangers.Leave(socket)
		}
	}
}

func (m *Member) guardHandler() http.Handler {
	mux := http.NewServeMux()
	handle(mux, statusPath, func(exchange, struct{}) (any, error) { return m.Status(), nil })
	handle(mux, admitPath, func(x exchange, r admitRequest) (any, error) { return m.admit(x.ctx, r) })
	handle(mux, promotePath, func(x exchange, id uint64) (any, error) { return nil, m.promote(x.ctx, id) })
	handle(mux, syncPath, func(_ exchange, id uint64) (any, error) { return nil, m.trySync(id) })
	handle(mux, beginPath, func(_ exchange, r beginRequest) (any, error) { return nil, m.begin(r) })
	handle(mux, waivePath, func(x exchange, names []string) (any, error) { return nil, m.waive(x.ctx, names) })
	handle(mux, restorePath, func(x exchange, o RestoreOrder) (any, error) { return nil, m.allowRestore(x.ctx, o) })
	handle(mux, storePath, func(x exchange, _ struct{}) (any, error) { return nil, m.checkBackedUp(x.ctx) })
	handle(mux, offerPath, func(x exchange, o offer) (any, error) {
		// A bootstrapper that freezes in mid-stream must not keep the disk locked.
		if err := x.control.SetReadDeadline(time.Now().Add(offerTimeout(o.History.Size))); err != nil {
			return nil, err
		}
		if err := m.promise(o, x.rest); err != nil {
			return nil, err
		}
		return m.compare(o), nil
	})
	return mux
}

// exchange is a call as its handler sees it.
type exchange struct {
	ctx     context.Context
	rest    io.Reader // what follows the request's JSON
	control *http.ResponseController
}

func handle[Request any](mux *http.ServeMux, path string, f func(exchange, Request) (any, error)) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, r *http.Request) {
		var request Request
		var reply any
		decoder := json.NewDecoder(r.Body)
		err := decoder.Decode(&request)
		if err == nil {
			reply, err = f(exchange{r.Context(), io.MultiReader(decoder.Buffered(), r.Body), http.NewResponseController(w)}, request)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
			return
		}
		json.NewEncoder(w).Encode(reply) // if this fails, so does the caller's decoding
	})
}

// caller calls other guards.
type caller struct {
	transport *http.Transport
	silences  silences
}

func newCaller(security *rpc.Security) *caller {
	return &caller{transport: &http.Transport{
		TLSClientConfig:     security.TLS(),
		DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
		TLSHandshakeTimeout: 3 * time.Second,
		IdleConnTimeout:     30 * time.Second,
	}}
}

func (c *caller) close() { c.transport.CloseIdleConnections() }

// call calls the guard of the coordinator whose API is at address.
func (c *caller) call(ctx context.Context, address, path string, timeout time.Duration, request, reply any) error {
	return c.stream(ctx, address, path, timeout, request, nil, reply)
}

// stream is call, with more bytes after the request.
func (c *caller) stream(ctx context.Context, address, path string, timeout time.Duration, request any, rest io.Reader, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	address, addressErr := rpc.OffsetPort(address, guardPort)
	head, jsonErr := json.Marshal(request)
	if err := errors.Join(addressErr, jsonErr); err != nil {
		return err
	}
	var body io.Reader = bytes.NewReader(head)
	if rest != nil {
		body = io.MultiReader(body, rest)
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+path, body)
	if err != nil {
		return err
	}
	response, err := c.transport.RoundTrip(r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return errors.New(strings.TrimSpace(string(answer)))
	case reply == nil:
		return nil
	}
	return json.Unmarshal(answer, reply)
}

func (c *caller) status(ctx context.Context, address string, timeout time.Duration) (Status, error) {
	var status Status
	began := time.Now()
	err := c.call(ctx, address, statusPath, timeout, struct{}{}, &status)
	if ctx.Err() == nil {
		c.silences.note(address, began, time.Now(), errors.Is(err, context.DeadlineExceeded))
	}
	if err != nil {
		return status, fmt.Errorf("ask %s: %w", address, err)
	}
	return status, nil
}

// patience is how long another member has for an answer. It is short at first, so that one which is cut off
// does not hold up a restart, and grows in case the machines are merely slow.
func (m *Member) patience() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return min(max(time.Since(m.waitBegan)/3, statusTimeout/5), statusTimeout)
}

// survey asks all members at once how they are. It does not wait for one that has just been silent: if that answers, the next survey will.
func (m *Member) survey(ctx context.Context) survey {
	answers := make(chan Status, len(m.cfg.Peers))
	var asking sync.WaitGroup
	for name, address := range m.cfg.Peers {
		if name == m.cfg.Name {
			continue
		}
		ask := func() {
			status, err := m.caller.status(ctx, address, m.patience())
			if err != nil || status.Name != name {
				m.cfg.Log.Debug("ledger: no answer", "member", name, "answered_as", status.Name, "error", err)
				return
			}
			answers <- status
		}
		if m.caller.silences.holds(address, time.Now()) {
			go ask()
		} else {
			asking.Go(ask)
		}
	}
	asking.Wait()
	s := survey{m.cfg.Name: m.Status()}
	for range len(answers) {
		status := <-answers
		s[status.Name] = status
	}
	return s
}
