package coordinator

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wait"
)

const (
	// ordersPatience is how long the answer to a change waits for the crawl's holder. With the two
	// seconds that the contract gives after it, that outlasts a silent worker's lease and loans.
	ordersPatience = 2 * time.Second
	// recentCancel is far longer than a cancel takes to land and be obeyed, even by two clocks.
	recentCancel = time.Minute
)

// A steering is a change to a crawl.
type steering = func(ctx context.Context, id string) (ledger.Crawl, error)

// obeyed holds back the answer to a change until the crawl's requests follow it. The ledger's
// word is not enough for that: a holder that is overloaded or cut off may not hear it in time.
func (b backend) obeyed(change steering) steering {
	return func(ctx context.Context, id string) (ledger.Crawl, error) {
		address, token := b.ledger.Holder(id)
		c, err := change(ctx, id)
		if err != nil {
			return c, err
		}
		if crawl.State(c.Record.State) == crawl.Cancelled {
			token++ // it fences the holder
		}
		ctx, cancel := context.WithTimeout(ctx, ordersPatience)
		defer cancel()
		// Under another token, the holder that we know is not the one that matters.
		if c.Head.Token != token || address != "" && !b.confirms(ctx, address, c) {
			<-ctx.Done() // even a dead holder may have borrowers
		}
		return c, nil
	}
}

// confirms reports whether the worker at address says in time that it obeys c.
func (b backend) confirms(ctx context.Context, address string, c ledger.Crawl) bool {
	request := &rpc.AwaitOrdersRequest{Crawl: c.ID, Version: c.Version}
	_, err := rpc.NewLenderClient(b.parts.Network.Conn(address)).AwaitOrders(ctx, request)
	return err == nil
}

// awaitStop holds back the answer to a repeated cancel. It may be the first answer that
// the user gets, and the ledger no longer says whom to ask.
func awaitStop(ctx context.Context, c api.Crawl) {
	if c.State == crawl.Cancelled && c.StartedAt != nil && time.Since(*c.FinishedAt) < recentCancel {
		wait.Sleep(ctx, ordersPatience)
	}
}
