// Package owned finds the crawls and collections that belong to a caller, for every part of the API.
package owned

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// A Finder looks things up for a caller. A tenant owns what it has made, and the operator counts as the owner of everything.
// A Finder never tells a tenant that another tenant's crawl or collection exists: the error is the same as for a wrong name.
type Finder struct {
	Ledger  *ledger.Ledger
	Catalog catalog.Catalog
}

// Crawl returns a crawl if it is the caller's. Another tenant's is not found, exactly like one
// that does not exist. A crawl's tenant never changes, so the answer holds for a write that follows.
func (f Finder) Crawl(ctx context.Context, caller httpapi.Caller, id string) (ledger.Crawl, error) {
	if !caller.Operator && caller.Tenant == "" {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return f.Catalog.At(caller.Consistency).CrawlOf(ctx, caller.ListsFor(""), id)
}

// lookupPatience bounds a lookup that can only spare a wait.
const lookupPatience = time.Second

// TenantOf returns the tenant of one of the caller's crawls, or "" if it cannot tell at once.
func (f Finder) TenantOf(ctx context.Context, caller httpapi.Caller, id string) string {
	c, ok := f.Ledger.CachedCrawl(id)
	if !ok {
		ctx, cancel := context.WithTimeout(ctx, lookupPatience)
		defer cancel()
		caller.Consistency = caller.Consistency.Synced() // A crawl's tenant never changes.
		c, _ = f.Crawl(ctx, caller, id)
	}
	return c.Record.GetTenant()
}

// ConfirmShown has a read wait as the answer to a change does, if it shows one that the loss of disks could still undo.
// It returns the crawls with the counts that the cancelled ones then have, since users take those for final.
// It looks only at those again, so that further cancels can neither spoil a list nor keep it waiting.
func (f Finder) ConfirmShown(ctx context.Context, crawls ...ledger.Crawl) []ledger.Crawl {
	if slices.ContainsFunc(crawls, func(c ledger.Crawl) bool { return c.NotBackedUp }) {
		f.Ledger.AllowBackup(ctx)
	}
	if !slices.ContainsFunc(crawls, func(c ledger.Crawl) bool { return c.Growing }) || !httpapi.AwaitShown(ctx) {
		return crawls
	}
	for i, c := range crawls {
		if !c.Growing {
			continue
		} else if final, ok := f.Ledger.CachedCrawl(c.ID); ok { // Or else it has been deleted.
			crawls[i] = final
		}
	}
	return crawls
}

// ErrGrowing refuses to read an archive that may still grow, although its crawl has ended.
var ErrGrowing = fmt.Errorf("%w: the crawl is cancelled, but the store has yet to confirm its last pages", httpapi.ErrUnavailable)

// WholeCrawl is Crawl for a caller who would take the archive of a cancelled crawl for all that it has saved.
func (f Finder) WholeCrawl(ctx context.Context, caller httpapi.Caller, id string) (ledger.Crawl, error) {
	c, err := f.Crawl(ctx, caller, id)
	if err == nil && c.Growing {
		err = ErrGrowing
	}
	return c, err
}

var errNoImport = fmt.Errorf("import %w", ledger.ErrNotFound)

// Import is Crawl for an import. Any other crawl is not found.
func (f Finder) Import(ctx context.Context, caller httpapi.Caller, id string) (ledger.Crawl, error) {
	c, err := f.Crawl(ctx, caller, id)
	if errors.Is(err, ledger.ErrNoCrawl) || err == nil && !c.Spec.IsImport() {
		return c, errNoImport
	}
	return f.ConfirmShown(ctx, c)[0], err
}

// Collection returns one of the caller's collections.
func (f Finder) Collection(ctx context.Context, caller httpapi.Caller, path httpapi.CollectionPath) (ledger.Collection, error) {
	c, err := ledger.Read(ctx, f.Ledger, caller.Consistency, func(s *rules.State) (ledger.Collection, error) {
		return s.Collections.Get(path.Owner(caller), path.Name)
	})
	if err != nil {
		return c, err
	}
	return c, caller.CheckLinkOpens(c.Record)
}
