package searching

// This file says what a search has not looked at, so that no answer passes for complete if it is not.

import (
	"context"
	"fmt"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search"
)

// Crawls in no collection are looked for among so many of a tenant's newest. A search without hits goes on until it meets one, for so many pages.
const crawlsPerPage, mostPages = 100, 20

// noteStrays counts the crawls that have pages, and are in no collection.
func (s *Service) noteStrays(ctx context.Context, caller httpapi.Caller, tenant string, results *api.SearchResults) error {
	query, strays, example := ledger.Query{Tenant: tenant, Limit: crawlsPerPage}, 0, ""
	for range mostPages {
		page, err := s.cfg.Catalog.At(caller.Consistency).Search(ctx, query, catalog.Filter{})
		if s.cfg.Limiters.Charge(caller.Tenant, httpapi.Searches, httpapi.CallsPerLookup); err != nil {
			return err
		}
		for _, c := range page.Crawls {
			if c.Record.GetCollection() == "" && c.Head.GetPosition().GetArchiveBytes() > 0 {
				strays, example = strays+1, c.ID
			}
		}
		if query.Before = page.Next; page.Next == "" || strays > 0 || results.Total > 0 {
			break
		}
	}
	if results.UnindexedCrawls += strays; strays > 0 && results.IndexingStopped == "" {
		results.IndexingStopped = fmt.Sprintf("crawl %s is in no collection; to search it, move it into one", example)
	}
	return nil
}

// unended returns the crawls of some collections that have pages, but have yet to end. It must be
// called before the search, or a crawl that ends meanwhile would be in neither list.
func (s *Service) unended(among []ledger.Collection) map[string]bool {
	ids := map[string]bool{}
	for _, c := range among {
		for _, id := range ledger.Ask(s.cfg.Ledger, (*rules.Collections).Growing, c.Record.Id) {
			ids[id] = true
		}
	}
	return ids
}

// countUnindexed counts a crawl once that has ended during the search.
func countUnindexed(unended map[string]bool, unindexed []search.UnindexedCrawl) int {
	for _, c := range unindexed {
		delete(unended, c.Crawl)
	}
	return len(unended) + len(unindexed)
}
