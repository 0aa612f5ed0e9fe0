package load

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
)

// A receiver takes the events of all tenants, each at a path of its own. Until the run's end,
// one tenant in three refuses them for a third of each minute, and another is slow then.
type receiver struct {
	driver *Driver
	server http.Server
	hooks  []webhookView // by tenant
	mended atomic.Bool

	mu     sync.Mutex
	events map[heard][]record.Event
}

type heard struct {
	tenant int
	crawl  string
}

type webhookView struct {
	ID, Secret       string
	Pending, Dropped int
}

// createWebhooks listens at the address from which we reach the cluster. The coordinators must allow that.
func (d *Driver) createWebhooks(ctx context.Context) (*receiver, error) {
	route, err := net.Dial("udp", strings.TrimPrefix(d.API[0], "http://"))
	if err != nil {
		return nil, err
	}
	defer route.Close()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: route.LocalAddr().(*net.UDPAddr).IP})
	if err != nil {
		return nil, err
	}
	r := &receiver{driver: d, hooks: make([]webhookView, d.Workload.Tenants.AttackerNumber()), events: map[heard][]record.Event{}}
	r.server.Handler = r
	err = inParallel(ctx, 8, len(r.hooks), func(ctx context.Context, i int) error {
		url := fmt.Sprintf("http://%s/%d", listener.Addr(), i)
		create := request{kind: "webhook", method: http.MethodPost, path: "/v1/webhooks", token: d.tenants[i], key: url, body: object{"url": url}}
		if a := d.persist(ctx, create, &r.hooks[i]); a.status != http.StatusCreated {
			return fmt.Errorf("create a webhook: status %d: %s", a.status, a.body)
		}
		return nil
	})
	if err != nil {
		listener.Close()
		return nil, err
	}
	go r.server.Serve(listener) // until finish
	return r, nil
}

func (r *receiver) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	d := r.driver
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return // its sender has died
	}
	var message struct {
		Data struct {
			ID, State string
			Sequence  int64
		}
	}
	tenant, _ := strconv.Atoi(strings.TrimPrefix(request.URL.Path, "/"))
	verifier, err := standard.NewWebhook(r.hooks[tenant].Secret)
	if err != nil || verifier.Verify(body, request.Header) != nil || json.Unmarshal(body, &message) != nil {
		d.complain("tenant %d's webhook got an event that is badly signed or formed: %.300s", tenant, body)
		return
	}
	ailing := !r.mended.Load() && d.now()%time.Minute > 40*time.Second
	e := record.Event{ID: request.Header.Get("Webhook-Id"), State: message.Data.State, Sequence: message.Data.Sequence, Accepted: !ailing || tenant%3 != 1}
	r.mu.Lock()
	e.Received = d.now()
	key := heard{tenant, message.Data.ID}
	r.events[key] = append(r.events[key], e)
	r.mu.Unlock()
	if c, known := d.byID.Load(key.crawl); known && (record.Status{State: e.State}).Ended() {
		c.(*crawl).poll(request.Context()) // the API must show it already
	}
	if ailing && tenant%3 == 2 {
		wait.Sleep(request.Context(), 5*time.Second)
	}
	if !e.Accepted {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// finish waits until no event is pending, and gives each crawl its own.
func (r *receiver) finish(ctx context.Context) {
	d := r.driver
	r.mended.Store(true)
	inParallel(ctx, 32, len(r.hooks), func(ctx context.Context, i int) error {
		ask := request{kind: "webhook", method: http.MethodGet, path: "/v1/webhooks/" + r.hooks[i].ID, token: d.tenants[i]}
		for view := (webhookView{Pending: 1}); view.Pending > 0 && wait.Sleep(ctx, time.Second); {
			d.persist(ctx, ask, &view)
		}
		return nil
	})
	r.server.Shutdown(ctx)
	for key, events := range r.events {
		if c, known := d.byID.Load(key.crawl); known && c.(*crawl).Plan.Tenant == key.tenant {
			c.(*crawl).Events = events
		} else {
			d.complain("tenant %d's webhook was told of %s, which is not its crawl", key.tenant, key.crawl)
		}
	}
}
