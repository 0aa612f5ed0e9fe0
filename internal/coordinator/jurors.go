package coordinator

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// jurorAsker returns the ledger's way to a juror. It asks by way of every coordinator, so that one which is cut off from the workers holds up no recovery.
func (c *Coordinator) jurorAsker(juror string) ledger.AskQuiet {
	return func(ctx context.Context, leases []string) []time.Duration {
		request, replies := &rpc.QuietRequest{Leases: leases, Juror: juror}, make(chan *rpc.QuietReply, len(c.addresses))
		for _, address := range c.addresses {
			go func() { replies <- c.askQuiet(ctx, address, request) }()
		}
		for range c.addresses {
			if reply := <-replies; reply != nil {
				return reply.Durations()
			}
		}
		return nil
	}
}

// askQuiet calls Quiet at a coordinator, which may be this one. It returns nil if that fails.
func (c *Coordinator) askQuiet(ctx context.Context, address string, request *rpc.QuietRequest) (reply *rpc.QuietReply) {
	if address == c.parts.Address {
		reply, _ = ledgerService{c}.Quiet(ctx, request)
	} else {
		reply, _ = rpc.NewLedgerClient(c.parts.Network.Conn(address)).Quiet(ctx, request)
	}
	return reply
}
