package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
)

const (
	callTimeout = 3 * time.Second
	shunFor     = time.Second // a coordinator that failed is passed over for so long
	retryPause  = 50 * time.Millisecond
)

// A client spreads calls over the coordinators in turn, so that consecutive answers
// about one crawl come from different ones.
type client struct {
	epoch        time.Time
	coordinators []*coordinator
	turn         atomic.Uint64
	// Polls wait for one of a bounded number of connections. Other calls never wait behind them.
	polls, others *http.Client

	answered func(request, answer) // hears of each try as it was answered; it may be nil

	mu        sync.Mutex
	calls     map[string]*record.Calls
	surprises []string
}

type coordinator struct {
	url          string
	shunnedUntil atomic.Int64
}

func newClient(urls []string) *client {
	c := &client{
		epoch:  time.Now(),
		polls:  &http.Client{Transport: &http.Transport{MaxConnsPerHost: 256, MaxIdleConnsPerHost: 256}},
		others: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}},
		calls:  map[string]*record.Calls{},
	}
	for _, url := range urls {
		c.coordinators = append(c.coordinators, &coordinator{url: url})
	}
	return c
}

func (c *client) now() time.Duration { return time.Since(c.epoch) }

func (c *client) pick() *coordinator {
	var next *coordinator
	for range c.coordinators {
		next = c.coordinators[c.turn.Add(1)%uint64(len(c.coordinators))]
		if time.Duration(next.shunnedUntil.Load()) <= c.now() {
			break
		}
	}
	return next
}

type request struct {
	kind         string // for the record of latencies
	method, path string
	token, key   string
	body         any
	text         []byte       // in place of a body in JSON. Such a call may take long
	at           *coordinator // nil for the next in turn
}

type answer struct {
	record.Call
	status     int // zero if there was no answer
	retryAfter time.Duration
	body       []byte
}

// takeUnconfirmed treats a crawl's start, stop or change that is in force, but not yet in the store, as done. The
// audit then demands its effect at once, also during an outage.
func (a *answer) takeUnconfirmed(r request) {
	var problem struct {
		Type, Instance string
		Result         json.RawMessage
	}
	if a.status != http.StatusServiceUnavailable || !strings.HasPrefix(r.path, "/v1/crawls") || json.Unmarshal(a.body, &problem) != nil ||
		problem.Type != "urn:fairshare:problem:unconfirmed" || problem.Result == nil {
		return
	}
	if a.status, a.body = http.StatusOK, problem.Result; problem.Instance != "" {
		a.status = http.StatusCreated
	}
}

// transient reports whether the same call may yet succeed.
func (a answer) transient() bool { return a.status == 0 || a.status == 429 || a.status >= 500 }

func (c *client) open(ctx context.Context, via *http.Client, at *coordinator, r request) (*http.Response, error) {
	var body io.Reader
	if r.text != nil {
		body = bytes.NewReader(r.text)
	}
	if r.body != nil {
		encoded, err := json.Marshal(r.body)
		if err != nil {
			return nil, err
		}
		body = bytes.NewReader(encoded)
	}
	request, err := http.NewRequestWithContext(ctx, r.method, at.url+r.path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	if r.body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if r.key != "" {
		request.Header.Set("Idempotency-Key", r.key)
	}
	return via.Do(request)
}

// once makes one attempt, and decodes a successful answer into result.
func (c *client) once(ctx context.Context, r request, result any) answer {
	timeout := callTimeout
	if r.text != nil {
		timeout = patience + time.Duration(len(r.text)>>20)*3*time.Second // 20 million seeds take a minute
	}
	attempt, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	at, via := r.at, c.others
	if at == nil {
		at = c.pick()
	}
	if r.method == http.MethodGet {
		via = c.polls
	}
	a := answer{Call: record.Call{Sent: c.now()}}
	if response, err := c.open(attempt, via, at, r); err == nil {
		if a.body, err = io.ReadAll(response.Body); err == nil {
			seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
			a.status, a.retryAfter = response.StatusCode, time.Duration(seconds)*time.Second
		}
		response.Body.Close()
	}
	a.Received = c.now()
	if c.answered != nil {
		c.answered(r, a)
	}
	a.takeUnconfirmed(r)
	if a.status == 0 && ctx.Err() != nil {
		return a // we hung up
	}
	if a.status == 0 || a.status >= 500 {
		at.shunnedUntil.Store(int64(a.Received + shunFor))
	}
	c.count(r.kind, a)
	if a.status/100 == 2 && (a.status != http.StatusNoContent || r.method != http.MethodDelete) && json.Unmarshal(a.body, result) != nil || a.status == 500 || a.status == 429 && a.retryAfter == 0 {
		c.surprise(r, a)
		a.status = 0
	}
	return a
}

// persist repeats a call until it has a definite answer or ctx ends.
func (c *client) persist(ctx context.Context, r request, result any) answer {
	for {
		a := c.once(ctx, r, result)
		if !a.transient() || !wait.Sleep(ctx, a.pause()) {
			return a
		}
	}
}

// pause is the wait before another try. A 503 speaks for one coordinator, and the next may do better.
func (a answer) pause() time.Duration {
	if a.status == 429 {
		return a.retryAfter
	}
	return retryPause
}

func (c *client) count(kind string, a answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls[kind] == nil {
		c.calls[kind] = new(record.Calls)
	}
	if a.transient() {
		c.calls[kind].Failed++
	} else {
		c.calls[kind].Latencies = append(c.calls[kind].Latencies, a.Received-a.Sent)
	}
}

func (c *client) surprise(r request, a answer) {
	c.complain("at %v, %s %s answered %d: %.300s", a.Received.Round(time.Millisecond), r.method, r.path, a.status, bytes.TrimSpace(a.body))
}

func (c *client) complain(format string, args ...any) {
	const most = 1000
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.surprises) < most {
		c.surprises = append(c.surprises, fmt.Sprintf(format, args...))
	}
}
