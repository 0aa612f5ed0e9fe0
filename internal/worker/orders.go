package worker

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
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
		h.expect(version)
		p := h.partition.Load()
		return p == nil || !p.Obeys(version)
	})
}

// followed returns the holdings that may make requests, and their assignments, by crawl.
func (t *tenure) followed() (map[string]*holding, map[string]*wire.AssignmentVersion) {
	t.mu.Lock()
	defer t.mu.Unlock()
	holdings := make(map[string]*holding, len(t.holdings))
	versions := make(map[string]*wire.AssignmentVersion, len(t.holdings))
	for crawl := range t.holdings {
		if h := t.latestHolding(crawl); h != nil {
			a, _ := h.orders()
			holdings[crawl], versions[crawl] = h, &wire.AssignmentVersion{Token: h.token, Version: a.Version}
		}
	}
	return holdings, versions
}

// stopOutdated stops the holdings that a renewal does not cover. So no order is disobeyed
// for longer than a lease lasts, even by a worker that can do nothing but renew.
func stopOutdated(holdings map[string]*holding, reply *wire.RenewReply) {
	for _, crawl := range reply.Removed {
		holdings[crawl].stop(errLetGo)
	}
	for crawl, version := range reply.Newer {
		holdings[crawl].expect(version)
	}
}
