package collections

// This file lets a WASAPI list be imported again, without doubling what has arrived.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// maxEarlierImports bounds a new import's settings, and what its holder must read.
const maxEarlierImports = 4000

const replanPause = 50 * time.Millisecond

// submitList plans an import anew for as long as the ledger knows of another that the plan lacks.
func (s *Service) submitList(ctx context.Context, caller httpapi.Caller, asked crawl.Spec, key string) (api.Crawl, error) {
	for {
		spec := asked
		if made := s.cfg.Ledger.CrawlOfKey(caller.Call, caller.Tenant, key); made != "" {
			return s.importOfKey(ctx, caller, made)
		} else if same, err := s.followEarlier(ctx, caller, &spec); err != nil {
			return same, err
		} else if same.ID != "" {
			return same, s.cfg.Ledger.NoteKey(ctx, caller.Call, caller.Tenant, key, same.ID)
		}
		if c, err := s.cfg.Crawls.CreateCrawl(ctx, caller, spec, key); !errors.Is(err, rules.ErrListImported) || !wait.Sleep(ctx, replanPause) {
			return c, err
		}
	}
}

// followEarlier names in a spec the earlier imports of its list, whose files it is to pass over. If one is at work on the same files, it returns that instead.
func (s *Service) followEarlier(ctx context.Context, caller httpapi.Caller, spec *crawl.Spec) (same api.Crawl, _ error) {
	if err := s.cfg.AdminRules.CheckPublishing(ctx, caller, caller.Tenant, spec.Collection); err != nil {
		return same, err
	}
	earlier, err := s.listImportsIn(ctx, caller, spec.Collection)
	if err != nil {
		return same, err
	}
	for _, c := range earlier {
		switch {
		case !slices.Equal(c.Seeds, spec.Seeds): // Deleting the import of one list must not take files from that of another.
		case c.State.Ended():
			mayHaveFiles := c.Files.DoneBytes+c.Progress.Saved > 0 || c.State == crawl.Cancelled // whose counts can still grow
			if mayHaveFiles && !ledger.Ask(s.cfg.Ledger, (*rules.Checks).HasOwnDamage, c.ID) {
				spec.Import.After = append(spec.Import.After, c.ID)
			}
		case !c.Import.Overlaps(spec.Import):
		case mayLackPassword(c): // It must not be resumed after this one.
			cancel := func(state *rules.State, t *rules.Tx) error { return state.Crawls.CancelForRepeat(t, c.ID) }
			if err := s.cfg.Ledger.Update(ctx, ledger.Tidying(), cancel); errors.Is(err, ledger.ErrUnavailable) {
				return same, err
			} else if c.Files.Total > 0 && !ledger.Ask(s.cfg.Ledger, (*rules.Checks).HasOwnDamage, c.ID) {
				spec.Import.After = append(spec.Import.After, c.ID)
			}
		case max(c.Import.Parts, 1) == max(spec.Import.Parts, 1):
			return c, nil
		default:
			return same, fmt.Errorf("%w: the import %s has not ended, and divides the same list into other parts; let it end, or cancel it", ledger.ErrConflict, c.ID)
		}
	}
	if len(spec.Import.After) > maxEarlierImports {
		return same, fmt.Errorf("%w: the collection has more than %d imports of this list; use another", ledger.ErrRefused, maxEarlierImports)
	}
	return same, nil
}

// mayLackPassword reports whether an import is paused in a way that other headers may mend. Its own cannot be changed.
func mayLackPassword(c api.Crawl) bool {
	reason := *cmp.Or(c.Reason, new(""))
	return c.State == crawl.Paused && (c.Files.Total == 0 || reason == crawl.ReasonSource || reason == crawl.ReasonSecret)
}

// listImportsIn returns a collection's imports of lists.
func (s *Service) listImportsIn(ctx context.Context, caller httpapi.Caller, collection string) (found []api.Crawl, _ error) {
	for query := (api.CrawlQuery{Collection: collection, Tenant: caller.Tenant, Limit: 1000}); ; {
		page, err := s.cfg.Crawls.Search(ctx, caller, query, catalog.Filter{Imports: true})
		for _, c := range page.Crawls {
			if c.Import.After = nil; c.Import.From == crawl.FromWASAPI {
				found = append(found, c)
			}
		}
		if err != nil || page.Next == nil {
			return found, err
		}
		query.Cursor = *page.Next
	}
}
