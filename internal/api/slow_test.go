package api

import (
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener without buffers, on a simulated clock.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func TestStrangerCannotHoldAConnectionByStalling(t *testing.T) {
	for name, request := range map[string]string{
		"a body that never comes":  "POST /v1/crawls HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n{",
		"a reply that is not read": "GET /openapi.json HTTP/1.1\r\nHost: a\r\n\r\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			listener, closed := make(pipes), make(chan struct{})
			server := &http.Server{
				Handler: NewHandler(Config{Backend: struct{ Backend }{}}),
				ConnState: func(_ net.Conn, state http.ConnState) {
					if state == http.StateClosed {
						close(closed)
					}
				},
			}
			go server.Serve(listener)
			defer server.Close()
			ours, theirs := net.Pipe()
			defer ours.Close()
			listener <- theirs
			if _, err := io.WriteString(ours, request); err != nil {
				t.Fatal(err)
			}
			if strings.HasPrefix(request, "POST") {
				go io.Copy(io.Discard, ours)
			}
			select {
			case <-closed:
			case <-time.After(2 * time.Minute):
				t.Errorf("%s holds the connection", name)
			}
		})
	}
}

func TestHugePatternIsRefusedWithoutBeingCompiled(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := checkPatterns("body", []string{"(?:" + strings.Repeat("ab", 1500) + "){1000}"})
	runtime.ReadMemStats(&after)
	if _, invalid := errors.AsType[*invalidError](err); !invalid || after.TotalAlloc-before.TotalAlloc > 32<<20 {
		t.Errorf("%v, after allocating %d MiB", err, (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
