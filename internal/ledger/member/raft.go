package member

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// electionTimeout is the least silence after which a leader is replaced. An election must be over well within a worker's lease.
const electionTimeout = 500 * time.Millisecond

// raftNode is etcd running as one identity. It has no port for clients.
type raftNode struct {
	id      identity
	server  *etcdserver.EtcdServer
	handler http.Handler // for the other members
	streams sync.Map     // from each raftConn that carries a stream to the ID of the member that reads it

	scrubMu    sync.Mutex
	soundUntil time.Time             // when the last scrub is due again
	damage     atomic.Pointer[error] // that a scrub has found
}

func startRaft(cfg Config, d *disk, id identity) (*raftNode, error) {
	self, err := Seat{Address: cfg.Advertise}.member()
	if err != nil {
		return nil, err
	}
	urls, err := types.NewURLs(self.PeerURLs)
	if err != nil {
		return nil, err
	}
	security, err := rpc.NewLedgerSecurity(cfg.Secret)
	if err != nil {
		return nil, err
	}
	certificate, key := security.PEM()
	if err := errors.Join(os.WriteFile(d.path(certificateFile), certificate, 0o600), os.WriteFile(d.path(keyFile), key, 0o600)); err != nil {
		return nil, err
	}
	log := newEtcdLogger(cfg)
	server, err := etcdserver.NewServer(config.ServerConfig{
		Name: cfg.Name, DataDir: d.dataDir(id.ID), PeerURLs: urls, Logger: log,
		PeerTLSInfo: transport.TLSInfo{
			CertFile: d.path(certificateFile), KeyFile: d.path(keyFile), TrustedCAFile: d.path(certificateFile),
			ServerName: security.ServerName(),
		},

		TickMs: uint(electionTimeout.Milliseconds() / 10), ElectionTicks: 10, PreVote: true,

		MaxTxnOps: 4096, MaxRequestBytes: kv.MaxTxnBytes + 4<<20,
		// At its quota etcd takes no write, not even one that would make room. Package rules refuses new crawls instead.
		QuotaBackendBytes: -1,
		// Heads are rewritten all the time: uncompacted, they add 7 to 10 GB an hour.
		AutoCompactionMode: "periodic", AutoCompactionRetention: 15 * time.Second,
		BackendFreelistType: bbolt.FreelistMapType,
		// Memory holds 5,000 entries of the log; the disk, 10,000 and two 64 MB files more. See bytesPerEntry.
		SnapshotCount: 10_000, SnapshotCatchUpEntries: 5_000, MaxSnapFiles: 2, MaxWALFiles: 2,

		// etcd's own check refuses changes for 5 s after any member reconnects.
		// nextChange keeps the quorum safe instead.
		StrictReconfigCheck: false,
		MaxLearners:         2 * len(id.Epoch.Roster),

		WarningApplyDuration: 2 * time.Second, WarningUnaryRequestDuration: 2 * time.Second,
		ServerFeatureGate: features.NewDefaultServerFeatureGate(cfg.Name, log),
		V2Deprecation:     config.V2DeprDefault,
	})
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	server.Start()
	// etcd may have just made its database, and syncs the file but not its name.
	if err := syncDir(datadir.ToSnapDir(d.dataDir(id.ID))); err != nil {
		server.HardStop()
		return nil, err
	}
	return &raftNode{id: id, server: server, handler: etcdhttp.NewPeerHandler(log, server)}, nil
}

// member returns the seat as etcd records it. etcd allows no two members the
// same URL, and a coordinator's successive identities overlap, so each has its
// Since in the URL's user part, which plays no part in connecting.
func (s Seat) member() (membership.Member, error) {
	address, err := rpc.OffsetPort(s.Address, raftPort)
	peerURL := url.URL{Scheme: "https", User: url.User(strconv.FormatUint(s.Since, 10)), Host: address}
	return membership.Member{
		ID:             types.ID(s.ID),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{peerURL.String()}, IsLearner: s.Learner},
		Attributes:     membership.Attributes{Name: s.Name},
	}, err
}

// seats returns the membership as far as this member has applied it.
func (n *raftNode) seats() []Seat {
	var seats []Seat
	for _, member := range n.server.Cluster().Members() {
		seat := Seat{ID: uint64(member.ID), Name: member.Name, Learner: member.IsLearner}
		if peerURL, err := url.Parse(member.PeerURLs[0]); err == nil {
			seat.Address, _ = rpc.OffsetPort(peerURL.Host, -raftPort) // Seat.member made both
			seat.Since, _ = strconv.ParseUint(peerURL.User.Username(), 10, 64)
		}
		seats = append(seats, seat)
	}
	return seats
}

// underThisLeader returns a context that ends after changeTimeout, or as soon as
// the leader is another or none. Raft would leave the request unanswered.
func (n *raftNode) underThisLeader(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	leader := n.server.Lead()
	go func() {
		defer cancel()
		for n.server.Lead() == leader && wait.Sleep(ctx, pollInterval) {
		}
	}()
	return ctx, cancel
}

// currentSeats returns the membership after catching up with a quorum.
func (n *raftNode) currentSeats(ctx context.Context) ([]Seat, error) {
	if _, err := n.server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte{0}, CountOnly: true}); err != nil {
		return nil, err
	}
	return n.seats(), nil
}

func (n *raftNode) isSeated() bool {
	return slices.ContainsFunc(n.seats(), func(seat Seat) bool { return seat.ID == n.id.ID })
}

func (n *raftNode) hasLeader() bool { return n.server.Lead() != 0 }

func (n *raftNode) leads() bool { return n.server.Lead() == n.id.ID }

// campaign has the member stand for election without waiting for a timeout. Raft ignores the
// prompt while it has changes of membership to apply.
func (n *raftNode) campaign(ctx context.Context) {
	prompt := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &n.id.ID, To: &n.id.ID}
	_ = n.server.Process(ctx, prompt) // the timeout remains
}

// liftAlarms lets a ledger take writes again that reached the quota of an older release.
func (n *raftNode) liftAlarms(ctx context.Context) error {
	ctx, cancel := n.underThisLeader(ctx)
	defer cancel()
	for _, alarm := range n.server.Alarms() {
		if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE {
			_, err := n.server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// handOver spares the others an election timeout, if that is quickly done.
func (n *raftNode) handOver() {
	done := make(chan error, 1)
	go func() { done <- n.server.TryTransferLeadershipOnShutdown() }() // ends when the server stops
	select {
	case <-done:
	case <-time.After(time.Second):
	}
}
