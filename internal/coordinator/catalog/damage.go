package catalog

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// CrawlOf is Crawl for one tenant, or for all if that is empty. Another tenant's crawl is not found, even
// if it is damaged. One whose record is missing counts as damaged, if anything else shows that it exists.
func (c Catalog) CrawlOf(ctx context.Context, tenant, id string) (ledger.Crawl, error) {
	found, askedStore, err := c.find(ctx, id)
	damaged := errors.Is(err, pack.ErrDamaged)
	switch {
	case err == nil && tenant != "" && found.Record.Tenant != tenant:
		return ledger.Crawl{}, ledger.ErrNoCrawl
	case !askedStore, damaged && tenant == "", !damaged && !errors.Is(err, ledger.ErrNoCrawl):
		return found, err
	}
	var exists bool
	if tenant != "" {
		exists, err = c.isListed(ctx, tenant, id)
	} else if exists, err = c.isMarked(ctx, id); err == nil && !exists {
		var size int64
		size, err = c.sealedBytes(ctx, id)
		exists = size > 0
	}
	if err != nil || !exists {
		return ledger.Crawl{}, cmp.Or(err, ledger.ErrNoCrawl)
	}
	return ledger.Crawl{}, c.whyUnread(ctx, id)
}

// whyUnread is for a crawl that has left traces in the store, but no record that can be read. It may have been deleted meanwhile.
func (c Catalog) whyUnread(ctx context.Context, id string) error {
	if err := c.Ledger.Sync(ctx); err != nil {
		return err
	}
	if c.Ledger.IsDeleted(id) {
		return ledger.ErrNoCrawl
	}
	return errDamaged(id)
}

// isListed reports whether a retired crawl is in a tenant's list.
func (c Catalog) isListed(ctx context.Context, tenant, id string) (bool, error) {
	for _, state := range endedStates() {
		for _, name := range bothOf(listPrefix(tenant, state) + keyOf(id)) {
			if _, err := store.Read(ctx, c.Store, name); !errors.Is(err, store.ErrNotFound) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// sealedBytes adds up the WARC files in a crawl's folder.
func (c Catalog) sealedBytes(ctx context.Context, id string) (size int64, _ error) {
	for object, err := range c.Store.List(ctx, archive.Folder(id), "") {
		if err != nil {
			return 0, err
		}
		if strings.HasSuffix(object.Name, ".warc.gz") {
			size += object.Size
		}
	}
	return size, nil
}

// DeleteDamaged is Delete for a crawl of which CrawlOf says that it is damaged. Whichever of the
// tenants has it listed gets back the size of its files, which is about what it was charged.
func (c Catalog) DeleteDamaged(ctx context.Context, id string, tenants []string) error {
	doomed := ledger.Crawl{ID: id, Record: &wire.CrawlRecord{}}
	for _, tenant := range tenants {
		listed, err := c.isListed(ctx, tenant, id)
		if err != nil {
			return err
		}
		if listed {
			size, err := c.sealedBytes(ctx, id)
			if err != nil {
				return err
			}
			doomed.Record.Tenant, doomed.Head = tenant, &wire.Head{Position: &wire.Position{ArchiveBytes: size}}
			break
		}
	}
	return c.Delete(ctx, doomed)
}
