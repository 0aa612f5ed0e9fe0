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
}

// A choice is a period of using one coordinator.
type choice struct {
	index int
	ctx   context.Context // ends when the worker has moved on
	end   context.CancelFunc
}

func newChoice(index int) *choice {
	ctx, end := context.WithCancel(context.Background())
	return &choice{index: index, ctx: ctx, end: end}
}

func newCoordinators(network rpc.Network, apiAddresses []string) (*coordinators, error) {
	if len(apiAddresses) == 0 {
		return nil, errors.New("no coordinator to join")
	}
	c := &coordinators{network: network, current: newChoice(rand.N(len(apiAddresses)))}
	for _, api := range apiAddresses {
		address, err := rpc.NodeAddress(api)
		if err != nil {
			return nil, err
		}
		c.addresses = append(c.addresses, address)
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
	if c.current == ch && len(c.addresses) > 1 {
		ch.end()
		c.current = newChoice((ch.index + 1) % len(c.addresses))
	}
}

// call makes one attempt. It is cut short if the worker moves on meanwhile.
func (c *coordinators) call(ctx context.Context, timeout time.Duration, attempt func(context.Context, rpc.LedgerClient) error) error {
	ch := c.choice()
	bounded, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(ch.ctx, cancel)()
	err := attempt(bounded, c.client(ch))
	if err != nil && ctx.Err() == nil {
		c.moveOn(ch)
	}
	return err
}
