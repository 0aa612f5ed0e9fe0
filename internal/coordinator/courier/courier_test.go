package courier_test

import (
	"bufio"
	"context"
	"encoding/json"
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

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/courier"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// accept answers every request on a connection after 5 ms, and counts them.
func accept(conn net.Conn, posts *atomic.Int64) {
	for in := bufio.NewReader(conn); ; {
		request, err := http.ReadRequest(in)
		if err != nil {
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		posts.Add(1)
		time.Sleep(5 * time.Millisecond)
		fmt.Fprint(conn, "HTTP/1.1 204 No Content\r\n\r\n")
	}
}

func TestWebhooksCannotFloodASiteUnderManyNamesAndLoseNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		var tasks sync.WaitGroup
		defer func() { cancel(); tasks.Wait(); client.Settle() }()
		tasks.Go(func() { _ = l.Run(ctx, client) })
		term := must(l.Lead(ctx, "leader"))
		tasks.Go(func() { _ = term.Run(ctx) })

		var site, neighbour atomic.Int64
		dialer := must(fetch.NewDialer(fetch.Config{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			near, far := net.Pipe()
			go accept(far, map[bool]*atomic.Int64{true: &site, false: &neighbour}[strings.HasPrefix(address, "name")])
			return near, nil
		}}))
		submit := func(tenant string, crawls int, hosts ...string) {
			for _, host := range hosts {
				must(l.CreateWebhook(ctx, ledger.OwnWork, tenant, &wire.Webhook{Url: "http://" + host, Secret: "whsec_c2VjcmV0"}, ""))
			}
			spec := crawl.DefaultSpec()
			spec.Seeds = []string{"http://a.test/"}
			for range crawls {
				must(l.Submit(ctx, tenant, spec, ""))
			}
		}
		submit("flood", 700, strings.Fields("name0 name1 name2 name3 name4 name5 name6 name7 name8 name9")...)
		tasks.Go(func() { _ = courier.Run(ctx, term, dialer, l.Cipher()) })

		time.Sleep(2 * time.Second)
		if got := site.Load(); got > 400+60 {
			t.Errorf("the site got %d requests in 2 s, want what one connection carries and 20 a second", got)
		}
		time.Sleep(48 * time.Second)
		if got := site.Load(); got < 5600 || got > 6000 {
			t.Errorf("the site got %d requests in 50 s, want 5,000 and then 20 a second", got)
		}
		submit("neighbour", 100, "hook")
		time.Sleep(time.Second)
		if got := neighbour.Load(); got != 100 {
			t.Errorf("another tenant got %d of 100 events within a second", got)
		}
		time.Sleep(60 * time.Second)
		if got := site.Load(); got != 7000 {
			t.Errorf("%d of 7,000 events arrived in the end", got)
		}
	})
}

func TestAConnectionServesOneWebhook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		var tasks sync.WaitGroup
		defer func() { cancel(); tasks.Wait(); client.Settle() }()
		tasks.Go(func() { _ = l.Run(ctx, client) })
		term := must(l.Lead(ctx, "leader"))
		tasks.Go(func() { _ = term.Run(ctx) })

		var posts, connections atomic.Int64
		dialer := must(fetch.NewDialer(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			connections.Add(1)
			go accept(far, &posts)
			return near, nil
		}}))
		tasks.Go(func() { _ = courier.Run(ctx, term, dialer, l.Cipher()) })
		spec := crawl.DefaultSpec()
		spec.Seeds = []string{"http://a.test/"}
		for _, tenant := range []string{"one", "two"} {
			must(l.CreateWebhook(ctx, ledger.OwnWork, tenant, &wire.Webhook{Url: "http://hooks.test/" + tenant, Secret: "whsec_c2VjcmV0"}, ""))
			must(l.Submit(ctx, tenant, spec, ""))
			time.Sleep(2 * time.Second)
		}
		if posts.Load() != 2 || connections.Load() != 2 {
			t.Errorf("%d events came on %d connections", posts.Load(), connections.Load())
		}
	})
}

func TestAWebhookGetsLaterEventsWhateverBecameOfOne(t *testing.T) {
	for trouble, secret := range map[string]string{"a receiver refuses one event": "old", "the cluster's secret has changed": "new"} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Cipher: ledger.Cipher{Secret: "old"}, Log: slog.New(slog.DiscardHandler)})
			var tasks sync.WaitGroup
			defer func() { cancel(); tasks.Wait(); client.Settle() }()
			tasks.Go(func() { _ = l.Run(ctx, client) })
			term := must(l.Lead(ctx, "leader"))
			must(l.CreateWebhook(ctx, ledger.OwnWork, "library", &wire.Webhook{Url: "http://hooks.test/", Secret: "whsec_c2VjcmV0"}, ""))
			spec := crawl.DefaultSpec()
			spec.Seeds = []string{"http://a.test/"}
			first := must(l.Submit(ctx, "library", spec, "")).ID
			time.Sleep(time.Second)
			must(l.Submit(ctx, "library", spec, ""))

			var accepted atomic.Bool
			dialer := must(fetch.NewDialer(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				tasks.Go(func() {
					defer far.Close()
					status, request := 204, must(http.ReadRequest(bufio.NewReader(far)))
					if refused := strings.Contains(string(must(io.ReadAll(request.Body))), first); refused && secret == "old" {
						status = 400
					} else if !refused {
						accepted.Store(true)
					}
					fmt.Fprintf(far, "HTTP/1.1 %d\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", status)
				})
				return near, nil
			}}))
			tasks.Go(func() { _ = courier.Run(ctx, term, dialer, ledger.Cipher{Secret: secret}) })
			if secret == "new" {
				if time.Sleep(10 * time.Minute); accepted.Load() {
					t.Error("an event was sent that nothing could sign")
				}
				must(term.Reencrypt(ctx, ledger.Cipher{Secret: "new", OldSecret: "old"}))
			}
			if time.Sleep(10 * time.Minute); !accepted.Load() {
				t.Errorf("%s: the second crawl's event has not arrived", trouble)
			}
		})
	}
}

func TestRefusedEventsHoldUpOnlyTheirOwnCrawlsAndAreNotLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		var tasks sync.WaitGroup
		defer func() { cancel(); tasks.Wait(); client.Settle() }()
		tasks.Go(func() { _ = l.Run(ctx, client) })
		term := must(l.Lead(ctx, "leader"))
		hook := must(l.CreateWebhook(ctx, ledger.OwnWork, "library", &wire.Webhook{Url: "http://hooks.test/", Secret: "whsec_c2VjcmV0"}, ""))

		var mu sync.Mutex
		refused, refusals, received := map[string]bool{}, 0, map[string]bool{} // by crawl
		dialer := must(fetch.NewDialer(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			tasks.Go(func() {
				defer far.Close()
				var event api.Event
				if request, err := http.ReadRequest(bufio.NewReader(far)); err != nil || json.NewDecoder(request.Body).Decode(&event) != nil {
					return
				}
				status, id, last := 204, event.Data.ID, event.Data.State == crawl.Cancelled
				mu.Lock()
				if refused[id] && !last {
					status, refusals = 400, refusals+1
				} else if received[id] != last {
					t.Errorf("%+v is out of order", event)
				} else {
					received[id] = true
				}
				mu.Unlock()
				fmt.Fprintf(far, "HTTP/1.1 %d\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", status)
			})
			return near, nil
		}}))
		spec := crawl.DefaultSpec()
		spec.Seeds = []string{"http://a.test/"}
		runCrawl := func() string { // which makes two events
			return must(l.Cancel(ctx, ledger.OwnWork, must(l.Submit(ctx, "library", spec, "")).ID)).ID
		}
		want := func(after time.Duration, crawls, pending int) {
			t.Helper()
			time.Sleep(after)
			now := must(ledger.Read(ctx, l, ledger.Latest, func(s *rules.State) (ledger.Webhook, error) { return s.Webhooks.Get(hook.Id) }))
			mu.Lock()
			defer mu.Unlock()
			if len(received) != crawls || now.Pending != pending || (now.Status.GetError() != "") != (pending > 0) || refusals > 100 {
				t.Fatalf("%d crawls were heard of, after %d refusals; %d events are pending, and the status is %v", len(received), refusals, now.Pending, now.Status)
			}
		}
		for range 3 {
			refused[runCrawl()] = true
			runCrawl()
		}
		tasks.Go(func() { _ = courier.Run(ctx, term, dialer, l.Cipher()) })
		want(10*time.Minute, 3, 6)
		runCrawl()
		want(time.Second, 4, 6)
		mu.Lock()
		clear(refused)
		mu.Unlock()
		want(17*time.Second, 7, 0)
	})
}

func TestTheLedgerIsSearchedLessOftenTheMoreEventsAreSetAside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		var tasks sync.WaitGroup
		defer func() { cancel(); tasks.Wait(); client.Settle() }()
		tasks.Go(func() { _ = l.Run(ctx, client) })
		term := must(l.Lead(ctx, "leader"))
		must(l.CreateWebhook(ctx, ledger.OwnWork, "library", &wire.Webhook{Url: "http://hooks.test/", Secret: "whsec_c2VjcmV0"}, ""))
		spec := crawl.DefaultSpec()
		spec.Seeds = []string{"http://a.test/"}
		refused := must(l.Submit(ctx, "library", spec, "")).ID
		for range 2000 {
			must(l.Suspend(ctx, ledger.OwnWork, refused, ""))
			must(l.Resume(ctx, ledger.OwnWork, refused, ""))
		}
		received := make(chan time.Time, 2)
		dialer := must(fetch.NewDialer(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			tasks.Go(func() {
				defer far.Close()
				var event api.Event
				if request, err := http.ReadRequest(bufio.NewReader(far)); err != nil || json.NewDecoder(request.Body).Decode(&event) != nil {
					return
				}
				status := 400
				if event.Data.ID != refused {
					status = 204
					received <- time.Now()
				}
				fmt.Fprintf(far, "HTTP/1.1 %d\r\nConnection: close\r\nContent-Length: 0\r\n\r\n", status)
			})
			return near, nil
		}}))
		tasks.Go(func() { _ = courier.Run(ctx, term, dialer, l.Cipher()) })
		time.Sleep(time.Second) // Events of one instant are in the order of their crawls' ids, which are random.
		other := must(l.Submit(ctx, "library", spec, "")).ID
		first := <-received
		must(l.Cancel(ctx, ledger.OwnWork, other))
		if apart := (<-received).Sub(first); apart < 200*time.Millisecond || apart > time.Second {
			t.Errorf("two looks past 4,000 events were %v apart", apart)
		}
	})
}

func TestASiteThatForbidsUsGetsNoStreamOfWebhooks(t *testing.T) {
	if early, all := requestsAtASite(t, "User-agent: *\nDisallow: /\n"); early > 10 || all != 101 {
		t.Errorf("it got %d requests in 2 s, and %d in the end for 100 events and its robots.txt", early, all)
	}
}

func TestOnlyAReceiverThatAnswersWithPagesIsSlowed(t *testing.T) {
	if early, _ := requestsAtASite(t, strings.Repeat("<p>A page.", 1000)); early > 10 {
		t.Errorf("a site got %d requests in 2 s", early)
	}
	if early, _ := requestsAtASite(t, `{"received": true}`); early < 100 {
		t.Errorf("a receiver got %d of 100 events in 2 s", early)
	}
}

// requestsAtASite sends 100 events to one that answers everything with text. It counts its requests after 2 s, and after two minutes.
func requestsAtASite(t *testing.T, text string) (early, all int64) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		var tasks sync.WaitGroup
		defer func() { cancel(); tasks.Wait(); client.Settle() }()
		tasks.Go(func() { _ = l.Run(ctx, client) })
		term := must(l.Lead(ctx, "leader"))
		tasks.Go(func() { _ = term.Run(ctx) })

		var posts atomic.Int64
		dialer := must(fetch.NewDialer(fetch.Config{Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			tasks.Go(func() {
				for in := bufio.NewReader(far); ; { // Like many sites, it answers a POST with its page.
					request, err := http.ReadRequest(in)
					if err != nil {
						return
					}
					_, _ = io.Copy(io.Discard, request.Body)
					posts.Add(1)
					fmt.Fprintf(far, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(text), text)
				}
			})
			return near, nil
		}}))
		must(l.CreateWebhook(ctx, ledger.OwnWork, "a", &wire.Webhook{Url: "http://bystander.test/", Secret: "whsec_c2VjcmV0"}, ""))
		spec := crawl.DefaultSpec()
		spec.Seeds = []string{"http://a.test/"}
		for range 100 {
			must(l.Submit(ctx, "a", spec, ""))
		}
		tasks.Go(func() { _ = courier.Run(ctx, term, dialer, l.Cipher()) })
		time.Sleep(2 * time.Second)
		early = posts.Load()
		time.Sleep(2 * time.Minute)
		all = posts.Load()
	})
	return early, all
}
