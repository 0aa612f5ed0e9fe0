package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

func (s *Server) addWatchRoutes() {
	add(s, route{id: "get-history", method: http.MethodGet, path: "/v1/crawls/{id}/history", access: reader,
		summary: "Show a running crawl's speed, and its share against what it got, over time"}, s.history)
	add(s, route{id: "preview-exclusion", method: http.MethodPost, path: "/v1/crawls/{id}/exclusion-preview", access: curator, harmless: true, costly: true,
		summary: "Show what a pattern would remove from the queue. It changes nothing"}, s.previewExclusion)
	add(s, route{id: "get-promises", method: http.MethodGet, path: "/v1/cluster/promises", access: operator, vital: true,
		summary: "Show shares against what crawls got, start times, and recoveries"}, s.promises)
}

func (s *Server) history(ctx context.Context, caller Caller, in *CrawlPath) (*reply[api.History], error) {
	if _, err := s.owned(ctx, caller, in.ID); err != nil {
		return nil, err
	}
	return replyWith(api.History{Points: s.cfg.Observer.History(in.ID)}, nil)
}

type previewInput struct {
	CrawlPath
	Body api.PreviewRequest
}

// previewExclusion asks any worker, since the answer comes from the store. A suspended
// crawl has no holder, and a giant's holder has the least time to spare.
func (s *Server) previewExclusion(ctx context.Context, caller Caller, in *previewInput) (*reply[api.ExclusionPreview], error) {
	if _, err := crawl.CheckPatterns([]string{in.Body.Pattern}); err != nil {
		return nil, invalid("body.pattern", "%v", err)
	}
	c, err := s.unended(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	leases, _ := s.cfg.Ledger.Leases()
	leases = slices.DeleteFunc(leases, func(l *wire.LeaseRecord) bool { return l.Barred || l.Lease.Cell != nil }) // A cell's death must be its own crawl's doing.
	if len(leases) == 0 {
		return nil, fmt.Errorf("%w: no worker is live", errUnavailable)
	}
	inspector := rpc.NewInspectorClient(s.cfg.Network.Conn(leases[rand.IntN(len(leases))].Lease.Address))
	preview, err := inspector.Preview(ctx, &wire.PreviewRequest{Position: c.Head.Position, Pattern: in.Body.Pattern})
	if status.Code(err) == codes.InvalidArgument {
		return nil, invalid("body.pattern", "%s", status.Convert(err).Message())
	}
	return replyWith(api.ExclusionPreview{
		Pending: preview.GetPending(), Examined: preview.GetExamined(), Examples: orEmpty(preview.GetExamples()),
		Matching: preview.GetMatching(), AtLeast: preview.GetLeast(), AtMost: preview.GetMost(),
	}, err)
}

func (s *Server) promises(ctx context.Context, _ Caller, query *api.PromisesQuery) (*reply[api.Promises], error) {
	if err := s.cfg.Ledger.Sync(ctx); err != nil {
		return nil, err
	}
	return replyWith(s.cfg.Observer.Promises(*query), nil)
}
