package session

// The calls in this file are repeated until they are answered, and fail only when their context ends.

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// An Update is a change to the crawls that the ledger has assigned to a lease.
type Update struct {
	Removed      []string
	New          []*wire.Assignment // under a token that the session has not seen
	Changed      []*wire.Assignment // later versions under the same token
	Bootstrapped []*wire.Assignment // likewise, but the first of a new epoch of the ledger
	Total        int                // crawls that are assigned after this update
}

// Watch yields the changes to the lease's assignments, in order, until the session ends.
// If there are none, it yields an empty update about once a second.
func (s *Session) Watch() iter.Seq[Update] {
	return func(yield func(Update) bool) {
		request := &wire.WatchRequest{Lease: s.lease, Known: map[string]*wire.AssignmentVersion{}}
		for s.ctx.Err() == nil {
			reply, err := callUntilAnswered(s.ctx, s.client, timing.RenewTimeout, rpc.LedgerClient.Watch, request)
			if err == nil && reply.Revision >= request.Revision && !yield(advance(request, reply)) {
				return
			}
		}
	}
}

// advance makes request the one that follows reply, and returns what has changed.
func advance(request *wire.WatchRequest, reply *wire.WatchReply) Update {
	request.Revision = reply.Revision
	update := Update{Removed: reply.Removed}
	for _, crawl := range reply.Removed {
		failpoint.Sleep("no-fence", 1500*time.Millisecond)
		delete(request.Known, crawl)
	}
	for _, a := range reply.Changed {
		switch known := request.Known[a.Crawl]; {
		case known.GetToken() != a.Head.Token:
			update.New = append(update.New, a)
		case known.GetEpoch() != a.Epoch:
			update.Bootstrapped = append(update.Bootstrapped, a)
		default:
			update.Changed = append(update.Changed, a)
		}
		request.Known[a.Crawl] = &wire.AssignmentVersion{Token: a.Head.Token, Version: a.Version, Epoch: a.Epoch}
	}
	update.Total = len(request.Known)
	return update
}

// Commit returns one result for each commit. If it fails, the commits may still take effect.
func (s *Session) Commit(ctx context.Context, commits []*wire.Commit) (results []*wire.CommitResult, err error) {
	for _, c := range commits {
		if s.cfg.BeforeCommit != nil {
			if err := s.cfg.BeforeCommit(ctx, c.Epoch); err != nil {
				return nil, err
			}
		}
	}
	request := &wire.CommitRequest{Lease: s.lease, Commits: commits}
	err = wait.RetryEvery(ctx, retryEvery, nil, func() error {
		reply, err := call(ctx, s.client, callTimeout, rpc.LedgerClient.Commit, request)
		results = reply.GetResults()
		if err == nil && len(results) != len(commits) {
			return fmt.Errorf("%d results for %d commits", len(results), len(commits))
		}
		return err
	})
	return results, err
}

// Seal records a WARC file that has been stored.
func (s *Session) Seal(request *wire.SealRequest) (*wire.SealReply, error) {
	return callUntilAnswered(s.ctx, s.client, callTimeout, rpc.LedgerClient.Seal, request)
}

// Settle records the final log of a crawl whose archive is all sealed.
func (s *Session) Settle(request *wire.SettleRequest) error {
	_, err := callUntilAnswered(s.ctx, s.client, callTimeout, rpc.LedgerClient.Settle, request)
	return err
}

// ClusterID returns the identity of the coordinators' cluster. It is a worker's first
// call, so while there is no answer it logs what an operator should check.
func (c *Client) ClusterID(ctx context.Context) (id string, err error) {
	complaints := c.newComplaints()
	err = wait.RetryEvery(ctx, renewRetry, nil, func() error { // After a restart of all, new crawls wait for this.
		ch := c.chosen()
		reply, err := call(ctx, c, callTimeout, rpc.LedgerClient.Identify, &wire.IdentifyRequest{})
		if err != nil && ctx.Err() == nil {
			complaints.cannotJoin(ch, err)
		}
		id = reply.GetCluster()
		c.advertised.Store(new(reply.GetAddress()))
		return err
	})
	return id, err
}

// Advertised returns the address that a coordinator gave as its own. It must follow AwaitStore.
func (c *Client) Advertised() string { return *c.advertised.Load() }

// AwaitStore returns once the store is known to be the cluster's, and binds it. A worker with any other would
// commit packs that nobody else can read. A wrong store may be the right one in a moment, as when a volume is mounted late.
func (c *Client) AwaitStore(ctx context.Context, s store.Store) error {
	cluster, err := c.ClusterID(ctx)
	if err != nil {
		return err
	}
	store.Bind(s, cluster, c.log)
	var reminder wait.Reminder
	return wait.RetryEvery(ctx, retryEvery, nil, func() error {
		err := store.CheckClaim(ctx, s, cluster)
		if err != nil && ctx.Err() == nil && reminder.Due() {
			c.log.Warn("waiting for this cluster's store; check --store, and that folders are mounted", "error", err)
		}
		return err
	})
}

// Announce tells the leader of a renderer.
func (c *Client) Announce(ctx context.Context, report *wire.RendererReport) error {
	_, err := callUntilAnswered(ctx, c, timing.SilentAfter, rpc.LedgerClient.Announce, report)
	return err
}

// Holder says who holds a partition. It makes only one attempt, and the answer may be out of date.
func (c *Client) Holder(ctx context.Context, partition wire.PartitionID) (*wire.HolderReply, error) {
	return call(ctx, c, timing.RenewTimeout, rpc.LedgerClient.Holder, &wire.HolderRequest{Partition: string(partition)})
}

// Archive tells where a crawl's archive lies. Each call makes only one attempt, since the crawl may be gone.
func (c *Client) Archive(crawl string) archive.Source {
	return func(ctx context.Context) (archive.Manifest, error) {
		located, err := call(ctx, c, callTimeout, rpc.LedgerClient.Locate, &wire.ManifestRequest{Crawl: crawl})
		if err != nil {
			return archive.Manifest{}, err
		}
		m := archive.ManifestOf(located)
		m.Title = pagetext.TitleIn
		m.Damaged = func(ctx context.Context, place *wire.Ref) {
			// If this fails, the next reader tells of it.
			_, _ = call(ctx, c, callTimeout, rpc.LedgerClient.Locate, &wire.ManifestRequest{Crawl: crawl, Damaged: place})
		}
		return m, nil
	}
}

// Collection is a collection.Source. Each call makes only one attempt, and fails with codes.NotFound if the crawl is no longer in the collection.
func (c *Client) Collection(crawl, tenant, name string) func(ctx context.Context, damaged string) (*wire.CollectionManifest, error) {
	return func(ctx context.Context, damaged string) (*wire.CollectionManifest, error) {
		return call(ctx, c, callTimeout, rpc.LedgerClient.LocateCollection, &wire.CollectionRequest{Crawl: crawl, Tenant: tenant, Name: name, Damaged: damaged})
	}
}

// Backlog locates the backlog that a running crawl takes up.
func (c *Client) Backlog(ctx context.Context, crawl, tenant, collection string) (*wire.CollectionManifest, error) {
	return call(ctx, c, callTimeout, rpc.LedgerClient.LocateCollection, &wire.CollectionRequest{Crawl: crawl, Tenant: tenant, Name: collection, Backlog: true})
}

// Accuse reports the death of a process, and the crawls that its evidence points at.
func (c *Client) Accuse(ctx context.Context, request *wire.AccuseRequest) {
	if len(request.Crawls) > 0 {
		request.Death = rand.Text()
		_, _ = callUntilAnswered(ctx, c, callTimeout, rpc.LedgerClient.Accuse, request)
	}
}

// EndDeadLease ends the lease of a process that is certain to have died by some time. If the
// ledger says that the process was lending, its borrowers may still have requests open, so
// the lease is ended only once their loans must have run out. If it was starved too, the lease is left to expire.
func (c *Client) EndDeadLease(ctx context.Context, lease string, died time.Time) {
	loansOver := died.Add(timing.LoanOverAfter + timing.ClockMargin)
	for next := died.Add(timing.ClockMargin); wait.Sleep(ctx, time.Until(next)); next = loansOver {
		var reply *wire.LeaveReply
		err := wait.RetryEvery(ctx, retryEvery, nil, func() (err error) {
			request := &wire.LeaveRequest{Lease: lease, UnlessLending: time.Now().Before(loansOver) && !failpoint.On("forget-borrowers"), UnlessLendingStarved: true}
			reply, err = call(ctx, c, callTimeout, rpc.LedgerClient.Leave, request)
			return err
		})
		if err != nil || !reply.Refused || next.Equal(loansOver) {
			return
		}
	}
}
