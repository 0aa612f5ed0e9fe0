package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

func (b backend) Authenticate(ctx context.Context, token string) (string, error) {
	tenant, err := b.ledger.Authenticate(ctx, token)
	if errors.Is(err, ledger.ErrNotFound) {
		return "", api.ErrUnauthorized
	}
	return tenant, public(err)
}

func (b backend) CreateTenant(ctx context.Context, name string, limits api.TenantLimits) (string, error) {
	token, err := b.ledger.CreateTenant(ctx, name, storedLimits(limits))
	return token, public(err)
}

func (b backend) Tenant(ctx context.Context, name string) (api.Tenant, error) {
	tenant, err := b.ledger.Tenant(ctx, name)
	if err != nil {
		return api.Tenant{}, public(err)
	}
	return describeTenant(tenant), nil
}

func (b backend) ListTenants(ctx context.Context) ([]api.Tenant, error) {
	all, err := b.ledger.Tenants(ctx)
	tenants := make([]api.Tenant, len(all))
	for i, tenant := range all {
		tenants[i] = describeTenant(tenant)
	}
	return tenants, public(err)
}

func (b backend) UpdateTenant(ctx context.Context, name string, edit func(*api.TenantLimits)) (api.Tenant, error) {
	err := b.ledger.SetLimits(ctx, name, func(stored *wire.TenantLimits) *wire.TenantLimits {
		limits := publicLimits(stored)
		edit(&limits)
		return storedLimits(limits)
	})
	if err != nil {
		return api.Tenant{}, public(err)
	}
	return b.Tenant(ctx, name)
}

func (b backend) RotateToken(ctx context.Context, name string) (string, error) {
	token, err := b.ledger.RotateToken(ctx, name)
	return token, public(err)
}

func (b backend) RevokeToken(ctx context.Context, name string) error {
	return public(b.ledger.RevokeToken(ctx, name))
}

func describeTenant(t ledger.Tenant) api.Tenant {
	return api.Tenant{
		Name: t.Name, TenantLimits: publicLimits(t.Record.Limits), Revoked: len(t.Record.TokenSha256) == 0,
		Running: t.Running, Queued: t.Queued, CreatedAt: timeOf(t.Record.Created), TokenDigest: t.Record.TokenSha256,
	}
}

func publicLimits(l *wire.TenantLimits) api.TenantLimits {
	if l == nil {
		return api.TenantLimits{}
	}
	return api.TenantLimits{
		MaxRunning: convert[int](l.MaxRunning), MaxQueued: convert[int](l.MaxQueued), MaxWeight: convert[int](l.MaxWeight),
		MinDelayMS: convert[int64](l.MinDelayMs), MaxConnections: convert[int](l.MaxConnections), MayIgnoreRobots: l.MayIgnoreRobots,
	}
}

func storedLimits(l api.TenantLimits) *wire.TenantLimits {
	return &wire.TenantLimits{
		MaxRunning: convert[int64](l.MaxRunning), MaxQueued: convert[int64](l.MaxQueued), MaxWeight: convert[int64](l.MaxWeight),
		MinDelayMs: convert[int64](l.MinDelayMS), MaxConnections: convert[int64](l.MaxConnections), MayIgnoreRobots: l.MayIgnoreRobots,
	}
}

// convert copies an optional number.
func convert[To, From int | int64](n *From) *To {
	if n == nil {
		return nil
	}
	return new(To(*n))
}

func (b backend) SetHostPolicy(ctx context.Context, policy api.HostPolicy) error {
	return public(b.ledger.SetHost(ctx, policy.Host, &wire.HostRecord{DelayMs: policy.DelayMS, Connections: int64(policy.Connections)}))
}

func (b backend) HostPolicy(ctx context.Context, host string) (api.HostPolicy, error) {
	record, err := b.ledger.Host(ctx, host)
	return describeHost(host, record), public(err)
}

func (b backend) ListHostPolicies(ctx context.Context) ([]api.HostPolicy, error) {
	if err := b.ledger.Sync(ctx); err != nil {
		return nil, public(err)
	}
	hosts, _ := b.ledger.Hosts()
	policies := make([]api.HostPolicy, 0, len(hosts))
	for _, host := range slices.Sorted(maps.Keys(hosts)) {
		policies = append(policies, describeHost(host, hosts[host]))
	}
	return policies, nil
}

func (b backend) DeleteHostPolicy(ctx context.Context, host string) error {
	if _, err := b.ledger.Host(ctx, host); err != nil {
		return public(err)
	}
	return public(b.ledger.SetHost(ctx, host, nil))
}

func describeHost(host string, record *wire.HostRecord) api.HostPolicy {
	return api.HostPolicy{Host: host, DelayMS: record.GetDelayMs(), Connections: int(record.GetConnections())}
}
