package worker

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wait"
)

// stopPoll is how often AwaitStop looks. It is seldom called, and seldom has to look twice.
const stopPoll = 5 * time.Millisecond

// AwaitStop only reports. Orders come from the ledger alone.
func (l lender) AwaitStop(ctx context.Context, request *rpc.AwaitStopRequest) (*rpc.AwaitStopReply, error) {
	for t := l.w.tenure.Load(); t != nil && t.mayRequest(request.Crawl); {
		if !wait.Sleep(ctx, stopPoll) {
			return nil, ctx.Err()
		}
	}
	return &rpc.AwaitStopReply{}, nil
}

func (t *tenure) mayRequest(crawl string) bool {
	t.mu.Lock()
	all := slices.Clone(t.holdings[crawl])
	t.mu.Unlock()
	return slices.ContainsFunc(all, func(h *holding) bool {
		p := h.partition.Load()
		return p == nil || !p.Stopped()
	})
}
