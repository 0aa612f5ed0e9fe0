// Package server puts the public HTTP API together from the packages in its folder.
//
// Package httpapi has what all calls share, and package owned finds what belongs to a caller. Each other package
// serves one subject, and imports no other subject: it declares an interface for what it needs of one.
//
// To add a subject, give its package a Config, a Service and an AddRoutes like those of package admin.
// Then make the Service in New, and call its AddRoutes in Handler.
//
// The API keeps nothing that must last, and no call needs the leader.
package server

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/dashboard"
	"github.com/harborlight/fairshare/internal/coordinator/monitor"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/coordinator/server/accounting"
	"github.com/harborlight/fairshare/internal/coordinator/server/admin"
	"github.com/harborlight/fairshare/internal/coordinator/server/collections"
	"github.com/harborlight/fairshare/internal/coordinator/server/crawls"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/coordinator/server/reading"
	"github.com/harborlight/fairshare/internal/coordinator/server/searching"
	"github.com/harborlight/fairshare/internal/coordinator/server/signin"
	"github.com/harborlight/fairshare/internal/coordinator/server/sites"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/pdftext"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// Config is what a Server works with.
type Config struct {
	// CheckContact, unless it is nil, must pass for any call to be answered whose route does not go on in an outage. See ledger.Ledger.CheckContact.
	CheckContact func() error

	Ledger   *ledger.Ledger
	Catalog  catalog.Catalog
	Store    store.Store
	Network  rpc.Network   // to the workers
	Dialer   *fetch.Dialer // to webhooks, and to the providers at which people sign in
	Observer *monitor.Observer
	Exports  *export.Exporter
	PDFs     *pdftext.Reader // or nil
	Poller   *wait.Poller
	Names    map[string]string // of the coordinators, by their address for other nodes
	Secret   string            // the cluster's, which signs links
	Log      *slog.Logger

	Public        public.Origin
	OperatorToken string // empty: Secret
	ReplayURL     string // of ReplayWeb.page; empty if the operator wants none
}

// A Server is the whole API of one coordinator. Its subjects share one set of limiters, so a tenant
// has the same bounds whichever of them it calls. A Server is safe for concurrent use.
type Server struct {
	// Simulated clusters and the coordinator's other parts call these without HTTP.
	Crawls      *crawls.Service
	Reading     *reading.Service
	Collections *collections.Service
	Admin       *admin.Service
	Search      *searching.Service
	Sites       *sites.Service
	Accounting  *accounting.Service

	signIn *signin.Service
	router httpapi.Config
}

// New returns a Server. It is cheap until Handler is called.
func New(cfg Config) *Server {
	limiters := httpapi.NewLimiters()
	cfg.Catalog.Store = limiters.Pace(cfg.Catalog.Store)
	finder := owned.Finder{Ledger: cfg.Ledger, Catalog: cfg.Catalog}
	links := httpapi.Links{Ledger: cfg.Ledger, Secret: cfg.Secret}
	problems := httpapi.Problems{Log: cfg.Log, Owned: finder}
	adminRules := httpapi.AdminRules{Ledger: cfg.Ledger}

	s := new(Server)
	s.Admin = admin.New(admin.Config{
		Ledger: cfg.Ledger, Store: cfg.Store, Network: cfg.Network, Dialer: cfg.Dialer, Observer: cfg.Observer, Names: cfg.Names,
		Public: cfg.Public, ReplayURL: cfg.ReplayURL, Problems: problems,
		AwaitCrawls: func(ctx context.Context, tenant string) error { return s.Crawls.AwaitTenant(ctx, tenant) },
	})
	s.Reading = reading.New(reading.Config{
		Ledger: cfg.Ledger, Catalog: cfg.Catalog, Store: cfg.Store, Exports: cfg.Exports, PDFs: cfg.PDFs, Log: cfg.Log,
		Owned: finder, Links: links, Limiters: limiters, Problems: problems,
	})
	s.Crawls = crawls.New(crawls.Config{
		Ledger: cfg.Ledger, Catalog: cfg.Catalog, Store: cfg.Store, Network: cfg.Network,
		Observer: cfg.Observer, Exports: cfg.Exports, Poller: cfg.Poller, Log: cfg.Log,
		Owned: finder, AdminRules: adminRules, Limiters: limiters, Archives: s.Reading, Accounts: s.Admin,
	})
	s.Collections = collections.New(collections.Config{
		Ledger: cfg.Ledger, Catalog: cfg.Catalog, Store: cfg.Store,
		Public: cfg.Public, Secret: cfg.Secret, OperatorToken: cfg.OperatorToken,
		Owned: finder, AdminRules: adminRules, Limiters: limiters, Crawls: s.Crawls, Archives: s.Reading, Accounts: s.Admin,
	})
	s.Search = searching.New(searching.Config{
		Ledger: cfg.Ledger, Catalog: cfg.Catalog, Owned: finder, Limiters: limiters, Archives: s.Reading,
		Links: public.ReplayLinks{Origin: cfg.Public, Secret: cfg.Secret, OperatorToken: cfg.OperatorToken},
	})
	s.signIn = signin.New(signin.Config{
		Ledger: cfg.Ledger, Dialer: cfg.Dialer, Secret: cfg.Secret, Limiters: limiters,
		Tokens: httpapi.Tokens{Ledger: cfg.Ledger, Links: links, OperatorToken: cmp.Or(cfg.OperatorToken, cfg.Secret)},
	})
	s.Sites = sites.New(sites.Config{Ledger: cfg.Ledger, Poller: cfg.Poller, Owned: finder, AdminRules: adminRules, Limiters: limiters, Crawls: s.Crawls})
	s.Accounting = accounting.New(accounting.Config{Ledger: cfg.Ledger, Store: cfg.Catalog.Store, Limiters: limiters})
	s.router = httpapi.Config{
		Ledger: cfg.Ledger, CheckContact: cfg.CheckContact, Limiters: limiters, Problems: problems, Crawls: s.Crawls, TenantOf: finder.TenantOf,
		Authenticator: s.signIn,
	}
	return s
}

// Handler returns everything that a coordinator serves at its API port. It may be called once.
// It adds figures of its own to metrics, and serves all of them at /metrics. Run it with httpapi.Serve.
func (s *Server) Handler(metrics *prometheus.Registry) http.Handler {
	mux := http.NewServeMux()
	r := httpapi.NewRouter(s.router, mux, metrics)
	s.Crawls.AddRoutes(r)
	s.Reading.AddRoutes(r)
	s.Collections.AddRoutes(r)
	s.Sites.AddRoutes(r)
	s.Search.AddRoutes(r)
	s.Admin.AddRoutes(r)
	s.signIn.AddRoutes(r)
	s.Accounting.AddRoutes(r)
	r.HandleForOperator("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
	r.HandleForOperator("GET /debug/pprof/", http.HandlerFunc(pprof.Index))
	r.HandleForOperator("GET /debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	r.HandleForOperator("GET /debug/pprof/trace", http.HandlerFunc(pprof.Trace))
	dashboard.Register(mux)
	return r
}

// Confirm must follow each change that is made without HTTP, before the change is relied on. It returns nil once the store has the change.
func (s *Server) Confirm(ctx context.Context) error {
	return s.router.Ledger.Confirm(ctx, ledger.OwnWork)
}
