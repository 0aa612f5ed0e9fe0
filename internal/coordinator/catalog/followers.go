package catalog

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/archive"
	archiveindex "github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// Followers returns all crawls that may rely on records of one, also by way of others.
func (c Catalog) Followers(ctx context.Context, id string) (all []string, _ error) {
	seen := map[string]bool{id: true}
	for follower, err := range c.notedFollowers(ctx, id) {
		if err != nil {
			return nil, err
		}
		all, seen[follower] = append(all, follower), true
	}
	imports, err := c.importsBeside(ctx, id)
	return append(all, slices.DeleteFunc(imports, func(id string) bool { return seen[id] })...), err
}

// notedFollowers yields those that are known without the crawl's record, the nearest first.
func (c Catalog) notedFollowers(ctx context.Context, id string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for ids, seen := []string{id}, map[string]bool{id: true}; len(ids) > 0; ids = ids[1:] {
			next := append(ledger.Ask(c.Ledger, (*rules.Checks).Followers, ids[0]), ledger.Ask(c.Ledger, (*rules.Catalog).Retries, ids[0])...) // first, since crawls move from there
			next = slices.AppendSeq(next, maps.Keys(ledger.Ask(c.Ledger, (*rules.Collections).ReferencesTo, ids[0])))
			err := c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
				children, err := x.idsUnder(ctx, childrenPrefix(ids[0]))
				needers, unread := x.idsUnder(ctx, needersPrefix(ids[0]))
				next = slices.Concat(next, children, needers)
				return errors.Join(err, unread, ctx.Err())
			})
			if err != nil {
				yield("", err)
				return
			}
			for _, follower := range next {
				if seen[follower] {
					continue
				} else if !yield(follower, nil) {
					return
				}
				ids, seen[follower] = append(ids, follower), true
			}
		}
	}
}

// importsBeside returns those in the collection of a crawl, since their revisits may have their originals in it.
func (c Catalog) importsBeside(ctx context.Context, id string) (ids []string, _ error) {
	found, err := c.Crawl(ctx, id)
	if pack.IsDamage(err) {
		return nil, nil
	} else if err != nil {
		return nil, unlessGone(err)
	}
	peers, err := (&match{Catalog: c, crawl: found, left: []string{found.Record.Collection}}).peers(ctx)
	for _, peer := range peers {
		ids = append(ids, peer.ID)
	}
	return ids, err
}

// EachOriginal calls see with the place of each original that an import's revisits have in other crawls.
func (c Catalog) EachOriginal(ctx context.Context, imported ledger.Crawl, indexes *archive.Index, see func(archiveindex.Place)) (foundAll bool, _ error) {
	m := &match{Catalog: c, indexes: indexes}
	home := m.home(imported)
	if home == nil {
		return false, nil
	}
	foundAll = true
	originals := home.Originals(nil)
	for revisit, err := range m.revisits(ctx, imported.ID) {
		if err != nil {
			return false, err
		}
		original, found, err := originals.Of(ctx, revisit)
		if err != nil {
			return false, err
		} else if place := original.Payload(original.Crawl); found && place.Crawl != imported.ID {
			see(place)
		}
		foundAll = foundAll && found
	}
	return foundAll, nil
}
