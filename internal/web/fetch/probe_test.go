package fetch

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
)

func TestProbeTellsAServerFromAProxyThatLeadsNowhere(t *testing.T) {
	var requests atomic.Int64
	accept := func(handle func(*testing.T, net.Conn)) func(*testing.T, net.Listener) {
		return func(t *testing.T, l net.Listener) {
			if conn, err := l.Accept(); err == nil {
				handle(t, conn)
			}
		}
	}
	for name, c := range map[string]struct {
		serve   func(*testing.T, net.Listener)
		reached bool
	}{
		"a server": {func(_ *testing.T, l net.Listener) {
			_ = http.Serve(l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requests.Add(1) }))
		}, true},
		"a closed port":         {nil, false},
		"a proxy that hangs up": {accept(func(_ *testing.T, conn net.Conn) { conn.Close() }), false},
		"a proxy that hangs":    {accept(func(t *testing.T, conn net.Conn) { <-t.Context().Done(); conn.Close() }), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			address := listener.Addr().String()
			if c.serve == nil { // A listener might be closed too late, or its port be taken again.
				address = portstest.Coordinator(t)
			} else {
				go c.serve(t, listener)
			}
			client, err := NewClient(Config{ConnectTo: []string{"*.test=" + address}})
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if err := client.Probe(ctx, "http://site.test", true); (err == nil) != c.reached || requests.Load() > 0 {
				t.Errorf("after %d requests: %v", requests.Load(), err)
			}
		})
	}
}

func TestProbeAsksTheResolverForANameThatIsCached(t *testing.T) {
	client, err := NewClient(Config{Resolver: "127.0.0.1:1"})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	client.dialer.names.found["site.test"] = answer{expiry: time.Now().Add(time.Hour)}
	if err := client.Probe(t.Context(), "http://site.test", false); err == nil || CauseOf(err) != ResolverFailed {
		t.Errorf("with a dead resolver: %v", err)
	}
}
