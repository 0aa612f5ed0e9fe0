package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/harborlight/fairshare/internal/weburl"
)

func (s *server) addClusterRoutes() {
	add(s, route{id: "health", method: http.MethodGet, path: "/healthz", access: anyone,
		summary: "Answer 200 once this coordinator can serve"}, s.health)
	add(s, route{id: "who-am-i", method: http.MethodGet, path: "/v1/me",
		summary: "Show whose token this is, and its limits"}, s.whoAmI)
	add(s, route{id: "get-cluster", method: http.MethodGet, path: "/v1/cluster", access: operator,
		summary: "Show the cluster's capacity and its live workers"}, s.cluster)
}

// Health is the answer of a coordinator that can serve.
type Health struct {
	Status string `json:"status" enum:"ok"`
}

func (s *server) health(ctx context.Context, _ Caller, _ *struct{}) (*reply[Health], error) {
	if s.backend.Ready(ctx) != nil {
		// Routine while starting, and asked by anyone: neither logged nor explained.
		return nil, ErrUnavailable
	}
	return replyWith(Health{"ok"}, nil)
}

func (s *server) whoAmI(ctx context.Context, caller Caller, _ *struct{}) (*reply[Identity], error) {
	if caller.Operator {
		return replyWith(Identity{caller, unbounded()}, nil)
	}
	tenant, err := s.backend.Tenant(ctx, caller.Tenant)
	return replyWith(Identity{caller, tenant.TenantLimits}, err)
}

func (s *server) cluster(ctx context.Context, _ Caller, _ *struct{}) (*reply[Cluster], error) {
	cluster, err := s.backend.Cluster(ctx)
	cluster.Workers = orEmpty(cluster.Workers)
	return replyWith(cluster, err)
}

func (s *server) addTenantRoutes() {
	add(s, route{id: "create-tenant", method: http.MethodPost, path: "/v1/tenants", access: operator, status: http.StatusCreated,
		summary: "Add a tenant. Its token is shown only now"}, s.createTenant)
	add(s, route{id: "list-tenants", method: http.MethodGet, path: "/v1/tenants", access: operator,
		summary: "List tenants"}, s.listTenants)
	add(s, route{id: "get-tenant", method: http.MethodGet, path: "/v1/tenants/{name}", access: operator,
		summary: "Get a tenant"}, s.getTenant)
	add(s, route{id: "update-tenant", method: http.MethodPatch, path: "/v1/tenants/{name}", access: operator,
		summary: "Change a tenant's limits"}, s.updateTenant)
	add(s, route{id: "rotate-token", method: http.MethodPost, path: "/v1/tenants/{name}/token", access: operator,
		summary: "Replace a tenant's token"}, s.rotateToken)
	add(s, route{id: "revoke-token", method: http.MethodDelete, path: "/v1/tenants/{name}/token", access: operator,
		summary: "Leave a tenant without a token. Its crawls carry on"}, s.revokeToken)
}

// TenantPath names a tenant.
type TenantPath struct {
	Name string `path:"name"`
}

func unbounded() TenantLimits { return TenantLimits{MayIgnoreRobots: true} }

type createTenantInput struct{ Body TenantRequest }

func (s *server) createTenant(ctx context.Context, _ Caller, in *createTenantInput) (*reply[Credentials], error) {
	if in.Body.Name == OperatorTenant {
		return nil, fmt.Errorf("%w: the name %q is reserved", ErrConflict, OperatorTenant)
	}
	limits := unbounded()
	in.Body.applyTo(&limits)
	token, err := s.backend.CreateTenant(ctx, in.Body.Name, limits)
	return replyWith(Credentials{Name: in.Body.Name, Token: token}, err)
}

func (s *server) listTenants(ctx context.Context, _ Caller, _ *struct{}) (*reply[TenantList], error) {
	list, err := s.backend.ListTenants(ctx)
	return replyWith(TenantList{orEmpty(list)}, err)
}

func (s *server) getTenant(ctx context.Context, _ Caller, in *TenantPath) (*reply[Tenant], error) {
	return replyWith(s.backend.Tenant(ctx, in.Name))
}

type updateTenantInput struct {
	TenantPath
	Body TenantPatch
}

func (s *server) updateTenant(ctx context.Context, _ Caller, in *updateTenantInput) (*reply[Tenant], error) {
	return replyWith(s.backend.UpdateTenant(ctx, in.Name, in.Body.applyTo))
}

func (s *server) rotateToken(ctx context.Context, _ Caller, in *TenantPath) (*reply[Credentials], error) {
	token, err := s.backend.RotateToken(ctx, in.Name)
	return replyWith(Credentials{Name: in.Name, Token: token}, err)
}

func (s *server) revokeToken(ctx context.Context, _ Caller, in *TenantPath) (*struct{}, error) {
	return nil, s.backend.RevokeToken(ctx, in.Name)
}

func (s *server) addHostRoutes() {
	add(s, route{id: "list-hosts", method: http.MethodGet, path: "/v1/hosts", access: operator,
		summary: "List the hosts that have a politeness of their own"}, s.listHosts)
	add(s, route{id: "set-host", method: http.MethodPut, path: "/v1/hosts/{host}", access: operator,
		summary: "Set the most that all crawls together may ask of a host"}, s.setHost)
	add(s, route{id: "get-host", method: http.MethodGet, path: "/v1/hosts/{host}", access: operator,
		summary: "Get a host's own politeness"}, s.getHost)
	add(s, route{id: "delete-host", method: http.MethodDelete, path: "/v1/hosts/{host}", access: operator,
		summary: "Leave a host's politeness to the crawls again"}, s.deleteHost)
}

// HostPath names a host.
type HostPath struct {
	Host string `path:"host" maxLength:"253" example:"news.test"`
}

// name spells the host as the gate does, so that a policy for Bücher.test is
// not silently a policy for nothing.
func (p HostPath) name() (string, error) {
	url, err := weburl.Normalize("http://" + p.Host + ":81/") // a port of its own would not parse
	if err != nil || strings.ContainsAny(p.Host, `/\?#@`) {
		return "", Invalid("path.host", "expected a host name like example.org, without scheme, port or path")
	}
	return weburl.Host(url), nil
}

func (s *server) listHosts(ctx context.Context, _ Caller, _ *struct{}) (*reply[HostList], error) {
	list, err := s.backend.ListHostPolicies(ctx)
	return replyWith(HostList{orEmpty(list)}, err)
}

type setHostInput struct {
	HostPath
	Body HostRequest
}

func (s *server) setHost(ctx context.Context, _ Caller, in *setHostInput) (*reply[HostPolicy], error) {
	host, err := in.name()
	if err != nil {
		return nil, err
	}
	policy := HostPolicy{Host: host, DelayMS: in.Body.DelayMS, Connections: in.Body.Connections}
	return replyWith(policy, s.backend.SetHostPolicy(ctx, policy))
}

func (s *server) getHost(ctx context.Context, _ Caller, in *HostPath) (*reply[HostPolicy], error) {
	host, err := in.name()
	if err != nil {
		return nil, err
	}
	return replyWith(s.backend.HostPolicy(ctx, host))
}

func (s *server) deleteHost(ctx context.Context, _ Caller, in *HostPath) (*struct{}, error) {
	host, err := in.name()
	if err != nil {
		return nil, err
	}
	return nil, s.backend.DeleteHostPolicy(ctx, host)
}
