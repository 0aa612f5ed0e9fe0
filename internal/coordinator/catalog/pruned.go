package catalog

// This file lists the pruned runs of a collection. See rules/pruned.go.

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// prunedAtOnce bounds a page, since each record may have a megabyte of seeds.
const prunedAtOnce = 100

// searchPruned looks in the ledger first, since marks retire from there.
func (s *search) searchPruned(ctx context.Context) (Page, error) {
	ids, err := ledger.Read(ctx, s.Ledger, s.consistency, func(state *rules.State) ([]string, error) {
		return state.Catalog.PrunedIn(s.Collection), nil
	})
	if err != nil {
		return Page{}, err
	}
	s.Limit = min(s.Limit, prunedAtOnce)
	err = s.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		hidden, err := x.hiddenMembers(ctx, s.Collection, s.Before, s.Limit+1)
		ids = append(ids, hidden...)
		return err
	})
	if err != nil {
		return Page{}, err
	}
	for _, id := range ids {
		if s.Before == "" || id < s.Before {
			s.add(id)
		}
	}
	ids, next := s.page()
	page := Page{Next: next, Searched: len(ids)}
	runs := make([]ledger.Crawl, len(ids))
	err = tree.Each(len(ids), func(i int) (err error) {
		if runs[i], err = s.At(s.consistency.Synced()).Needed(ctx, s.Tenant, ids[i]); IsRecordDamaged(err) {
			runs[i], err = ledger.Crawl{ID: ids[i]}, nil
		} else if err != nil {
			runs[i] = ledger.Crawl{}
		}
		return unlessGone(err)
	})
	page.Crawls = slices.DeleteFunc(runs, func(run ledger.Crawl) bool { return !s.wantsPruned(run) })
	return page, err
}

// wantsPruned takes a run whose record is damaged too, since that keeps its collection from being deleted like any other.
func (s *search) wantsPruned(run ledger.Crawl) bool {
	if run.Record == nil {
		return run.ID != "" && !ledger.Ask(s.Ledger, (*rules.Catalog).IsDiscarded, run.ID)
	}
	hasState := s.State == "" || string(s.State) == run.Record.State
	return hasState && s.wants(run) && ledger.Ask(s.Ledger, (*rules.Catalog).WasPrunedMember, run)
}

// hiddenMembers returns the newest crawls of a collection that are in no list, and are older than an id unless that is empty.
func (x index) hiddenMembers(ctx context.Context, collection, before string, most int) (ids []string, _ error) {
	r := tree.Prefixed(membersPrefix(collection))
	if before != "" {
		r.From += invert(before) + "\x00"
	}
	for row, err := range x.Scan(ctx, r, nil) {
		if err != nil || len(ids) == most {
			return ids, err
		} else if len(row.Tags) == 0 {
			ids = append(ids, invert(lastPart(row.Key)))
		}
	}
	return ids, nil
}
