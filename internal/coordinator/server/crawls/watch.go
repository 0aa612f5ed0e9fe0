package crawls

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

func (s *Service) addWatchRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "get-history", Method: http.MethodGet, Path: "/v1/crawls/{id}/history", Access: httpapi.Reader,
		Summary: "Show a running crawl's speed, and its share against what it got, over time"}, s.history)
	httpapi.Add(r, httpapi.Route{ID: "preview-exclusion", Method: http.MethodPost, Path: "/v1/crawls/{id}/exclusion-preview", Access: httpapi.Curator,
		ChangesNothing: true, Work: httpapi.Preview,
		Summary: "Show what a pattern would remove from the queue. It changes nothing"}, s.previewExclusion)
	httpapi.Add(r, httpapi.Route{ID: "get-promises", Method: http.MethodGet, Path: "/v1/cluster/promises", Access: httpapi.Operator,
		InOutage: httpapi.GoesOn,
		Summary:  "Show shares against what crawls got, start times, and recoveries"}, s.promises)
}

func (s *Service) history(ctx context.Context, caller httpapi.Caller, in *httpapi.CrawlPath) (*httpapi.Reply[api.History], error) {
	if _, err := s.cfg.Owned.Crawl(ctx, caller, in.ID); err != nil {
		return nil, err
	}
	return httpapi.ReplyWith(api.History{Points: s.cfg.Observer.History(in.ID)}, nil)
}

type previewInput struct {
	httpapi.CrawlPath
	Body api.PreviewRequest
}

// previewExclusion asks any worker, since the answer comes from the store. A suspended
// crawl has no holder, and a giant's holder has the least time to spare.
func (s *Service) previewExclusion(ctx context.Context, caller httpapi.Caller, in *previewInput) (*httpapi.Reply[api.ExclusionPreview], error) {
	if _, err := crawl.CheckPatterns([]string{in.Body.Pattern}); err != nil {
		return nil, httpapi.Invalid("body.pattern", "%v", err)
	}
	c, err := s.unended(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	leases, _ := ledger.View2(s.cfg.Ledger, (*rules.Workers).Leases)
	leases = slices.DeleteFunc(leases, func(l *wire.LeaseRecord) bool { return l.Barred || l.Lease.Cell != nil }) // A cell's death must be its own crawl's doing.
	if len(leases) == 0 {
		return nil, fmt.Errorf("%w: no worker is live", httpapi.ErrUnavailable)
	}
	frontiers, first := ledger.Ask(s.cfg.Ledger, (*rules.Crawls).Frontiers, c), rand.IntN(len(leases))
	previews := make([]*wire.PreviewReply, len(frontiers))
	calls, ctx := contain.WithContext(ctx)
	for i, position := range frontiers {
		calls.Go(func() (err error) {
			inspector := rpc.NewInspectorClient(s.cfg.Network.Conn(leases[(first+i)%len(leases)].Lease.Address))
			previews[i], err = inspector.Preview(ctx, &wire.PreviewRequest{Position: position, Pattern: in.Body.Pattern})
			return err
		})
	}
	if err = calls.Wait(); status.Code(err) == codes.InvalidArgument {
		return nil, httpapi.Invalid("body.pattern", "%s", status.Convert(err).Message())
	}
	return httpapi.ReplyWith(sumOfPreviews(previews), err)
}

// sumOfPreviews has as many examples as the part that has most, from all parts in turn.
func sumOfPreviews(previews []*wire.PreviewReply) api.ExclusionPreview {
	sum, most := api.ExclusionPreview{Examples: []string{}}, 0
	for _, p := range previews {
		sum.Pending, sum.Examined, most = sum.Pending+p.GetPending(), sum.Examined+p.GetExamined(), max(most, len(p.GetExamples()))
		sum.Matching, sum.AtLeast, sum.AtMost = sum.Matching+p.GetMatching(), sum.AtLeast+p.GetLeast(), sum.AtMost+p.GetMost()
	}
	for i := range most {
		for _, p := range previews {
			if i < len(p.GetExamples()) && len(sum.Examples) < most {
				sum.Examples = append(sum.Examples, p.Examples[i])
			}
		}
	}
	return sum
}

func (s *Service) promises(ctx context.Context, caller httpapi.Caller, query *api.PromisesQuery) (*httpapi.Reply[api.Promises], error) {
	if err := s.cfg.Ledger.Sync(ctx, caller.Consistency); err != nil {
		return nil, err
	}
	return httpapi.ReplyWith(s.cfg.Observer.Promises(*query), nil)
}
