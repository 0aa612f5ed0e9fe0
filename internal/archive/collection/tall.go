package collection

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// IsSuspect reports whether a table from before format 15 is tall, or may lack rows since one of its sources was misread (archive/tall.go).
func (g Merger) IsSuspect(ctx context.Context, t *wire.CollectionTable, isGone func(error) bool) (bool, error) {
	part := tablePart{CollectionTable: t, reader: g.Index.Tables()}
	var crawls []string
	for _, err := range part.members(ctx, func(_ int, m *wire.Member) (none index.Row) {
		crawls = append(crawls, m.Crawl)
		return none
	}) {
		if err != nil {
			return false, err
		}
	}
	// A misread table of the collection has left a row of an inner block in place of its members, and that names no crawl.
	if part.reader.IsKnownAsTall(t.Root) || slices.Contains(crawls, "") {
		return true, nil
	}
	return g.WereMisread(ctx, crawls, isGone)
}

// WereMisread reports whether any of some crawls has a table that those formats misread.
// It calls Compute for each, and passes over those whose records cannot be read.
func (g Merger) WereMisread(ctx context.Context, crawls []string, isGone func(error) bool) (bool, error) {
	for _, id := range crawls {
		g.Compute(func() {})
		manifest, err := g.Archives(id)(ctx)
		if isGone(err) || pack.IsDamage(err) || store.IsWithheld(err) {
			continue
		} else if err != nil {
			return false, err
		}
		if misread, err := g.Index.WereMisread(ctx, manifest.Files); misread || err != nil {
			return misread, err
		}
	}
	return false, nil
}
