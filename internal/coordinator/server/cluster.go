package server

import (
	"context"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

func (s *Server) addClusterRoutes() {
	add(s, route{id: "health", method: http.MethodGet, path: healthPath, access: anyone,
		summary: "Answer 200 once this coordinator can serve"}, s.health)
	add(s, route{id: "who-am-i", method: http.MethodGet, path: "/v1/me", access: reader, vital: true,
		summary: "Show whose token this is, its limits, and its use of them"}, s.whoAmI)
	add(s, route{id: "get-cluster", method: http.MethodGet, path: "/v1/cluster", access: operator, vital: true,
		summary: "Show the cluster's capacity and its live workers and renderers"}, s.cluster)
}

func (s *Server) health(ctx context.Context, _ Caller, _ *struct{}) (*reply[api.Health], error) {
	if s.cfg.Ledger.CheckHealth(ctx) != nil {
		// This is routine while starting, and anyone may ask, so it is neither logged nor explained.
		return nil, errUnavailable
	}
	return replyWith(api.Health{Status: "ok"}, nil)
}

func (s *Server) whoAmI(ctx context.Context, caller Caller, _ *struct{}) (*reply[api.Identity], error) {
	me := api.Identity{Tenant: caller.Tenant, Operator: caller.Operator, Name: caller.Name, Role: caller.Role, Limits: unbounded(), ReplayURL: s.cfg.ReplayURL}
	if s.cfg.Public != (public.Origin{}) {
		me.PublicURL = s.cfg.Public.String()
	}
	if caller.Tenant == api.OperatorTenant {
		return replyWith(me, nil)
	}
	tenant, err := s.cfg.Ledger.Tenant(ctx, caller.Tenant)
	me.Limits, me.Use = publicLimits(tenant.Record.GetLimits()), new(s.useOf(tenant))
	return replyWith(me, err)
}

func (s *Server) cluster(ctx context.Context, _ Caller, _ *struct{}) (*reply[api.Cluster], error) {
	return replyWith(s.Cluster(ctx))
}

// Cluster describes the live workers.
func (s *Server) Cluster(ctx context.Context) (api.Cluster, error) {
	c, err := s.cfg.Ledger.Cluster(ctx)
	leader, _ := s.cfg.Ledger.Leader()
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
