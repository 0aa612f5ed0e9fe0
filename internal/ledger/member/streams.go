package member

// This file mends raft's streams after a cut. Each member reads another's messages from a call
// that never ends, and etcd gives that reader no timeout. So it waits for the sender's TCP to try
// again, which after a long cut takes about as long as the cut did. We have no hold on the reader,
// but a reset from the sender makes it call again at once, provided that the reset arrives.

import (
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

// A raftListener's connections have the timeouts that etcd relies on, and can be reset.
type raftListener struct{ net.Listener }

func (l raftListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return raftConn{conn}, nil
}

type raftConn struct{ net.Conn }

func (c raftConn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(rafthttp.DefaultConnReadTimeout)) // if this fails, so does the read
	return c.Conn.Read(p)
}

func (c raftConn) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(rafthttp.DefaultConnWriteTimeout)) // likewise
	return c.Conn.Write(p)
}

// reset closes the connection and tells the other end so now, and not after all that is yet to be sent.
func (c raftConn) reset() {
	_ = c.Conn.(*net.TCPConn).SetLinger(0) // it may be closed already
	c.Close()
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn.(*tls.Conn).NetConn())
}

// serveRaft passes another member's request to the current identity.
func (m *Member) serveRaft(w http.ResponseWriter, r *http.Request) {
	node := m.running()
	if node == nil {
		http.Error(w, "no identity", http.StatusServiceUnavailable)
		return
	}
	if strings.HasPrefix(r.URL.Path, rafthttp.RaftStreamPrefix) {
		conn := r.Context().Value(connKey{})
		node.streams.Store(conn, r.Header.Get("X-Server-From"))
		defer node.streams.Delete(conn)
	}
	node.handler.ServeHTTP(w, r)
}

// mendStreams resets the streams to a member whenever calls work again after they had failed, in either direction.
// A firewall may have dropped only the connections that the reader makes, and then only the reader can tell.
func (m *Member) mendStreams(ctx context.Context, node *raftNode, name string) {
	for peer := new(peerLink); wait.Sleep(ctx, watchInterval); {
		address := m.cfg.Peers[name]
		for _, seat := range node.seats() {
			if seat.Name == name {
				address = seat.Address // it may have moved
			}
		}
		status, err := m.caller.status(ctx, address, statusTimeout)
		regained, stale := peer.note(m.cfg.Name, status, err)
		if regained {
			m.update(func(s *Status) {
				counts := map[string]int{} // Readers may have the old map.
				maps.Copy(counts, s.Regained)
				counts[name]++
				s.Regained = counts
			})
		}
		if stale {
			node.streams.Range(func(conn, from any) bool {
				if from == types.ID(status.ID).String() {
					conn.(raftConn).reset()
				}
				return true
			})
		}
	}
}

// A peerLink is what a member knows of its calls to another, and of that one's to it.
type peerLink struct {
	lost     bool
	reader   uint64 // the other's identity
	regained int    // how often it has regained this member
}

// note takes the outcome of a call. It reports whether this member has regained the other, and whether the streams to that may be dead.
func (p *peerLink) note(self string, other Status, err error) (regained, stale bool) {
	if err != nil {
		p.lost = true
		return false, false
	}
	regained, stale = p.lost, p.lost || other.Regained[self] != p.regained && other.ID == p.reader
	*p = peerLink{reader: other.ID, regained: other.Regained[self]}
	return regained, stale
}
