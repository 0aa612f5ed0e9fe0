package upkeep

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// abandonedEvery is about how long users see an upload that broke beside its repeat.
const abandonedEvery = 15 * time.Second

// deleteAbandonedUploads removes what no tenant is charged for.
func (k *Keeper) deleteAbandonedUploads(ctx context.Context, crawls catalog.Catalog) error {
	for _, id := range ledger.Ask(k.cfg.Ledger, (*rules.Crawls).AbandonedUploads, time.Now()) {
		c, err := k.cfg.Ledger.Cancel(ctx, ledger.OwnWork, id)
		if err == nil && c.Head.Position.GetImport().GetFiles() == 0 {
			err = crawls.Delete(ctx, ledger.OwnWork, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
