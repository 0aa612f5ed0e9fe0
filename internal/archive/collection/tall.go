package collection

import (
	"context"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// IsSuspect reports whether a table from before format 15 is tall, or may lack rows since one of its sources was misread (archive/tall.go).
// It calls Compute for each crawl that it looks at, and passes over those whose records cannot be read.
func (g Merger) IsSuspect(ctx context.Context, t *wire.CollectionTable, isGone func(error) bool) (bool, error) {
	part := tablePart{CollectionTable: t, reader: g.Index.Tables()}
	var crawls []*wire.Member
	for _, err := range part.members(ctx, func(_ int, m *wire.Member) (none index.Row) {
		crawls = append(crawls, m)
		return none
	}) {
		if err != nil {
			return false, err
		}
	}
	if part.reader.IsKnownAsTall(t.Root) {
		return true, nil
	}
	for _, m := range crawls {
		if m.Crawl == "" { // A misread table of the collection has left a row of an inner block in place of its members.
			return true, nil
		}
		g.Compute(func() {})
		manifest, err := g.Archives(m.Crawl)(ctx)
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
