package crawls

// This file lists crawls.

import (
	"context"
	"errors"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
)

// crawlsPerCall makes looking at a crawl cost its tenant about as much as being sent it.
const crawlsPerCall = 4

func (s *Service) listCrawls(ctx context.Context, caller httpapi.Caller, query *api.CrawlQuery) (*httpapi.Reply[api.CrawlPage], error) {
	return httpapi.ReplyWith(s.ListCrawls(ctx, caller, *query))
}

// ListCrawls returns a page of the caller's crawls, newest first. The cursor is the last id that
// it has looked at, so crawls that come and go meanwhile move no other crawl to another page.
func (s *Service) ListCrawls(ctx context.Context, caller httpapi.Caller, query api.CrawlQuery) (api.CrawlPage, error) {
	return s.Search(ctx, caller, query, catalog.Filter{})
}

// Search returns a page of the caller's crawls that match both a user's query and a filter.
func (s *Service) Search(ctx context.Context, caller httpapi.Caller, query api.CrawlQuery, filter catalog.Filter) (api.CrawlPage, error) {
	if query.Cursor != "" && !catalog.IsID(query.Cursor) { // The store cannot be listed from it.
		return api.CrawlPage{}, httpapi.Invalid("query.cursor", "not the next of an earlier page")
	}
	if code := query.Warning; code != "" && code != catalog.AnyWarning && code.Advice() == "" {
		return api.CrawlPage{}, httpapi.Invalid("query.warning", "neither any nor the code of a warning, such as url_failed")
	}
	if query.Pruned && query.Collection == "" {
		return api.CrawlPage{}, httpapi.Invalid("query.pruned", "name the collection whose pruned runs you want")
	}
	filter.Name, filter.Schedule, filter.Warning, filter.Pruned = query.Name, query.Schedule, query.Warning, query.Pruned
	if query.Collection != "" {
		c, err := s.cfg.Owned.Collection(ctx, caller, httpapi.CollectionPath{Name: query.Collection, Tenant: query.Tenant})
		if errors.Is(err, ledger.ErrNoCollection) {
			return api.CrawlPage{Crawls: []api.Crawl{}}, nil
		} else if err != nil {
			return api.CrawlPage{}, err
		}
		filter.Collection, caller.Consistency = c.Record.Id, caller.Consistency.Synced()
	}
	found, err := s.cfg.Catalog.At(caller.Consistency).Search(ctx, ledger.Query{Tenant: caller.ListsFor(query.Tenant), State: query.State, Before: query.Cursor, Limit: query.Limit}, filter)
	if found.Searched > 0 {
		s.cfg.Limiters.Charge(caller.Tenant, httpapi.Reads, found.Searched/crawlsPerCall)
	}
	crawls, next := found.Crawls, found.Next
	crawls = s.cfg.Owned.ConfirmShown(ctx, crawls...)
	page, size := api.CrawlPage{Crawls: make([]api.Crawl, 0, len(crawls)), Next: httpapi.Optional(next)}, 0
	for i, c := range crawls {
		if size > httpapi.MaxPageBytes {
			page.Next = &crawls[i-1].ID
			break
		}
		if s.recordIsDamaged(c) {
			page.Damaged = append(page.Damaged, c.ID)
			continue
		}
		shown := s.describe(c)
		if query.Brief {
			shown.Seeds = shown.Seeds[:1]
			shown.OutsideHosts, shown.LeftOut, shown.Retry.Seeds, shown.Retry.Scope = nil, nil, nil, nil
		}
		page.Crawls = append(page.Crawls, shown)
		size += textBytes(shown.Seeds, shown.Retries, shown.Retry.Seeds, shown.Retry.Scope, shown.Scope.Include, shown.Scope.Exclude)
	}
	return page, err
}

func textBytes(lists ...[]string) (n int) {
	for _, list := range lists {
		for _, text := range list {
			n += len(text) + len(`"",`)
		}
	}
	return n
}
