// Package crawls serves the calls that make, change, list and delete crawls, their seeds, their retries and their schedules.
package crawls

import (
	"context"
	"log/slog"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/monitor"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// Config is all that a Service needs.
type Config struct {
	Ledger   *ledger.Ledger
	Catalog  catalog.Catalog
	Store    store.Store // for lists of seeds, and the indexes that retries read
	Network  rpc.Network // to the workers
	Observer *monitor.Observer
	Exports  *export.Exporter
	Poller   *wait.Poller
	Log      *slog.Logger

	Owned      owned.Finder
	AdminRules httpapi.AdminRules
	Limiters   *httpapi.Limiters
	Archives   Archives
	Accounts   Accounts
}

// Accounts looks up a tenant's limits.
type Accounts interface {
	Account(ctx context.Context, consistency ledger.Consistency, tenant string) (ledger.Tenant, error)
}

// Archives opens what a crawl has saved. A retry reads that to learn what failed.
type Archives interface {
	NeededManifests(caller httpapi.Caller, id string) archive.Source
	ExportableOf(c ledger.Crawl, latest archive.Source) export.Crawl
}

// A Service carries out users' orders about crawls. A crawl's holder is the worker that runs the crawl.
// The answer to a change waits until the holder obeys the change, or can no longer fetch.
//
// A Service keeps no state, and is safe for concurrent use. Its exported methods work without HTTP,
// so that simulated clusters can call them.
type Service struct{ cfg Config }

// New returns a Service.
func New(cfg Config) *Service { return &Service{cfg} }

// AddRoutes has a router serve this package's part of the API.
func (s *Service) AddRoutes(r *httpapi.Router) {
	s.addCrawlRoutes(r)
	s.addScheduleRoutes(r)
	s.addSeedRoutes(r)
	s.addVerifyRoute(r)
	s.addWatchRoutes(r)
}
