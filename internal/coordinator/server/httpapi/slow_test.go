package httpapi_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/coordinator/server"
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
			serving := &http.Server{
				Handler: server.New(server.Config{}).Handler(prometheus.NewRegistry()),
				ConnState: func(_ net.Conn, state http.ConnState) {
					if state == http.StateClosed {
						close(closed)
					}
				},
			}
			go serving.Serve(listener)
			defer serving.Close()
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
