// Package searching finds the pages of a caller's collections by their words, and lists how they have changed.
package searching

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/words"
	"github.com/harborlight/fairshare/internal/sys/fair"
	"github.com/harborlight/fairshare/internal/wire"
)

// mostCollections is as many as one tenant can have.
const mostCollections = 1000

// Config is all that a Service needs.
type Config struct {
	Ledger  *ledger.Ledger
	Catalog catalog.Catalog
	Links   public.ReplayLinks

	Owned    owned.Finder
	Limiters *httpapi.Limiters
	Archives interface {
		Captures(ledger.Collection) *collection.Reader
	}
}

// A Service searches collections for their owners. It finds just what a replay link shows a user who is signed in.
// It is safe for concurrent use.
type Service struct {
	cfg    Config
	engine search.Engine
	blocks public.Blocks
	// Comparing large pages can take 100 MB, so only a few calls do that at once. Counting for webhooks has places of its own, and so keeps no user waiting.
	comparing, counting *fair.Limit
}

// New returns a Service.
func New(cfg Config) *Service {
	return &Service{cfg, search.NewEngine(cfg.Catalog.Store), public.NewBlocks(cfg.Ledger), fair.NewLimit(2, 6), fair.NewLimit(1, 2)}
}

// AddRoutes has a router serve this package's part of the API.
func (s *Service) AddRoutes(r *httpapi.Router) {
	const details = "A hit is one version of a page's text. Blocked captures are left out. Withheld crawls are not."
	httpapi.Add(r, httpapi.Route{ID: "search-collection", Access: httpapi.Reader, Method: http.MethodGet, Path: "/v1/collections/{name}/search",
		Work: httpapi.Search, Details: details,
		Summary: "Find words in the pages and PDFs of a collection's ended crawls"}, s.searchCollection)
	httpapi.Add(r, httpapi.Route{ID: "search", Access: httpapi.Reader, Method: http.MethodGet, Path: "/v1/search",
		Work: httpapi.Search, Details: details + " A crawl that is in no collection is not searched, and counts in unindexed_crawls.",
		Summary: "Find words in all of a tenant's collections"}, s.searchAll)
	s.addChangeRoutes(r)
}

type collectionInput struct {
	httpapi.CollectionPath
	api.SearchQuery
}

func (s *Service) searchCollection(ctx context.Context, caller httpapi.Caller, in *collectionInput) (*httpapi.Reply[api.SearchResults], error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	return httpapi.ReplyWith(s.search(ctx, caller, []ledger.Collection{c}, in.SearchQuery))
}

type allInput struct {
	Tenant string `query:"tenant" doc:"For the operator: only this tenant's collections."`
	api.SearchQuery
}

func (s *Service) searchAll(ctx context.Context, caller httpapi.Caller, in *allInput) (*httpapi.Reply[api.SearchResults], error) {
	all, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]ledger.Collection, error) {
		return state.Collections.List(caller.ListsFor(in.Tenant), "", 2*mostCollections), nil
	})
	if err != nil {
		return nil, err
	} else if len(all) == 2*mostCollections {
		return nil, httpapi.Invalid("query.tenant", "the cluster has too many collections to search at once; name a tenant")
	}
	results, err := s.search(ctx, caller, all, in.SearchQuery)
	if err == nil {
		err = s.noteStrays(ctx, caller, caller.ListsFor(in.Tenant), &results)
	}
	return httpapi.ReplyWith(results, err)
}

func (s *Service) search(ctx context.Context, caller httpapi.Caller, among []ledger.Collection, query api.SearchQuery) (api.SearchResults, error) {
	request, err := search.Params(query).Request()
	if err != nil {
		return api.SearchResults{}, refusal(err)
	}
	unended := s.unended(among)
	var collections []search.Collection
	for _, c := range among {
		collections = append(collections, s.signedIn(ctx, c))
	}
	s.cfg.Limiters.Charge(caller.Tenant, httpapi.Searches, httpapi.CallsPerLookup*len(among))
	found, err := charged(s, caller.Tenant, httpapi.Searches, func(pay words.Payer) (search.Results, error) { return s.engine.Search(ctx, collections, request, pay) })
	if err != nil {
		return api.SearchResults{}, err
	}
	results := public.ResultsOf(found, func(h search.Hit) string { return s.homeOf(caller, h.In, &h.Capture) })
	for i, h := range found.Hits {
		results.Hits[i].Crawl = h.Crawl
	}
	results.UnindexedCrawls, results.UnreadPages, results.IndexingStopped = countUnindexed(unended, found.Unindexed), found.Unread, s.whyStopped(found.Unindexed)
	return results, nil
}

func (s *Service) signedIn(ctx context.Context, c ledger.Collection) search.Collection {
	return s.blocks.SignedIn(ctx, c.Record, s.cfg.Archives.Captures(c))
}

// charged runs some work of the engine, and then has a tenant pay for it.
func charged[T any](s *Service, tenant string, kind httpapi.CallKind, work func(words.Payer) (T, error)) (T, error) {
	var owed atomic.Int64
	result, err := work(func(ctx context.Context, cost time.Duration) error {
		owed.Add(int64(cost))
		return ctx.Err()
	})
	s.cfg.Limiters.ChargeTime(tenant, kind, time.Duration(owed.Load()))
	return result, refusal(err)
}

// refusal returns an error of package search as the API has it.
func refusal(err error) error {
	if wrong, ok := errors.AsType[*search.ParamError](err); ok {
		return httpapi.Invalid("query."+wrong.Name, "%s", wrong.Message)
	} else if _, isDamaged := errors.AsType[*segment.Damaged](err); isDamaged || errors.Is(err, search.ErrChanged) {
		return fmt.Errorf("%w: %v", httpapi.ErrUnavailable, err)
	}
	return err
}

// homeOf returns the collection's public address if anybody may see a capture there, and otherwise a replay link.
func (s *Service) homeOf(caller httpapi.Caller, in *wire.CollectionRecord, c *collection.Capture) string {
	isWithheld := (c.Secret || weburl.Userinfo(c.URL) != "") && !ledger.Ask(s.cfg.Ledger, (*rules.Accounts).IsReleased, c.Crawl)
	if in.Access != api.AccessPrivate && !isWithheld {
		return s.cfg.Links.Origin.URL(in.Tenant, in.Name)
	}
	link, _ := s.cfg.Links.Make(in, caller.Token, caller.LinkExpiry(httpapi.ReplayLife))
	return link
}

// whyStopped says why the first of some crawls that will stay unindexed does, if any will.
func (s *Service) whyStopped(unindexed []search.UnindexedCrawl) string {
	for _, c := range unindexed {
		switch {
		case c.In.Search == api.SearchOff:
			return fmt.Sprintf("search is off for the collection %s; set its search to auto", c.In.Name)
		case ledger.Ask(s.cfg.Ledger, (*rules.Segments).IsFull, c.In.Tenant):
			return "the tenant is near its max_bytes, and the search index gives way to its crawls; delete some crawls, or have max_bytes raised"
		case ledger.Ask(s.cfg.Ledger, (*rules.Segments).FillStore, s.cfg.Ledger.StoreCapacity()):
			return "the cluster's store is nearly full, and search indexes give way to crawls; ask the operator for more room"
		case c.Urls > segment.MostURLs && c.In.Search != api.SearchAlways:
			return fmt.Sprintf("crawl %s has over ten million URLs; to index it, set the search of the collection %s to always", c.Crawl, c.In.Name)
		case c.IsDamaged:
			return fmt.Sprintf("some pages of crawl %s are damaged; they are indexed within an hour of its repair", c.Crawl)
		}
	}
	return ""
}
