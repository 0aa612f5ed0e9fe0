package httpapi_test

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
)

func TestLargestBodyMayComeOverASlowLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, listener := ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)}), make(pipes)
		go l.Run(t.Context(), ledgertest.NewCluster().Client(0))
		serving := &http.Server{Handler: server.New(server.Config{Ledger: l, Secret: "secret"}).Handler(prometheus.NewRegistry())}
		go serving.Serve(listener)
		defer serving.Close()
		ours, theirs := net.Pipe()
		defer ours.Close()
		listener <- theirs
		go func() {
			const pieces, size = 100, 10_000
			fmt.Fprintf(ours, "POST /v1/crawls HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer secret\r\nContent-Length: %d\r\n\r\n", pieces*size+2)
			for range pieces {
				time.Sleep(time.Second)
				_, _ = io.WriteString(ours, strings.Repeat(" ", size))
			}
			_, _ = io.WriteString(ours, "{}")
		}()
		reply, err := http.ReadResponse(bufio.NewReader(ours), nil)
		if err != nil || reply.StatusCode != http.StatusUnprocessableEntity { // for its lack of seeds
			t.Errorf("a body that takes 100 s was not read: %v, %v", reply, err)
		}
		time.Sleep(2 * time.Minute) // until the sender has ended
	})
}
