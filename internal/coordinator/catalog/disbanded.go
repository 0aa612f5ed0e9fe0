package catalog

// A deleted collection has no index, and may have had millions of crawls. So an import that leaves
// one looks for its originals in one crawl after another, and only for as long as it lacks any.

import (
	"context"
	"maps"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store/pack"
)

// searchDisbanded takes the offsets of the revisits that lack an original. It fails if one of those may lie in a damaged crawl.
func (m *match) searchDisbanded(ctx context.Context, collections []string, lacking map[int64]bool) error {
	var damage error
	unfound := maps.Clone(lacking)
	var lists []Filter
	for _, id := range collections {
		lists = append(lists, Filter{Collection: id}, Filter{Collection: id, Pruned: true})
	}
	for _, list := range lists {
		for query, more := (ledger.Query{Tenant: m.crawl.Record.Tenant, Limit: 256}), true; more && len(lacking) > 0; more = query.Before != "" {
			page, err := m.Search(ctx, query, list)
			if err != nil {
				return err
			}
			for _, c := range page.Crawls {
				if c.Record == nil {
					damage = errDamaged(c.ID)
				}
				if len(lacking) == 0 || c.Spec.IsImport() || c.Head.GetPosition().GetSaved() == 0 {
					continue
				}
				if err := unlessGone(m.searchSource(ctx, c, lacking, unfound)); pack.IsDamage(err) {
					damage = err
				} else if err != nil {
					return err
				}
			}
			query.Before = page.Next
		}
	}
	if len(unfound) == 0 {
		return nil
	}
	return damage
}

// searchSource takes out of both sets the revisits whose originals a crawl has. One that is withheld is only the last resort, so its revisit stays among the lacking.
func (m *match) searchSource(ctx context.Context, c ledger.Crawl, lacking, unfound map[int64]bool) error {
	source := *m
	source.crawl = c
	isWithheld := c.IsSignedIn() || c.Kept.GetSecret()
	own := m.capturesOf(c)
	originals := own.Originals(nil)
	for revisit, err := range m.revisitsWith(ctx, m.crawl.ID, source.ownClues(ctx)) {
		if err != nil {
			return err
		} else if !lacking[revisit.Offset] || isWithheld && !unfound[revisit.Offset] {
			continue
		}
		if _, found, err := originals.Of(ctx, revisit); err != nil {
			return err
		} else if found {
			m.references.Add(c.ID, m.crawl.ID, nil)
			if delete(unfound, revisit.Offset); !isWithheld {
				delete(lacking, revisit.Offset)
			}
		}
	}
	if own.HasPassedOver() {
		return collection.ErrPassedOver
	}
	return nil
}
