package owned

// A run that keep_days has pruned is not found, except by the calls that check, move or erase it.

import (
	"context"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// CrawlOrPruned is Crawl for those calls.
func (f Finder) CrawlOrPruned(ctx context.Context, caller httpapi.Caller, id string) (ledger.Crawl, error) {
	if !caller.Operator && caller.Tenant == "" {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return f.Catalog.At(caller.Consistency).Remaining(ctx, caller.ListsFor(""), id)
}

// CrawlWithFiles is Crawl for WASAPI, in which the operator has every file that is still kept.
func (f Finder) CrawlWithFiles(ctx context.Context, caller httpapi.Caller, id string) (ledger.Crawl, error) {
	if !caller.Operator && caller.Tenant == "" {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return f.Catalog.At(caller.Consistency).Filed(ctx, caller.ListsFor(""), id)
}

// CrawlOrInCare also finds a pruned run that a list of damage, or the answer to a check, has sent a client to.
func (f Finder) CrawlOrInCare(ctx context.Context, caller httpapi.Caller, id string) (ledger.Crawl, error) {
	c, err := f.CrawlOrPruned(ctx, caller, id)
	if isPruned := c.Kept != nil || f.Ledger.IsGone(id); isPruned && !ledger.Ask(f.Ledger, (*rules.Catalog).IsInCare, ledger.Crawl{ID: id, Kept: c.Kept}) {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return c, err
}
