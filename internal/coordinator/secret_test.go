package coordinator_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

func TestWebhooksOutlastAChangeOfTheClustersSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var verifier atomic.Pointer[standardwebhooks.Webhook]
		var received atomic.Int64
		receiver := must(fetch.NewDialer(fetch.Config{
			AllowNets: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
			Dial: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					request := must(http.ReadRequest(bufio.NewReader(far)))
					if err := verifier.Load().Verify(must(io.ReadAll(request.Body)), request.Header); err != nil {
						t.Error(err)
					}
					received.Add(1)
					fmt.Fprint(far, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
				}()
				return near, nil
			},
		}))
		kv, objects, spec := ledgertest.NewCluster(), storetest.New(), crawl.DefaultSpec()
		spec.Seeds = []string{"http://news.test/"}

		// Each life of the coordinator makes one event.
		for i, life := range []struct {
			secret, old string
			received    int64
		}{{"first", "", 1}, {"second", "", 1}, {"second", "wrong", 1}, {"second", "first", 4}, {"second", "first", 5}, {"second", "", 6}} {
			ctx, stop := context.WithCancel(t.Context())
			network, client := rpctest.New(), kv.Client(0)
			node := coordinator.New(coordinator.Parts{
				Address: "only", Store: objects, Network: network.From("only"), Dialer: receiver,
				Secret: life.secret, OldSecret: life.old, Log: slog.New(slog.DiscardHandler),
			})
			var running sync.WaitGroup
			running.Go(func() { _ = node.Run(ctx, client, func() bool { return true }) })
			time.Sleep(time.Second)
			if i == 0 {
				hook := must(node.Server().CreateWebhook(ctx, library(), api.WebhookRequest{URL: "http://127.0.0.1/"}, ""))
				verifier.Store(must(standardwebhooks.NewWebhook(hook.Secret)))
			}
			must(node.Server().CreateCrawl(ctx, library(), spec, ""))
			if time.Sleep(20 * time.Second); received.Load() != life.received {
				t.Errorf("in life %d, %+v: %d events have arrived", i, life, received.Load())
			}
			stop()
			running.Wait()
			client.Settle()
			network.Close()
		}
	})
}
