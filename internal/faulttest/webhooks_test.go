package faulttest

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
)

// receivers are the other ends of webhooks. Each has a host that names how it fails until it is mended.
type receivers struct {
	mu       sync.Mutex
	mended   bool
	received map[string][]receipt // by host, without repeats
	states   map[string][]string  // that each crawl has had
}

type receipt struct {
	id string
	api.Event
	at time.Time
}

func (c *cluster) dialerOf(from *process) *fetch.Dialer {
	dialer, err := fetch.NewDialer(fetch.Config{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
		host, _, _ := strings.Cut(address, ":")
		c.receivers.mu.Lock()
		defer c.receivers.mu.Unlock()
		failure := host
		if c.receivers.mended {
			failure = ""
		}
		if failure == "refusing" || from.dead() {
			return nil, errors.New("connection refused")
		}
		client, conn := net.Pipe()
		c.tasks.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(from.ctx, func() { conn.Close() })()
			c.receive(conn, host, failure)
		})
		return client, nil
	}})
	check(err)
	return dialer
}

func (c *cluster) receive(conn net.Conn, host, failure string) {
	in, got := bufio.NewReader(conn), receipt{at: time.Now()}
	request, err := http.ReadRequest(in)
	if err != nil || json.NewDecoder(request.Body).Decode(&got.Event) != nil {
		return
	}
	got.id = request.Header.Get("Webhook-Id")
	switch {
	case failure == "silent":
		_, _ = in.ReadByte() // until the sender hangs up
		return
	case failure == "flaky" && c.dice.chance(0.5):
		fmt.Fprint(conn, "HTTP/1.1 500 Oops\r\nConnection: close\r\n\r\n")
		return
	case failure == "slow":
		c.sleep(20 * second)
	}
	c.receivers.mu.Lock()
	all := c.receivers.received[host]
	if i := slices.IndexFunc(all, func(r receipt) bool { return r.id == got.id }); i < 0 {
		c.receivers.received[host] = append(all, got)
	} else if all[i].Event != got.Event {
		c.breach("%s was %+v, and is now %+v", got.id, all[i].Event, got.Event)
	}
	c.receivers.mu.Unlock()
	fmt.Fprint(conn, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
}

// subscribe gives every user a webhook at each host.
func (r *run) subscribe(hosts ...string) {
	r.receivers.received, r.receivers.states = map[string][]receipt{}, map[string][]string{}
	for _, u := range r.users {
		for _, host := range hosts {
			_, err := insist(r.cluster, func(ctx context.Context, b *server.Server) (api.Webhook, error) {
				defer b.Confirm(ctx)
				return b.Admin.CreateWebhook(ctx, u.caller(), api.WebhookRequest{URL: "http://" + host}, "", host)
			})
			check(err)
		}
	}
	r.kv.Observe(func(group uint64, changes []kv.Entry) { // in place of that of heads
		r.heads.observe(group, changes)
		r.noteStates(changes)
	})
}

// Every user has a receiver of each kind. They are mended only when all crawls have ended, and in half the seeds have left the ledger.
func TestEveryReceiverGetsEveryChangeOfStateAndOnlyItsOwnFailureDelaysIt(t *testing.T) {
	t.Parallel()
	hosts := []string{"well", "flaky", "slow", "silent", "refusing"}
	forSeeds(t, seeds(t)/4, func(r *run) { r.subscribe(hosts...) }, func(r *run, d *dice) {
		r.storm(d, append(stormFaults(), slices.Repeat([]fault{{"the leader crashes", func(c *cluster, d *dice) { c.crash(d, c.leading()...) }}}, 5)...))
		r.sleep(30 * second)
		r.receivers.mu.Lock()
		r.receivers.mended = true
		r.receivers.mu.Unlock()
		r.sleep(time.Minute)

		r.receivers.mu.Lock()
		defer r.receivers.mu.Unlock()
		for _, host := range hosts {
			got := map[string][]string{}
			for _, e := range r.receivers.received[host] {
				got[e.Data.ID] = append(got[e.Data.ID], string(e.Data.State))
				if took := (interval{e.Timestamp.Sub(r.began), e.at.Sub(r.began)}); host == "well" && took.to-took.from > second && r.calm(took) {
					r.breach("an event at %v was not sent until %v", took.from, took.to)
				}
			}
			for _, u := range r.users {
				if want := r.receivers.states[u.id]; len(want) < 2 || !slices.Equal(got[u.id], want) {
					r.breach("the %s receiver heard that %s was %v, and it was %v", host, u.id, got[u.id], want)
				}
			}
		}
	})
}

// Crawls finish while the store backs up nothing, and then finish again on a ledger that has lost that.
func TestNoReceiverHearsOfAChangeThatARestoreUndoes(t *testing.T) {
	t.Parallel()
	onlyWatch := func(r *run) {
		for _, u := range r.users {
			u.arrival, u.plan = 0, nil
		}
		r.subscribe("well")
	}
	forSeeds(t, seeds(t)/4, onlyWatch, func(r *run, d *dice) {
		r.sleep(2 * second)
		for range 2 {
			r.during("the coordinators return on other disks", func() {
				defer r.impose(failBackup())()
				r.swapDisks(d, r.coordinators)
			})
			r.sleep(5 * second)
		}
		r.awaitCrawls()
		r.sleep(recovery)
		r.receivers.mu.Lock()
		defer r.receivers.mu.Unlock()
		for _, u := range r.users {
			ends := slices.DeleteFunc(slices.Clone(r.receivers.received["well"]), func(e receipt) bool { return e.Data.ID != u.id || !e.Data.State.Ended() })
			if len(ends) != 1 {
				r.breach("%s ended in these events: %+v", u.id, ends)
			}
		}
	})
}

// noteStates follows the ledger from within. A finish that a change takes back was never shown, so nobody may hear of it.
func (c *cluster) noteStates(changes []kv.Entry) {
	c.receivers.mu.Lock()
	defer c.receivers.mu.Unlock()
	for _, e := range changes {
		if id, ok := strings.CutPrefix(e.Key, "crawl/"); ok && e.Version > 0 {
			var record wire.CrawlRecord
			check(proto.Unmarshal(e.Value, &record))
			standing := slices.DeleteFunc(c.receivers.states[id], func(state string) bool { return state == string(crawl.Finished) })
			c.receivers.states[id] = slices.Compact(append(standing, record.State))
		}
	}
}
