package server_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/harborlight/fairshare/internal/cli/local"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/renderer"
	"github.com/harborlight/fairshare/internal/worker"
)

func TestWebhookIsItsTenantsAloneAndItsEventsAreSigned(t *testing.T) {
	t.Parallel()
	type delivery struct {
		header http.Header
		body   []byte
	}
	deliveries := make(chan delivery, 100)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); r.Method == http.MethodPost && password == "hush" {
			body, _ := io.ReadAll(r.Body)
			deliveries <- delivery{r.Header, body}
		}
	}))
	t.Cleanup(receiver.Close)
	cluster := localtest.StartWith(t, "*.test="+receiver.Listener.Addr().String())
	operator := user{t, cluster.URL, cluster.Token}
	owner, neighbour := operator.as(cluster.Tenant(t, "owner")), operator.as(cluster.Tenant(t, "neighbour"))

	const request = `{"url": "http://me:hush@hook.test/", "events": ["crawl.finished"]}`
	made := owner.want(201, "POST /v1/webhooks", request, "Idempotency-Key", "k")
	path, secret := made.Header.Get("Location"), made.json["secret"].(string)
	owner.want(201, "POST /v1/webhooks", request, "Idempotency-Key", "k").has(t, string(made.raw))
	crawl := owner.want(201, "POST /v1/crawls", `{"seeds": ["http://a.test/"], "politeness": {"delay_ms": 0}}`).json["id"].(string)

	localtest.Eventually(t, "an event has come", func() bool { return len(deliveries) > 0 })
	got := <-deliveries
	owner.want(200, "GET /v1/crawls/"+crawl, "").has(t, `{"state": "finished"}`)
	verifier, err := standardwebhooks.NewWebhook(secret)
	if err != nil {
		t.Fatal(err)
	}
	if err := verifier.Verify(got.body, got.header); err != nil || !bytes.Contains(got.body, []byte(`"type":"crawl.finished"`)) || !bytes.Contains(got.body, []byte(crawl)) {
		t.Errorf("the event is %s: %v", got.body, err)
	}
	localtest.Eventually(t, "no event is pending", func() bool { return owner.want(200, "GET "+path, "").json["pending"] == 0.0 })

	if list := operator.want(200, "GET /v1/webhooks", "").raw; !bytes.Contains(list, []byte("hook.test")) || bytes.Contains(list, []byte("hush")) || bytes.Contains(list, []byte(secret)) {
		t.Errorf("the list is %s", list)
	}
	neighbour.want(200, "GET /v1/webhooks", "").has(t, `{"webhooks": []}`)
	neighbour.want(404, "GET "+path, "")
	neighbour.want(404, "DELETE "+path, "")
	owner.want(204, "DELETE "+path, "")
	owner.want(404, "GET "+path, "")
}

func TestWebhookNeverReachesAPrivateAddress(t *testing.T) {
	t.Parallel()
	private := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("%s%s was asked", r.Host, r.URL) }))
	t.Cleanup(private.Close)
	// The redirect leads to an allowed address, so only not following it keeps the request away.
	redirector := httptest.NewServer(http.RedirectHandler("http://behind.test/", http.StatusTemporaryRedirect))
	t.Cleanup(redirector.Close)

	var rebound atomic.Bool
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	go dns.ActivateAndServe(nil, socket, dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
		reply := new(dns.Msg).SetRcode(query, dns.RcodeServerFailure)
		if q := query.Question[0]; rebound.Load() && q.Qtype == dns.TypeA {
			reply.Rcode, reply.Answer = dns.RcodeSuccess, []dns.RR{&dns.A{Hdr: dns.RR_Header{Name: q.Name, Rrtype: q.Qtype, Class: q.Qclass}, A: net.IPv4(127, 0, 0, 1)}}
		} else if rebound.Load() {
			reply.Rcode, reply.Authoritative = dns.RcodeSuccess, true // it has no other address
		}
		_ = w.WriteMsg(reply)
	}))
	cluster, err := local.Embed(t.Context(), t.TempDir(), worker.Config{
		Slots: 4, MemoryBytes: 1 << 30, Log: slog.New(slog.DiscardHandler), Resolver: socket.LocalAddr().String(),
		ConnectTo: []string{"behind.test=" + private.Listener.Addr().String(), "*.test=" + redirector.Listener.Addr().String()},
	}, renderer.Config{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	operator := user{t, cluster.URL, cluster.Token}

	for _, url := range []string{private.URL, "http://0x7f.1/", "http://[::ffff:127.0.0.1]/", "http://localhost/", "ftp://a.test/", "hook"} {
		if detail := operator.want(422, "POST /v1/webhooks", fmt.Sprintf(`{"url": %q}`, url)).json["detail"].(string); !strings.HasPrefix(detail, fmt.Sprintf("body.url: %q", url)) {
			t.Errorf("%s: %s", url, detail)
		}
	}
	operator.want(422, "POST /v1/webhooks", `{"url": "http://a.test/", "events": ["crawl.done"]}`)

	failures := map[string]string{}
	for url, failure := range map[string]string{
		strings.Replace(private.URL, "127.0.0.1", "fickle.example", 1): "address is not public", "http://moved.test/": "the receiver answered 307",
	} {
		failures[operator.want(201, "POST /v1/webhooks", fmt.Sprintf(`{"url": %q}`, url)).Header.Get("Location")] = failure
	}
	rebound.Store(true)
	operator.submit(`{"seeds": ["http://10.0.0.1/"]}`)
	for path, failure := range failures {
		localtest.Eventually(t, failure, func() bool { return operator.want(200, "GET "+path, "").json["last_error"] == failure })
	}
}
