// Package member runs one coordinator's member of the ledger's etcd group.
package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.uber.org/zap"

	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/store"
)

// Config describes a member. Its addresses are those of the coordinators' APIs.
type Config struct {
	Name, Dir         string
	Listen, Advertise string
	Peers             map[string]string // by name, this member included
	Secret            string
	Store             store.Store
	Log               *slog.Logger
}

// Member is a running member.
type Member struct {
	etcd   *embed.Etcd
	client *clientv3.Client
}

// Start returns once this member has caught up and may answer.
func Start(ctx context.Context, cfg Config) (*Member, error) {
	security, err := rpc.NewSecurity(cfg.Secret)
	if err != nil {
		return nil, err
	}
	pem, keyFile := filepath.Join(cfg.Dir, "node.crt"), filepath.Join(cfg.Dir, "node.key")
	certificate, key := security.PEM()
	if err := errors.Join(os.MkdirAll(cfg.Dir, 0o700), os.WriteFile(pem, certificate, 0o600), os.WriteFile(keyFile, key, 0o600)); err != nil {
		return nil, err
	}
	if len(cfg.Peers) == 0 {
		cfg.Peers = map[string]string{cfg.Name: cfg.Listen}
	}
	c := embed.NewConfig()
	var initial []string
	for name, api := range cfg.Peers {
		address, err := rpc.OffsetPort(api, 2)
		if err != nil {
			return nil, err
		}
		initial = append(initial, name+"=https://"+address)
		if name == cfg.Name {
			c.AdvertisePeerUrls = []url.URL{{Scheme: "https", Host: address}}
		}
	}
	listen, err := rpc.OffsetPort(cfg.Listen, 2)
	if err != nil {
		return nil, err
	}
	c.Name, c.Dir, c.InitialCluster = cfg.Name, filepath.Join(cfg.Dir, "etcd"), strings.Join(initial, ",")
	c.ListenPeerUrls, c.ListenClientUrls = []url.URL{{Scheme: "https", Host: listen}}, nil
	c.PeerTLSInfo = transport.TLSInfo{CertFile: pem, KeyFile: keyFile, TrustedCAFile: pem, ServerName: rpc.ServerName, SkipClientSANVerify: true}
	c.TickMs, c.ElectionMs = 50, 500
	c.MaxTxnOps, c.MaxRequestBytes, c.QuotaBackendBytes = 4096, 8<<20, 8<<30
	c.AutoCompactionMode, c.AutoCompactionRetention = "periodic", "15s"
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	e, err := embed.StartEtcd(c)
	if err != nil {
		return nil, fmt.Errorf("start etcd: %w", err)
	}
	select {
	case <-e.Server.ReadyNotify():
		return &Member{e, v3client.New(e.Server)}, nil
	case <-ctx.Done():
		e.Close()
		return nil, ctx.Err()
	}
}

// Client returns a client that calls this member without a socket.
func (m *Member) Client() *clientv3.Client { return m.client }

// IsLeader reports whether this member believes that it leads.
func (m *Member) IsLeader() bool { return m.etcd.Server.Leader() == m.etcd.Server.MemberID() }

// Done is closed when the member has stopped.
func (m *Member) Done() <-chan struct{} { return m.etcd.Server.StopNotify() }

// Err says why the member stopped.
func (m *Member) Err() error {
	select {
	case <-m.Done():
		return errors.New("etcd stopped")
	default:
		return nil
	}
}

// Close stops the member.
func (m *Member) Close() {
	m.client.Close()
	m.etcd.Close()
}
