package coordinator

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/rpc"
)

// ordersPatience is how long the answer to a change waits for the crawl's holder. With the two
// seconds that the contract gives after it, that outlasts a silent worker's lease and loans.
const ordersPatience = 2 * time.Second

// A steering is a change to a crawl.
type steering = func(ctx context.Context, id string) (ledger.Crawl, error)

// obeyed holds back the answer to a change until the crawl's requests follow it. The ledger's
// word is not enough for that: a holder that is overloaded or cut off may not hear it in time.
func (b backend) obeyed(change steering) steering {
	return func(ctx context.Context, id string) (ledger.Crawl, error) {
		address := b.ledger.HolderAddress(id)
		c, err := change(ctx, id)
		if err != nil || address == "" {
			return c, err
		}
		ctx, cancel := context.WithTimeout(ctx, ordersPatience)
		defer cancel()
		request := &rpc.AwaitOrdersRequest{Crawl: id, Version: c.Version}
		if _, err := rpc.NewLenderClient(b.parts.Network.Conn(address)).AwaitOrders(ctx, request); err != nil {
			<-ctx.Done() // even a dead holder may have borrowers
		}
		return c, nil
	}
}
