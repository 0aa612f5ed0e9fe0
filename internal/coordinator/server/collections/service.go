// Package collections serves the calls that decide what a collection holds and shows: collections, imports and blocks.
package collections

import (
	"context"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
)

// Config is all that a Service needs.
type Config struct {
	Ledger  *ledger.Ledger
	Catalog catalog.Catalog
	Store   store.Store // for the files that users upload

	// These make the links that replay a collection.
	Public        public.Origin
	Secret        string
	OperatorToken string

	Owned      owned.Finder
	AdminRules httpapi.AdminRules
	Limiters   *httpapi.Limiters
	Crawls     Crawls
	Archives   Archives
	Accounts   Accounts
}

// Accounts looks up a tenant's limits.
type Accounts interface {
	Account(ctx context.Context, consistency ledger.Consistency, tenant string) (ledger.Tenant, error)
}

// Crawls is needed because an import is a crawl, and because a crawl can be withheld from its collection.
type Crawls interface {
	CreateCrawl(ctx context.Context, caller httpapi.Caller, spec crawl.Spec, idempotencyKey string) (api.Crawl, error)
	DeleteCrawl(ctx context.Context, caller httpapi.Caller, id string) error
	Crawl(ctx context.Context, caller httpapi.Caller, id string) (api.Crawl, error)
	Search(ctx context.Context, caller httpapi.Caller, query api.CrawlQuery, filter catalog.Filter) (api.CrawlPage, error)
	Answer(c ledger.Crawl, err error) (api.Crawl, error)
}

// Archives reads a collection's index, to count the captures that a block hides.
type Archives interface {
	Captures(c ledger.Collection) *collection.Reader
}

// A Service looks after collections. A collection is a named set of one tenant's crawls. An import is a crawl
// whose records come from files, and a block hides captures from the public. Only an admin can change what
// a published collection shows.
//
// A Service keeps no state, and is safe for concurrent use.
type Service struct{ cfg Config }

// New returns a Service.
func New(cfg Config) *Service { return &Service{cfg} }

// AddRoutes has a router serve this package's part of the API.
func (s *Service) AddRoutes(r *httpapi.Router) {
	s.addBlockRoutes(r)
	s.addCollectionLinkRoute(r)
	s.addCollectionRoutes(r)
	s.addImportRoutes(r)
}
