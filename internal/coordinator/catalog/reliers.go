package catalog

import (
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Reliers returns the crawls that may have left embeds to one, whether or not they have retired.
func (c Catalog) Reliers(ctx context.Context, id string) ([]string, error) {
	ids := ledger.Ask(c.Ledger, (*rules.Checks).Followers, id) // first, since crawls move from there
	if ledger.Ask(c.Ledger, (*rules.Crawls).Has, id) {         // None retires before a crawl that it needs.
		return ids, nil
	}
	err := c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		retired, err := x.idsUnder(ctx, needersPrefix(id))
		ids = slices.Concat(ids, retired)
		return err
	})
	return ids, err
}
