package ledger

// This file has the calls about tenants, hosts and the cluster as a whole.

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// CreateTenant returns the new tenant's token, of which only a hash is kept.
func (l *Ledger) CreateTenant(ctx context.Context, name string, limits *wire.TenantLimits) (string, error) {
	return l.CreateTenantOnce(ctx, name, limits, "")
}

// CreateTenantOnce is CreateTenant with an idempotency key. A repeat gives the same token, unless that has been replaced.
func (l *Ledger) CreateTenantOnce(ctx context.Context, name string, limits *wire.TenantLimits, key string) (string, error) {
	token := l.keyedToken("tenant's token", key)
	return token, l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		return s.Accounts.CreateTenant(t, name, hashToken(token), limits)
	})
}

// Tenant returns one tenant.
func (l *Ledger) Tenant(ctx context.Context, name string) (Tenant, error) {
	return read(ctx, l, func(s *rules.State) (Tenant, error) { return s.Accounts.Tenant(name) })
}

// Tenants returns all of them, by name.
func (l *Ledger) Tenants(ctx context.Context) ([]Tenant, error) {
	return read(ctx, l, func(s *rules.State) ([]Tenant, error) { return s.Accounts.Tenants(), nil })
}

// SetLimits replaces a tenant's limits with what edit makes of them. It may call edit more than once.
func (l *Ledger) SetLimits(ctx context.Context, name string, edit func(*wire.TenantLimits) *wire.TenantLimits) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error { return s.Accounts.SetLimits(t, name, edit) })
}

// SetHost records the operator's politeness for a host, or removes it if policy is nil.
func (l *Ledger) SetHost(ctx context.Context, host string, policy *wire.HostRecord) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		s.Hosts.Set(t, host, policy)
		return nil
	})
}

// EditHost replaces the politeness under each of a host's names with what edit makes of it. Nil stands for none. It may call edit more than once.
func (l *Ledger) EditHost(ctx context.Context, names []string, edit func(*wire.HostRecord) (*wire.HostRecord, error)) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) (err error) {
		for i := 0; err == nil && i < len(names); i++ {
			err = s.Hosts.Edit(t, names[i], edit)
		}
		return err
	})
}

// Host returns the operator's politeness for a host, or ErrNotFound.
func (l *Ledger) Host(ctx context.Context, host string) (*wire.HostRecord, error) {
	return read(ctx, l, func(s *rules.State) (*wire.HostRecord, error) { return s.Hosts.Get(host) })
}

// Hosts returns the operator's politeness by host, and a channel that is closed when it changes.
func (l *Ledger) Hosts() (hosts map[string]*wire.HostRecord, changed <-chan struct{}) {
	return view2(l, func(s *rules.State) (map[string]*wire.HostRecord, <-chan struct{}) { return s.Hosts.List() })
}

// TenantOf returns a crawl's tenant, and the most connections that its crawls may ask for, or zero if it has no such limit.
func (l *Ledger) TenantOf(id string) (tenant string, maxConnections int) {
	return view2(l, func(s *rules.State) (string, int) { return s.Crawls.TenantOf(id) })
}

// Cluster describes the live workers.
func (l *Ledger) Cluster(ctx context.Context) (Cluster, error) {
	return read(ctx, l, func(s *rules.State) (Cluster, error) { return s.Workers.Cluster(), nil })
}
