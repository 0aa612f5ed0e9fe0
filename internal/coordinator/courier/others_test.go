package courier_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/harborlight/fairshare/internal/coordinator/courier"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

type otherCoordinator struct{ courier.Service }

func (o otherCoordinator) Relay(ctx context.Context, r *rpc.RelayRequest, _ ...grpc.CallOption) (*rpc.RelayReply, error) {
	return o.Service.Relay(ctx, r)
}

func TestEventsWaitNeitherForOthersNorForTheLeaderNorForACrawlDelay(t *testing.T) {
	for _, trouble := range []string{"refused crawls", "a leader without the web", "a Crawl-delay"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
			var tasks sync.WaitGroup
			defer func() { cancel(); tasks.Wait(); client.Settle() }()
			tasks.Go(func() { _ = l.Run(ctx, client) })
			term := must(l.Lead(ctx, "leader"))
			must(l.CreateWebhook(ctx, ledger.OwnWork, "library", &wire.Webhook{Url: "http://hooks.test/", Secret: "whsec_c2VjcmV0"}, ""))
			spec, refused := crawl.DefaultSpec(), map[string]bool{}
			spec.Seeds = []string{"http://a.test/"}
			for i := range 30 {
				refused[must(l.Submit(ctx, "library", spec, "")).ID] = i < 10 && trouble == "refused crawls"
				time.Sleep(time.Second)
			}

			var accepted atomic.Int64
			var hiccup atomic.Bool
			sound := must(fetch.NewDialer(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				go func() {
					defer far.Close()
					request, err := http.ReadRequest(bufio.NewReader(far))
					if err != nil {
						return
					}
					_, _ = io.Copy(io.Discard, request.Body)
					status, body := 200, "OK"
					if id := strings.Split(request.Header.Get("Webhook-Id"), "_"); len(id) > 1 && (refused[id[1]] || hiccup.Swap(false)) {
						status = 500
					} else if len(id) > 1 {
						accepted.Add(1)
					} else if trouble == "a Crawl-delay" {
						body = "User-agent: *\nCrawl-delay: 10\n"
					}
					fmt.Fprintf(far, "HTTP/1.1 %d\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s", status, len(body), body)
				}()
				return near, nil
			}}))
			own := sound
			if trouble == "a leader without the web" {
				own = must(fetch.NewDialer(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no route") }}))
			}
			tasks.Go(func() { _ = courier.Run(ctx, term, own, l.Cipher(), otherCoordinator{courier.Service{Dialer: sound}}) })
			if time.Sleep(30 * time.Second); accepted.Load() < 20 {
				t.Errorf("with %s, %d events have arrived", trouble, accepted.Load())
			}
			if trouble != "refused crawls" {
				return
			}
			hiccup.Store(true)
			for want := int64(21); want <= 22; want++ {
				must(l.Submit(ctx, "library", spec, ""))
				if time.Sleep(5 * time.Second); accepted.Load() < want {
					t.Errorf("after one passing error, event %d waits for the refused ones again", want)
				}
			}
		})
	}
}
