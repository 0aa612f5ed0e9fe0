package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Members returns some of a collection's ended crawls, also its external sources and those that are only kept or have just left, with the highest ids below a text.
// It returns where to go on, or "" at the end. Of a crawl whose record is damaged it has only the ID.
func (c Catalog) Members(ctx context.Context, collection *wire.CollectionRecord, below string, limit int) (members []ledger.Crawl, next string, _ error) {
	ids, err := ledger.Read(ctx, c.Ledger, c.consistency, func(s *rules.State) ([]string, error) { return s.Collections.EndedIn(collection), nil }) // first, since crawls and labels move from there
	if err == nil {
		err = c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
			r, n := tree.Prefixed(membersPrefix(collection.Id)), 0
			if IsID(below) {
				r.From += invert(below) + "\x00"
			}
			for row, err := range x.Scan(ctx, r, nil) {
				if n++; err != nil || n > limit+1 {
					return err
				}
				ids = append(ids, invert(lastPart(row.Key)))
			}
			return nil
		})
	}
	if err != nil {
		return nil, "", err
	}
	slices.Sort(ids)
	ids = slices.DeleteFunc(slices.Compact(ids), func(id string) bool { return id >= below })
	if ids = ids[max(0, len(ids)-limit):]; len(ids) > 0 {
		next = ids[0] // also for the last of them, so that an index is declared whole only after they have been counted
	}
	members = make([]ledger.Crawl, len(ids))
	err = tree.Each(len(ids), func(i int) (err error) {
		if members[i], err = c.At(c.consistency.Synced()).Needed(ctx, "", ids[i]); errors.Is(err, ledger.ErrNoCrawl) {
			members[i], err = ledger.Crawl{}, nil
		} else if errors.Is(err, errRecordDamaged) {
			members[i], err = ledger.Crawl{ID: ids[i]}, nil
		}
		return err
	})
	return slices.DeleteFunc(members, func(m ledger.Crawl) bool {
		return m.ID == "" || m.Record != nil && !crawl.State(m.Record.State).Ended()
	}), next, err
}
