package server

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Server) addTenantRoutes() {
	add(s, route{id: "create-tenant", method: http.MethodPost, path: "/v1/tenants", access: operator, notesKey: true, status: http.StatusCreated,
		summary: "Add a tenant. Its token is shown only now"}, s.createTenant)
	add(s, route{id: "list-tenants", method: http.MethodGet, path: "/v1/tenants", access: operator,
		summary: "List tenants"}, s.listTenants)
	add(s, route{id: "get-tenant", method: http.MethodGet, path: "/v1/tenants/{name}", access: operator,
		summary: "Get a tenant"}, s.getTenant)
	add(s, route{id: "update-tenant", method: http.MethodPatch, path: "/v1/tenants/{name}", access: operator,
		summary: "Change a tenant's limits"}, s.updateTenant)
	add(s, route{id: "rotate-token", method: http.MethodPost, path: "/v1/tenants/{name}/token", access: operator,
		summary: "Replace a tenant's token, and end its named ones"}, s.rotateToken)
	add(s, route{id: "revoke-token", method: http.MethodDelete, path: "/v1/tenants/{name}/token", access: operator,
		summary: "Leave a tenant without any token. Its crawls carry on, but its schedules and webhooks stop until it has one"}, s.revokeToken)
}

// TenantPath names a tenant.
type TenantPath struct {
	Name string `path:"name"`
}

func unbounded() api.TenantLimits {
	return api.TenantLimits{MayIgnoreRobots: true, MaySendChanges: true}
}

// defaultLimits keep a new tenant from crowding others out, and bind no ordinary use.
func defaultLimits() api.TenantLimits {
	return api.TenantLimits{MaxRunning: new(ledger.SafeRunning), MaxQueued: new(1000), TotalWeight: new(10), MayIgnoreRobots: true}
}

type createTenantInput struct {
	Body api.TenantRequest
}

func (s *Server) createTenant(ctx context.Context, caller Caller, in *createTenantInput) (*reply[api.Credentials], error) {
	if in.Body.Name == api.OperatorTenant {
		return nil, fmt.Errorf("%w: the name %q is reserved", ledger.ErrConflict, api.OperatorTenant)
	}
	limits := defaultLimits()
	in.Body.ApplyTo(&limits)
	content, _ := json.Marshal([]any{"tenant", in.Body}) // it came as JSON
	token, err := s.cfg.Ledger.CreateTenantOnce(ctx, in.Body.Name, storedLimits(limits), caller.asking(string(content)).Key)
	return replyWith(api.Credentials{Name: in.Body.Name, Token: token}, err)
}

func (s *Server) listTenants(ctx context.Context, _ Caller, _ *struct{}) (*reply[api.TenantList], error) {
	all, err := s.cfg.Ledger.Tenants(ctx)
	list := api.TenantList{Tenants: make([]api.Tenant, len(all))}
	for i, tenant := range all {
		list.Tenants[i] = s.describeTenant(tenant)
	}
	return replyWith(list, err)
}

func (s *Server) getTenant(ctx context.Context, _ Caller, in *TenantPath) (*reply[api.Tenant], error) {
	tenant, err := s.cfg.Ledger.Tenant(ctx, in.Name)
	if err != nil {
		return nil, err
	}
	return replyWith(s.describeTenant(tenant), nil)
}

type updateTenantInput struct {
	TenantPath
	Body api.TenantPatch
}

func (s *Server) updateTenant(ctx context.Context, caller Caller, in *updateTenantInput) (*reply[api.Tenant], error) {
	err := s.cfg.Ledger.SetLimits(ctx, in.Name, func(stored *wire.TenantLimits) *wire.TenantLimits {
		limits := publicLimits(stored)
		in.Body.ApplyTo(&limits)
		return storedLimits(limits)
	})
	if err != nil {
		return nil, err
	}
	return s.getTenant(ctx, caller, &in.TenantPath)
}

func (s *Server) rotateToken(ctx context.Context, _ Caller, in *TenantPath) (*reply[api.Credentials], error) {
	token, err := s.cfg.Ledger.RotateToken(ctx, in.Name)
	return replyWith(api.Credentials{Name: in.Name, Token: token}, err)
}

func (s *Server) revokeToken(ctx context.Context, _ Caller, in *TenantPath) (*struct{}, error) {
	return nil, s.cfg.Ledger.RevokeToken(ctx, in.Name)
}

// account returns a tenant. The operator has no record, and gets one without bounds.
func (s *Server) account(ctx context.Context, tenant string) (ledger.Tenant, error) {
	if tenant == api.OperatorTenant {
		return ledger.Tenant{Name: tenant, Record: &wire.TenantRecord{Limits: storedLimits(unbounded())}}, nil
	}
	return s.cfg.Ledger.Tenant(ctx, tenant)
}

func (s *Server) describeTenant(t ledger.Tenant) api.Tenant {
	return api.Tenant{
		Name: t.Name, TenantLimits: publicLimits(t.Record.Limits), Revoked: len(t.Record.TokenSha256) == 0,
		TenantUse: s.useOf(t), CreatedAt: timeOf(t.Record.Created),
	}
}

func (s *Server) useOf(t ledger.Tenant) api.TenantUse {
	return api.TenantUse{Running: t.Running, Queued: t.Queued, Bytes: t.Bytes, Held: s.heldOf(t.Name)}
}

func publicLimits(l *wire.TenantLimits) api.TenantLimits {
	if l == nil {
		return api.TenantLimits{}
	}
	return api.TenantLimits{
		MaxRunning: convert[int](l.MaxRunning), MaxQueued: convert[int](l.MaxQueued), MaxWeight: convert[int](l.MaxWeight),
		TotalWeight: convert[int](l.TotalWeight), MaxBytes: convert[int64](l.MaxBytes),
		MinDelayMS: convert[int64](l.MinDelayMs), MaxConnections: convert[int](l.MaxConnections), MayIgnoreRobots: l.MayIgnoreRobots, MaySendChanges: l.MaySendChanges,
	}
}

func storedLimits(l api.TenantLimits) *wire.TenantLimits {
	return &wire.TenantLimits{
		MaxRunning: convert[int64](l.MaxRunning), MaxQueued: convert[int64](l.MaxQueued), MaxWeight: convert[int64](l.MaxWeight),
		TotalWeight: convert[int64](l.TotalWeight), MaxBytes: convert[int64](l.MaxBytes),
		MinDelayMs: convert[int64](l.MinDelayMS), MaxConnections: convert[int64](l.MaxConnections), MayIgnoreRobots: l.MayIgnoreRobots, MaySendChanges: l.MaySendChanges,
	}
}

// convert copies an optional number.
func convert[To, From int | int64](n *From) *To {
	if n == nil {
		return nil
	}
	return new(To(*n))
}
