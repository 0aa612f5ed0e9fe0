package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

func (s *Service) addClusterRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "health", Method: http.MethodGet, Path: httpapi.HealthPath, Access: httpapi.Anyone,
		Summary: "Answer 200 once this coordinator can serve"}, s.health)
	httpapi.Add(r, httpapi.Route{ID: "who-am-i", Method: http.MethodGet, Path: "/v1/me", Access: httpapi.Reader,
		InOutage: httpapi.GoesOn,
		Summary:  "Show whose token this is, its limits, and its use of them"}, s.whoAmI)
	httpapi.Add(r, httpapi.Route{ID: "get-cluster", Method: http.MethodGet, Path: "/v1/cluster", Access: httpapi.Operator,
		InOutage: httpapi.GoesOn,
		Summary:  "Show the cluster's capacity and its live workers and renderers"}, s.cluster)
}

func (s *Service) health(ctx context.Context, caller httpapi.Caller, _ *struct{}) (*httpapi.Reply[api.Health], error) {
	if s.cfg.Ledger.CheckHealth(ctx, caller.Consistency) != nil {
		// This is routine while starting, and anyone may ask, so it is neither logged nor explained.
		return nil, httpapi.ErrUnavailable
	}
	return httpapi.ReplyWith(api.Health{Status: "ok"}, nil)
}

func (s *Service) whoAmI(ctx context.Context, caller httpapi.Caller, _ *struct{}) (*httpapi.Reply[api.Identity], error) {
	me := api.Identity{Tenant: caller.Tenant, Operator: caller.Operator, Name: caller.Name, Role: caller.Role, Limits: unbounded(), ReplayURL: s.cfg.ReplayURL}
	me.SignedIn = rules.IsSignIn(caller.Token)
	if s.cfg.Public != (public.Origin{}) {
		me.PublicURL = s.cfg.Public.String()
	}
	if caller.Tenant == api.OperatorTenant {
		return httpapi.ReplyWith(me, nil)
	}
	tenant, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (ledger.Tenant, error) { return state.Accounts.Tenant(caller.Tenant) })
	me.Limits, me.Use = publicLimits(tenant.Record.GetLimits()), new(s.useOf(tenant))
	return httpapi.ReplyWith(me, err)
}

func (s *Service) cluster(ctx context.Context, caller httpapi.Caller, _ *struct{}) (*httpapi.Reply[api.Cluster], error) {
	cluster, err := s.Cluster(ctx, caller.Consistency)
	if why := ledger.Obstacle(s.cfg.Ledger); err != nil && why != nil {
		err = fmt.Errorf("%w: %v", httpapi.ErrUnavailable, why)
	}
	return httpapi.ReplyWith(cluster, err)
}

// Cluster describes the live workers.
func (s *Service) Cluster(ctx context.Context, consistency ledger.Consistency) (api.Cluster, error) {
	c, err := ledger.Read(ctx, s.cfg.Ledger, consistency, func(state *rules.State) (ledger.Cluster, error) { return state.Workers.Cluster(), nil })
	leader, _ := ledger.View2(s.cfg.Ledger, (*rules.Workers).Leader)
	cluster := api.Cluster{
		MaxRunning: c.MaxRunning, Running: c.Running, Queued: c.Queued, Leader: s.cfg.Names[leader],
		LeaseTTLMS: timing.LeaseTTL.Milliseconds(), Workers: make([]api.Worker, len(c.Workers)), Renderers: s.cfg.Observer.Renderers(),
	}
	for i, w := range c.Workers {
		cluster.Slots += int(w.Lease.Slots)
		cluster.Workers[i] = s.cfg.Observer.Worker(w)
	}
	return cluster, err
}
