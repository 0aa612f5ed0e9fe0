package crawls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// PatchCrawl applies a patch that has been checked. One that has only labels applies after the crawl has ended too.
func (s *Service) PatchCrawl(ctx context.Context, caller httpapi.Caller, id string, patch api.CrawlPatch) (c api.Crawl, err error) {
	if patch.Collection.Sent {
		run, err := s.cfg.Owned.CrawlOrPruned(ctx, caller, id)
		if err == nil && ledger.Ask(s.cfg.Ledger, (*rules.Catalog).IsPrunedMember, run) {
			return s.movePruned(ctx, caller, run, patch)
		}
	}
	var from string
	if patch.Collection.Sent && !caller.Call.IsRepeat() {
		if from, err = s.checkMove(ctx, caller, id, patch); err != nil {
			return c, err
		}
	}
	if !patch.HasOnlyLabels() {
		if err := s.cfg.AdminRules.CheckFeeding(ctx, caller, id); err != nil {
			return c, err
		}
	}
	edit := func(spec *crawl.Spec) error {
		if err := httpapi.CheckMetadataWas(patch.MetadataWas, spec.Metadata); err != nil {
			return err
		}
		if was := patch.Scope.ExcludeWas; was != nil && !slices.Equal(was, spec.Scope.Exclude) {
			return fmt.Errorf("%w: scope.exclude is no longer what exclude_was says", ledger.ErrConflict)
		} else if patch.Collection.Sent && spec.Collection != from && !caller.Is(httpapi.Admin) { // It may have been published meanwhile.
			return ledger.ErrStale
		}
		patch.ApplyTo(spec)
		return nil
	}
	if patch.HasOnlyLabels() {
		return s.relabel(ctx, caller, id, edit)
	}
	return s.UpdateCrawl(ctx, caller, id, edit)
}

// createRetry makes a retry that has been planned, in the collection that its crawl is in at that moment.
// It reads the crawl again if that has moved meanwhile, or may have, as when it has just retired.
func (s *Service) createRetry(ctx context.Context, caller httpapi.Caller, id string, planned crawl.Spec, idempotencyKey string) (api.Crawl, error) {
	var read atomic.Pointer[ledger.Crawl] // The terms of earlier tries stay with the call.
	for {
		old, err := s.cfg.Catalog.At(caller.Consistency).Crawl(ctx, id)
		if err != nil {
			return api.Crawl{}, err
		}
		read.Store(&old)
		spec := planned
		if spec.Collection = old.Spec.Collection; spec.Collection == "" { // It may have had one.
			spec.OnlyNew, spec.DedupAgainst = nil, spec.Base()
		}
		var retry api.Crawl
		if err = s.cfg.Ledger.Require(ctx, caller.Consistency, caller.Call, func(s *rules.State, t *rules.Tx) error { return s.Collections.CheckUnmoved(t, *read.Load()) }); err == nil {
			retry, err = s.CreateCrawl(ctx, caller, spec, idempotencyKey)
		}
		if !errors.Is(err, ledger.ErrStale) {
			return retry, err
		}
	}
}

// lastRetried returns the latest of the crawls that one retries which users still have, or else the zero one.
func (s *Service) lastRetried(ctx context.Context, consistency ledger.Consistency, retry ledger.Crawl) (ledger.Crawl, error) {
	for _, id := range slices.Backward(retry.Spec.Retry.Of) {
		if c, err := s.cfg.Catalog.At(consistency).Crawl(ctx, id); !errors.Is(err, ledger.ErrNoCrawl) {
			return c, err
		}
	}
	return ledger.Crawl{}, nil
}

// relabel does not wait for the crawl's holder, since no request depends on labels.
func (s *Service) relabel(ctx context.Context, caller httpapi.Caller, id string, edit func(*crawl.Spec) error) (api.Crawl, error) {
	c, err := s.change(ctx, caller, id, func(ctx context.Context, call *ledger.Call, id, key string) (ledger.Crawl, error) {
		return s.cfg.Ledger.Edit(ctx, call, id, key, edit)
	})
	if !errors.Is(err, ledger.ErrConflict) {
		return c, err
	}
	ended, err := s.cfg.Owned.Crawl(ctx, caller, id)
	if err == nil {
		err = s.cfg.Catalog.At(caller.Consistency).Relabel(ctx, caller.Call, ended, caller.Key, edit)
	}
	if err != nil {
		return api.Crawl{}, err
	}
	return s.Crawl(ctx, caller, id)
}

// movePruned takes a pruned run to another collection, where it is a pruned run too.
func (s *Service) movePruned(ctx context.Context, caller httpapi.Caller, run ledger.Crawl, patch api.CrawlPatch) (api.Crawl, error) {
	if err := caller.MustBe(httpapi.Admin, "move a run that keep_days has pruned"); err != nil {
		return api.Crawl{}, err
	} else if !reflect.DeepEqual(patch, api.CrawlPatch{Collection: patch.Collection}) {
		return api.Crawl{}, httpapi.Invalid("body", "keep_days has pruned the run, so only its collection can be changed")
	}
	err := s.cfg.Catalog.At(caller.Consistency).Relabel(ctx, caller.Call, run, caller.Key, func(spec *crawl.Spec) error {
		patch.ApplyTo(spec)
		return nil
	})
	if err != nil {
		return api.Crawl{}, err
	}
	return s.Answer(s.cfg.Owned.CrawlOrPruned(ctx, caller, run.ID))
}

func errRetryMoved(of string) error {
	return httpapi.Invalid("body.collection", "a retry is in the collection of its crawl; move %s, and its retries follow", of)
}

// checkMove returns the collection that a crawl is in, if the caller may move it as a patch says.
func (s *Service) checkMove(ctx context.Context, caller httpapi.Caller, id string, patch api.CrawlPatch) (from string, _ error) {
	c, err := s.cfg.Owned.Crawl(ctx, caller, id)
	if err != nil {
		return "", err
	}
	from = c.Spec.Collection
	if patch.ApplyTo(&c.Spec); c.Spec.Collection == from {
		return from, nil
	}
	if parent, err := s.lastRetried(ctx, caller.Consistency, c); err != nil {
		return "", err
	} else if parent.ID != "" && parent.Spec.Collection != c.Spec.Collection {
		return "", errRetryMoved(parent.ID)
	}
	tenant := c.Record.Tenant
	return from, cmp.Or(s.cfg.AdminRules.CheckPublishing(ctx, caller, tenant, from), s.cfg.AdminRules.CheckPublishing(ctx, caller, tenant, c.Spec.Collection), s.cfg.AdminRules.CheckPruning(ctx, caller, c))
}
