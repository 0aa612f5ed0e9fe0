package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/monitor"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wire"
)

// inspector reaches the worker of this name, under its latest lease.
func (b backend) inspector(worker string) (rpc.InspectorClient, error) {
	var latest *wire.LeaseRecord
	leases, _ := b.ledger.Leases()
	for _, record := range leases {
		if record.Lease.Name == worker && record.Serial >= latest.GetSerial() {
			latest = record
		}
	}
	if latest == nil {
		return nil, fmt.Errorf("worker %w", api.ErrNotFound)
	}
	return rpc.NewInspectorClient(b.parts.Network.Conn(latest.Lease.Address)), nil
}

func (b backend) ProfileWorker(ctx context.Context, worker string, query api.ProfileQuery) ([]byte, error) {
	inspector, err := b.inspector(worker)
	if err != nil {
		return nil, err
	}
	reply, err := inspector.Profile(ctx, &wire.ProfileRequest{Name: query.Name, DurationNs: int64(query.Duration), Debug: int32(query.Debug)})
	switch s := status.Convert(err); s.Code() {
	case codes.OK:
		return reply.Data, nil
	case codes.NotFound:
		return nil, fmt.Errorf("%w: %s", api.ErrNotFound, s.Message())
	case codes.FailedPrecondition:
		return nil, fmt.Errorf("%w: %s", api.ErrConflict, s.Message())
	default:
		return nil, fmt.Errorf("%w: the worker did not answer: %s", api.ErrUnavailable, s.Message())
	}
}

// PreviewExclusion asks any worker, since the answer comes from the store: a
// suspended crawl has no holder, and a giant's has the least time to spare.
func (b backend) PreviewExclusion(ctx context.Context, caller api.Caller, id, pattern string) (api.ExclusionPreview, error) {
	c, err := b.owned(ctx, caller, id)
	if err != nil {
		return api.ExclusionPreview{}, public(err)
	}
	if crawl.State(c.Record.State).Ended() {
		return api.ExclusionPreview{}, fmt.Errorf("%w: the crawl is %s", api.ErrConflict, c.Record.State)
	}
	leases, _ := b.ledger.Leases()
	if leases = slices.DeleteFunc(leases, func(l *wire.LeaseRecord) bool { return l.Barred }); len(leases) == 0 {
		return api.ExclusionPreview{}, fmt.Errorf("%w: no worker is live", api.ErrUnavailable)
	}
	inspector := rpc.NewInspectorClient(b.parts.Network.Conn(leases[rand.IntN(len(leases))].Lease.Address))
	reply, err := inspector.Preview(ctx, &wire.PreviewRequest{Position: c.Head.Position, Pattern: pattern})
	if s := status.Convert(err); s.Code() == codes.InvalidArgument {
		return api.ExclusionPreview{}, api.Invalid("body.pattern", "%s", s.Message())
	}
	return api.ExclusionPreview{
		Pending: reply.GetPending(), Examined: reply.GetExamined(), Examples: reply.GetExamples(),
		Matching: reply.GetMatching(), AtLeast: reply.GetLeast(), AtMost: reply.GetMost(),
	}, err
}

func (b backend) History(ctx context.Context, caller api.Caller, id string) ([]monitor.Point, error) {
	if _, err := b.owned(ctx, caller, id); err != nil {
		return nil, public(err)
	}
	return b.observer.History(id), nil
}

func (b backend) Promises(ctx context.Context, query api.PromisesQuery) (api.Promises, error) {
	if err := b.ledger.Sync(ctx); err != nil {
		return api.Promises{}, public(err)
	}
	balances := b.observer.Balances()
	p := api.Promises{History: b.observer.ClusterHistory(), Short: countShort(balances), Shares: []api.CrawlShare{}}
	p.Starts, p.Recoveries = b.observer.Timings()
	p.Recovering, _ = b.recovering()
	if query.Order == "shortfall" {
		slices.SortStableFunc(balances, func(x, y monitor.Balance) int { return cmp.Compare(y.Share-y.InUse, x.Share-x.InUse) })
	}
	for _, balance := range balances[:min(len(balances), query.Limit)] {
		if c, ok := b.ledger.Glance(balance.Crawl); ok {
			p.Shares = append(p.Shares, api.CrawlShare{
				Balance: balance, Title: cmp.Or(c.Spec.Name, c.Spec.Seeds[0]), Tenant: c.Record.Tenant, Weight: c.Spec.Weight,
				Limit: b.describe(c).Standing.Limit, History: b.observer.History(c.ID),
			})
		}
	}
	return p, nil
}

func countShort(balances []monitor.Balance) (short int) {
	for _, balance := range balances {
		if balance.Short() {
			short++
		}
	}
	return short
}

// recovering counts the crawls that have saved nothing since they lost their holder.
func (c *Coordinator) recovering() (crawls int, longest time.Duration) {
	for _, running := range c.ledger.Running() {
		if !running.LostAt.IsZero() {
			crawls, longest = crawls+1, max(longest, time.Since(running.LostAt))
		}
	}
	return crawls, longest
}
