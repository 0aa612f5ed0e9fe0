// Package admin serves the calls that manage the cluster and its users: tenants, tokens, hosts, webhooks and health.
package admin

import (
	"context"
	"net/http"

	"github.com/harborlight/fairshare/internal/coordinator/monitor"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// Config is all that a Service needs.
type Config struct {
	Ledger   *ledger.Ledger
	Network  rpc.Network   // to the workers
	Dialer   *fetch.Dialer // to webhooks
	Store    store.Store
	Observer *monitor.Observer
	Names    map[string]string // of the coordinators, by their address for other nodes

	Public    public.Origin
	ReplayURL string // of ReplayWeb.page; empty if the operator wants none

	Problems httpapi.Problems

	// AwaitCrawls returns once the requests of a tenant's crawls follow its limits.
	AwaitCrawls func(ctx context.Context, tenant string) error
}

// A Service manages accounts and settings. A tenant is one institution's account, and the operator runs
// the cluster for all tenants. The secret of a token or a webhook is shown only to the call that makes it.
//
// A Service keeps no state, and is safe for concurrent use.
type Service struct{ cfg Config }

// New returns a Service.
func New(cfg Config) *Service { return &Service{cfg} }

// AddRoutes has a router serve this package's part of the API.
func (s *Service) AddRoutes(r *httpapi.Router) {
	s.addClusterRoutes(r)
	s.addHostRoutes(r)
	s.addReplicaRoutes(r)
	s.addTenantRoutes(r)
	s.addTokenRoutes(r)
	s.addWebhookRoutes(r)
	r.HandleForOperator("GET /debug/workers/{name}/pprof/{profile}", http.HandlerFunc(s.profileWorker))
}
