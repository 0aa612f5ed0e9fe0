package ledger

// This file has the calls by which the leader keeps the indexes of collections.

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Reindex has a collection's index made again, if a table that was found damaged is still in it.
func (l *Ledger) Reindex(ctx context.Context, c *wire.CollectionRecord, damaged string) error {
	if View(l, func(s *rules.State) bool { return s.Collections.HasTable(c.Id, damaged) }) {
		l.log.Warn("a table of a collection's index is damaged, and the index is made again", "tenant", c.Tenant, "collection", c.Name, "table", damaged)
	}
	return l.Update(ctx, OwnWork, func(s *rules.State, t *rules.Tx) error {
		s.Collections.Reindex(t, c, damaged)
		return nil
	})
}

// DropIndexes forgets those of deleted collections, and returns their tables.
func (term *Term) DropIndexes(ctx context.Context) ([]*wire.CollectionTable, error) {
	keys, tables := View2(term.Ledger, (*rules.Collections).LeftoverIndexes)
	return tables, updateEach(ctx, term, keys, rules.KeysPerTxn, func(s *rules.State, t *rules.Tx, l rules.Leftover) { t.Drop(l) })
}
