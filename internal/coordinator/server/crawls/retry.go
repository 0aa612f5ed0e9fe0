package crawls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

type retryInput struct {
	httpapi.CrawlPath
	Body *api.RetryRequest
}

func (s *Service) retryCrawl(ctx context.Context, caller httpapi.Caller, in *retryInput) (*httpapi.Created[api.Crawl], error) {
	request := *cmp.Or(in.Body, new(api.RetryRequest))
	if err := s.cfg.Limiters.RunCheck(ctx, caller, func() error { return checkPatch(request.CrawlPatch) }); err != nil {
		return nil, err
	}
	var c api.Crawl
	err := s.cfg.Limiters.RunCharged(ctx, caller, httpapi.UploadWork, func() (err error) {
		c, err = s.RetryCrawl(ctx, caller, in.ID, request, caller.Key)
		return err
	})
	return &httpapi.Created[api.Crawl]{Location: "/v1/crawls/" + c.ID, Body: c}, err
}

// RetryCrawl makes a crawl of the URLs that went wrong in one that has ended, or of those that the request names. It belongs to the same tenant.
func (s *Service) RetryCrawl(ctx context.Context, caller httpapi.Caller, id string, request api.RetryRequest, idempotencyKey string) (api.Crawl, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	if idempotencyKey != "" {
		idempotencyKey += "\x00" + id
	}
	old, err := s.cfg.Owned.WholeCrawl(ctx, caller, id)
	// The crawl may have been deleted since the first try.
	if made := s.cfg.Ledger.CrawlOfKey(caller.Call, cmp.Or(old.Record.GetTenant(), caller.Tenant), idempotencyKey); made != "" {
		return s.madeEarlier(ctx, caller, made)
	}
	if err != nil {
		return api.Crawl{}, err
	}
	if !crawl.State(old.Record.State).Ended() {
		return api.Crawl{}, fmt.Errorf("%w: the crawl is %s; wait until it has ended", ledger.ErrConflict, old.Record.State)
	}
	if old.Spec.IsImport() {
		return api.Crawl{}, rules.ErrImport
	}
	choice, err := parseChoice(request.URLs)
	if err != nil {
		return api.Crawl{}, err
	}
	spec, plan, err := s.planRetry(ctx, caller.Consistency, old, choice)
	if err != nil {
		return api.Crawl{}, err
	}
	tenant, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (ledger.Tenant, error) { return state.Accounts.Tenant(old.Record.Tenant) })
	if err != nil && !errors.Is(err, ledger.ErrNotFound) { // The operator is no tenant, and has no bounds.
		return api.Crawl{}, err
	}
	spec = tenant.Bound(spec) // They may be tighter than when the old crawl ended.
	if request.ApplyTo(&spec); spec.Collection != old.Spec.Collection {
		return api.Crawl{}, errRetryMoved(old.ID)
	}
	if err := s.cfg.Catalog.At(caller.Consistency).CheckBase(ctx, old.Record.Tenant, spec.Base()); errors.As(err, new(*ledger.BoundError)) {
		spec.DedupAgainst = "" // It has been deleted.
	}
	if spec.Seeds == nil {
		seeds, w := io.Pipe()
		defer seeds.Close()
		reading, fail := context.WithCancelCause(ctx)
		defer fail(nil)
		contain.Go(func() {
			err := contain.Do(func() error { return plan.writeSeeds(ctx, w) })
			if err == nil && plan.short != nil {
				err = contain.Do(func() error { return plan.writeScope(ctx, w) })
			}
			if err != nil {
				fail(err) // or it would pass for a fault of the list's text
			}
			w.CloseWithError(err)
		})
		list, err := s.storeSeeds(reading, caller.Call, old.Record.Tenant, seedlist.Archived{Reader: seeds}, uploadTimeout)
		if err != nil {
			return api.Crawl{}, cmp.Or(context.Cause(reading), err)
		}
		defer s.closeSeedList(ctx, list.ID)
		spec.SeedList, spec.Retry.Listed = list.ID, max(0, list.Seeds-spec.Retry.Scoped)
	}
	submitting, cancel := context.WithTimeout(ctx, httpapi.CallTimeout)
	defer cancel()
	return s.createRetry(submitting, caller.ActingFor(old.Record.Tenant), id, spec, idempotencyKey)
}
