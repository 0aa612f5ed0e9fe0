package reading

// This file tells package export what a crawl's outputs are made from.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/leftout"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// exportable returns the own records of one of the caller's crawls.
func (s *Service) exportable(ctx context.Context, caller httpapi.Caller, id string) (export.Crawl, error) {
	return s.exportableWith(ctx, caller, id, false)
}

// exportableAs is for an output in some format. A WACZ is for replay, and a retry cannot be replayed by itself.
func (s *Service) exportableAs(ctx context.Context, caller httpapi.Caller, id string, format export.Format, originals httpapi.Choice) (export.Crawl, error) {
	switch {
	case format == export.FormatLog, format == export.FormatReport:
		originals.Value = false
	case format == export.FormatWACZ && !originals.Sent:
		c, err := s.cfg.Owned.Crawl(ctx, caller, id)
		if err != nil {
			return export.Crawl{}, err
		}
		originals.Value = c.Spec.IsRetry()
	}
	return s.exportableWith(ctx, caller, id, originals.Value)
}

// exportableWith can add what the crawl needs to stand alone: the originals of its revisits, the embeds that it has left to other crawls, and the crawls that it retries.
func (s *Service) exportableWith(ctx context.Context, caller httpapi.Caller, id string, originals bool) (export.Crawl, error) {
	c, err := s.cfg.Owned.WholeCrawl(ctx, caller, id)
	if err != nil {
		return export.Crawl{}, err
	}
	out := s.ExportableOf(c, s.Manifests(caller, id))
	if c.Spec.IsImport() {
		out.Collection = s.collectionOf(caller.Consistency, c)
	}
	if !originals {
		return out, nil
	}
	out.Earlier, err = s.retriedBy(ctx, c)
	if out.Borrows() || c.Spec.IsImport() || slices.ContainsFunc(out.Earlier, export.Crawl.Borrows) {
		out.Originals = s.originalsOf(out.Tenant)
	}
	return out, err
}

// collectionOf opens the collection of an import, if it has one.
func (s *Service) collectionOf(consistency ledger.Consistency, c ledger.Crawl) func(context.Context) (*collection.Reader, error) {
	return func(ctx context.Context) (*collection.Reader, error) {
		found, err := ledger.Read(ctx, s.cfg.Ledger, consistency, func(state *rules.State) (ledger.Collection, error) {
			return state.Collections.Get(c.Record.Tenant, c.Spec.Collection)
		})
		if errors.Is(err, ledger.ErrNoCollection) || err == nil && found.Record.Id != c.Record.Collection {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		return s.Captures(found), nil
	}
}

// originalsOf locates a tenant's crawls that are older than what has just been read from the ledger. There may be thousands of them.
func (s *Service) originalsOf(tenant string) func(id string) archive.Source {
	return func(id string) archive.Source {
		consistency := ledger.Latest.SyncedAtFirst()
		return func(ctx context.Context) (archive.Manifest, error) {
			return s.NeededManifests(httpapi.ReaderOf(tenant, consistency()), id)(ctx)
		}
	}
}

// ExportableOf describes a crawl's own records to package export. It calls latest if the crawl's manifest turns out to be out of date.
func (s *Service) ExportableOf(c ledger.Crawl, latest archive.Source) export.Crawl {
	manifest, position := s.readable(c), c.Head.GetPosition()
	// The first to ask gets the manifest that is at hand. Those that ask again have found it out of date.
	var asked atomic.Bool
	return export.Crawl{
		ID: c.ID, Tenant: c.Record.Tenant, Created: manifest.Created, Seeds: c.Spec.Seeds, Skips: catalog.Skips(c),
		LeftOut: leftout.Rows(position.GetLeftOut()), Ended: crawl.State(c.Record.State).Ended(),
		URLs: position.GetSaved() + position.GetFailed(), Version: manifest.Size(), Deduplicated: c.Spec.DedupAgainst != "",
		OnlyNew: c.Spec.OnlyNew != nil, Needs: position.GetNeeds(), Retry: c.Spec.Retry,
		Source: func(ctx context.Context) (archive.Manifest, error) {
			if !asked.Swap(true) {
				return manifest, nil
			}
			return latest(ctx)
		},
	}
}

// retriedBy returns the crawls that one retries, and those that they retry, oldest first.
func (s *Service) retriedBy(ctx context.Context, retry ledger.Crawl) ([]export.Crawl, error) {
	owner, found := httpapi.ReaderOf(retry.Record.Tenant, ledger.Latest), map[string]export.Crawl{}
	for ids := slices.Clone(retry.Spec.Retry.Of); len(ids) > 0; ids = ids[1:] {
		if _, seen := found[ids[0]]; seen {
			continue
		}
		c, err := s.cfg.Catalog.Needed(ctx, "", ids[0])
		if errors.Is(err, ledger.ErrNoCrawl) { // An older release has deleted it for good.
			continue
		} else if err != nil {
			return nil, err
		}
		found[c.ID] = s.ExportableOf(c, s.NeededManifests(owner, c.ID))
		ids = append(ids, c.Spec.Retry.Of...)
	}
	return slices.SortedFunc(maps.Values(found), func(a, b export.Crawl) int { return strings.Compare(a.ID, b.ID) }), nil
}

// NeededManifests is Manifests for a crawl that may have been deleted, and be kept for others.
func (s *Service) NeededManifests(caller httpapi.Caller, id string) archive.Source {
	return func(ctx context.Context) (archive.Manifest, error) {
		if !caller.Operator && caller.Tenant == "" {
			return archive.Manifest{}, ledger.ErrNoCrawl
		}
		c, err := s.cfg.Catalog.At(caller.Consistency).Needed(ctx, caller.ListsFor(""), id)
		return s.readable(c), err
	}
}

// ManifestForWorker locates any crawl that is kept. It refuses a cancelled import for as long as that seems to have fewer files than it has, since the next would add those again.
func (s *Service) ManifestForWorker(ctx context.Context, id string) (archive.Manifest, error) {
	c, err := s.cfg.Catalog.Needed(ctx, "", id)
	if err == nil && c.Growing && c.Spec.IsImport() {
		err = owned.ErrGrowing
	}
	m := s.readable(c)
	m.SignedIn = m.SignedIn || c.Kept.GetSecret() || ledger.Ask(s.cfg.Ledger, (*rules.Catalog).WasSignedIn, id)
	m.Reach = archive.ReachOf(&c.Spec)
	return m, err
}
