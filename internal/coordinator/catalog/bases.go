package catalog

import (
	"cmp"
	"context"
	"errors"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// dependentsOf begins the names of empty objects: one for each retired crawl that is deduplicated against base.
func dependentsOf(base string) string { return "ended/dependents/" + base + "/" }

// CheckBase must come before a crawl with a base is submitted, since the ledger may not hold that.
func (c Catalog) CheckBase(ctx context.Context, tenant, base string) error {
	if base == "" {
		return nil
	}
	found, err := c.Crawl(ctx, base)
	if errors.Is(err, ledger.ErrNoCrawl) || err == nil && found.Record.Tenant != tenant {
		return rules.ErrNoBase()
	}
	return err
}

// Delete forgets a crawl that has ended, unless another is deduplicated against it.
func (c Catalog) Delete(ctx context.Context, doomed ledger.Crawl) error {
	return c.Ledger.Delete(ctx, doomed, func() error {
		prefix := dependentsOf(doomed.ID)
		for mark, err := range listBoth(ctx, c.Store, prefix, "") {
			if err != nil {
				return err
			}
			// A deleted crawl's mark stays until it is purged, or for good if its record was damaged.
			dependent := mark[len(prefix):]
			if _, err := c.CrawlOf(ctx, doomed.Record.Tenant, dependent); !errors.Is(err, ledger.ErrNoCrawl) {
				return cmp.Or(err, rules.ErrHasDependent(dependent))
			}
		}
		return nil
	})
}
