package coordinator_test

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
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
				hook := must(node.Server().Admin.CreateWebhook(ctx, library(), api.WebhookRequest{URL: "http://127.0.0.1/"}, "", ""))
				verifier.Store(must(standardwebhooks.NewWebhook(hook.Secret)))
			}
			must(node.Server().Crawls.CreateCrawl(ctx, library(), spec, ""))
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

func TestAChangeOfTheSecretEndsTheOperatorsTokensAndNoTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv, objects := ledgertest.NewCluster(), storetest.New()
		var crawlID, tenantsOwn, tenantsReader, operatorsNamed string
		for i, life := range []struct {
			secret, old        string
			tenants, operators bool // tokens work
		}{{"first", "", true, true}, {"first", "", true, true}, {"third", "second\nfirst", true, false}, {"third", "", true, false}, {"fourth", "", false, false}, {"fourth", "third", true, false}} {
			ctx, stop := context.WithCancel(t.Context())
			network, client := rpctest.New(), kv.Client(0)
			node := coordinator.New(coordinator.Parts{
				Address: "only", Store: objects, Network: network.From("only"), Secret: life.secret, OldSecret: life.old, Log: slog.New(slog.DiscardHandler),
			})
			var running sync.WaitGroup
			running.Go(func() { _ = node.Run(ctx, client, func() bool { return true }) })
			time.Sleep(time.Second)
			call := func(token, method, path, body string) (status int, made struct{ ID, Token string }) {
				request, answer := httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(body)), httptest.NewRecorder()
				request.Header.Set("Authorization", "Bearer "+token)
				request.Header.Set("Content-Type", "application/json")
				node.Server().Handler(prometheus.NewRegistry()).ServeHTTP(answer, request)
				_ = json.Unmarshal(answer.Body.Bytes(), &made) // Not every answer has these.
				return answer.Code, made
			}
			post := func(token, path, body string) string {
				status, made := call(token, "POST", path, body)
				if status > 299 {
					t.Fatalf("%s gets %d", path, status)
				}
				return cmp.Or(made.Token, made.ID)
			}
			const request, named = `{"seeds": ["http://news.test/"]}`, `{"name": "script", "role": "admin"}`
			if i == 0 {
				tenantsOwn, operatorsNamed = post(life.secret, "/v1/tenants", `{"name": "library"}`), post(life.secret, "/v1/tokens", named)
				crawlID = post(tenantsOwn, "/v1/crawls", request)
				tenantsReader = post(tenantsOwn, "/v1/crawls/"+crawlID+"/read-token", "")
			}
			var fresh string
			for range 2 { // before the leader has done anything about it, and after
				works := func(token, path string) bool {
					status, _ := call(token, "GET", path, "")
					return status != http.StatusUnauthorized
				}
				if !works(tenantsOwn, "/v1/me") || works(tenantsReader, "/v1/crawls/"+crawlID+"/warc") != life.tenants || works(operatorsNamed, "/v1/me") != life.operators {
					t.Errorf("in life %d, %+v: the wrong tokens work", i, life)
				}
				if fresh = cmp.Or(fresh, post(life.secret, "/v1/tokens", named)); !works(fresh, "/v1/me") {
					t.Errorf("in life %d, a new token of the operator's fails", i)
				}
				time.Sleep(10 * time.Second)
			}
			stop()
			running.Wait()
			client.Settle()
			network.Close()
		}
	})
}
