package member_test

// The test binary is also the coordinator that the tests start, kill and freeze.

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/harborlight/fairshare/internal/ledger/member"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	childVariable = "FAIRSHARE_TEST_MEMBER"
	secret        = "the tests' secret"
)

type childConfig struct {
	Member    member.Config
	StoreURL  string
	Socket    string // where it takes the tests' reads and writes
	Unguarded bool   // plain etcd, which trusts its disk
	CrashAt   string // a log message at which it kills itself
}

func TestMain(m *testing.M) {
	wal.SegmentSizeBytes = 1 << 20 // spares the disk, and makes logs span files
	if encoded := os.Getenv(childVariable); encoded != "" {
		fmt.Fprintln(os.Stderr, "child ended:", runChild(encoded))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func runChild(encoded string) error {
	var cfg childConfig
	if err := json.Unmarshal([]byte(encoded), &cfg); err != nil {
		return err
	}
	go func() { // the test holds the other end, so no child outlives it
		os.Stdin.Read(make([]byte, 1))
		os.Exit(1)
	}()
	// If the shell that put the test in the background ends, a frozen child is hung up on.
	// The others would then wait for it, as they should, until the test gave up.
	signal.Ignore(syscall.SIGHUP)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if cfg.Unguarded {
		return runUnguarded(cfg)
	}
	var err error
	if cfg.Member.Store, err = store.Open(ctx, cfg.StoreURL); err != nil {
		return err
	}
	cfg.Member.Log = slog.New(crashingHandler{slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}), cfg.CrashAt})
	cfg.Member.Restart = member.RestartProcess
	cfg.Member.BeforeSync(slowSyncs(cfg.Member))
	m, err := member.Start(ctx, cfg.Member)
	if err != nil {
		return err
	}
	failed := make(chan error, 1)
	go func() { failed <- serveKV(cfg.Socket, m.Client()) }()
	select {
	case <-ctx.Done():
		m.Close()
	case <-m.Done():
	case err := <-failed:
		return err
	}
	return m.Err()
}

func runUnguarded(cfg childConfig) error {
	peerURL := func(api string) url.URL {
		address, _ := rpc.OffsetPort(api, 2)
		return url.URL{Scheme: "http", Host: address}
	}
	var initial []string
	for name, api := range cfg.Member.Peers {
		u := peerURL(api)
		initial = append(initial, name+"="+u.String())
	}
	c := embed.NewConfig()
	c.Name, c.Dir, c.InitialCluster = cfg.Member.Name, cfg.Member.Dir, strings.Join(initial, ",")
	c.ListenPeerUrls, c.ListenClientUrls = []url.URL{peerURL(cfg.Member.Advertise)}, nil
	c.AdvertisePeerUrls = c.ListenPeerUrls
	c.TickMs, c.ElectionMs, c.LogLevel = 50, 500, "error"
	e, err := embed.StartEtcd(c)
	if err != nil {
		return err
	}
	return serveKV(cfg.Socket, v3client.New(e.Server))
}

type crashingHandler struct {
	slog.Handler
	at string
}

func (h crashingHandler) Handle(ctx context.Context, r slog.Record) error {
	if r.Message == "ledger: no answer" {
		return nil // twenty a second
	}
	err := h.Handler.Handle(ctx, r)
	if h.at != "" && strings.Contains(r.Message, h.at) {
		syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
	return err
}

// serveKV answers /put/KEY with its revision, and /all with every key's. /txn makes a transaction.
func serveKV(socket string, client *clientv3.Client) error {
	os.Remove(socket)
	listener, err := net.Listen("unix", socket)
	if err != nil {
		return err
	}
	return http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		revisions := map[string]int64{}
		if key, ok := strings.CutPrefix(r.URL.Path, "/put/"); ok {
			reply, err := client.Put(r.Context(), key, strings.Repeat("v", 500))
			if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			revisions[key] = reply.Header.Revision
		} else if r.URL.Path == "/txn" {
			if _, err := client.Txn(r.Context()).Then(clientv3.OpPut("txn", "")).Commit(); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
		} else {
			reply, err := client.Get(r.Context(), "", clientv3.WithPrefix(), clientv3.WithKeysOnly())
			if err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
				return
			}
			for _, kv := range reply.Kvs {
				revisions[string(kv.Key)] = kv.ModRevision
			}
		}
		json.NewEncoder(w).Encode(revisions)
	}))
}
