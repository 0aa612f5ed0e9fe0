// Package courier is the leader's work of delivering events to webhooks, as Standard Webhooks describes.
//
// Each webhook that has events gets a goroutine and one request at a time, so a receiver that is slow or dead delays
// nothing but its own events. The courier keeps nothing: an event leaves the ledger only after its
// receiver has answered with a 2xx, so the next leader at worst sends the last second's events again.
//
// A crawl's events are sent in order. If a receiver refuses one event, or fails it for long, that crawl is set aside, so that other crawls' events get through.
//
// A receiver may be any site. So a tenant's requests are paced, and all of them together, since it can give one site any number of names.
// What a tenant has saved up, only one of its webhooks may spend at a time. So a site gets those requests one after another, as fast as it answers,
// and only one a second if it answers with pages, or its robots.txt forbids them (bystander.go).
package courier

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/sys/strict"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	// pollInterval is how soon a new event is noticed.
	pollInterval = 100 * time.Millisecond
	// timeout is for one request. A receiver that fails is tried again after at most half of that.
	timeout = 30 * time.Second
	// patience is how long all events wait behind one at which the whole receiver seems to fail.
	patience = time.Minute
	// passingTime is what a webhook pays for each event that a look at the ledger passes over. A crawl
	// that is set aside may have 100,000, and no change of the ledger is applied during a look.
	passingTime = 50 * time.Microsecond
	// maxReplyBytes bounds a reply's header, and what is read of its body.
	maxReplyBytes = 64 << 10
	// A tenant may make requestsPerSecond, and save up requestBurst of them.
	requestsPerSecond, requestBurst = 20, 5000
)

type courier struct {
	term    *ledger.Term
	secrets ledger.Cipher
	dialer  *fetch.Dialer
	relays  []rpc.CourierClient // the other coordinators

	saved, steady wait.Paces // of all requests, and of those whose webhook is not the one that is hurrying
	receivers     *lru.Cache // of *receiver, by tenant and host
	hurrying      sync.Map   // the tenants that have such a webhook
}

// Run delivers events until ctx ends. It connects only where the dialer may.
func Run(ctx context.Context, term *ledger.Term, dialer *fetch.Dialer, secrets ledger.Cipher, relays ...rpc.CourierClient) error {
	c := &courier{term: term, secrets: secrets, dialer: dialer, relays: relays, receivers: lru.New(receiversBytes),
		saved: wait.Paces{PerSecond: requestsPerSecond, Burst: requestBurst}, steady: wait.Paces{PerSecond: requestsPerSecond, Burst: requestsPerSecond},
	}
	var servers contain.Tasks
	defer servers.Wait()
	stops := map[string]context.CancelFunc{}
	return wait.Every(ctx, pollInterval, func() error {
		busy := ledger.View(term.Ledger, (*rules.Webhooks).Busy)
		for id, stop := range stops {
			if !busy[id] { // Deleting a webhook ends its request, or a tenant could pile those up.
				stop()
				delete(stops, id)
			}
		}
		for id := range busy {
			if stops[id] == nil {
				serving, stop := context.WithCancel(ctx)
				stops[id] = stop
				servers.Go(func() {
					for serving.Err() == nil {
						err := contain.Do(func() error { c.serve(serving, id); return nil })
						wait.Sleep(serving, contain.Rest(err, 0))
					}
				})
			}
		}
		return nil
	})
}

// newClient returns a client for one webhook. On a connection that served several, an answer
// that a receiver sent too many could confirm another tenant's event.
func newClient(dialer *fetch.Dialer) *http.Client {
	return &http.Client{
		Transport: strict.Transport(&http.Transport{
			Proxy: dialer.Proxy, DialContext: dialer.DialContext, DisableCompression: true, MaxResponseHeaderBytes: maxReplyBytes,
			TLSHandshakeTimeout: fetch.ConnectTimeout, IdleConnTimeout: timeout, DisableKeepAlives: dialer.HasProxy(),
		}),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Timeout:       timeout,
	}
}

// serve delivers one webhook's events until ctx ends.
func (c *courier) serve(ctx context.Context, id string) {
	failures, ways := 0, []*http.Client{newClient(c.dialer)}
	defer ways[0].CloseIdleConnections()
	for _, other := range c.relays {
		ways = append(ways, &http.Client{Transport: relay{other}, CheckRedirect: ways[0].CheckRedirect, Timeout: timeout})
	}
	var (
		failure   string    // the latest, while its event waits
		failing   time.Time // since when the first in line has failed
		aside     []string  // crawls, which take turns at tries that come ever more seldom, down to one in each timeout/2
		nextAside time.Time
		pardoned  []string      // those that were aside until the receiver seemed to have recovered
		refusals  int           // of those tries, since a crawl was last set aside
		passing   time.Duration // what the latest look has cost
	)
	for pause := time.Duration(0); wait.Sleep(ctx, max(pause, passing)); {
		pause = pollInterval
		retried := ""
		if len(aside) > 0 && !time.Now().Before(nextAside) {
			retried, aside = aside[0], aside[1:]
		}
		hook, events, passed, err := c.term.Events(ctx, id, aside...)
		passing = time.Duration(passed) * passingTime
		if err != nil || len(events) == 0 {
			continue
		}
		n, err := c.sendSome(ctx, ways[0], hook, events)
		if n > 0 {
			if failures = 0; events[0].Crawl == retried { // The receiver has recovered, so it gets the oldest first again.
				aside, pardoned = nil, append(aside, pardoned...)
			}
			pardoned = slices.DeleteFunc(pardoned, func(crawl string) bool {
				return slices.ContainsFunc(events[:n], func(e *wire.Event) bool { return e.Crawl == crawl })
			})
		}
		status, answered := errors.AsType[refusal](err)
		if err != nil && !answered {
			ways = append(ways[1:], ways[0])
		}
		switch {
		case err == nil:
		case errors.Is(err, errNoRelay):
			err = errors.New(failure)
		case events[n].Crawl == retried:
			refusals++
			aside, nextAside = append(aside, retried), time.Now().Add(wait.Backoff(refusals, time.Second, timeout/2))
		case answered && status.mayBeOfOneEvent() && slices.Contains(pardoned, events[n].Crawl): // It has not, and each would cost a second again.
			i := slices.Index(pardoned, events[n].Crawl)
			aside, pardoned, refusals = slices.Concat(aside, pardoned[:i], pardoned[i+1:], pardoned[i:i+1]), nil, 0
			pause, nextAside = time.Second, time.Time{}
		case answered && status.mayBeOfOneEvent():
			aside, refusals = slices.Insert(aside, 0, events[n].Crawl), 0
			pause, nextAside = time.Second, time.Now().Add(3*time.Second/2)
		case failures > 0 && time.Since(failing) >= patience:
			aside, failing, refusals = append(aside, events[n].Crawl), time.Now(), failures
			if pause = timeout / 2; len(aside) == 1 {
				nextAside = time.Now().Add(pause)
			}
		default:
			if failures == 0 {
				failing = time.Now()
			}
			pause = wait.Backoff(failures, time.Second, timeout/2)
			failures++
		}
		if err != nil {
			failure = explain(err)
		} else if len(aside) == 0 {
			failure = ""
		}
		// Going on without the ledger would send the same events again and again.
		_ = wait.Retry(ctx, nil, func() error {
			return c.term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Webhooks.NoteDelivery(t, id, events[:n], failure) })
		}) // it fails only if ctx ends
	}
}

// sendSome sends events in order, for a second or until one fails. It returns how many were received.
func (c *courier) sendSome(ctx context.Context, client *http.Client, hook ledger.Webhook, events []*wire.Event) (n int, err error) {
	paces := []*wait.Paces{&c.saved}
	if hook.Tenant == api.OperatorTenant {
		paces = nil
	} else if _, taken := c.hurrying.LoadOrStore(hook.Tenant, true); taken {
		paces = append(paces, &c.steady)
	} else {
		defer c.hurrying.Delete(hook.Tenant)
	}
	for began := time.Now(); n < len(events) && time.Since(began) < time.Second; n++ {
		for _, pace := range paces {
			_ = pace.Of(hook.Tenant).Wait(ctx) // it fails only if ctx ends, and so does the request then
		}
		if err := c.send(ctx, client, hook, events[n]); err != nil {
			return n, err
		}
	}
	return n, nil
}

func describe(hook ledger.Webhook, e *wire.Event) api.Event {
	shown := api.Event{Type: "crawl." + e.State, Timestamp: time.Unix(0, e.At).UTC(), Data: api.EventData{
		ID: e.Crawl, Tenant: e.Tenant, State: crawl.State(e.State), Reason: e.Reason, Schedule: e.Schedule, Sequence: e.Version,
	}}
	if e.Pages > 0 {
		shown.Type, shown.Data.Collection, shown.Data.Pages = rules.PageChanged, e.Collection, e.Pages
		shown.Data.Link = hook.Api + "/v1/collections/" + e.Collection + "/changes?crawl=" + e.Crawl
	}
	return shown
}

func (c *courier) send(ctx context.Context, client *http.Client, hook ledger.Webhook, e *wire.Event) error {
	body, err := json.Marshal(describe(hook, e))
	if err != nil {
		return err
	}
	secret, err := c.secrets.Decrypt(hook.Secret)
	if err != nil {
		return err
	}
	target, err := c.secrets.Decrypt(hook.Url)
	if err != nil {
		return err
	}
	signer, err := standardwebhooks.NewWebhook(secret)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	receiver := c.receiverAt(hook.Tenant, request.URL)
	if err := receiver.pace.Wait(ctx); err != nil {
		return err
	}
	id, now := fmt.Sprintf("msg_%s_%d", e.Crawl, e.Version), time.Now()
	signature, err := signer.Sign(id, now, body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "fairshare webhook/"+hook.Id)
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	answerBytes, _ := io.CopyN(io.Discard, response.Body, maxReplyBytes) // The status alone confirms the event.
	response.Body.Close()
	if response.StatusCode/100 != 2 {
		return refusal(response.StatusCode)
	}
	if hook.Tenant != api.OperatorTenant {
		receiver.judge(ctx, client, request, answerBytes)
	}
	return nil
}

// A refusal is the status of an answer that does not confirm an event.
type refusal int

func (r refusal) Error() string { return fmt.Sprintf("the receiver answered %d", int(r)) }

// mayBeOfOneEvent is false for the ways in which a receiver says that it takes no event just now.
func (r refusal) mayBeOfOneEvent() bool {
	return r != http.StatusTooManyRequests && (r < http.StatusBadGateway || r > http.StatusGatewayTimeout)
}

// explain tells a tenant why a request failed, without the addresses of the operator's network.
func explain(err error) string {
	if outer, ok := errors.AsType[*url.Error](err); ok {
		err = outer.Err
	}
	if errors.Is(err, fetch.ErrRefused) {
		err = fetch.ErrRefused
	} else if _, ok := errors.AsType[*net.DNSError](err); ok {
		err = errors.New("the host's name cannot be resolved")
	} else if op, ok := errors.AsType[*net.OpError](err); ok {
		err = op.Err
	}
	return wire.ErrorText(err)
}
