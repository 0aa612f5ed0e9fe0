package httpapi

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/wire"
)

// A coordinator that is cut off does not hear that the others have deleted a token.
func TestADownloadEndsWhenItsCoordinatorIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		var tasks sync.WaitGroup
		defer func() { cancel(); tasks.Wait(); client.Settle() }()
		tasks.Go(func() { _ = l.Run(ctx, client) })
		token, err := l.CreateTenant(ctx, "library", &wire.TenantLimits{})
		if err != nil {
			t.Fatal(err)
		}

		socket, user := net.Pipe()
		defer socket.Close()
		ended := make(chan struct{})
		go func() {
			_, _ = user.Read(make([]byte, 1))
			close(ended)
		}()
		r := httptest.NewRequestWithContext(context.WithValue(ctx, connKey{}, &conn{socket: socket}), http.MethodGet, "/v1/crawls/c/warc", nil)
		r.Header.Set("Authorization", "Bearer "+token)
		router := NewRouter(Config{Authenticator: Tokens{Ledger: l, OperatorToken: "secret"}}, http.NewServeMux(), prometheus.NewRegistry())
		defer router.cutOnRecall(r, Route{Method: http.MethodGet, Work: Download}, time.Now())()

		select {
		case <-ended:
			t.Fatal("a download with a valid token was cut")
		case <-time.After(5 * recheckEvery):
		}
		client.SetFaults(ledgertest.Faults{Cut: true})
		select {
		case <-ended:
		case <-time.After(2 * recheckEvery): // for the next check, and its wait for a quorum
			t.Error("the download goes on, although its coordinator cannot tell whether the token is valid")
		}
	})
}
