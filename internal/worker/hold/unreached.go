package hold

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// probeHolderFor bounds the calls to a holder that does not answer. It may be gone, and otherwise a new loan finds out again.
const probeHolderFor = 20 * time.Second

// unreached are the holders that this worker's calls do not get through to. The leader books no loan from those here.
type unreached struct {
	mu        sync.Mutex
	confirmed map[string]bool // by address, for each that is being probed
}

// doubt follows a call that has failed. It probes the holder until that answers, and gives each probe so much grace.
func (u *unreached) doubt(ctx context.Context, network rpc.Network, address string, grace time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, probing := u.confirmed[address]; probing {
		return
	}
	u.confirmed[address] = false
	go func() {
		ctx, cancel := context.WithTimeout(ctx, probeHolderFor)
		defer cancel()
		for due := time.Now(); wait.Sleep(ctx, time.Until(due)); {
			due = time.Now().Add(timing.ExchangeEvery + grace)
			probe, cancel := context.WithDeadline(ctx, due)
			_, err := rpc.NewLenderClient(network.Conn(address)).AwaitVisit(probe, &rpc.AwaitVisitRequest{}) // of no crawl, so it does not wait
			if cancel(); err == nil {
				break
			}
			u.mu.Lock()
			u.confirmed[address] = true
			u.mu.Unlock()
		}
		u.mu.Lock()
		defer u.mu.Unlock()
		delete(u.confirmed, address)
	}()
}

// Unreached returns the addresses of the holders that have answered neither a borrower here nor a probe.
func (c *Crawls) Unreached() (addresses []string) {
	u := c.cfg.unreached
	u.mu.Lock()
	defer u.mu.Unlock()
	for address, confirmed := range u.confirmed {
		if confirmed {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
