package coordinator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// withStatus tells a worker whether trying again can help.
func withStatus[T any](reply *T, err error) (*T, error) {
	switch {
	case err == nil:
		return reply, nil
	case errors.Is(err, ledger.ErrMalformed):
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return nil, status.Error(codes.Unavailable, err.Error())
}

// ledgerService answers the calls that workers may make to any coordinator. It is rpc.LedgerServer.
type ledgerService struct{ *Coordinator }

func (s ledgerService) Renew(ctx context.Context, request *wire.RenewRequest) (*wire.RenewReply, error) {
	reply, err := s.ledger.Renew(ctx, request)
	if err == nil {
		reply.GenerationMs, reply.Coordinators = s.parts.Upkeep.CollectEvery.Milliseconds(), s.addresses
	}
	return withStatus(reply, err)
}

func (s ledgerService) Beat(_ context.Context, request *wire.BeatRequest) (*wire.BeatReply, error) {
	return withStatus(&wire.BeatReply{}, s.ledger.Beat(request.Lease))
}

func (s ledgerService) Quiet(ctx context.Context, request *rpc.QuietRequest) (*rpc.QuietReply, error) {
	if request.Juror != "" {
		return rpc.NewJurorClient(s.parts.Network.Conn(request.Juror)).Unvouched(ctx, request)
	}
	return rpc.NewQuietReply(s.ledger.Quiet(request.Leases)), nil
}

// quietAskers returns the ledger's way to each coordinator's Quiet.
func (c *Coordinator) quietAskers() (askers []ledger.AskQuiet) {
	for _, address := range c.addresses {
		askers = append(askers, func(ctx context.Context, leases []string) []time.Duration {
			return c.askQuiet(ctx, address, &rpc.QuietRequest{Leases: leases}).Durations()
		})
	}
	return askers
}

// clockAskers returns the ledger's way to the other coordinators' clocks.
func (c *Coordinator) clockAskers() (askers []ledger.AskClock) {
	for _, address := range c.addresses {
		if address == c.parts.Address {
			continue
		}
		askers = append(askers, func(ctx context.Context) time.Time {
			reply, _ := rpc.NewLedgerClient(c.parts.Network.Conn(address)).Quiet(ctx, &rpc.QuietRequest{})
			if reply.GetNowNs() == 0 {
				return time.Time{}
			}
			return time.Unix(0, reply.NowNs)
		})
	}
	return askers
}

func (s ledgerService) Leave(ctx context.Context, request *wire.LeaveRequest) (*wire.LeaveReply, error) {
	return withStatus(s.ledger.Leave(ctx, request))
}

func (s ledgerService) Watch(ctx context.Context, request *wire.WatchRequest) (*wire.WatchReply, error) {
	return withStatus(s.ledger.Watch(ctx, request))
}

func (s ledgerService) Commit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	return withStatus(s.ledger.Commit(ctx, request))
}

func (s ledgerService) Holder(_ context.Context, request *wire.HolderRequest) (*wire.HolderReply, error) {
	return withStatus(s.ledger.Holder(request))
}

func (s ledgerService) Accuse(ctx context.Context, request *wire.AccuseRequest) (*wire.AccuseReply, error) {
	return withStatus(&wire.AccuseReply{}, s.ledger.Accuse(ctx, request))
}

func (s ledgerService) Seal(ctx context.Context, request *wire.SealRequest) (*wire.SealReply, error) {
	return withStatus(s.ledger.Seal(ctx, request))
}

func (s ledgerService) Settle(ctx context.Context, request *wire.SettleRequest) (*wire.SettleReply, error) {
	return withStatus(&wire.SettleReply{}, s.ledger.Update(ctx, ledger.OwnWork, func(state *rules.State, t *rules.Tx) error {
		state.Storage.Settle(t, request)
		return nil
	}))
}

func (s ledgerService) Identify(ctx context.Context, request *wire.IdentifyRequest) (*wire.IdentifyReply, error) {
	cluster, err := s.identity()
	reply := &wire.IdentifyReply{Cluster: cluster, Address: s.parts.Address}
	if err == nil && request.WantsMark {
		if reply.Mark, err = s.marks.Fresh(ctx); errors.Is(err, store.ErrFull) { // Workers must start, to help make room.
			err = nil
		} else if err == nil && !request.Compares {
			err = s.awaitShared(ctx)
		}
	}
	return withStatus(reply, err)
}

// Hold passes a Retry-After on to the leader, for a worker that may not be able to reach it.
func (s ledgerService) Hold(ctx context.Context, request *wire.HoldRequest) (*wire.HoldReply, error) {
	if address, _ := ledger.View2(s.ledger, (*rules.Workers).Leader); address != "" && address != s.parts.Address {
		return rpc.NewLeaderClient(s.parts.Network.Conn(address)).Hold(ctx, request)
	}
	return s.leader.Hold(ctx, request)
}

// Announce passes a renderer's report on to the leader.
func (s ledgerService) Announce(ctx context.Context, report *wire.RendererReport) (*wire.AnnounceReply, error) {
	if address, _ := ledger.View2(s.ledger, (*rules.Workers).Leader); address != "" && address != s.parts.Address {
		return rpc.NewLeaderClient(s.parts.Network.Conn(address)).Announce(ctx, report)
	}
	return s.leader.Announce(ctx, report)
}

func (s ledgerService) Locate(ctx context.Context, request *wire.ManifestRequest) (*wire.Manifest, error) {
	manifest, err := s.server.Reading.ManifestForWorker(ctx, request.Crawl)
	if errors.Is(err, ledger.ErrNotFound) {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	if errors.Is(err, pack.ErrDamaged) {
		return nil, status.Error(codes.DataLoss, err.Error())
	}
	if err == nil && request.Damaged != nil {
		manifest.Damaged(ctx, request.Damaged)
	}
	manifest.WarnsDamaged = len(ledger.Ask(s.ledger, (*rules.Checks).Damage, request.Crawl)) > 0
	return withStatus(manifest.Proto(), err)
}

func (s ledgerService) LocateCollection(ctx context.Context, request *wire.CollectionRequest) (manifest *wire.CollectionManifest, _ error) {
	c, err := ledger.Read(ctx, s.ledger, ledger.Latest, func(state *rules.State) (ledger.Collection, error) {
		return state.Collections.Get(cmp.Or(request.Tenant, api.OperatorTenant), request.Name)
	}) // To workers, its crawls have no tenant.
	if err == nil && request.Crawl != "" && !ledger.View(s.ledger, func(state *rules.State) bool { return state.Collections.IsIn(request.Crawl, c.Record.Id) }) { // Its own may have been deleted, and the name used again.
		err = ledger.ErrNotFound
	}
	if err == nil {
		err = s.ledger.AwaitErasureCheck(ctx, c.Record.Id)
	}
	if err == nil && request.Backlog {
		manifest, err = ledger.Ask2(s.ledger, (*rules.Collections).LocateBacklog, request.Crawl)
		if asker, gone := ledger.Ask2(s.ledger, (*rules.Crawls).Get, request.Crawl); err == nil && gone == nil {
			manifest.Secrets = s.ledger.Cipher().Fingerprint(asker.Spec)
		}
	} else if err == nil {
		manifest, err = s.ledger.LocateCollection(ctx, ledger.Latest.Synced(), c.Record, request.Damaged)
	}
	if errors.Is(err, ledger.ErrNotFound) {
		return nil, status.Error(codes.NotFound, err.Error())
	}
	return withStatus(manifest, err)
}

func (s ledgerService) Collect(ctx context.Context, _ *rpc.CollectRequest) (*rpc.CollectReply, error) {
	return withStatus(&rpc.CollectReply{}, s.leader.Collect(ctx))
}
