package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Service) addTenantRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-tenant", Method: http.MethodPost, Path: "/v1/tenants", Access: httpapi.Operator, Status: http.StatusCreated, Key: httpapi.KeptByHandler,
		Summary: "Add a tenant. Its token is shown only now"}, s.createTenant)
	httpapi.Add(r, httpapi.Route{ID: "list-tenants", Method: http.MethodGet, Path: "/v1/tenants", Access: httpapi.Operator,
		Summary: "List tenants"}, s.listTenants)
	httpapi.Add(r, httpapi.Route{ID: "get-tenant", Method: http.MethodGet, Path: "/v1/tenants/{name}", Access: httpapi.Operator,
		Summary: "Get a tenant"}, s.getTenant)
	httpapi.Add(r, httpapi.Route{ID: "update-tenant", Method: http.MethodPatch, Path: "/v1/tenants/{name}", Access: httpapi.Operator,
		Summary: "Change a tenant's limits"}, s.updateTenant)
	httpapi.Add(r, httpapi.Route{ID: "delete-tenant", Method: http.MethodDelete, Path: "/v1/tenants/{name}", Access: httpapi.Operator,
		Summary: "Delete a tenant for good, with all that it stores. Its name is never used again",
		Details: "Its tokens and public pages end at once. The list of tenants has it under deleting until its files have gone."}, s.deleteTenant)
	httpapi.Add(r, httpapi.Route{ID: "rotate-token", Method: http.MethodPost, Path: "/v1/tenants/{name}/token", Access: httpapi.Operator,
		Summary: "Replace a tenant's token, and end its named ones"}, s.rotateToken)
	httpapi.Add(r, httpapi.Route{ID: "revoke-token", Method: http.MethodDelete, Path: "/v1/tenants/{name}/token", Access: httpapi.Operator,
		Summary: "Leave a tenant without any token. Its crawls carry on, but its schedules and webhooks stop until it has one"}, s.revokeToken)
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

func (s *Service) createTenant(ctx context.Context, caller httpapi.Caller, in *createTenantInput) (*httpapi.Reply[api.Credentials], error) {
	if in.Body.Name == api.OperatorTenant {
		return nil, fmt.Errorf("%w: the name %q is reserved", ledger.ErrConflict, api.OperatorTenant)
	}
	limits := defaultLimits()
	in.Body.ApplyTo(&limits)
	content, _ := json.Marshal([]any{"tenant", in.Body}) // it came as JSON
	token, err := s.cfg.Ledger.CreateTenantOnce(ctx, caller.Call, in.Body.Name, storedLimits(limits), caller.Asking(string(content)).Key)
	return httpapi.ReplyWith(api.Credentials{Name: in.Body.Name, Token: token}, err)
}

func (s *Service) listTenants(ctx context.Context, caller httpapi.Caller, _ *struct{}) (*httpapi.Reply[api.TenantList], error) {
	var deleting []api.DeletedTenant
	all, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]ledger.Tenant, error) {
		deleting = nil
		for _, name := range state.Accounts.DeletedTenants() {
			if remains := state.RemainsOf(name, 1); !remains.IsEmpty() {
				deleting = append(deleting, api.DeletedTenant{Name: name, Bytes: remains.Bytes})
			}
		}
		return state.Accounts.Tenants(), nil
	})
	list := api.TenantList{Tenants: make([]api.Tenant, len(all)), Deleting: deleting}
	for i, tenant := range all {
		list.Tenants[i] = s.describeTenant(tenant)
	}
	return httpapi.ReplyWith(list, err)
}

func (s *Service) getTenant(ctx context.Context, caller httpapi.Caller, in *TenantPath) (*httpapi.Reply[api.Tenant], error) {
	tenant, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (ledger.Tenant, error) { return state.Accounts.Tenant(in.Name) })
	if err != nil {
		return nil, err
	}
	return httpapi.ReplyWith(s.describeTenant(tenant), nil)
}

type updateTenantInput struct {
	TenantPath
	Body api.TenantPatch
}

func (s *Service) updateTenant(ctx context.Context, caller httpapi.Caller, in *updateTenantInput) (*httpapi.Reply[api.Tenant], error) {
	err := s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error {
		return state.Accounts.SetLimits(t, in.Name, func(stored *wire.TenantLimits) *wire.TenantLimits {
			limits := publicLimits(stored)
			in.Body.ApplyTo(&limits)
			return storedLimits(limits)
		})
	})
	if err == nil && !failpoint.On("unawaited-limit") {
		err = s.cfg.AwaitCrawls(ctx, in.Name)
	}
	if err != nil {
		return nil, err
	}
	return s.getTenant(ctx, caller, &in.TenantPath)
}

type deleteTenantInput struct {
	TenantPath
	Confirm string `query:"confirm" doc:"The tenant's name again. Without it nothing is deleted."`
}

func (s *Service) deleteTenant(ctx context.Context, caller httpapi.Caller, in *deleteTenantInput) (*struct{}, error) {
	if in.Confirm != in.Name {
		return nil, httpapi.Invalid("query.confirm", "this deletes all of the tenant's archives for good, so repeat its name as ?confirm=%s", url.QueryEscape(in.Name))
	}
	return nil, s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error { return state.Accounts.DeleteTenant(t, in.Name) })
}

func (s *Service) rotateToken(ctx context.Context, caller httpapi.Caller, in *TenantPath) (*httpapi.Reply[api.Credentials], error) {
	token, err := s.cfg.Ledger.RotateToken(ctx, caller.Call, in.Name)
	return httpapi.ReplyWith(api.Credentials{Name: in.Name, Token: token}, err)
}

func (s *Service) revokeToken(ctx context.Context, caller httpapi.Caller, in *TenantPath) (*struct{}, error) {
	return nil, s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error { return state.Accounts.SetToken(t, in.Name, nil) })
}

// Account returns a tenant. The operator has no record, and gets one without bounds.
func (s *Service) Account(ctx context.Context, consistency ledger.Consistency, tenant string) (ledger.Tenant, error) {
	if tenant == api.OperatorTenant {
		return ledger.Tenant{Name: tenant, Record: &wire.TenantRecord{Limits: storedLimits(unbounded())}}, nil
	}
	return ledger.Read(ctx, s.cfg.Ledger, consistency, func(state *rules.State) (ledger.Tenant, error) { return state.Accounts.Tenant(tenant) })
}

func (s *Service) describeTenant(t ledger.Tenant) api.Tenant {
	return api.Tenant{
		Name: t.Name, TenantLimits: publicLimits(t.Record.Limits), Revoked: len(t.Record.TokenSha256) == 0,
		TenantUse: s.useOf(t), CreatedAt: httpapi.TimeOf(t.Record.Created),
	}
}

func (s *Service) useOf(t ledger.Tenant) api.TenantUse {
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

// maxHeldShown is as in api.TenantUse.
const maxHeldShown = 100

func (s *Service) heldOf(tenant string) (held []api.HeldCrawl) {
	for _, h := range ledger.View(s.cfg.Ledger, func(state *rules.State) []rules.Hold { return state.Catalog.Holds(tenant, time.Now(), maxHeldShown) }) {
		held = append(held, api.HeldCrawl{Crawl: h.Crawl, Bytes: h.Bytes, Reason: string(h.Reason), Advice: owned.HoldAdvice(h.Reason)})
	}
	return held
}
