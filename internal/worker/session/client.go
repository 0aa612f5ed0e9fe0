package session

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/jury"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const callTimeout = 2 * time.Second

// retryEvery is the mean pause between the tries of a call while the ledger is away. Crawls stand still
// until such calls get through, so they notice its return about as soon as a renewal would.
const retryEvery = timing.RenewEvery

// A Client is a worker's way to the coordinators. It stays with one of them until that
// fails to answer. It is safe for concurrent use, and outlasts sessions.
type Client struct {
	network      rpc.Network
	log          *slog.Logger
	coordinators []coordinator
	retryAfters  retryAfters
	juror        juror
	strained     declaration
	starved      declaration
	renewals     pace
	advertised   atomic.Pointer[string]

	mu      sync.Mutex // also guards each coordinator's calls and hangUp
	current choice
}

type coordinator struct {
	apiAddress, nodeAddress string

	calls  context.Context // ends the calls that are open there
	hangUp context.CancelFunc
}

// A choice is one period of using a coordinator. Choices count up, going round the
// coordinators, so that several calls which fail together move on only once.
type choice int

// NewClient returns a client of the coordinators that have these API addresses.
func NewClient(network rpc.Network, apiAddresses []string, log *slog.Logger) (*Client, error) {
	if len(apiAddresses) == 0 {
		return nil, errors.New("no coordinator to join")
	}
	c := &Client{
		network: network, log: log, current: choice(rand.N(len(apiAddresses))),
		juror:       juror{vouched: jury.NewMemory(time.Now())},
		retryAfters: retryAfters{news: wait.NewSignal(), until: map[string]time.Time{}},
	}
	for _, api := range apiAddresses {
		address, err := rpc.NodeAddress(api)
		if err != nil {
			return nil, err
		}
		calls, hangUp := context.WithCancel(context.Background())
		c.coordinators = append(c.coordinators, coordinator{api, address, calls, hangUp})
	}
	return c, nil
}

func (c *Client) chosen() choice {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current
}

func (c *Client) coordinator(ch choice) *coordinator {
	return &c.coordinators[int(ch)%len(c.coordinators)]
}

func (c *Client) ledger(ch choice) rpc.LedgerClient {
	return rpc.NewLedgerClient(c.network.Conn(c.coordinator(ch).nodeAddress))
}

// moveOn turns to the next coordinator, unless another call has done so since ch.
func (c *Client) moveOn(ch choice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == ch {
		c.current++
	}
}

// besides returns a later choice of any other coordinator, if ch is the one at that address.
func (c *Client) besides(ch choice, nodeAddress string) (other choice, ok bool) {
	if len(c.coordinators) == 1 || c.coordinator(ch).nodeAddress != nodeAddress {
		return ch, false
	}
	return ch + 1 + choice(rand.N(len(c.coordinators)-1)), true
}

// skipTo turns to ch, unless that is in the past.
func (c *Client) skipTo(ch choice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.current = max(c.current, ch)
}

// confirm notes that ch has answered promptly, and cuts short the calls that are open
// elsewhere. Moving on does not cut them short: if it is the ledger that is slow, then all
// coordinators are, and no call would ever be left to finish.
func (c *Client) confirm(ch choice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.coordinators {
		if other := &c.coordinators[i]; c.current == ch && other != c.coordinator(ch) {
			other.hangUp()
			other.calls, other.hangUp = context.WithCancel(context.Background())
		}
	}
}

// complaints logs why a worker cannot join. Each reason has a reminder of its own, so that a
// coordinator which is merely down cannot hide that the others refuse this worker.
type complaints struct {
	*Client
	unanswered, refused, replaced wait.Reminder
}

func (c *Client) newComplaints() *complaints {
	first := wait.RemindAfter(timing.RenewTimeout)
	return &complaints{c, first, first, first}
}

func (c *complaints) cannotJoin(ch choice, err error) {
	reminder, because := &c.unanswered, "the coordinator does not answer: check --join, and that the coordinators are up"
	if rpc.KeyRefused(err) {
		reminder, because = &c.refused, "the coordinator has another key: check FAIRSHARE_TOKEN, and that `fairshare --version` shows the same format there"
	}
	if reminder.Due() {
		c.log.Warn("waiting to join the cluster", "because", because, "coordinator", c.coordinator(ch).apiAddress, "error", err)
	}
}

// A method is one of a gRPC client's, such as rpc.LedgerClient.Commit.
type method[Client, Request, Reply any] = func(Client, context.Context, Request, ...grpc.CallOption) (Reply, error)

// timeout is how long a call to the ledger waits, if that is usually so long.
func (c *Client) timeout(usual time.Duration) time.Duration {
	return c.renewals.patience(usual, max(usual, timing.StarvedTTL))
}

// call makes one attempt at the chosen coordinator, and moves on to the next if that fails.
func call[Request, Reply any](ctx context.Context, c *Client, timeout time.Duration, m method[rpc.LedgerClient, Request, Reply], request Request) (Reply, error) {
	c.mu.Lock()
	ch, calls := c.current, c.coordinator(c.current).calls
	c.mu.Unlock()
	attempt, cancel := context.WithTimeout(ctx, c.timeout(timeout))
	defer cancel()
	defer context.AfterFunc(calls, cancel)()
	reply, err := m(c.ledger(ch), attempt, request)
	if err != nil && ctx.Err() == nil {
		c.moveOn(ch)
	}
	return reply, err
}

// callUntilAnswered repeats a call, and fails only when ctx ends. An attempt that fails may
// have taken effect, so every call to the ledger is safe to repeat.
func callUntilAnswered[Request, Reply any](ctx context.Context, c *Client, timeout time.Duration, m method[rpc.LedgerClient, Request, Reply], request Request) (reply Reply, err error) {
	err = wait.RetryEvery(ctx, retryEvery, nil, func() (err error) {
		reply, err = call(ctx, c, timeout, m, request)
		return err
	})
	return reply, err
}
