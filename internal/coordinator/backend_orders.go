package coordinator

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/rpc"
)

// stopPatience is how long the answer to a suspend or cancel waits for the crawl's holder. With
// the two seconds that the contract gives after it, that outlasts a silent worker's lease and loans.
const stopPatience = 2 * time.Second

// A steering is a change to a crawl's state.
type steering = func(ctx context.Context, id string) (ledger.Crawl, error)

// stopping holds back the answer to stop until the crawl's requests have stopped. The ledger's
// word is not enough for that: a holder that is overloaded or cut off may not hear it in time.
func (b backend) stopping(stop steering) steering {
	return func(ctx context.Context, id string) (ledger.Crawl, error) {
		address := b.ledger.HolderAddress(id)
		c, err := stop(ctx, id)
		if err != nil || address == "" {
			return c, err
		}
		ctx, cancel := context.WithTimeout(ctx, stopPatience)
		defer cancel()
		if _, err := rpc.NewLenderClient(b.parts.Network.Conn(address)).AwaitStop(ctx, &rpc.AwaitStopRequest{Crawl: id}); err != nil {
			<-ctx.Done() // even a dead holder may have borrowers
		}
		return c, nil
	}
}
