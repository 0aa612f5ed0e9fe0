package ledger

// This file has the calls by which the leader keeps the indexes of collections.

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// ChangedIndexes is rules.State.ChangedIndexes.
func (l *Ledger) ChangedIndexes(after int64) (changed []*wire.CollectionRecord, upTo int64) {
	return view2(l, func(s *rules.State) ([]*wire.CollectionRecord, int64) { return s.Collections.ChangedIndexes(after) })
}

// Index returns that of the collection with an id.
func (l *Ledger) Index(collection string) (rules.Index, error) {
	return view2(l, func(s *rules.State) (rules.Index, error) { return s.Collections.Index(collection) })
}

// HasTable reports whether the collection with an id has a table.
func (l *Ledger) HasTable(collection, name string) bool {
	return view(l, func(s *rules.State) bool { return s.Collections.HasTable(collection, name) })
}

// EndedIn returns the ended crawls of a collection that are in the ledger, or have labels there.
func (l *Ledger) EndedIn(ctx context.Context, c *wire.CollectionRecord) ([]string, error) {
	return read(ctx, l, func(s *rules.State) ([]string, error) { return s.Collections.EndedIn(c), nil })
}

// Reindex has a collection's index made again, if a table that was found damaged is still in it.
func (l *Ledger) Reindex(ctx context.Context, c *wire.CollectionRecord, damaged string) error {
	if l.HasTable(c.Id, damaged) {
		l.log.Warn("a table of a collection's index is damaged, and the index is made again", "tenant", c.Tenant, "collection", c.Name, "table", damaged)
	}
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		s.Collections.Reindex(t, c, damaged)
		return nil
	})
}

// ChangeIndex is rules.Tx.ChangeIndex.
func (term *Term) ChangeIndex(ctx context.Context, c rules.IndexChange) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Collections.ChangeIndex(t, c) })
}

// Reenter is rules.Tx.Reenter.
func (term *Term) Reenter(ctx context.Context, c *wire.CollectionRecord, ended []Crawl, below string) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Collections.Reenter(t, c, ended, below) })
}

// DropIndexes forgets those of deleted collections, and returns their tables.
func (term *Term) DropIndexes(ctx context.Context) ([]*wire.CollectionTable, error) {
	keys, tables := view2(term.ledger, func(s *rules.State) ([]rules.Leftover, []*wire.CollectionTable) {
		return s.Collections.LeftoverIndexes()
	})
	return tables, updateEach(ctx, term, keys, rules.KeysPerTxn, func(s *rules.State, t *rules.Tx, l rules.Leftover) { t.Drop(l) })
}

// Reread is rules.Tx.Reread.
func (term *Term) Reread(ctx context.Context, c *wire.CollectionRecord, found Crawl) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Collections.Reread(t, c, found) })
}
