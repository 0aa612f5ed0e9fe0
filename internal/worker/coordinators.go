package worker

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/rpc"
)

// coordinators is the worker's way to the ledger. It stays with one coordinator
// until that fails to answer.
type coordinators struct {
	network   rpc.Network
	addresses []string

	mu      sync.Mutex
	current *choice
	lines   []line // by coordinator
}

// A choice is a period of using one coordinator.
type choice struct{ index int }

// A line carries the calls that are open at one coordinator.
type line struct {
	ctx    context.Context
	hangUp context.CancelFunc
}

func newLine() line {
	ctx, hangUp := context.WithCancel(context.Background())
	return line{ctx, hangUp}
}

func newCoordinators(network rpc.Network, apiAddresses []string) (*coordinators, error) {
	if len(apiAddresses) == 0 {
		return nil, errors.New("no coordinator to join")
	}
	c := &coordinators{network: network, current: &choice{rand.N(len(apiAddresses))}}
	for _, api := range apiAddresses {
		address, err := rpc.NodeAddress(api)
		if err != nil {
			return nil, err
		}
		c.addresses, c.lines = append(c.addresses, address), append(c.lines, newLine())
	}
	return c, nil
}

func (c *coordinators) choice() *choice {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current
}

func (c *coordinators) client(ch *choice) rpc.LedgerClient {
	return rpc.NewLedgerClient(c.network.Conn(c.addresses[ch.index]))
}

// moveOn turns to the next coordinator, unless somebody has done so since ch.
func (c *coordinators) moveOn(ch *choice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == ch {
		c.current = c.after(ch)
	}
}

func (c *coordinators) after(ch *choice) *choice { return &choice{(ch.index + 1) % len(c.addresses)} }

// confirm cuts short the calls that are open elsewhere, once ch has answered
// promptly. Moving on does not: if it is the ledger that is slow, all coordinators
// are, and no call would ever be left to finish.
func (c *coordinators) confirm(ch *choice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, l := range c.lines {
		if c.current == ch && i != ch.index {
			l.hangUp()
			c.lines[i] = newLine()
		}
	}
}

// call makes one attempt. It is cut short if the worker finds a better coordinator meanwhile.
func (c *coordinators) call(ctx context.Context, timeout time.Duration, attempt func(context.Context, rpc.LedgerClient) error) error {
	c.mu.Lock()
	ch, l := c.current, c.lines[c.current.index]
	c.mu.Unlock()
	bounded, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	err := attempt(bounded, c.client(ch))
	if err != nil && ctx.Err() == nil {
		c.moveOn(ch)
	}
	return err
}
