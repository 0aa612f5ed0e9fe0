package catalog

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Recount adds up each tenant's retired crawls, once after an upgrade. Those that retired under format 2 were never charged.
func (e *Editor) Recount(ctx context.Context) error {
	count, sums := ledger.View(e.Ledger, (*rules.Storage).BeginRecount), map[string]int64{}
	if count == nil {
		return nil
	}
	for row, err := range e.indexOf(count.Catalog).Scan(ctx, tree.Prefixed(entriesPrefix), nil) {
		var entry wire.CatalogEntry
		if err == nil {
			err = proto.Unmarshal(row.Value, &entry)
		}
		if err != nil {
			return err
		}
		if entry.Kept != nil {
			entry.Charged = entry.Kept.Bytes
		}
		if bytes, excepted := count.Except[lastPart(row.Key)]; excepted {
			entry.Charged = bytes
		}
		sums[entry.Tenant] += entry.Charged
	}
	return e.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Storage.EndRecount(t, count, sums) })
}
