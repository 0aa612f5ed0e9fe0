package ledger

// This file has the calls about tenants, hosts and the cluster as a whole.

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// CreateTenant returns the new tenant's token, of which only a hash is kept.
func (l *Ledger) CreateTenant(ctx context.Context, name string, limits *wire.TenantLimits) (string, error) {
	return l.CreateTenantOnce(ctx, OwnWork, name, limits, "")
}

// CreateTenantOnce is CreateTenant with an idempotency key. A repeat gives the same token, unless that has been replaced.
func (l *Ledger) CreateTenantOnce(ctx context.Context, call *Call, name string, limits *wire.TenantLimits, key string) (string, error) {
	token := l.keyedToken("tenant's token", key)
	return token, l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
		s.Requests.Adopt(t, requestDigest("tenant/", key), rules.OperatorTenant, newID()) // so that a repeat rests on the first try
		return s.Accounts.CreateTenant(t, name, hashToken(token), limits)
	})
}

// EditHost replaces the politeness under each of a host's names with what edit makes of it. Nil stands for none. It may call edit more than once.
func (l *Ledger) EditHost(ctx context.Context, call *Call, names []string, edit func(*wire.HostRecord) (*wire.HostRecord, error)) error {
	return l.Update(ctx, call, func(s *rules.State, t *rules.Tx) (err error) {
		for i := 0; err == nil && i < len(names); i++ {
			err = s.Hosts.Edit(t, names[i], edit)
		}
		return err
	})
}
