package worker

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wait"
)

// ordersPoll is how often AwaitOrders looks. It is seldom called, and seldom has to look twice.
const ordersPoll = 5 * time.Millisecond

// AwaitOrders brings no orders, which come from the ledger alone. But a holder that
// learns here that it has missed some stops until it has them.
func (l lender) AwaitOrders(ctx context.Context, request *rpc.AwaitOrdersRequest) (*rpc.AwaitOrdersReply, error) {
	for t := l.w.tenure.Load(); t != nil && t.mayDisobey(request.Crawl, request.Version); {
		if !wait.Sleep(ctx, ordersPoll) {
			return nil, ctx.Err()
		}
	}
	return &rpc.AwaitOrdersReply{}, nil
}

func (t *tenure) mayDisobey(crawl string, version int64) bool {
	t.mu.Lock()
	all := slices.Clone(t.holdings[crawl])
	t.mu.Unlock()
	return slices.ContainsFunc(all, func(h *holding) bool {
		p := h.partition.Load()
		if p == nil {
			return true
		}
		p.Expect(version)
		return !p.Obeys(version)
	})
}
