package upkeep

// Formats before 15 misread tall tables (archive/tall.go). So what they have made of a crawl with such a table lacks captures.

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func isNoCrawl(err error) bool { return errors.Is(err, ledger.ErrNoCrawl) }

// checkEarlierTable looks once at each table of those formats. If that may lack captures, so may the search index, and both are made again.
func (x *indexer) checkEarlierTable(ctx context.Context, index rules.Index) (bool, error) {
	i := slices.IndexFunc(index.Tables, func(t *wire.CollectionTable) bool { return !t.ReadWhole })
	if i < 0 {
		return false, nil
	}
	checking, merger, stop := x.merger(ctx)
	defer stop()
	c, table := index.Collection, index.Tables[i]
	isSuspect, err := merger.IsSuspect(checking, table, isNoCrawl)
	if err != nil {
		return true, err
	} else if !isSuspect {
		checked := proto.CloneOf(table)
		checked.ReadWhole = true
		return true, x.change(ctx, rules.IndexChange{Collection: c, Before: index.Tables[i : i+1], After: []*wire.CollectionTable{checked}})
	} else if err := x.dropEarlierSegments(ctx, c); err != nil {
		return true, err
	}
	return true, x.cfg.Ledger.Reindex(ctx, c, table.Name)
}

// checkEarlierSegments does the same for the few crawls that are in no table, once in a term, while the search index has parts of those formats.
func (x *indexer) checkEarlierSegments(ctx context.Context, index rules.Index) (bool, error) {
	c := index.Collection
	if _, isChecked := x.segmentsChecked.Load(c.Id); isChecked || len(x.earlierSegments(c)) == 0 {
		return false, nil
	}
	var crawls []string
	for id, m := range index.Memberships {
		if m.Now != nil {
			crawls = append(crawls, id)
		}
	}
	checking, merger, stop := x.merger(ctx)
	defer stop()
	misread, err := merger.WereMisread(checking, crawls, isNoCrawl)
	if misread && err == nil {
		err = x.dropEarlierSegments(ctx, c)
	}
	if err == nil {
		x.segmentsChecked.Store(c.Id, true)
	}
	return true, err
}

func (x *indexer) earlierSegments(c *wire.CollectionRecord) []*wire.Segment {
	all := slices.Clone(ledger.Ask(x.cfg.Ledger, (*rules.Segments).Of, c.Id))
	return slices.DeleteFunc(all, (*wire.Segment).GetReadWhole)
}

// dropEarlierSegments looks again after each, since a merge may have taken one meanwhile.
func (x *indexer) dropEarlierSegments(ctx context.Context, c *wire.CollectionRecord) error {
	for left := x.earlierSegments(c); len(left) > 0; left = x.earlierSegments(c) {
		if err := ledger.DropSegment(ctx, x.cfg.Ledger, c.Id, left[0].Name); err != nil {
			return err
		}
	}
	return nil
}
