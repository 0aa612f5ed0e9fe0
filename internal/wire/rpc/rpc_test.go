package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/sys/lobby"
	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
)

// leader panics or waits if the lease says so, and otherwise answers.
type leader struct {
	UnimplementedLeaderServer
	waiting chan struct{}
}

func (l leader) AwaitGate(ctx context.Context, r *AwaitGateRequest) (*AwaitGateReply, error) {
	switch r.Lease {
	case "panic":
		panic("on request")
	case "wait":
		l.waiting <- struct{}{}
		select {
		case <-l.waiting:
		case <-ctx.Done():
		}
	}
	return &AwaitGateReply{Orders: true}, nil
}

func security(t testing.TB, secret string) *Security {
	s, err := NewSecurity(secret)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

type stoppable interface {
	grpc.ServiceRegistrar
	Serve(net.Listener) error
	Stop()
}

type node struct {
	leader
	stoppable
	address string
}

func listen(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func serve(t testing.TB, server stoppable, address string) node {
	listener := listen(t, address)
	n := node{leader{waiting: make(chan struct{})}, server, listener.Addr().String()}
	RegisterLeaderServer(server, n.leader)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return n
}

func newPair(t testing.TB) (node, *Pool) {
	pool := NewPool(security(t, "secret"))
	t.Cleanup(pool.Close)
	return serve(t, security(t, "secret").NewServer(), "127.0.0.1:0"), pool
}

func ask(t testing.TB, conn grpc.ClientConnInterface, lease string, options ...grpc.CallOption) codes.Code {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := NewLeaderClient(conn).AwaitGate(ctx, &AwaitGateRequest{Lease: lease}, options...)
	return status.Code(err)
}

func TestAServerAdmitsOnlyThoseWhoKnowTheSecret(t *testing.T) {
	n, _ := newPair(t)
	stranger := security(t, "guess").TLS()
	stranger.InsecureSkipVerify, stranger.ServerName = true, "" // it has overheard the name
	for name, test := range map[string]struct {
		credentials credentials.TransportCredentials
		want        codes.Code
	}{
		"the secret":     {credentials.NewTLS(security(t, "secret").TLS()), codes.OK},
		"another secret": {credentials.NewTLS(stranger), codes.Unavailable},
		"no certificate": {credentials.NewTLS(&tls.Config{InsecureSkipVerify: true}), codes.Unavailable},
		"no TLS":         {insecure.NewCredentials(), codes.Unavailable},
	} {
		conn, err := grpc.NewClient(n.address, grpc.WithTransportCredentials(test.credentials), grpc.WithAuthority(security(t, "secret").ServerName()))
		if err != nil {
			t.Fatal(err)
		}
		if got := ask(t, newLines(conn), ""); got != test.want {
			t.Errorf("with %s: %v, want %v", name, got, test.want)
		}
		conn.Close()
	}
}

func TestAServerKeepsLittleOfAStrangersHandshake(t *testing.T) {
	ours, theirs := net.Pipe()
	go func() {
		defer theirs.Close()
		_, _, _ = waryCredentials{credentials.NewTLS(security(t, "secret").TLS()), lobby.New(1, 1)}.ServerHandshake(theirs)
	}()
	defer ours.Close()
	go io.Copy(io.Discard, ours)                                                                      // or the server's alert would wait for ever
	sent, record := 0, append([]byte{22, 3, 1, 0x10, 0, 1, 0, 0xff, 0xff}, make([]byte, 0x1000-4)...) // the start of a hello of 64 KiB
	for _, err := ours.Write(record); err == nil; _, err = ours.Write(record) {
		sent += len(record)
	}
	if sent > 2*maxHandshakeBytes {
		t.Errorf("it read %d bytes", sent)
	}
}

func TestAClientRefusesAnImpostor(t *testing.T) {
	_, pool := newPair(t)
	config := security(t, "guess").TLS()
	config.ClientAuth = tls.NoClientCert
	impostor := serve(t, grpc.NewServer(grpc.Creds(credentials.NewTLS(config))), "127.0.0.1:0")
	if got := ask(t, pool.Conn(impostor.address), ""); got != codes.Unavailable {
		t.Errorf("got %v", got)
	}
}

func TestAnotherSecretIsToldFromNoAnswer(t *testing.T) {
	_, pool := newPair(t)
	other := serve(t, security(t, "guess").NewServer(), "127.0.0.1:0")
	gone := serve(t, security(t, "secret").NewServer(), portstest.Coordinator(t))
	gone.Stop()
	for address, want := range map[string]bool{other.address: true, gone.address: false} {
		if _, err := NewLeaderClient(pool.Conn(address)).AwaitGate(t.Context(), &AwaitGateRequest{}); err == nil || KeyRefused(err) != want {
			t.Errorf("KeyRefused(%v) is not %v", err, want)
		}
	}
}

func TestClocksDoNotMatter(t *testing.T) {
	past, future := security(t, "secret").TLS(), security(t, "secret").TLS()
	past.Time = func() time.Time { return time.Unix(0, 0) }
	future.Time = func() time.Time { return time.Now().AddDate(200, 0, 0) }
	a, b := net.Pipe()
	defer a.Close()
	done := make(chan error)
	go func() {
		defer b.Close()
		done <- tls.Server(b, past).Handshake()
	}()
	if client, server := tls.Client(a, future).Handshake(), <-done; client != nil || server != nil {
		t.Errorf("client: %v; server: %v", client, server)
	}
}

func TestMessagesAreBounded(t *testing.T) {
	n, pool := newPair(t)
	lease := strings.Repeat("x", MaxMessageBytes)
	if got := ask(t, pool.Conn(n.address), lease[16:]); got != codes.OK {
		t.Errorf("just under the limit: %v", got)
	}
	if got := ask(t, pool.Conn(n.address), lease, grpc.MaxCallSendMsgSize(2*MaxMessageBytes)); got != codes.ResourceExhausted {
		t.Errorf("just over it: %v", got)
	}
}

func TestAPanicFailsOnlyItsCall(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	n, pool := newPair(t)
	if first, second := ask(t, pool.Conn(n.address), "panic"), ask(t, pool.Conn(n.address), ""); first != codes.Internal || second != codes.OK {
		t.Errorf("got %v, then %v", first, second)
	}
}

func TestAConnectionOutlivesItsServer(t *testing.T) {
	_, pool := newPair(t)
	n := serve(t, security(t, "secret").NewServer(), portstest.Coordinator(t))
	conn := pool.Conn(n.address)
	ask(t, conn, "")
	n.Stop()
	for range 2 { // the first may find out the hard way
		if got := ask(t, conn, ""); got != codes.Unavailable {
			t.Errorf("while it is down: %v", got)
		}
	}
	serve(t, security(t, "secret").NewServer(), n.address)
	if got := ask(t, conn, "", grpc.WaitForReady(true)); got != codes.OK {
		t.Errorf("once it is back: %v", got)
	}
}

func TestThePoolDropsOnlyIdleConnections(t *testing.T) {
	n, pool := newPair(t)
	conn, done := pool.Conn(n.address), make(chan codes.Code)
	go func() { done <- ask(t, conn, "wait") }()
	<-n.waiting
	pool.sweep()
	pool.sweep()
	close(n.waiting)
	if got := <-done; got != codes.OK {
		t.Errorf("a long call: %v", got)
	}
	pool.sweep()
	pool.sweep()
	if len(pool.conns) > 0 {
		t.Error("an idle connection was kept")
	}
	if got := ask(t, conn, ""); got != codes.OK {
		t.Errorf("a call after that: %v", got)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestAOneWayCutIsNoticed(t *testing.T) {
	if os.Getenv("FAIRSHARE_TEST_LONG") == "" {
		t.Skip("waits for keepalive: set FAIRSHARE_TEST_LONG=1")
	}
	n, pool := newPair(t)
	proxy := listen(t, "127.0.0.1:0")
	var cut atomic.Bool
	go func() {
		client, _ := proxy.Accept()
		server, _ := net.Dial("tcp", n.address)
		go io.Copy(server, client)
		io.Copy(writerFunc(func(p []byte) (int, error) {
			if cut.Load() {
				return len(p), nil
			}
			return client.Write(p)
		}), server)
	}()
	conn := pool.Conn(proxy.Addr().String())
	ask(t, conn, "")
	cut.Store(true)
	if got := ask(t, conn, ""); got != codes.Unavailable {
		t.Errorf("got %v", got)
	}
}

func TestNodeAddress(t *testing.T) {
	for api, want := range map[string]string{"host:7700": "host:7701", "[::1]:80": "[::1]:81", "host": "", "host:0": "", "host:65535": ""} {
		if got, err := NodeAddress(api); got != want || (err == nil) != (want != "") {
			t.Errorf("%s: got %q, %v", api, got, err)
		}
	}
}

// BenchmarkConnection makes a connection and one call. Its figures are for both ends.
func BenchmarkConnection(b *testing.B) {
	held := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	n, pool := newPair(b)
	before := held()
	for b.Loop() {
		conn, err := pool.security.dial(n.address)
		if err != nil || ask(b, newLines(conn), "") != codes.OK {
			b.Fatal("no connection", err)
		}
		b.Cleanup(func() { conn.Close() })
	}
	b.ReportMetric((held()-before)/1024/float64(b.N), "KiB-held/op")
}

func BenchmarkCall(b *testing.B) {
	n, pool := newPair(b)
	lease := strings.Repeat("x", 1500)
	for b.Loop() {
		ask(b, pool.Conn(n.address), lease)
	}
}

func TestAStrangerGetsNothingAgainstWhichToTestGuesses(t *testing.T) {
	n, _ := newPair(t)
	_, genuine := security(t, "secret").PEM()
	block, _ := pem.Decode(genuine)
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"", "node.fairshare.invalid", security(t, "guess").TLS().ServerName} {
		conn, err := tls.Dial("tcp", n.address, &tls.Config{ServerName: name, InsecureSkipVerify: true, NextProtos: []string{"h2"}})
		if err != nil {
			t.Fatal(err)
		}
		shown := conn.ConnectionState().PeerCertificates[0]
		conn.Close()
		if key.(ed25519.PrivateKey).Public().(ed25519.PublicKey).Equal(shown.PublicKey) {
			t.Errorf("whoever asks for %q is shown the key that the secret gives", name)
		}
	}
}
