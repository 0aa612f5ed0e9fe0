package catalog

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// IsRecordDamaged reports whether an error is that of one crawl's record.
func IsRecordDamaged(err error) bool { return errors.Is(err, errRecordDamaged) }

// Every returns up to n crawls from an id on, oldest first, with the deleted ones that others need. Next is the id from which to go on.
func (c Catalog) Every(ctx context.Context, from string, n int) (page Page, _ error) {
	if err := c.Ledger.Sync(ctx, c.consistency); err != nil {
		return page, err
	} else if ledger.View(c.Ledger, (*rules.Catalog).HasRetired) && ledger.View(c.Ledger, (*rules.Catalog).Root).GetOld() == wire.OldRecords_OLD_MOVING {
		return page, errors.New("the records of an earlier format have yet to be moved")
	}
	ids := ledger.View(c.Ledger, func(s *rules.State) []string { return s.Crawls.IDsFrom(from, n+1) }) // first, since a crawl is in the catalog before it leaves the ledger
	err := c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		found := 0
		for row, err := range x.Scan(ctx, tree.Range{From: entriesPrefix + from, Before: tree.Prefixed(entriesPrefix).Before}, nil) {
			if found++; err != nil || found > n+1 {
				return err
			}
			ids = append(ids, lastPart(row.Key))
		}
		return nil
	})
	if err != nil {
		return page, err
	}
	if ids = slices.Compact(slices.Sorted(slices.Values(ids))); len(ids) > n {
		ids, page.Next = ids[:n], ids[n]
	}
	page.Crawls, err = c.all(ctx, ids)
	return page, err
}

// all is Needed for many crawls, after a Sync. It keeps their order, and leaves out those that are gone. One whose record is damaged has only its ID.
func (c Catalog) all(ctx context.Context, ids []string) (crawls []ledger.Crawl, _ error) {
	held := map[string]ledger.Crawl{}
	var retired []string
	for _, id := range ids {
		if found, ok := c.Ledger.CachedCrawl(id); ok {
			held[id] = found
		} else if !ledger.Ask(c.Ledger, (*rules.Catalog).IsDeleted, id) {
			retired = append(retired, id)
		}
	}
	entries, records, err := c.stored(ctx, retired, nil)
	for _, id := range ids {
		if found, ok := held[id]; ok {
			crawls = append(crawls, found)
		} else if found, err := decode(id, records[id]); err == nil {
			crawls = append(crawls, found)
		} else if entries[id] != nil {
			crawls = append(crawls, ledger.Crawl{ID: id})
		}
	}
	return crawls, err
}
