package server

// This file lists crawls. The catalog knows them by tenant and state, and the other filters are applied to what it gives.

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
)

const (
	// maxPageBytes ends a page early. A reply is encoded in memory, and 1,000 crawls may have a megabyte of seeds each.
	maxPageBytes = 2 << 20

	// A search looks at so many crawls in each step. Its page ends after so many steps or so long, whatever it has found.
	searchStep     = 500
	maxSearchSteps = 10
	maxSearchTime  = time.Second / 2

	// crawlsPerCall makes looking at a crawl cost its tenant about as much as being sent it.
	crawlsPerCall = 4

	anyWarning = "any"
)

func (s *Server) listCrawls(ctx context.Context, caller Caller, query *api.CrawlQuery) (*reply[api.CrawlPage], error) {
	return replyWith(s.ListCrawls(ctx, caller, *query))
}

// ListCrawls returns a page of the caller's crawls, newest first. The cursor is the last id that
// it has looked at, so crawls that come and go meanwhile move no other crawl to another page.
func (s *Server) ListCrawls(ctx context.Context, caller Caller, query api.CrawlQuery) (api.CrawlPage, error) {
	if query.Cursor != "" && !catalog.IsID(query.Cursor) { // The store cannot be listed from it.
		return api.CrawlPage{}, invalid("query.cursor", "not the next of an earlier page")
	}
	if code := query.Warning; code != "" && code != anyWarning && code.Advice() == "" {
		return api.CrawlPage{}, invalid("query.warning", "neither any nor the code of a warning, such as url_failed")
	}
	crawls, next, err := s.search(ctx, caller, query)
	s.confirmShown(ctx, crawls...)
	page, size := api.CrawlPage{Crawls: make([]api.Crawl, 0, len(crawls)), Next: optional(next)}, 0
	for i, c := range crawls {
		if i == query.Limit || size > maxPageBytes {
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
			shown.OutsideHosts, shown.Retry.Seeds = nil, nil
		}
		page.Crawls = append(page.Crawls, shown)
		size += textBytes(shown.Seeds, shown.Retries, shown.Retry.Seeds, shown.Scope.Include, shown.Scope.Exclude)
	}
	return page, err
}

// search may return more than the query's limit.
func (s *Server) search(ctx context.Context, caller Caller, query api.CrawlQuery) (found []ledger.Crawl, next string, _ error) {
	step := ledger.Query{Tenant: caller.listsFor(query.Tenant), State: query.State, Before: query.Cursor, Limit: query.Limit}
	if query.Name == "" && query.Schedule == "" && query.Warning == "" {
		return s.cfg.Catalog.Crawls(ctx, step)
	}
	step.Limit, query.Name = searchStep, strings.ToLower(query.Name)
	began := time.Now()
	for steps := 1; ; steps++ {
		crawls, next, err := s.cfg.Catalog.Crawls(ctx, step)
		if err != nil {
			return nil, "", err
		}
		s.limiters.of(caller.Tenant, reads).charge(len(crawls) / crawlsPerCall)
		found = append(found, slices.DeleteFunc(crawls, func(c ledger.Crawl) bool { return !matches(c, query) })...)
		spent := steps == maxSearchSteps || time.Since(began) > maxSearchTime
		if next == "" || len(found) >= query.Limit || spent {
			return found, next, nil
		}
		step.Before = next
	}
}

// matches takes a name in lower case. A crawl whose record is damaged may be the one that is sought.
func matches(c ledger.Crawl, query api.CrawlQuery) bool {
	switch {
	case c.Record == nil:
		return true
	case query.Schedule != "" && c.Record.Schedule != query.Schedule, !strings.Contains(strings.ToLower(c.Spec.Name), query.Name):
		return false
	}
	sought := func(w api.Warning) bool { return query.Warning == anyWarning || query.Warning == w.Code }
	return query.Warning == "" || slices.ContainsFunc(warningsOf(c), sought)
}

func textBytes(lists ...[]string) (n int) {
	for _, list := range lists {
		for _, text := range list {
			n += len(text) + len(`"",`)
		}
	}
	return n
}
